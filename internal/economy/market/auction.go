package market

import (
	"cmp"
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// pausedAuctionExtension is how far the close of a paused drop's auction moves
// each time that it is reached, in format.Version1.
const pausedAuctionExtension = time.Minute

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
	if result.Code == command.CodePending {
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
		if closesAt := target.Value.ClosesAt; l.Clock.Now >= closesAt && l.Drops.IsCloseDeferred(target.Key, closesAt) {
			return command.NewResult(command.CodeDropPaused)
		}
	}
	amount := getBidAmount(request)
	if minimum := target.Value.getMinimumBid(); uint64(amount) < minimum {
		return command.Result{Code: command.CodeBidTooLow, Value: int64(min(minimum, math.MaxInt64))}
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
	if extended := min(apply.AddMilliseconds(l.Clock.Now, value.Auction.ExtensionMilliseconds), value.latestClosesAt); extended > value.ClosesAt {
		l.setDeadline(value, extended)
	}
	l.publishListing(value, nil)
	l.Messages.SendSettlement(&message.Settlement{Player: request.Player, HoldID: request.HoldID, Result: command.Succeeded, BidFloor: value.getMinimumBid()})
	return command.Passed
}

// settleBid gets two settlements of an accepted bid, in order: its acceptance,
// which keeps the hold, and later its refund or its goods.
func (l *Listings) settleBid(hold *holds.Hold, settlement *message.Settlement) {
	bidder, listingID := l.Holds.BeginSettlement(hold), hold.Value.Target
	l.facts.learnFromSettlement(listingID, settlement)
	l.mergeRaisedBid(hold, bidder, settlement)
	switch hasWon, isDropAuction := settlement.Result.GetPrice() > 0, objectid.IsDropAuction(listingID); {
	case hasWon && isDropAuction:
		l.Drops.DeliverCopy(bidder, listingID, settlement)
	case hasWon:
		l.deliverGoods(bidder, listingID, settlement, ledger.KindWon)
	case hold.Value.IsPending && settlement.Result.Code == command.CodeOK:
		l.Holds.KeepLeadingBid(hold, bidder, settlement)
		return
	case isDropAuction:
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

// expireListing handles a listing whose closing time has come.
func (l *Listings) expireListing(target *Row) {
	if target.Value.DropID != 0 && l.Drops.IsPaused(target.Key) {
		l.scheduleListing(l.rows.Edit(target), l.Clock.Now.Add(pausedAuctionExtension))
		l.publishListing(&target.Value, nil)
	} else {
		l.endDueListing(target)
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

// OpenDropAuction opens the auction of a drop's copy. terms has its ID, DropID, goods, Currency and Auction.
func (l *Listings) OpenDropAuction(terms *Listing, closesAt hlc.Timestamp) {
	created := l.rows.Insert(terms.ID)
	created.Value.Listing = *terms
	l.openListing(&created.Value, closesAt)
}

// AnnounceDropAuction publishes an auction that has been hidden, if it is open.
func (l *Listings) AnnounceDropAuction(id uint64) {
	if target := l.rows.Find(id); target != nil {
		l.publishListing(l.rows.Edit(target), nil)
	}
}

// HideDropAuction removes an open auction from the search indexes, which treat any image that is not open as a removal.
func (l *Listings) HideDropAuction(id uint64) {
	if target := l.rows.Find(id); target != nil {
		removal := Image{Listing: target.Value.Listing}
		removal.State = StateCancelled
		l.Changes = append(l.Changes, removal)
	}
}

// RescheduleDropAuction moves the close of an auction, if it is open. A bidder has
// relied on the close, so an auction with a bid never closes earlier.
// The end of a current pause adds the time since countedUntil to closesAt.
func (l *Listings) RescheduleDropAuction(id uint64, closesAt, countedUntil hlc.Timestamp) {
	if target := l.rows.Find(id); target != nil && (l.Version < format.Version2 || target.Value.HighestBid == 0 || closesAt > target.Value.ClosesAt) {
		value := l.rows.Edit(target)
		if l.Version >= format.Version3 && value.block.pausedAt != 0 {
			value.block.pausedAt = countedUntil
		}
		l.scheduleListing(value, closesAt)
		l.publishListing(value, nil)
	}
}

// IsOpenAndDueBy reports whether id is an open listing whose closing time is at most deadline.
func (l *Listings) IsOpenAndDueBy(id uint64, deadline hlc.Timestamp) bool {
	target := l.rows.Find(id)
	return target != nil && target.Value.ClosesAt <= deadline
}

// ExtendAuction adds missed blocked time to an open auction. One that was due before that time stays due.
func (l *Listings) ExtendAuction(id uint64, duration hlc.Timestamp) {
	if target := l.rows.Find(id); target != nil {
		l.addBlockedTime(target)
		value := l.rows.Edit(target)
		l.extendDeadline(value, duration)
		l.publishListing(value, nil)
	}
}

// GetRemainingDuration returns the time that auction id has left, which is negative if it is overdue, and whether its close is deferred.
// It is zero for an auction that has ended.
func (l *Listings) GetRemainingDuration(id uint64) (remaining hlc.Timestamp, isDeferred bool) {
	target := l.rows.Find(id)
	if target == nil {
		return 0, false
	}
	value := &target.Value
	return value.ClosesAt - cmp.Or(value.block.pausedAt, l.Clock.Now), l.isCloseDeferred(value, value.ClosesAt)
}

// CloseDropAuction ends an auction as its closing time does, if it is open, even if its drop is paused.
func (l *Listings) CloseDropAuction(id uint64) {
	if target := l.rows.Find(id); target != nil {
		caller := l.Caller
		l.Caller = nil // The ledger has no caller for the effect of a timer.
		l.endDueListing(target)
		l.Caller = caller
	}
}

// RenewDropAuctionSerial gives the copy of an open auction a serial that has never been issued.
func (l *Listings) RenewDropAuctionSerial(id uint64) {
	if target := l.rows.Find(id); target != nil {
		l.rows.Edit(target).Serial = l.IDs.AllocateIDs(objectid.Serial, 1)
		l.publishListing(&target.Value, nil)
	}
}

// CancelDropAuction ends an auction without a sale, if it is open.
func (l *Listings) CancelDropAuction(id uint64) {
	if target := l.rows.Find(id); target != nil {
		l.endUnsoldListing(target, StateCancelled, true)
	}
}
