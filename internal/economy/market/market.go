// Package market has fixed-price listings and auctions.
//
// A listing lives on its seller's shard, which holds the goods, the deposit and
// the highest bid in escrow. A buy or bid reserves funds on the buyer's shard,
// is decided on the listing's, and settles on the buyer's.
package market

import (
	"math"
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/opentime"
	"github.com/sulvane/sunreach/internal/economy/prices"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const (
	recordListing   = kv.KindListing
	recordPrice     = 'q'
	recordFacts     = 'f'
	recordDeadlines = 'k'
	recordRemovals  = 'X'
)

// The ledger reasons of the sinks that the market makes.
var (
	reasonSaleFee        = []byte("sale_fee")
	reasonListingDeposit = []byte("listing_deposit")
)

// Drops is what the auction of a drop's copy needs from its drop. listingID is such an auction.
type Drops interface {
	supersededDrops
	// HasAuction reports whether a drop that the shard knows has listingID.
	HasAuction(listingID uint64) bool
	// RejectUnknown ends a command on an auction that HasAuction does not know.
	RejectUnknown(listingID uint64, notFound command.Code) command.Result
	// CheckBid runs on the bidder's shard, and CheckOpen on the listing's.
	CheckBid(listingID uint64, bidder *holdings.Player) command.Result
	CheckOpen(listingID uint64) command.Result
	// IsHidden reports whether listingID is an auction of a drop that is not announced yet.
	IsHidden(listingID uint64) bool
	// ReportAuctionEnd runs on the listing's shard when the auction ends.
	ReportAuctionEnd(listingID uint64, isSold bool)
	// ReportOutageEnd runs when trading is switched on again on the shard, or its leader accepts writes again.
	ReportOutageEnd()
	GetOpensAt(listingID uint64) hlc.Timestamp
	// GetStopwatch returns the drop's own open time, in which the auction's deadline is.
	GetStopwatch(listingID uint64) opentime.Stopwatch
	// GetExpiryDelay returns zero, or for how much longer a due auction without a winner stays open, because its drop may have been postponed.
	GetExpiryDelay(listingID uint64) opentime.Time
	// CountBid counts a bid that CheckBid has passed, and that is not refused, as demand.
	CountBid(listingID uint64)
	// ChangeClaimCount counts a bid, or its loss, for the drop's per-player limit.
	ChangeClaimCount(bidder *holdings.Player, listingID uint64, change int32)
	// DeliverCopy takes the price out of the settlement's refund, and mints the copy.
	DeliverCopy(buyer *holdings.Player, listingID uint64, settlement *message.Settlement)
}

// Listings is the module.
type Listings struct {
	module.Services
	// Drops is set before the first entry.
	Drops Drops
	supersededState

	rows     records.Table[record]
	events   records.Blobs
	prices   priceHistory
	facts    factCache
	removals deferredRemovals
	failover failoverWindow
	// rules is current, unless the shard has an earlier cluster version.
	rules   deadlineRules
	current openTimeRules

	// Changes and PriceChanges have those of the current entry, in order.
	Changes                   []Image
	PriceChanges              []prices.Row
	reportBuffer, eventBuffer []byte
	// RefusedBidTargets has the open auctions that have heard of a refused bid in the current entry.
	RefusedBidTargets []uint64
	// reportedBidTargets has those on which the current entry has refused one.
	reportedBidTargets []uint64
	// HasProlongedAuction says that a refused bid or a failover has ever moved a deadline of the shard.
	HasProlongedAuction bool
}

// NewListings returns an empty market, and registers its records.
func NewListings(services module.Services) *Listings {
	l := &Listings{Services: services}
	l.rows.Register(&l.Records, recordListing, records.Codec[record]{Append: l.appendListing, Load: l.loadListing})
	l.prices.rows.Register(&l.Records, recordPrice, records.Codec[prices.Row]{Append: appendPriceRow, Load: l.prices.loadRow})
	l.Records.Register(recordFacts, &l.facts)
	l.removals = deferredRemovals{timers: &l.Timers, listingIDs: map[uint64]bool{}}
	l.Records.Register(recordRemovals, &l.removals)
	l.initializeRules()
	return l
}

// ListHandlers implements module.Module.
func (l *Listings) ListHandlers() module.Handlers {
	handlers := module.Handlers{
		Operations: map[command.Operation]module.Operation{
			command.OperationCreateListing: {Execute: l.executeCreate},
			command.OperationCancelListing: {Execute: l.executeCancel},
			command.OperationRemoveListing: {Reserve: l.reserveRemoval, Decide: l.decideRemoval, Settle: l.settleRemoval},
			command.OperationBuy:           {Reserve: l.reserveBuy, Decide: l.decideBuy, Settle: l.settleBuy},
			command.OperationBid:           {Reserve: l.reserveBid, Decide: l.decideBid, Settle: l.settleBid},
		},
		Notices: map[message.Kind]func(*message.Notice) error{message.KindRefusedBid: l.applyRefusedBid},
		Timers: map[uint8]func(uint64){
			apply.TimerListingExpiry: l.current.expireNext, apply.TimerListingSweep: l.current.sweep.runStep, apply.TimerListingRemoval: l.completeNextRemoval,
		},
	}
	l.addSupersededHandlers(&handlers)
	return handlers
}

// multiplyPrice multiplies two positive integers and reports whether the product fits.
func multiplyPrice(unitPrice, quantity int64) (int64, bool) {
	high, low := bits.Mul64(uint64(unitPrice), uint64(quantity))
	return int64(low), high == 0 && low <= math.MaxInt64
}

func (l *Listings) executeCreate(request *command.Command, seller *holdings.Player) command.Result {
	if result := l.CheckAssetKind(request.Currency, catalog.KindCurrency); result.Code != 0 {
		return result
	}
	if l.Catalog.GetAsset(request.Currency).IsSoulbound {
		return command.Result{Code: command.CodeNotTradable, Asset: request.Currency}
	}
	if result := l.CheckListingDuration(request.DurationMilliseconds, &request.Auction); result.Code != 0 {
		return result
	}
	askingPrice, isRepresentable := multiplyPrice(request.Price, request.Debits[0].Quantity)
	if !isRepresentable {
		return command.NewResult(command.CodeAmountOverflow)
	}
	rules := l.Catalog.GetRules()
	deposit := rules.ListingDeposit.ApplyTo(max(askingPrice, request.Auction.StartingBid))
	if deposit > 0 {
		request.Debits = append(request.Debits, command.Amount{Asset: request.Currency, Quantity: deposit})
	}
	if result := l.Holdings.CheckDebits(seller, request.Debits, true); result.Code != 0 {
		return result
	}
	if result := l.CheckIDs(objectid.Listing, 1); result.Code != 0 {
		return result
	}

	id, goods := l.AllocateIDs(objectid.Listing, 1), &request.Debits[0]
	value := l.insertListing(&Listing{
		ID: id, Seller: request.Player, Asset: goods.Asset, Quantity: goods.Quantity, Serial: goods.Serial,
		Currency: request.Currency, UnitPrice: request.Price, Auction: request.Auction,
	})
	value.deposit, value.saleFee = deposit, rules.SaleFee
	available := holdings.InInventory(l.Holdings.ChangePlayer(seller))
	l.Holdings.Move(available, value.getGoodsPosition(), goods, &holdings.Cause{Kind: ledger.KindListed, Reference: id})
	l.Holdings.MoveAll(available, value.getDepositPosition(), request.Debits[1:],
		&holdings.Cause{Kind: ledger.KindHeld, Reference: id, Reason: reasonListingDeposit})
	l.Holdings.AddToIndex(seller, holdings.IndexListings, id)
	l.rules.startDeadline(value, request.DurationMilliseconds)
	l.publishListing(value, nil)
	return command.NewListingResult(id, deposit)
}

// findOpenListing returns a listing of this shard, or the rejection.
func (l *Listings) findOpenListing(id uint64, operation command.Operation) (*Row, command.Result) {
	switch target := l.ExpireIfDue(id); {
	case target != nil:
		if result := l.rules.checkRequest(&target.Value, operation); result.Code != 0 {
			return nil, result
		}
		return target, command.Passed
	case l.HasCreated(id):
		return nil, command.NewResult(command.CodeListingClosed)
	}
	return nil, command.NewResult(command.CodeListingNotFound)
}

// HasCreated reports whether id is or was a listing of this shard, or the auction of a known drop.
func (l *Listings) HasCreated(id uint64) bool {
	return l.IDs.HasAllocated(objectid.Listing, id) || l.Drops.HasAuction(id)
}

func (l *Listings) executeCancel(request *command.Command, seller *holdings.Player) command.Result {
	if decider, exists := l.Shards.FindObjectShard(request.Target); exists && (decider != l.Shard || objectid.IsDropAuction(request.Target)) {
		return command.NewResult(command.CodeNotSeller) // A listing lives on its seller's shard, and a drop's auction has no seller.
	}
	target, result := l.findOpenListing(request.Target, request.Operation)
	switch {
	case target == nil:
		return result
	case target.Value.Seller.Account != seller.Key:
		return command.NewResult(command.CodeNotSeller)
	case target.Value.HighestBid > 0:
		return command.NewResult(command.CodeListingHasBids)
	}
	var refundedDeposit int64
	if l.checkSeller(&target.Value).Code != 0 { // Nobody can buy it.
		refundedDeposit = target.Value.deposit
	}
	l.endUnsoldListing(target, StateCancelled, refundedDeposit > 0)
	return command.NewListingResult(0, refundedDeposit)
}

// endUnsoldListing refunds the highest bidder and returns the remaining goods.
func (l *Listings) endUnsoldListing(target *Row, state State, isDepositRefunded bool) {
	value := l.rows.Edit(target)
	l.refundHighestBid(value, ledger.KindRefunded, closedFloor)
	if value.DropID != 0 {
		l.closeListing(target, state, nil)
		return
	}
	seller := l.Holdings.ChangePlayer(l.Holdings.FindPlayer(value.Seller.Account))
	goods := value.getGoods(value.Quantity)
	l.Holdings.Move(value.getGoodsPosition(), holdings.InInventory(seller), &goods, &holdings.Cause{Kind: ledger.KindUnlisted, Reference: value.ID})
	if isDepositRefunded {
		l.releaseDeposit(value, holdings.InInventory(seller), ledger.KindRefunded)
	} else {
		l.releaseDeposit(value, holdings.InSupply(seller), ledger.KindSink)
	}
	l.closeListing(target, state, goods.Attributes)
}

func (l *Listings) releaseDeposit(value *record, to holdings.Position, kind ledger.Kind) {
	deposit := value.getFunds(value.deposit)
	l.Holdings.Move(value.getDepositPosition(), to, &deposit, &holdings.Cause{Kind: kind, Reference: value.ID, Reason: reasonListingDeposit})
}
