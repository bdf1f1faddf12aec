package protocol

import (
	"fmt"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// valueNames says, for each code that has one, what Result.Value is.
var valueNames = [command.CodeCount]string{
	command.CodeInsufficientFunds:    "available",
	command.CodeInsufficientItems:    "available",
	command.CodeNotClaimable:         "claimable",
	command.CodeBalanceLimit:         "limit",
	command.CodePriceTooHigh:         "unit_price",
	command.CodeInsufficientQuantity: "remaining",
	command.CodeBidTooLow:            "minimum_bid",
	command.CodeDropNotOpen:          "opens_at",
	command.CodePlayerLimit:          "limit",
	command.CodeOfferChanged:         "offer_version",
	command.CodeInvalidDuration:      "max_duration_ms",
	command.CodeItemVersionMismatch:  "item_version",
	command.CodeTooManyProperties:    "limit",
}

// plainErrors holds the immutable error of each code without parameters, so
// that a sold-out drop allocates nothing per rejection.
var plainErrors = func() (details [command.CodeCount]*sunreachv1.Error) {
	for code := range command.CodeCount {
		details[code] = BuildError(code, "")
	}
	return details
}()

// BuildWriteResponse returns the API form of result.
func BuildWriteResponse(result *command.Result, layout topology.Layout, assets *catalog.Catalog) *sunreachv1.WriteResponse {
	response := &sunreachv1.WriteResponse{}
	FillWriteResponse(response, result, layout, assets)
	return response
}

// FillWriteResponse overwrites response with the API form of result. The
// response's Error may be shared, and must not be modified.
func FillWriteResponse(response *sunreachv1.WriteResponse, result *command.Result, layout topology.Layout, assets *catalog.Catalog) {
	outcome := result.GetOutcome()
	*response = sunreachv1.WriteResponse{
		Outcome: sunreachv1.Outcome(outcome), Version: result.Version, Timestamp: int64(result.Timestamp), RejectedByFact: result.IsFromFact,
		TimestampLead: int64(result.TimestampLead), DropAnnounced: result.IsDropAnnounced(),
	}
	switch outcome {
	case command.OutcomeOK:
		fillOperationResult(response, result)
		for region, regions := 0, result.GetUnconfirmedRegions(); regions != 0 && region < len(layout); region++ {
			if regions.Contains(topology.RegionID(region)) {
				response.UnconfirmedRegions = append(response.UnconfirmedRegions, layout[region].Name)
			}
		}
	case command.OutcomePending:
	default:
		response.Error = BuildResultError(result, layout, assets)
	}
	isDecided := outcome == command.OutcomeOK || outcome == command.OutcomeRejected
	if response.FilledQuantity > 0 {
		// A fill is in the price history of the book's region, and in the scores of the region that has created the order.
		var covered token.Token
		covered.Observe(uint8(result.Region), int64(result.Timestamp))
		covered.Observe(uint8(topology.GetObjectRegion(response.Id)), int64(result.Timestamp+result.SettlementDelay))
		response.ConsistencyToken = covered.String()
	} else if isDecided && result.Operation.GetDescriptor().InvolvesListing() && int(result.Region) < len(layout) {
		response.ConsistencyToken = token.Format(uint8(result.Region), int64(result.Timestamp))
	} else if outcome == command.OutcomeOK && changesListingsEverywhere(result.Operation) {
		var covered token.Token
		for region := range layout {
			covered[region] = int64(result.Timestamp)
		}
		response.ConsistencyToken = covered.String()
	}
}

// changesListingsEverywhere reports whether operation is a broadcast that can open, close or extend auctions.
func changesListingsEverywhere(operation command.Operation) bool {
	return operation == command.OperationCreateDrop || operation == command.OperationControlDrop || operation == command.OperationSetSwitch
}

func fillOperationResult(response *sunreachv1.WriteResponse, result *command.Result) {
	response.Id, response.Deposit = result.GetCreatedID(), result.GetDeposit()
	response.Serial, response.Price, response.ItemVersion = result.GetSerial(), result.GetPrice(), result.GetItemVersion()
	response.RunId = result.GetRunID()
	response.FilledQuantity, response.Resting = result.GetFilledQuantity(), result.IsOrderResting()
	response.Shortfall, response.Unredeemed = result.GetShortfall(), result.IsUnredeemed()
	response.LeaseEpoch, response.OfferVersion = result.GetLeaseEpoch(), result.GetOfferVersion()
	response.ConfirmationDeadline, response.SupersededBy = int64(result.GetConfirmationDeadline()), int64(result.GetSupersededBy())
}

// heldStepRetryAfterMilliseconds suits a refusal that an operator ends.
const heldStepRetryAfterMilliseconds = 1000

// noRouteError has a long retry delay, because a node refuses every call for a silent cell at once.
var noRouteError = &sunreachv1.Error{Code: command.CodeUnavailable.String(), Message: "the node has no route to the shard's cell", RetryAfterMs: 1000}

// BuildResultError returns the error of a result that is neither OK nor
// pending, with the result's values in its message. It must not be modified.
func BuildResultError(result *command.Result, layout topology.Layout, assets *catalog.Catalog) *sunreachv1.Error {
	code := result.Code
	if code >= command.CodeCount {
		return plainErrors[0]
	}
	if message := result.DescribeArgument(); message != "" {
		return BuildError(code, message)
	}
	if refusal := result.GetCatalogRefusal(); refusal != 0 {
		return BuildError(code, "update_catalog.catalog_toml: "+refusal.Describe(assets.GetAssetName(result.Asset), confirmationFieldName))
	}
	if result.HasHeldStep() {
		detail := BuildError(code, "the idempotency key is dated after the cell's time, but another clock of the cell agrees with it; see `sunreach status`: "+
			"an operator must correct the wrong clock or start a stopped node, or run `sunreach clock accept` if all clocks have made a right step")
		detail.RetryAfterMs = heldStepRetryAfterMilliseconds
		return detail
	}
	if result.HasNoRoute() {
		return noRouteError
	}
	if result.HasPlayerWrite() {
		detail := BuildError(code, "a player token has used the idempotency key, and no service's write was executed under it; "+
			"set include_player_writes for the result of the player's write")
		detail.Value = result.Value
		return detail
	}
	var parameters []byte
	var region, asset, player string
	var value int64
	if result.Asset != 0 {
		asset = assets.GetAssetName(result.Asset)
		parameters = fmt.Appendf(parameters, " asset=%s", asset)
	}
	if serial := result.GetRejectedSerial(); serial != 0 {
		parameters = fmt.Appendf(parameters, " serial=%d", serial)
	}
	switch {
	case code == command.CodeRegionUnreachable && int(result.Region) < len(layout):
		region = layout[result.Region].Name
		parameters = fmt.Appendf(parameters, " region=%s", region)
	case code == command.CodeVersionMismatch:
		parameters = fmt.Appendf(parameters, " version=%d", result.Version)
	case code == command.CodeQuotaExceeded:
		value = result.Value
		parameters = fmt.Appendf(parameters, " %s=%d", result.GetQuota(), value)
	case code == command.CodePlayerBusy:
		value = result.Value
		parameters = fmt.Appendf(parameters, " %s=%d", result.GetObligationName(), value)
	case code == command.CodeReceiptRedeemed || code == command.CodePlayerMoved:
		named, isOwn := result.GetNamedPlayer()
		if int(named.Region) < len(layout) {
			player = layout.FormatPlayer(named)
		}
		if parameters = fmt.Appendf(parameters, " player=%s", player); isOwn && code == command.CodeReceiptRedeemed {
			value = 1
		}
	case code == command.CodeStaleLease:
		parameters = fmt.Appendf(parameters, " current_epoch=%d", result.GetCurrentEpoch())
	case result.GetMissingSerial() != 0:
		parameters = fmt.Appendf(parameters, " serial=%d", result.GetMissingSerial())
	case valueNames[code] != "":
		value = result.Value
		parameters = fmt.Appendf(parameters, " %s=%d", valueNames[code], value)
	}
	if parameters == nil {
		return plainErrors[code]
	}
	detail := BuildError(code, code.Message()+":"+string(parameters))
	detail.Region, detail.Asset, detail.Value, detail.Player = region, asset, value, player
	if code == command.CodeRegionUnreachable {
		detail.RetryAfterMs = max(detail.RetryAfterMs, uint32(result.Value))
	}
	return detail
}
