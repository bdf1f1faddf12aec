package holds

import (
	"maps"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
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
	holdTagStackLimits
)

// getRefundLimits returns those of a request that is about to debit owner. They are zero unless
// owner is above a limit, or earlier requests may return it there. A trade offer always has stackLimits.
func (t *Table) getRefundLimits(request *command.Command, owner *holdings.Player) (limits holdings.Limits, stackLimits map[catalog.AssetID]int64) {
	if t.context.Version < format.Version3 || len(request.Debits) == 0 {
		return limits, nil
	}
	limits = t.holdings.GetExcess(owner, request.Debits)
	if !request.Operation.HasPayment() {
		stackLimits = map[catalog.AssetID]int64{}
		for _, debit := range request.Debits {
			if debit.Serial == 0 {
				stackLimits[debit.Asset] = t.holdings.GetMaxBalance(owner, debit.Asset)
			}
		}
	}
	if t.refundLimitCounts[owner.Key] == 0 {
		return limits, stackLimits
	}
	for id := range t.holdings.IndexedIDs(owner, holdings.IndexPendingHolds, 0) {
		earlier := t.rows.Find(id)
		limits = limits.Max(t.getAssetRefundLimits(earlier, request.Debits[0].Asset))
		for asset, limit := range stackLimits {
			stackLimits[asset] = max(limit, t.getAssetRefundLimits(earlier, asset).Balance)
		}
	}
	return limits, stackLimits
}

// getAssetRefundLimits returns the limits of hold that apply to asset.
func (t *Table) getAssetRefundLimits(hold *Hold, asset catalog.AssetID) holdings.Limits {
	limits := hold.Value.refundLimits
	if asset != hold.Value.Currency {
		limits.Balance = t.stackLimits[hold.Key][asset]
	}
	return limits
}

func (t *Table) setStackLimits(hold *Hold, stackLimits map[catalog.AssetID]int64) {
	if len(stackLimits) > 0 {
		t.stackLimits[hold.Key] = stackLimits
	}
}

func appendStackLimits(buffer []byte, stackLimits map[catalog.AssetID]int64) []byte {
	if len(stackLimits) == 0 {
		return buffer
	}
	buffer = wire.AppendOptional(buffer, holdTagStackLimits, uint64(len(stackLimits)))
	for _, asset := range slices.Sorted(maps.Keys(stackLimits)) {
		buffer = records.AppendIntegers(buffer, uint64(asset), uint64(stackLimits[asset]))
	}
	return buffer
}

func readStackLimits(decoder *wire.Decoder) map[catalog.AssetID]int64 {
	count := decoder.ReadOptional(holdTagStackLimits)
	if count == 0 {
		return nil
	}
	stackLimits := map[catalog.AssetID]int64{}
	for ; count > 0 && decoder.Err() == nil; count-- {
		asset := catalog.AssetID(decoder.ReadUvarint())
		stackLimits[asset] = int64(decoder.ReadUvarint())
	}
	return stackLimits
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
// The Balance of a trade offer only turns its stackLimits on.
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
func (t *Table) getRefundPosition(hold *Hold, owner *holdings.Player, settlement *message.Settlement, amount *command.Amount) holdings.Position {
	value := &hold.Value
	isOwnDebit := settlement.Result.Code != command.CodeOK || value.Operation.HasPayment()
	if value.refundLimits != (holdings.Limits{}) && isOwnDebit && t.holdings.FitsWithin(owner, amount, t.getAssetRefundLimits(hold, amount.Asset)) {
		return holdings.InInventoryAboveLimits(owner)
	}
	return holdings.InInventory(owner)
}
