package search

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

const (
	// sweptCountPerRemoval is the number of entries that the sweep reads for each listing that is removed or replaced.
	// With three entries per listing, a sweep ends when an eighth of the listings has gone.
	sweptCountPerRemoval = 24
	// The sweep waits until it can read sweptCountPerChunk entries for each chunk of the arena, up to about 1 ms of work.
	// Each entry needs the bits of a random chunk, which would otherwise be a cache miss.
	sweptCountPerChunk, maxSavedBudget = 16, 128 << 10
	// leafSweepCost is that of reaching a leaf, in entries.
	leafSweepCost = 8
	// sweptCountPerPropertyScope is read for each new scope of a property, so that the sweep removes empty ones faster than they arise.
	sweptCountPerPropertyScope = 4 * leafSweepCost
	// sweptCountPerFreedSlot spreads the freeing of a finished sweep's slots over the start of the next.
	sweptCountPerFreedSlot = 4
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

// sweepCursor visits every leaf of one set of trees. It also reaches every entry that existed when it began, whatever is split or merged meanwhile.
type sweepCursor struct {
	scopeIndex int
	// The extent of next is unused.
	next leafAddress
	// keptCount is the number of entries that the sweep has left in the current tree.
	keptCount uint32
	isDone    bool
}

var firstSweepCursor = sweepCursor{next: leafAddress{key: minKey}}

// sweepCursors has one for each set of trees.
type sweepCursors [treeSetCount]sweepCursor

func newSweepCursors() sweepCursors {
	return sweepCursors(slices.Repeat([]sweepCursor{firstSweepCursor}, treeSetCount))
}

func (c *sweepCursors) countUnfinished() (count int) {
	for index := range c {
		if !c[index].isDone {
			count++
		}
	}
	return count
}

// sweeper drops dead entries, by reading all leaves in a cycle. So a removal only clears a bit, instead of finding its entries.
type sweeper struct {
	cursors sweepCursors
	// budget is the number of entries that the sweep may read now.
	budget int
	// A dead slot cannot be reused while an entry refers to it. retired have died during the current
	// sweep, and swept before it. released have had a whole sweep, and are about to be freed.
	retired, swept, released []location
	// emptyScopeIndexes has, by set of trees, the property scopes in which the running advanceSweep has left no entry.
	emptyScopeIndexes [treeSetCount][]int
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
func (x *Index) spendSweepBudget(helperCount int) {
	for x.budget > min(sweptCountPerChunk*len(x.arena.chunks), maxSavedBudget) {
		cost := x.advanceSweep(&x.cursors, x.budget, helperCount)
		keptCount := max(0, len(x.released)-cost/sweptCountPerFreedSlot)
		x.freeSlots(x.released[keptCount:])
		if x.budget, x.released = x.budget-cost, x.released[:keptCount]; x.cursors.countUnfinished() == 0 {
			x.freeSlots(x.released)
			x.retired, x.swept, x.released, x.cursors = x.released[:0], x.retired, x.swept, newSweepCursors()
		}
	}
}

// advanceSweep reads up to about entryCount entries, and returns their number. At least one of cursors is unfinished.
func (x *Index) advanceSweep(cursors *sweepCursors, entryCount, helperCount int) int {
	var totalCost atomic.Int64
	share := entryCount / cursors.countUnfinished()
	runTasks(treeSetCount, helperCount, func(treeSet int) {
		cost, cursor := 0, cursors[treeSet] // The cursors share cache lines.
		for cost <= share && !cursor.isDone {
			cost += x.sweepLeaf(&cursor, treeSet)
		}
		cursors[treeSet] = cursor
		totalCost.Add(int64(cost))
	})
	x.removeEmptyScopes()
	return int(totalCost.Load())
}

// removeEmptyScopes follows the tasks of a sweep, because their sets of trees share the maps.
func (x *Index) removeEmptyScopes() {
	for treeSet, indexes := range &x.emptyScopeIndexes {
		for _, index := range indexes {
			x.removePropertyScope(x.scopes[treeSet][index])
			x.scopes[treeSet][index] = removedScope
		}
		x.freeScopeIndexes[treeSet], x.emptyScopeIndexes[treeSet] = append(x.freeScopeIndexes[treeSet], indexes...), indexes[:0]
	}
}

func hasEntries(books []book) bool {
	for index := range books {
		if !books[index].roots[orderPrice].isEmpty() {
			return true
		}
	}
	return false
}

// sweepLeaf compacts the leaf at cursor if that is of treeSet, and advances the cursor.
func (x *Index) sweepLeaf(cursor *sweepCursor, treeSet int) (cost int) {
	scopes, prefetches := x.scopes[getScopeSet(treeSet)], &x.inserters[treeSet].prefetches
	if cursor.isDone = cursor.scopeIndex == len(scopes); cursor.isDone {
		return leafSweepCost
	}
	next, extent := &cursor.next, scopes[cursor.scopeIndex]
	if cursor.scopeIndex%prefetchedScopeCount == 0 && *next == firstSweepCursor.next {
		x.prefetchScopes(prefetches, scopes[cursor.scopeIndex:min(len(scopes), cursor.scopeIndex+prefetchedScopeCount)])
	}
	books, task := x.listBooks(extent), compaction{by: next.by, key: next.key, sweepPrefetches: prefetches}
	if next.bookIndex >= len(books) { // The scope has been removed, possibly by another sweep while cursor was in it.
		*cursor = sweepCursor{scopeIndex: cursor.scopeIndex + 1, next: firstSweepCursor.next}
		return 1
	}
	current := &books[next.bookIndex]
	if getTreeSet(extent, current.bookKey, next.by) == treeSet {
		x.compactLeaf(&current.roots[next.by], &task)
		if cursor.keptCount += uint32(task.keptCount); !task.hasNextLeaf {
			if next.by == orderPrice {
				current.entryCount = cursor.keptCount
			}
			cursor.keptCount = 0
		}
	}
	switch {
	case task.hasNextLeaf:
		next.key = task.nextKey
	case next.by == orderPrice && current.hasClosingTree:
		next.by, next.key = orderClosing, minKey
	case next.bookIndex+1 < len(books):
		*next = leafAddress{bookIndex: next.bookIndex + 1, key: minKey}
	default:
		if extent >= firstPropertyScope && !hasEntries(books) {
			x.emptyScopeIndexes[treeSet] = append(x.emptyScopeIndexes[treeSet], cursor.scopeIndex)
		}
		*cursor = sweepCursor{scopeIndex: cursor.scopeIndex + 1, next: firstSweepCursor.next}
	}
	return leafSweepCost + task.readCount
}

func (x *Index) prefetchScopes(prefetches *prefetch.Queue, scopes []scope) {
	if scopes[0] == worldScope {
		return // Its trees are in several sets.
	}
	for _, extent := range scopes {
		x.books.Prefetch(prefetches, uint64(extent))
	}
	prefetches.Flush()
	for _, extent := range scopes {
		prefetch.AddSlice(prefetches, x.listBooks(extent))
	}
	prefetches.Flush()
	for _, extent := range scopes {
		for index, books := 0, x.listBooks(extent); index < len(books); index++ {
			books[index].roots[orderPrice].prefetchEntries(prefetches)
		}
	}
}

// compactionRequests has the leaves in which searches have met many dead or unsorted entries. Buyers take the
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
