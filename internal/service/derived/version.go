package derived

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// hasDropReaders reports whether every node of world serves methodReadDrop. In format.Version3 a read also depends on the time of its own node.
func hasDropReaders(world *topology.World) bool { return world.GetClusterVersion() >= format.Version4 }
