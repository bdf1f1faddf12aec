package holdings

import (
	"iter"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// CheckClaimable passes if owner has all of amounts together among the claimable deliveries.
func (h *Holdings) CheckClaimable(owner *Player, amounts []command.Amount) command.Result {
	for index := range amounts {
		amount := &amounts[index]
		var quantity int64
		if amount.Serial != 0 && h.hasItem(owner, amount, LocationClaimable) && !command.ContainsSerial(amounts[:index], amount.Serial) {
			continue
		}
		if sum := h.sums.Get(h.getExtension(owner).claimableStacks, amount.Asset); sum != nil {
			quantity = sum.GetPortion()
		}
		if amount.Serial != 0 || amount.Quantity > quantity-sumQuantities(amounts[:index], amount.Asset) {
			return command.Result{Code: command.CodeNotClaimable, Asset: amount.Asset, Value: quantity}
		}
	}
	return command.Passed
}

// lookupCost is the number of stacks that an iteration passes over in the time of one lookup.
const lookupCost = 8

// EstimateStackClaim returns the most claimable stacks that fit in the inventory of owner, and the most that ClaimCandidates examines.
func (h *Holdings) EstimateStackClaim(owner *Player, freeSlotCount int) (fittingCount, examinedCount int) {
	stackCount := h.getExtension(owner).claimableStacks.Len()
	slotlessCount := owner.Value.stacks.Len() + len(h.context.Currencies) + h.countDebts(owner)
	if freeSlotCount > 0 {
		return min(stackCount, slotlessCount+freeSlotCount), stackCount
	}
	return min(stackCount, slotlessCount), min(stackCount, lookupCost*slotlessCount)
}

// CountFreeSlots returns how many more stacks or unique items fit in the inventory.
func (h *Holdings) CountFreeSlots(owner *Player) int {
	return max(0, h.context.Catalog.GetRules().InventoryCapacity-owner.Value.stacks.Len()-owner.Value.serials.Len()+h.countHeldCurrencies(owner))
}

// ClaimCandidates iterates by asset ID over a subset of ClaimableStacks that has each stack with a positive GetHeadroom. A full inventory
// takes only currencies and what owner has or owes, so the work is then bounded by their number, however many stacks are claimable.
func (h *Holdings) ClaimCandidates(owner *Player, hasFreeSlot bool) iter.Seq2[catalog.AssetID, *Sum] {
	claimable := h.getExtension(owner).claimableStacks
	if hasFreeSlot || claimable.Len() <= lookupCost*(owner.Value.stacks.Len()+len(h.context.Currencies)) {
		return h.ClaimableStacks(owner)
	}
	assets := slices.Clone(h.context.Currencies)
	for asset := range h.stacks.AllFrom(owner.Value.stacks, 0) {
		assets = append(assets, catalog.AssetID(asset))
	}
	for _, debt := range h.ListDebts(owner) {
		assets = append(assets, debt.Asset)
	}
	h.context.SkippedRowCount += lookupCost * len(assets)
	slices.Sort(assets)
	assets = slices.Compact(assets)
	return func(yield func(catalog.AssetID, *Sum) bool) {
		for _, asset := range assets {
			if sum := h.sums.Get(claimable, asset); sum != nil && !yield(asset, sum) {
				return
			}
		}
	}
}

// CheckRoom passes if amounts, which CheckClaimable has passed, fit together in the inventory.
func (h *Holdings) CheckRoom(owner *Player, amounts []command.Amount) command.Result {
	slotCount := 0
	for index := range amounts {
		amount, asset := &amounts[index], h.getAsset(amounts[index].Asset)
		balance, earlierQuantity := h.GetBalance(owner, amount.Asset), sumQuantities(amounts[:index], amount.Asset)
		totalQuantity := amount.Quantity + earlierQuantity
		repayment := h.getRepayment(owner, amount.Asset, totalQuantity)
		earlierQuantity, totalQuantity = max(0, earlierQuantity-repayment), totalQuantity-repayment
		if amount.Serial == 0 && totalQuantity > asset.BalanceLimit-balance {
			return command.Result{Code: command.CodeBalanceLimit, Asset: amount.Asset, Value: asset.BalanceLimit}
		}
		if amount.Serial != 0 || asset.Kind != catalog.KindCurrency && balance == 0 && earlierQuantity == 0 && totalQuantity > 0 {
			slotCount++
		}
	}
	if slotCount > 0 && !h.hasFreeSlots(owner, slotCount) {
		return command.NewResult(command.CodeInventoryFull)
	}
	return command.Passed
}

// SplitDebits divides debits into the part that owner has available, and the rest.
func (h *Holdings) SplitDebits(owner *Player, debits []command.Amount) (available, rest []command.Amount) {
	for _, debit := range debits {
		covered := debit
		if debit.Serial == 0 {
			covered.Quantity = min(debit.Quantity, h.GetBalance(owner, debit.Asset)-sumQuantities(available, debit.Asset))
		} else if !h.hasItem(owner, &debit, LocationAvailable) {
			covered.Quantity = 0
		}
		if covered.Quantity > 0 {
			available = append(available, covered)
		}
		if debit.Quantity -= covered.Quantity; debit.Quantity > 0 {
			rest = append(rest, debit)
		}
	}
	return available, rest
}
