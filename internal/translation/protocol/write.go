package protocol

import (
	"cmp"
	"math"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	defaultWaitMilliseconds = 2000
	maxWaitMilliseconds     = 30_000
)

// GetWait returns how long the server waits for the final result of request.
func GetWait(request *sunreachv1.WriteRequest) time.Duration {
	if request.WaitMs == nil {
		return defaultWaitMilliseconds * time.Millisecond
	}
	return time.Duration(request.GetWaitMs()) * time.Millisecond
}

// checkControlTimestamp validates a field that only set_switch and control_drop use.
func (t *Translator) checkControlTimestamp(field string, value int64) hlc.Timestamp {
	checked := hlc.Timestamp(checkRange(t, field, value, 0, int64(command.MaxOpensAt)))
	if operation := t.command.Operation; checked != 0 && operation.GetDescriptor().Result != command.ResultControl {
		t.failField(field, "=%d is set, but %s does not use it", value, operation)
	}
	return checked
}

// TranslateWrite validates request and returns its command, which is valid
// until the next call. The shard of the command's Player executes it.
// An error comes with a command only if it has SparesRetry.
func (t *Translator) TranslateWrite(request *sunreachv1.WriteRequest) (*command.Command, *Error) {
	c := &t.command
	c.Reset()
	t.text, t.failure, t.deferredFailure, t.scope, t.uniqueMintCount = t.text[:0], nil, nil, "", 0
	if !t.translateInventoryOperation(request) && !t.translateMarketOperation(request) &&
		!t.translateTradeOperation(request) && !t.translateOperatorOperation(request) && !t.translatePaymentOperation(request) && !t.translateMailOperation(request) && !t.translateAccountOperation(request) {
		t.failField("operation", " is required: set one field such as transfer, buy or create_listing")
	}
	t.scope = ""
	playerRule := c.Operation.GetDescriptor().Player
	if request.GetPlayer() != "" || playerRule != command.PlayerIsOptional && playerRule != command.PlayerIsZero {
		c.Player = t.parsePlayer("player", request.GetPlayer())
	}
	if playerRule == command.PlayerIsZero && c.Player != (topology.PlayerID{}) {
		t.failField("player", "=%q must be empty for %s", request.GetPlayer(), c.Operation)
	}
	t.checkRequiredText("idempotency_key", request.GetIdempotencyKey(), command.MaxKeySizeBytes)
	checkRange(t, "wait_ms", request.GetWaitMs(), 0, maxWaitMilliseconds)
	c.NotAfter = t.checkControlTimestamp("not_after", request.GetNotAfter())
	c.ControlVersion = t.checkControlTimestamp("control_version", request.GetControlVersion())
	if reference := request.GetExternalReference(); reference != "" {
		c.ExternalReference = t.copyLabel("external_reference", reference, command.MaxExternalReferenceSizeBytes)
	}
	if t.failure != nil {
		return nil, t.failure
	}
	c.SetKey(c.Player, request.GetIdempotencyKey())
	if t.IsOperatorAction(c.Operation) {
		c.OperatorRequest = t.encodeOperatorRequest(request)
		c.SetDefaultKey(request.GetIdempotencyKey(), t.Version)
	}
	c.LeaseEpoch = request.GetLeaseEpoch()
	c.HasExpectedVersion, c.ExpectedVersion = request.ExpectedVersion != nil, request.GetExpectedVersion()
	return c, t.deferredFailure
}

// beginOperation sets the operation, and returns the command to fill in.
func (t *Translator) beginOperation(operation command.Operation) *command.Command {
	t.command.Operation, t.scope = operation, operation.String()
	return &t.command
}

func (t *Translator) translateInventoryOperation(request *sunreachv1.WriteRequest) bool {
	switch operation := request.GetOperation().(type) {
	case *sunreachv1.WriteRequest_Transfer:
		c := t.beginOperation(command.OperationTransfer)
		c.Counterparty = t.parsePlayer("recipient", operation.Transfer.GetRecipient())
		t.addAmounts("amounts", operation.Transfer.GetAmounts(), directionDebit, 1)
	case *sunreachv1.WriteRequest_Exchange:
		t.beginOperation(command.OperationExchange)
		t.translateExchange(operation.Exchange.GetSink(), operation.Exchange.GetMint(), operation.Exchange.GetUpdate(), operation.Exchange.GetReason())
	case *sunreachv1.WriteRequest_Mint:
		t.beginOperation(command.OperationMint)
		t.addAmounts("amounts", operation.Mint.GetAmounts(), directionCredit, 1)
		t.command.Reason = t.copyReason(operation.Mint.GetReason())
		t.command.SetRunID(operation.Mint.GetRunId(), t.Version)
	case *sunreachv1.WriteRequest_Sink:
		t.beginOperation(command.OperationSink)
		t.addAmounts("amounts", operation.Sink.GetAmounts(), directionDebit, 1)
		t.command.Reason = t.copyReason(operation.Sink.GetReason())
	case *sunreachv1.WriteRequest_CreatePlayer:
		t.beginOperation(command.OperationCreatePlayer)
	case *sunreachv1.WriteRequest_ClaimDeliveries:
		t.beginOperation(command.OperationClaimDeliveries)
		t.addAmounts("amounts", operation.ClaimDeliveries.GetAmounts(), directionDebit, 0)
	case *sunreachv1.WriteRequest_DiscardDeliveries:
		t.beginOperation(command.OperationDiscardDeliveries)
		t.addAmounts("amounts", operation.DiscardDeliveries.GetAmounts(), directionDebit, 1)
	case *sunreachv1.WriteRequest_AcquireLease:
		t.beginOperation(command.OperationAcquireLease)
	case *sunreachv1.WriteRequest_AbandonKey:
		if request.ExpectedVersion != nil {
			t.failField("expected_version", "=%d is set, but abandon_key does not use it", request.GetExpectedVersion())
		}
		t.beginOperation(command.OperationAbandonKey).IsEnabled = operation.AbandonKey.GetIncludePlayerWrites()
	default:
		return false
	}
	return true
}

func (t *Translator) translateExchange(sink, mint []*sunreachv1.Amount, updates []*sunreachv1.ItemUpdate, reason string) {
	if len(sink)+len(mint)+len(updates) == 0 {
		t.failField("sink", " and mint are both empty")
	}
	t.addAmounts("sink", sink, directionDebit, 0)
	t.addAmounts("mint", mint, directionCredit, 0)
	t.addUpdates(updates)
	t.command.Reason = t.copyReason(reason)
}

// beginTargetedOperation begins an operation on a listing, drop or trade.
func (t *Translator) beginTargetedOperation(operation command.Operation, field string, id uint64) *command.Command {
	c := t.beginOperation(operation)
	c.Target = t.checkObjectID(field, id)
	return c
}

func (t *Translator) translateMarketOperation(request *sunreachv1.WriteRequest) bool {
	switch operation := request.GetOperation().(type) {
	case *sunreachv1.WriteRequest_CreateListing:
		t.translateCreateListing(operation.CreateListing)
	case *sunreachv1.WriteRequest_CancelListing:
		t.beginTargetedOperation(command.OperationCancelListing, "listing_id", operation.CancelListing.GetListingId())
	case *sunreachv1.WriteRequest_Buy:
		c := t.beginTargetedOperation(command.OperationBuy, "listing_id", operation.Buy.GetListingId())
		c.Quantity = t.checkPositive("quantity", operation.Buy.GetQuantity())
		c.Currency = t.findCurrency(operation.Buy.GetCurrency())
		c.Price = t.checkPositive("max_unit_price", operation.Buy.GetMaxUnitPrice())
	case *sunreachv1.WriteRequest_Bid:
		c := t.beginTargetedOperation(command.OperationBid, "listing_id", operation.Bid.GetListingId())
		c.Currency = t.findCurrency(operation.Bid.GetCurrency())
		c.Price = t.checkPositive("amount", operation.Bid.GetAmount())
	case *sunreachv1.WriteRequest_CreateOrder:
		t.translateCreateOrder(operation.CreateOrder)
	case *sunreachv1.WriteRequest_CancelOrder:
		t.beginTargetedOperation(command.OperationCancelOrder, "order_id", operation.CancelOrder.GetOrderId())
	case *sunreachv1.WriteRequest_EnterDraw:
		t.beginTargetedOperation(command.OperationEnterDraw, "drop_id", operation.EnterDraw.GetDropId())
	case *sunreachv1.WriteRequest_BuyDrop:
		t.translateBuyDrop(operation.BuyDrop)
	default:
		return false
	}
	return true
}

func (t *Translator) translateCreateListing(listing *sunreachv1.CreateListing) {
	c := t.beginOperation(command.OperationCreateListing)
	if failure := t.addAmount(listing.GetItem(), directionDebit); failure != nil {
		t.failWithCause(failure.Code, failure.Cause, "item.", "%s", failure.Message)
	}
	c.Currency = t.findCurrency(listing.GetCurrency())
	c.DurationMilliseconds = t.checkDuration("duration_ms", listing.GetDurationMs(), 1)
	switch {
	case listing.GetAuction() == nil:
		c.Price = t.checkPositive("unit_price", listing.GetUnitPrice())
	case listing.GetUnitPrice() != 0:
		t.failField("unit_price", "=%d and auction are both set; set one of them", listing.GetUnitPrice())
	default:
		c.Auction = t.translateAuctionTerms(listing.GetAuction())
	}
}

func (t *Translator) translateAuctionTerms(auction *sunreachv1.AuctionTerms) command.AuctionTerms {
	terms := command.AuctionTerms{
		StartingBid:              t.checkPositive("auction.starting_bid", auction.GetStartingBid()),
		MinIncrement:             t.checkPositive("auction.min_increment", cmp.Or(auction.GetMinIncrement(), 1)),
		BuyoutPrice:              auction.GetBuyoutPrice(),
		ReservePrice:             checkRange(t, "auction.reserve_price", auction.GetReservePrice(), 0, math.MaxInt64),
		ExtensionMilliseconds:    t.checkDuration("auction.extension_ms", auction.GetExtensionMs(), 0),
		MaxExtensionMilliseconds: t.checkDuration("auction.max_extension_ms", auction.GetMaxExtensionMs(), min(auction.GetExtensionMs(), 1)),
	}
	if terms.BuyoutPrice != 0 && terms.BuyoutPrice < max(terms.StartingBid, terms.ReservePrice) {
		t.failField("auction.buyout_price", "=%d must be at least starting_bid=%d and reserve_price=%d",
			terms.BuyoutPrice, terms.StartingBid, terms.ReservePrice)
	}
	return terms
}

func (t *Translator) translateTradeOperation(request *sunreachv1.WriteRequest) bool {
	switch operation := request.GetOperation().(type) {
	case *sunreachv1.WriteRequest_OpenTrade:
		c := t.beginOperation(command.OperationOpenTrade)
		c.Counterparty = t.parsePlayer("counterparty", operation.OpenTrade.GetCounterparty())
		t.addAmounts("amounts", operation.OpenTrade.GetAmounts(), directionDebit, 0)
		c.DurationMilliseconds = t.checkDuration("duration_ms", operation.OpenTrade.GetDurationMs(), 1)
	case *sunreachv1.WriteRequest_OfferTrade:
		t.beginTargetedOperation(command.OperationOfferTrade, "trade_id", operation.OfferTrade.GetTradeId())
		t.addAmounts("amounts", operation.OfferTrade.GetAmounts(), directionDebit, 0)
	case *sunreachv1.WriteRequest_ConfirmTrade:
		c := t.beginTargetedOperation(command.OperationConfirmTrade, "trade_id", operation.ConfirmTrade.GetTradeId())
		c.OfferVersion = operation.ConfirmTrade.GetOfferVersion()
	case *sunreachv1.WriteRequest_CancelTrade:
		t.beginTargetedOperation(command.OperationCancelTrade, "trade_id", operation.CancelTrade.GetTradeId())
	default:
		return false
	}
	return true
}

func (t *Translator) translateOperatorOperation(request *sunreachv1.WriteRequest) bool {
	switch operation := request.GetOperation().(type) {
	case *sunreachv1.WriteRequest_CreateDrop:
		t.translateCreateDrop(operation.CreateDrop)
	case *sunreachv1.WriteRequest_ReverseDropSale:
		c := t.beginTargetedOperation(command.OperationReverseDropSale, "drop_id", operation.ReverseDropSale.GetDropId())
		c.Serial = t.checkSerial(operation.ReverseDropSale.GetSerial())
	case *sunreachv1.WriteRequest_ControlDrop:
		t.translateControlDrop(operation.ControlDrop)
	case *sunreachv1.WriteRequest_FreezePlayer:
		t.beginOperation(command.OperationFreezePlayer).IsEnabled = operation.FreezePlayer.GetFrozen()
		t.command.SetRunID(operation.FreezePlayer.GetRunId(), t.Version)
	case *sunreachv1.WriteRequest_RemoveListing:
		t.beginTargetedOperation(command.OperationRemoveListing, "listing_id", operation.RemoveListing.GetListingId())
	case *sunreachv1.WriteRequest_SetSwitch:
		t.translateSetSwitch(operation.SetSwitch)
	case *sunreachv1.WriteRequest_Compensate:
		c := t.beginOperation(command.OperationCompensate)
		c.Target = t.checkObjectID("corrected_entry_id", operation.Compensate.GetCorrectedEntryId())
		c.IsAdditional = operation.Compensate.GetAdditional()
		if policy := operation.Compensate.GetShortfallPolicy(); policy != sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_UNSPECIFIED {
			c.Shortfall = t.translateShortfallPolicy(policy)
		}
		t.translateExchange(operation.Compensate.GetSink(), operation.Compensate.GetMint(), nil, operation.Compensate.GetReason())
	case *sunreachv1.WriteRequest_UpdateCatalog:
		t.translateUpdateCatalog(operation.UpdateCatalog)
	default:
		return false
	}
	return true
}

func (t *Translator) translateSetSwitch(setting *sunreachv1.SetSwitch) {
	c := t.beginOperation(command.OperationSetSwitch)
	feature := setting.GetFeature()
	if _, isDefined := sunreachv1.Feature_name[int32(feature)]; !isDefined || feature == sunreachv1.Feature_FEATURE_UNSPECIFIED {
		t.failField("feature", "=%v is not a feature", feature)
	}
	if c.Feature, c.IsEnabled = command.Feature(feature), setting.GetEnabled(); c.Feature == command.FeatureMintReason {
		c.Reason = t.copyReason(setting.GetReason())
	} else if setting.GetReason() != "" {
		t.failField("reason", "=%s is set, but feature=%v does not use it", quote(setting.GetReason()), feature)
	}
}

// GetUniqueMintCount returns the number of unique items that the last translated write mints.
func (t *Translator) GetUniqueMintCount() int { return int(t.uniqueMintCount) }
