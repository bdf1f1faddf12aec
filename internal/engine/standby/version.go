package standby

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// isSupported reports whether every node of world reads peer.RecordStandby.
func isSupported(world *topology.World) bool { return world.GetClusterVersion() >= format.Version4 }

// followsVoters reports whether every standby of world takes a message's scope from the cell of its sending node.
func followsVoters(world *topology.World) bool { return world.GetClusterVersion() >= format.Version5 }

// findSendingCell returns the cell whose standbys take the messages that sender creates as the leader of shard.
func findSendingCell(world *topology.World, shard topology.ShardID, sender topology.NodeID) *topology.Cell {
	if _, cell := world.FindNode(sender); cell != nil && followsVoters(world) {
		return cell
	}
	return world.FindShardCell(shard)
}
