package main

import (
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
)

// clockSlack is how far a timestamp may be ahead of this process's clock.
const clockSlack = second / 2

// sighting is what an earlier read has shown of a listing.
type sighting struct {
	read *read
	// timestamp is the element of the read's token for the listing's region.
	timestamp int64
	version   uint64
	isClosed  bool
}

func (c *checker) getTokenElement(text string, region int) int64 {
	parsed, err := token.Parse(text)
	if err != nil {
		c.expect("G6 tokens are well-formed", false, err)
	}
	return parsed[region]
}

// checkFailedReads relies on the workload reading only IDs that a response has revealed, or zero.
func (c *checker) checkFailedReads() {
	for _, current := range c.failedReads {
		request, code := current.request, current.response.GetError().GetCode()
		id := max(request.GetGetListing().GetListingId(), request.GetWatchListing().GetId(), request.GetGetDrop().GetDropId())
		// Only a player token is denied a hidden drop, but every token its auctions.
		drop := c.auctionDrops[id]
		if getInterface(current.route) == playerInterface {
			drop = c.drops[id]
		}
		if id != 0 {
			c.expect("G6 no read reports an acknowledged listing or drop as missing",
				code != "listing_not_found" && code != "drop_not_found" || c.mayBeHidden(drop, current.start), current, code)
		}
	}
}

// checkObjectReads checks the reads of listings, drops and trades, and the searches.
func (c *checker) checkObjectReads(listings map[uint64]*listingModel) {
	versions, sightings, byAsset := map[uint64][]observation{}, map[uint64][]sighting{}, map[string][]*listingModel{}
	for _, listing := range listings {
		if listing.seller != "" {
			byAsset[listing.Item.Asset] = append(byAsset[listing.Item.Asset], listing)
		}
	}
	for _, current := range c.reads {
		var id, version uint64
		switch result := current.response.Result.(type) {
		case *sunreachv1.ReadResponse_Listing:
			listing := listings[result.Listing.ListingId]
			if c.expect("G4 each listing comes from its key's one result", listing != nil, result.Listing); listing == nil {
				continue
			}
			if current.request.GetWatchListing() == nil {
				id, version = listing.id, result.Listing.Version
				c.checkListingRead(current, listing)
			}
			if listing.seller != "" {
				sightings[listing.id] = c.checkTokenRead(current, result.Listing, listing, sightings[listing.id])
			}
		case *sunreachv1.ReadResponse_Trade:
			id, version = result.Trade.TradeId, result.Trade.OfferVersion
		case *sunreachv1.ReadResponse_Drop:
			id, version = result.Drop.DropId, uint64(result.Drop.SoldCount)
			if result.Drop.Draw == nil && !slices.ContainsFunc(result.Drop.Buckets, (*sunreachv1.DropBucket).GetStale) {
				sales := slices.DeleteFunc(c.listAccepted(id), func(sale decision) bool { return sale.end >= current.start })
				c.expect("G6 get_drop includes completed sales", int(version) >= len(sales), current, result.Drop, len(sales))
			}
		case *sunreachv1.ReadResponse_ListingPage:
			search := current.request.GetSearchListings()
			for _, shown := range result.ListingPage.Listings {
				if len(search.Filters) > 0 {
					c.expect("SE a search shows only listings that match its filters", c.matchesFilters(shown.Item, search.Filters), current, shown)
				}
			}
			for _, listing := range byAsset[search.Assets[0]] {
				if listing.accepted[0].start < current.end && listing.endsAt > current.start-60*second && c.matchesFilters(listing.final.GetItem(), search.Filters) {
					var shown *sunreachv1.Listing
					if index := slices.IndexFunc(result.ListingPage.Listings, listing.isShownAs); index >= 0 {
						shown = result.ListingPage.Listings[index]
					}
					c.checkIndexLag(current, shown, listing)
					sightings[listing.id] = c.checkTokenRead(current, shown, listing, sightings[listing.id])
				}
			}
		}
		if id != 0 {
			versions[id] = append(versions[id], observation{start: current.start, end: current.end, version: version, source: current})
		}
	}
	for _, observed := range versions {
		c.checkVersionOrder(observed)
	}
}

// isBetween reports whether shown includes the requests that isRequired selects, and none that started after the read.
func (l *listingModel) isBetween(shown *sunreachv1.Listing, current *read, isRequired func(decision) bool) bool {
	maxQuantity, minBid := l.sumAccepted(isRequired)
	minQuantity, maxBid := l.sumAccepted(func(accepted decision) bool { return accepted.start < current.end })
	if l.Auction != nil {
		return minBid <= shown.HighestBid && shown.HighestBid <= maxBid
	}
	return minQuantity <= shown.Item.GetQuantity() && shown.Item.GetQuantity() <= maxQuantity
}

// isClosedBy reports whether a request that isRequired selects has ended the listing.
func (l *listingModel) isClosedBy(isRequired func(decision) bool) bool {
	quantity, highestBid := l.sumAccepted(isRequired)
	return quantity == 0 || highestBid > 0 && highestBid == l.Auction.GetBuyoutPrice() ||
		slices.ContainsFunc(l.accepted, func(accepted decision) bool {
			return accepted.isCancellation() && isRequired(accepted)
		})
}

func (c *checker) checkListingRead(current *read, listing *listingModel) {
	shown, isCompleted := current.response.GetListing(), func(accepted decision) bool { return accepted.end < current.start }
	if shown.State == sunreachv1.ListingState_LISTING_STATE_OPEN {
		c.expect("G6 get_listing includes completed writes", listing.isBetween(shown, current, isCompleted) && !listing.isClosedBy(isCompleted), current, shown)
		c.checkSuspension(current, listing)
		c.expect("G5 every listing ends", current.start < c.finalStart, shown)
		return
	}
	isWon := listing.state == sunreachv1.ListingState_LISTING_STATE_SOLD
	c.expect("G5 a closed listing has the expected state and winner", shown.State == listing.state && (!isWon || shown.HighestBidder == listing.winner),
		shown, listing.state, listing.winner)
}

// maxIndexLag is from docs/search.md.
const maxIndexLag = 2 * second

// checkIndexLag checks a search that does not mark the listing's region. shown is nil if it omits the listing.
func (c *checker) checkIndexLag(current *read, shown *sunreachv1.Listing, listing *listingModel) {
	page, region := current.response.GetListingPage(), regionNames[c.listingRegions[listing.id]]
	isOld := func(accepted decision) bool {
		return accepted.result.Timestamp < current.start-maxIndexLag-clockSlack-c.clockError
	}
	if !c.isVersion4(current.start) || !isOld(listing.accepted[0]) || slices.Contains(page.StaleRegions, region) || slices.Contains(page.MissingRegions, region) {
		return
	}
	const rule = "G6 a search is at most 2 s behind on a region that it does not mark"
	if shown != nil {
		c.expect(rule, listing.isBetween(shown, current, isOld) && listing.endsAt > current.start-maxIndexLag-clockSlack-c.clockError, current, shown, listing.endsAt)
	} else if page.NextPageToken == "" && listing.endsAt > current.end+clockSlack {
		c.expect(rule, false, current, "omits", listing.accepted[0])
	}
}

func (l *listingModel) isShownAs(shown *sunreachv1.Listing) bool { return shown.ListingId == l.id }

// checkTokenRead compares what a read shows of listing with the writes and reads that its token
// covers. shown is nil if a search omits the listing. It returns sightings, with this read's.
func (c *checker) checkTokenRead(current *read, shown *sunreachv1.Listing, listing *listingModel, sightings []sighting) []sighting {
	region := c.listingRegions[listing.id]
	required := c.getTokenElement(current.request.GetSearchListings().GetConsistencyToken()+current.request.GetWatchListing().GetConsistencyToken(), region)
	isCovered := func(accepted decision) bool {
		return accepted.end < current.start && c.getTokenElement(accepted.result.ConsistencyToken, region) <= required
	}
	seen := sighting{
		read: current, timestamp: c.getTokenElement(current.response.ConsistencyToken, region),
		version: shown.GetVersion(), isClosed: shown.GetState() != sunreachv1.ListingState_LISTING_STATE_OPEN,
	}
	if page := current.response.GetListingPage(); shown == nil {
		if !isCovered(listing.accepted[0]) || page.NextPageToken != "" || slices.Contains(page.MissingRegions, regionNames[region]) {
			return sightings
		}
		c.expect("G6 a search includes the open listings that its token covers", listing.endsAt <= current.end+clockSlack, current, listing.accepted[0])
	}
	if len(current.request.GetSearchListings().GetFilters()) > 0 {
		c.expect("SE a search includes the listings that match its filters", shown != nil || listing.endsAt <= current.end+clockSlack, current, listing.accepted[0])
	}
	if !seen.isClosed {
		c.expect("G6 a search or watch includes the writes that its token covers",
			listing.isBetween(shown, current, isCovered) && !listing.isClosedBy(isCovered), current, shown)
		conflict := slices.IndexFunc(sightings, func(earlier sighting) bool {
			return earlier.read.end < current.start && earlier.timestamp <= required && (earlier.isClosed || earlier.version > shown.Version)
		})
		c.expect("G6 a search or watch is no older than the reads that its token covers", conflict < 0,
			current, shown, sightings[max(conflict, 0):min(conflict+1, len(sightings))])
	} else if listing.endsAt < current.start-5*second {
		return sightings // Enough earlier reads have shown that it is closed.
	}
	return append(sightings, seen)
}

func (s sighting) String() string { return s.read.String() + " " + s.read.response.ConsistencyToken }
