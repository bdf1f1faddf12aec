package catalog

import (
	"fmt"
	"slices"
	"strings"
)

// Refusal summarizes the error of CheckChanges in an integer, so that a recorded result can repeat
// it whatever the catalog is later. Its bytes, from the lowest, have a bit for each element of listSettings
// among the pruning rules, the omitted rules and the omitted keys of assets. It is part of the stored format.
type Refusal int64

const (
	refusalPruningShift = 8 * iota
	refusalOmittedRuleShift
	refusalOmittedAssetShift
)

// SummarizeRefusal returns zero if CheckChanges passes changes, which are those of c.ListChanges.
// firstAsset is the first whose key would be reset, or zero.
func (c *Catalog) SummarizeRefusal(changes []Change, isPruningConfirmed bool) (refusal Refusal, firstAsset AssetID) {
	findBit := func(settings []setting, key string) Refusal {
		return 1 << slices.IndexFunc(settings, func(candidate setting) bool { return candidate.key == key })
	}
	rules, assetSettings := c.rules.listSettings(), Asset{}.listSettings()
	for _, change := range changes {
		switch assetKey, isAsset := strings.CutPrefix(change.Key, "assets."); {
		case change.IsOmitted && isAsset:
			separatorIndex := strings.LastIndexByte(assetKey, '.')
			if refusal |= findBit(assetSettings, assetKey[separatorIndex+1:]) << refusalOmittedAssetShift; firstAsset == 0 {
				firstAsset = c.FindAsset(assetKey[:separatorIndex]).ID
			}
		case change.IsOmitted:
			refusal |= findBit(rules, change.Key) << refusalOmittedRuleShift
		case change.IsPruning && !isPruningConfirmed:
			refusal |= findBit(rules, change.Key) << refusalPruningShift
		}
	}
	return refusal, firstAsset
}

// Describe names the keys. confirmationName is the field with which the caller can confirm pruning.
func (r Refusal) Describe(firstAssetName, confirmationName string) string {
	listKeys := func(settings []setting, shift int) (keys []string) {
		for index, candidate := range settings {
			if r>>(shift+index)&1 != 0 {
				keys = append(keys, candidate.key)
			}
		}
		return keys
	}
	var problems []string
	omitted := listKeys(Rules{}.listSettings(), refusalOmittedRuleShift)
	if keys := listKeys(Asset{}.listSettings(), refusalOmittedAssetShift); len(keys) > 0 {
		omitted = append(omitted, fmt.Sprintf("%s of assets, first of %s", strings.Join(keys, ", "), firstAssetName))
	}
	if len(omitted) > 0 {
		problems = append(problems, formatOmissions(omitted))
	}
	if pruning := listKeys(Rules{}.listSettings(), refusalPruningShift); len(pruning) > 0 {
		problems = append(problems, formatPruning(pruning, confirmationName))
	}
	return strings.Join(problems, "\n")
}

func formatOmissions(keys []string) string {
	return fmt.Sprintf("the file omits keys that would be reset (%s); state their values, or start from `sunreach catalog export`", strings.Join(keys, "; "))
}

func formatPruning(keys []string, confirmationName string) string {
	return fmt.Sprintf("the update would permanently delete older history (%s); export what you need, and confirm with %s", strings.Join(keys, "; "), confirmationName)
}
