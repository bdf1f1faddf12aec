package recovery

import (
	"fmt"
	"slices"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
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
		moves, err := planMoves(world, []string{test.lostCell}, reports, func(topology.ShardID) (voters []topology.NodeID, _ error) {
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
	world := &topology.World{Regions: topology.Layout{{Name: "europe", ShardCount: 1}}, Cells: []topology.Cell{
		{Name: "source", Nodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}},
		{Name: "destination", Nodes: []topology.Node{{ID: 6}, {ID: 7}, {ID: 8}}, Shards: []topology.ShardID{0}},
	}}
	var reports []admin.NodeReport
	for _, node := range world.Cells[0].Nodes {
		replica := &sunreachv1.ReplicaStatus{AppliedIndex: 9, VoterNodeIds: []uint32{1, 2, 3, 4, 5, 6, 7, 8}}
		reports = append(reports, admin.NodeReport{Node: node, Status: &sunreachv1.NodeStatus{Replicas: []*sunreachv1.ReplicaStatus{replica}}})
	}
	_, err := planMoves(world, []string{"destination"}, reports, nil)
	expectedfailure.Require(t, "joint-1", err)
}
