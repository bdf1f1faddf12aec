package server

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/limits"
)

func TestLargeBodyWaitsForADecodingSlot(t *testing.T) {
	path := t.TempDir() + "/keys.toml"
	ring := auth.NewKeyRing()
	if err := ring.Save(path); err != nil {
		t.Fatal(err)
	}
	virtualtime.RunTest(t, func(t *testing.T) {
		verifier, err := auth.NewVerifier(path)
		if err != nil {
			t.Fatal(err)
		}
		s := newIdleServer(verifier)
		sendBody := func(role auth.Role, sizeBytes int) string {
			token, _ := ring.Issue(auth.Claims{Role: role, Subject: "service"}, time.Hour)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/batch", strings.NewReader(`{"unknown": 1`+strings.Repeat(" ", sizeBytes)+`}`))
			request.Header.Set(authorizationHeader, "Bearer "+token)
			response := httptest.NewRecorder()
			s.serveGateway(response, request)
			return response.Body.String()
		}
		const decoded = "unknown field"
		held, err := s.accounts.Open(auth.RoleReadOnly, "other").Reserve(t.Context(), limits.Cost{Resource: limits.DecodingBytes, Amount: limits.FullMessageBytes})
		if err != nil {
			t.Fatal(err)
		}
		if body := sendBody(auth.RoleReadOnly, 1<<20); strings.Contains(body, decoded) {
			t.Errorf("a large body was decoded without a slot: %s", body)
		}
		small, trusted := sendBody(auth.RoleReadOnly, 100), sendBody(auth.RoleGameServer, 1<<20)
		held.Release()
		for _, body := range []string{small, trusted, sendBody(auth.RoleReadOnly, 1<<20)} {
			if !strings.Contains(body, decoded) {
				t.Errorf("response = %s, expected the decoder's error", body)
			}
		}
	})
}

// idleBackend panics if a request reaches it.
type idleBackend struct{ Backend }

func (idleBackend) GetCellTime() time.Time { return time.Now() }

func (idleBackend) GetWorld() *topology.World { return &topology.World{ClusterVersion: format.Latest} }

func newIdleServer(verifier *auth.Verifier) *Server {
	return New(Config{Backend: idleBackend{}, Verifier: verifier, Logger: slog.New(slog.DiscardHandler)})
}
