package catalog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"runtime"
	"sync"
	"weak"

	"github.com/sulvane/sunreach/internal/base/wire"
)

// A patch turns a catalog into its next revision. It has the encoding of a
// catalog, but only the assets that are new or have changed.

// GetRevision returns the number of patches that have led to the catalog. That of a parsed file is zero.
func (c *Catalog) GetRevision() uint64 { return c.revision }

// AppendPatch appends the patch that gives c the contents of next. If isComplete,
// it has every asset, and so also applies to an earlier catalog of the same revision.
func (c *Catalog) AppendPatch(buffer []byte, next *Catalog, isComplete bool) []byte {
	base := c
	if isComplete {
		base = nil
	}
	return appendEncoding(buffer, next.rules, next.ListChangedAssets(base), c.revision+1)
}

// PatchEffects is what a patch changes for the value that players hold.
type PatchEffects struct {
	// HasLowerLimit means that the patch lowers the inventory capacity or a balance limit.
	HasLowerLimit bool
	// BindingChanges has the existing assets whose IsSoulbound changes, in ascending order.
	BindingChanges []AssetID
}

// patchKey identifies, in this process, a catalog's contents and a patch for them.
type patchKey struct {
	rules                   Rules
	assetHashSum, patchHash uint64
}

func (c *Catalog) newPatchKey(encoded []byte) patchKey {
	return patchKey{c.rules, c.assetHashSum, maphash.Bytes(hashSeed, encoded)}
}

type patchResult struct {
	catalog weak.Pointer[Catalog]
	effects PatchEffects
}

var (
	// patchResults is to ApplyPatch what latestDecoded is to Decode. It has every
	// revision in use, because a node's shards apply a run of patches at different times.
	patchResults      = map[patchKey]patchResult{}
	patchResultsMutex sync.Mutex
)

// ApplyPatch returns the patched catalog, or nil if c has the patch already. The results may be those of an earlier call.
func (c *Catalog) ApplyPatch(encoded []byte) (*Catalog, PatchEffects, error) {
	switch revision := readPatchRevision(encoded); {
	case revision == 0:
		return nil, PatchEffects{}, fmt.Errorf("catalog patch has no revision: %w", wire.ErrMalformed)
	case revision <= c.revision:
		return nil, PatchEffects{}, nil
	case revision > c.revision+1:
		return nil, PatchEffects{}, fmt.Errorf("catalog patch with revision=%d does not follow revision=%d", revision, c.revision)
	}
	key := c.newPatchKey(encoded)
	patchResultsMutex.Lock()
	defer patchResultsMutex.Unlock()
	known := patchResults[key]
	if patched := known.catalog.Value(); patched != nil {
		return patched, known.effects, nil
	}
	patch, err := decodeContents(encoded)
	if err != nil {
		return nil, PatchEffects{}, err
	}
	patched, effects, err := c.buildPatched(patch)
	if err == nil {
		patchResults[key] = patchResult{weak.Make(patched), effects}
		runtime.AddCleanup(patched, evictPatchResult, key)
	}
	return patched, effects, err
}

// readPatchRevision reads the field that ends a patch, without decoding the assets. It returns zero if there is none.
func readPatchRevision(encoded []byte) uint64 {
	const continuationBit = 0x80
	start := len(encoded) - 1
	for start > 0 && encoded[start-1]&continuationBit != 0 {
		start--
	}
	if start <= 0 || encoded[start-1] != tagRevision {
		return 0
	}
	revision, _ := binary.Uvarint(encoded[start:])
	return revision
}

func evictPatchResult(key patchKey) {
	patchResultsMutex.Lock()
	defer patchResultsMutex.Unlock()
	if patchResults[key].catalog.Value() == nil {
		delete(patchResults, key)
	}
}

// buildPatched validates only patch, and shares with c what patch leaves unchanged.
// It accepts a patch if New and CheckUpdate accept the merged contents.
func (c *Catalog) buildPatched(patch *contents) (*Catalog, PatchEffects, error) {
	if err := validateRules(patch.rules); err != nil {
		return nil, PatchEffects{}, err
	}
	patched := &Catalog{rules: patch.rules, revision: patch.revision, assetTable: c.assetTable}
	effects := PatchEffects{HasLowerLimit: patch.rules.InventoryCapacity < c.rules.InventoryCapacity}
	if len(patch.assets) > 0 {
		patched.assetTable = c.clone()
	}
	for index := range patch.assets {
		asset := &patch.assets[index]
		current := c.GetAsset(asset.ID)
		switch err := validateAsset(asset); {
		case err != nil:
			return nil, effects, wrapAssetError(index, asset.Name, err)
		case index > 0 && asset.ID <= patch.assets[index-1].ID:
			return nil, effects, wrapAssetError(index, asset.Name, fmt.Errorf("id=%d is out of order", asset.ID))
		case current == nil:
			if err := patched.checkUnused(asset); err != nil {
				return nil, effects, wrapAssetError(index, asset.Name, err)
			}
			patched.addAsset(asset)
		case current.Name != asset.Name || current.Kind != asset.Kind:
			return nil, effects, wrapAssetError(index, asset.Name, fmt.Errorf("id=%d must keep name=%q and kind=%q", asset.ID, current.Name, current.Kind))
		default:
			patched.replaceAsset(asset)
			if effects.HasLowerLimit = cmp.Or(effects.HasLowerLimit, asset.BalanceLimit < current.BalanceLimit); asset.IsSoulbound != current.IsSoulbound {
				effects.BindingChanges = append(effects.BindingChanges, asset.ID)
			}
		}
	}
	if err := checkRange("asset_count", patched.CountAssets(), 0, MaxAssetCount); err != nil {
		return nil, effects, err
	}
	patched.finishChanges()
	return patched, effects, nil
}
