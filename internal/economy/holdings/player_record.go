package holdings

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/records"
)

func (h *Holdings) appendPlayer(buffer []byte, source *Player) []byte {
	value, extension := &source.Value, h.getExtension(source)
	buffer = wire.AppendBool(records.AppendIntegers(buffer, value.Version, value.LeaseEpoch, value.LedgerHead), value.IsFrozen)
	buffer = h.appendStacks(h.appendStacks(buffer, value.stacks), extension.sales)
	buffer = binary.AppendUvarint(buffer, uint64(extension.claimableStacks.Len()))
	for asset, sum := range h.sums.All(extension.claimableStacks) {
		buffer = sum.append(binary.AppendUvarint(buffer, uint64(asset)))
	}
	buffer = binary.AppendUvarint(buffer, uint64(extension.counts.Len()))
	for id, count := range h.counts.All(extension.counts) {
		buffer = records.AppendIntegers(buffer, id, uint64(*count))
	}
	return buffer
}

// readPlayerHeader reads the fields that precede a player's assets.
func readPlayerHeader(decoder *wire.Decoder, target *Player) {
	value := &target.Value
	value.Version, value.LeaseEpoch, value.LedgerHead = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	value.IsFrozen = decoder.ReadBool()
}

func (h *Holdings) loadPlayer(decoder *wire.Decoder, target *Player) {
	readPlayerHeader(decoder, target)
	value := &target.Value
	value.stacks = h.loadStacks(decoder)
	for asset, balance := range h.stacks.AllFrom(value.stacks, 0) {
		h.changeHeld(catalog.AssetID(asset), int64(balance))
	}
	if sales := h.loadStacks(decoder); sales.Len() > 0 {
		h.editExtension(target).sales = sales
	}
	for range decoder.ReadCount() {
		asset, sum := catalog.AssetID(decoder.ReadUvarint()), readSum(decoder)
		*h.sums.Put(&h.editExtension(target).claimableStacks, asset) = sum
		h.getHeld(asset).addSum(sum)
	}
	for range decoder.ReadCount() {
		records.ReadInteger(decoder, h.counts.Put(&h.editExtension(target).counts, decoder.ReadUvarint()))
	}
}

// appendStacks stores each asset ID as its difference from the previous one.
func (h *Holdings) appendStacks(buffer []byte, stacks flat.PackedMap) []byte {
	buffer, _, _ = h.stacks.AppendEntries(binary.AppendUvarint(buffer, uint64(stacks.Len())), &h.context.PrefetchQueue, stacks, 0, stacks.Len())
	return buffer
}

func (h *Holdings) loadStacks(decoder *wire.Decoder) flat.PackedMap {
	var asset uint32
	return h.stacks.BuildMap(decoder.ReadCount(), func() (uint32, uint64) {
		previous := asset
		if asset += uint32(decoder.ReadUvarint()); asset <= previous {
			decoder.Fail()
		}
		return asset, decoder.ReadUvarint()
	})
}

// DeferPlayers makes FindLoadedPlayer load the missing players from reader.
func (h *Holdings) DeferPlayers(reader kv.Reader) { h.deferredPlayers = reader }

// FindLoadedPlayer returns the player that a record which is being loaded refers
// to. If there is none, it fails decoder and returns a placeholder.
func (h *Holdings) FindLoadedPlayer(decoder *wire.Decoder, account uint64) *Player {
	owner := h.players.Find(account)
	if owner == nil && h.deferredPlayers != nil {
		owner = h.loadDeferredPlayer(account)
	}
	if owner == nil {
		decoder.Fail()
		return new(Player)
	}
	return owner
}

// loadDeferredPlayer returns nil if the player's record is missing or malformed.
func (h *Holdings) loadDeferredPlayer(account uint64) *Player {
	key := h.context.Records.FormatKey(RecordPlayer, account)
	if value, err := h.deferredPlayers.Get(key); err != nil || value == nil || h.LoadPlayerRecord(key[len(key)-8:], value) != nil {
		return nil
	}
	return h.players.Find(account)
}

// LoadPlayerRecord loads one player. key is what follows the record type.
func (h *Holdings) LoadPlayerRecord(key, value []byte) error {
	decoder := wire.NewDecoder(value)
	if h.players.LoadRecord(key, &decoder); decoder.Err() != nil || decoder.Len() != 0 {
		return wire.ErrMalformed
	}
	return nil
}
