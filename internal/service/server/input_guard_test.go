package server_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

func dialWithToken(t testing.TB, world *servertest.World, token string) *grpc.ClientConn {
	connection, err := client.Dial(world.Nodes[0].GRPCAddress, client.Options{Token: token})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestRoleIsCheckedBeforeTheRequestIsParsed(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	const write = `{"idempotency_key": "k", "update_catalog": {"catalog_toml": "[a.a.a"}}`
	for _, testCase := range []struct {
		role       auth.Role
		path, body string
	}{
		{auth.RoleReadOnly, "/v1/batch", `{"write_ids": [1], "writes": [` + write + `]}`},
		{auth.RoleGameServer, "/v1/write", write},
		{auth.RoleReadOnly, "/v1/write", "not JSON"},
		{auth.RolePlayer, "/v1/batch", "not JSON"},
		{auth.RolePlayer, "/v1/write", `{"player": "europe:1",` + write[1:]},
	} {
		subject := map[bool]string{true: "europe:1", false: "service"}[testCase.role == auth.RolePlayer]
		result := sendHTTP(t, world, testCase.path, testCase.body, "Authorization", "Bearer "+world.IssueToken(t, testCase.role, subject))
		if !strings.Contains(result.body, "permission_denied") {
			t.Errorf("%+v: response = %s, expected permission_denied", testCase, result.body)
		}
	}
}

func TestUntrustedRequestIsNotDecoded(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	transfer := &sunreachv1.Transfer{Amounts: make([]*sunreachv1.Amount, 1<<20)}
	frame := &grpccodec.Frame{Data: grpccodec.AppendMessage(nil, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Transfer{Transfer: transfer}})}
	for token, expected := range map[string]codes.Code{
		"": codes.Unauthenticated,
		world.IssueToken(t, auth.RoleReadOnly, "reader"): codes.PermissionDenied,
		world.IssueToken(t, auth.RolePlayer, "europe:1"): codes.InvalidArgument,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := dialWithToken(t, world, token).Invoke(t.Context(), sunreachv1.EconomyService_Write_FullMethodName, frame, &sunreachv1.WriteResponse{})
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; status.Code(err) != expected || allocatedBytes > uint64(16*len(frame.Data)) {
			t.Errorf("error = %v, expected %v; allocated %d bytes for a request of %d", err, expected, allocatedBytes, len(frame.Data))
		}
	}
}

func TestPublicCallsAreBounded(t *testing.T) {
	const maxPublicCallCount = 32
	health := grpc_health_v1.NewHealthClient(dialWithToken(t, servertest.Start(t, servertest.Options{NodeCount: 1}), ""))
	if _, err := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("x", 8<<10)}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("error = %v, expected InvalidArgument for a large request", err)
	}
	var watches sync.WaitGroup
	t.Cleanup(watches.Wait)
	ended := make(chan struct{}, 2*maxPublicCallCount)
	for range cap(ended) {
		watch, err := health.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		if err != nil {
			t.Fatal(err)
		}
		watches.Go(func() {
			for err == nil {
				_, err = watch.Recv()
			}
			ended <- struct{}{}
		})
	}
	servertest.WaitUntil(t, "the excess watches have ended", func() bool { return len(ended) == maxPublicCallCount })
	if _, err := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}); err != nil {
		t.Errorf("a health check beside open watches failed: %v", err)
	}
}

func TestRequestWithoutTokenIsAnsweredBeforeItsBody(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	socket, err := net.Dial("tcp", world.Nodes[0].HTTPAddress)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(servertest.Timeout / 2))
	_, _ = io.WriteString(socket, "POST /v1/write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusUnauthorized || !response.Close {
		t.Errorf("response = %+v, expected 401 and the end of the connection", response)
	}
}

func TestIgnoredInputIsAnError(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	for _, testCase := range []struct{ path, body, expected string }{
		{"/v1/write?expected_version=999", transferJSON, `"expected_version" is unknown`},
		{"/v1/players/europe:1/tokens?lifetime_seconds=5", "{}", `"lifetime_seconds" is unknown`},
		{"/v1/batch?a", "{}", `"a" is unknown`},
		{"/v1/listings/1?region=europe", "", `"region" is unknown`},
		{"/v1/routes?a=1", "", `"a" is unknown`},
		{"/v1/routes?a=%zz", "", "malformed"},
		{"/v1/players/europe:1?player=europe:2", "", `"player" is unknown`},
		{"/v1/players/europe:1?page_size=1&pageSize=2", "", "duplicate field"},
		{"/v1/write", transferJSON + transferJSON, "unexpected data"},
	} {
		result := sendHTTP(t, world, testCase.path, testCase.body, "Idempotency-Key", "k")
		if result.status != http.StatusBadRequest || !strings.Contains(result.Error.Message, testCase.expected) {
			t.Errorf("%s: response = %d %s; expected 400 with %q", testCase.path, result.status, result.body, testCase.expected)
		}
	}
	if result := sendHTTP(t, world, "/v1/players/europe:1?pageSize=2", ""); result.status != http.StatusOK {
		t.Errorf("response to a parameter in camel case = %d %s", result.status, result.body)
	}
}

func TestInvalidUTF8InAURLIsTheCallersError(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	for role, subject := range map[auth.Role]string{auth.RoleReadOnly: "reader", auth.RolePlayer: "europe:1"} {
		result := sendHTTP(t, world, "/v1/players/europe:1?page_token=%ff", "", "Authorization", "Bearer "+world.IssueToken(t, role, subject))
		if result.status != http.StatusBadRequest || !strings.Contains(result.body, "UTF-8") {
			t.Errorf("role=%s: response = %d %s, expected 400", role, result.status, result.body)
		}
	}
}

func TestKeyHeaderIsAStructuredString(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	for header, key := range map[string]string{`"a\\b"`: `a\b`, `"\"a\\\""`: `"a\"`, `a\\b"`: `a\\b"`} {
		// The node reports a difference between the two.
		body := fmt.Sprintf(`{"idempotency_key": %q,%s`, key, transferJSON[1:])
		if result := sendHTTP(t, world, "/v1/write", body, "Idempotency-Key", header); result.status != http.StatusOK {
			t.Errorf("header %s: response = %s, expected the key %s", header, result.body, key)
		}
	}
	for _, header := range []string{`"a\b"`, `"a"b"`, `"a`, `"a\"`, `"a", "b"`, `"a";b`} {
		if result := sendHTTP(t, world, "/v1/write", transferJSON, "Idempotency-Key", header); !strings.Contains(result.Error.Message, "RFC 8941") {
			t.Errorf("header %s: response = %s, expected an error", header, result.body)
		}
	}
}

func TestStreamIsNeitherBufferedNorCached(t *testing.T) {
	result := sendHTTP(t, servertest.Start(t, servertest.Options{NodeCount: 1}), "/v1/batch", `{"read_ids": [1], "reads": [{"get_player": {"player": "europe:3"}}]}`)
	if result.header.Get("X-Accel-Buffering") != "no" || result.header.Get("Cache-Control") != "no-store" {
		t.Errorf("headers = %v, expected X-Accel-Buffering: no and Cache-Control: no-store", result.header)
	}
}
