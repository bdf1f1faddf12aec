package holdings

import (
	"iter"
	"math"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// unknownAsset stands for an asset that a message names before this shard has
// received the catalog that defines it.
var unknownAsset = catalog.Asset{Kind: catalog.KindStackable, BalanceLimit: math.MaxInt64}

func (h *Holdings) getAsset(id catalog.AssetID) *catalog.Asset {
	if asset := h.context.Catalog.GetAsset(id); asset != nil {
		return asset
	}
	return &unknownAsset
}

// GetBalance returns the available quantity of a currency or stackable item. It is zero if owner is nil.
func (h *Holdings) GetBalance(owner *Player, asset catalog.AssetID) int64 {
	if owner == nil {
		return 0
	}
	return int64(h.stacks.Get(owner.Value.stacks, uint32(asset)))
}

// takeAvailable returns the remaining balance.
func (h *Holdings) takeAvailable(owner *Player, amount *command.Amount) (remaining int64) {
	if h.takeItem(amount); amount.Serial != 0 {
		h.idSets.Delete(&owner.Value.serials, amount.Serial)
		return 0
	}
	var position flat.PackedPosition
	h.stacks.Find(owner.Value.stacks, uint32(amount.Asset), &position)
	return h.changeBalance(owner, amount.Asset, &position, -amount.Quantity)
}

func (h *Holdings) takeClaimable(owner *Player, amount *command.Amount) {
	if h.takeItem(amount); amount.Serial != 0 {
		h.RemoveFromIndex(owner, IndexClaimableSerials, amount.Serial)
	} else {
		h.changeClaimable(owner, amount.Asset, -amount.Quantity)
	}
}

// putAvailable returns where amount went, and the new balance. An amount that
// exceeds the balance limit or needs a slot in a full inventory becomes, as a
// whole, a claimable delivery. With ignoresLimits, none does.
func (h *Holdings) putAvailable(owner *Player, amount *command.Amount, ignoresLimits bool) (ledger.Holding, int64) {
	if amount.Serial != 0 {
		location, holding, index := LocationAvailable, ledger.HoldingAvailable, IndexSerials
		if !ignoresLimits && !h.HasFreeSlot(owner) {
			location, holding, index = LocationClaimable, ledger.HoldingClaimable, IndexClaimableSerials
		}
		h.putItem(amount, location, h.context.GetPlayerID(owner.Key), 0)
		h.AddToIndex(owner, index, amount.Serial)
		return holding, 0
	}
	var position flat.PackedPosition
	h.stacks.Find(owner.Value.stacks, uint32(amount.Asset), &position)
	if !ignoresLimits && amount.Quantity > h.getHeadroom(owner, h.getAsset(amount.Asset), int64(position.Value)) {
		h.changeClaimable(owner, amount.Asset, amount.Quantity)
		return ledger.HoldingClaimable, 0
	}
	return ledger.HoldingAvailable, h.changeBalance(owner, amount.Asset, &position, amount.Quantity)
}

// GetHeadroom returns the greatest quantity of a currency or stackable item that repays a debt or fits in the
// inventory. It is negative if the balance exceeds a lowered limit. balance and hasFreeSlot are the results of GetBalance and HasFreeSlot.
func (h *Holdings) GetHeadroom(owner *Player, asset catalog.AssetID, balance int64, hasFreeSlot bool) (headroom int64) {
	if definition := h.getAsset(asset); balance != 0 || definition.Kind == catalog.KindCurrency || hasFreeSlot {
		headroom = definition.BalanceLimit - balance
	}
	return headroom + h.getRepayment(owner, asset, math.MaxInt64-max(0, headroom))
}

func (h *Holdings) getHeadroom(owner *Player, asset *catalog.Asset, balance int64) int64 {
	switch {
	case balance != 0:
		return asset.BalanceLimit - balance
	case asset.Kind == catalog.KindCurrency || h.HasFreeSlot(owner):
		return asset.BalanceLimit
	}
	return 0
}

// HasFreeSlot reports whether another stack or unique item fits in the inventory.
func (h *Holdings) HasFreeSlot(owner *Player) bool { return h.hasFreeSlots(owner, 1) }

func (h *Holdings) hasFreeSlots(owner *Player, slotCount int) bool {
	freeCount := h.context.Catalog.GetRules().InventoryCapacity - owner.Value.stacks.Len() - owner.Value.serials.Len()
	// A currency is in stacks, but uses no slot.
	return freeCount >= slotCount || freeCount+h.countHeldCurrencies(owner) >= slotCount
}

// countHeldCurrencies returns the number of currencies that owner has available. It visits the catalog's currencies or the stacks, whichever are fewer.
func (h *Holdings) countHeldCurrencies(owner *Player) (count int) {
	if owner.Value.stacks.Len() < len(h.context.Currencies) {
		for asset := range h.stacks.AllFrom(owner.Value.stacks, 0) {
			if h.getAsset(catalog.AssetID(asset)).Kind == catalog.KindCurrency {
				count++
			}
		}
		return count
	}
	for _, currency := range h.context.Currencies {
		if h.GetBalance(owner, currency) != 0 {
			count++
		}
	}
	return count
}

// changeBalance returns the new balance.
func (h *Holdings) changeBalance(owner *Player, asset catalog.AssetID, position *flat.PackedPosition, change int64) int64 {
	balance := int64(position.Value) + change
	if balance != 0 {
		h.stacks.Set(&owner.Value.stacks, position, uint64(balance))
	} else {
		h.stacks.Delete(&owner.Value.stacks, position)
	}
	h.changeHeld(asset, change)
	if h.getAsset(asset).Kind == catalog.KindCurrency && !owner.Value.isUnranked {
		h.ScoreChanges = append(h.ScoreChanges, ScoreChange{owner.Key, asset, ScoreBalance, balance - change, balance})
	}
	return balance
}

func (h *Holdings) changeClaimable(owner *Player, asset catalog.AssetID, change int64) {
	h.addToSum(&h.editExtension(owner).claimableStacks, asset, change)
	h.changeHeld(asset, change)
}

// Stack is a positive balance of a currency or stackable item.
type Stack struct {
	Asset    catalog.AssetID
	Quantity int64
}

// AppendStacks appends the first maxCount available stacks of owner from firstAsset on.
func (h *Holdings) AppendStacks(stacks []Stack, owner *Player, firstAsset catalog.AssetID, maxCount int) []Stack {
	for asset, quantity := range h.stacks.AllFrom(owner.Value.stacks, uint32(firstAsset)) {
		if maxCount--; maxCount < 0 {
			break
		}
		stacks = append(stacks, Stack{catalog.AssetID(asset), int64(quantity)})
	}
	return stacks
}

// NewBalanceReader returns a GetBalance for ascending assets of owner, who must not change meanwhile. It decodes each stack at most once.
func (h *Holdings) NewBalanceReader(owner *Player) func(catalog.AssetID) int64 {
	var buffer [64]Stack
	var remaining []Stack
	isAtEnd := false
	return func(asset catalog.AssetID) int64 {
		for len(remaining) > 0 && remaining[0].Asset < asset {
			remaining = remaining[1:]
		}
		if len(remaining) == 0 && !isAtEnd {
			remaining = h.AppendStacks(buffer[:0], owner, asset, len(buffer))
			isAtEnd = len(remaining) < len(buffer)
		}
		if len(remaining) == 0 || remaining[0].Asset != asset {
			return 0
		}
		return remaining[0].Quantity
	}
}

// AppendPackedStacks is AppendStacks in the encoding of a flat.PackedMap. nextAsset is that of the following stack, or zero.
func (h *Holdings) AppendPackedStacks(buffer []byte, owner *Player, firstAsset catalog.AssetID, maxCount int) (extended []byte, count int, nextAsset uint32) {
	return h.stacks.AppendEntries(buffer, &h.context.PrefetchQueue, owner.Value.stacks, uint32(firstAsset), maxCount)
}

// ClaimableStacks iterates over the claimable currencies and stackable items, by asset ID.
func (h *Holdings) ClaimableStacks(owner *Player) iter.Seq2[catalog.AssetID, *Sum] {
	return h.ClaimableStacksFrom(owner, 0)
}

// ClaimableStacksFrom is ClaimableStacks from firstAsset on.
func (h *Holdings) ClaimableStacksFrom(owner *Player, firstAsset catalog.AssetID) iter.Seq2[catalog.AssetID, *Sum] {
	return func(yield func(catalog.AssetID, *Sum) bool) {
		h.visitSums(h.getExtension(owner).claimableStacks, firstAsset, yield)
	}
}

// VisitInventories visits the available and claimable value of every player, without Attributes.
func (h *Holdings) VisitInventories(visit func(Holding)) {
	for owner := range h.players.All {
		visitAmount := func(location Location, amount command.Amount) {
			visit(Holding{Location: location, Player: h.context.GetPlayerID(owner.Key), Amount: amount})
		}
		for asset, quantity := range h.stacks.AllFrom(owner.Value.stacks, 0) {
			visitAmount(LocationAvailable, command.Amount{Asset: catalog.AssetID(asset), Quantity: int64(quantity)})
		}
		for asset, sum := range h.ClaimableStacks(owner) {
			for quantity := range sum.Portions {
				visitAmount(LocationClaimable, command.Amount{Asset: asset, Quantity: quantity})
			}
		}
		for _, index := range [...]Index{IndexSerials, IndexClaimableSerials} {
			for serial := range h.IndexedIDs(owner, index, 0) {
				stored := &h.items.Find(serial).Value
				visitAmount(stored.location, command.Amount{Asset: stored.asset, Quantity: 1, Serial: serial})
			}
		}
	}
}
