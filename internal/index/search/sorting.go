package search

import (
	"context"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// stepSize is the number of item types and listings that one step of runSteps handles, in about 1 ms.
const stepSize = 256

// runSteps calls step with both locks until it returns true or ctx ends. Searches and writers run in between.
func (x *Index) runSteps(ctx context.Context, step func() (isDone bool)) {
	for isDone := false; !isDone && ctx.Err() == nil; {
		x.writerMutex.Lock()
		x.lock.lockForWriter()
		lockedAt := time.Now()
		isDone = step()
		x.lock.unlockForWriter()
		x.writerMutex.Unlock()
		// Waiting searches have no claim to the lock, so they need time to take it.
		time.Sleep(time.Since(lockedAt))
	}
}

// sortedListings is what searches need beyond the stored listings. It is most of an Index's memory, and of the cost of a change.
type sortedListings struct {
	// assets is keyed by catalog.AssetID. flat.Map hashes a uint64 faster.
	assets flat.Map[uint64, *assetBooks]
	// categories is keyed by catalog.Asset.GetCategoryKey. It agrees with
	// categoryCatalog, unless that is nil.
	categories      map[string]*bookSet
	categoryCatalog *catalog.Catalog
	// uncategorized has the regions that have listed each item type that no installed catalog has defined.
	uncategorized map[catalog.AssetID]topology.RegionSet
	// categorizedCount is the size of the largest catalog whose installation has begun.
	categorizedCount int
	world            bookSet
	trees            treeStore
}

func (x *Index) resetSortedListings() {
	x.sortedListings = sortedListings{
		categories: map[string]*bookSet{}, uncategorized: map[catalog.AssetID]topology.RegionSet{}, trees: newTreeStore(&x.numbering, x.getPositions),
	}
}

// IsSearchable reports whether every stored listing is in the trees. It is true for a new Index.
func (x *Index) IsSearchable() bool { return x.isSearchable.Load() }

// StopSorting frees the trees. The Index then only stores listings, for snapshots.
// Calls to it, StartSorting and InstallCatalog must not overlap.
func (x *Index) StopSorting(ctx context.Context) {
	x.runSteps(ctx, func() bool {
		x.isSorting = false
		x.isSearchable.Store(false)
		x.resetSortedListings()
		for _, shard := range x.layout.ListShards() {
			x.getShard(shard).positions = flat.Array[positions]{}
		}
		return true
	})
}

// StartSorting undoes StopSorting, in short steps. After ctx has ended it returns early, and must not be called again.
func (x *Index) StartSorting(ctx context.Context) {
	shards, stored := x.layout.ListShards(), location(1)
	x.runSteps(ctx, func() bool {
		// From here on, a writer sorts each listing that it moves or adds.
		x.isSorting = true
		for count := 0; count < stepSize && len(shards) > 0; count++ {
			if contents := x.getShard(shards[0]); int(stored) > contents.arena.countSlots() {
				shards, stored = shards[1:], 1
			} else {
				x.sortListing(contents, stored)
				stored++
			}
		}
		x.isSearchable.Store(len(shards) == 0)
		return len(shards) == 0
	})
}

// sortListing puts the listing at stored into its trees, unless the slot is free or a writer has done so.
func (x *Index) sortListing(contents *shardContents, stored location) {
	if body := contents.arena.get(stored); len(body) > 0 && *contents.findOrCreatePositions(stored) == (positions{}) {
		added := decodePlacement(body)
		added.stored = stored
		x.placeListing(&added, &added, &[treeKindCount]leafHint{})
	}
}
