package shard_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/engine/shard"
)

func TestAddedRegionStartsAnEpochOnlyInARestoredWorld(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{false, true} {
		world := &topology.World{IsRestored: isRestored, Regions: topology.Layout{{Name: "east", ShardCount: 1}, {Name: "west", ShardCount: 1, IsAdded: true}}}
		w := economytest.NewWorld(t, world.Regions, 1)
		added := w.ByID[topology.NewShardID(1, 0)]
		_, err := shard.NewGenesisSource(world, catalog.GetDefault())(added.ID, func(genesis *kv.Batch) error {
			w.InstallRecords(added, genesis)
			return nil
		})
		economytest.RequireNoError(t, err)
		w.CommitEntry(added)
		economytest.RequireEqual(t, "has an epoch", added.Leader.State.GetView().Epoch != 0, isRestored)
	}
}
