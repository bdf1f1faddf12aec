package command

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/catalog"
)

// ArgumentRule is a limit of a field that depends on the shard's time or state.
// The shard checks it after the key, so that a retry gets its recorded result.
// A breach is recorded as a rejection, which also settles an earlier attempt that ended unknown.
type ArgumentRule uint8

// The rules.
const (
	RuleOpeningIsPast ArgumentRule = iota + 1
	RuleAnnouncementIsPast
	RuleAnnouncementIsLate
	RuleEligibilityIsTradable
	// RuleCatalogChangeIsUnconfirmed has a catalog.Refusal, or zero before format.Version3.
	RuleCatalogChangeIsUnconfirmed
	RuleMergedCatalogDiffers
	RuleControlVersionIsAhead
	// RuleControlKeyIsUndated and RuleControlKeyIsOutdated have the prevailing version.
	RuleControlKeyIsUndated
	RuleControlKeyIsOutdated
)

// ruleFormats have one verb, for the field's value.
var ruleFormats = map[ArgumentRule]string{
	RuleOpeningIsPast:         "opens_at=%d is over a minute in the past; its unit is microseconds since the Unix epoch",
	RuleAnnouncementIsPast:    "announces_at=%d is over a minute in the past; its unit is microseconds since the Unix epoch",
	RuleAnnouncementIsLate:    "announces_at=%d is after opens_at",
	RuleEligibilityIsTradable: "eligibility_asset with id=%d must be soulbound, or players could pass it on",
	RuleMergedCatalogDiffers:  "catalog_toml with the other assets of catalog revision=%d does not have merged_sha256; after a concurrent update, start again with a new key",
	RuleControlVersionIsAhead: "control_version=%d is over 5 minutes above both the shard's time and the prevailing version; its unit is microseconds since the Unix epoch",
	RuleControlKeyIsUndated: "control_version is required if player is not account 0 of the first region and idempotency_key is not a UUIDv7; " +
		"use a new key, and for all attempts one version above the current time in microseconds and above %d",
	RuleControlKeyIsOutdated: "the date of idempotency_key does not follow version=%d of another value, so this may be the repetition of an earlier control; " +
		"to replace that value, use a new key and a higher control_version",
}

// NewArgumentResult returns CodeInvalidArgument for a value that breaks rule.
func NewArgumentResult(rule ArgumentRule, value int64) Result {
	return Result{Code: CodeInvalidArgument, Reference: uint64(rule), Value: value}
}

// DescribeArgument returns the message of a NewArgumentResult, and "" for another result.
func (r *Result) DescribeArgument() string {
	if format, exists := ruleFormats[ArgumentRule(r.Reference)]; exists && r.Code == CodeInvalidArgument {
		return fmt.Sprintf(format, r.Value)
	}
	return ""
}

// NewCatalogRefusalResult returns the breach of RuleCatalogChangeIsUnconfirmed.
func NewCatalogRefusalResult(refusal catalog.Refusal, firstAsset catalog.AssetID) Result {
	result := NewArgumentResult(RuleCatalogChangeIsUnconfirmed, int64(refusal))
	result.Asset = firstAsset
	return result
}

// GetCatalogRefusal returns that of a NewCatalogRefusalResult, and zero for another result.
func (r *Result) GetCatalogRefusal() catalog.Refusal {
	return catalog.Refusal(selectIf(r.Code == CodeInvalidArgument && ArgumentRule(r.Reference) == RuleCatalogChangeIsUnconfirmed, r.Value))
}
