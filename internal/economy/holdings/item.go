package holdings

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// item is a unique item that is on this shard, keyed by serial.
type item struct {
	owner topology.PlayerID
	// objectID is the listing or trade that holds the item in escrow.
	objectID   uint64
	asset      catalog.AssetID
	attributes flat.Handle
	location   Location
}

// isAt takes a location in an inventory, whose owner is always of this shard.
func (i *item) isAt(owner *Player, location Location) bool {
	return i.location == location && i.owner.Account == owner.Key
}

// putItem records where a unique item is.
func (h *Holdings) putItem(amount *command.Amount, location Location, owner topology.PlayerID, objectID uint64) {
	h.items.Insert(amount.Serial).Value = item{owner, objectID, amount.Asset, h.attributes.Store(amount.Attributes), location}
	h.changeHeld(amount.Asset, 1)
}

// takeItem sets amount.Attributes, and reverses putItem if amount is a unique item.
func (h *Holdings) takeItem(amount *command.Amount) {
	if amount.Attributes = nil; amount.Serial != 0 {
		amount.Attributes = h.removeItem(h.items.Find(amount.Serial))
	}
}

func (h *Holdings) removeItem(stored *records.Row[item]) (attributes []byte) {
	handle := stored.Value.attributes
	attributes = h.copyAttributes(handle)
	h.changeHeld(stored.Value.asset, -1)
	h.items.Remove(stored)
	h.attributes.Free(handle)
	return attributes
}

func (h *Holdings) copyAttributes(attributes flat.Handle) []byte {
	start := len(h.attributeBuffer)
	h.attributeBuffer = h.attributes.AppendContents(h.attributeBuffer, attributes)
	return h.attributeBuffer[start:len(h.attributeBuffer):len(h.attributeBuffer)]
}

// CopyAttributes returns those of a unique item on this shard. They are valid until the next entry.
func (h *Holdings) CopyAttributes(serial uint64) []byte {
	return h.copyAttributes(h.items.Find(serial).Value.attributes)
}

// GetItemAsset returns the type of a unique item that is on this shard.
func (h *Holdings) GetItemAsset(serial uint64) catalog.AssetID {
	return h.items.Find(serial).Value.asset
}

// ReadItem returns a unique item that is on this shard. Its attributes are appended to buffer.
func (h *Holdings) ReadItem(serial uint64, buffer []byte) command.Amount {
	stored := &h.items.Find(serial).Value
	return command.Amount{Asset: stored.asset, Quantity: 1, Serial: serial, Attributes: h.attributes.AppendContents(buffer, stored.attributes)}
}

// FindItem returns where a unique item is, if it is on this shard and not in a message.
func (h *Holdings) FindItem(serial uint64) (Holding, bool) {
	stored := h.items.Find(serial)
	if stored == nil {
		return Holding{}, false
	}
	return Holding{Location: stored.Value.location, Player: stored.Value.owner, ObjectID: stored.Value.objectID, Amount: h.ReadItem(serial, nil)}, true
}

// CountItems returns the number of unique items on this shard.
func (h *Holdings) CountItems() int { return h.items.Len() }

func (h *Holdings) appendItem(buffer []byte, source *records.Row[item]) []byte {
	value := &source.Value
	buffer = records.AppendIntegers(command.AppendPlayer(buffer, value.owner), value.objectID, uint64(value.asset), uint64(value.location))
	return h.attributes.AppendWithLength(buffer, value.attributes)
}

func (h *Holdings) loadItem(decoder *wire.Decoder, target *records.Row[item]) {
	value := &target.Value
	value.owner, value.objectID = command.ReadPlayer(decoder), decoder.ReadUvarint()
	records.ReadInteger(decoder, &value.asset)
	records.ReadInteger(decoder, &value.location)
	value.attributes = h.attributes.Store(decoder.ReadBytes())
	h.changeHeld(value.asset, 1)
	switch value.location {
	case LocationAvailable:
		h.AddToIndex(h.FindLoadedPlayer(decoder, value.owner.Account), IndexSerials, target.Key)
	case LocationClaimable:
		h.AddToIndex(h.FindLoadedPlayer(decoder, value.owner.Account), IndexClaimableSerials, target.Key)
	}
}
