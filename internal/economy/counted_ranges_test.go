package economy_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestCountedRangeIsCompleteOnlyWithEveryRecord(t *testing.T) { checkCountedRanges(t) }

func TestCountedRangeExcludesIDsThatRestoresSkipped(t *testing.T) { checkCountedRanges(t, 0, 1, 6) }

// addDayOfHistory stores records of each kind.
func addDayOfHistory(w *economytest.World, seller, buyer string) {
	w.AdvanceTime(24 * time.Hour)
	for range 400 {
		w.MintAsset(seller, "ore", 1)
	}
	const mintText = "mint {reason: 'test' amounts {asset: 'gold' quantity: 1}}"
	delayedKey := w.NewKey()
	w.AdvanceTime(10 * time.Minute)
	for _, key := range []string{delayedKey, "receipt-" + delayedKey} {
		w.RequireKeyedWrite("ok", seller, key, mintText)
	}
	w.RequireOperatorWrite("ok", w.EncodeOperatorWrite(w.NewKey(), "player: '"+seller+"' "+mintText))
	for index := range 3 {
		listingID := w.RequireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 3600000 unit_price: 100}").Reference
		if index != 1 {
			w.RequireWrite("ok", buyer, economytest.BuyFormat, listingID, 1, 100)
		}
	}
	w.MintAsset(w.AddPlayer(0, 1), "sword", 2)
	w.RestartLeaders()
}

func checkCountedRanges(t *testing.T, restoreDays ...int) {
	w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	shard, layout := w.Shards[0], economy.HistoryLayout{}
	seller, buyer := w.AddPlayer(0, 1000), w.AddPlayer(0, 100_000)
	checkedKinds := map[byte]bool{}
	// Every kind that expires is pruned within these days.
	for day := range 10 {
		if slices.Contains(restoreDays, day) {
			w.BackUp()()
		}
		addDayOfHistory(w, seller, buyer)
		counted, err := layout.ListCountedRanges(shard.ID, shard.Leader.Store)
		economytest.RequireNoError(t, err)
		complete, err := layout.ListCompleteRanges(shard.ID, shard.Leader.Store, counted)
		if unproved := counted.Subtract(complete...); err != nil || len(unproved) > 0 {
			t.Fatalf("an intact store has unproved_ranges=%x and error=%v; expected none", unproved, err)
		}
		for _, keys := range counted {
			recordCounts := map[byte]int{}
			economytest.RequireNoError(t, kv.ScanRange(shard.Leader.Store, keys.Lower, keys.Upper, func(key, _ []byte) error {
				if recordCounts[key[1]]++; recordCounts[key[1]] > 5 && recordCounts[key[1]]%500 != 0 {
					return nil
				}
				var loss kv.Batch
				loss.Delete(bytes.Clone(key))
				damaged := shard.Leader.Store.Clone()
				damaged.Apply(&loss)
				complete, err := layout.ListCompleteRanges(shard.ID, damaged, counted)
				if checkedKinds[key[1]] = true; complete.Contains(key) {
					t.Errorf("the range of key=%x is complete without it", key)
				}
				return err
			}))
		}
	}
	economytest.RequireEqual(t, "checked kinds", string(slices.Sorted(maps.Keys(checkedKinds))), "LTUao")
}

func TestUpgradedShardHasNoCountedRange(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version1, format.Version2} {
		w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
		for _, version := range []format.Version{version, format.Version3} {
			w.SetVersion(version)
			w.AddPlayer(0, 1000)
			w.RestartLeaders()
			complete, err := economy.HistoryLayout{}.ListCompleteRanges(w.Shards[0].ID, w.Shards[0].Leader.Store, kv.Ranges{kv.NewPrefixRange(kv.SpaceHistory)})
			economytest.RequireNoError(t, err)
			economytest.RequireEqual(t, "complete range count", len(complete), 0)
		}
	}
}
