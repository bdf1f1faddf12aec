package admin

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

// movingNode has shard 0 while the count of failed exports, modulo 2, equals index.
type movingNode struct {
	sunreachv1.UnimplementedAdminServiceServer
	index, moveCount int64
	failureCount     *atomic.Int64
}

func (n movingNode) GetNodeStatus(context.Context, *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	if n.failureCount.Load()%2 != n.index {
		return &sunreachv1.NodeStatus{}, nil
	}
	return &sunreachv1.NodeStatus{Replicas: []*sunreachv1.ReplicaStatus{{Ready: true}}}, nil
}

func (n movingNode) ExportShard(_ *sunreachv1.ExportShardRequest, stream grpc.ServerStreamingServer[sunreachv1.ExportShardResponse]) error {
	if n.failureCount.Load() < n.moveCount {
		n.failureCount.Add(1)
		return errors.New("no replica of the shard on this node")
	}
	return stream.Send(&sunreachv1.ExportShardResponse{})
}

func TestExportOutlastsShardMoves(t *testing.T) {
	t.Parallel()
	world, failureCount := &topology.World{Regions: topology.Layout{{Name: "europe", ShardCount: 1}}, Cells: make([]topology.Cell, 1)}, new(atomic.Int64)
	for index := range int64(2) {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		defer server.Stop()
		sunreachv1.RegisterAdminServiceServer(server, movingNode{index: index, moveCount: maxCutAttemptCount, failureCount: failureCount})
		go func() { _ = server.Serve(listener) }()
		world.Cells[0].Nodes = append(world.Cells[0].Nodes, topology.Node{ID: topology.NodeID(index + 1), GRPCAddress: listener.Addr().String()})
	}
	client := NewClient(&profile.Profile{})
	defer client.Close()
	if _, err := client.ExportWorld(t.Context(), world, ExportOptions{}, func(*ShardExport) error { return nil }); err != nil {
		t.Errorf("after %d moves: %v", failureCount.Load(), err)
	}
}
