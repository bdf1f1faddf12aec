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
	// seller is empty for a copy of a drop.
	seller string
	// endsAt is the timestamp from which the listing is closed.
	endsAt int64
	state  sunreachv1.ListingState
	winner string
	// accepted has the creation, and then the successful requests in order.
	accepted []decision
}

func (c *checker) checkMarket() {
	drops, trades := map[uint64]*sunreachv1.Drop{}, map[uint64]*sunreachv1.Trade{}
	for _, current := range c.reads {
		if drop := current.response.GetDrop(); drop != nil {
			drops[drop.DropId] = drop
		} else if trade := current.response.GetTrade(); trade != nil {
			trades[trade.TradeId] = trade
		} else if listing := current.response.GetListing(); listing != nil {
			c.finalStates[listing.ListingId] = listing.State
		}
	}
	listings := map[uint64]*listingModel{}
	for _, created := range c.decisions {
		id, player := created.result.Id, created.request.Player
		switch terms := created.request.GetCreateListing(); {
		case id == 0:
		case terms != nil:
			c.listingRegions[id] = getRegion(player)
			listings[id] = &listingModel{
				CreateListing: terms, id: id, seller: player, endsAt: created.result.Timestamp + 1000*int64(terms.DurationMs), accepted: []decision{created},
			}
		case created.request.GetOpenTrade() != nil:
			c.listingRegions[id] = getRegion(player)
			c.checkTrade(created, trades[id])
			c.checkFrozenEscrow(id, player, created.request.GetOpenTrade().Counterparty)
		case created.request.GetCreateDrop().Mode == sunreachv1.DropMode_DROP_MODE_DRAW:
			c.checkDraw(created.request.GetCreateDrop(), drops[id])
		default:
			c.checkDrop(created.request.GetCreateDrop(), drops[id], listings)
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

// checkListing replays the accepted requests by the rules of docs/economy.md.
func (c *checker) checkListing(listing *listingModel) {
	remaining, auction := listing.Item.Quantity, listing.Auction
	latestEnd := listing.endsAt + 1000*int64(auction.GetMaxExtensionMs())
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
	closesAt := listing.endsAt
	for _, accepted := range c.listAccepted(listing.id) {
		listing.accepted = append(listing.accepted, accepted)
		timestamp, player := accepted.result.Timestamp, accepted.request.Player
		c.expect("G5 nothing is accepted after the close", timestamp < closesAt && timestamp <= listing.endsAt, accepted, listing.endsAt)
		switch buy, bid := accepted.request.GetBuy(), accepted.request.GetBid(); {
		case buy != nil:
			c.expect("G2 purchases stay within a listing's quantity, at its price", buy.Quantity <= remaining && accepted.result.Price == buy.Quantity*listing.UnitPrice, accepted)
			sell(player, buy.Quantity, accepted.result.Price)
		case bid != nil:
			c.expect("G5 an accepted bid exceeds the highest", remaining > 0 && bid.Amount >= listing.getMinimumBid(highestBid), accepted, highestBid)
			highestBid, listing.winner = bid.Amount, player
			closesAt = max(closesAt, min(timestamp+1000*int64(auction.ExtensionMs), latestEnd))
			if listing.endsAt = closesAt; auction.BuyoutPrice > 0 && bid.Amount >= auction.BuyoutPrice {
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
	case c.isCancelledByFreeze(listing, payer):
		listing.state, deposit = sunreachv1.ListingState_LISTING_STATE_CANCELLED, 0
	case payer != "":
		sell(payer, remaining, highestBid)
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
			c.expect("G1 an acknowledged listing exists", false, decided)
		}
	}
}

// checkDrop checks the fixed-price copies, and adds the auctioned ones to listings.
func (c *checker) checkDrop(terms *sunreachv1.CreateDrop, final *sunreachv1.Drop, listings map[uint64]*listingModel) {
	sales, serials, playerCounts := c.listAccepted(final.DropId), map[uint64]bool{}, map[string]uint32{}
	for _, sale := range sales {
		serial, player := sale.result.Serial, sale.request.Player
		c.expect("G2 a drop sells each serial of its stock at most once", !serials[serial] && serial-final.FirstSerial < uint64(terms.StockCount), sale)
		serials[serial] = true
		playerCounts[player]++
		c.expect("G2 a drop's player limit holds", playerCounts[player] <= terms.PlayerLimit, sale)
		c.moveAmounts("", player, &sunreachv1.Amount{Asset: terms.Item, Quantity: 1, Serial: serial})
		c.moveAmounts(player, "", newAmount("gold", terms.Price))
	}
	for _, decided := range c.byTarget[final.DropId] {
		c.expect("G1 an acknowledged drop exists", decided.getCode() != "drop_not_found", decided)
		if decided.getCode() != "sold_out" || final.State == "cancelled" {
			continue
		}
		claimCount := 0
		for _, other := range c.byTarget[final.DropId] {
			if other.start < decided.end && other.write != decided.write && (other.result.Outcome == outcomeOK || other.getCode() == "sold_out" && !other.result.RejectedByFact) {
				claimCount++
			}
		}
		c.expect("G2 sold_out follows enough claims, and every copy sells", min(claimCount, len(sales)) >= int(terms.StockCount), decided, claimCount, len(sales), terms)
	}
	for index, id := range final.AuctionListingIds {
		item := &sunreachv1.Amount{Asset: terms.Item, Quantity: 1, Serial: final.FirstSerial + uint64(terms.StockCount) + uint64(index)}
		listings[id] = &listingModel{
			CreateListing: &sunreachv1.CreateListing{Item: item, Auction: terms.Auction}, id: id, endsAt: final.Terms.OpensAt + 1000*int64(terms.AuctionDurationMs),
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
