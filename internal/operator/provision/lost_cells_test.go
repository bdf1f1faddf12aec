package provision

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

func TestRecordedRestoreIsPublishedUnlessALostNodeHasReturned(t *testing.T) {
	t.Parallel()
	newWorld := func(ids ...topology.NodeID) *topology.World {
		cell := topology.Cell{Name: "europe-1"}
		for _, id := range ids {
			cell.Nodes = append(cell.Nodes, topology.Node{ID: id})
		}
		return &topology.World{Cells: []topology.Cell{cell}}
	}
	returned := admin.NodeReport{Node: topology.Node{ID: 2}, Status: &sunreachv1.NodeStatus{Replicas: []*sunreachv1.ReplicaStatus{{AppliedIndex: 9}}}}
	for name, test := range map[string]struct {
		recorded *topology.World
		reports  []admin.NodeReport
		expected bool
	}{
		"restore":                     {newWorld(4, 5, 6), nil, true},
		"restore of a cell that runs": {newWorld(4, 5, 6), []admin.NodeReport{returned}, false},
		"replacement of a node":       {newWorld(1, 2, 4), nil, false},
		"removal of the cell":         {&topology.World{}, nil, false},
	} {
		if actual := (&Editor{world: test.recorded}).replacesLostCells(newWorld(1, 2, 3), test.reports); actual != test.expected {
			t.Errorf("%s: replacesLostCells returned %t; expected %t", name, actual, test.expected)
		}
	}
}
