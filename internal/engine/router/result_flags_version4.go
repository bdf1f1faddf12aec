package router

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// acceptsResultCosts reports whether every node of world decodes flagHasCost.
func acceptsResultCosts(world *topology.World) bool {
	return world.GetClusterVersion() >= format.Version5
}
