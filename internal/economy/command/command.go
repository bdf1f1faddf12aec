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

// Operation selects what a Command does. The values are part of the stored format.
type Operation uint8

// The operations, each with the fields of Command that it uses.
const (
	OperationTransfer        Operation = iota + 1 // Counterparty, Debits
	OperationExchange                             // Debits (sunk), Credits (minted), Reason
	OperationMint                                 // Credits, Reason
	OperationSink                                 // Debits, Reason
	OperationCreateListing                        // Debits (one), Currency, Price or Auction, DurationMilliseconds
	OperationCancelListing                        // Target
	OperationBuy                                  // Target, Currency, Price (maximum per unit), Quantity
	OperationBid                                  // Target, Currency, Price
	OperationBuyDrop                              // Target
	OperationCreatePlayer                         // no fields
	OperationClaimDeliveries                      // no fields
	OperationAcquireLease                         // no fields
	OperationOpenTrade                            // Counterparty, Debits, DurationMilliseconds
	OperationOfferTrade                           // Target, Debits
	OperationConfirmTrade                         // Target, OfferVersion
	OperationCancelTrade                          // Target
	OperationCreateDrop                           // Drop, Currency, Price, Auction, DurationMilliseconds (of the auctions)
	OperationControlDrop                          // Target, DropAction, Drop.OpensAt
	OperationFreezePlayer                         // IsEnabled (true freezes)
	OperationRemoveListing                        // Target
	OperationSetSwitch                            // Feature, Reason, IsEnabled
	OperationCompensate                           // Target (the corrected ledger sequence number), Debits, Credits, Reason
	OperationUpdateCatalog                        // Text (from catalog.Catalog.Append)
	operationCount
)

// field is a bit set of the parts of a Command that an operation encodes.
type field uint16

const (
	fieldCounterparty field = 1 << iota
	fieldDebits
	fieldCredits
	fieldReason
	fieldPrice // Currency and Price
	fieldQuantity
	fieldAuction
	fieldDuration
	fieldOfferVersion
	fieldDrop
	fieldControl // DropAction, Feature and IsEnabled
	fieldText
	fieldTarget
)

var operations = [operationCount]struct {
	name   string
	fields field
}{
	OperationTransfer:        {"transfer", fieldCounterparty | fieldDebits},
	OperationExchange:        {"exchange", fieldDebits | fieldCredits | fieldReason},
	OperationMint:            {"mint", fieldCredits | fieldReason},
	OperationSink:            {"sink", fieldDebits | fieldReason},
	OperationCreateListing:   {"create_listing", fieldDebits | fieldPrice | fieldAuction | fieldDuration},
	OperationCancelListing:   {"cancel_listing", fieldTarget},
	OperationBuy:             {"buy", fieldTarget | fieldPrice | fieldQuantity},
	OperationBid:             {"bid", fieldTarget | fieldPrice},
	OperationBuyDrop:         {"buy_drop", fieldTarget},
	OperationCreatePlayer:    {"create_player", 0},
	OperationClaimDeliveries: {"claim_deliveries", 0},
	OperationAcquireLease:    {"acquire_lease", 0},
	OperationOpenTrade:       {"open_trade", fieldCounterparty | fieldDebits | fieldDuration},
	OperationOfferTrade:      {"offer_trade", fieldTarget | fieldDebits},
	OperationConfirmTrade:    {"confirm_trade", fieldTarget | fieldOfferVersion},
	OperationCancelTrade:     {"cancel_trade", fieldTarget},
	OperationCreateDrop:      {"create_drop", fieldDrop | fieldPrice | fieldAuction | fieldDuration},
	OperationControlDrop:     {"control_drop", fieldTarget | fieldControl | fieldDrop},
	OperationFreezePlayer:    {"freeze_player", fieldControl},
	OperationRemoveListing:   {"remove_listing", fieldTarget},
	OperationSetSwitch:       {"set_switch", fieldControl | fieldReason},
	OperationCompensate:      {"compensate", fieldDebits | fieldCredits | fieldReason | fieldTarget},
	OperationUpdateCatalog:   {"update_catalog", fieldText},
}

// String returns the operation's field name in WriteRequest.
func (o Operation) String() string {
	if o == 0 || o >= operationCount {
		return "unknown"
	}
	return operations[o].name
}

// IsOperator reports whether only an operator may issue the operation. Such an
// operation ignores freezes, leases and switches.
func (o Operation) IsOperator() bool { return o >= OperationCreateDrop }

// HasPayment reports whether the operation holds funds for a listing or drop to decide on.
func (o Operation) HasPayment() bool {
	return o == OperationBuy || o == OperationBid || o == OperationBuyDrop
}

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

// Feature is what a switch disables. The values equal the API's.
type Feature uint8

// The features.
const (
	FeatureTrading Feature = iota + 1
	FeatureTransfers
	FeatureMintReason
)

// Amount is a quantity of one asset, or one existing unique item.
type Amount struct {
	Asset    catalog.AssetID
	Quantity int64
	// Serial is set in debits of unique items, whose Quantity is 1. A credit of
	// a unique item type has no Serial and mints Quantity new items.
	Serial     uint64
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
// Debits and Credits. Fields that the operation does not use are not encoded,
// and Decode leaves them unspecified.
type Command struct {
	Operation Operation
	Key       KeyID
	Player    topology.PlayerID
	// Caller names the service or operator, for the ledger. Caller and LeaseEpoch
	// are outside the fingerprint, so that another server can retry a request.
	Caller []byte
	// LeaseEpoch is zero for a write that is not fenced.
	LeaseEpoch         uint64
	HasExpectedVersion bool
	ExpectedVersion    uint64

	// Target is a listing, drop or trade.
	Target       uint64
	Counterparty topology.PlayerID
	// Debits leave the player, and Credits are minted for the player.
	Debits, Credits      []Amount
	Reason               []byte
	Currency             catalog.AssetID
	Price                int64
	Quantity             int64
	DurationMilliseconds uint64
	Auction              AuctionTerms
	OfferVersion         uint64
	Drop                 DropTerms
	DropAction           DropAction
	Feature              Feature
	IsEnabled            bool
	Text                 []byte

	// Fingerprint is a hash of the operation and its parameters. Decode sets it.
	Fingerprint uint64
}

// Reset clears the command for reuse.
func (c *Command) Reset() { *c = Command{Debits: c.Debits[:0], Credits: c.Credits[:0]} }

func (o Operation) getFields() field { return operations[o].fields }

func (f field) contains(part field) bool { return f&part != 0 }
