package holdings

import (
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
