package derived

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

func TestRelayReceivesABatchOfLargePages(t *testing.T) {
	// One stage of searches, each with 200 listings of 1,000 bytes.
	pages := &grpccodec.Frame{Data: make([]byte, maxStageSize*200*1000)}
	listener := bufconn.Listen(1 << 20)
	server := grpc.NewServer(grpc.ForceServerCodecV2(grpccodec.Codec{}), grpc.WaitForHandlers(true),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return stream.SendMsg(pages) }))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	peer := newRelayPeer(1, func(ctx context.Context, _ topology.NodeID) (net.Conn, error) { return listener.DialContext(ctx) })
	defer peer.connection.Close()
	if response := invokePeer[grpccodec.Frame](t.Context(), peer, methodSearchComplete, &grpccodec.Frame{}); response == nil || len(response.Data) != len(pages.Data) {
		t.Errorf("the relay has not received a response of %d bytes", len(pages.Data))
	}
}
