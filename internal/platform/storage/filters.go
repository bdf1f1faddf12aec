package storage

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sulvane/sunreach/internal/base/kv"
)

// filterCheckInterval is the number of lookups between two sums of the filters' size.
const filterCheckInterval = 1 << 16

// maxFilterBytes is the part of the cache that filters may take. A test lowers it.
var maxFilterBytes uint64 = 96 << 20

// filterPolicy decides whether lookups use the Bloom filters of the last level.
// While those fit in the cache, they spare an absent key the read of a data block.
// Beyond that, a lookup would read a whole filter, which is a hundred times as large.
type filterPolicy struct {
	database    *pebble.DB
	lookupCount atomic.Uint64
	isTooLarge  atomic.Bool
}

// usesLastLevel counts a lookup.
func (p *filterPolicy) usesLastLevel() bool {
	if p.lookupCount.Add(1)%filterCheckInterval == 1 {
		if levels, err := p.database.SSTables(); err == nil {
			p.isTooLarge.Store(estimateFilterBytes(levels) > maxFilterBytes)
		}
	}
	return !p.isTooLarge.Load()
}

// estimateFilterBytes covers the tables of small history records. Pages are found by a scan.
func estimateFilterBytes(levels [][]pebble.SSTableInfo) (sizeBytes uint64) {
	// An idempotency key takes about 40 bytes of a table, and 10 bits of its filter.
	const tableBytesPerFilterByte = 32
	for _, level := range levels {
		for _, table := range level {
			if key := table.Smallest.UserKey; len(key) > kv.ReplicaPrefixSizeBytes && key[kv.ReplicaPrefixSizeBytes] == kv.SpaceHistory && len(table.GetBlobReferenceFiles()) == 0 {
				sizeBytes += table.Size / tableBytesPerFilterByte
			}
		}
	}
	return sizeBytes
}
