package routing

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// getIndexNodeStride returns the distance between the index nodes of a region of nodeCount nodes.
// The binaries of format.Version3 expect an index on each of the first nodes.
func getIndexNodeStride(world *topology.World, nodeCount int) int {
	if world.GetClusterVersion() <= format.Version3 || nodeCount <= minIndexNodeCount {
		return 1
	}
	return 2
}
