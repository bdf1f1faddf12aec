package main

import (
	"cmp"
	"maps"
	"math"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// listingModel is a listing as its terms and the results imply it.
type listingModel struct {
	*sunreachv1.CreateListing
	id uint64
	// A copy of a drop has a drop instead of a seller.
	seller string
	drop   *dropModel
	// final is the last get_listing. It is nil for an auction that was never announced.
	final *sunreachv1.Listing
	// endsAt is the timestamp from which the listing is closed.
	endsAt int64
	state  sunreachv1.ListingState
	winner string
	// accepted has the creation, and then the successful requests in order.
	accepted []decision
}

func (c *checker) checkMarket() {
	trades := map[uint64]*sunreachv1.Trade{}
	for _, current := range c.reads {
		if trade := current.response.GetTrade(); trade != nil {
			trades[trade.TradeId] = trade
		} else if listing := current.response.GetListing(); listing != nil && current.request.GetGetListing() != nil {
			c.finalListings[listing.ListingId] = listing
		}
		for _, shown := range append([]*sunreachv1.Listing{current.response.GetListing()}, current.response.GetListingPage().GetListings()...) {
			if shown.GetState() == sunreachv1.ListingState_LISTING_STATE_OPEN {
				c.openListings[shown.ListingId] = append(c.openListings[shown.ListingId], shown)
			}
		}
	}
	listings := map[uint64]*listingModel{}
	for _, created := range c.decisions {
		id, player := created.result.Id, created.request.Player
		switch terms := created.request.GetCreateListing(); {
		case id == 0:
		case terms != nil:
			c.listingRegions[id] = getRegion(player)
			listings[id] = &listingModel{CreateListing: terms, id: id, seller: player, accepted: []decision{created}}
		case created.request.GetOpenTrade() != nil:
			c.listingRegions[id] = getRegion(player)
			c.checkTrade(created, trades[id])
			c.checkFrozenEscrow(id, player, created.request.GetOpenTrade().Counterparty)
		}
	}
	for _, drop := range c.drops {
		c.checkDropRequests(drop)
		if c.checkDropReads(drop); drop.Mode == sunreachv1.DropMode_DROP_MODE_DRAW {
			c.checkDraw(drop)
		} else {
			c.checkDropSales(drop, listings)
		}
	}
	for _, listing := range listings {
		c.checkListing(listing)
		c.checkFrozenEscrow(listing.id, listing.seller, "")
	}
	c.checkObjectReads(listings)
}

func (d decision) isCancellation() bool {
	return d.request.GetCancelListing() != nil || d.request.GetRemoveListing() != nil
}

func (c *checker) listAccepted(target uint64) []decision {
	accepted := slices.DeleteFunc(slices.Clone(c.byTarget[target]), func(decided decision) bool { return decided.result.Outcome != outcomeOK })
	// Within one timestamp, bids rise and a cancellation comes last.
	getRank := func(decided decision) int64 {
		if decided.isCancellation() {
			return math.MaxInt64
		}
		return decided.request.GetBid().GetAmount()
	}
	slices.SortFunc(accepted, func(a, b decision) int {
		return cmp.Or(cmp.Compare(a.result.Timestamp, b.result.Timestamp), cmp.Compare(getRank(a), getRank(b)))
	})
	return accepted
}

// sumAccepted returns the remaining quantity and the highest bid after the requests that isIncluded selects.
func (l *listingModel) sumAccepted(isIncluded func(decision) bool) (quantity, highestBid int64) {
	quantity = l.Item.Quantity
	for _, accepted := range l.accepted {
		if isIncluded(accepted) {
			quantity -= accepted.request.GetBuy().GetQuantity()
			if bid := accepted.request.GetBid(); bid != nil {
				highestBid = max(highestBid, cmp.Or(accepted.result.Price, bid.Amount)) // A buyout has a price.
			}
		}
	}
	return quantity, highestBid
}

func (l *listingModel) getMinimumBid(highestBid int64) int64 {
	minimum := l.Auction.StartingBid
	if highestBid > 0 {
		minimum = highestBid + l.Auction.MinIncrement
	}
	return min(minimum, cmp.Or(l.Auction.BuyoutPrice, minimum))
}

func computeSaleFee(turnover int64) int64 { return (turnover*saleFeePercent + 99) / 100 }

func (c *checker) newListingDeadline(listing *listingModel) *deadline {
	shard, duration := getShard(listing.id), 1000*int64(listing.DurationMs)
	if drop := listing.drop; drop != nil {
		return c.newDeadline(shard, drop.getOpening(int(shard.Region()), c.listAccepted(listing.id)), duration, drop.created.start, &drop.pauses)
	}
	created := listing.accepted[0]
	return c.newDeadline(shard, interval{created.getShardTime(), created.getShardTime()}, duration, created.start, nil)
}

// isCancelledWithDrop decides an auction of a drop. The final state decides only where the results allow both.
func (c *checker) isCancelledWithDrop(listing *listingModel, due *deadline) bool {
	if listing.drop == nil {
		return false
	}
	isCancelled, region := listing.final.GetState() == sunreachv1.ListingState_LISTING_STATE_CANCELLED, c.listingRegions[listing.id]
	confirmedAt := listing.drop.controls.findEarliest(control.isDropCancellation, func(c control) int64 { return c.getConfirmationTime(region) })
	if listing.final != nil && confirmedAt < due.getEarliest()-c.clockError {
		c.expect("DR a confirmed cancellation cancels the auctions that were not due", isCancelled, listing.final)
	}
	return listing.final == nil || isCancelled && listing.drop.findPossibleEnd(control.isDropCancellation) < listing.endsAt+c.clockError
}

// checkListing replays the accepted requests by the rules of docs/listings.md.
func (c *checker) checkListing(listing *listingModel) {
	remaining, auction, due := listing.Item.Quantity, listing.Auction, c.newListingDeadline(listing)
	// The history's newest event is the end. checkTimedClose checks its time.
	if listing.final, listing.endsAt = c.finalListings[listing.id], never; listing.final.GetState() > sunreachv1.ListingState_LISTING_STATE_OPEN {
		listing.endsAt = listing.final.History[0].Timestamp
	}
	var turnover int64
	sell := func(buyer string, quantity, price int64) {
		c.moveAmounts(listing.seller, buyer, &sunreachv1.Amount{Asset: listing.Item.Asset, Serial: listing.Item.Serial, Quantity: quantity})
		c.moveAmounts(buyer, listing.seller, newAmount("gold", price))
		c.moveAmounts(listing.seller, "", newAmount("gold", computeSaleFee(turnover+price)-computeSaleFee(turnover)))
		remaining, turnover = remaining-quantity, turnover+price
	}
	var highestBid int64
	deposit := (listing.UnitPrice*listing.Item.Quantity + auction.GetStartingBid()) * depositPercent / 100
	listing.state = sunreachv1.ListingState_LISTING_STATE_EXPIRED
	for _, accepted := range c.listAccepted(listing.id) {
		listing.accepted = append(listing.accepted, accepted)
		timestamp, player := accepted.result.Timestamp, accepted.request.Player
		c.expect("G5 nothing is accepted after the close", accepted.getShardTime() <= listing.endsAt, accepted, listing.endsAt)
		c.checkAcceptance("G5 nothing is accepted after the deadline", due, accepted)
		switch buy, bid := accepted.request.GetBuy(), accepted.request.GetBid(); {
		case buy != nil:
			c.expect("G2 purchases stay within a listing's quantity, at its price", buy.Quantity <= remaining && accepted.result.Price == buy.Quantity*listing.UnitPrice, accepted)
			sell(player, buy.Quantity, accepted.result.Price)
		case bid != nil:
			c.expect("G5 an accepted bid exceeds the highest", remaining > 0 && bid.Amount >= listing.getMinimumBid(highestBid), accepted, highestBid)
			highestBid, listing.winner = bid.Amount, player
			if due.extend(accepted.getShardTime(), auction); auction.BuyoutPrice > 0 && bid.Amount >= auction.BuyoutPrice {
				sell(player, remaining, auction.BuyoutPrice)
			}
		default:
			listing.state, listing.endsAt = sunreachv1.ListingState_LISTING_STATE_CANCELLED, timestamp
			if accepted.request.GetRemoveListing() != nil {
				highestBid, deposit = 0, 0
			}
		}
		if remaining == 0 {
			listing.endsAt = timestamp
		}
	}
	var payer string
	if highestBid > 0 && highestBid >= auction.ReservePrice {
		payer = listing.winner
	}
	switch {
	case remaining == 0 || listing.state == sunreachv1.ListingState_LISTING_STATE_CANCELLED:
	case c.isCancelledWithDrop(listing, due):
		listing.state = sunreachv1.ListingState_LISTING_STATE_CANCELLED
	default:
		if c.checkTimedClose(listing, due); c.isCancelledByFreeze(listing, payer) {
			listing.state, deposit = sunreachv1.ListingState_LISTING_STATE_CANCELLED, 0
		} else if payer != "" {
			sell(payer, remaining, highestBid)
		}
	}
	if remaining == 0 {
		listing.state = sunreachv1.ListingState_LISTING_STATE_SOLD
	} else {
		c.moveAmounts(listing.seller, "", newAmount("gold", deposit))
	}
	for _, decided := range c.byTarget[listing.id] {
		quantity, highestBid := listing.sumAccepted(func(accepted decision) bool { return accepted.result.Timestamp <= decided.result.Timestamp })
		switch decided.getCode() {
		case "listing_closed":
			c.expect("G2 listing_closed is true", decided.result.Timestamp >= listing.endsAt, decided, listing.endsAt)
		case "insufficient_quantity":
			c.expect("G2 insufficient_quantity is true", quantity < decided.request.GetBuy().Quantity, decided, quantity)
		case "bid_too_low":
			c.expect("G5 bid_too_low is true", decided.request.GetBid().Amount < listing.getMinimumBid(highestBid), decided, highestBid)
		case "listing_not_found":
			c.expect("G1 an acknowledged listing exists", listing.drop != nil, decided) // See checkDropRequests.
		}
	}
}

// checkTrade swaps the last offers if both parties confirmed their version.
func (c *checker) checkTrade(opened decision, final *sunreachv1.Trade) {
	terms, opener := opened.request.GetOpenTrade(), opened.request.Player
	offers, offerVersions := map[string][]*sunreachv1.Amount{opener: terms.Amounts}, map[string]uint64{opener: 1}
	confirmations, state := map[string]uint64{}, "expired"
	for _, accepted := range c.listAccepted(opened.result.Id) {
		player := accepted.request.Player
		confirmations[player] = max(confirmations[player], accepted.request.GetConfirmTrade().GetOfferVersion())
		if accepted.result.OfferVersion > offerVersions[player] {
			offers[player], offerVersions[player] = accepted.request.GetOfferTrade().GetAmounts(), accepted.result.OfferVersion
		} else if accepted.request.GetCancelTrade() != nil {
			state = "cancelled"
		}
	}
	version := slices.Max(slices.Collect(maps.Values(offerVersions)))
	if confirmations[opener] == version && confirmations[terms.Counterparty] == version {
		state = "committed"
		c.moveAmounts(opener, terms.Counterparty, offers[opener]...)
		c.moveAmounts(terms.Counterparty, opener, offers[terms.Counterparty]...)
	}
	c.expect("G3 a trade commits only on both confirmations of its last version", final.State == state && final.OfferVersion == version, final, state, version)
}
