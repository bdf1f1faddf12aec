package catalog

import (
	"cmp"
	"fmt"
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

// SummarizeRefusal returns zero if CheckChanges passes c.ListChanges(next, omissions). Unlike
// those, it formats no asset. firstAsset is the first whose key would be reset, or zero.
func (c *Catalog) SummarizeRefusal(next *Catalog, omissions Omissions, isPruningConfirmed bool) (refusal Refusal, firstAsset AssetID) {
	currentSettings := c.rules.listSettings()
	for index, updated := range next.rules.listSettings() {
		switch {
		case currentSettings[index] == updated:
		case omissions.containsRule(index):
			refusal |= 1 << index << refusalOmittedRuleShift
		case c.rules.isPruning(updated.key, next.rules) && !isPruningConfirmed:
			refusal |= 1 << index << refusalPruningShift
		}
	}
	for assetIndex, id := range next.ListIDs() {
		current, updated := c.GetAsset(id), next.GetAsset(id)
		if current == nil {
			continue
		}
		if reset := current.findChangedSettings(updated) & omissions.getAssetBits(assetIndex); reset != 0 {
			refusal, firstAsset = refusal|Refusal(reset)<<refusalOmittedAssetShift, cmp.Or(firstAsset, id)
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
