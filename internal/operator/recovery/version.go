package recovery

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// checkSupported refuses a world in which a node may not report its channel positions.
func checkSupported(world *topology.World) error {
	if version := world.GetClusterVersion(); version < format.Version4 {
		return fmt.Errorf("a restore of cells needs cluster version %d, but the world has %d", format.Version4, version)
	}
	return nil
}

// storesLastDropIDs reports whether every node reports its shards' last drop IDs, and reads a checkpoint that has them.
func storesLastDropIDs(world *topology.World) bool {
	return world.GetClusterVersion() >= format.Version5
}
