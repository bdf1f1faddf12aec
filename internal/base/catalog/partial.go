package catalog

import (
	"crypto/sha256"
	"slices"
)

// A catalog that is too large for a request is updated by a partial one, which lacks the unchanged assets.

// ComputeDigest returns the SHA-256 of the catalog's rules and assets.
func (c *Catalog) ComputeDigest() []byte {
	digest := sha256.Sum256((&contents{rules: c.rules, assets: c.assets}).append(nil))
	return digest[:]
}

// BuildPartial returns the partial catalog that MergePartial turns into next. It has a currency, as every catalog does.
func (c *Catalog) BuildPartial(next *Catalog) (*Catalog, error) {
	assets := c.listChangedAssets(next)
	if isCurrency := func(asset Asset) bool { return asset.Kind == KindCurrency }; !slices.ContainsFunc(assets, isCurrency) {
		assets = append(assets, next.assets[slices.IndexFunc(next.assets, isCurrency)])
	}
	return New(next.rules, assets)
}

// MergePartial returns a catalog with the rules and assets of partial, and the other assets of c.
func (c *Catalog) MergePartial(partial *Catalog) (*Catalog, error) {
	return New(partial.rules, c.mergeAssets(partial.assets))
}
