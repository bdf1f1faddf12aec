package economy_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// checksummedReplica follows a shard's log, and stores checksums with its checkpoints.
type checksummedReplica struct {
	t              *testing.T
	shard          *economytest.Shard
	store          *kv.Memory
	state          *economy.State
	appliedCount   int
	readLimitBytes int
}

func newChecksummedReplica(t *testing.T, shard *economytest.Shard, readLimitBytes int) *checksummedReplica {
	replica := &checksummedReplica{t: t, shard: shard, store: shard.Leader.Store.Clone(), appliedCount: shard.Leader.CheckpointIndex, readLimitBytes: readLimitBytes}
	var err error
	replica.state, err = economy.Load(shard.ID, replica.store)
	economytest.RequireNoError(t, err)
	return replica
}

// applyLog ends with a checkpoint, and takes others at random.
func (r *checksummedReplica) applyLog(random *rand.Rand) {
	for _, entry := range r.shard.Log[r.appliedCount:] {
		r.appliedCount++
		if r.state.Apply(uint64(r.appliedCount), entry, &economy.Output{}); random.IntN(20) == 0 {
			r.writeCheckpoint()
		}
	}
	r.writeCheckpoint()
}

func (r *checksummedReplica) writeCheckpoint() {
	changes, metadata := r.state.TakeCheckpoint(), replicastore.Metadata{Applied: replicastore.Position{Term: 1, Index: uint64(r.appliedCount)}}
	checksums, err := replicastore.ChecksumUpdate{
		Layout: economy.HistoryLayout{}, Shard: r.shard.ID, Stored: r.store, Changes: changes, Applied: metadata.Applied, ReadLimitBytes: r.readLimitBytes,
	}.ToBatch()
	economytest.RequireNoError(r.t, err)
	for _, batch := range []*kv.Batch{changes, metadata.ToBatch(), checksums} {
		r.store.Apply(batch)
	}
}

// listUnverifiedRanges returns the uncounted history of store that does not match r's checksums.
func (r *checksummedReplica) listUnverifiedRanges(store kv.Reader) kv.Ranges {
	checksums, err := replicastore.LoadChecksums(economy.HistoryLayout{}, r.store)
	economytest.RequireNoError(r.t, err)
	uncounted, err := economy.HistoryLayout{}.ListUncountedRanges(r.shard.ID, r.store)
	economytest.RequireNoError(r.t, err)
	complete, err := checksums.ListCompleteRanges(store, uncounted)
	economytest.RequireNoError(r.t, err)
	return uncounted.Subtract(complete...)
}

func listHistoryKeys(t *testing.T, store kv.Reader, ranges kv.Ranges) (keysByKind map[byte][][]byte) {
	keysByKind = map[byte][][]byte{}
	for _, keys := range ranges {
		economytest.RequireNoError(t, kv.ScanRange(store, keys.Lower, keys.Upper, func(key, _ []byte) error {
			keysByKind[key[1]] = append(keysByKind[key[1]], bytes.Clone(key))
			return nil
		}))
	}
	return keysByKind
}

func copyWithoutKey(store *kv.Memory, key []byte) *kv.Memory {
	var loss kv.Batch
	loss.Delete(key)
	damaged := store.Clone()
	damaged.Apply(&loss)
	return damaged
}

// requireMergeableGeneration replaces the generation of lostKey by its union with peer's pages.
func (r *checksummedReplica) requireMergeableGeneration(lostKey []byte, peer kv.Reader) {
	layout, damaged := economy.HistoryLayout{}, copyWithoutKey(r.store, lostKey)
	unit := kv.NewPrefixRange(layout.GetUnitPrefix(lostKey)...)
	var pages replicastore.Records
	for _, source := range []kv.Reader{damaged, peer} {
		var err error
		pages, _, err = pages.AppendRange(source, unit, 1<<30)
		economytest.RequireNoError(r.t, err)
	}
	var merged kv.Batch
	merged.DeleteRange(unit.Lower, unit.Upper)
	economytest.RequireNoError(r.t, layout.MergeUnit(pages.All, &merged))
	if damaged.Apply(&merged); r.listUnverifiedRanges(damaged).Contains(lostKey) {
		r.t.Errorf("the merged generation of key=%x does not match its checksum", lostKey)
	}
}

func TestChecksumsMatchOnlyTheWholeHistoryOfAnyReplica(t *testing.T) {
	t.Parallel()
	for firstVersion, expectedKinds := range map[format.Version]string{format.Version1: "KLTUao", format.Latest: "Ka"} {
		w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
		w.SetVersion(firstVersion)
		seller, buyer := w.AddPlayer(0, 1000), w.AddPlayer(0, 100_000)
		w.SetVersion(format.Latest)
		addDayOfHistory(w, seller, buyer)
		// The second replica reads its earlier history in many steps, and again after each pruning.
		replica, peer := newChecksummedReplica(t, w.Shards[0], 1<<20), newChecksummedReplica(t, w.Shards[0], 300)
		random, checkedKinds := rand.New(rand.NewPCG(1, 0)), map[byte]bool{}
		// Every kind that expires is pruned within these days.
		for range 10 {
			addDayOfHistory(w, seller, buyer)
			replica.applyLog(random)
			peer.applyLog(random)
			for attempt := 0; attempt < 1000 && len(peer.listUnverifiedRanges(peer.store)) > 0; attempt++ {
				peer.writeCheckpoint()
			}
			if unverified := slices.Concat(replica.listUnverifiedRanges(replica.store), replica.listUnverifiedRanges(peer.store), peer.listUnverifiedRanges(replica.store)); len(unverified) > 0 {
				t.Fatalf("intact stores of first_version=%d have unverified_ranges=%x; expected none", firstVersion, unverified)
			}
			uncounted, err := economy.HistoryLayout{}.ListUncountedRanges(replica.shard.ID, replica.store)
			economytest.RequireNoError(t, err)
			keysByKind := listHistoryKeys(t, replica.store, uncounted)
			for _, kind := range slices.Sorted(maps.Keys(keysByKind)) {
				for range 4 {
					key := keysByKind[kind][random.IntN(len(keysByKind[kind]))]
					if checkedKinds[kind] = true; !replica.listUnverifiedRanges(copyWithoutKey(replica.store, key)).Contains(key) {
						t.Errorf("the range of key=%x is complete without it", key)
					}
					if (economy.HistoryLayout{}).GetUnitPrefix(key) != nil {
						replica.requireMergeableGeneration(key, peer.store)
					}
				}
			}
		}
		economytest.RequireEqual(t, "checked kinds", string(slices.Sorted(maps.Keys(checkedKinds))), expectedKinds)
	}
}

// The players are on different shards, so the checkpoints have pending keys.
func TestRowFilterRestoresTheKeysOfAnEarlierCheckpoint(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}, {Name: "west", ShardCount: 1}}, 1)
	seller, buyer := w.AddPlayer(w.Shards[1].ID, 1000), w.AddPlayer(0, 100_000)
	w.MintAsset(seller, "ore", 100)
	listingID := w.RequireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 100} currency: 'gold' duration_ms: 3600000 unit_price: 100}").Reference
	w.RestartLeaders()
	layout, generations := economy.HistoryLayout{}, idempotency.GetGenerationKeys()
	earlier, later := newChecksummedReplica(t, w.Shards[0], 1<<20), newChecksummedReplica(t, w.Shards[0], 1<<20)
	for index := range 12 {
		// The entries of one write share a timestamp, so only its pending record dates a purchase.
		switch w.Now = w.Now.Add(time.Millisecond); index % 3 {
		case 0:
			w.MintAsset(buyer, "ore", 1)
		case 1:
			w.RequireWrite("ok", buyer, economytest.BuyFormat, listingID, 1, 100)
		default:
			w.RequireWrite("price_too_high", buyer, economytest.BuyFormat, listingID, 1, 99)
		}
	}
	later.applyLog(rand.New(rand.NewPCG(1, 0)))
	for _, entry := range earlier.shard.Log[earlier.appliedCount:] {
		earlier.appliedCount++
		earlier.state.Apply(uint64(earlier.appliedCount), entry, &economy.Output{})
		earlier.writeCheckpoint()
		omitLaterRows, err := layout.NewRowFilter(earlier.shard.ID, earlier.store)
		economytest.RequireNoError(t, err)
		filtered := kv.NewMemory()
		economytest.RequireNoError(t, kv.ScanRange(later.store, generations.Lower, generations.Upper, func(key, page []byte) error {
			if rows := omitLaterRows(key, page); len(rows) > 0 {
				filtered.Set(key, rows)
			}
			return nil
		}))
		if unverified := earlier.listUnverifiedRanges(filtered).Intersect(generations); len(unverified) > 0 {
			t.Fatalf("the filtered pages for index=%d have unverified_ranges=%x; expected none", earlier.appliedCount, unverified)
		}
	}
}
