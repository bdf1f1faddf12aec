package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"weak"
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

// ApplyPatch returns the patched catalog, or nil if c has the patch already. The result may be that of an earlier
// call. hasLowerLimit reports whether the patch lowers the inventory capacity or a balance limit.
func (c *Catalog) ApplyPatch(encoded []byte) (patched *Catalog, hasLowerLimit bool, err error) {
	patch, err := decodeContents(encoded)
	switch {
	case err != nil || patch.revision <= c.revision:
		return nil, false, err
	case patch.revision > c.revision+1:
		return nil, false, fmt.Errorf("catalog patch with revision=%d does not follow revision=%d", patch.revision, c.revision)
	}
	key := contentKey{patch.rules, patch.revision, c.assetHashSum}
	hasLowerLimit = patch.rules.InventoryCapacity < c.rules.InventoryCapacity
	for index, asset := range patch.assets {
		if index > 0 && asset.ID <= patch.assets[index-1].ID {
			return nil, false, fmt.Errorf("catalog patch with revision=%d has id=%d out of order", patch.revision, asset.ID)
		}
		key.assetHashSum += hashAsset(asset)
		if current := c.GetAsset(asset.ID); current != nil {
			key.assetHashSum -= hashAsset(*current)
			hasLowerLimit = hasLowerLimit || asset.BalanceLimit < current.BalanceLimit
		}
	}
	patchedCatalogsMutex.Lock()
	defer patchedCatalogsMutex.Unlock()
	if patched = patchedCatalogs[key].Value(); patched == nil {
		if patched, err = c.buildPatched(patch); err != nil {
			return nil, false, err
		}
		patchedCatalogs[key] = weak.Make(patched)
		runtime.AddCleanup(patched, evictPatchedCatalog, key)
	}
	return patched, hasLowerLimit, nil
}

// ListBindingChanges returns the assets of c whose IsSoulbound differs in encoded, a patch that ApplyPatch has accepted.
func (c *Catalog) ListBindingChanges(encoded []byte) (ids []AssetID) {
	patch, err := decodeContents(encoded)
	if err != nil {
		return nil
	}
	for _, asset := range patch.assets {
		if current := c.GetAsset(asset.ID); current != nil && current.IsSoulbound != asset.IsSoulbound {
			ids = append(ids, asset.ID)
		}
	}
	return ids
}

// contentKey identifies a catalog in this process. Within one world the revision alone does.
type contentKey struct {
	rules                  Rules
	revision, assetHashSum uint64
}

var (
	// patchedCatalogs is to ApplyPatch what latestDecoded is to Decode. It has every
	// revision in use, because a node's shards apply a run of patches at different times.
	patchedCatalogs      = map[contentKey]weak.Pointer[Catalog]{}
	patchedCatalogsMutex sync.Mutex
	assetHashSeed        = maphash.MakeSeed()
)

func hashAsset(asset Asset) uint64 { return maphash.Comparable(assetHashSeed, asset) }

func evictPatchedCatalog(key contentKey) {
	patchedCatalogsMutex.Lock()
	defer patchedCatalogsMutex.Unlock()
	if patchedCatalogs[key].Value() == nil {
		delete(patchedCatalogs, key)
	}
}

// buildPatched validates only patch, and shares with c what patch leaves unchanged.
// It accepts a patch if New and CheckUpdate accept the merged contents.
func (c *Catalog) buildPatched(patch *contents) (*Catalog, error) {
	if err := errors.Join(validateRules(patch.rules), validateAssets(patch.assets)); err != nil {
		return nil, err
	}
	patched := &Catalog{
		contents: contents{patch.rules, c.assets, patch.revision},
		idIndex:  c.idIndex, idsByFoldedName: c.idsByFoldedName, assetHashSum: c.assetHashSum,
	}
	addedIDs := map[string]AssetID{}
	for index, asset := range patch.assets {
		patched.assetHashSum += hashAsset(asset)
		switch current, foldedName := c.GetAsset(asset.ID), strings.ToLower(asset.Name); {
		case current == nil && c.idsByFoldedName[foldedName] != 0:
			return nil, wrapAssetError(index, asset.Name, fmt.Errorf("name is already used by id=%d", c.idsByFoldedName[foldedName]))
		case current == nil:
			addedIDs[foldedName] = asset.ID
		case current.Name != asset.Name || current.Kind != asset.Kind:
			return nil, wrapAssetError(index, asset.Name, fmt.Errorf("id=%d must keep name=%q and kind=%q", asset.ID, current.Name, current.Kind))
		default:
			patched.assetHashSum -= hashAsset(*current)
		}
	}
	if err := checkRange("asset_count", len(c.assets)+len(addedIDs), 0, MaxAssetCount); err != nil {
		return nil, err
	}
	if len(patch.assets) > 0 {
		patched.assets = c.mergeAssets(patch.assets)
	}
	if len(addedIDs) > 0 {
		patched.idIndex, patched.idsByFoldedName = buildIDIndex(patched.assets), maps.Clone(c.idsByFoldedName)
		maps.Copy(patched.idsByFoldedName, addedIDs)
	}
	return patched, nil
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
