// Package command defines the writes that the economy state machine accepts,
// their results, and the compact encodings of both.
package command

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Limits of one command. The API checks them and names the offending field;
// Validate checks them again, so that the state machine does not depend on it.
const (
	// MaxAmountCount bounds Debits and Credits, each.
	MaxAmountCount = 256
	// MaxUniqueMintCount bounds the quantity of one credit of a unique item type.
	MaxUniqueMintCount = 1000
	// MaxAttributesSizeBytes bounds the attributes of a unique item.
	MaxAttributesSizeBytes = 1024
	// MaxReasonSizeBytes bounds Reason and Caller, each.
	MaxReasonSizeBytes = 64
	// MaxExternalReferenceSizeBytes bounds ExternalReference.
	MaxExternalReferenceSizeBytes = 128
	// MaxDurationMilliseconds bounds every duration. It is 365 days.
	MaxDurationMilliseconds = 365 * 24 * 3600 * 1000
	// MaxDropStockCount bounds a drop's fixed-price copies.
	MaxDropStockCount = 100_000
	// MaxDropAuctionCount bounds a drop's auctioned copies.
	MaxDropAuctionCount = 1000
	// MaxBucketsPerRegion bounds a drop's escrow buckets in one region. A region
	// with fewer shards has one bucket per shard.
	MaxBucketsPerRegion = 16
	// MaxOpensAt bounds a drop's opening time. It is in the year 2255.
	MaxOpensAt hlc.Timestamp = 1 << 53
)

// DropAction is an operator's change to a drop. The values equal the API's.
type DropAction uint8

// The drop actions.
const (
	DropActionPause DropAction = iota + 1
	DropActionResume
	DropActionReschedule
	DropActionClose
	DropActionCancel
)

var dropActionNames = map[DropAction]string{
	DropActionPause: "pause", DropActionResume: "resume", DropActionReschedule: "reschedule", DropActionClose: "close", DropActionCancel: "cancel",
}

// String returns the action's name in the ledger, which is empty for an unknown action.
func (a DropAction) String() string { return dropActionNames[a] }

// Feature is what a switch disables. The values equal the API's.
type Feature uint8

// The features.
const (
	FeatureTrading Feature = iota + 1
	FeatureTransfers
	FeatureMintReason
)

var featureNames = map[Feature]string{FeatureTrading: "trading", FeatureTransfers: "transfers", FeatureMintReason: "mint_reason"}

// String returns the feature's name in the ledger, which is empty for an unknown feature.
func (f Feature) String() string { return featureNames[f] }

// Amount is a quantity of one asset, or one existing unique item.
type Amount struct {
	Asset    catalog.AssetID
	Quantity int64
	// Serial is set in debits of unique items, whose Quantity is 1. A credit of
	// a unique item type has no Serial and mints Quantity new items.
	Serial uint64
	// Attributes is the encoded ItemState of a unique item.
	Attributes []byte
}

// AuctionTerms prices a whole lot. StartingBid is zero for a fixed price.
type AuctionTerms struct {
	StartingBid int64
	// MinIncrement is at least 1 in an auction.
	MinIncrement             int64
	BuyoutPrice              int64
	ReservePrice             int64
	ExtensionMilliseconds    uint64
	MaxExtensionMilliseconds uint64
}

// DropTerms are the parts of a drop's definition that only drops have.
type DropTerms struct {
	Item         catalog.AssetID
	StockCount   uint32
	AuctionCount uint32
	// PlayerLimit and BucketsPerRegion are at least 1.
	PlayerLimit      uint32
	BucketsPerRegion uint32
	// OpensAt is zero for "now".
	OpensAt hlc.Timestamp
	// RegionWeights is indexed by RegionID. All zeros means equal shares.
	RegionWeights [topology.MaxRegionCount]uint32
}

// Command is one write. It is reusable: Decode and Reset keep the capacity of
// Debits, Credits and Updates. Fields that the operation does not use are not encoded,
// and Decode leaves them unspecified.
type Command struct {
	Operation Operation
	Key       KeyID
	// CanonicalKey is the ID of the key's canonical spelling, or zero if that is Key.
	CanonicalKey KeyID
	// VariantKey is zero, or the ID of another spelling under which format.Version1 may have recorded the write.
	VariantKey KeyID
	// IsVariantKnown says that a node of format.Version3 has computed VariantKey.
	IsVariantKnown bool
	Player         topology.PlayerID
	// Caller names the service or operator, for the ledger. Caller and LeaseEpoch
	// are outside the fingerprint, so that another server can retry a request.
	Caller []byte
	// ReceivedAt is the cell time at which this attempt of a buy_drop reached a node, or zero.
	// It is outside the fingerprint too.
	ReceivedAt hlc.Timestamp
	// IsDatedByOtherCell says that ReceivedAt has not been compared with the time of the player's cell.
	// From format.Version4 it says that ReceivedAt is only a lower bound, because the node was unsure of the time.
	IsDatedByOtherCell bool
	// RunID is zero, or identifies the sender of a mint, claw-back or freeze, whose result repeats it. It is outside the fingerprint.
	RunID uint32
	// NotAfter is zero, or the last timestamp at which this attempt may execute. It is outside the fingerprint.
	NotAfter hlc.Timestamp
	// MayUseDiskReserve marks a write of an operator that is not bulk work, from format.Version5. It is outside the fingerprint.
	MayUseDiskReserve bool
	// DefaultKey is zero, or the ID that the key has under the default player, and so the same whichever shard a repetition
	// selects. It is outside the fingerprint; see SetDefaultKey.
	DefaultKey KeyID
	// KeyProbe is outside the fingerprint.
	KeyProbe KeyProbe
	// Inheritance is empty, or what the earlier IDs of Player know; see package inheritance. It is outside the fingerprint.
	Inheritance []byte
	// DrawSeed is the node's random choice for this attempt to create a draw, and outside the fingerprint.
	DrawSeed DrawSeed
	// LeaseEpoch is zero for a write that is not fenced.
	LeaseEpoch         uint64
	HasExpectedVersion bool
	ExpectedVersion    uint64

	// ExternalReference is empty, or the caller's own ID of the write, which its ledger entries repeat.
	ExternalReference []byte

	// Target is a listing, drop, trade, order or order book.
	Target       uint64
	Counterparty topology.PlayerID
	// Debits leave the player, and Credits are minted for the player.
	Debits, Credits      []Amount
	Updates              []ItemUpdate
	Reason               []byte
	Currency             catalog.AssetID
	Price                int64
	Quantity             int64
	DurationMilliseconds uint64
	Auction              AuctionTerms
	OfferVersion         uint64
	Drop                 DropTerms
	Order                OrderTerms
	Receipt              topology.ReceiptKey
	Shortfall            ShortfallPolicy
	// Serial is a copy of the drop Target.
	Serial      uint64
	DropOptions DropOptions
	DropAction  DropAction
	Feature     Feature
	IsEnabled   bool
	// ControlVersion is zero, or the version that the caller has chosen for a switch or a drop's control.
	ControlVersion hlc.Timestamp
	Text           []byte
	IsAdditional   bool

	// The next three fields are outside the fingerprint, so that a retry is the same
	// request before and after format.Version2, which has them.

	// OperatorRequest is the encoded WriteRequest of an operator's action, for the trail. It is empty for any other write.
	OperatorRequest []byte
	// CatalogOmissions is set if the shard must refuse a catalog update that resets an
	// omitted key, or deletes history without IsPruningConfirmed.
	CatalogOmissions   catalog.Omissions
	IsPruningConfirmed bool
	// PartialCatalog is empty, or an update without its unchanged assets. Text is then the digest of the whole
	// catalog. It is outside the fingerprint, because a retry finds other assets unchanged.
	PartialCatalog []byte

	// Fingerprint is a hash of the operation and its parameters. Decode sets it.
	Fingerprint uint64
}

// PlayerCaller is the Caller of a write that was made with a player token.
const PlayerCaller = "player"

// IsByPlayer reports whether the write was made with a player token.
func (c *Command) IsByPlayer() bool { return string(c.Caller) == PlayerCaller }

// HasCanonicalKey reports whether the command's key is not in its canonical spelling.
func (c *Command) HasCanonicalKey() bool { return c.CanonicalKey != KeyID{} }

// Reset clears the command for reuse.
func (c *Command) Reset() {
	*c = Command{Debits: c.Debits[:0], Credits: c.Credits[:0], Updates: c.Updates[:0]}
}
