package server

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/test/bufconn"
)

// This test fails first if an upgrade of gRPC renames its internal methods.
func TestGRPCStreamHasTheMethodsThatBoundARequest(t *testing.T) {
	t.Parallel()
	listener, streams := bufconn.Listen(1<<16), make(chan grpc.ServerTransportStream, 1)
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		streams <- grpc.ServerTransportStreamFromContext(ctx)
		return handler(ctx, request)
	}))
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }() // It fails only once the server has stopped.
	defer server.Stop()
	connection, err := grpc.NewClient("passthrough:///memory", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if _, err := grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}); err != nil {
		t.Fatal(err)
	}
	stream := <-streams
	if _, hasMethods := stream.(transportStream); !hasMethods {
		t.Errorf("gRPC %s has a %T, which does not implement transportStream", grpc.Version, stream)
	}
}

func TestStreamWithoutThoseMethodsIsNotServedUnbounded(t *testing.T) {
	t.Parallel()
	defer func() {
		if recover() == nil {
			t.Error("findTransportStream has accepted a stream without ReadMessageHeader and Read")
		}
	}()
	findTransportStream(grpc.NewContextWithServerTransportStream(t.Context(), struct{ grpc.ServerTransportStream }{}))
}
