package drop

import (
	"cmp"
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/escrow"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// reasonDrop is the ledger reason of a copy's mint and of its price's sink.
var reasonDrop = []byte("drop")

func (s *Set) checkDropOpen(target *Drop) command.Result {
	switch {
	case target.Phase >= PhaseClosed:
		return command.NewResult(command.CodeDropClosed)
	case target.Phase == PhasePaused:
		return command.NewResult(command.CodeDropPaused)
	case s.Clock.Now < target.Terms.OpensAt:
		return command.Result{Code: command.CodeDropNotOpen, Value: int64(target.Terms.OpensAt)}
	}
	return command.Passed
}

// checkOpenForPlayer is checkDropOpen on the player's shard. It refuses, which leaves the key unused, if the opening may have passed.
func (s *Set) checkOpenForPlayer(target *Drop) command.Result {
	result := s.checkDropOpen(target)
	if result.Code == command.CodeDropNotOpen && target.Terms.OpensAt <= s.LatestTime {
		return command.NewResult(command.CodeUnavailable)
	}
	return result
}

// isRejectedByClockLag reports whether result is drop_not_open although the buy's receivedAt is not before the opening.
// The node that dated the buy had measured its time, which this shard's leader may not have.
func (s *Set) isRejectedByClockLag(result command.Result, receivedAt hlc.Timestamp) bool {
	return result.Code == command.CodeDropNotOpen && s.Version >= format.Version3 && receivedAt >= hlc.Timestamp(result.Value)
}

// HasAuction implements market.Drops.
func (s *Set) HasAuction(listingID uint64) bool { return s.byListingID[listingID] != nil }

// CheckOpen implements market.Drops.
func (s *Set) CheckOpen(listingID uint64) command.Result {
	return s.checkDropOpen(s.byListingID[listingID])
}

// CountBid implements market.Drops.
func (s *Set) CountBid(listingID uint64) { s.countRequest(s.byListingID[listingID]) }

// IsPaused implements market.Drops.
func (s *Set) IsPaused(listingID uint64) bool { return s.byListingID[listingID].Phase == PhasePaused }

// GetOpensAt implements market.Drops.
func (s *Set) GetOpensAt(listingID uint64) hlc.Timestamp {
	return s.byListingID[listingID].Terms.OpensAt
}

// CheckBid implements market.Drops.
func (s *Set) CheckBid(listingID uint64, bidder *holdings.Player) command.Result {
	target := s.byListingID[listingID]
	if target == nil || !s.IsAnnounced(target) {
		return s.RejectUnknown(listingID, command.CodeListingNotFound)
	}
	result := s.checkOpenForPlayer(target)
	if result.Code == 0 {
		result = s.checkEligibility(target, bidder)
	}
	if result.Code == 0 && s.Holdings.GetCount(bidder, listingID) == 0 {
		result = s.checkPlayerLimit(target, bidder)
	}
	return result
}

// findOpenDrop returns the drop of a purchase or an entry, or the rejection.
func (s *Set) findOpenDrop(id uint64, needsDraw bool) (*Drop, command.Result) {
	switch target := s.byID[id]; {
	case target == nil || !s.IsAnnounced(target):
		return nil, s.RejectUnknown(id, command.CodeDropNotFound)
	case target.Options.IsDraw() != needsDraw:
		return nil, command.NewResult(command.CodeWrongDropMode)
	default:
		return target, s.checkOpenForPlayer(target)
	}
}

// checkBuyer sets request.Debits to the price, and passes if buyer may claim a copy.
func (s *Set) checkBuyer(target *Drop, request *command.Command, buyer *holdings.Player) command.Result {
	if result := s.checkEligibility(target, buyer); result.Code != 0 {
		return result
	}
	if result := s.Holdings.CheckPayment(request, buyer, target.Currency, target.Price); result.Code != 0 {
		return result
	}
	return s.checkPlayerLimit(target, buyer)
}

// reserveBuy ends nearly all requests of a drop, without a hold or a message.
func (s *Set) reserveBuy(request *command.Command, buyer *holdings.Player) command.Result {
	target, result := s.findOpenDrop(request.Target, false)
	if !request.IsDatedByOtherCell && s.isRejectedByClockLag(result, request.ReceivedAt) {
		return command.NewResult(command.CodeUnavailable)
	}
	if result.Code != 0 {
		return result
	}
	receivedAt := min(request.ReceivedAt, s.Clock.Now)
	if target.IsOfVersion1() {
		receivedAt = 0
	}
	// A slow path must not turn a request from before a scheduled opening into the first one.
	if opensAt := target.Terms.OpensAt; receivedAt != 0 && receivedAt < opensAt && opensAt > target.createdAt {
		if request.IsDatedByOtherCell {
			return command.NewDateCheckResult(s.Clock.Now, opensAt)
		}
		return command.Result{Code: command.CodeDropNotOpen, Value: int64(opensAt)}
	}
	if result := s.checkBuyer(target, request, buyer); result.Code != 0 {
		return result
	}
	if result := s.checkStock(target, cmp.Or(receivedAt, s.Clock.Now)); result.Code != 0 {
		if result.Code == command.CodeSoldOut {
			s.countRequest(target)
		}
		return result
	}
	decider := target.getBucketShard(s.Layout, s.Shard)
	if result := s.Holds.CheckDecider(decider, request.Target); result.Code != 0 {
		return result
	}
	s.countRequest(target)
	if target.IsOfVersion1() && s.Version >= format.Version3 {
		receivedAt = s.Clock.Now // The bucket of such a drop uses the date only for isRejectedByClockLag.
	}
	result = s.Holds.SendRequest(request, buyer, decider, message.Arguments{Signed: int64(receivedAt)})
	s.ChangeClaimCount(buyer, request.Target, 1)
	return result
}

// checkStock ends a request that the bucket is known to have no copy for.
func (s *Set) checkStock(target *Drop, receivedAt hlc.Timestamp) command.Result {
	switch regions := target.hint.stockRegions; {
	case receivedAt < target.hint.cutoff:
	case target.hint.isSoldOut || target.Terms.StockCount == 0:
		return command.Result{Code: command.CodeSoldOut, IsFromFact: true}
	case regions != 0 && regions&^s.Unreachable == 0 && !regions.Contains(s.Shard.Region()):
		return command.Result{Code: command.CodeRegionUnreachable, Region: topology.RegionID(bits.TrailingZeros16(uint16(regions)))}
	}
	return command.Passed
}

func (s *Set) decideBuy(request *message.Request) command.Result {
	target, queued := s.byID[request.Target], newQueuedRequest(request, s.Clock.Now)
	// The date is at most the time of the buyer's shard. A bucket cannot refuse, because that shard records any result as final.
	if result := s.checkDropOpen(target); result.Code != 0 && !s.isRejectedByClockLag(result, hlc.Timestamp(request.Arguments.Signed)) {
		return result
	}
	// An early bucket waits, so that the sale is not dated before the opening.
	queued.servedFrom = max(queued.servedFrom, min(target.Terms.OpensAt, s.LatestTime))
	// A copy that passes through on its way to other waiters does not reopen the bucket.
	isSoldOut := target.sentHint.isSoldOut || target.wasSoldOut || target.Stock.IsSoldOut()
	if isSoldOut && queued.receivedAt >= target.queue.getLastArrival() {
		return command.NewResult(command.CodeSoldOut)
	}
	s.Holdings.MoveAll(holdings.InMessage(request.Player), target.getWaitlistPosition(request.Player), request.Amounts, nil)
	switch {
	case target.IsOfVersion1():
		target.Stock.Admit(queued.Waiter)
	case isSoldOut:
		s.answerWaiter(target, target.queue.popLast(), command.NewResult(command.CodeSoldOut))
		target.queue.insertRequest(queued)
	default:
		target.Stock.Admit(escrow.Waiter{})
		target.queue.insertRequest(queued)
	}
	target.hasUnsentReport = target.hasUnsentReport || !isSoldOut
	s.serveWaitlist(target)
	return command.Passed
}

// serveWaitlist follows every change that can affect the own bucket.
func (s *Set) serveWaitlist(target *Drop) {
	if target.ownBucket == escrow.NoBucket {
		return
	}
	s.markBucketChanged(target)
	isCancelled, queue := target.Phase == PhaseCancelled, &target.queue
	for !isCancelled {
		waiter, serial, isSold := target.Stock.PopSale()
		if !isSold {
			break
		}
		if target.hasUnsentReport = true; target.IsOfVersion1() {
			s.answerWaiter(target, waiter, command.NewGoodsResult(s.getUnusedSerial(target, serial), target.Price))
		} else {
			queue.serials = append(queue.serials, serial)
		}
	}
	// A copy that has been reported as sold is delivered, also after a cancellation.
	for len(queue.serials) > 0 && (isCancelled || queue.getNextSaleTime() <= s.Clock.Now) {
		waiter, serial := queue.popSale()
		s.answerWaiter(target, waiter, command.NewGoodsResult(s.getUnusedSerial(target, serial), target.Price))
	}
	rejection := command.NewResult(command.CodeSoldOut)
	if isCancelled {
		rejection.Code = command.CodeDropClosed
	}
	for _, waiter := range target.Stock.PopLosers(isCancelled) {
		if target.hasUnsentReport = true; !target.IsOfVersion1() {
			waiter = queue.popLast()
		}
		s.answerWaiter(target, waiter, rejection)
	}
	target.wasSoldOut = target.wasSoldOut || s.Version >= format.Version3 && target.Stock.IsSoldOut()
}

// answerWaiter returns the payment of a waiter who has left the waitlist, with result.
func (s *Set) answerWaiter(target *Drop, waiter escrow.Waiter, result command.Result) {
	payment := [1]command.Amount{{Asset: target.Currency, Quantity: target.Price}}
	s.Holdings.Move(target.getWaitlistPosition(waiter.Player), holdings.InMessage(waiter.Player), &payment[0], nil)
	s.Messages.SendSettlement(&message.Settlement{Player: waiter.Player, HoldID: waiter.HoldID, Refund: payment[:], Result: result})
}

func (s *Set) settleBuy(hold *holds.Hold, settlement *message.Settlement) {
	buyer := s.Holds.BeginSettlement(hold)
	if settlement.Result.Code == command.CodeOK {
		s.DeliverCopy(buyer, hold.Value.Target, settlement)
	} else {
		s.ChangeClaimCount(buyer, hold.Value.Target, -1)
	}
	s.Holds.ReleaseHold(hold, buyer, settlement)
}

// DeliverCopy sinks the price out of the settlement's refund and mints the copy,
// on the buyer's shard, so that both are in the buyer's ledger.
func (s *Set) DeliverCopy(buyer *holdings.Player, target uint64, settlement *message.Settlement) {
	settlement.Refund[0].Quantity -= settlement.Result.GetPrice()
	s.sellCopy(buyer, target, holdings.InMessage(settlement.Player), settlement.Result.GetSerial(), settlement.Result.GetPrice())
	if parent := s.byListingID[target]; parent != nil && parent.IsOfVersion1() && s.Version >= format.Version3 {
		if settlement.Version < format.Version3 {
			s.sendAuctionReport(parent, reportOlderSale) // The copy was on its way during reportOlderAuctionEnds.
		}
		s.changeBidCount(parent, -1)
	}
}

// sellCopy sinks price out of payment, and mints a copy. target is the drop or its auction.
func (s *Set) sellCopy(buyer *holdings.Player, target uint64, payment holdings.Position, serial uint64, price int64) {
	parent := s.findByTarget(target)
	cause := holdings.Cause{Kind: ledger.KindSink, Reference: target, Reason: reasonDrop}
	s.Holdings.Move(payment, holdings.InSupply(buyer), &command.Amount{Asset: parent.Currency, Quantity: price}, &cause)
	cause.Kind = ledger.KindMint
	s.Holdings.Move(holdings.InSupply(buyer), holdings.InInventory(buyer), &command.Amount{Asset: parent.Terms.Item, Quantity: 1, Serial: serial}, &cause)
	sold := Sale{Account: buyer.Key, Price: price}
	if target != parent.findTargetOfSerial(s.Layout, serial) {
		sold.auctionID = target
	}
	s.recordSale(parent, serial, sold)
}

func (d *Drop) getWaitlistPosition(waiter topology.PlayerID) holdings.Position {
	return holdings.InEscrow(holdings.LocationWaitlist, waiter, d.ID)
}

func (d *Drop) getPayment(waiter topology.PlayerID) holdings.Holding {
	return holdings.NewHolding(d.getWaitlistPosition(waiter), command.Amount{Asset: d.Currency, Quantity: d.Price})
}

func (d *Drop) visitWaitlist(visit func(holdings.Holding)) {
	if d.IsOfVersion1() {
		for _, waiter := range d.Stock.ListWaiters() {
			visit(d.getPayment(waiter.Player))
		}
	}
	for _, queued := range d.queue.requests {
		visit(d.getPayment(queued.Player))
	}
}

// VisitEscrow implements module.EscrowHolder. Copies are not value until they are minted for their buyers.
func (s *Set) VisitEscrow(visit func(holdings.Holding)) {
	for _, known := range s.byID {
		known.visitWaitlist(visit)
	}
	for chunk := range s.entries.All {
		s.visitUnsettledEntries(chunk, func(parent *Drop, account uint64) { visit(s.getEntryPayment(parent, account)) })
	}
}
