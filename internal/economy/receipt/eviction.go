package receipt

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/hlc"
)

// A receipt's row stays in kv.SpaceState for ever, but leaves memory once it is old and stored. Replicas evict at
// different times, so a decision may depend on memory only for a recent row, which all of them have.

const (
	// residencyDuration is the age of its last change up to which a row is recent.
	residencyDuration = 10 * time.Second
	// An entry evicts at most maxEvictionCount rows, in about 0.2 ms, beyond one for each row that it has added.
	maxEvictionCount = 512
)

type evictor struct {
	// EvictsWhileLoading is set before a load that should omit the old rows. FinishLoad clears it.
	EvictsWhileLoading bool
	// residentRowKeys has the rows in memory, in the order of their arrival there, and residentCount its length after the last entry.
	residentRowKeys deque.Deque[uint64]
	residentCount   int
	// The store has every change before storedAt. checkpointedAt is the timestamp of the last checkpoint that has begun.
	storedAt, checkpointedAt hlc.Timestamp
}

// isRecent reports whether every replica has in memory the rows that have changed at or after timestamp.
func (r *Registry) isRecent(timestamp hlc.Timestamp) bool {
	return timestamp.Add(residencyDuration) > r.Clock.Timestamp
}

func (r *Registry) mayEvict(target *row, storedAt hlc.Timestamp) bool {
	return !r.Superseded.KeepsReceiptsInMemory && target.Value.decidedAt < storedAt && !r.isRecent(target.Value.decidedAt)
}

func (r *Registry) evictRow(target *row) {
	bundle := target.Value.bundle
	r.rows.Evict(target)
	r.bundles.Free(bundle)
}

// EvictOldRows runs at the end of each entry.
func (r *Registry) EvictOldRows() {
	for range min(r.residentRowKeys.Len(), maxEvictionCount+r.residentRowKeys.Len()-r.residentCount) {
		oldest := r.rows.Find(*r.residentRowKeys.At(0))
		if !r.mayEvict(oldest, r.storedAt) {
			break
		}
		r.residentRowKeys.PopFront()
		r.evictRow(oldest)
	}
	r.residentCount = r.residentRowKeys.Len()
}

// FinishLoad follows a load with EvictsWhileLoading.
func (r *Registry) FinishLoad() {
	r.EvictsWhileLoading, r.storedAt, r.residentCount = false, r.Clock.Timestamp, r.residentRowKeys.Len()
}

// BeginCheckpoint says that a checkpoint of the current state has begun.
func (r *Registry) BeginCheckpoint() { r.checkpointedAt = r.Clock.Timestamp }

// FinishCheckpoint says that the store has that checkpoint.
func (r *Registry) FinishCheckpoint() { r.storedAt = r.checkpointedAt }

// filterBitCount gives false positives to 5% of new receipts once a shard has a million. It is part of the rules of format.Version5.
const filterBitCount = 1 << 23

// rowKeyFilter is a Bloom filter of row keys, which are hashes already. It is equal on all replicas, since it depends only on the set of rows.
type rowKeyFilter struct{ words *[filterBitCount / 64]uint64 }

func getFilterBits(rowKey uint64) [2]uint64 {
	return [...]uint64{rowKey % filterBitCount, rowKey / filterBitCount % filterBitCount}
}

func (f *rowKeyFilter) add(rowKey uint64) {
	if f.words == nil {
		f.words = new([filterBitCount / 64]uint64)
	}
	for _, bit := range getFilterBits(rowKey) {
		f.words[bit/64] |= 1 << (bit % 64)
	}
}

func (f *rowKeyFilter) mayContain(rowKey uint64) bool {
	for _, bit := range getFilterBits(rowKey) {
		if f.words == nil || f.words[bit/64]&(1<<(bit%64)) == 0 {
			return false
		}
	}
	return true
}
