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
	ids      []catalog.AssetID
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
	if current.GetNameChecksum() == k.checksum {
		return
	}
	var addedIDs []catalog.AssetID
	unmatchedIDs := k.ids
	for _, id := range current.ListIDs() {
		if len(unmatchedIDs) > 0 && unmatchedIDs[0] == id {
			unmatchedIDs = unmatchedIDs[1:]
		} else if addedIDs = append(addedIDs, id); len(addedIDs) > maxAddedAssetCount {
			break
		}
	}
	if len(k.ids) == 0 || len(unmatchedIDs) > 0 || len(addedIDs) == 0 {
		k.earlier = nil // current does not extend the previous catalog.
	} else {
		k.earlier = append(k.earlier[max(0, len(k.earlier)+1-maxEarlierCatalogCount):], earlierCatalog{checksum: k.checksum})
	}
	for index := range k.earlier {
		known := &k.earlier[index]
		known.addedIDs = append(known.addedIDs, addedIDs...)
		slices.Sort(known.addedIDs)
	}
	k.earlier = slices.DeleteFunc(k.earlier, func(known earlierCatalog) bool { return len(known.addedIDs) > maxAddedAssetCount })
	k.checksum, k.ids = current.GetNameChecksum(), current.ListIDs()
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
