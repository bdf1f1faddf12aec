// Package local has the facts about this node that all parts of its event loop read.
package local

import (
	"log/slog"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/celltime"
)

// Node is written only by shard.Engine, and read only on the event loop.
type Node struct {
	ID     topology.NodeID
	Region topology.RegionID
	World  *topology.World
	// WorldRank orders World among the topologies and cluster versions of other nodes.
	WorldRank uint64
	// Cell is nil once the node has been removed from the topology.
	Cell *topology.Cell
	// Now is the monotonic time of the current cycle.
	Now time.Duration
	// Time is the cell's time, as of the current cycle.
	Time *celltime.Source
	// SteadyInterval is the time between commit rounds while the load keeps them at its multiples, and otherwise zero.
	SteadyInterval time.Duration
	// Unreachable has the regions that the node's cell cannot reach.
	Unreachable topology.RegionSet

	Executor executor.Executor
	Logger   *slog.Logger
}

// ReadShard reads a shard ID and checks it.
func (n *Node) ReadShard(decoder *wire.Decoder) topology.ShardID {
	shard := topology.ShardID(decoder.ReadUvarint())
	n.CheckShard(shard, decoder)
	return shard
}

// CheckShard fails decoder if shard does not exist.
func (n *Node) CheckShard(shard topology.ShardID, decoder *wire.Decoder) {
	if !n.World.Regions.HasShard(shard) {
		decoder.Fail()
	}
}
