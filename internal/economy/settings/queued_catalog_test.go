//go:build !race

// The race detector adds allocations of its own.

package settings_test

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/settings"
)

// Allocations stand for the work: decoding, validating and indexing a whole catalog takes over 400 bytes per asset.
func TestQueuedCatalogUpdatesDoNotRebuildTheCatalog(t *testing.T) {
	const assetCount, updateCount = 20_000, 120
	var assets strings.Builder
	for index := range assetCount {
		fmt.Fprintf(&assets, `{ id = %d, name = "item%d", kind = "stackable" },`, 1000+index, index)
	}
	for _, test := range []struct {
		name, assetFormat    string
		maxSizeBytesPerAsset uint64
	}{
		{"rule", "# %d\n", 4},
		{"changed asset", `{ id = 10, name = "ore", kind = "stackable", balance_limit = %d }`, 4},
		{"new asset", `{ id = %[1]d, name = "added%[1]d", kind = "currency" }`, 4},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
			w.BroadcastWrite(economytest.UpdateCatalogFormat, economytest.FormatCatalogWith(assets.String()))
			w.RestartLeaders()
			w.IsolateRegion(1, true)
			for index := range updateCount {
				file := fmt.Sprintf("assets = [%s]\n[market]\nlisting_deposit_basis_points = 100\nsale_fee_basis_points = %d\n[inventory]\ncapacity_slots = 4\n",
					fmt.Sprintf(test.assetFormat, 100+index), index)
				partial, err := catalog.ParsePartial([]byte(file))
				economytest.RequireNoError(t, err)
				next, err := w.Shards[0].Leader.State.GetCatalog().MergePartial(partial)
				economytest.RequireNoError(t, err)
				w.BroadcastWrite("update_catalog {catalog_toml: %q merged_sha256: '%x'}", file, next.ComputeDigest())
			}
			w.HealNetwork()

			// The logs have the entries of the updates and of the heal, which a restart and a follower also apply.
			for _, shard := range w.Shards {
				replayed := economytest.Replica{Store: shard.Leader.Store, CheckpointIndex: len(shard.Log)}
				w.RestartReplica(shard, &replayed)
				var before, after runtime.MemStats
				runtime.GC() // Drops the revisions that the replay could share.
				runtime.ReadMemStats(&before)
				for index := shard.Leader.CheckpointIndex; index < len(shard.Log); index++ {
					replayed.State.Apply(uint64(index+1), shard.Log[index], &replayed.Output)
				}
				runtime.ReadMemStats(&after)
				limit := test.maxSizeBytesPerAsset
				if shard.ID == settings.GetCatalogShard(w.Layout) {
					limit *= 2 // It also merges each update to check it.
				}
				if sizeBytes := (after.TotalAlloc - before.TotalAlloc) / (assetCount * updateCount); sizeBytes > limit {
					t.Errorf("shard=%s allocates size_bytes=%d per asset and update, expected at most %d", shard.ID, sizeBytes, limit)
				}

				replayed.State.BeginCheckpoint()
				copyCount := 0
				for mutation := range economytest.FinishCheckpoint(replayed.State, replayed.Store).All() {
					if bytes.Equal(mutation.Key, settings.CatalogKey) {
						copyCount++
					}
				}
				if copyCount > 1 {
					t.Errorf("the checkpoint has copy_count=%d of the catalog, expected at most 1", copyCount)
				}
				w.RestartReplica(shard, &replayed)
				economytest.RequireEqual(t, "revision after a restart", replayed.State.GetCatalog().GetRevision(), 1+updateCount)
				economytest.RequireEqual(t, "hash after a restart", replayed.State.GetHash(), shard.Leader.State.GetHash())
			}
		})
	}
}
