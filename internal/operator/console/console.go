// Package console is the operator's web console. It runs outside the nodes and
// uses only their public API, so it stays up when a node fails. It holds no
// credential: each request carries the operator's token to a node, which
// authorizes it.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

const (
	maxRequestSizeBytes = 1 << 20
	requestTimeout      = 30 * time.Second

	// contentSecurityPolicy allows only the console's own files, so the page
	// works offline and no injected markup could run or send anything.
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed assets
var embeddedFiles embed.FS

// Config is the configuration of a console.
type Config struct {
	// Profile locates the world. Its Token is never sent to a node.
	Profile *profile.Profile
	// Development is nil except in a development world.
	Development Development
}

type console struct {
	Config
	admin *admin.Client
	// latestStatus says which nodes to try first. It is nil until the first overview.
	latestStatus atomic.Pointer[admin.WorldStatus]
}

// Serve serves the console on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	anonymous := *config.Profile
	anonymous.Token, config.Profile = "", &anonymous
	c := &console{Config: config, admin: admin.NewClient(&anonymous)}
	defer c.admin.Close()
	server := &http.Server{Handler: c.newHandler(), ReadTimeout: requestTimeout, WriteTimeout: requestTimeout + executionTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (c *console) newHandler() http.Handler {
	assets, _ := fs.Sub(embeddedFiles, "assets") // The name is valid.
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServerFS(assets))
	routes.Handle("GET /api/overview", c.requireOperator(c.getOverview))
	routes.Handle("GET /api/assets", c.requireOperator(listAssets))
	routes.Handle("GET /api/switches", c.requireOperator(c.readSwitches))
	routes.Handle("GET /api/drop", c.requireOperator(c.findDrop))
	routes.Handle("POST /api/read", c.requireOperator(forwardRead))
	routes.Handle("POST /api/key", c.requireOperator(c.chooseKey))
	routes.Handle("POST /api/write", c.requireOperator(c.executeWrite))
	if c.Development != nil {
		c.addDevelopmentRoutes(routes)
	}
	protected := http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(routes, maxRequestSizeBytes))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		protected.ServeHTTP(w, r)
	})
}

// jsonHandler returns a value to encode as JSON, or an error whose gRPC code selects the HTTP status.
type jsonHandler func(r *http.Request) (any, error)

func (h jsonHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
	defer cancel()
	response, err := h(r.WithContext(ctx))
	if err != nil {
		failure := status.Convert(err)
		http.Error(w, failure.Message(), runtime.HTTPStatusFromCode(failure.Code()))
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(response) // It fails only if the browser has disconnected.
}

// requireOperator calls handle once a node has accepted the request's token for its AdminService.
func (c *console) requireOperator(handle func(*http.Request, *upstream) (any, error)) jsonHandler {
	return func(r *http.Request) (any, error) {
		ctx := metadata.AppendToOutgoingContext(r.Context(), "authorization", r.Header.Get("Authorization"))
		node, err := c.selectUpstream(ctx, r.URL.Query().Get("region"))
		if err != nil {
			return nil, err
		}
		return handle(r.WithContext(ctx), node)
	}
}
