package economy

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// Location says where a quantity of value is. The values are part of the stored format.
type Location uint8

// The locations.
const (
	// LocationAvailable is a player's spendable inventory.
	LocationAvailable Location = iota + 1
	// LocationClaimable is a player's deliveries that did not fit.
	LocationClaimable
	// LocationListing is the goods of an open listing.
	LocationListing
	// LocationDeposit is the seller's deposit for an open listing.
	LocationDeposit
	// LocationBid is the highest bid of an open auction.
	LocationBid
	// LocationWaitlist is the payment of a request on a drop's waitlist.
	LocationWaitlist
	// LocationTrade is an offer in an open trade.
	LocationTrade
	// LocationMessage is a message in the outbox.
	LocationMessage
)

var locationNames = [...]string{
	LocationAvailable: "available", LocationClaimable: "claimable", LocationListing: "listed", LocationDeposit: "deposit",
	LocationBid: "bid", LocationWaitlist: "waitlist", LocationTrade: "trade", LocationMessage: "in_transit",
}

// String returns the location's name.
func (l Location) String() string {
	if l == 0 || int(l) >= len(locationNames) {
		return fmt.Sprintf("Location(%d)", uint8(l))
	}
	return locationNames[l]
}

// item is a unique item that is on this shard, keyed by serial.
type item struct {
	owner topology.PlayerID
	// objectID is the listing or trade that holds the item in escrow.
	objectID   uint64
	asset      catalog.AssetID
	attributes flat.Handle
	location   Location
}

// storeItem records where amount is, if it is a unique item.
func (s *State) storeItem(amount *command.Amount, location Location, owner topology.PlayerID, objectID uint64) {
	if amount.Serial != 0 {
		s.items.insert(amount.Serial).value = item{owner, objectID, amount.Asset, s.blobs.store(amount.Attributes), location}
		s.held.addQuantity(amount.Asset, 1)
	}
}

// takeItem reverses storeItem, and sets amount.Attributes.
func (s *State) takeItem(amount *command.Amount) {
	if amount.Attributes = nil; amount.Serial == 0 {
		return
	}
	stored := s.items.find(amount.Serial)
	attributes := stored.value.attributes
	amount.Attributes = s.copyAttributes(attributes)
	s.held.addQuantity(stored.value.asset, -1)
	s.items.remove(stored)
	s.blobs.free(attributes)
}

// copyAttributes returns a copy that is valid until the next Apply.
func (s *State) copyAttributes(attributes flat.Handle) []byte {
	start := len(s.attributeBuffer)
	s.attributeBuffer = s.blobs.appendContents(s.attributeBuffer, attributes)
	return s.attributeBuffer[start:len(s.attributeBuffer):len(s.attributeBuffer)]
}

// readItem returns a new copy of a unique item that is on this shard.
func (s *State) readItem(serial uint64) command.Amount {
	stored := &s.items.find(serial).value
	return command.Amount{Asset: stored.asset, Quantity: 1, Serial: serial, Attributes: s.blobs.appendContents(nil, stored.attributes)}
}

func (s *State) appendItem(buffer []byte, source *row[item]) []byte {
	value := &source.value
	buffer = appendIntegers(command.AppendPlayer(buffer, value.owner), value.objectID, uint64(value.asset), uint64(value.location))
	return s.blobs.appendWithLength(buffer, value.attributes)
}

func (s *State) loadItem(decoder *wire.Decoder, target *row[item]) {
	value := &target.value
	value.owner, value.objectID = command.ReadPlayer(decoder), decoder.ReadUvarint()
	readInteger(decoder, &value.asset)
	readInteger(decoder, &value.location)
	value.attributes = s.blobs.store(decoder.ReadBytes())
	s.held.addQuantity(value.asset, 1)
	switch value.location {
	case LocationAvailable:
		s.idSets.Put(&s.findLoadedPlayer(decoder, value.owner.Account).serials, target.key)
	case LocationClaimable:
		s.idSets.Put(&s.editExtension(s.findLoadedPlayer(decoder, value.owner.Account)).claimableSerials, target.key)
	}
}
