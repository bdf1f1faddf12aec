package idempotency

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/cespare/xxhash/v2"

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
