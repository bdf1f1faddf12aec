package command

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
)

func TestDescriptorsAreComplete(t *testing.T) {
	codes, names := map[Operation]bool{}, map[string]bool{}
	for _, descriptor := range descriptors {
		isTargetLimited := descriptor.RateLimitKey == RateLimitListing || descriptor.RateLimitKey == RateLimitDrop
		for problem, isPresent := range map[string]bool{
			"has no code, or that of another operation":                 descriptor.Code == 0 || codes[descriptor.Code],
			"has no name, or that of another operation":                 descriptor.Name == "" || names[descriptor.Name],
			"has an unsupported MinVersion":                             descriptor.MinVersion.Check() != nil,
			"is not permitted to an operator":                           descriptor.Roles&RoleOperator == 0,
			"lets a player's token ignore a freeze":                     descriptor.Roles&RolePlayer != 0 && descriptor.IsUnrestricted && descriptor.Code != OperationAbandonKey,
			"lets a player's token mint":                                descriptor.Roles&RolePlayer != 0 && descriptor.fields.contains(fieldCredits),
			"has an optional player, but is not an operator's":          descriptor.Player >= PlayerIsOptional && !descriptor.Code.IsOperator(),
			"has a payment or a rate limit of a target, but no target":  (descriptor.HasPayment || isTargetLimited) && descriptor.Target == TargetNone,
			"has a rate limit of a recipient, but no counterparty":      descriptor.RateLimitKey == RateLimitRecipient && !descriptor.fields.contains(fieldCounterparty),
			"has the switch of a mint reason, but no reason or credits": descriptor.Feature == FeatureMintReason && ^descriptor.fields&(fieldReason|fieldCredits) != 0,
		} {
			if isPresent {
				t.Errorf("operation with code=%d name=%q %s", descriptor.Code, descriptor.Name, problem)
			}
		}
		codes[descriptor.Code], names[descriptor.Name] = true, true
	}
}

func TestVersion1KeepsItsOperationCodes(t *testing.T) {
	released := []string{
		"transfer", "exchange", "mint", "sink", "create_listing", "cancel_listing", "buy", "bid", "buy_drop", "create_player",
		"claim_deliveries", "acquire_lease", "open_trade", "offer_trade", "confirm_trade", "cancel_trade", "create_drop",
		"control_drop", "freeze_player", "remove_listing", "set_switch", "compensate", "update_catalog",
	}
	for code := 1; code <= 255; code++ {
		descriptor, isReleased := Operation(code).GetDescriptor(), code <= len(released)
		if (descriptor.MinVersion == format.Version1) != isReleased || isReleased && descriptor.Name != released[code-1] {
			t.Errorf("code=%d has name=%q and min_version=%d, which differs from version 1", code, descriptor.Name, descriptor.MinVersion)
		}
	}
}

func TestResultViewsShowOnlyTheirOwnKind(t *testing.T) {
	type views struct {
		createdID, leaseEpoch, offerVersion, serial uint64
		deposit, price                              int64
	}
	for operation, test := range map[Operation]struct {
		result   Result
		expected views
	}{
		OperationCreateListing: {NewListingResult(7, 3), views{createdID: 7, deposit: 3}},
		OperationOpenTrade:     {NewObjectResult(7), views{createdID: 7}},
		OperationAcquireLease:  {NewLeaseResult(7), views{leaseEpoch: 7}},
		OperationOfferTrade:    {NewOfferResult(7), views{offerVersion: 7}},
		OperationBuy:           {NewGoodsResult(7, 3), views{serial: 7, price: 3}},
		OperationSink:          {Result{Code: CodeInsufficientItems, Reference: 7, Value: 3}, views{}},
	} {
		result := test.result
		result.Operation = operation
		actual := views{result.GetCreatedID(), result.GetLeaseEpoch(), result.GetOfferVersion(), result.GetSerial(), result.GetDeposit(), result.GetPrice()}
		if actual != test.expected {
			t.Errorf("%s: views = %+v, expected %+v", operation, actual, test.expected)
		}
	}
}
