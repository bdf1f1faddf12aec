package settings_test

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/cputime"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/settings"
)

// BenchmarkLongestCatalogEntry reports the CPU time of the slowest entry of one update that adds assets to a nearly full catalog.
func BenchmarkLongestCatalogEntry(b *testing.B) {
	const batchAssetCount = 20_000
	for _, addedCount := range []int{1, batchAssetCount} {
		w := economytest.NewWorld(b, economytest.DefaultLayout, 1)
		origin := w.ByID[settings.GetCatalogShard(w.Layout)]
		addAssets := func(count int) {
			var file strings.Builder
			current := origin.Leader.State.GetCatalog()
			for index := range count {
				fmt.Fprintf(&file, "[[assets]]\nid = %[1]d\nname = \"relic_%[1]d\"\nkind = \"stackable\"\n", 500_000+current.CountAssets()+index)
			}
			file.WriteString("[market]\nlisting_deposit_basis_points = 100\nsale_fee_basis_points = 500\n[inventory]\ncapacity_slots = 4\n")
			partial, err := catalog.ParsePartial([]byte(file.String()))
			economytest.RequireNoError(b, err)
			next, err := current.MergePartial(partial)
			economytest.RequireNoError(b, err)
			w.BroadcastWrite("update_catalog {catalog_toml: %q merged_sha256: '%x'}", file.String(), next.ComputeDigest())
		}
		for range 8 {
			addAssets(batchAssetCount)
		}
		w.RestartLeaders()
		addAssets(addedCount)
		for _, shard := range []*economytest.Shard{origin, w.ByID[economytest.WestShard]} {
			b.Run(fmt.Sprintf("added_count=%d/shard=%s", addedCount, shard.ID), func(b *testing.B) {
				defer debug.SetGCPercent(debug.SetGCPercent(-1)) // The collector would count as the entry.
				var sum time.Duration
				for b.Loop() {
					replayed := economytest.Replica{Store: shard.Leader.Store, CheckpointIndex: len(shard.Log)}
					w.RestartReplica(shard, &replayed)
					runtime.GC()
					var longest time.Duration
					for index := shard.Leader.CheckpointIndex; index < len(shard.Log); index++ {
						startedAt := cputime.GetProcessTime()
						replayed.State.Apply(uint64(index+1), shard.Log[index], &replayed.Output)
						longest = max(longest, cputime.GetProcessTime()-startedAt)
					}
					sum += longest
				}
				b.ReportMetric(sum.Seconds()*1000/float64(b.N), "ms/longest-entry")
			})
		}
	}
}
