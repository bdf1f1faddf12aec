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
)

func TestCountedRangeIsCompleteOnlyWithEveryRecord(t *testing.T) { checkCountedRanges(t) }

func TestCountedRangeExcludesIDsThatRestoresSkipped(t *testing.T) { checkCountedRanges(t, 0, 1, 6) }

func checkCountedRanges(t *testing.T, restoreDays ...int) {
	w := newWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	shard, layout := w.shards[0], economy.HistoryLayout{}
	seller, buyer := w.addPlayer(0, 1000), w.addPlayer(0, 100_000)
	checkedKinds := map[byte]bool{}
	// Every kind that expires is pruned within these days.
	for day := range 10 {
		if slices.Contains(restoreDays, day) {
			w.backUp()()
		}
		w.advanceTime(24 * time.Hour)
		for range 400 {
			w.mintAsset(seller, "ore", 1)
		}
		const mintText = "mint {reason: 'test' amounts {asset: 'gold' quantity: 1}}"
		delayedKey := w.newKey()
		w.advanceTime(10 * time.Minute)
		for _, key := range []string{delayedKey, "receipt-" + delayedKey} {
			w.requireKeyedWrite("ok", seller, key, mintText)
		}
		w.requireOperatorWrite("ok", w.encodeOperatorWrite(w.newKey(), "player: '"+seller+"' "+mintText))
		for index := range 3 {
			listingID := w.requireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 3600000 unit_price: 100}").Reference
			if index != 1 {
				w.requireWrite("ok", buyer, buyFormat, listingID, 1, 100)
			}
		}
		w.mintAsset(w.addPlayer(0, 1), "sword", 2)
		w.restartLeaders()
		counted, err := layout.ListCountedRanges(shard.id, shard.leader.store)
		requireNoError(t, err)
		complete, err := layout.ListCompleteRanges(shard.id, shard.leader.store, counted)
		if unproved := counted.Subtract(complete...); err != nil || len(unproved) > 0 {
			t.Fatalf("an intact store has unproved_ranges=%x and error=%v; expected none", unproved, err)
		}
		for _, keys := range counted {
			recordCounts := map[byte]int{}
			requireNoError(t, kv.ScanRange(shard.leader.store, keys.Lower, keys.Upper, func(key, _ []byte) error {
				if recordCounts[key[1]]++; recordCounts[key[1]] > 5 && recordCounts[key[1]]%500 != 0 {
					return nil
				}
				var loss kv.Batch
				loss.Delete(bytes.Clone(key))
				damaged := shard.leader.store.Clone()
				damaged.Apply(&loss)
				complete, err := layout.ListCompleteRanges(shard.id, damaged, counted)
				if checkedKinds[key[1]] = true; complete.Contains(key) {
					t.Errorf("the range of key=%x is complete without it", key)
				}
				return err
			}))
		}
	}
	requireEqual(t, "checked kinds", string(slices.Sorted(maps.Keys(checkedKinds))), "LTUao")
}

func TestUpgradedShardHasNoCountedRange(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version1, format.Version2} {
		w := newWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
		for _, version := range []format.Version{version, format.Version3} {
			w.setVersion(version)
			w.addPlayer(0, 1000)
			w.restartLeaders()
			complete, err := economy.HistoryLayout{}.ListCompleteRanges(w.shards[0].id, w.shards[0].leader.store, kv.Ranges{kv.NewPrefixRange(kv.SpaceHistory)})
			requireNoError(t, err)
			requireEqual(t, "complete range count", len(complete), 0)
		}
	}
}
