package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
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

func startAdminServer(t *testing.T, service sunreachv1.AdminServiceServer) (address string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	t.Cleanup(server.Stop)
	sunreachv1.RegisterAdminServiceServer(server, service)
	go func() { _ = server.Serve(listener) }()
	return listener.Addr().String()
}

func TestExportOutlastsShardMoves(t *testing.T) {
	t.Parallel()
	world, failureCount := &topology.World{Regions: topology.Layout{{Name: "europe", ShardCount: 1}}, Cells: make([]topology.Cell, 1)}, new(atomic.Int64)
	for index := range int64(2) {
		address := startAdminServer(t, movingNode{index: index, moveCount: maxCutAttemptCount, failureCount: failureCount})
		world.Cells[0].Nodes = append(world.Cells[0].Nodes, topology.Node{ID: topology.NodeID(index + 1), GRPCAddress: address})
	}
	client := NewClient(&profile.Profile{})
	defer client.Close()
	if _, err := client.ExportWorld(t.Context(), world, ExportOptions{}, func(*ShardExport) error { return nil }); err != nil {
		t.Errorf("after %d moves: %v", failureCount.Load(), err)
	}
}

// laggingNode has one shard, and refuses a capture that a node would give up before its cut.
type laggingNode struct {
	sunreachv1.UnimplementedAdminServiceServer
	shard topology.ShardID
	lag   time.Duration
	// cutAt is when its timestamps began to advance at half speed.
	cutAt time.Time
}

func (n laggingNode) getTime() time.Time { return n.cutAt.Add(time.Since(n.cutAt)/2 - n.lag) }

func (n laggingNode) GetNodeStatus(context.Context, *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	return &sunreachv1.NodeStatus{Timestamp: n.getTime().UnixMicro(), Replicas: []*sunreachv1.ReplicaStatus{{Shard: uint32(n.shard), Ready: true}}}, nil
}

func (n laggingNode) ExportShard(request *sunreachv1.ExportShardRequest, stream grpc.ServerStreamingServer[sunreachv1.ExportShardResponse]) error {
	if 2*time.UnixMicro(request.GetCutTimestamp()).Sub(n.getTime()) > 30*time.Second {
		return errors.New("no entry after the cut was committed within 30 s")
	}
	return stream.Send(&sunreachv1.ExportShardResponse{})
}

func TestExportWaitsForACellWhoseTimeIsBehind(t *testing.T) {
	t.Parallel()
	for lag, expectedError := range map[time.Duration]string{33 * time.Second: "<nil>", time.Hour: "node west-1-a: its time is"} {
		if err := exportLaggingCells(t, lag); !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("lag=%v: error = %v, expected %s", lag, err, expectedError)
		}
	}
}

func TestExportSucceedsWhileCellsTimesDifferByAnHour(t *testing.T) {
	t.Parallel()
	err := exportLaggingCells(t, time.Hour)
	if err != nil && !strings.Contains(err.Error(), "its time is") {
		t.Fatal(err)
	}
	expectedfailure.Require(t, "U76", err)
}

// exportLaggingCells exports a world in which each cell's time is lag behind that of the previous one.
func exportLaggingCells(t *testing.T, lag time.Duration) error {
	world, _ := createHealthyReports(t)
	for index := range world.Cells {
		cell := &world.Cells[index]
		cell.Nodes = cell.Nodes[:1]
		cell.Nodes[0].GRPCAddress = startAdminServer(t, laggingNode{shard: cell.Shards[0], lag: time.Duration(index) * lag, cutAt: time.Now()})
	}
	client := NewClient(&profile.Profile{})
	defer client.Close()
	_, err := client.ExportWorld(t.Context(), world, ExportOptions{}, func(*ShardExport) error { return nil })
	return err
}
