package history

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// hasFilteringLeaders reports whether every leader of world knows ReadShardLedgerRequest.filter.
// An older one would answer with whole pages, and be sent all accounts with every poll.
func hasFilteringLeaders(world *topology.World) bool {
	return world.GetClusterVersion() >= format.Version4
}
