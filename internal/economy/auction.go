package economy

import (
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// pausedAuctionExtension is how far the close of a paused drop's auction moves
// each time that it is reached.
const pausedAuctionExtension = time.Minute

func (s *State) executeBid(request *command.Command, bidder *playerRow) command.Result {
	if result := s.checkPayment(request, bidder, request.Currency, request.Price); result.Code != 0 {
		return result
	}
	if IsDropAuctionID(request.Target) {
		if result := s.checkDropBid(request.Target, bidder); result.Code != 0 {
			return result
		}
	}
	if result := s.checkListingDecider(request); result.Code != 0 {
		return result
	}
	result := s.sendRequest(request, bidder, topology.GetObjectShard(request.Target), 0, 0)
	s.changeDropCount(bidder, request.Target, 1)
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

func (s *State) decideBid(request *message) command.Result {
	target, result := s.findListingForRequest(request)
	if target == nil {
		return result
	}
	if target.value.DropID != 0 {
		if result := s.checkDropOpen(s.drops.byID[target.value.DropID]); result.Code != 0 {
			return result
		}
	}
	amount := request.amounts[0].Quantity
	if minimum := target.value.getMinimumBid(); uint64(amount) < minimum {
		return command.Result{Code: command.CodeBidTooLow, Value: int64(min(minimum, math.MaxInt64))}
	}

	value := s.listings.edit(target)
	isBuyout := value.Auction.BuyoutPrice > 0 && amount >= value.Auction.BuyoutPrice
	s.refundHighestBid(value, ledger.KindOutbid, 0)
	value.HighestBid, value.HighestBidder, value.bidHoldID = amount, request.player, request.holdID
	if s.version >= format.Version2 {
		value.bidSource = uint64(request.source) + 1
	}
	if isBuyout {
		value.HighestBid = value.Auction.BuyoutPrice
		s.settleSale(target, sale{request.player, request.holdID, value.Quantity, value.HighestBid, amount})
		return passed
	}
	s.recordListingEvent(value, listingEvent{s.clock.Now, request.player, value.Quantity, amount, false})
	if extended := min(addMilliseconds(s.clock.Now, value.Auction.ExtensionMilliseconds), value.latestClosesAt); extended > value.ClosesAt {
		s.setListingDeadline(value, extended)
	}
	s.publishListing(value, nil)
	s.sendSettlement(&message{player: request.player, holdID: request.holdID, result: succeeded, argument: value.getMinimumBid()})
	return passed
}

// refundHighestBid returns the highest bid, if any, in full. floor is a fact
// for the bidder's shard, or zero.
func (s *State) refundHighestBid(value *listing, kind ledger.Kind, floor uint64) {
	if value.HighestBid > 0 {
		refund := [1]command.Amount{{Asset: value.Currency, Quantity: value.HighestBid}}
		s.sendSettlement(&message{player: value.HighestBidder, holdID: value.bidHoldID, ledgerKind: kind, amounts: refund[:], argument: floor})
	}
}

// expireListing handles a listing whose closing time has come.
func (s *State) expireListing(target *listingRow) {
	value := s.listings.edit(target)
	switch {
	case value.DropID != 0 && s.drops.byID[value.DropID].phase == dropPaused:
		s.scheduleListing(value, s.clock.Now.Add(pausedAuctionExtension))
		s.publishListing(value, nil)
	case value.HighestBid > 0 && value.HighestBid >= value.Auction.ReservePrice:
		s.settleSale(target, sale{value.HighestBidder, value.bidHoldID, value.Quantity, value.HighestBid, value.HighestBid})
	default:
		s.endUnsoldListing(target, ListingExpired, false)
	}
}
