package idempotency

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// GetBucketRange returns the store keys that expire together with key, or false if key is not this package's history.
func GetBucketRange(key []byte) (kv.Range, bool) {
	if len(key) < len(keyPrefix{})+8 {
		return kv.Range{}, false
	}
	switch keyPrefix(key) {
	case generationPrefix:
		return kv.GetAlignedRange(key, len(keyPrefix{}), bucketGenerationCount), true
	case individualPrefix:
		if id := (command.KeyID{High: binary.BigEndian.Uint64(key[2:])}); id.IsTimed() {
			return kv.GetAlignedRange(key, len(keyPrefix{}), bucketGenerationCount<<generationShift), true
		}
		firstOpaque := makeRecordKey(individualPrefix, command.KeyID{}.GetPermanentID())
		return kv.Range{Lower: firstOpaque[:len(keyPrefix{})+8], Upper: kv.GetPrefixEnd(individualPrefix[:])}, true
	}
	return kv.Range{}, false
}

// HashPage returns the sum of the hashes of the rows in a page of the generation with prefix.
func HashPage(prefix, page []byte) (sum uint64) {
	seed := xxhash.Sum64(prefix)
	for row := range iterateRows(page, generationKeySizeBytes) {
		sum += mixHash(xxhash.Sum64(row), seed)
	}
	return sum
}

// MergePages adds to batch one run with each key of pages once. pages are of one generation.
func MergePages(pages iter.Seq2[[]byte, []byte], batch *kv.Batch) error {
	merged, seenKeys := run{isGeneration: true, chunks: [][]byte{nil}}, map[[generationKeySizeBytes]byte]bool{}
	for key, page := range pages {
		id, err := parsePageKey(key)
		if err != nil {
			return fmt.Errorf("page key=%x: %w", key, err)
		}
		merged.page.setNumber = id.setNumber
		for row := range iterateRows(page, generationKeySizeBytes) {
			if row == nil {
				return fmt.Errorf("page with key=%x: %w", key, wire.ErrMalformed)
			} else if rowKey := [generationKeySizeBytes]byte(row); !seenKeys[rowKey] {
				seenKeys[rowKey], merged.chunks[0] = true, append(merged.chunks[0], row...)
			}
		}
	}
	for isComplete := false; !isComplete; {
		_, isComplete = merged.writeStep(batch)
	}
	return nil
}

// NewPageFilter returns a function that takes a generation's page from a later checkpoint. It returns the rows
// whose keys were decided up to timestamp, and are not pending in checkpoint. It omits malformed rows.
func NewPageFilter(checkpoint kv.Reader, timestamp hlc.Timestamp) (func(key, page []byte) []byte, error) {
	pendingKeys := map[command.KeyID]bool{}
	err := kv.ScanPrefix(checkpoint, pendingPrefix[:], func(suffix, _ []byte) error {
		if len(suffix) != fullKeySizeBytes {
			return wire.ErrMalformed
		}
		pendingKeys[command.KeyID{High: binary.BigEndian.Uint64(suffix), Low: binary.BigEndian.Uint64(suffix[8:])}] = true
		return nil
	})
	return func(key, page []byte) (earlierRows []byte) {
		id, err := parsePageKey(key)
		for row := range iterateRows(page, generationKeySizeBytes) {
			if row == nil || err != nil {
				break
			}
			rowKey := decodeRowKey(row[:generationKeySizeBytes], id.setNumber<<generationShift)
			if record, err := decodeRecord(row[generationKeySizeBytes+1:], rowKey); err == nil && record.Result.Timestamp <= timestamp && !pendingKeys[rowKey] {
				earlierRows = append(earlierRows, row...)
			}
		}
		return earlierRows
	}, err
}
