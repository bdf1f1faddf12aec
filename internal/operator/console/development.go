package console

import (
	"context"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Fault is a fault of `sunreach dev fault`, or its repair.
type Fault struct {
	Kind   string `json:"kind"`
	Target string `json:"target"`
	Peer   string `json:"peer"`
}

// Development controls a development world from outside its nodes.
type Development interface {
	// Authorize returns an error unless token is a valid operator token. It needs no running node.
	Authorize(token string) error
	// Repair heals every cut, and resumes or restarts every node that is paused or stopped.
	Repair(ctx context.Context) error
	InjectFault(ctx context.Context, fault Fault) error
	// StartDrop creates a drop, whose buyers then arrive in the background.
	StartDrop(ctx context.Context) error
	// StartFlood makes one player a hot key for a while.
	StartFlood() error
	SetTrafficRunning(isRunning bool) error
	IsTrafficRunning() bool
}

type trafficRequest struct {
	IsRunning bool `json:"is_running"`
}

func (c *console) addDevelopmentRoutes(routes *http.ServeMux) {
	routes.Handle("POST /api/development/fault", handleControl(c.Development, c.Development.InjectFault))
	routes.Handle("POST /api/development/drop", handleControl(c.Development, func(ctx context.Context, _ struct{}) error {
		return c.Development.StartDrop(ctx)
	}))
	routes.Handle("POST /api/development/repair", handleControl(c.Development, func(ctx context.Context, _ struct{}) error {
		return c.Development.Repair(ctx)
	}))
	routes.Handle("POST /api/development/flood", handleControl(c.Development, func(context.Context, struct{}) error {
		return c.Development.StartFlood()
	}))
	routes.Handle("POST /api/development/traffic", handleControl(c.Development, func(_ context.Context, request trafficRequest) error {
		return c.Development.SetTrafficRunning(request.IsRunning)
	}))
}

func handleControl[Request any](development Development, control func(context.Context, Request) error) jsonHandler {
	return func(r *http.Request) (any, error) {
		token := strings.TrimSpace(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer"))
		if err := development.Authorize(token); err != nil {
			return nil, status.Errorf(codes.PermissionDenied, "development controls need a valid operator token: %v", err)
		}
		var request Request
		if err := decodeJSON(r, &request); err != nil {
			return nil, err
		}
		return struct{}{}, control(r.Context(), request)
	}
}
