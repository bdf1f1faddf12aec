package holdings

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// A debt is what a sink has taken beyond a player's holdings. It is a negative term of conservation.
// Invariant: a player who owes an asset has none of it available, because Move repays at once.

// debtRecord is keyed by account. Few players have one, so it is not part of theirs.
type debtRecord struct {
	// sums is in Holdings.sums, and never empty.
	sums flat.Vector
}

// changeDebt returns the new debt, or the greatest int64 if that is less.
func (h *Holdings) changeDebt(owner *Player, asset catalog.AssetID, change int64) int64 {
	row := h.debts.Find(owner.Key)
	if row == nil {
		row = h.debts.Insert(owner.Key)
	}
	h.addToSum(&h.debts.Edit(row).sums, asset, change)
	h.owed.Put(uint32(asset)).Add(change)
	if owner.Value.hasDebts = row.Value.sums.Len() > 0; !owner.Value.hasDebts {
		h.debts.Remove(row)
	}
	return h.getDebt(owner, asset)
}

func (h *Holdings) getDebt(owner *Player, asset catalog.AssetID) int64 {
	if owner.Value.hasDebts {
		if debt := h.sums.Get(h.debts.Find(owner.Key).Value.sums, asset); debt != nil {
			return debt.GetPortion()
		}
	}
	return 0
}

// getRepayment returns the part of a credit of quantity that repays a debt, and so needs no room in the inventory.
func (h *Holdings) getRepayment(owner *Player, asset catalog.AssetID, quantity int64) int64 {
	if owner == nil || h.context.Superseded.LimitsRepayments {
		return 0
	}
	return min(quantity, h.getDebt(owner, asset))
}

// creditDebtor credits the repayment by itself if all of amount does not fit in the inventory.
func (h *Holdings) creditDebtor(owner *Player, amount command.Amount, cause *Cause) {
	repayment := command.Amount{Asset: amount.Asset, Quantity: h.getRepayment(owner, amount.Asset, amount.Quantity)}
	if repayment.Quantity > 0 && amount.Quantity > h.getHeadroom(owner, h.getAsset(amount.Asset), 0) {
		repaying := *cause
		if amount.Quantity -= repayment.Quantity; amount.Quantity > 0 && cause.Kind == ledger.KindFilled {
			repaying.Details = nil // Only the last entry describes the fill.
		}
		h.creditInventory(owner, &repayment, &repaying, true)
	}
	if amount.Quantity > 0 {
		h.creditInventory(owner, &amount, cause, false)
	}
}

// repayDebt follows a credit that has left owner with balance of asset.
func (h *Holdings) repayDebt(owner *Player, asset catalog.AssetID, balance int64) {
	repayment := command.Amount{Asset: asset, Quantity: min(balance, h.getDebt(owner, asset))}
	h.Move(InInventory(owner), newPlayerPosition(owner, locationDebt), &repayment, &Cause{Kind: ledger.KindRepaid})
}

// ListDebts returns what owner owes, by asset ID. A debt above the greatest int64 has several amounts.
func (h *Holdings) ListDebts(owner *Player) (debts []command.Amount) {
	if !owner.Value.hasDebts {
		return nil
	}
	return h.listDebts(h.debts.Find(owner.Key))
}

// countDebts returns the number of assets that owner owes.
func (h *Holdings) countDebts(owner *Player) int {
	if !owner.Value.hasDebts {
		return 0
	}
	return h.debts.Find(owner.Key).Value.sums.Len()
}

func (h *Holdings) listDebts(source *records.Row[debtRecord]) (debts []command.Amount) {
	for asset, sum := range h.sums.All(source.Value.sums) {
		for quantity := range sum.Portions {
			debts = append(debts, command.Amount{Asset: asset, Quantity: quantity})
		}
	}
	return debts
}

// VisitDebts visits the ListDebts of every player.
func (h *Holdings) VisitDebts(visit func(account uint64, debt command.Amount)) {
	for source := range h.debts.All {
		for _, debt := range h.listDebts(source) {
			visit(source.Key, debt)
		}
	}
}

func (h *Holdings) appendDebts(buffer []byte, source *records.Row[debtRecord]) []byte {
	return command.AppendAmounts(buffer, h.listDebts(source))
}

func (h *Holdings) loadDebts(decoder *wire.Decoder, target *records.Row[debtRecord]) {
	h.FindLoadedPlayer(decoder, target.Key).Value.hasDebts = true
	for _, debt := range command.ReadAmounts(decoder, nil) {
		h.addToSum(&target.Value.sums, debt.Asset, debt.Quantity)
		h.owed.Put(uint32(debt.Asset)).Add(debt.Quantity)
	}
}
