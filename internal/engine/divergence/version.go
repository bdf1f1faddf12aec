package divergence

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// routesRequests reports whether every node of world relays a request more than once.
func routesRequests(world *topology.World) bool { return world.GetClusterVersion() >= format.Version5 }
