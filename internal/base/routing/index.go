package routing

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// minIndexNodeCount keeps a region's searches complete while one node is down.
const minIndexNodeCount = 2

// ListIndexNodes returns the nodes of region that hold the search index, in the order of the topology.
//
// Each applies every change of the world, and they share the region's searches. They are
// every other node up to a limit, so they span cells, and adding a cell takes the index from no node.
// journal/search-index.md has the trade-off.
func ListIndexNodes(world *topology.World, region topology.RegionID) (selected []topology.NodeID) {
	nodes := world.ListRegionNodes(region)
	// Consecutive nodes are in different failure domains, of which each so gets its share.
	for index := 0; index < len(nodes) && len(selected) < getMaxIndexNodeCount(len(nodes)); index += getIndexNodeStride(world, len(nodes)) {
		selected = append(selected, nodes[index].ID)
	}
	return selected
}

// getMaxIndexNodeCount balances the cost of the copies against the searches on each, in a large region.
func getMaxIndexNodeCount(nodeCount int) int {
	return 3 * int(math.Ceil(math.Sqrt(float64(nodeCount))))
}
