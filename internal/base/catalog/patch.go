package catalog

import (
	"cmp"
	"fmt"
	"slices"
)

// A patch turns a catalog into its next revision. It has the encoding of a
// catalog, but only the assets that are new or have changed.

// GetRevision returns the number of patches that have led to the catalog. That of a parsed file is zero.
func (c *Catalog) GetRevision() uint64 { return c.revision }

// AppendPatch appends the patch that gives c the contents of next. If isComplete,
// it has every asset, and so also applies to an earlier catalog of the same revision.
func (c *Catalog) AppendPatch(buffer []byte, next *Catalog, isComplete bool) []byte {
	patch := contents{next.rules, next.assets, c.revision + 1}
	if !isComplete {
		patch.assets = c.listChangedAssets(next)
	}
	return patch.append(buffer)
}

// listChangedAssets returns the assets of next that c lacks or defines otherwise.
func (c *Catalog) listChangedAssets(next *Catalog) (changed []Asset) {
	for _, asset := range next.assets {
		if current := c.GetAsset(asset.ID); current == nil || *current != asset {
			changed = append(changed, asset)
		}
	}
	return changed
}

// ApplyPatch returns the encoding of the patched catalog, or nil if c has the patch already.
func (c *Catalog) ApplyPatch(encoded []byte) ([]byte, error) {
	patch, err := decodeContents(encoded)
	switch {
	case err != nil || patch.revision <= c.revision:
		return nil, err
	case patch.revision > c.revision+1:
		return nil, fmt.Errorf("catalog patch with revision=%d does not follow revision=%d", patch.revision, c.revision)
	}
	patch.assets = c.mergeAssets(patch.assets)
	return patch.append(nil), nil
}

// HasLowerLimitThan reports whether the inventory capacity or a balance limit of c is below that of previous, an earlier revision.
func (c *Catalog) HasLowerLimitThan(previous *Catalog) bool {
	return c.rules.InventoryCapacity < previous.rules.InventoryCapacity ||
		slices.ContainsFunc(previous.assets, func(asset Asset) bool { return c.GetAsset(asset.ID).BalanceLimit < asset.BalanceLimit })
}

// mergeAssets returns changed, which is sorted by ID, with the other assets of c.
func (c *Catalog) mergeAssets(changed []Asset) []Asset {
	merged, remaining := make([]Asset, 0, len(c.assets)+len(changed)), c.assets
	for _, asset := range changed {
		index, isReplaced := slices.BinarySearchFunc(remaining, asset.ID, func(other Asset, id AssetID) int { return cmp.Compare(other.ID, id) })
		if merged = append(append(merged, remaining[:index]...), asset); isReplaced {
			index++
		}
		remaining = remaining[index:]
	}
	return append(merged, remaining...)
}
