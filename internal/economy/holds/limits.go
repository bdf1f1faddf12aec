package holds

import (
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// A lowered limit takes nothing from a player, and a rejection has no effect. So from format.Version3 the refund
// of a pending request may fill an inventory above its limits again, up to what it had before the request.

// The tags of the optional fields of a hold's record.
const (
	holdTagRefundBalance = iota + 1
	holdTagRefundSlotCount
	holdTagStacks
)

// offeredStack is one asset of a pending trade offer.
type offeredStack struct {
	quantity int64
	// refundBalance replaces refundLimits.Balance, which is the greatest of them.
	refundBalance int64
}

type offeredStacks map[catalog.AssetID]offeredStack

// getRefundLimits returns those of a request that is about to debit owner, and its stacks if it is a trade offer.
// The limits are zero unless owner is above a limit, or earlier requests may return it there.
func (t *Table) getRefundLimits(request *command.Command, owner *holdings.Player) (limits holdings.Limits, stacks offeredStacks) {
	if t.context.Superseded.OmitsRefundLimits || len(request.Debits) == 0 {
		return limits, nil
	}
	if !request.Operation.HasPayment() {
		stacks = offeredStacks{}
	}
	for _, debit := range request.Debits {
		assetLimits := t.holdings.GetExcess(owner, debit.Asset)
		if t.refundLimitCounts[owner.Key] > 0 {
			for id := range t.holdings.IndexedIDs(owner, holdings.IndexPendingHolds, 0) {
				assetLimits = assetLimits.Max(t.getAssetRefundLimits(t.rows.Find(id), debit.Asset))
				t.context.SkippedRowCount++
			}
		}
		if limits = limits.Max(assetLimits); stacks != nil {
			stacks[debit.Asset] = offeredStack{stacks[debit.Asset].quantity + debit.Quantity, assetLimits.Balance}
		}
	}
	return limits, stacks
}

// getAssetRefundLimits returns the limits of hold that apply to asset.
func (t *Table) getAssetRefundLimits(hold *Hold, asset catalog.AssetID) holdings.Limits {
	limits := hold.Value.refundLimits
	if asset != hold.Value.Currency {
		limits.Balance = t.offeredStacks[hold.Key][asset].refundBalance
	}
	return limits
}

func (t *Table) setOfferedStacks(hold *Hold, stacks offeredStacks) {
	if len(stacks) > 0 {
		t.offeredStacks[hold.Key] = stacks
	}
}

func appendOfferedStacks(buffer []byte, stacks offeredStacks) []byte {
	if len(stacks) == 0 {
		return buffer
	}
	buffer = wire.AppendOptional(buffer, holdTagStacks, uint64(len(stacks)))
	for _, asset := range slices.Sorted(maps.Keys(stacks)) {
		buffer = records.AppendIntegers(buffer, uint64(asset), uint64(stacks[asset].quantity), uint64(stacks[asset].refundBalance))
	}
	return buffer
}

func readOfferedStacks(decoder *wire.Decoder) offeredStacks {
	count := decoder.ReadOptional(holdTagStacks)
	if count == 0 {
		return nil
	}
	stacks := offeredStacks{}
	for ; count > 0 && decoder.Err() == nil; count-- {
		asset := catalog.AssetID(decoder.ReadUvarint())
		stacks[asset] = offeredStack{int64(decoder.ReadUvarint()), int64(decoder.ReadUvarint())}
	}
	return stacks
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

// getPendingStacks returns what a pending hold has debited.
func (t *Table) getPendingStacks(hold *Hold) offeredStacks {
	if value := &hold.Value; value.Currency != 0 {
		return offeredStacks{value.Currency: {value.Quantity, value.refundLimits.Balance}}
	}
	return t.offeredStacks[hold.Key]
}

// KeepRefundLimits follows a catalog update that lowers a limit. The pending requests may then
// restore what their players would have had without them, within the limits of previous.
func (t *Table) KeepRefundLimits(previous *catalog.Catalog) {
	type balanceKey struct {
		account uint64
		asset   catalog.AssetID
	}
	var pending []*Hold
	balances, returningSlotCounts := map[balanceKey]int64{}, map[uint64]int{}
	for hold := range t.rows.All {
		if !hold.Value.IsPending {
			continue
		}
		pending = append(pending, hold)
		for asset, stack := range t.getPendingStacks(hold) {
			key, definition := balanceKey{hold.Value.Account, asset}, previous.GetAsset(asset)
			if definition == nil {
				continue
			}
			balance, isKnown := balances[key]
			if !isKnown {
				balance = t.holdings.GetBalance(t.holdings.FindPlayer(key.account), asset)
			}
			if definition.Kind == catalog.KindUnique {
				returningSlotCounts[key.account] += int(stack.quantity)
			} else if definition.Kind == catalog.KindStackable && balance == 0 {
				returningSlotCounts[key.account]++
			}
			balances[key] = balance + min(stack.quantity, definition.BalanceLimit-balance)
		}
	}
	for _, hold := range pending {
		value, stacks := t.rows.Edit(hold), t.getPendingStacks(hold)
		slotCount := t.holdings.CountUsedSlots(t.holdings.FindPlayer(value.Account)) + returningSlotCounts[value.Account]
		limits := value.refundLimits.Max(holdings.Limits{SlotCount: min(slotCount, previous.GetRules().InventoryCapacity)})
		for asset, stack := range stacks {
			stack.refundBalance = max(stack.refundBalance, balances[balanceKey{value.Account, asset}])
			stacks[asset], limits.Balance = stack, max(limits.Balance, stack.refundBalance)
		}
		t.setRefundLimits(value, limits)
	}
}

// getRefundPosition returns where amount, of the refund of settlement, goes. The refund of an accepted offer is an earlier offer, and so like any credit.
func (t *Table) getRefundPosition(hold *Hold, owner *holdings.Player, settlement *message.Settlement, amount *command.Amount) holdings.Position {
	value := &hold.Value
	isOwnDebit := settlement.Result.Code != command.CodeOK || value.Operation.HasPayment()
	if value.refundLimits != (holdings.Limits{}) && isOwnDebit && t.holdings.FitsWithin(owner, amount, t.getAssetRefundLimits(hold, amount.Asset)) {
		return holdings.InInventoryAboveLimits(owner)
	}
	return holdings.InInventory(owner)
}
