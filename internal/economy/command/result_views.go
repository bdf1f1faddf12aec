package command

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// A Result stores its details in two integers, Reference and Value. This file
// gives each of their meanings a name. A getter returns zero for a result that
// has another meaning.

// ResultKind says what an operation's result with CodeOK contains.
type ResultKind uint8

// The kinds of result.
const (
	// ResultGoods is the serial that was bought or first minted, and the price
	// that was charged. Both may be zero.
	ResultGoods ResultKind = iota
	// ResultListing is the ID of a new listing and its deposit, or a refunded deposit.
	ResultListing
	// ResultObject is the ID of a new drop, trade or mail.
	ResultObject
	// ResultLeaseEpoch is the epoch of a new lease.
	ResultLeaseEpoch
	// ResultOfferVersion is a trade's version after an offer.
	ResultOfferVersion
	// ResultControl is the version that supersedes a control, and the time by which a region had to confirm it. Both may be zero.
	ResultControl
	// ResultExchange is the serial that was first minted, and the version of the updated items. Both may be zero.
	ResultExchange
	// ResultOrder is an order's ID, its filled quantity, the total price of that, and whether the remainder rests.
	ResultOrder
	// ResultShortfall is the serial that was first minted, and the units of the debits that the player lacked. Both may be zero.
	ResultShortfall
)

// A check returns Passed, which has no code, or the result that ends the command.
var (
	Passed    = Result{}
	Succeeded = Result{Code: CodeOK}
)

// NewResult returns a result without details.
func NewResult(code Code) Result { return Result{Code: code} }

// NewGoodsResult returns a ResultGoods.
func NewGoodsResult(serial uint64, price int64) Result {
	return Result{Code: CodeOK, Reference: serial, Value: price}
}

// NewExchangeResult returns a ResultExchange. Without itemVersion, that is also a ResultGoods without a price.
func NewExchangeResult(serial, itemVersion uint64) Result {
	return Result{Code: CodeOK, Reference: serial, Value: int64(itemVersion)}
}

// NewItemResult returns a rejection that concerns one unique item.
func NewItemResult(code Code, item *Amount, value int64) Result {
	return Result{Code: code, Asset: item.Asset, Reference: item.Serial, Value: value}
}

// NewListingResult returns a ResultListing.
func NewListingResult(id uint64, deposit int64) Result {
	return Result{Code: CodeOK, Reference: id, Value: deposit}
}

// NewObjectResult returns a ResultObject.
func NewObjectResult(id uint64) Result { return Result{Code: CodeOK, Reference: id} }

// NewLeaseResult returns a ResultLeaseEpoch.
func NewLeaseResult(epoch uint64) Result { return Result{Code: CodeOK, Reference: epoch} }

// NewOfferResult returns a ResultOfferVersion.
func NewOfferResult(offerVersion uint64) Result { return Result{Code: CodeOK, Reference: offerVersion} }

// NewStaleLeaseResult returns CodeStaleLease.
func NewStaleLeaseResult(currentEpoch uint64) Result {
	return Result{Code: CodeStaleLease, Reference: currentEpoch}
}

// NewMissingItemResult returns CodeInsufficientItems for a unique item.
func NewMissingItemResult(item *Amount) Result {
	return Result{Code: CodeInsufficientItems, Asset: item.Asset, Reference: item.Serial}
}

// NewTargetLookupResult returns CodeNeedsLookup for a target that only its creator can know to be absent.
func NewTargetLookupResult(target uint64) Result {
	return Result{Code: CodeNeedsLookup, Reference: target}
}

func (r *Result) hasKind(kind ResultKind) bool {
	return r.Code == CodeOK && r.Operation.GetDescriptor().Result == kind
}

func selectIf[T uint64 | int64](condition bool, value T) T {
	if !condition {
		return 0
	}
	return value
}

// GetSerial returns the serial of a ResultGoods, ResultExchange or ResultShortfall.
func (r *Result) GetSerial() uint64 {
	return selectIf(r.hasKind(ResultGoods) || r.hasKind(ResultExchange) || r.hasKind(ResultShortfall) && r.Operation != OperationClawBack, r.Reference)
}

// GetItemVersion returns the version of a ResultExchange.
func (r *Result) GetItemVersion() uint64 { return selectIf(r.hasKind(ResultExchange), uint64(r.Value)) }

// SetRunID records the Command.RunID of operation in a field that its result with CodeOK does not use:
// a mint and a freeze have no price, and a claw-back has no serial.
func (r *Result) SetRunID(operation Operation, runID uint32) {
	switch {
	case r.Code != CodeOK:
	case operation == OperationClawBack:
		r.Reference = uint64(runID)
	case hasRunIDInValue(operation):
		r.Value = int64(runID)
	}
}

func hasRunIDInValue(operation Operation) bool {
	return operation == OperationMint || operation == OperationFreezePlayer
}

// GetRunID reverses SetRunID.
func (r *Result) GetRunID() uint32 {
	if r.Operation == OperationClawBack {
		return uint32(selectIf(r.Code == CodeOK, r.Reference))
	}
	return uint32(selectIf(r.Code == CodeOK && hasRunIDInValue(r.Operation), r.Value))
}

// GetRejectedSerial reverses NewItemResult.
func (r *Result) GetRejectedSerial() uint64 {
	return selectIf(r.Code == CodeNotTradable || r.Code == CodeItemVersionMismatch || r.Code == CodeTooManyProperties, r.Reference)
}

// GetPrice returns the price of a ResultGoods or ResultOrder.
func (r *Result) GetPrice() int64 {
	return selectIf(r.hasKind(ResultGoods) && !hasRunIDInValue(r.Operation) || r.hasKind(ResultOrder), r.Value)
}

// GetCreatedID returns the ID of a ResultListing, ResultObject or ResultOrder.
func (r *Result) GetCreatedID() uint64 {
	return selectIf(r.hasKind(ResultListing) || r.hasKind(ResultObject) || r.hasKind(ResultOrder), r.Reference)
}

// GetDeposit returns the deposit of a ResultListing.
func (r *Result) GetDeposit() int64 { return selectIf(r.hasKind(ResultListing), r.Value) }

// GetLeaseEpoch returns the epoch of a ResultLeaseEpoch.
func (r *Result) GetLeaseEpoch() uint64 { return selectIf(r.hasKind(ResultLeaseEpoch), r.Reference) }

// GetOfferVersion returns the version of a ResultOfferVersion.
func (r *Result) GetOfferVersion() uint64 {
	return selectIf(r.hasKind(ResultOfferVersion), r.Reference)
}

// GetCurrentEpoch reverses NewStaleLeaseResult.
func (r *Result) GetCurrentEpoch() uint64 { return selectIf(r.Code == CodeStaleLease, r.Reference) }

// GetMissingSerial reverses NewMissingItemResult.
func (r *Result) GetMissingSerial() uint64 {
	return selectIf(r.Code == CodeInsufficientItems, r.Reference)
}

// GetLookupTarget reverses NewTargetLookupResult.
func (r *Result) GetLookupTarget() uint64 { return selectIf(r.Code == CodeNeedsLookup, r.Reference) }

// NewRedirectResult tells the engine to repeat a command under key.
func NewRedirectResult(key KeyID) Result {
	return Result{Code: CodeKeyRedirect, Reference: key.High, Value: int64(key.Low)}
}

// GetRedirectKey returns the key of NewRedirectResult.
func (r *Result) GetRedirectKey() KeyID { return KeyID{High: r.Reference, Low: uint64(r.Value)} }

// SetUnconfirmedRegions names, in a result with CodeOK, the regions that may not
// have applied a broadcast yet. It uses Asset, which no such result needs.
func (r *Result) SetUnconfirmedRegions(regions topology.RegionSet) {
	r.Asset = catalog.AssetID(regions)
}

// GetUnconfirmedRegions reverses SetUnconfirmedRegions.
func (r *Result) GetUnconfirmedRegions() topology.RegionSet {
	return topology.RegionSet(selectIf(r.Code == CodeOK && !r.hasKind(ResultOrder), uint64(r.Asset)))
}

// SetConfirmationDeadline sets the time of a ResultControl.
func (r *Result) SetConfirmationDeadline(deadline hlc.Timestamp) { r.Value = int64(deadline) }

// GetConfirmationDeadline reverses SetConfirmationDeadline.
func (r *Result) GetConfirmationDeadline() hlc.Timestamp {
	return hlc.Timestamp(selectIf(r.hasKind(ResultControl), max(r.Value, 0)))
}

// MarkDropAnnounced says, in a ResultControl or in the drop_closed of a control, that the drop has been announced. Such a result has no confirmation deadline.
func (r *Result) MarkDropAnnounced() { r.Value = -1 }

// IsDropAnnounced reverses MarkDropAnnounced.
func (r *Result) IsDropAnnounced() bool {
	return r.Operation == OperationControlDrop && (r.Code == CodeOK || r.Code == CodeDropClosed) && r.Value < 0
}

// SetSupersededBy sets the version of a ResultControl.
func (r *Result) SetSupersededBy(version hlc.Timestamp) { r.Reference = uint64(version) }

// GetSupersededBy reverses SetSupersededBy.
func (r *Result) GetSupersededBy() hlc.Timestamp {
	return hlc.Timestamp(selectIf(r.hasKind(ResultControl), r.Reference))
}

// MarkPlayerWrite says, in key_abandoned or key_not_found, that a player token has used the key.
func (r *Result) MarkPlayerWrite() { r.Value = 1 }

// HasPlayerWrite reverses MarkPlayerWrite.
func (r *Result) HasPlayerWrite() bool {
	return (r.Code == CodeKeyAbandoned || r.Code == CodeKeyNotFound) && r.Value != 0
}

// NewHeldStepResult returns CodeUnavailable for a key that is dated by a clock step which the cell has not followed.
func NewHeldStepResult() Result { return Result{Code: CodeUnavailable, Reference: 1} }

// HasHeldStep reverses NewHeldStepResult.
func (r *Result) HasHeldStep() bool { return r.Code == CodeUnavailable && r.Reference == 1 }

// NewDateCheckResult returns CodeUnavailable for a buy_drop that another cell has dated before opensAt. That cell must compare its time with shardTime.
func NewDateCheckResult(shardTime, opensAt hlc.Timestamp) Result {
	return Result{Code: CodeUnavailable, Reference: 2, Timestamp: shardTime, Value: int64(opensAt)}
}

// NeedsDateCheck reports whether NewDateCheckResult has made r.
func (r *Result) NeedsDateCheck() bool { return r.Code == CodeUnavailable && r.Reference == 2 }

// GetDateCheckTimes reverses NewDateCheckResult.
func (r *Result) GetDateCheckTimes() (shardTime, opensAt hlc.Timestamp) {
	return r.Timestamp, hlc.Timestamp(r.Value)
}
