package search

import (
	"context"
	"maps"
	"sync"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

const (
	// sweptCountPerRemoval is the number of entries that the sweep reads for each listing that is removed or replaced.
	// With three entries per listing, a sweep ends when an eighth of the listings has gone.
	sweptCountPerRemoval = 24
	// leafSweepCost is that of reaching a leaf, in entries.
	leafSweepCost = 8
	// freedCountPerLeaf spreads the freeing of a finished sweep's slots over the start of the next.
	freedCountPerLeaf = 32
	// prefetchedScopeCount is the number of scopes whose cache misses overlap.
	prefetchedScopeCount = 8
	// maxCompactionRequestCount bounds the work of one CompactSearchedLeaves.
	maxCompactionRequestCount = 4096
)

// leafAddress names the leaf in which a key belongs. Unlike a pointer, it stays valid.
type leafAddress struct {
	extent    scope
	bookIndex int
	by        order
	key       Key
}

// sweepCursor visits every leaf. It also reaches every entry that existed when it began, whatever is split or merged meanwhile.
type sweepCursor struct {
	scopeIndex int
	// The extent of next is unused.
	next leafAddress
}

var firstSweepCursor = sweepCursor{next: leafAddress{key: minKey}}

// sweeper drops dead entries, by reading all leaves in a cycle. So a removal only clears a bit, instead of finding its entries.
type sweeper struct {
	cursor sweepCursor
	// budget is the number of entries that the sweep may read now.
	budget int
	// A dead slot cannot be reused while an entry refers to it. retired have died during the current
	// sweep, and swept before it. released have had a whole sweep, and are about to be freed.
	retired, swept, released []location
}

// retireSlot removes the listing at stored from searches.
func (x *Index) retireSlot(contents *shardContents, stored location) {
	if x.arena.markDead(stored); !x.isSorted(stored) {
		x.arena.free(&contents.share, stored)
		return
	}
	x.retired, x.budget = append(x.retired, stored), x.budget+sweptCountPerRemoval
}

func (x *Index) freeSlots(slots []location) {
	for _, stored := range slots {
		x.arena.free(&x.findShard(x.arena.getChunk(stored).shard).share, stored)
	}
}

// spendSweepBudget needs both locks, and no queued insertion.
func (x *Index) spendSweepBudget() {
	for x.budget > 0 {
		cost, isDone := x.sweepLeaf(&x.cursor)
		keptCount := max(0, len(x.released)-freedCountPerLeaf)
		x.freeSlots(x.released[keptCount:])
		if x.budget, x.released = x.budget-cost, x.released[:keptCount]; isDone {
			x.freeSlots(x.released)
			x.retired, x.swept, x.released, x.cursor = x.released[:0], x.retired, x.swept, firstSweepCursor
		}
	}
}

// sweepLeaf compacts the leaf at cursor, and advances it.
func (x *Index) sweepLeaf(cursor *sweepCursor) (cost int, isDone bool) {
	if cursor.scopeIndex == len(x.scopes) {
		return leafSweepCost, true
	}
	next := &cursor.next
	if cursor.scopeIndex%prefetchedScopeCount == 0 && *next == firstSweepCursor.next {
		x.prefetchScopes(x.scopes[cursor.scopeIndex:min(len(x.scopes), cursor.scopeIndex+prefetchedScopeCount)])
	}
	books, task := x.listBooks(x.scopes[cursor.scopeIndex]), compaction{by: next.by, key: next.key, isSweep: true}
	switch x.compactLeaf(&books[next.bookIndex].roots[next.by], &task); {
	case task.hasNextLeaf:
		next.key = task.nextKey
	case next.by == orderPrice && books[next.bookIndex].hasClosingTree:
		next.by, next.key = orderClosing, minKey
	case next.bookIndex+1 < len(books):
		*next = leafAddress{bookIndex: next.bookIndex + 1, key: minKey}
	default:
		*cursor = sweepCursor{cursor.scopeIndex + 1, firstSweepCursor.next}
	}
	return leafSweepCost + task.readCount, false
}

func (x *Index) prefetchScopes(scopes []scope) {
	for _, extent := range scopes {
		x.books.Prefetch(&x.prefetches, uint64(extent))
	}
	x.prefetches.Flush()
	for _, extent := range scopes {
		prefetch.AddSlice(&x.prefetches, x.listBooks(extent))
	}
	x.prefetches.Flush()
	for _, extent := range scopes {
		for index, books := 0, x.listBooks(extent); index < len(books); index++ {
			x.prefetchEntries(&books[index].roots[orderPrice])
		}
	}
}

func (x *Index) prefetchEntries(source *node) {
	prefetch.AddSlice(&x.prefetches, source.getEntries())
	prefetch.AddSlice(&x.prefetches, source.getSpareTags()[:source.count])
	x.prefetches.Flush()
}

// compactionRequests has the leaves in which searches have met many dead entries. Buyers take the
// cheapest listings, and the soonest close, so those gather where searches begin long before the sweep comes.
type compactionRequests struct {
	mutex  sync.Mutex
	leaves map[leafAddress]struct{}
}

func (r *compactionRequests) add(leaves []leafAddress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leaves == nil {
		r.leaves = map[leafAddress]struct{}{}
	}
	for _, address := range leaves[:min(len(leaves), maxCompactionRequestCount-len(r.leaves))] {
		r.leaves[address] = struct{}{}
	}
}

func (r *compactionRequests) takeAll() (leaves map[leafAddress]struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	leaves, r.leaves = r.leaves, nil
	return leaves
}

// CompactSearchedLeaves drops the dead entries that have slowed searches since the last call. The owner calls it many times a second.
func (x *Index) CompactSearchedLeaves(ctx context.Context) {
	leaves := x.compactionRequests.takeAll()
	if len(leaves) == 0 {
		return
	}
	x.runSteps(ctx, func() bool {
		cost := 0
		for address := range maps.Keys(leaves) {
			task := compaction{by: address.by, key: address.key}
			if books := x.listBooks(address.extent); address.bookIndex < len(books) {
				x.compactLeaf(&books[address.bookIndex].roots[address.by], &task)
			}
			delete(leaves, address)
			if cost += leafCapacity; cost >= stepEntryCount {
				break
			}
		}
		return len(leaves) == 0
	})
}
