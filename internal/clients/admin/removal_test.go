package admin

import (
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// removalCase describes a region with one shard and two cells: nodes 1 to 3, and
// nodes 4 to 8. The first voter leads.
type removalCase struct {
	name            string
	placementIndex  int
	voters, down    []uint32
	changeLeader    func(*sunreachv1.NodeStatus)
	removed         topology.NodeID
	expectedProblem string
}

func (c removalCase) createStatus(t *testing.T) *WorldStatus {
	world, err := topology.BuildWorld([]topology.RegionSpecification{
		{Name: "east", ShardCount: 1, Machines: []topology.Machine{{Host: "a"}, {Host: "b"}, {Host: "c"}}},
	})
	if err == nil {
		world, err = world.AddCell(0, []topology.Machine{{Host: "d"}, {Host: "e"}, {Host: "f"}, {Host: "g"}, {Host: "h"}})
	}
	if err == nil {
		world, err = world.MoveShard(topology.Move{Cell: world.Cells[c.placementIndex].Name})
	}
	if err != nil {
		t.Fatal(err)
	}
	isPlaced := slices.EqualFunc(c.voters, world.Cells[c.placementIndex].Nodes, func(id uint32, node topology.Node) bool { return id == uint32(node.ID) })
	var reports []NodeReport
	for _, node := range world.ListNodes() {
		status := &sunreachv1.NodeStatus{TopologyVersion: world.Version}
		if slices.Contains(c.voters, uint32(node.ID)) {
			status.Replicas = []*sunreachv1.ReplicaStatus{{State: "follower", Ready: true, Placed: isPlaced, ChangingMembership: len(c.voters) > 5, Term: 2, VoterNodeIds: c.voters}}
		}
		if uint32(node.ID) == c.voters[0] {
			if status.Replicas[0].State = StateLeader; c.changeLeader != nil {
				c.changeLeader(status)
			}
		}
		if slices.Contains(c.down, uint32(node.ID)) {
			status = nil
		}
		reports = append(reports, NodeReport{Node: node, Status: status})
	}
	return SummarizeRegion(world, reports, 0)
}

func TestNodeRemovalIsJudgedByMembership(t *testing.T) {
	const removedEarlier, noMajority, noLeader = 99, "not a majority of each cell", "has no leader"
	three, five, joint := []uint32{1, 2, 3}, []uint32{4, 5, 6, 7, 8}, []uint32{1, 2, 3, 4, 5, 6, 7, 8}
	for _, test := range []removalCase{
		{name: "dead node", voters: three, down: []uint32{3}, removed: 3},
		{name: "survivor", voters: three, down: []uint32{3}, removed: 2, expectedProblem: noMajority},
		{name: "second dead node of five", placementIndex: 1, voters: five, down: []uint32{7, 8}, removed: 7},
		{name: "survivor of five", placementIndex: 1, voters: five, down: []uint32{7, 8}, removed: 6, expectedProblem: noMajority},
		{name: "dead destination", placementIndex: 1, voters: three, down: []uint32{4}, removed: 4},
		{name: "first source", placementIndex: 1, voters: three, down: []uint32{4}, removed: 3},
		{name: "second source", placementIndex: 1, voters: []uint32{1, 2, removedEarlier}, down: []uint32{4}, removed: 2, expectedProblem: noMajority},
		{name: "second source in joint consensus", placementIndex: 1, voters: joint, down: []uint32{3}, removed: 2, expectedProblem: noMajority},
		{name: "cell without a replica", voters: three, down: []uint32{2, 3}, removed: 4},
		{name: "leaderless shard of another cell", voters: three, down: three, removed: 4, expectedProblem: noLeader},
		{name: "replacement that never started", placementIndex: 1, voters: []uint32{4, 5, 6, removedEarlier, 8}, down: []uint32{7, 8}, removed: 7},
		{name: "dead voter beside such a replacement", placementIndex: 1, voters: []uint32{4, 5, 6, removedEarlier, 8}, down: []uint32{7, 8}, removed: 8},
		{
			name: "survivor beside such a replacement", placementIndex: 1, voters: []uint32{4, 5, 6, removedEarlier, 8}, down: []uint32{7, 8}, removed: 6,
			expectedProblem: noMajority,
		},
		{name: "leaderless source", placementIndex: 1, voters: three, down: []uint32{1}, removed: 1, expectedProblem: noLeader},
		{name: "silent source", placementIndex: 1, voters: three, down: three, removed: 1, expectedProblem: noLeader},
		{name: "leaderless destination", placementIndex: 1, voters: three, down: three, removed: 4, expectedProblem: noLeader},
		{
			name: "deposed leader", voters: three, removed: 3, expectedProblem: noMajority,
			changeLeader: func(status *sunreachv1.NodeStatus) { status.Replicas[0].Term = 1 },
		},
		{
			name: "leader that is not ready", voters: three, removed: 3, expectedProblem: noMajority,
			changeLeader: func(status *sunreachv1.NodeStatus) { status.Replicas[0].Ready = false },
		},
		{
			name: "promotion in progress", placementIndex: 1, voters: three, removed: 4, expectedProblem: "changing its membership",
			changeLeader: func(status *sunreachv1.NodeStatus) { status.Replicas[0].ChangingMembership = true },
		},
		{
			name: "leader with an earlier placement", voters: three, removed: 4, expectedProblem: "topology version 1, expected 3",
			changeLeader: func(status *sunreachv1.NodeStatus) { status.TopologyVersion = 1 },
		},
	} {
		status := test.createStatus(t)
		node, _ := status.World.FindNode(test.removed)
		err := status.CheckNodeRemoval(node.Name)
		if (err == nil) != (test.expectedProblem == "") || err != nil && !strings.Contains(err.Error(), test.expectedProblem) {
			t.Errorf("%s: removing node=%d returned %v; expected problem=%q", test.name, test.removed, err, test.expectedProblem)
		}
	}
}
