package admin

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

func newVoterStatus(state string) *sunreachv1.NodeStatus {
	return &sunreachv1.NodeStatus{MaxClusterVersion: uint32(format.Latest), Replicas: []*sunreachv1.ReplicaStatus{{
		State: state, Ready: state == StateLeader || state == "follower", Placed: true, VoterNodeIds: []uint32{1, 2, 3},
	}}}
}

// electingService reports a leaderless replica once, and then one with finalState.
type electingService struct {
	sunreachv1.UnimplementedAdminServiceServer
	finalState  string
	hasAnswered atomic.Bool
}

func (s *electingService) GetNodeStatus(context.Context, *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	if s.hasAnswered.Swap(true) {
		return newVoterStatus(s.finalState), nil
	}
	return newVoterStatus("leaderless"), nil
}

func startElectingCell(t *testing.T, finalStates ...string) (*Client, *topology.World) {
	world := &topology.World{ClusterVersion: format.Latest, Regions: topology.Layout{{Name: "europe", ShardCount: 1}}, Cells: []topology.Cell{{Shards: []topology.ShardID{0}}}}
	for index, state := range finalStates {
		node := topology.Node{ID: topology.NodeID(index + 1), Name: string(rune('a' + index)), GRPCAddress: serveStatus(t, &electingService{finalState: state})}
		world.Cells[0].Nodes = append(world.Cells[0].Nodes, node)
	}
	client := NewClient(&profile.Profile{})
	t.Cleanup(client.Close)
	return client, world
}

func TestStatusAndExportWaitForAnElection(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(context.Context, *Client, *topology.World) error{
		"status": func(ctx context.Context, client *Client, world *topology.World) error {
			return client.GetStatus(ctx, world).CheckHealth()
		},
		"brief status": func(ctx context.Context, client *Client, world *topology.World) error {
			return client.GetBriefStatus(ctx, world).CheckHealth()
		},
		"region status": func(ctx context.Context, client *Client, world *topology.World) error {
			return client.GetRegionStatus(ctx, world, 0).CheckHealth()
		},
		"export": func(ctx context.Context, client *Client, world *topology.World) error {
			reports := client.collectExportReports(ctx, world, soleExporter{})
			_, err := selectReplicas(reports.WorldStatus, reports.shards, false)
			return err
		},
	} {
		client, world := startElectingCell(t, "follower", StateLeader, "follower")
		if err := check(t.Context(), client, world); err != nil {
			t.Errorf("%s: error = %v, expected the result from after the election", name, err)
		}
	}
}

func TestSampleDoesNotWaitForAnElection(t *testing.T) {
	t.Parallel()
	client, world := startElectingCell(t, "follower", StateLeader, "follower")
	if health := client.SampleStatus(t.Context(), world).Health; health != HealthUnavailable {
		t.Errorf("health = %s, expected %s", health, HealthUnavailable)
	}
}

func TestElectionThatNeverEndsIsAnOutage(t *testing.T) {
	t.Parallel()
	client, world := startElectingCell(t, "leaderless", "leaderless", "leaderless")
	if problems := client.GetStatus(t.Context(), world).Problems; !slices.Contains(problems, "shard europe/0 has no leader") {
		t.Errorf("problems = %q, expected one about the missing leader", problems)
	}
}

func TestOnlyAnElectionThatCanEndIsAwaited(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		states   []string
		expected time.Duration
	}{
		{[]string{StateLeader, "follower", "follower"}, 0},
		{[]string{StateLeader, "follower", "demoted"}, 0},
		{[]string{"leaderless"}, 0},
		{[]string{"leaderless", "quarantined", "joining"}, 0},
		{[]string{"leaderless", "leaderless"}, leaderWaitTimeout},
		{[]string{"follower", "follower", "follower"}, leaderWaitTimeout},
		{[]string{StateLeader, "follower", "leaderless"}, followerWaitTimeout},
		{[]string{StateLeader, "catching_up"}, followerWaitTimeout},
	} {
		var reports []NodeReport
		for _, state := range test.states {
			reports = append(reports, NodeReport{Status: newVoterStatus(state)})
		}
		if actual := getElectionWaitTimeout(groupReplicasByShard(reports)[0]); actual != test.expected {
			t.Errorf("states=%q: timeout = %v, expected %v", test.states, actual, test.expected)
		}
	}
}
