package console

import (
	"context"
	"crypto/subtle"
	"encoding/json"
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
	routes.Handle("POST /api/development/fault", handleControl(c.Profile.Token, c.Development.InjectFault))
	routes.Handle("POST /api/development/drop", handleControl(c.Profile.Token, func(ctx context.Context, _ struct{}) error {
		return c.Development.StartDrop(ctx)
	}))
	routes.Handle("POST /api/development/flood", handleControl(c.Profile.Token, func(context.Context, struct{}) error {
		return c.Development.StartFlood()
	}))
	routes.Handle("POST /api/development/traffic", handleControl(c.Profile.Token, func(_ context.Context, request trafficRequest) error {
		return c.Development.SetTrafficRunning(request.IsRunning)
	}))
}

func handleControl[Request any](expectedToken string, control func(context.Context, Request) error) jsonHandler {
	return func(r *http.Request) (any, error) {
		token := strings.TrimSpace(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer"))
		if subtle.ConstantTimeCompare([]byte(token), []byte(expectedToken)) != 1 {
			return nil, status.Error(codes.PermissionDenied, "development controls need the token in the link that `sunreach dev` printed")
		}
		var request Request
		decoder := json.NewDecoder(r.Body)
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil {
			return nil, convertInputError(err)
		}
		return struct{}{}, control(r.Context(), request)
	}
}
