// Package ledger is a shard's append-only record of every change to its
// players' holdings, and of every mint and sink.
//
// Entries are numbered from 1 and packed into pages. Each entry points back to
// its player's previous entry. Sequence numbers and page boundaries depend
// only on the entries, so they are equal on all replicas.
package ledger

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Kind says why a holding changed. The values are part of the stored format.
type Kind uint8

// The kinds. Only KindMint and KindSink change the supply of an asset.
const (
	// KindMint creates value: a grant, an exchange's output or a drop's stock.
	KindMint Kind = iota + 1
	// KindSink destroys value: a consumption, an exchange's input or a fee.
	KindSink
	// KindSent debits the sender of a transfer.
	KindSent
	// KindReceived credits the recipient of a transfer.
	KindReceived
	// KindReturned credits the sender of a transfer that could not be delivered.
	KindReturned
	// KindListed moves goods from the seller into a listing.
	KindListed
	// KindUnlisted returns the goods of a cancelled or expired listing.
	KindUnlisted
	// KindHeld moves a purchase's price, a bid, a deposit or a trade offer into escrow.
	KindHeld
	// KindRefunded returns held value.
	KindRefunded
	// KindOutbid returns a bid that a higher bid displaced.
	KindOutbid
	// KindBought credits the goods of a fixed-price purchase.
	KindBought
	// KindWon credits the goods of an auction.
	KindWon
	// KindSold credits the seller's proceeds, which are zero if the fee equals the price.
	KindSold
	// KindTraded credits the counterparty's side of a committed trade. It has no asset if that side is empty.
	KindTraded
	// KindClaimed moves a claimable delivery into the inventory.
	KindClaimed
	// KindOperator logs an operator's action, which Reason describes. It has no asset.
	KindOperator
	// KindUpdated changes the state of a unique item, and moves nothing. Its Details are the length-prefixed
	// state after the update and, in the item's first one, that before it.
	KindUpdated
	// KindFilled credits the goods or the proceeds of an order. Its Details are three uvarints: the
	// quantity, its total price, and the quantity that still rests.
	KindFilled
	// KindRepaid is the pair of entries that reduces a balance and a debt by the same quantity.
	KindRepaid
	// KindNotified tells the player of the event that Reason names. It has no asset.
	KindNotified
	kindCount
)

var kindNames = [kindCount]string{
	"", "mint", "sink", "sent", "received", "returned", "listed", "unlisted",
	"held", "refunded", "outbid", "bought", "won", "sold", "traded", "claimed", "operator", "updated", "filled", "repaid", "notified",
}

// hasDetails reports whether an entry of the kind ends with its Details.
func (k Kind) hasDetails() bool { return k == KindUpdated || k == KindFilled }

// String returns the kind's name.
func (k Kind) String() string {
	if k == 0 || k >= kindCount {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Holding says which quantity an entry's Amount changes. The values are part
// of the stored format.
type Holding uint8

const (
	// HoldingAvailable is the player's spendable balance or inventory.
	HoldingAvailable Holding = iota
	// HoldingClaimable is the player's deliveries that did not fit.
	HoldingClaimable
	// HoldingEscrow is value that no player holds. A mint or sink uses it, such as a drop's
	// stock or a fee taken from a payment in escrow, and so does an entry without an asset.
	HoldingEscrow
	// HoldingDebt is the negative of what the player owes. The entry's Balance is the debt after it.
	HoldingDebt
	holdingCount
)

// String returns the holding's name.
func (h Holding) String() string {
	if h >= holdingCount {
		return fmt.Sprintf("holding(%d)", uint8(h))
	}
	return [holdingCount]string{"available", "claimable", "escrow", "debt"}[h]
}

// Entry is one change of one asset.
type Entry struct {
	Kind    Kind
	Holding Holding
	// HasCounterparty says whether Counterparty is set.
	HasCounterparty bool
	// HasOperatorReason says that an operator has supplied Reason. Only format.Version4 sets it.
	HasOperatorReason bool
	// Asset is a catalog asset ID.
	Asset uint32
	// Account is the player's account number. The region is the shard's.
	Account uint64
	// Version is the player's version after the write that made the entry.
	Version uint64
	// Amount is positive for a credit or mint, and negative for a debit or sink.
	Amount int64
	// Balance is the player's available quantity of Asset after the entry. It
	// is zero for a unique item, and for HoldingClaimable and HoldingEscrow.
	Balance int64
	// Serial is the serial number of a unique item, or zero.
	Serial uint64
	// Reference is the ID of a listing, drop or trade, or zero.
	Reference uint64
	// Corrects is zero, or the entry that this one compensates; see NewCorrection.
	Corrects     uint64
	Counterparty topology.PlayerID
	// Reason and Service, the name of the caller, may be empty. Append copies
	// them; in a decoded entry they alias the page.
	Reason, Service []byte
	// Details depends on Kind, and is empty for most. It is copied and aliased like Reason.
	Details []byte
	// ExternalReference is empty, or that of the write which has caused the entry. It is copied and aliased like Reason.
	ExternalReference []byte

	// Sequence is the entry's number in its shard's ledger. Append sets it.
	Sequence uint64
	// Previous is the Sequence of the player's previous entry, or zero. Append sets it.
	Previous uint64
	// Timestamp is the time of the log entry. Append sets it.
	Timestamp hlc.Timestamp
}

// NewCorrection returns the Entry.Corrects of shard for entryID. It is the sequence number of an entry of
// that shard. An entry of another shard, which a player's earlier ID has, gives a value above every sequence number.
func NewCorrection(shard topology.ShardID, entryID uint64) uint64 {
	return entryID ^ topology.NewObjectID(shard, 0)
}

// GetCorrectedID reverses NewCorrection.
func GetCorrectedID(shard topology.ShardID, corrects uint64) uint64 {
	return NewCorrection(shard, corrects)
}

// ReasonDiscarded is the reason of a discarded delivery's sink.
const ReasonDiscarded = "discarded"
