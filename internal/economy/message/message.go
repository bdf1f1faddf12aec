// Package message defines what shards send each other, and queues it.
//
// All kinds share one encoding: an Envelope, a head and, except in a Credit, a
// tail. Each type of this package names the fields that its kind uses; the
// others are zero.
package message

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// Kind follows the envelope of a message. The values are part of the stored
// format, and a new layout gets a new kind.
type Kind uint8

// The kinds. All but the first three are a Notice.
const (
	KindCredit Kind = iota + 1
	KindRequest
	KindSettlement
	// KindSetting carries a setting, which a settlement acknowledges if HoldID is set.
	KindSetting
	// KindBucketReport carries a drop's definition, a bucket's report and any donated copies.
	KindBucketReport
	// KindDropHint carries a drop's definition and what a bucket knows of its stock.
	KindDropHint
	// KindDropAuctionEnd tells a drop's creator that one of its auctions has ended.
	KindDropAuctionEnd
	// KindDrawReport gives a draw's creator a shard's lowest tickets, KindDrawOutcome gives the
	// shard its winners, and KindDrawSettled says that the shard has settled every entry.
	KindDrawReport
	KindDrawOutcome
	KindDrawSettled
	// KindDrawClosed tells the creator of a sealed draw that a shard has closed its entries, and KindDrawSeed
	// gives the shard the seed once all have. KindDropSync asks for or gives a drop's definition. All need format.Version3.
	KindDrawClosed
	KindDrawSeed
	KindDropSync
	// KindTradeOffer gives a party's shard the offer that a trade has in escrow. It needs format.Version3.
	KindTradeOffer
	// KindChecksumProbe has no effect. It gives its destination a channel position that follows from the source's entries so far. It needs format.Version3.
	KindChecksumProbe
	// KindOutageSync asks for or gives the periods of a downtime for which trading was off. It needs format.Version3.
	KindOutageSync
	// KindDropConfirmation gives a drop's creator the definition that a shard has reached. It needs format.Version4.
	KindDropConfirmation
	// KindRegionReady passes once in each direction between a shard of an added region and each earlier shard.
	// Its Arguments.Unsigned is the sender's apply.EpochClock.RestoredAt. It needs format.Version4.
	KindRegionReady
	// KindTradeInvitation tells the shard of a trade's counterparty that the trade has opened or ended. It needs format.Version4.
	KindTradeInvitation
	// KindRefusedBid tells an auction's shard that the sender's leader has refused a bid on it. It needs format.Version5.
	KindRefusedBid
	// KindCount exceeds every kind.
	KindCount
)

func (k Kind) isKnown() bool { return k >= KindCredit && k < KindCount }

// SettingKind is the first byte of a setting, a value that every shard has a copy of.
type SettingKind uint8

// The kinds of setting.
const (
	SettingCatalog SettingKind = iota + 1
	SettingSwitch
	SettingDrop
	SettingFreeze
	// SettingCatalogPatch replaces SettingCatalog from format.Version3.
	SettingCatalogPatch
	// SettingDropControl is an operator's action followed by a SettingDrop. It needs format.Version4.
	SettingDropControl
	// SettingCatalogPart is a part of a large SettingCatalogPatch. It needs format.Version4.
	SettingCatalogPart
	// SettingKindCount exceeds every kind.
	SettingKindCount
)

// CreditKind is the tag that precedes a credit's Details. The values are part of the stored format.
type CreditKind uint8

// The kinds of credits. All but the first need format.Version4.
const (
	// CreditPlain is a transfer, its return, or the outcome of the trade TradeID.
	CreditPlain CreditKind = 0
	// CreditOrder is a fill or the refund of the order TradeID. Its Details are one byte.
	CreditOrder CreditKind = iota + 1
	// CreditMail is the arrival or the end of the mail TradeID.
	CreditMail
	// CreditMove is a part of the move of Counterparty to Recipient.
	CreditMove
	// CreditReversal has no amounts. A later ID of Recipient has reversed the drop sale whose serial is in Details.
	CreditReversal
	// CreditErasure has no amounts, and Recipient only selects its shard. Counterparty has been erased. It needs format.Version5.
	CreditErasure
	CreditKindCount
)

// Credit gives value to a player: a transfer, its return, a trade's outcome, or a fill or refund of an order.
type Credit struct {
	Envelope
	LedgerKind              ledger.Kind
	Recipient, Counterparty topology.PlayerID
	// TradeID is the trade, order or mail, and zero for a transfer.
	TradeID uint64
	Amounts []command.Amount
	// IsUnpaid marks a trade's offer for which Recipient has given nothing, from format.Version3.
	IsUnpaid bool
	// Kind selects the module that applies the credit, and that defines Details. Those are empty only in a CreditPlain.
	Kind    CreditKind
	Details []byte
	// ExternalReference is set by the Sender. It needs format.Version4.
	ExternalReference []byte
}

// Arguments is the encoded parameters of a Request or Notice. The module that
// sends one converts them to and from a type of its own.
type Arguments struct {
	Unsigned uint64
	Signed   int64
	// Details is empty in a Notice, and in format.Version1.
	Details []byte
}

// Request asks the owner of Target for a decision, on behalf of a hold of Player.
type Request struct {
	Envelope
	// Source is the shard that sent an incoming request. It is not encoded.
	Source    topology.ShardID
	Operation command.Operation
	Player    topology.PlayerID
	Target    uint64
	HoldID    uint64
	// Amounts is the payment or the offer.
	Amounts   []command.Amount
	Arguments Arguments
	// Setting is empty, or defines the drop that is or auctions Target.
	Setting []byte
	// ExternalReference is set by the Sender. It needs format.Version4.
	ExternalReference []byte
}

// Settlement decides a pending hold of Player, or ends a leading bid.
type Settlement struct {
	Envelope
	Player topology.PlayerID
	HoldID uint64
	// Result is the decision, without Version and Operation. It has no code if a bid has lost.
	Result command.Result
	// Refund is what returns to Player. Of a drop's copy, it still includes the price.
	Refund []command.Amount
	// RefundKind defaults to ledger.KindRefunded.
	RefundKind ledger.Kind
	// Goods is what Player has bought from Seller.
	Goods  []command.Amount
	Seller topology.PlayerID
	// BidFloor is zero, or a lower bound of the listing's least acceptable bid.
	BidFloor uint64
	// MinOpenDuration is the true time from the decision for which only its drop's cancellation can end the auction. It needs format.Version5.
	MinOpenDuration time.Duration
	// Setting is empty, or one for the player's shard to broadcast.
	Setting []byte
	// SupersededBy is zero, or the version of another value that prevails over the acknowledged setting.
	// A negative value leaves the region unconfirmed without naming a version. It needs format.Version4.
	SupersededBy hlc.Timestamp
	// Details is empty, or defined by the module that settles the hold. It needs format.Version4.
	Details []byte
}

// ArrivedLate is the SupersededBy of a shard that has applied a setting too late for its purpose.
const ArrivedLate hlc.Timestamp = -1

// Notice is a message without value, whose Payload a module defines.
type Notice struct {
	Envelope
	// Source is the shard that sent an incoming notice. It is not encoded.
	Source topology.ShardID
	Kind   Kind
	// Player and HoldID identify the hold that awaits an acknowledgement.
	Player    topology.PlayerID
	HoldID    uint64
	Target    uint64
	Arguments Arguments
	Payload   []byte
}

// Incoming is a decoded message. Only the field of its Kind is meaningful.
type Incoming struct {
	Kind       Kind
	Source     topology.ShardID
	Credit     Credit
	Request    Request
	Settlement Settlement
	Notice     Notice
}

// GetValue returns the value that the message carries, the player whom it is
// for or from, and the listing, drop or trade that the message names, or zero.
func (m *Incoming) GetValue() (amounts, goods []command.Amount, player topology.PlayerID, objectID uint64) {
	switch m.Kind {
	case KindCredit:
		return m.Credit.Amounts, nil, m.Credit.Recipient, m.Credit.TradeID
	case KindRequest:
		return m.Request.Amounts, nil, m.Request.Player, m.Request.Target
	case KindSettlement:
		return m.Settlement.Refund, m.Settlement.Goods, m.Settlement.Player, 0
	}
	return nil, nil, m.Notice.Player, m.Notice.Target
}
