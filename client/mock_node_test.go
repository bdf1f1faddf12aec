package client_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// mockNode is a one-node region that answers each request with answerWrite or answerRead.
type mockNode struct {
	sunreachv1.UnimplementedEconomyServiceServer
	answerWrite func(*sunreachv1.WriteRequest) *sunreachv1.WriteResponse
	answerRead  func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse
	// history, if set, is the node's HistoryService.
	history sunreachv1.HistoryServiceServer
	// aliases are further nodes of the region, whose addresses lead to this one.
	aliases []*sunreachv1.NodeRoute
	// checkRoutes, if set, returns the error of each GetRoutes.
	checkRoutes func() error
	// getCellTime, if set, returns the time in the header of each GetRoutes.
	getCellTime func() time.Time
	// isDraining is that field of each message with responses.
	isDraining bool
	// configure, if set, edits the client's options.
	configure func(*client.Options)
}

const mockAddress = "localhost:1"

func (n *mockNode) GetRoutes(ctx context.Context, _ *sunreachv1.GetRoutesRequest) (*sunreachv1.Routes, error) {
	if n.getCellTime != nil {
		grpccodec.SetCellTime(ctx, n.getCellTime())
	}
	if n.checkRoutes != nil {
		if err := n.checkRoutes(); err != nil {
			return nil, err
		}
	}
	return &sunreachv1.Routes{TopologyVersion: 1, NodeId: 1, Regions: []*sunreachv1.RegionRoute{
		{Name: "europe", ShardCount: 1, Nodes: append([]*sunreachv1.NodeRoute{{NodeId: 1, GrpcAddress: mockAddress}}, n.aliases...)},
	}}, nil
}

func (n *mockNode) Batch(rpc grpc.BidiStreamingServer[sunreachv1.BatchRequest, sunreachv1.BatchResponse]) error {
	for response := new(sunreachv1.BatchResponse); ; {
		if err := rpc.Send(response); err != nil {
			return err
		}
		request, err := rpc.Recv()
		if err != nil {
			return err
		}
		response = &sunreachv1.BatchResponse{WriteIds: request.GetWriteIds(), ReadIds: request.GetReadIds(), Draining: n.isDraining}
		for _, write := range request.GetWrites() {
			response.Writes = append(response.Writes, n.answerWrite(write))
		}
		for _, read := range request.GetReads() {
			response.Reads = append(response.Reads, n.answerRead(read))
		}
	}
}

// connectToMock connects in memory, without a socket.
func connectToMock(t *testing.T, node *mockNode) *client.Client {
	listener, server := bufconn.Listen(1<<20), grpc.NewServer(grpc.WaitForHandlers(true))
	sunreachv1.RegisterEconomyServiceServer(server, node)
	if node.history != nil {
		sunreachv1.RegisterHistoryServiceServer(server, node.history)
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	t.Cleanup(func() {
		server.Stop()
		serving.Wait()
	})
	dialer := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })
	options := client.Options{Addresses: []string{mockAddress}, SilenceTimeout: time.Minute, DialOptions: []grpc.DialOption{dialer}}
	if node.configure != nil {
		node.configure(&options)
	}
	connected, err := client.Connect(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connected.Close)
	return connected
}
