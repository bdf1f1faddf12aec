package recovery

import (
	"fmt"
	"slices"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

func TestPlanMovesFindsWhereAMovingShardIs(t *testing.T) {
	t.Parallel()
	source, destination := []uint32{1, 2, 3}, []uint32{4, 5, 6}
	world := &topology.World{Regions: topology.Layout{{Name: "europe", ShardCount: 1}}, Cells: []topology.Cell{
		{Name: "source", Nodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}}},
		{Name: "destination", Nodes: []topology.Node{{ID: 4}, {ID: 5}, {ID: 6}}, Shards: []topology.ShardID{0}},
	}}
	const movesBack, stays, waits = "[source] false", "[] false", "[] true"
	for name, test := range map[string]struct {
		lostCell, expected      string
		leader                  uint32
		holders, voters, silent []uint32
	}{
		"runs on the source":                          {"destination", movesBack, 2, source, source, nil},
		"source is electing":                          {"destination", waits, 0, source, source, nil},
		"source is down":                              {"destination", waits, 0, nil, nil, []uint32{1, 2}},
		"source lacks a node":                         {"destination", waits, 0, []uint32{1}, source, []uint32{2}},
		"joint consensus":                             {"destination", stays, 0, source, slices.Concat(source, destination), nil},
		"joint consensus with a silent node":          {"destination", waits, 0, []uint32{1, 2}, slices.Concat(source, destination), []uint32{3}},
		"has left the source":                         {"destination", stays, 0, nil, nil, []uint32{3}},
		"source has one outdated replica":             {"destination", stays, 0, []uint32{1}, source, nil},
		"has not arrived":                             {"source", movesBack, 0, nil, source, nil},
		"awaits its repair":                           {"source", stays, 0, nil, destination, nil},
		"is not archived":                             {"source", stays, 0, nil, nil, nil},
		"has only learners":                           {"source", movesBack, 0, destination, source, nil},
		"destination lacks a node":                    {"source", stays, 0, nil, source, []uint32{4}},
		"destination has one voter left":              {"source", stays, 0, []uint32{4}, destination, nil},
		"source leads the joint consensus":            {"destination", waits, 2, source, slices.Concat(source, destination), nil},
		"destination leads the joint consensus":       {"source", waits, 4, destination, slices.Concat(source, destination), nil},
		"joint consensus lacks the source":            {"source", movesBack, 0, destination, slices.Concat(source, destination), nil},
		"joint consensus lacks the source and a node": {"source", stays, 0, []uint32{4, 5}, slices.Concat(source, destination), []uint32{6}},
		"awaits its repair after a joint consensus":   {"source", stays, 0, nil, slices.Concat(source, destination), nil},
		"destination has filled a vacancy":            {"destination", movesBack, 2, []uint32{1, 2}, []uint32{1, 2, 4}, nil},
		"has arrived":                                 {"source", stays, 4, destination, destination, nil},
	} {
		var reports []admin.NodeReport
		for _, id := range map[string][]uint32{"source": destination, "destination": source}[test.lostCell] {
			report := admin.NodeReport{Node: topology.Node{ID: topology.NodeID(id)}}
			if slices.Contains(test.holders, id) {
				report.Status = &sunreachv1.NodeStatus{Replicas: []*sunreachv1.ReplicaStatus{{AppliedIndex: 9, LeaderNodeId: test.leader, VoterNodeIds: test.voters}}}
			} else if !slices.Contains(test.silent, id) {
				report.Status = &sunreachv1.NodeStatus{Replicas: []*sunreachv1.ReplicaStatus{{}}}
			}
			reports = append(reports, report)
		}
		moves, err := PlanMoves(world, []string{test.lostCell}, reports, func(topology.ShardID) (voters []topology.NodeID, _ error) {
			for _, id := range test.voters {
				voters = append(voters, topology.NodeID(id))
			}
			return voters, nil
		})
		var cellNames []string
		for _, move := range moves {
			cellNames = append(cellNames, move.Cell)
		}
		if actual := fmt.Sprint(cellNames, err != nil); actual != test.expected {
			t.Errorf("%s: the moves' cells and the failure are %s; expected %s", name, actual, test.expected)
		}
	}
}

func TestShardInJointConsensusWithALargerCellIsRestored(t *testing.T) {
	t.Parallel()
	smaller, larger := []uint32{1, 2, 3}, []uint32{4, 5, 6, 7, 8}
	newCell := func(name string, ids []uint32, shards ...topology.ShardID) topology.Cell {
		cell := topology.Cell{Name: name, Shards: shards}
		for _, id := range ids {
			cell.Nodes = append(cell.Nodes, topology.Node{ID: topology.NodeID(id)})
		}
		return cell
	}
	for _, test := range []struct {
		lostCell, expected  string
		source, destination []uint32
		leader              uint32
	}{
		{"destination", "[] false", larger, smaller, 0},
		{"destination", "[] true", larger, smaller, 4}, // The leader has yet to step down.
		{"source", "[{0.0 source false}] false", smaller, larger, 0},
		{"source", "[] true", smaller, larger, 4},
	} {
		world := &topology.World{Regions: topology.Layout{{Name: "europe", ShardCount: 1}}, Cells: []topology.Cell{newCell("source", test.source), newCell("destination", test.destination, 0)}}
		var reports []admin.NodeReport
		for _, node := range newCell("", larger).Nodes {
			reports = append(reports, admin.NodeReport{Node: node, Status: &sunreachv1.NodeStatus{Replicas: []*sunreachv1.ReplicaStatus{{
				AppliedIndex: 9, LeaderNodeId: test.leader, VoterNodeIds: slices.Concat(smaller, larger), IncomingVoterNodeIds: test.destination, OutgoingVoterNodeIds: test.source,
			}}}})
		}
		moves, err := PlanMoves(world, []string{test.lostCell}, reports, func(topology.ShardID) ([]topology.NodeID, error) {
			return []topology.NodeID{1, 2, 3, 4, 5, 6, 7, 8}, nil
		})
		if actual := fmt.Sprint(moves, err != nil); actual != test.expected {
			t.Errorf("lost_cell=%s, leader=%d: the moves and the failure are %s (%v); expected %s", test.lostCell, test.leader, actual, err, test.expected)
		}
	}
}

func TestPlanMovesTrustsTheLatestMembership(t *testing.T) {
	t.Parallel()
	source, destination := []uint32{1, 2, 3}, []uint32{4, 5, 6}
	joint := &sunreachv1.ReplicaStatus{AppliedIndex: 9, VoterNodeIds: slices.Concat(source, destination), IncomingVoterNodeIds: destination, OutgoingVoterNodeIds: source}
	var reports []admin.NodeReport
	for index, replica := range []*sunreachv1.ReplicaStatus{joint, joint, {AppliedIndex: 8, VoterNodeIds: source}} {
		reports = append(reports, admin.NodeReport{Node: topology.Node{ID: topology.NodeID(source[index])}, Status: &sunreachv1.NodeStatus{Replicas: []*sunreachv1.ReplicaStatus{replica}}})
	}
	for name, test := range map[string]struct {
		cells             [2][]topology.ShardID
		firstLostNode     topology.NodeID
		expectedMoveCount int
	}{
		"first run": {[2][]topology.ShardID{1: {0}}, 4, 0},
		"an earlier run has returned the shard to its source": {[2][]topology.ShardID{0: {0}}, 7, 1},
	} {
		world := &topology.World{Regions: topology.Layout{{Name: "europe", ShardCount: 1}}, Cells: []topology.Cell{
			{Name: "source", Nodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}}, Shards: test.cells[0]},
			{Name: "destination", Nodes: []topology.Node{{ID: test.firstLostNode}, {ID: test.firstLostNode + 1}, {ID: test.firstLostNode + 2}}, Shards: test.cells[1]},
		}}
		moves, err := PlanMoves(world, []string{"destination"}, reports, func(topology.ShardID) ([]topology.NodeID, error) { return []topology.NodeID{1, 2, 3}, nil })
		if err != nil || len(moves) != test.expectedMoveCount {
			t.Errorf("%s: moves=%v with error %v, expected move_count=%d", name, moves, err, test.expectedMoveCount)
		}
	}
}
