package holdings

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// MoveSome moves up to maxCount amounts of owner, whose change has begun, to a message or the supply: first
// the available ones, and then the claimable ones. It returns them. Fewer than maxCount leave the inventory empty.
func (h *Holdings) MoveSome(owner *Player, to Position, maxCount int, cause *Cause) (moved []command.Amount) {
	for _, stack := range h.AppendStacks(nil, owner, 0, maxCount) {
		moved = append(moved, command.Amount{Asset: stack.Asset, Quantity: stack.Quantity})
	}
	moved = h.appendItems(moved, owner, IndexSerials, maxCount)
	availableCount := len(moved)
	for asset, sum := range h.ClaimableStacks(owner) {
		for quantity := range sum.Portions {
			if len(moved) < maxCount {
				moved = append(moved, command.Amount{Asset: asset, Quantity: quantity})
			}
		}
		if len(moved) == maxCount {
			break
		}
	}
	moved = h.appendItems(moved, owner, IndexClaimableSerials, maxCount)
	h.MoveAll(InInventory(owner), to, moved[:availableCount], cause)
	h.MoveAll(InClaimable(owner), to, moved[availableCount:], cause)
	return moved
}

// appendItems appends the unique items of an index of owner until amounts has maxCount elements.
func (h *Holdings) appendItems(amounts []command.Amount, owner *Player, index Index, maxCount int) []command.Amount {
	for serial := range h.IndexedIDs(owner, index, 0) {
		if len(amounts) == maxCount {
			break
		}
		amounts = append(amounts, command.Amount{Asset: h.GetItemAsset(serial), Quantity: 1, Serial: serial})
	}
	return amounts
}

// CountAmounts returns the number of stacks and unique items that owner, which may be nil, has available or claimable.
func (h *Holdings) CountAmounts(owner *Player) int {
	if owner == nil {
		return 0
	}
	stackCount := owner.Value.stacks.Len() + h.getExtension(owner).claimableStacks.Len()
	return stackCount + h.CountIndexedIDs(owner, IndexSerials) + h.CountIndexedIDs(owner, IndexClaimableSerials)
}

// IsEmpty reports whether owner has nothing available or claimable, no debt and no mail.
func (h *Holdings) IsEmpty(owner *Player) bool {
	return !owner.Value.hasDebts && h.CountAmounts(owner)+h.CountIndexedIDs(owner, IndexReceivedMail) == 0
}

// ForgiveDebts mints what owner, whose change has begun, owes.
func (h *Holdings) ForgiveDebts(owner *Player, cause *Cause) {
	h.MoveAll(InSupply(owner), newPlayerPosition(owner, locationDebt), h.ListDebts(owner), cause)
}

// TakeStatistics removes the lifetime sales and the counters of a closed player, whose change has begun, and appends them to buffer.
func (h *Holdings) TakeStatistics(buffer []byte, owner *Player) []byte {
	if owner.Value.extension == 0 {
		return records.AppendIntegers(buffer, 0, 0)
	}
	extension := h.editExtension(owner)
	var sales []command.Amount
	for currency, total := range h.stacks.AllFrom(extension.sales, 0) {
		sales = append(sales, command.Amount{Asset: catalog.AssetID(currency), Quantity: int64(total)})
	}
	for _, total := range sales {
		var position flat.PackedPosition
		h.stacks.Find(extension.sales, uint32(total.Asset), &position)
		h.stacks.Delete(&extension.sales, &position)
	}
	buffer = records.AppendIntegers(command.AppendAmounts(buffer, sales), uint64(extension.counts.Len()))
	for id, count := range h.counts.All(extension.counts) {
		buffer = records.AppendIntegers(buffer, id, uint64(*count))
	}
	h.counts.Clear(&extension.counts)
	return buffer
}

// AddStatistics adds what TakeStatistics has appended to those of owner, whose change has begun.
func (h *Holdings) AddStatistics(owner *Player, decoder *wire.Decoder) {
	for _, total := range command.ReadAmounts(decoder, nil) {
		h.AddSales(owner, total.Asset, total.Quantity)
	}
	for range decoder.ReadCount() {
		h.ChangeCount(owner, decoder.ReadUvarint(), int32(decoder.ReadUvarint()))
	}
}
