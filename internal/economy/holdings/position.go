package holdings

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// Location is a kind of Position. The values are part of the stored format.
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
	// LocationMessage is a message that is queued or being applied.
	LocationMessage
	// LocationDraw is the payment of an entry in a draw.
	LocationDraw
	// LocationOrder is the goods or funds of an order on the shard of its book.
	LocationOrder
	// LocationMail is the attachments of a mail on its recipient's shard. Their owner is still the sender.
	LocationMail
	// locationSupply is where mints come from and sinks go. It holds nothing.
	// It and locationDebt are never stored.
	locationSupply
	// locationDebt is a negative quantity: what leaves it increases a debt, and what enters it repays one.
	locationDebt
)

var locationNames = [...]string{
	LocationAvailable: "available", LocationClaimable: "claimable", LocationListing: "listed", LocationDeposit: "deposit",
	LocationBid: "bid", LocationWaitlist: "waitlist", LocationTrade: "trade", LocationMessage: "in_transit", LocationDraw: "draw", LocationOrder: "order",
	LocationMail: "mail",
}

// String returns the location's name.
func (l Location) String() string {
	if l == 0 || int(l) >= len(locationNames) {
		return fmt.Sprintf("Location(%d)", uint8(l))
	}
	return locationNames[l]
}

// Position is an owner, a location and, for escrow, the object that holds the value.
type Position struct {
	// player is the owner in the locations that write to a ledger: available,
	// claimable, debt and supply. In the others, the owner may be a player of any shard.
	player                 *Player
	ownerAccount, objectID uint64
	positionTag
}

// positionTag keeps Position within four fields and 32 bytes. The compiler builds a
// larger struct on the stack and copies it with wide loads, which stall.
type positionTag struct {
	location    Location
	ownerRegion topology.RegionID
	// ignoresLimits is set by InInventoryAboveLimits.
	ignoresLimits bool
}

func (p Position) getOwner() topology.PlayerID {
	return topology.PlayerID{Account: p.ownerAccount, Region: p.ownerRegion}
}

func newPlayerPosition(player *Player, location Location) Position {
	return Position{player: player, positionTag: positionTag{location: location}}
}

// InInventory is the available value of owner. What does not fit there becomes claimable.
func InInventory(owner *Player) Position { return newPlayerPosition(owner, LocationAvailable) }

// InInventoryAboveLimits is InInventory as a destination without the catalog's limits, for an amount that FitsWithin has passed.
func InInventoryAboveLimits(owner *Player) Position {
	return Position{player: owner, positionTag: positionTag{location: LocationAvailable, ignoresLimits: true}}
}

// InClaimable is the claimable deliveries of owner. It can only be a source.
func InClaimable(owner *Player) Position { return newPlayerPosition(owner, LocationClaimable) }

// InSupply is the source of a mint or the destination of a sink, which is in the ledger of player.
func InSupply(player *Player) Position { return newPlayerPosition(player, locationSupply) }

// InEscrow is the value of owner that the listing, drop or trade objectID holds at location.
func InEscrow(location Location, owner topology.PlayerID, objectID uint64) Position {
	return Position{ownerAccount: owner.Account, objectID: objectID, positionTag: positionTag{location: location, ownerRegion: owner.Region}}
}

// InMessage is the value of owner in the message that is being built or applied.
func InMessage(owner topology.PlayerID) Position {
	return InEscrow(LocationMessage, owner, 0)
}

// Holding is a quantity of value and where it is.
type Holding struct {
	Location Location
	// Player owns the value, or is the recipient or author of its message.
	Player topology.PlayerID
	// ObjectID is the listing, drop or trade, or zero.
	ObjectID uint64
	command.Amount
	// For LocationMessage, these identify the message. One that its destination
	// has applied, but not yet acknowledged, is a copy and no longer value.
	Destination topology.ShardID
	Lane        outbox.Lane
	Sequence    uint64
}

// NewHolding returns amount at a position from InEscrow.
func NewHolding(position Position, amount command.Amount) Holding {
	return Holding{Location: position.location, Player: position.getOwner(), ObjectID: position.objectID, Amount: amount}
}
