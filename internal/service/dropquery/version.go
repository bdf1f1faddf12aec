package dropquery

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// decidesInEveryCell reports whether a shard of world replaces a stalled control shard. Every node then knows queries.BuildDropPhasesRequest.
func decidesInEveryCell(world *topology.World) bool {
	return world.GetClusterVersion() >= format.Version5
}
