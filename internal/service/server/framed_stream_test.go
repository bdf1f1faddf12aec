package server_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/platform/framed"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const maxFrameSizeBytes = 1 << 20

// openFramedStream returns the error of the stream's first frame.
func openFramedStream(t *testing.T, world *servertest.World, token string) (*framed.Conn, error) {
	connection := framed.NewConn(dialSocket(t, world.Nodes[0].GRPCAddress))
	requireSuccess(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	requireSuccess(t, connection.WriteFrame(framed.KindOpen, []byte("Bearer "+token)))
	_, err := connection.ReadMessage(nil, maxFrameSizeBytes)
	return connection, err
}

// readUntilEnd returns the number of answered writes, and the stream's result.
func readUntilEnd(t *testing.T, connection *framed.Conn) (writeCount int, result error) {
	for {
		encoded, err := connection.ReadMessage(nil, maxFrameSizeBytes)
		if err != nil {
			return writeCount, err
		}
		response := new(sunreachv1.BatchResponse)
		requireSuccess(t, response.UnmarshalVT(encoded))
		writeCount += len(response.GetWrites())
	}
}

func TestFramedStreamIsAdmittedAsABatch(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	for name, testCase := range map[string]struct {
		token    string
		expected codes.Code
	}{
		"game server": {world.IssueToken(t, auth.RoleGameServer, "zone"), codes.OK},
		"no token":    {"", codes.Unauthenticated},
		"forged":      {world.Token + "a", codes.Unauthenticated},
		"player":      {world.IssueToken(t, auth.RolePlayer, "europe:1"), codes.PermissionDenied},
		"read-only":   {world.IssueToken(t, auth.RoleReadOnly, "website"), codes.Unimplemented},
	} {
		if _, err := openFramedStream(t, world, testCase.token); status.Code(err) != testCase.expected {
			t.Errorf("%s: err=%v, expected code=%s", name, err, testCase.expected)
		}
	}
}

func TestFramedStreamAnswersItsRequestsBeforeItEnds(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	for name, testCase := range map[string]struct {
		lastFrame []byte
		expected  codes.Code
	}{
		"half-close":      {[]byte{byte(framed.KindEnd), 0, 0, 0, 0}, codes.OK},
		"malformed batch": {[]byte{byte(framed.KindMessage), 0, 0, 0, 1, 0xff}, codes.InvalidArgument},
		"second opening":  {[]byte{byte(framed.KindOpen), 0, 0, 0, 0}, codes.Internal},
		"large message":   {[]byte{byte(framed.KindMessage), 0, 0x40, 0, 1}, codes.ResourceExhausted},
	} {
		connection, err := openFramedStream(t, world, world.Token)
		requireSuccess(t, errors.Join(err, connection.WriteFrame(framed.KindMessage, grpccodec.AppendMessage(nil, newWriteBatch(3)))))
		_, err = connection.Write(testCase.lastFrame)
		requireSuccess(t, err)
		writeCount, result := readUntilEnd(t, connection)
		if errors.Is(result, io.EOF) {
			result = nil
		}
		if writeCount != 3 || status.Code(result) != testCase.expected {
			t.Errorf("%s: write_count=%d result=%v, expected 3 and code=%s", name, writeCount, result, testCase.expected)
		}
	}
}

func TestShutdownWaitsForAFramedStreamUntilItsContextEnds(t *testing.T) {
	heldCalls := make(chan *rpc.Call, 1)
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(_ topology.NodeID, call *rpc.Call) bool {
		heldCalls <- call
		return false
	}})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	idle, idleError := openFramedStream(t, world, world.Token)
	busy, busyError := openFramedStream(t, world, world.Token)
	requireSuccess(t, errors.Join(idleError, busyError, busy.WriteFrame(framed.KindMessage, grpccodec.AppendMessage(nil, newWriteBatch(1)))))
	held := <-heldCalls
	var shutdown sync.WaitGroup
	shutdown.Go(func() { world.Nodes[0].Server.Shutdown(ctx) })
	for response := new(sunreachv1.BatchResponse); !response.GetDraining(); {
		encoded, err := busy.ReadMessage(nil, maxFrameSizeBytes)
		requireSuccess(t, errors.Join(err, response.UnmarshalVT(encoded)))
	}
	requireSuccess(t, busy.WriteFrame(framed.KindEnd, nil))
	servertest.AnswerOK(0, held)
	servertest.Complete(held)
	if writeCount, result := readUntilEnd(t, busy); writeCount != 1 || !errors.Is(result, io.EOF) {
		t.Errorf("the drained stream has write_count=%d result=%v, expected 1 and a normal end", writeCount, result)
	}
	cancel()
	shutdown.Wait()
	if _, result := readUntilEnd(t, idle); status.Code(result) != codes.Unavailable {
		t.Errorf("the stream that ignored the drain has result=%v, expected a closed connection", result)
	}
}

// startGRPCProxy forwards the RPCs of the Go client to address, and knows no other protocol.
func startGRPCProxy(t *testing.T, address string, options client.Options, serverOptions ...grpc.ServerOption) string {
	upstream, err := client.Dial(address, options)
	requireSuccess(t, err)
	copyFrames := func(receive, send func(any) error) (err error) {
		for frame := new(grpccodec.Frame); err == nil; {
			if err = receive(frame); err == nil {
				err = send(frame)
			}
		}
		return err
	}
	proxy := grpc.NewServer(append(serverOptions, grpc.ForceServerCodecV2(grpccodec.Codec{}), grpc.UnknownServiceHandler(func(_ any, inbound grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(inbound)
		outbound, err := upstream.NewStream(inbound.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
		if err != nil {
			return err
		}
		go func() {
			_ = copyFrames(inbound.RecvMsg, outbound.SendMsg)
			_ = outbound.CloseSend()
		}()
		if err := copyFrames(outbound.RecvMsg, inbound.SendMsg); !errors.Is(err, io.EOF) {
			return err
		}
		return nil
	}))...)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	go func() { _ = proxy.Serve(listener) }()
	t.Cleanup(func() {
		proxy.Stop()
		_ = upstream.Close()
	})
	return listener.Addr().String()
}

func TestClientUsesFramesOrFallsBackToGRPC(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	serverTLS := &tls.Config{Certificates: certificateSource.TLS.Certificates}
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Configure: func(config *server.Config) { config.TLS = serverTLS }})
	address := world.Nodes[0].GRPCAddress
	for _, usesTLS := range []bool{false, true} {
		for _, route := range []string{"direct", "read-only", "proxy", "metadata"} {
			var mutex sync.Mutex
			var firstBytes []byte
			var protocols []string
			options, target := client.Options{Addresses: []string{address}, Token: world.Token, Timeout: time.Minute}, address
			var proxyOptions []grpc.ServerOption
			if usesTLS {
				options.TLS, proxyOptions = certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.Clone(), append(proxyOptions, grpc.Creds(grpccredentials.NewTLS(serverTLS)))
			}
			ctx := t.Context()
			switch route {
			case "metadata":
				ctx, options.Token = withToken(t, world.Token), ""
			case "proxy":
				target = startGRPCProxy(t, address, options, proxyOptions...)
			case "read-only":
				options.Token = world.IssueToken(t, auth.RoleReadOnly, "website")
			}
			if usesTLS {
				options.TLS = options.TLS.Clone()
				options.TLS.VerifyConnection = func(state tls.ConnectionState) error {
					mutex.Lock()
					defer mutex.Unlock()
					protocols = append(protocols, state.NegotiatedProtocol)
					return nil
				}
			}
			options.DialContext = func(ctx context.Context, _ string) (net.Conn, error) {
				socket, err := new(net.Dialer).DialContext(ctx, "tcp", target)
				return &observedSocket{Conn: socket, observe: func(first byte) {
					mutex.Lock()
					defer mutex.Unlock()
					firstBytes = append(firstBytes, first)
				}}, err
			}
			connected, err := client.Connect(ctx, options)
			requireSuccess(t, err)
			_, err = connected.Read(t.Context(), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: "europe:1"}}})
			connected.Close()
			requireSuccess(t, err)
			mutex.Lock()
			usesFrames := slices.Contains(protocols, framed.Protocol) || slices.Contains(firstBytes, byte(framed.KindMessage))
			if route != "read-only" && usesFrames != (route == "direct") {
				t.Errorf("route=%s tls=%t: protocols=%v first_bytes=%x, expected frames only on the direct route", route, usesTLS, protocols, firstBytes)
			}
			mutex.Unlock()
		}
	}
}

func TestClientFallsBackToGRPCIfAProxyClosesItsConnection(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return strictProxySocket{socket}, err
	}
	connected, err := client.Connect(t.Context(), client.Options{Addresses: []string{world.Nodes[0].GRPCAddress}, Token: world.Token, Timeout: time.Minute, DialContext: dial})
	requireSuccess(t, err)
	defer connected.Close()
	_, err = connected.Write(t.Context(), servertest.NewTransfer("europe:1", ""))
	requireSuccess(t, err)
}

// strictProxySocket closes itself instead of sending the opening of a framed stream.
type strictProxySocket struct{ net.Conn }

func (s strictProxySocket) Write(data []byte) (int, error) {
	if len(data) > 0 && framed.Kind(data[0]) == framed.KindOpen {
		return len(data), s.Close()
	}
	return s.Conn.Write(data)
}

// observedSocket reports the first byte that it reads.
type observedSocket struct {
	net.Conn
	observe func(first byte)
}

func (s *observedSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 && s.observe != nil {
		s.observe(buffer[0])
		s.observe = nil
	}
	return count, err
}
