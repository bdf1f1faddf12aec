package economy_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestComparedCheckpointsDifferOnlyWhereDeclared(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	shard, layout := w.Shards[0], economy.HistoryLayout{}
	seller, buyer := w.AddPlayer(0, 1000), w.AddPlayer(0, 100_000)
	var checkpoints []kv.Reader
	for range 12 {
		addDayOfHistory(w, seller, buyer)
		checkpoints = append(checkpoints, shard.Leader.Store.Clone())
	}
	// visitDifferences calls visit with the key of each history record of source, and whether other has the same.
	visitDifferences := func(source, other kv.Reader, visit func(key []byte, isEqual bool)) {
		economytest.RequireNoError(t, kv.ScanRange(source, []byte{kv.SpaceHistory}, []byte{kv.SpaceHistory + 1}, func(key, value []byte) error {
			otherValue, err := other.Get(key)
			visit(key, bytes.Equal(value, otherValue))
			return err
		}))
	}
	prunedKinds, reusedKinds := map[byte]bool{}, map[byte]bool{}
	for earlierDay, earlier := range checkpoints {
		for dayCount, later := range checkpoints[earlierDay:] {
			pruned, final, err := layout.CompareCheckpoints(shard.ID, earlier, later)
			economytest.RequireNoError(t, err)
			visitDifferences(earlier, later, func(key []byte, isEqual bool) {
				if !isEqual && !pruned.Contains(key) {
					t.Fatalf("key=%x of day=%d is not declared pruned after day_count=%d", key, earlierDay, dayCount)
				} else if !isEqual {
					prunedKinds[key[1]] = true
				}
			})
			visitDifferences(later, earlier, func(key []byte, isEqual bool) {
				if !slices.Contains([]byte(kv.HistoryKinds), key[1]) {
					t.Fatalf("kv.HistoryKinds lacks the kind of key=%x", key)
				}
				if final.Contains(key) && !isEqual {
					t.Fatalf("key=%x is declared final on day=%d, and added within day_count=%d", key, earlierDay, dayCount)
				} else if final.Contains(key) && !pruned.Contains(key) && dayCount > 0 {
					reusedKinds[key[1]] = true
				}
			})
		}
	}
	economytest.RequireEqual(t, "pruned kinds", string(slices.Sorted(maps.Keys(prunedKinds))), "KLTa")
	economytest.RequireEqual(t, "reused kinds", string(slices.Sorted(maps.Keys(reusedKinds))), "KLa")
}
