package holdings

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// Only an available item can be updated, and CheckDebits keeps a soulbound one from leaving an inventory
// for another player. So an item's own binding, unlike the catalog's, never begins in escrow or in transit.

func (h *Holdings) isItemSoulbound(serial uint64) bool {
	return command.IsItemSoulbound(h.attributes.GetPrefix(h.items.Find(serial).Value.attributes))
}

// readItemState returns an item of this shard, and decodes its state into h.itemState.
func (h *Holdings) readItemState(serial uint64) command.Amount {
	current := h.ReadItem(serial, h.itemStateBuffer[:0])
	if h.itemStateBuffer = current.Attributes; h.itemState.Decode(current.Attributes) != nil {
		panic(fmt.Sprintf("holdings: the item with serial=%d has the malformed state %x", serial, current.Attributes))
	}
	return current
}

// CheckUpdates passes if owner can apply all of updates. It also returns the version
// that they give every item, which is above each of theirs, or zero without updates.
func (h *Holdings) CheckUpdates(owner *Player, updates []command.ItemUpdate) (nextVersion uint64, result command.Result) {
	for index := range updates {
		update := &updates[index]
		if stored := h.items.Find(update.Serial); stored == nil || !stored.Value.isAt(owner, LocationAvailable) {
			return 0, command.NewMissingItemResult(&command.Amount{Serial: update.Serial})
		}
		current := h.readItemState(update.Serial)
		if update.HasExpectedVersion && update.ExpectedVersion != h.itemState.Version {
			return 0, command.NewItemResult(command.CodeItemVersionMismatch, &current, int64(h.itemState.Version))
		}
		if update.ApplyTo(&h.itemState); len(h.itemState.Properties) > command.MaxPropertyCount {
			return 0, command.NewItemResult(command.CodeTooManyProperties, &current, command.MaxPropertyCount)
		}
		nextVersion = max(nextVersion, h.context.GetNextMovableVersion(h.itemState.Version))
	}
	return nextVersion, command.Passed
}

// UpdateItem applies an update that CheckUpdates has passed. The change of owner has begun.
func (h *Holdings) UpdateItem(owner *Player, update *command.ItemUpdate, nextVersion uint64, cause Cause) {
	previous := h.readItemState(update.Serial)
	isFirstUpdate := h.itemState.Version == 0
	update.ApplyTo(&h.itemState)
	h.itemState.Version = nextVersion
	h.updatedStateBuffer = h.itemState.Append(h.updatedStateBuffer[:0])

	value := h.items.Edit(h.items.Find(update.Serial))
	h.attributes.Free(value.attributes)
	value.attributes = h.attributes.Store(h.updatedStateBuffer)

	if h.updateDetailsBuffer = wire.AppendBytes(h.updateDetailsBuffer[:0], h.updatedStateBuffer); isFirstUpdate {
		h.updateDetailsBuffer = wire.AppendBytes(h.updateDetailsBuffer, previous.Attributes)
	}
	cause.Kind, cause.Details = ledger.KindUpdated, h.updateDetailsBuffer
	h.appendLedgerEntry(owner, &cause, ledger.HoldingAvailable, &previous, 0, 0)
}
