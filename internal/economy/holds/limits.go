package holds

import (
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// A lowered limit takes nothing from a player, and a rejection has no effect. So from format.Version3 the refund
// of a pending request may fill an inventory above its limits again, up to what it had before the request.

// The tags of the optional fields of a hold's record.
const (
	holdTagRefundBalance = iota + 1
	holdTagRefundSlotCount
)

// getRefundLimits returns those of a request that is about to debit owner. They are zero unless
// owner is above a limit, or earlier requests may return it there.
func (t *Table) getRefundLimits(request *command.Command, owner *holdings.Player) (limits holdings.Limits) {
	if t.context.Version < format.Version3 || len(request.Debits) == 0 {
		return limits
	}
	limits = t.holdings.GetExcess(owner, request.Debits)
	if t.refundLimitCounts[owner.Key] > 0 {
		for id := range t.holdings.IndexedIDs(owner, holdings.IndexPendingHolds, 0) {
			limits = limits.Max(t.rows.Find(id).Value.getInheritedLimits(request.Debits))
		}
	}
	return limits
}

// getInheritedLimits returns what a later request with debits takes over. The record of a trade offer has no
// currency, and its limit applies to each of its stacks. An unbounded one therefore stays with that offer.
func (r *Record) getInheritedLimits(debits []command.Amount) holdings.Limits {
	hasCurrency := slices.ContainsFunc(debits, func(debit command.Amount) bool { return debit.Asset == r.Currency })
	if hasCurrency || r.Currency == 0 && r.refundLimits.Balance != math.MaxInt64 {
		return r.refundLimits
	}
	return holdings.Limits{SlotCount: r.refundLimits.SlotCount}
}

func (t *Table) setRefundLimits(value *Record, limits holdings.Limits) {
	switch hadLimits, hasLimits := value.refundLimits != (holdings.Limits{}), limits != (holdings.Limits{}); {
	case hadLimits == hasLimits:
	case hasLimits:
		t.refundLimitCounts[value.Account]++
	case t.refundLimitCounts[value.Account] == 1:
		delete(t.refundLimitCounts, value.Account)
	default:
		t.refundLimitCounts[value.Account]--
	}
	value.refundLimits = limits
}

// KeepRefundLimits gives the pending requests the limits of previous, after a catalog update that lowers one.
func (t *Table) KeepRefundLimits(previous *catalog.Catalog) {
	for hold := range t.rows.All {
		if !hold.Value.IsPending {
			continue
		}
		limits := holdings.Limits{Balance: math.MaxInt64, SlotCount: previous.GetRules().InventoryCapacity}
		if currency := previous.GetAsset(hold.Value.Currency); currency != nil {
			limits.Balance = currency.BalanceLimit
		}
		t.setRefundLimits(t.rows.Edit(hold), limits.Max(hold.Value.refundLimits))
	}
}

// getRefundPosition returns where amount, of the refund of settlement, goes. The refund of an accepted offer is an earlier offer, and so like any credit.
func (t *Table) getRefundPosition(value *Record, owner *holdings.Player, settlement *message.Settlement, amount *command.Amount) holdings.Position {
	isOwnDebit := settlement.Result.Code != command.CodeOK || value.Operation.HasPayment()
	if value.refundLimits != (holdings.Limits{}) && isOwnDebit && t.holdings.FitsWithin(owner, amount, value.refundLimits) {
		return holdings.InInventoryAboveLimits(owner)
	}
	return holdings.InInventory(owner)
}
