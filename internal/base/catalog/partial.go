package catalog

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/sulvane/sunreach/internal/base/tomlfile"
)

// A catalog that is too large for a request is updated by a partial one, which lacks the unchanged assets, and so may have no currency.

// ComputeDigest returns the SHA-256 of the catalog's rules and assets.
func (c *Catalog) ComputeDigest() []byte {
	digest, buffer := sha256.New(), c.appendHeader(nil)
	digest.Write(buffer)
	for index := range c.assets {
		buffer = appendAsset(buffer[:0], &c.assets[index])
		digest.Write(buffer)
	}
	return digest.Sum(nil)
}

// BuildPartial returns the partial catalog that MergePartial turns into next.
func (c *Catalog) BuildPartial(next *Catalog) (*Catalog, error) {
	return newPartial(next.rules, c.listChangedAssets(next))
}

// MergePartial returns a catalog with the rules and assets of partial, and the other assets of c.
func (c *Catalog) MergePartial(partial *Catalog) (*Catalog, error) {
	return c.buildPatched(&contents{rules: partial.rules, assets: partial.assets})
}

// FilterFile returns file without the assets that c lacks. Unlike FormatFile, it omits exactly the keys that file omits.
func (c *Catalog) FilterFile(file []byte) ([]byte, error) {
	tables, err := tomlfile.DecodeTable(file)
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
