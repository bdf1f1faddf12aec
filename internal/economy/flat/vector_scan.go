package flat

import (
	"cmp"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// Entry is a key of a Vector, and its value.
type Entry[K cmp.Ordered, V any] struct {
	Value V
	Key   K
}

// VisitBlocks visits the first maxCount entries of vector from firstKey on, in runs that are
// contiguous in memory. It prefetches the runs of a large vector, which lie anywhere in the Pool.
func (p *Pool[K, V]) VisitBlocks(queue *prefetch.Queue, vector Vector, firstKey K, maxCount int, visit func([]Entry[K, V])) {
	leaves := []leaf[K]{{block: vector}}
	if vector.isLarge() {
		leaves = *p.getLeaves(vector)
		leaves = leaves[searchLeaves(leaves, firstKey):]
		for index, count := 0, 0; index < len(leaves) && count < maxCount; index++ {
			entries := p.getBlock(leaves[index].block)
			prefetch.AddSlice(queue, entries)
			count += len(entries)
		}
		queue.Flush()
	}
	for index := 0; index < len(leaves) && maxCount > 0; index++ {
		entries := p.getBlock(leaves[index].block)
		if index == 0 {
			firstIndex, _ := searchBlock(entries, firstKey)
			entries = entries[firstIndex:]
		}
		visit(entries[:min(len(entries), maxCount)])
		maxCount -= len(entries)
	}
}
