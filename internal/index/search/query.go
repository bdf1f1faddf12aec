package search

import (
	"math"
	"sync"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Query selects one page of listings.
type Query struct {
	// Assets is nil to match all item types.
	Assets *catalog.Selection
	// Currency is zero to match all currencies.
	Currency                             catalog.AssetID
	ExcludesAuctions, ExcludesFixedPrice bool
	// MinPrice and MaxPrice are inclusive bounds on the unit price.
	MinPrice, MaxPrice int64
	// IsSortedByClosing selects the closing time instead of the price as the sort key.
	IsSortedByClosing bool
	IsDescending      bool
	// Start, if not nil, is the key of the page's first listing, as returned by Search.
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

var searchers = sync.Pool{New: func() any { return &searcher{} }}

// Search calls copyPage once, with a page that is valid only during the call.
// It returns the start of the next page, or nil. The page is complete only if IsSearchable holds before and after.
func (x *Index) Search(query *Query, copyPage func([]Result)) *Key {
	next, _ := x.searchAndCount(query, copyPage)
	return next
}

// searchAndCount also returns the number of entries and node summaries that it has read.
func (x *Index) searchAndCount(query *Query, copyPage func([]Result)) (next *Key, visitedCount int) {
	s := searchers.Get().(*searcher)
	defer searchers.Put(s)
	s.beginSearch(x, query)
	x.lock.lockForReader()
	defer x.lock.unlockForReader()
	s.runPlans()
	s.slots, s.results = s.slots[:0], s.results[:0]
	for _, found := range s.page[:min(len(s.page), query.Limit)] {
		listingID := s.orientKey(found.key).ListingID
		s.slots = append(s.slots, x.getShard(x.layout.GetShardMap().GetObjectShard(listingID)).arena.getSlot(found.stored))
		s.results = append(s.results, Result{ListingID: listingID})
	}
	prefetchSlots(s.slots)
	for index, slot := range s.slots {
		s.results[index].Document = getDocument(readSlot(slot))
	}
	copyPage(s.results)
	if len(s.page) > query.Limit {
		next = new(s.orientKey(s.page[query.Limit].key))
	}
	return next, s.visitedCount
}
