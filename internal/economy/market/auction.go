package market

import (
	"math"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

func (l *Listings) reserveBid(request *command.Command, bidder *holdings.Player) command.Result {
	raised, result := l.checkBidPayment(request, bidder)
	if result.Code != 0 {
		return result
	}
	if !objectid.IsDropAuction(request.Target) {
		return l.sendListingRequest(request, bidder, raised.encode())
	}
	if result := l.Drops.CheckBid(request.Target, bidder); result.Code != 0 {
		return result
	}
	result = l.sendListingRequest(request, bidder, raised.encode())
	if result.Code.Outcome() != command.OutcomeRefused {
		l.Drops.CountBid(request.Target)
	}
	if result.Code == command.CodePending && request.Debits[0].Quantity > 0 { // A bid without funds cannot win.
		l.Drops.ChangeClaimCount(bidder, request.Target, 1)
	}
	return result
}

// getMinimumBid returns the least acceptable bid, which never decreases. It
// exceeds every int64 if no higher bid can be represented.
func (l *Listing) getMinimumBid() uint64 {
	minimum := uint64(l.Auction.StartingBid)
	if l.HighestBid > 0 {
		minimum = uint64(l.HighestBid) + uint64(l.Auction.MinIncrement)
	}
	if l.Auction.BuyoutPrice > 0 {
		minimum = min(minimum, uint64(l.Auction.BuyoutPrice))
	}
	return minimum
}

func (l *Listings) decideBid(request *message.Request) command.Result {
	target, result := l.findListingForRequest(request, true)
	if target == nil {
		return result
	}
	if target.Value.DropID != 0 {
		if result := l.Drops.CheckOpen(target.Key); result.Code != 0 {
			return result
		}
		if l.rules.isBidDeferred(&target.Value) {
			return command.NewResult(command.CodeDropPaused)
		}
	}
	amount := getBidAmount(request)
	if minimum := target.Value.getMinimumBid(); uint64(amount) < minimum {
		l.Messages.SendSettlement(&message.Settlement{
			Player: request.Player, HoldID: request.HoldID, Refund: request.Amounts, MinOpenDuration: l.getMinOpenDuration(&target.Value),
			Result: command.Result{Code: command.CodeBidTooLow, Value: int64(min(minimum, math.MaxInt64))},
		})
		return command.Passed
	}
	if result := l.takeRaisedBid(target, request); result.Code != 0 {
		return result
	}

	value := l.rows.Edit(target)
	l.refundHighestBid(value, ledger.KindOutbid, 0)
	value.HighestBid, value.HighestBidder, value.bidHoldID = amount, request.Player, request.HoldID
	if !l.Superseded.OmitsBidSource {
		value.bidSource = uint64(request.Source) + 1
	}
	if value.Auction.BuyoutPrice > 0 && amount >= value.Auction.BuyoutPrice {
		value.HighestBid = value.Auction.BuyoutPrice
		l.completeSale(target, newRequestSale(request, value.Quantity, value.HighestBid))
		return command.Passed
	}
	l.Holdings.Move(holdings.InMessage(request.Player), value.getBidPosition(), &request.Amounts[0], nil)
	l.recordEvent(value, Event{l.Clock.Now, request.Player, value.Quantity, amount, false})
	l.rules.extendForBid(value)
	l.publishListing(value, nil)
	l.Messages.SendSettlement(&message.Settlement{
		Player: request.Player, HoldID: request.HoldID, Result: command.Succeeded, BidFloor: value.getMinimumBid(), MinOpenDuration: l.getMinOpenDuration(value),
	})
	return command.Passed
}

func (l *Listings) settleBid(hold *holds.Hold, settlement *message.Settlement) {
	if l.facts.learnFromSettlement(hold, settlement); hold.Value.IsSharing() {
		l.Holds.SettleSharedRequest(hold, func(shared *holds.Hold) { l.settleBidHold(shared, settlement) })
	} else {
		l.settleBidHold(hold, settlement)
	}
}

// settleBidHold gets two settlements of an accepted bid, in order: its acceptance,
// which keeps the hold, and later its refund or its goods.
func (l *Listings) settleBidHold(hold *holds.Hold, settlement *message.Settlement) {
	bidder, listingID := l.Holds.BeginSettlement(hold), hold.Value.Target
	l.mergeRaisedBid(hold, bidder, settlement)
	switch hasWon, isDropAuction := settlement.Result.GetPrice() > 0, objectid.IsDropAuction(listingID); {
	case hasWon && isDropAuction:
		l.Drops.DeliverCopy(bidder, listingID, settlement)
	case hasWon:
		l.deliverGoods(bidder, listingID, settlement, ledger.KindWon)
	case hold.Value.IsPending && settlement.Result.Code == command.CodeOK:
		l.Holds.KeepLeadingBid(hold, bidder, settlement)
		return
	case isDropAuction && hold.Value.Quantity > 0:
		l.Drops.ChangeClaimCount(bidder, listingID, -1)
	}
	l.Holds.ReleaseHold(hold, bidder, settlement)
}

// refundHighestBid returns the highest bid, if any, in full. floor is a fact
// for the bidder's shard, or zero.
func (l *Listings) refundHighestBid(value *record, kind ledger.Kind, floor uint64) {
	if value.HighestBid > 0 {
		refund := [1]command.Amount{value.getFunds(value.HighestBid)}
		l.Holdings.Move(value.getBidPosition(), holdings.InMessage(value.HighestBidder), &refund[0], nil)
		l.Messages.SendSettlement(&message.Settlement{Player: value.HighestBidder, HoldID: value.bidHoldID, RefundKind: kind, Refund: refund[:], BidFloor: floor})
	}
}

func (l *Listings) endDueListing(target *Row) {
	switch value := l.rows.Edit(target); {
	case l.isCloseRestricted(value):
		l.endUnsoldListing(target, StateCancelled, true)
	case value.hasWinningBid():
		l.completeSale(target, &sale{value.HighestBidder, value.bidHoldID, value.Quantity, value.HighestBid, value.HighestBid, value.getBidPosition()})
	default:
		l.endUnsoldListing(target, StateExpired, false)
	}
}
