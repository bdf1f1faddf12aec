package console

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

func newReplica(shard uint32, state string, term uint64, minted, sent, received, held string) *sunreachv1.ReplicaStatus {
	totals := &sunreachv1.AssetTotals{Asset: "gold", Minted: minted, Sunk: "0", Sent: sent, Received: received, Held: held}
	return &sunreachv1.ReplicaStatus{
		Shard: shard, State: state, Term: term, AppliedIndex: term, Ready: state != "leaderless", Placed: true, VoterNodeIds: []uint32{1, 2, 3},
		Totals: []*sunreachv1.AssetTotals{totals},
	}
}

// buildTestOverview summarizes a cell of the nodes a, b and c. Those that have no element of replicas do not answer.
func buildTestOverview(shards []topology.ShardID, replicas ...[]*sunreachv1.ReplicaStatus) *overview {
	nodes := []topology.Node{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}, {ID: 3, Name: "c"}}
	world := &topology.World{
		Regions: topology.Layout{{Name: "europe", ShardCount: len(shards)}},
		Cells:   []topology.Cell{{Name: "europe-1", Shards: shards, Nodes: nodes}},
	}
	var reports []admin.NodeReport
	for index, node := range nodes {
		reports = append(reports, admin.NodeReport{Node: node})
		if index < len(replicas) {
			reports[index].Status = &sunreachv1.NodeStatus{Replicas: replicas[index]}
		}
	}
	return buildOverview(admin.SummarizeStatus(world, reports), []string{"gold", "gems"})
}

func TestOverviewCountsEachShardOnceAndReportsViolations(t *testing.T) {
	t.Parallel()
	result := buildTestOverview([]topology.ShardID{0, 1},
		[]*sunreachv1.ReplicaStatus{newReplica(0, "leader", 1, "100000000000000000030", "30", "0", "100000000000000000000"), newReplica(1, "follower", 1, "0", "0", "10", "11")},
		[]*sunreachv1.ReplicaStatus{newReplica(0, "follower", 1, "30", "30", "0", "0"), newReplica(1, "leader", 1, "0", "0", "20", "20")})
	if expected := []assetSupply{{"gold", "100000000000000000030", "0", "100000000000000000020", "10", ""}}; !reflect.DeepEqual(result.Supply, expected) {
		t.Errorf("supply = %v, expected %v", result.Supply, expected)
	}
	if expected := (conservationOverview{2, 2, []string{"gold on shard europe/1, node a"}}); !reflect.DeepEqual(result.Conservation, expected) || len(result.Outages) > 0 {
		t.Errorf("conservation = %v and outages = %q, expected %v and none", result.Conservation, result.Outages, expected)
	}
}

func TestOverviewCountsNoReplicaThatMayBeStale(t *testing.T) {
	t.Parallel()
	newNode := func(state string, term uint64) []*sunreachv1.ReplicaStatus {
		return []*sunreachv1.ReplicaStatus{newReplica(0, state, term, "5", "0", "0", "5")}
	}
	for name, nodes := range map[string][][]*sunreachv1.ReplicaStatus{
		"one node without a leader":    {newNode("leaderless", 1)},
		"one node that was the leader": {newNode("leader", 1)},
		"leader of an earlier term":    {newNode("leader", 1), newNode("follower", 2)},
		"election":                     {newNode("leaderless", 2), newNode("leaderless", 2), newNode("leaderless", 2)},
	} {
		result := buildTestOverview([]topology.ShardID{0}, nodes...)
		if len(result.Supply) > 0 || result.Conservation.CheckedShardCount > 0 || len(result.Outages) != 1 {
			t.Errorf("%s: supply=%v conservation=%v outages=%q, expected only an outage", name, result.Supply, result.Conservation, result.Outages)
		}
	}
}

func TestOutageNamesItsCellAndNodes(t *testing.T) {
	t.Parallel()
	result := buildTestOverview([]topology.ShardID{0}, []*sunreachv1.ReplicaStatus{newReplica(0, "leaderless", 1, "5", "0", "0", "5")})
	expected := []string{"Cell europe-1 does not serve 1 of its 1 shards. No answer from b, c. It needs 2 of its 3 nodes: start them, or repair their network."}
	concernsShard := func(problem string) bool { return strings.Contains(problem, "europe/0") }
	if !slices.Equal(result.Outages, expected) || slices.ContainsFunc(result.Problems, concernsShard) || !slices.ContainsFunc(result.ProblemDetails, concernsShard) {
		t.Errorf("outages=%q problems=%q problem_details=%q", result.Outages, result.Problems, result.ProblemDetails)
	}
}

func TestOutageBesideADemotedNodeNamesTheVoterThatItNeeds(t *testing.T) {
	t.Parallel()
	demoted, voter := newReplica(0, "leaderless", 1, "5", "0", "0", "5"), newReplica(0, "leaderless", 2, "5", "0", "0", "5")
	voter.VoterNodeIds = []uint32{2, 3}
	result := buildTestOverview([]topology.ShardID{0}, []*sunreachv1.ReplicaStatus{demoted}, []*sunreachv1.ReplicaStatus{voter})
	if len(result.Outages) != 1 || !strings.Contains(result.Outages[0], "Only 2 of its nodes vote, so it needs 1 of these: c.") {
		t.Errorf("outages=%q, expected one that needs c", result.Outages)
	}
}
