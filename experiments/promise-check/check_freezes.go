package main

import (
	"cmp"
	"math"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// freeze bounds the time for which a player was frozen. The workload freezes each player at most once.
type freeze struct {
	// Some shard may apply the freeze from possibleStart to possibleEnd, and all do from certainStart to certainEnd.
	possibleStart, certainStart, certainEnd, possibleEnd int64
}

func (c *checker) collectFreezes() {
	for _, current := range c.writes {
		action := current.request.GetFreezePlayer()
		if action == nil {
			continue
		}
		confirmedAt := int64(math.MaxInt64)
		if result, end := current.getResult(); result.GetOutcome() == outcomeOK && len(result.UnconfirmedRegions) == 0 {
			confirmedAt = end
		}
		if player := current.request.Player; action.Frozen {
			c.freezes[player] = &freeze{current.start, confirmedAt, math.MaxInt64, math.MaxInt64}
		} else {
			c.freezes[player].certainEnd, c.freezes[player].possibleEnd = current.start, confirmedAt
		}
	}
}

// isFrozen reports whether every shard had one of players frozen from start to end.
func (c *checker) isFrozen(start, end int64, players ...string) bool {
	return slices.ContainsFunc(players, func(player string) bool {
		bounds := c.freezes[player]
		return bounds != nil && bounds.certainStart < start && end < bounds.certainEnd
	})
}

// mayBeFrozen reports whether some shard may have had one of players frozen between start and end.
func (c *checker) mayBeFrozen(start, end int64, players ...string) bool {
	return slices.ContainsFunc(players, func(player string) bool {
		bounds := c.freezes[player]
		return bounds != nil && bounds.possibleStart <= end && start <= bounds.possibleEnd
	})
}

// checkFrozenPlayers checks the requests that spend from the acting player's inventory.
func (c *checker) checkFrozenPlayers() {
	for _, decided := range c.decisions {
		request := decided.request
		if decided.getCode() == "player_frozen" {
			c.expect("G3 player_frozen is true", c.mayBeFrozen(decided.start, decided.end, request.Player), decided)
		}
		isSpending := cmp.Or(request.GetTransfer() != nil, request.GetSink() != nil, request.GetCreateListing() != nil, request.GetBuy() != nil,
			request.GetBid() != nil, request.GetBuyDrop() != nil, request.GetEnterDraw() != nil, request.GetOpenTrade() != nil,
			request.GetOfferTrade() != nil, request.GetConfirmTrade() != nil, request.GetDiscardDeliveries() != nil,
			request.GetCreateOrder() != nil, request.GetExchange() != nil)
		if isSpending && c.isFrozen(decided.start, decided.end, request.Player) {
			c.expect("G3 a frozen player spends nothing", decided.result.Outcome != outcomeOK, decided)
		}
	}
}

// checkFrozenEscrow checks the requests on a listing or trade of owner. otherParty is a trade's counterparty.
func (c *checker) checkFrozenEscrow(target uint64, owner, otherParty string) {
	for _, decided := range c.byTarget[target] {
		request := decided.request
		if decided.getCode() == "party_frozen" {
			c.expect("G3 party_frozen is true", c.mayBeFrozen(decided.start, decided.end, owner, otherParty), decided)
		}
		isSettling := request.GetBuy() != nil || request.GetBid() != nil || request.GetConfirmTrade() != nil
		if isSettling && c.isFrozen(decided.start, decided.end, owner) {
			c.expect("G3 nobody obtains a frozen player's escrow", decided.result.Outcome != outcomeOK, decided)
		}
	}
}

// isCancelledByFreeze decides a listing that reached its close. payer is the bidder who would win, if any.
// The final state decides only where the results allow both.
func (c *checker) isCancelledByFreeze(listing *listingModel, payer string) bool {
	start, end := listing.endsAt-clockSlack, listing.endsAt+clockSlack
	if !c.isVersion4(listing.final.ClosesAt - clockSlack) {
		start = min(start, listing.final.ClosesAt-clockSlack) // Cluster version 3 may settle a listing 10 s after it has judged it.
	}
	isCancelled := listing.final.State == sunreachv1.ListingState_LISTING_STATE_CANCELLED
	if c.isFrozen(start, end, listing.seller, payer) {
		c.expect("G5 a freeze cancels a listing at its close", isCancelled, listing.id, listing.seller, payer)
		return true
	}
	return isCancelled && c.mayBeFrozen(start, end, listing.seller, payer)
}
