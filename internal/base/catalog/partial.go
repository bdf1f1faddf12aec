package catalog

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync/atomic"

	"github.com/pelletier/go-toml/v2"

	"github.com/sulvane/sunreach/internal/base/tomlfile"
)

// A catalog that is too large for a request is updated by a partial one, which lacks the unchanged assets, and so may have no currency.

// ComputeDigest returns the SHA-256 of the catalog's rules and assets.
func (c *Catalog) ComputeDigest() []byte {
	digest, buffer := sha256.New(), appendHeader(nil, c.rules, c.CountAssets())
	digest.Write(buffer)
	for _, id := range c.ListIDs() {
		buffer = appendAsset(buffer[:0], c.GetAsset(id))
		digest.Write(buffer)
	}
	return digest.Sum(nil)
}

// BuildPartial returns the partial catalog that MergePartial turns into next.
func (c *Catalog) BuildPartial(next *Catalog) (*Catalog, error) {
	return newPartial(next.rules, copyAssets(next.ListChangedAssets(c)))
}

// MergePartial returns a catalog with the rules and assets of partial, and the other assets of c.
func (c *Catalog) MergePartial(partial *Catalog) (*Catalog, error) {
	merged, _, err := c.buildPatched(&contents{rules: partial.rules, assets: partial.ListAssets()})
	return merged, err
}

// latestMerge passes the result of EncodePartial to the next DecodeAndMerge. A client usually sends
// an update to the node that leads its shard, whose other requests then do not wait for the merge.
var latestMerge atomic.Pointer[mergeResult]

type mergeResult struct {
	key             patchKey
	partial, merged *Catalog
}

// DecodeAndMerge returns the results of DecodePartial and MergePartial.
func (c *Catalog) DecodeAndMerge(encoded []byte) (partial, merged *Catalog, err error) {
	if known := latestMerge.Swap(nil); known != nil && known.key == c.newPatchKey(encoded) {
		return known.partial, known.merged, nil
	}
	if partial, err = DecodePartial(encoded); err == nil {
		merged, err = c.MergePartial(partial)
	}
	return partial, merged, err
}

// EncodePartial returns the encoding of partial. If merging it into c gives mergedDigest, the encoding has
// the revision of c, so that MatchesDigest need not hash every asset while a shard's other requests wait.
func (c *Catalog) EncodePartial(partial *Catalog, mergedDigest []byte) []byte {
	encoded := appendEncoding(nil, partial.rules, partial.ListChangedAssets(nil), c.revision)
	decoded, merged, err := c.DecodeAndMerge(encoded)
	if err != nil || !bytes.Equal(merged.ComputeDigest(), mergedDigest) {
		return partial.Append(nil)
	}
	latestMerge.Store(&mergeResult{c.newPatchKey(encoded), decoded, merged})
	return encoded
}

// MatchesDigest reports whether merged, the result of c.MergePartial(partial), has the mergedDigest that EncodePartial was given.
func (c *Catalog) MatchesDigest(partial, merged *Catalog, mergedDigest []byte) bool {
	return c.revision > 0 && partial.revision == c.revision || bytes.Equal(merged.ComputeDigest(), mergedDigest)
}

// FilterFile returns file without the assets that c lacks. Unlike FormatFile, it omits exactly the keys that file omits.
func (c *Catalog) FilterFile(file []byte) ([]byte, error) {
	tables, err := tomlfile.DecodeTable[fileContents](file)
	if err != nil {
		return nil, err
	}
	assets, _ := tables["assets"].([]any)
	tables["assets"] = slices.DeleteFunc(assets, func(element any) bool {
		table, _ := element.(map[string]any)
		id, _ := table["id"].(int64)
		return c.GetAsset(AssetID(id)) == nil
	})
	var selected bytes.Buffer
	err = toml.NewEncoder(&selected).SetTablesInline(true).Encode(tables)
	return selected.Bytes(), err
}
