package storage

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// minBlobFileSizeBytes is the mean size of the new blob files below which compactions merge them.
const minBlobFileSizeBytes = 64 << 10

// blobMerger makes compactions rewrite their values while flushes create small blob files. A flush creates one for
// each shard and kind of history, and Pebble never merges them, so their count would grow with time instead of data.
type blobMerger struct{ isEnabled atomic.Bool }

// installPolicy must precede pebble.Open.
func (m *blobMerger) installPolicy(options *pebble.Options) {
	getPolicy := options.Experimental.ValueSeparationPolicy
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		policy := getPolicy()
		if m.isEnabled.Load() {
			// Appended tables do not overlap, so they have a depth of 1.
			policy.MaxBlobReferenceDepth = 0
		}
		return policy
	}
}

// updatePolicy takes the tables of level 0, and the size of the values that they have in blob files.
func (m *blobMerger) updatePolicy(tables []pebble.SSTableInfo, referencedSizeBytes uint64) {
	var fileCount uint64
	for _, table := range tables {
		fileCount += uint64(len(table.GetBlobReferenceFiles()))
	}
	m.isEnabled.Store(referencedSizeBytes < fileCount*minBlobFileSizeBytes)
}
