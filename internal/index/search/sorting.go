package search

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// stepEntryCount is the number of entries that one step of runSteps reads, in about 0.5 ms.
const stepEntryCount = 32 << 10

// runSteps calls step with both locks until it returns true or ctx ends. Searches and writers run in between.
func (x *Index) runSteps(ctx context.Context, step func() (isDone bool)) {
	for ctx.Err() == nil {
		x.writerMutex.Lock()
		x.lock.lockForWriter()
		lockedAt := time.Now()
		var isDone bool
		var failure error = errPoisoned
		if !x.lock.isPoisoned.Load() {
			failure = panics.Catch(func() { isDone = step() })
		}
		if failure != nil {
			x.lock.isPoisoned.Store(true)
		}
		x.lock.unlockForWriter(0)
		if x.writerMutex.Unlock(); failure != nil {
			panic(failure)
		} else if isDone {
			return
		}
		// Waiting searches have no claim to the lock, so they need time to take it.
		time.Sleep(time.Since(lockedAt))
	}
}

// sortedListings is what searches need beyond the stored listings. It is half of an Index's memory, and most of the cost of a change.
type sortedListings struct {
	// sortedChunkCount is the number of the arena's first chunks whose live slots are in the trees.
	sortedChunkCount uint32
	leaves           *leafPool
	// books is keyed by scope. flat.Map hashes a uint64 faster.
	books flat.Map[uint64, []book]
	// scopes has the keys of books, by the result of getScopeSet. A sweep's cursor is an index of it, so a
	// removal leaves a removedScope, whose index is in freeScopeIndexes until it is reused.
	scopes           [treeSetCount][]scope
	freeScopeIndexes [treeSetCount][]int
	// properties is keyed by name, and propertiesByScope by propertyScopes.first.
	properties        map[string]*propertyScopes
	propertiesByScope map[scope]*propertyScopes
	// createdPropertyCount is that of the properties' numbers. freePropertyScopes has the first scope of each unused one.
	createdPropertyCount scope
	freePropertyScopes   []scope
	// The summaries agree with categoryCatalog, unless that is nil.
	categories      categoryTable
	categoryCatalog *catalog.Catalog
	// uncategorized has the regions that have listed each item type that no installed catalog has defined.
	uncategorized map[catalog.AssetID]topology.RegionSet
	// categorizedCount is the size of the largest catalog whose installation has begun.
	categorizedCount int
	insertionQueue
	sweeper
}

func (x *Index) resetSortedListings(sortedChunkCount uint32) {
	x.sortedListings = sortedListings{
		sortedChunkCount: sortedChunkCount, leaves: newLeafPool(), categories: newCategoryTable(), uncategorized: map[catalog.AssetID]topology.RegionSet{},
		properties: map[string]*propertyScopes{}, propertiesByScope: map[scope]*propertyScopes{}, sweeper: sweeper{cursors: newSweepCursors()},
	}
	x.isSearchable.Store(sortedChunkCount == math.MaxUint32)
}

func (x *Index) isSorted(stored location) bool { return stored.getChunkNumber() < x.sortedChunkCount }

// IsSearchable reports whether every stored listing is in the trees. It is true for a new Index.
func (x *Index) IsSearchable() bool { return x.isSearchable.Load() }

// StopSorting frees the trees. The Index then only stores listings, for snapshots.
// Calls to it, StartSorting and InstallCatalog must not overlap.
func (x *Index) StopSorting(ctx context.Context) {
	x.runSteps(ctx, func() bool {
		x.freeSlots(slices.Concat(x.retired, x.swept, x.released))
		x.resetSortedListings(0)
		return true
	})
}

// StartSorting undoes StopSorting, in short steps. After ctx has ended it returns early, and must not be called again.
func (x *Index) StartSorting(ctx context.Context) {
	x.runSteps(ctx, func() bool {
		if int(x.sortedChunkCount) >= len(x.arena.chunks) {
			x.sortedChunkCount = math.MaxUint32
			x.isSearchable.Store(true)
			return true
		}
		x.arena.visitLiveSlots(x.sortedChunkCount, func(stored location) {
			listing, _ := decodeListing(x.arena.get(stored)) // It was accepted.
			x.queueListing(&listing, x.readProperties(nil, listing.Document), stored)
		})
		x.insertQueued(0)
		x.sortedChunkCount++
		return false
	})
}
