package queries

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
)

const (
	// These bound knownCatalogs. A client whose catalog is older gets every stack by name, and then fetches the catalog again.
	maxEarlierCatalogCount = 64
	maxAddedAssetCount     = 1 << 14
)

// knownCatalogs finds the assets that a client's copy of the catalog lacks. An update only
// adds assets and keeps every name, so a copy from before it stays valid for all others.
type knownCatalogs struct {
	checksum uint64
	current  *catalog.Catalog
	// earlier has the oldest catalog first.
	earlier []earlierCatalog
}

type earlierCatalog struct {
	checksum uint64
	// addedIDs are in ascending order.
	addedIDs []catalog.AssetID
}

// observeCatalog takes the shard's current catalog.
func (k *knownCatalogs) observeCatalog(current *catalog.Catalog) {
	previous := k.current
	if k.current = current; current.GetNameChecksum() == k.checksum {
		return
	}
	var addedIDs []catalog.AssetID
	isExtension := previous != nil && current.CountAssets()-previous.CountAssets() <= maxAddedAssetCount
	if isExtension {
		for _, asset := range current.ListChangedAssets(previous) {
			if previous.GetAsset(asset.ID) == nil {
				addedIDs = append(addedIDs, asset.ID)
			}
		}
	}
	if !isExtension || len(addedIDs) == 0 || previous.CountAssets()+len(addedIDs) != current.CountAssets() {
		k.earlier = nil
	} else {
		k.earlier = append(k.earlier[max(0, len(k.earlier)+1-maxEarlierCatalogCount):], earlierCatalog{checksum: k.checksum})
	}
	for index := range k.earlier {
		known := &k.earlier[index]
		known.addedIDs = append(known.addedIDs, addedIDs...)
		slices.Sort(known.addedIDs)
	}
	k.earlier = slices.DeleteFunc(k.earlier, func(known earlierCatalog) bool { return len(known.addedIDs) > maxAddedAssetCount })
	k.checksum = current.GetNameChecksum()
}

// findAddedIDs returns the assets that the catalog with the given name checksum lacks, in ascending order.
func (k *knownCatalogs) findAddedIDs(checksum uint64) (addedIDs []catalog.AssetID, isKnown bool) {
	for _, known := range k.earlier {
		if known.checksum == checksum {
			return known.addedIDs, true
		}
	}
	return nil, checksum == k.checksum && checksum != 0
}
