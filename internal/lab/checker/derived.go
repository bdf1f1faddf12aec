package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
)

const (
	// recentListingCount is the number of an item type's newest listings in each
	// region that a search is checked for. An index that lags misses those first.
	recentListingCount = 32
	// maxClockLead bounds how far a shard's time is ahead of a client's, apart from a recorded step.
	maxClockLead = time.Second
	// maxLeaderboardLag is the promise of G7.
	maxLeaderboardLag = time.Minute
)

// cachedView is a listing as a search or a watch showed it.
type cachedView struct {
	listingView
	// The view must have every change up to required, and none after covered,
	// the time in the response's own token.
	required, covered hlc.Timestamp
}

type offerKey struct {
	asset  catalog.AssetID
	region topology.RegionID
}

// offer is a fixed-price listing during the time in which it was open.
type offer struct {
	id                 uint64
	currency           catalog.AssetID
	unitPrice          int64
	createdAt, endedAt hlc.Timestamp
}

// indexOffers sorts the fixed-price listings of each item type and region by creation time.
func (c *checker) indexOffers() error {
	c.listings.visitAll(c.workerCount, func(id uint64, source *listing) {
		terms := source.terms
		if terms == nil || terms.isInitial || terms.auction != nil {
			return
		}
		added := offer{id, terms.currency, terms.unitPrice, terms.createdAt, terms.closesAt}
		var soldQuantity int64
		var lastSaleAt hlc.Timestamp
		for _, request := range source.accepted {
			if request.kind == requestBuy {
				soldQuantity, lastSaleAt = soldQuantity+request.quantity, max(lastSaleAt, request.timestamp)
			} else {
				added.endedAt = min(added.endedAt, request.timestamp)
			}
		}
		if soldQuantity >= terms.item.quantity {
			added.endedAt = min(added.endedAt, lastSaleAt)
		}
		c.offers.update(offerKey{terms.item.asset, terms.seller.Region}, func(offers *[]offer) { *offers = append(*offers, added) })
	})
	c.offers.visitAll(c.workerCount, func(_ offerKey, offers *[]offer) {
		slices.SortFunc(*offers, func(a, b offer) int { return cmp.Compare(a.createdAt, b.createdAt) })
	})
	return nil
}

// addCachedViews records listings that came from an index. It returns the times in
// each region up to which they must be current, and up to which they may be.
func (c *checker) addCachedViews(read history.Read, requestToken string, listings []*sunreachv1.Listing) (required, covered token.Token) {
	// A malformed token gets an error response, which has no listing.
	required, _ = token.Parse(requestToken)
	covered, _ = token.Parse(read.Response.ConsistencyToken)
	watermarks := read.Response.GetListingPage().GetWatermarks()
	for region, watermark := range watermarks[:min(len(watermarks), len(required))] {
		required[region] = max(required[region], watermark)
	}
	for _, source := range listings {
		if !c.isListingSampled(source.GetListingId()) {
			continue
		}
		region := topology.GetObjectRegion(source.GetListingId())
		view := cachedView{c.summarizeListing(source), hlc.Timestamp(required[region]), hlc.Timestamp(covered[region])}
		view.Call = read.Call
		c.listings.update(source.GetListingId(), func(target *listing) { target.addCachedView(view) })
	}
	return required, covered
}

// addCachedView merges view into a recent one of the same state. Each check of a
// cached view bounds one of its times from one side, so the extremes stand for all.
func (l *listing) addCachedView(view cachedView) {
	const maxComparedCount = 16
	for index := len(l.cachedViews) - 1; index >= max(len(l.cachedViews)-maxComparedCount, 0); index-- {
		if known := &l.cachedViews[index]; known.listingState == view.listingState {
			if known.required, known.covered = max(known.required, view.required), min(known.covered, view.covered); view.Completed < known.Completed {
				known.Call = view.Call
			}
			return
		}
	}
	l.cachedViews = append(l.cachedViews, view)
}

// observeCachedView checks a view against its tokens. It may lag in real time.
func (r *listingReplay) observeCachedView(view cachedView, accepted []listingRequest) {
	index := r.findViewedState(view.listingState)
	switch {
	case index < 0:
		r.addListingViolation(MonotonicReads, "a search or watch showed a state that it never had", view)
	case index < len(accepted) && accepted[index].timestamp <= view.required:
		r.addListingViolation(MonotonicReads, "a search or watch is older than its token or watermark", view)
	case r.createdAt > view.covered || index > 0 && index <= len(accepted) && accepted[index-1].timestamp > view.covered:
		r.addListingViolation(MonotonicReads, "a search or watch is newer than the token that it returned", view)
	default:
		r.observations = append(r.observations, observation{view.Call, int64(index), unbounded})
	}
}

// checkSearch also looks for the listings that a first page in price order must have.
func (c *checker) checkSearch(query *sunreachv1.SearchListingsRequest, read history.Read) {
	page := read.Response.GetListingPage()
	if page == nil {
		return
	}
	c.checkFilters(query, page.Listings)
	required, covered := c.addCachedViews(read, query.GetConsistencyToken(), page.Listings)
	if query.GetPageToken() != "" || query.GetName() != "" || query.GetCategory() != "" || query.GetType() == "auction" {
		return
	}
	// A page that has a successor ends at the price of its last listing.
	maxPrice := cmp.Or(query.GetMaxUnitPrice(), unbounded)
	if page.NextPageToken != "" {
		if len(page.Listings) == 0 || cmp.Or(query.GetOrder(), "price") != "price" {
			return
		}
		maxPrice = page.Listings[len(page.Listings)-1].GetUnitPrice() - 1
	}
	for region, description := range c.layout {
		if slices.Contains(page.MissingRegions, description.Name) || cmp.Or(query.GetRegion(), description.Name) != description.Name {
			continue
		}
		for _, asset := range query.GetAssets() {
			for _, candidate := range c.listRecentOffers(offerKey{c.findAssetID(asset), topology.RegionID(region)}, hlc.Timestamp(required[region])) {
				isMatch := candidate.unitPrice >= query.MinUnitPrice && candidate.unitPrice <= maxPrice &&
					(query.Currency == "" || c.findAssetID(query.Currency) == candidate.currency)
				if !isMatch || slices.ContainsFunc(page.Listings, func(shown *sunreachv1.Listing) bool { return shown.GetListingId() == candidate.id }) {
					continue
				}
				// The listing's end explains its absence only if the response's token covers it, and its time had come.
				visibleUntil := min(hlc.Timestamp(covered[region]), read.Completed.Add(maxClockLead+c.history.GetClockStep(read.Call)))
				if candidate.endedAt > visibleUntil {
					c.addViolation(MonotonicReads, "search {%v} completed=%d must be current to %d and shows no change after %d, but lacks %+v",
						query, read.Completed, required[region], visibleUntil, candidate)
				}
			}
		}
	}
}

func (c *checker) listRecentOffers(key offerKey, latest hlc.Timestamp) []offer {
	offers := c.offers.find(key)
	if offers == nil {
		return nil
	}
	end := sort.Search(len(*offers), func(index int) bool { return (*offers)[index].createdAt > latest })
	return (*offers)[max(0, end-recentListingCount):end]
}

func (c *checker) checkLeaderboard(read history.Read) {
	board := read.Response.GetLeaderboard()
	isStale := map[string]bool{}
	for _, region := range board.GetRegions() {
		if isStale[region.GetRegion()] = region.GetStale(); !region.GetStale() && hlc.Timestamp(region.GetAsOf()).Add(maxLeaderboardLag+c.history.GetClockStep(read.Call)) < read.Invoked {
			c.addViolation(Delivery, "a leaderboard invoked=%d does not mark {%v} as stale", read.Invoked, region)
		}
	}
	for index, entry := range board.GetEntries() {
		if entry.GetStale() != isStale[c.layout[c.parsePlayer(entry.GetPlayer()).Region].Name] {
			c.addViolation(Delivery, "leaderboard entry {%v} is not marked as its region is", entry)
		}
		if entry.GetRank() != uint32(index+1) || entry.GetScore() > board.Entries[max(0, index-1)].GetScore() {
			c.addViolation(Rules, "leaderboard entry {%v} is out of order at index=%d", entry, index)
		}
	}
}
