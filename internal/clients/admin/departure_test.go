package admin

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

func (s scriptedStatusService) PromiseClusterVersion(ctx context.Context, _ *sunreachv1.ClusterVersionRequest) (*sunreachv1.ClusterVersionResponse, error) {
	return &sunreachv1.ClusterVersionResponse{}, s.respond(ctx)
}

const departingNodeID = 99

// serveWorldWithDepartingNode serves a healthy world whose first cell has a departing node that answers with respond.
func serveWorldWithDepartingNode(t *testing.T, isVoter bool, respond func(context.Context) error) (*Client, *topology.World) {
	world, reports := createHealthyReports(t)
	for _, report := range reports {
		node, cell := world.FindNode(report.ID)
		if replica := report.Status.Replicas[0]; isVoter && cell == &world.Cells[0] {
			replica.VoterNodeIds = append(replica.VoterNodeIds, departingNodeID)
		}
		node.GRPCAddress = serveStatus(t, scriptedStatusService{status: report.Status, respond: func(context.Context) error { return nil }})
	}
	departingStatus := &sunreachv1.NodeStatus{TopologyVersion: world.Version, MaxClusterVersion: uint32(format.Latest)}
	world.Cells[0].DepartingNodes = []topology.Node{{ID: departingNodeID, Name: "old", GRPCAddress: serveStatus(t, scriptedStatusService{status: departingStatus, respond: respond})}}
	client := NewClient(&profile.Profile{})
	t.Cleanup(client.Close)
	return client, world
}

func TestSilentDepartingNodeIsAProblemWhileItVotes(t *testing.T) {
	t.Parallel()
	for _, isVoter := range []bool{false, true} {
		client, world := serveWorldWithDepartingNode(t, isVoter, func(context.Context) error { return status.Error(codes.Unavailable, "refused") })
		summary := client.GetBriefStatus(t.Context(), world)
		if isReported := slices.ContainsFunc(summary.Problems, func(problem string) bool { return strings.HasPrefix(problem, "node old does not answer") }); isReported != isVoter {
			t.Errorf("is_voter=%v: problems=%q", isVoter, summary.Problems)
		}
		if err := client.collectPromises(t.Context(), summary, format.Latest); (err != nil) != isVoter {
			t.Errorf("is_voter=%v: the first phase of a finalization returned error=%v", isVoter, err)
		}
	}
}

func TestFinalizationNeedsThePromiseOfADepartingNode(t *testing.T) {
	t.Parallel()
	var refusesNextCall atomic.Bool
	client, world := serveWorldWithDepartingNode(t, true, func(context.Context) error {
		if refusesNextCall.Swap(false) {
			return status.Error(codes.FailedPrecondition, "no promise")
		}
		return nil
	})
	summary := client.GetBriefStatus(t.Context(), world)
	refusesNextCall.Store(true)
	if err := client.collectPromises(t.Context(), summary, format.Latest); err == nil || !strings.HasPrefix(err.Error(), "node old: ") {
		t.Errorf("got error=%v, expected the departing node's refusal of the promise", err)
	}
}
