package holdings

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// AllocateSerials returns the first serial of the unique items among credits, which CheckMints has passed, or zero if there are none.
func (h *Holdings) AllocateSerials(credits []command.Amount) uint64 {
	var count uint64
	for index := range credits {
		if h.getAsset(credits[index].Asset).Kind == catalog.KindUnique {
			count += uint64(credits[index].Quantity)
		}
	}
	if count == 0 {
		return 0
	}
	return h.context.AllocateIDs(objectid.Serial, count)
}

// MintAll mints credits for owner, whose change has begun. nextSerial is the result of AllocateSerials.
func (h *Holdings) MintAll(owner *Player, credits []command.Amount, nextSerial uint64, cause *Cause) {
	available, supply := InInventory(owner), InSupply(owner)
	for index := range credits {
		credit := &credits[index]
		if h.getAsset(credit.Asset).Kind != catalog.KindUnique {
			h.Move(supply, available, credit, cause)
			continue
		}
		for range credit.Quantity {
			minted := command.Amount{Asset: credit.Asset, Quantity: 1, Serial: nextSerial, Attributes: credit.Attributes}
			h.Move(supply, available, &minted, cause)
			nextSerial++
		}
	}
}

// CheckAssets passes if the catalog has the assets of debits, and exactly the unique ones have serials.
func (h *Holdings) CheckAssets(debits []command.Amount) command.Result {
	for _, debit := range debits {
		if asset := h.context.Catalog.GetAsset(debit.Asset); asset == nil || (asset.Kind == catalog.KindUnique) != (debit.Serial != 0) {
			return command.Result{Code: command.CodeUnknownAsset, Asset: debit.Asset}
		}
	}
	return command.Passed
}

// SinkPresent sinks what owner, whose change has begun, has of debits: first the available units, and then the claimable ones.
// It returns the number of the other units, or the greatest int64 if that is less. policy may make them a debt.
func (h *Holdings) SinkPresent(owner *Player, debits []command.Amount, policy command.ShortfallPolicy, cause *Cause) (shortfall int64) {
	for _, debit := range debits {
		for _, location := range [...]Location{LocationAvailable, LocationClaimable} {
			present := debit
			present.Quantity = min(debit.Quantity, h.getQuantity(owner, &debit, location))
			h.Move(newPlayerPosition(owner, location), InSupply(owner), &present, cause)
			debit.Quantity -= present.Quantity
		}
		if shortfall += min(debit.Quantity, math.MaxInt64-shortfall); policy == command.ShortfallIsOwed && debit.Serial == 0 {
			h.Move(newPlayerPosition(owner, locationDebt), InSupply(owner), &debit, cause)
		}
	}
	return shortfall
}

// getQuantity returns how much of the asset or unique item of amount owner has at a location of the inventory.
func (h *Holdings) getQuantity(owner *Player, amount *command.Amount, location Location) int64 {
	switch {
	case amount.Serial != 0 && h.hasItem(owner, amount, location):
		return 1
	case amount.Serial != 0:
	case location == LocationAvailable:
		return h.GetBalance(owner, amount.Asset)
	default:
		if sum := h.sums.Get(h.getExtension(owner).claimableStacks, amount.Asset); sum != nil {
			return sum.GetPortion()
		}
	}
	return 0
}
