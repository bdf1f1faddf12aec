package holdings

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// Limits replaces a balance limit and the inventory capacity, where it is above them.
type Limits struct {
	Balance   int64
	SlotCount int
}

// Max returns the greater of each field.
func (l Limits) Max(other Limits) Limits {
	return Limits{max(l.Balance, other.Balance), max(l.SlotCount, other.SlotCount)}
}

// CountUsedSlots returns the number of inventory slots that owner's available items use.
func (h *Holdings) CountUsedSlots(owner *Player) int {
	return owner.Value.stacks.Len() + owner.Value.serials.Len() - h.countHeldCurrencies(owner)
}

// GetExcess returns the balance of id if owner has it above its limit, and the number of used
// slots if the asset has a slot and that number is above the capacity. A field is otherwise zero.
func (h *Holdings) GetExcess(owner *Player, id catalog.AssetID) (excess Limits) {
	asset := h.getAsset(id)
	if balance := h.GetBalance(owner, id); balance > asset.BalanceLimit {
		excess.Balance = balance
	}
	if asset.Kind != catalog.KindCurrency && !h.hasFreeSlots(owner, 0) {
		excess.SlotCount = h.CountUsedSlots(owner)
	}
	return excess
}

// FitsWithin reports whether amount fits in the inventory of owner under limits.
func (h *Holdings) FitsWithin(owner *Player, amount *command.Amount, limits Limits) bool {
	asset, balance := h.getAsset(amount.Asset), h.GetBalance(owner, amount.Asset)
	needsSlot := asset.Kind != catalog.KindCurrency && balance == 0
	return amount.Quantity <= max(asset.BalanceLimit, limits.Balance)-balance && (!needsSlot || h.HasFreeSlot(owner) || h.CountUsedSlots(owner) < limits.SlotCount)
}
