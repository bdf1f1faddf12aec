package monitoring

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestProfilesAreServedOnlyOnLoopback(t *testing.T) {
	for address, expected := range map[string]int{"127.0.0.1:1": http.StatusOK, "[::1]:1": http.StatusOK, "192.0.2.1:1": http.StatusForbidden} {
		request, response := httptest.NewRequest(http.MethodGet, "/debug/pprof/goroutine", nil), httptest.NewRecorder()
		request.RemoteAddr = address
		if newHandler(fixedSource{createStatus()}).ServeHTTP(response, request); response.Code != expected {
			t.Errorf("status for %s = %d, expected %d", address, response.Code, expected)
		}
	}
}
