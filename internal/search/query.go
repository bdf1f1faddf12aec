package search

import (
	"math"
	"slices"
	"sort"

	"github.com/sulvane/sunreach/internal/search/selection"
	"github.com/sulvane/sunreach/internal/topology"
)

// Query selects one page of listings.
type Query = selection.Query

// Search returns a page of listings, and the start of the next page or nil.
func (x *Index) Search(query *Query) ([]Listing, *Key) {
	page := newPageBuilder(query)
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if query.MatchesAllAssets {
		for _, books := range x.books {
			page.scanBooks(books)
		}
	} else {
		for _, asset := range query.Assets {
			page.scanBooks(x.books[asset])
		}
	}
	listings := make([]Listing, min(len(page.keys), query.Limit))
	for index := range listings {
		x.loadListing(page.keys[index].ListingID, &listings[index])
	}
	if len(page.keys) > query.Limit {
		return listings, &page.keys[query.Limit]
	}
	return listings, nil
}

// pageBuilder keeps the best Limit+1 keys of the books that it has scanned.
// Once it is full, a book costs one seek unless it has a better listing.
type pageBuilder struct {
	*Query
	keys []Key
	// priceLower and priceUpper bound the keys of a book's byPrice list.
	priceLower, priceUpper Key
	// lower and upper bound the page's keys. They narrow as the page improves.
	lower, upper Key
}

func newPageBuilder(query *Query) *pageBuilder {
	page := &pageBuilder{
		Query:      query,
		keys:       make([]Key, 0, query.Limit+2),
		priceLower: Key{Value: query.MinPrice, ListingID: 0},
		priceUpper: Key{Value: query.MaxPrice, ListingID: math.MaxUint64},
	}
	page.lower, page.upper = page.priceLower, page.priceUpper
	if query.IsSortedByClosing {
		page.lower, page.upper = Key{Value: math.MinInt64, ListingID: 0}, Key{Value: math.MaxInt64, ListingID: math.MaxUint64}
	}
	switch start := query.Start; {
	case start == nil:
	case query.IsDescending && start.IsLess(page.upper):
		page.upper = *start
	case !query.IsDescending && page.lower.IsLess(*start):
		page.lower = *start
	}
	return page
}

func (p *pageBuilder) scanBooks(books []*book) {
	for _, current := range books {
		switch {
		case p.Currency != 0 && p.Currency != current.currency,
			current.isAuction && p.ExcludesAuctions, !current.isAuction && p.ExcludesFixedPrice:
		case !p.IsSortedByClosing:
			current.byPrice.scan(p.lower, p.upper, p.IsDescending, func(e entry) bool { return p.offerKey(e.Key) })
		case p.isPriceRangeSelective(current):
			current.byPrice.scan(p.priceLower, p.priceUpper, false, func(e entry) bool {
				p.offerKey(Key{Value: e.otherValue, ListingID: e.ListingID})
				return true
			})
		default:
			current.byClosing.scan(p.lower, p.upper, p.IsDescending, func(e entry) bool {
				if e.otherValue < p.MinPrice || e.otherValue > p.MaxPrice {
					return p.isInRange(e.Key)
				}
				return p.offerKey(e.Key)
			})
		}
	}
}

// isPriceRangeSelective chooses the plan for a page sorted by closing time.
// Visiting the price range costs matchCount entries. Filtering in closing
// order costs about Limit * length / matchCount.
func (p *pageBuilder) isPriceRangeSelective(current *book) bool {
	if p.MinPrice <= 1 && p.MaxPrice == math.MaxInt64 {
		return false
	}
	matchCount := current.byPrice.estimateCount(p.priceLower, p.priceUpper)
	return matchCount*matchCount < p.Limit*current.byPrice.length
}

func (p *pageBuilder) isInRange(key Key) bool { return !key.IsLess(p.lower) && !p.upper.IsLess(key) }

// offerKey adds key to the page if it belongs there. It returns false if key is out of range.
func (p *pageBuilder) offerKey(key Key) bool {
	if !p.isInRange(key) {
		return false
	}
	if p.IsShardExcluded != nil && p.IsShardExcluded(topology.GetObjectShard(key.ListingID)) {
		return true
	}
	index := sort.Search(len(p.keys), func(i int) bool { return key.IsLess(p.keys[i]) != p.IsDescending })
	if p.keys = slices.Insert(p.keys, index, key); len(p.keys) <= p.Limit {
		return true
	}
	if p.keys = p.keys[:p.Limit+1]; p.IsDescending {
		p.lower = p.keys[p.Limit]
	} else {
		p.upper = p.keys[p.Limit]
	}
	return true
}
