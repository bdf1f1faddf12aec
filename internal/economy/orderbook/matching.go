package orderbook

import (
	"math"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// MaxMatchCount bounds the resting orders that one order is compared with.
const MaxMatchCount = 1000

// An order starts only while its entry has budget left, and then runs to its end.
// journal/order-book.md has the time that a whole budget takes.
const (
	entryWorkBudget = 16_384
	// Examining a resting order costs 1, and a fill or refund of one, with its message, changeCost.
	changeCost = 8
)

// match is what an incoming order can get from the book.
type match struct {
	quantity, price int64
	// reachesOwnOrder says that the order would have traded with its own player, whose orders it skips.
	reachesOwnOrder bool
	// isTruncated says that MaxMatchCount has ended the search.
	isTruncated bool
	// overflows says that the price of all of the order's fills, now and later, can exceed an int64.
	overflows bool
}

// findMatches collects the resting orders that fill incoming, by price and then time, in b.matches. Those that it
// passes because they are due or their players frozen go to b.obsolete. It changes no record.
func (b *Books) findMatches(incoming *bookOrder) (found match) {
	b.matches, b.obsolete = b.matches[:0], b.obsolete[:0]
	examinedCount, priceHeadroom := 0, math.MaxInt64-incoming.Quantity*incoming.UnitPrice
	b.visitLevels(incoming.Market, !incoming.IsSell, func(unitPrice int64, level *level) bool {
		if !incoming.acceptsPrice(unitPrice) {
			return false
		}
		for handle := level.first; handle != 0; {
			candidate := b.resting.GetRow(handle)
			resting := &candidate.Value
			if handle = resting.next; b.OpenClock.IsDue(resting.deadline) || b.Holdings.CheckRelease(resting.player).Code != 0 {
				if b.obsolete = append(b.obsolete, candidate); len(b.obsolete) == MaxMatchCount {
					return false
				}
				continue
			}
			if found.isTruncated = examinedCount == MaxMatchCount; found.isTruncated {
				return false
			}
			if examinedCount++; resting.player == incoming.player {
				found.reachesOwnOrder = true
				continue
			}
			quantity := min(resting.remaining, incoming.Quantity-found.quantity)
			if incoming.IsSell { // A buyer pays at most its escrow.
				priceHeadroom -= quantity * (unitPrice - incoming.UnitPrice)
			}
			b.matches, found.overflows = append(b.matches, candidate), priceHeadroom < 0
			if found.quantity, found.price = found.quantity+quantity, found.price+quantity*unitPrice; found.quantity == incoming.Quantity || found.overflows {
				return false
			}
		}
		return true
	})
	b.workBudget -= examinedCount
	return found
}

// checkMatch passes if incoming may take found.
func checkMatch(incoming *bookOrder, found match) command.Result {
	switch {
	case found.overflows:
		return command.NewResult(command.CodeAmountOverflow)
	case found.quantity == incoming.Quantity:
	case incoming.DurationMilliseconds > 0 && found.reachesOwnOrder && (!found.isTruncated || found.quantity == 0):
		return command.NewResult(command.CodeSelfTrade) // Its remainder would cross the book, or it has met only its player's orders.
	case incoming.IsAllOrNone, incoming.DurationMilliseconds == 0 && found.quantity == 0:
		return command.Result{Code: command.CodeInsufficientQuantity, Value: found.quantity}
	}
	return command.Passed
}

// checkRestrictions applies what may have begun since the order left its player's shard.
func (b *Books) checkRestrictions(incoming *bookOrder) command.Result {
	if b.hooks.IsRequestBlocked(command.OperationCreateOrder) {
		return command.NewResult(command.CodeFeatureDisabled)
	}
	if result := incoming.checkTradable(b.Holdings); result.Code != 0 {
		return result
	}
	return b.Holdings.CheckRelease(incoming.player)
}

// executeOrder decides an order whose escrow is in the current message, and sends the settlement of its hold.
// It returns false, and uses up the entry's budget, if it must first remove more obsolete orders.
func (b *Books) executeOrder(incoming *bookOrder, holdID uint64) (isDecided bool) {
	b.workBudget--
	var found match
	rejection := b.checkRestrictions(incoming)
	if rejection.Code == 0 {
		found = b.findMatches(incoming)
		for _, obsolete := range b.obsolete {
			b.RunWithReference(nil, func() { b.closeResting(obsolete) })
		}
		if b.workBudget -= changeCost * len(b.obsolete); len(b.obsolete) == MaxMatchCount {
			b.workBudget = 0
			return false
		}
		rejection = checkMatch(incoming, found)
	}
	refund, income := [...]command.Amount{incoming.GetEscrow(incoming.Quantity)}, [...]command.Amount{incoming.getIncome(found.quantity, found.price)}
	settlement := message.Settlement{Player: incoming.player, HoldID: holdID, Result: rejection}
	if rejection.Code == 0 {
		b.fillMatches(incoming, found.quantity)
		refund[0].Quantity -= incoming.getOutlay(found.quantity, found.price).Quantity
		remaining := incoming.Quantity - found.quantity
		isResting := remaining > 0 && incoming.DurationMilliseconds > 0 && !found.isTruncated
		if isResting {
			b.addResting(incoming, remaining)
			refund[0].Quantity -= incoming.GetEscrow(remaining).Quantity
		}
		if settlement.Result = command.NewOrderResult(incoming.id, found.quantity, found.price, isResting); found.quantity > 0 {
			settlement.Goods = income[:]
		}
	}
	if refund[0].Quantity > 0 {
		settlement.Refund = refund[:]
	}
	b.Messages.SendSettlement(&settlement)
	return true
}

// fillMatches takes quantity units from b.matches, each at its own price, and pays their players from the current message.
func (b *Books) fillMatches(incoming *bookOrder, quantity int64) {
	for _, target := range b.matches {
		resting := target.Value.bookOrder
		filledQuantity := min(quantity, target.Value.remaining)
		quantity -= filledQuantity
		b.takeUnits(target, filledQuantity, incoming.player)
		income := [...]command.Amount{resting.getIncome(filledQuantity, filledQuantity*resting.UnitPrice)}
		b.Messages.SendCredit(outbox.LaneMarket, &message.Credit{
			LedgerKind: ledger.KindFilled, Recipient: resting.player, Counterparty: incoming.player, TradeID: resting.id, Amounts: income[:],
			Kind: message.CreditOrder, Details: []byte{byte(StateOpen)},
		})
		b.hooks.RecordSale(resting.Market, filledQuantity, filledQuantity*resting.UnitPrice)
	}
	b.workBudget -= changeCost * len(b.matches)
}
