package search

import (
	"math"
	"slices"
	"sort"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Query selects one page of listings.
type Query struct {
	// Assets are distinct item types. They are ignored if MatchesAllAssets is set.
	Assets           []catalog.AssetID
	MatchesAllAssets bool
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
	// IsShardExcluded, if not nil, selects shards whose listings are left out.
	IsShardExcluded func(topology.ShardID) bool
}

const (
	typicalPageSize = 32
	// bookGroupSize is the number of books whose seeks overlap.
	bookGroupSize = 16
)

// maxNarrowAssetCount is the number of item types that a search covers in about 0.1 ms.
const maxNarrowAssetCount = 64

// IsWide reports whether the search may take milliseconds instead of microseconds.
func (q *Query) IsWide() bool { return q.MatchesAllAssets || len(q.Assets) > maxNarrowAssetCount }

// Result is one listing of a page.
type Result struct {
	ListingID uint64
	Document  []byte
}

// Search calls copyPage once, with a page that is valid only during the call.
// It returns the start of the next page, or nil.
func (x *Index) Search(query *Query, copyPage func([]Result)) *Key {
	page := newPageBuilder(query)
	if query.IsWide() {
		x.wideMutex.RLock()
		defer x.wideMutex.RUnlock()
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if query.MatchesAllAssets {
		page.queueBooks(x.allBooks)
	} else {
		for _, asset := range query.Assets {
			page.queueBooks(x.books[asset])
		}
	}
	page.scanQueuedBooks()
	results := make([]Result, min(len(page.entries), query.Limit))
	slots := make([][]byte, 0, typicalPageSize)
	for _, found := range page.entries[:len(results)] {
		slots = append(slots, x.getShard(topology.GetObjectShard(found.ListingID)).arena.getSlot(found.stored))
	}
	prefetchSlots(slots)
	for index, slot := range slots {
		results[index] = Result{page.entries[index].ListingID, getDocument(readSlot(slot))}
	}
	copyPage(results)
	if len(page.entries) > query.Limit {
		return &page.entries[query.Limit].Key
	}
	return nil
}

// pageBuilder keeps the best Limit+1 entries of the books that it has scanned.
// Once it is full, a book costs one seek unless it has a better listing.
type pageBuilder struct {
	*Query
	entries []entry
	// priceLower and priceUpper bound the keys of a book's byPrice list.
	priceLower, priceUpper Key
	// lower and upper bound the page's keys. They narrow as the page improves.
	lower, upper Key
	// The first queuedCount books are still to be scanned, from their seeks.
	queuedBooks [bookGroupSize]*book
	seeks       [bookGroupSize]seek
	queuedCount int
}

func newPageBuilder(query *Query) pageBuilder {
	page := pageBuilder{
		Query:      query,
		entries:    make([]entry, 0, query.Limit+2),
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

// queueBooks scans the books that match. Those that need a seek wait for a group of them.
func (p *pageBuilder) queueBooks(books []*book) {
	lower, upper, isDescending := p.getCandidateRange()
	for _, current := range books {
		list := &current.byPrice
		if p.IsSortedByClosing && !p.hasPriceRange() {
			list = &current.byClosing
		}
		start, isStartOutside := *lower, lower.IsLess(list.first)
		if isDescending {
			start, isStartOutside = *upper, list.last.IsLess(*upper)
		}
		switch {
		case list.length == 0, p.Currency != 0 && p.Currency != current.currency,
			current.isAuction && p.ExcludesAuctions, !current.isAuction && p.ExcludesFixedPrice,
			upper.IsLess(list.first), list.last.IsLess(*lower):
		case isStartOutside:
			p.scanBook(current, list.findScanStart(start, isDescending))
		default:
			p.queuedBooks[p.queuedCount], p.seeks[p.queuedCount] = current, newSeek(list, start)
			if p.queuedCount++; p.queuedCount == bookGroupSize {
				p.scanQueuedBooks()
			}
		}
	}
}

// getCandidateRange returns the range that a book must have a key in, and the
// direction of the seek. It is the price range, if the page's own is of closing times.
func (p *pageBuilder) getCandidateRange() (lower, upper *Key, isDescending bool) {
	if p.IsSortedByClosing && p.hasPriceRange() {
		return &p.priceLower, &p.priceUpper, false
	}
	return &p.lower, &p.upper, p.IsDescending
}

// scanQueuedBooks runs the seeks at once, and scans only the books that have a key in range.
func (p *pageBuilder) scanQueuedBooks() {
	seeks := p.seeks[:p.queuedCount]
	p.queuedCount = 0
	findLeaves(seeks)
	findEntries(seeks)
	lower, upper, isDescending := p.getCandidateRange()
	for index := range seeks {
		if key, exists := seeks[index].getFirstKey(isDescending); exists && !key.IsLess(*lower) && !upper.IsLess(key) {
			p.scanBook(p.queuedBooks[index], seeks[index].position)
		}
	}
}

// scanBook scans a book in whose candidate range nothing precedes start.
func (p *pageBuilder) scanBook(current *book, start position) {
	switch {
	case !p.IsSortedByClosing:
		current.byPrice.scan(start, p.lower, p.upper, p.IsDescending, p.offerEntry)
	case p.isPriceRangeSelective(current):
		current.byPrice.scan(start, p.priceLower, p.priceUpper, false, func(e entry) bool {
			e.Value = e.otherValue
			p.offerEntry(e)
			return true
		})
	default:
		if p.hasPriceRange() && p.IsDescending {
			start = current.byClosing.findScanStart(p.upper, true)
		} else if p.hasPriceRange() {
			start = current.byClosing.findScanStart(p.lower, false)
		}
		current.byClosing.scan(start, p.lower, p.upper, p.IsDescending, func(e entry) bool {
			if e.otherValue < p.MinPrice || e.otherValue > p.MaxPrice {
				return p.isInRange(e.Key)
			}
			return p.offerEntry(e)
		})
	}
}

func (p *pageBuilder) hasPriceRange() bool { return p.MinPrice > 1 || p.MaxPrice != math.MaxInt64 }

// isPriceRangeSelective chooses the plan for a page sorted by closing time.
// Visiting the price range costs matchCount entries. Filtering in closing
// order costs about Limit * length / matchCount.
func (p *pageBuilder) isPriceRangeSelective(current *book) bool {
	if !p.hasPriceRange() {
		return false
	}
	matchCount := current.byPrice.estimateCount(p.priceLower, p.priceUpper)
	return matchCount*matchCount < p.Limit*current.byPrice.length
}

func (p *pageBuilder) isInRange(key Key) bool { return !key.IsLess(p.lower) && !p.upper.IsLess(key) }

// offerEntry adds offered to the page if it belongs there. It returns false if it is out of range.
func (p *pageBuilder) offerEntry(offered entry) bool {
	if !p.isInRange(offered.Key) {
		return false
	}
	if p.IsShardExcluded != nil && p.IsShardExcluded(topology.GetObjectShard(offered.ListingID)) {
		return true
	}
	index := sort.Search(len(p.entries), func(i int) bool { return offered.IsLess(p.entries[i].Key) != p.IsDescending })
	if p.entries = slices.Insert(p.entries, index, offered); len(p.entries) <= p.Limit {
		return true
	}
	if p.entries = p.entries[:p.Limit+1]; p.IsDescending {
		p.lower = p.entries[p.Limit].Key
	} else {
		p.upper = p.entries[p.Limit].Key
	}
	return true
}
