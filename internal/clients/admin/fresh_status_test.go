package admin

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

// scriptedStatusService answers GetNodeStatus unless respond returns an error.
type scriptedStatusService struct {
	sunreachv1.UnimplementedAdminServiceServer
	status  *sunreachv1.NodeStatus
	respond func(context.Context) error
}

func (s scriptedStatusService) GetNodeStatus(ctx context.Context, _ *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	return s.status, s.respond(ctx)
}

func serveStatus(t *testing.T, service sunreachv1.AdminServiceServer) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	sunreachv1.RegisterAdminServiceServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestFreshStatusOmitsReplicasOfNodeThatFailsWhileAnotherIsSilent(t *testing.T) {
	t.Parallel()
	var hasFailed atomic.Bool
	world := &topology.World{Regions: topology.Layout{{Name: "europe"}}, Cells: []topology.Cell{{}}}
	for index, respond := range []func(context.Context) error{
		func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
		func(context.Context) error {
			if hasFailed.Swap(true) {
				return errors.New("the node has failed")
			}
			return nil
		},
	} {
		address := serveStatus(t, scriptedStatusService{status: &sunreachv1.NodeStatus{Replicas: []*sunreachv1.ReplicaStatus{{Ready: true}}}, respond: respond})
		world.Cells[0].Nodes = append(world.Cells[0].Nodes, topology.Node{ID: topology.NodeID(index + 1), Name: string(rune('a' + index)), GRPCAddress: address})
	}
	client := NewClient(&profile.Profile{})
	defer client.Close()
	status := client.GetFreshRegionStatus(t.Context(), world, 0)
	if !slices.Contains(status.Problems, "node b did not answer a repeated status request within 1s") {
		t.Errorf("problems = %q, expected one about node 2's missing answer", status.Problems)
	}
	if len(status.Nodes[1].Status.GetReplicas()) > 0 || !status.IsRunning(2) {
		t.Errorf("node 2 has status %v; expected that it counts as running, without the replica of its first report", status.Nodes[1].Status)
	}
}
