package standby

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// isSupported reports whether every node of world reads peer.RecordStandby.
func isSupported(world *topology.World) bool { return world.GetClusterVersion() >= format.Version4 }
