package drop

import (
	"cmp"
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/escrow"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// firstComeSale sells the fixed-price copies of the drops that are not draws.
type firstComeSale struct {
	*admission
	sales *SaleBook
	// changed has the drops whose own bucket has changed in the current entry.
	changed []*Drop
}

// reserveBuy ends nearly all requests of a drop, without a hold or a message.
func (f *firstComeSale) reserveBuy(request *command.Command, buyer *holdings.Player) command.Result {
	target, result := f.findOpenDrop(request.Target, false)
	if result = f.deadlines.checkBuyDate(target, request, result); result.Code != 0 {
		return result
	}
	receivedAt := min(request.ReceivedAt, f.Clock.Now)
	if target.IsOfVersion1() {
		receivedAt = 0
	}
	if result := f.checkBuyer(target, request, buyer); result.Code != 0 {
		return result
	}
	if result := f.checkStock(target, cmp.Or(receivedAt, f.Clock.Now)); result.Code != 0 {
		if result.Code == command.CodeSoldOut {
			f.countRequest(target)
		}
		return result
	}
	decider := target.getBucketShard(f.Layout, f.Shard)
	if result := f.Holds.CheckDecider(decider, request.Target); result.Code != 0 {
		return result
	}
	f.countRequest(target)
	if target.IsOfVersion1() && !f.Superseded.IgnoresBuyDatesAtOpening {
		receivedAt = f.Clock.Now // The bucket of such a drop uses the date only for isRejectedByClockLag.
	}
	isLowerBound := request.IsDatedByOtherCell && !f.Superseded.RefusesUncertainBuyDates
	result = f.Holds.SendRequest(request, buyer, decider, encodeBuyDate(receivedAt, isLowerBound))
	f.ChangeClaimCount(buyer, request.Target, 1)
	return result
}

// checkStock ends a request that the bucket is known to have no copy for.
func (f *firstComeSale) checkStock(target *Drop, receivedAt hlc.Timestamp) command.Result {
	switch regions := target.hint.stockRegions; {
	case receivedAt < target.hint.cutoff:
	case target.hint.isSoldOut || target.Terms.StockCount == 0:
		return command.Result{Code: command.CodeSoldOut, IsFromFact: true}
	case target.hint.isStockStalled:
		return command.NewResult(command.CodeUnavailable)
	case regions != 0 && regions&^f.Unreachable == 0 && !regions.Contains(f.Shard.Region()):
		return command.Result{Code: command.CodeRegionUnreachable, Region: topology.RegionID(bits.TrailingZeros16(uint16(regions)))}
	}
	return command.Passed
}

func (f *firstComeSale) decideBuy(request *message.Request) command.Result {
	target, queued := f.Find(request.Target), newQueuedRequest(request, f.Clock.Now)
	date, isLowerBound := decodeBuyDate(request.Arguments)
	// The date is at most the time of the buyer's shard. A bucket cannot refuse, because that shard records any result as final.
	if result := f.checkDropOpen(target); result.Code != 0 && !f.isRejectedByClockLag(result, date) {
		return result
	}
	if isLowerBound {
		// Its true date is unknown, so it counts from now, and passes no request that has arrived.
		queued.receivedAt = max(date, f.Clock.Now, target.queue.getLastArrival())
	}
	// An early bucket waits, so that the sale is not dated before the opening.
	queued.servedFrom = max(queued.servedFrom, min(target.Terms.OpensAt, f.LatestTime))
	// A copy that passes through on its way to other waiters does not reopen the bucket.
	isSoldOut := target.sentHint.isSoldOut || target.wasSoldOut || target.Stock.IsSoldOut()
	if isSoldOut && queued.receivedAt >= target.queue.getLastArrival() {
		return command.NewResult(command.CodeSoldOut)
	}
	f.Holdings.MoveAll(holdings.InMessage(request.Player), target.getWaitlistPosition(request.Player), request.Amounts, nil)
	switch {
	case target.IsOfVersion1():
		target.Stock.Admit(queued.Waiter)
	case isSoldOut:
		f.answerWaiter(target, target.queue.popLast(), command.NewResult(command.CodeSoldOut))
		target.queue.insertRequest(queued)
	default:
		target.Stock.Admit(escrow.Waiter{})
		target.queue.insertRequest(queued)
	}
	target.hasUnsentReport = target.hasUnsentReport || !isSoldOut
	f.serveWaitlist(target)
	return command.Passed
}

// serveWaitlist follows every change that can affect the own bucket.
func (f *firstComeSale) serveWaitlist(target *Drop) {
	if target.ownBucket == escrow.NoBucket {
		return
	}
	f.markBucketChanged(target)
	isCancelled, queue := target.Phase == PhaseCancelled, &target.queue
	for !isCancelled {
		waiter, serial, isSold := target.Stock.PopSale()
		if !isSold {
			break
		}
		if target.hasUnsentReport = true; target.IsOfVersion1() {
			f.answerWaiter(target, waiter, command.NewGoodsResult(f.getUnusedSerial(target, serial), target.Price))
		} else {
			queue.serials = append(queue.serials, serial)
		}
	}
	// A copy that has been reported as sold is delivered, also after a cancellation.
	for len(queue.serials) > 0 && (isCancelled || queue.getNextSaleTime() <= f.Clock.Now) {
		waiter, serial := queue.popSale()
		f.answerWaiter(target, waiter, command.NewGoodsResult(f.getUnusedSerial(target, serial), target.Price))
	}
	rejection := command.NewResult(command.CodeSoldOut)
	if isCancelled {
		rejection.Code = command.CodeDropClosed
	}
	for _, waiter := range target.Stock.PopLosers(isCancelled) {
		if target.hasUnsentReport = true; !target.IsOfVersion1() {
			waiter = queue.popLast()
		}
		f.answerWaiter(target, waiter, rejection)
	}
	target.wasSoldOut = target.wasSoldOut || !f.Superseded.ReopensSoldOutBuckets && target.Stock.IsSoldOut()
}

// answerWaiter returns the payment of a waiter who has left the waitlist, with result.
func (f *firstComeSale) answerWaiter(target *Drop, waiter escrow.Waiter, result command.Result) {
	payment := [1]command.Amount{{Asset: target.Currency, Quantity: target.Price}}
	f.Holdings.Move(target.getWaitlistPosition(waiter.Player), holdings.InMessage(waiter.Player), &payment[0], nil)
	f.Messages.SendSettlement(&message.Settlement{Player: waiter.Player, HoldID: waiter.HoldID, Refund: payment[:], Result: result})
}

func (f *firstComeSale) settleBuy(hold *holds.Hold, settlement *message.Settlement) {
	buyer := f.Holds.BeginSettlement(hold)
	if settlement.Result.Code == command.CodeOK {
		f.sales.DeliverCopy(buyer, hold.Value.Target, settlement)
	} else {
		f.ChangeClaimCount(buyer, hold.Value.Target, -1)
	}
	f.Holds.ReleaseHold(hold, buyer, settlement)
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
