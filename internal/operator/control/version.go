package control

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func (e *Executor) selectProtocol(version format.Version) {
	if e.protocol = (currentProtocol{e}); version < format.Version4 {
		e.protocol = version3Protocol{e}
	}
}

// listControlPlayers returns the players of region under which a control may be sent. Before format.Version5
// that is only account 0: every shard forwards a drop's control to that one, and in format.Version3 its key keeps a repetition from undoing a later control.
func listControlPlayers(world *topology.World, region topology.RegionID) []topology.PlayerID {
	if world.GetClusterVersion() < format.Version5 {
		return []topology.PlayerID{{Region: region}}
	}
	return ListCellPlayers(world, region)
}
