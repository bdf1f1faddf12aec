package shard

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// NewGenesisSource returns the initial records of the shards of a new world, or of a region that world has added.
func NewGenesisSource(world *topology.World, initialCatalog *catalog.Catalog) replication.ShardSource {
	return func(shard topology.ShardID, write func(*kv.Batch) error) (uint64, error) {
		if world.IsRestored {
			return 0, write(economy.NewGenesisAfterRestore(shard, world.Regions, initialCatalog))
		}
		return 0, write(economy.NewGenesis(shard, world.Regions, initialCatalog))
	}
}

// CaptureShard calls done once, with the local replica's records after exactly
// the entries whose timestamps are at most snapshotTimestamp. done owns the snapshot, which may lack history unless needsHistory is set.
func (e *Engine) CaptureShard(shard topology.ShardID, snapshotTimestamp hlc.Timestamp, needsHistory bool, done func(snapshot kv.Snapshot, index uint64, err error)) {
	capture := e.host.CaptureLiveStateBefore
	if needsHistory {
		capture = e.host.CaptureBefore
	}
	e.InspectShard(shard, func(state *economy.State, _ uint64) {
		switch {
		case state == nil:
			done(nil, 0, fmt.Errorf("shard=%v: %w", shard, replication.ErrNoReplica))
		case state.GetTimestamp() > snapshotTimestamp:
			done(nil, 0, fmt.Errorf("shard=%v is at timestamp=%d, already past cut_timestamp=%d", shard, state.GetTimestamp(), snapshotTimestamp))
		default:
			capture(shard, func(entry []byte) bool { return economy.GetEntryTimestamp(entry) > snapshotTimestamp }, done)
		}
	})
}
