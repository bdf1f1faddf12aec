package routing

import (
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func buildRegion(version format.Version, nodeCount int) *topology.World {
	world := &topology.World{ClusterVersion: version, Cells: make([]topology.Cell, 1)}
	for index := range nodeCount {
		world.Cells[0].Nodes = append(world.Cells[0].Nodes, topology.Node{ID: topology.NodeID(1 + index)})
	}
	return world
}

func TestIndexNodeCounts(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ nodeCount, expectedCount, version3Count int }{
		{1, 1, 1}, {2, 2, 2}, {3, 2, 3}, {6, 3, 6}, {12, 6, 12}, {15, 8, 12}, {17, 9, 15}, {60, 24, 24}, {270, 51, 51},
	} {
		if count := len(ListIndexNodes(buildRegion(format.Latest, test.nodeCount), 0)); count != test.expectedCount {
			t.Errorf("case=%+v has %d index nodes", test, count)
		}
		if nodes := ListIndexNodes(buildRegion(format.Version3, test.nodeCount), 0); len(nodes) != test.version3Count || int(slices.Max(nodes)) != len(nodes) {
			t.Errorf("case=%+v has index nodes %v in version 3, expected the first", test, nodes)
		}
	}
}

func TestAddedNodesTakeTheIndexFromNoNode(t *testing.T) {
	t.Parallel()
	for nodeCount := 3; nodeCount < 300; nodeCount++ {
		before, after := ListIndexNodes(buildRegion(format.Latest, nodeCount), 0), ListIndexNodes(buildRegion(format.Latest, nodeCount+1), 0)
		if len(after) < len(before) || !slices.Equal(before, after[:len(before)]) {
			t.Fatalf("%d nodes have index nodes %v, and one more %v", nodeCount, before, after)
		}
	}
}
