package server_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// stalledClient is a gRPC client with a receive window of zero, so the node can send it only headers.
type stalledClient struct {
	t           *testing.T
	socket      net.Conn
	framer      *http2.Framer
	token       string
	streamCount uint32
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dialSocket(t *testing.T, address string) net.Conn {
	socket, err := net.Dial("tcp", address)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	requireSuccess(t, socket.SetDeadline(time.Now().Add(4*servertest.Timeout)))
	return socket
}

func dialStalledClient(t *testing.T, world *servertest.World, token string) *stalledClient {
	socket := dialSocket(t, world.Nodes[0].GRPCAddress)
	_, err := socket.Write([]byte(http2.ClientPreface))
	requireSuccess(t, err)
	framer := http2.NewFramer(socket, socket)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	requireSuccess(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	return &stalledClient{t: t, socket: socket, framer: framer, token: token}
}

// sendRequest announces a message of sizeBytes, sends data, and half-closes if that is all of it.
func (c *stalledClient) sendRequest(method string, sizeBytes int, data []byte) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", method}, {":authority", "node"},
		{"content-type", "application/grpc"}, {"authorization", "Bearer " + c.token},
	} {
		requireSuccess(c.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	streamID := 2*c.streamCount + 1
	c.streamCount++
	requireSuccess(c.t, c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true}))
	requireSuccess(c.t, c.framer.WriteData(streamID, len(data) == sizeBytes, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(sizeBytes)), data...)))
}

// readCode returns the status in the next headers, and codes.OK for those that precede a response.
func (c *stalledClient) readCode() codes.Code {
	for {
		frame, err := c.framer.ReadFrame()
		requireSuccess(c.t, err)
		if headers, isHeaders := frame.(*http2.MetaHeadersFrame); isHeaders {
			for _, field := range headers.Fields {
				if code, err := strconv.ParseUint(field.Value, 10, 32); field.Name == "grpc-status" && err == nil {
					return codes.Code(code)
				}
			}
			return codes.OK
		}
	}
}

func TestPlayerRequestIsRejectedBeforeItsOversizedMessageArrives(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	caller := dialStalledClient(t, world, world.IssueToken(t, auth.RolePlayer, "europe:1"))
	caller.sendRequest(sunreachv1.EconomyService_Write_FullMethodName, grpccodec.MaxMessageSizeBytes, nil)
	if code := caller.readCode(); code != codes.InvalidArgument {
		t.Errorf("code = %v, expected InvalidArgument", code)
	}
}

// maxLargeRequestCount is the number of requests of 4 MiB that fit in the bound of a read-only subject.
const maxLargeRequestCount = 32

func TestIncompleteRequestsOfAReadOnlySubjectAreBounded(t *testing.T) {
	for _, method := range []string{sunreachv1.EconomyService_GetPlayer_FullMethodName, sunreachv1.EconomyService_SendBatch_FullMethodName} {
		world := servertest.Start(t, servertest.Options{NodeCount: 1})
		token := world.IssueToken(t, auth.RoleReadOnly, "reader")
		caller := dialStalledClient(t, world, token)
		for range maxLargeRequestCount + 1 {
			caller.sendRequest(method, grpccodec.MaxMessageSizeBytes, nil)
		}
		if code := caller.readCode(); code != codes.ResourceExhausted {
			t.Errorf("method=%s: code = %v, expected ResourceExhausted", method, code)
		}
		_ = caller.socket.Close()
		waitForAdmission(t, world, token)
	}
}

func TestIncompleteHTTPBodiesOfAReadOnlySubjectAreBounded(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	token := world.IssueToken(t, auth.RoleReadOnly, "reader")
	var sockets []net.Conn
	for index := range maxLargeRequestCount + 1 {
		socket := dialSocket(t, world.Nodes[0].HTTPAddress)
		sockets = append(sockets, socket)
		_, err := fmt.Fprintf(socket, "POST /v1/batch HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n",
			token, grpccodec.MaxMessageSizeBytes)
		requireSuccess(t, err)
		response, err := http.ReadResponse(bufio.NewReader(socket), nil) //nolint:bodyclose // The socket is closed.
		requireSuccess(t, err)
		expected := http.StatusContinue
		if index == maxLargeRequestCount {
			expected = http.StatusTooManyRequests
		}
		if response.StatusCode != expected {
			t.Fatalf("request %d has status=%d, expected %d", index, response.StatusCode, expected)
		}
	}
	for _, socket := range sockets {
		_ = socket.Close()
	}
	waitForAdmission(t, world, token)
}

func waitForAdmission(t *testing.T, world *servertest.World, token string) {
	t.Helper()
	service := sunreachv1.NewEconomyServiceClient(dial(t, world))
	servertest.WaitUntil(t, "the node serves the subject again", func() bool {
		_, err := service.GetPlayer(withToken(t, token), &sunreachv1.GetPlayerRequest{Player: "europe:1"})
		return err == nil
	})
}

func startWorldWithLargePlayers(t *testing.T) *servertest.World {
	padding := strings.Repeat("0", 1<<20)
	return servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(_ topology.NodeID, call *rpc.Call) bool {
		// As in the engine, each call owns its response: a unary RPC modifies it.
		call.Response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Player{Player: &sunreachv1.Player{NextPageToken: padding}}}
		return true
	}})
}

func TestUnreadResponsesOfASubjectAreBounded(t *testing.T) {
	read := servertest.NewGetPlayer("europe:1")
	for name, testCase := range map[string]struct {
		role          auth.Role
		subject       string
		expectedCount int
	}{"player": {auth.RolePlayer, "europe:1", 4}, "read_only": {auth.RoleReadOnly, "reader", 128}} {
		t.Run(name, func(t *testing.T) {
			world := startWorldWithLargePlayers(t)
			token, request := world.IssueToken(t, testCase.role, testCase.subject), grpccodec.AppendMessage(nil, read.GetGetPlayer())
			callers := []*stalledClient{dialStalledClient(t, world, token), dialStalledClient(t, world, token)}
			for index := range testCase.expectedCount + 1 {
				expected, caller := codes.OK, callers[index%len(callers)]
				if index == testCase.expectedCount {
					expected = codes.ResourceExhausted
				}
				caller.sendRequest(sunreachv1.EconomyService_GetPlayer_FullMethodName, len(request), request)
				if code := caller.readCode(); code != expected {
					t.Fatalf("request %d has code=%v, expected %v", index, code, expected)
				}
			}
			waitForAdmission(t, world, world.IssueToken(t, auth.RoleReadOnly, "other"))
			for _, caller := range callers {
				_ = caller.socket.Close()
			}
			waitForAdmission(t, world, token)
		})
	}
}

func TestClosedConnectionReleasesItsResponsesWithoutAGarbageCollection(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	world := startWorldWithLargePlayers(t)
	token := world.IssueToken(t, auth.RolePlayer, "europe:1")
	caller, request := dialStalledClient(t, world, token), grpccodec.AppendMessage(nil, servertest.NewGetPlayer("europe:1").GetGetPlayer())
	for index, expected := range []codes.Code{codes.OK, codes.OK, codes.OK, codes.OK, codes.ResourceExhausted} {
		caller.sendRequest(sunreachv1.EconomyService_GetPlayer_FullMethodName, len(request), request)
		if code := caller.readCode(); code != expected {
			t.Fatalf("request %d has code=%v, expected %v", index, code, expected)
		}
	}
	_ = caller.socket.Close()
	waitForAdmission(t, world, token)
}

func TestUnreadResponsesOfEndedStreamsAreBounded(t *testing.T) {
	world := startWorldWithLargePlayers(t)
	token := world.IssueToken(t, auth.RoleReadOnly, "reader")
	request := grpccodec.AppendMessage(nil, &sunreachv1.BatchRequest{ReadIds: []uint64{1}, Reads: []*sunreachv1.ReadRequest{servertest.NewGetPlayer("europe:1")}})
	caller, service := dialStalledClient(t, world, token), sunreachv1.NewEconomyServiceClient(dial(t, world))
	// The count exceeds the bound's 128 responses, and is below the limit on streams.
	for range 200 {
		caller.sendRequest(sunreachv1.EconomyService_SendBatch_FullMethodName, len(request), request)
		if code := caller.readCode(); code != codes.OK && code != codes.ResourceExhausted {
			t.Fatalf("code = %v, expected OK or ResourceExhausted", code)
		}
	}
	servertest.WaitUntil(t, "the node refuses the subject", func() bool {
		_, err := service.GetRoutes(withToken(t, token), &sunreachv1.GetRoutesRequest{})
		return status.Code(err) == codes.ResourceExhausted
	})
	_ = caller.socket.Close()
	waitForAdmission(t, world, token)
}

func TestResponsesThatWereReadAreNotCounted(t *testing.T) {
	world := startWorldWithLargePlayers(t)
	service, token := sunreachv1.NewEconomyServiceClient(dial(t, world)), world.IssueToken(t, auth.RolePlayer, "europe:1")
	for index := range 20 {
		if _, err := service.GetPlayer(withToken(t, token), &sunreachv1.GetPlayerRequest{Player: "europe:1"}); err != nil {
			t.Fatalf("request %d: %v", index, err)
		}
	}
}

func TestChunkedBodyOfAReadOnlySubjectIsDecoded(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	for _, paddingSizeBytes := range []int{0, 1 << 20} {
		body := `{"read_ids": [1],` + strings.Repeat(" ", paddingSizeBytes) + `"reads": [{"get_player": {"player": "europe:1"}}]}`
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+world.Nodes[0].HTTPAddress+"/v1/batch", io.MultiReader(strings.NewReader(body)))
		requireSuccess(t, err)
		request.Close = true
		request.Header.Set("Authorization", "Bearer "+world.IssueToken(t, auth.RoleReadOnly, "reader"))
		response, err := http.DefaultClient.Do(request)
		requireSuccess(t, err)
		data, err := io.ReadAll(response.Body)
		if _ = response.Body.Close(); err != nil || !strings.Contains(string(data), `"player"`) {
			t.Errorf("padding of %d bytes: response = %s, error = %v", paddingSizeBytes, data, err)
		}
	}
}
