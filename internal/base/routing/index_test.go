package routing

import (
	"fmt"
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
	for _, test := range []struct{ nodeCount, expectedCount, partitionCount, version3Count int }{
		{1, 1, 0, 1}, {2, 2, 0, 2}, {3, 2, 0, 3}, {6, 3, 3, 6}, {12, 6, 6, 12}, {15, 8, 7, 12}, {24, 12, 12, 15}, {60, 14, 12, 24}, {270, 27, 12, 51},
	} {
		if count := len(ListIndexNodes(buildRegion(format.Latest, test.nodeCount), 0)); count != test.expectedCount {
			t.Errorf("case=%+v has %d index nodes", test, count)
		}
		if count := len(ListPartitionNodes(buildRegion(format.Latest, test.nodeCount), 0)); count != test.partitionCount || ListPartitionNodes(buildRegion(format.Version3, test.nodeCount), 0) != nil {
			t.Errorf("case=%+v has %d partitions, or has some in version 3", test, count)
		}
		if nodes := ListIndexNodes(buildRegion(format.Version3, test.nodeCount), 0); len(nodes) != test.version3Count || int(slices.Max(nodes)) != len(nodes) {
			t.Errorf("case=%+v has index nodes %v in version 3, expected the first", test, nodes)
		}
	}
}

func TestAddedNodesTakeTheIndexFromNoNode(t *testing.T) {
	t.Parallel()
	for nodeCount := 3; nodeCount < 300; nodeCount++ {
		for _, listNodes := range []func(*topology.World, topology.RegionID) []topology.NodeID{ListIndexNodes, ListPartitionNodes} {
			before, after := listNodes(buildRegion(format.Latest, nodeCount), 0), listNodes(buildRegion(format.Latest, nodeCount+1), 0)
			if len(after) < len(before) || !slices.Equal(before, after[:len(before)]) {
				t.Fatalf("%d nodes have the list %v, and one more %v", nodeCount, before, after)
			}
		}
	}
}

func TestItemTypesSpreadEvenlyAndMoveOnlyToNewPartitions(t *testing.T) {
	t.Parallel()
	const assetCount = 24_000
	var counts [MaxIndexPartitionCount]int
	for index := range assetCount {
		name, partition := fmt.Sprint("item_", index), 0
		for count := 1; count <= MaxIndexPartitionCount; count++ {
			previous := partition
			if partition = GetAssetPartition(name, count); partition != previous && partition != count-1 {
				t.Fatalf("%s moves from partition %d to %d of %d", name, previous, partition, count)
			}
		}
		counts[partition]++
	}
	if mean := assetCount / MaxIndexPartitionCount; slices.Min(counts[:]) < mean*8/10 || slices.Max(counts[:]) > mean*12/10 {
		t.Errorf("the partitions have %v item types, expected about %d each", counts, mean)
	}
}
