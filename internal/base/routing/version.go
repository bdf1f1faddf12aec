package routing

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// HasIndexPartitions reports whether every node of world can filter a feed by partition, and answer relayed batches of searches.
func HasIndexPartitions(world *topology.World) bool {
	return world.GetClusterVersion() >= format.Version4
}

// isIndexNodePosition reports whether the node at position, of a region's nodeCount, holds the whole index.
// The binaries of format.Version3 expect it on each of the first nodes.
func isIndexNodePosition(world *topology.World, position, nodeCount int) bool {
	if !HasIndexPartitions(world) {
		return position < 3*int(math.Ceil(math.Sqrt(float64(nodeCount))))
	}
	if position >= DenseIndexNodeCount*indexNodeInterval {
		return position%sparseIndexNodeInterval == 0
	}
	return nodeCount <= minIndexNodeCount || position%indexNodeInterval == 0
}
