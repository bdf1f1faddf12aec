package economy

import (
	"bytes"
	"iter"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const (
	// historyKindSizeBytes is the length of the prefix that names a kind of history.
	historyKindSizeBytes = 2
	// bucketSequenceCount is the number of ledger entries, or of IDs of closed objects, that share a checksum.
	bucketSequenceCount = 1 << 20
)

// ListUncountedRanges returns the kinds of history that ListCountedRanges does not cover whole.
func (HistoryLayout) ListUncountedRanges(shard topology.ShardID, checkpoint kv.Reader) (kv.Ranges, error) {
	s, err := loadHeaderState(shard, checkpoint)
	if err != nil || s.hasUncountedRecords() {
		return kv.Ranges{kv.NewPrefixRange(kv.SpaceHistory)}, err
	}
	return kv.Ranges{idempotency.GetGenerationKeys()}.Add(kv.NewPrefixRange(records.ArchivePrefix...)), nil
}

// GetBucketRange divides the kinds that are pruned by age, so that pruning drops most checksums without a read.
func (HistoryLayout) GetBucketRange(key []byte) kv.Range {
	if keys, isIdempotencyKey := idempotency.GetBucketRange(key); isIdempotencyKey {
		return keys
	}
	if kind := key[:historyKindSizeBytes]; !IsArchiveKey(key) && !bytes.Equal(kind, ledger.GetPageKeys(0).Lower[:historyKindSizeBytes]) {
		return kv.NewPrefixRange(slices.Clone(kind)...)
	}
	return kv.GetAlignedRange(key, historyKindSizeBytes, bucketSequenceCount)
}

// HashRecord hashes a page of idempotency keys by its rows.
func (HistoryLayout) HashRecord(key, value []byte) uint64 {
	if prefix := idempotency.GetGenerationPrefix(key); prefix != nil {
		return idempotency.HashPage(prefix, value)
	}
	return HashRecord(key, value)
}

// MergeUnit is idempotency.MergePages.
func (HistoryLayout) MergeUnit(pages iter.Seq2[[]byte, []byte], batch *kv.Batch) error {
	return idempotency.MergePages(pages, batch)
}

// NewRowFilter is idempotency.NewPageFilter at the checkpoint's timestamp.
func (HistoryLayout) NewRowFilter(shard topology.ShardID, checkpoint kv.Reader) (func(key, page []byte) []byte, error) {
	s, err := loadHeaderState(shard, checkpoint)
	if err != nil {
		return nil, err
	}
	return idempotency.NewPageFilter(checkpoint, s.context.Clock.Timestamp)
}

// ListRowRanges returns the live state that GetRowChecksum covers.
func (HistoryLayout) ListRowRanges(shard topology.ShardID) (ranges kv.Ranges) {
	for _, recordType := range newState(shard).context.Records.ListTableTypes() {
		ranges = ranges.Add(kv.NewPrefixRange(kv.SpaceState, recordType))
	}
	return ranges
}

// HashRow is records.HashRow.
func (HistoryLayout) HashRow(key, value []byte) uint64 { return records.HashRow(key, value) }

// GetRowChecksum returns the sum of HistoryLayout.HashRow over the last complete checkpoint.
func (s *State) GetRowChecksum() uint64 { return s.context.Records.GetRowChecksum() }
