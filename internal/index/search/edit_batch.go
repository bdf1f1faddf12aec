package search

import "github.com/sulvane/sunreach/internal/base/prefetch"

// entriesPerCacheLine assumes lines of 64 bytes.
const entriesPerCacheLine = 2

// editBatch applies edits in groups. A lone edit waits for about ten cache
// misses, one after the other. Those of different edits can overlap.
type editBatch struct {
	// entries are inserted into the list of the seek with the same index, or removed if their location is zero.
	entries    []entry
	seeks      []seek
	leaves     leafPool
	prefetches prefetch.Queue
}

func (b *editBatch) add(list *sortedList, changed entry) {
	b.entries, b.seeks = append(b.entries, changed), append(b.seeks, newSeek(list, changed.Key))
}

func (b *editBatch) apply() {
	b.prefetchLeaves()
	for index, changed := range b.entries {
		// An earlier edit may have moved the leaf, so the seek's result is only a hint.
		found := &b.seeks[index]
		if leafIndex := found.list.findLeafNear(changed.Key, found.leafIndex); changed.stored == (location{}) {
			found.list.remove(leafIndex, changed.Key, &b.leaves)
		} else {
			found.list.insert(leafIndex, changed, &b.leaves)
		}
	}
	b.entries, b.seeks = b.entries[:0], b.seeks[:0]
}

// prefetchLeaves finds the edits' leaves, and warms the cache with them.
func (b *editBatch) prefetchLeaves() {
	findLeaves(b.seeks)
	for index := range b.seeks {
		entries := b.seeks[index].entries
		for offset := 0; offset < len(entries); offset += entriesPerCacheLine {
			prefetch.AddLine(&b.prefetches, &entries[offset])
		}
	}
	b.prefetches.Flush()
}
