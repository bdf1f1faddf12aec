package search

import (
	"math"
	"slices"
	"sync"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Query selects one page of listings.
type Query struct {
	// Assets is nil to match all item types.
	Assets *catalog.Selection
	// Filters must all pass.
	Filters []PropertyFilter
	// TextCatalog is the catalog in which a category, a name or Filters have selected item types, or nil.
	TextCatalog *catalog.Catalog
	// AttributeCatalog is like TextCatalog, but is also set if they only narrow a list of item types.
	AttributeCatalog *catalog.Catalog
	// Currency is zero to match all currencies.
	Currency                             catalog.AssetID
	ExcludesAuctions, ExcludesFixedPrice bool
	// MinPrice and MaxPrice are inclusive bounds on the unit price.
	MinPrice, MaxPrice int64
	// IsSortedByClosing selects the closing time instead of the price as the sort key.
	IsSortedByClosing bool
	IsDescending      bool
	// Start, if not nil, is the first key that the page may have, as returned by Search.
	Start *Key
	// Limit is the page size. It must be positive.
	Limit int
	// The listings of ExcludedRegions and ExcludedShards are left out.
	ExcludedRegions topology.RegionSet
	ExcludedShards  []topology.ShardID
}

func (q *Query) hasPriceRange() bool { return q.MinPrice > 1 || q.MaxPrice != math.MaxInt64 }

// Result is one listing of a page.
type Result struct {
	ListingID uint64
	Document  []byte
}

// Page is the answer to a Query.
type Page struct {
	Results []Result
	// Next is nil on the last page. Otherwise it is the key right after the last result's, so the next page has any listing that is added between the two.
	Next *Key
	// UnknownAssetRegions may have listed an item type that the query's TextCatalog lacks. A
	// region can publish such a listing before the catalog update reaches this node.
	UnknownAssetRegions topology.RegionSet
	// NewerCatalogRegions have applied a catalog update that the query's AttributeCatalog lacks, so it may have selected other item types.
	NewerCatalogRegions topology.RegionSet
	// visitedCount is the number of entries and node summaries that the search has read.
	visitedCount int
	// checkedCount is the number of listings whose properties it has read.
	checkedCount int
}

const (
	// maxGroupSize is the number of searches whose cache misses overlap.
	maxGroupSize = 16
	// maxGroupCost bounds the sum of a group's estimateCost, and so its hold of the lock to about that of the largest search.
	maxGroupCost = 512
)

// estimateCost is in units of about one result.
func (q *Query) estimateCost() int {
	const assetsPerResult = 8
	if len(q.Filters) > 0 {
		return maxGroupCost / 4
	}
	if q.Assets == nil {
		return q.Limit
	}
	if _, isCategory := q.Assets.GetCategoryKey(); isCategory {
		return q.Limit
	}
	return q.Limit + q.Assets.Len()/assetsPerResult
}

// searchGroup runs searches in lockstep. A lone one waits for about ten cache misses, one after the other.
type searchGroup struct {
	searchers  [maxGroupSize]searcher
	prefetches prefetch.Queue
}

var searchGroups = sync.Pool{New: func() any { return &searchGroup{} }}

// Search calls copyPage with the index of each query, in any order, and a page that is valid only during the call.
// It returns the number of queries that it has answered, which are all unless the Index is not searchable.
func (x *Index) Search(queries []*Query, copyPage func(index int, page Page)) (answeredCount int) {
	group := searchGroups.Get().(*searchGroup)
	defer searchGroups.Put(group)
	for answeredCount < len(queries) {
		end := answeredCount
		for cost := 0; end < min(len(queries), answeredCount+maxGroupSize) && cost < maxGroupCost; end++ {
			cost += queries[end].estimateCost()
		}
		if !group.run(x, queries[answeredCount:end], func(index int, page Page) { copyPage(answeredCount+index, page) }) {
			break
		}
		answeredCount = end
	}
	return answeredCount
}

// run returns false, and answers no query, if the Index is not searchable.
func (g *searchGroup) run(x *Index, queries []*Query, copyPage func(index int, page Page)) bool {
	mutex := &x.lock.mutex
	if slices.ContainsFunc(queries, func(query *Query) bool { return len(query.Filters) > 0 }) {
		mutex = &x.lock.filterMutex
	}
	x.lock.lockShared(mutex)
	defer x.lock.unlockShared(mutex)
	if !x.IsSearchable() {
		return false
	}
	running := make([]int, 0, maxGroupSize)
	for index, query := range queries {
		g.searchers[index].prefetches, running = &g.prefetches, append(running, index)
		g.searchers[index].beginSearch(x, query)
	}
	for len(running) > 0 {
		remaining := running[:0]
		for _, index := range running {
			s := &g.searchers[index]
			if s.nextStep == nil {
				copyPage(index, s.finishPage())
				continue
			}
			if s.nextStep = s.nextStep(s); s.nextStep == nil {
				s.prefetchResults()
			}
			g.prefetches.Flush()
			remaining = append(remaining, index)
		}
		running = remaining
	}
	return true
}
