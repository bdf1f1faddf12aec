package search

import (
	"context"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/prefetch"
)

// maxDenseAssetID bounds the array of categoryTable.
const maxDenseAssetID = 1 << 22

// categorySet has a bit for each category. From the 65th category on they share bits, which costs a search time but changes no result.
type categorySet uint64

// categoryNumber is one more than the index of a category's bit. It is zero for an item type that no installed catalog has defined.
type categoryNumber uint8

func (n categoryNumber) getSet() categorySet { return 1 << (n - 1) }

// categoryTable has the category of each item type.
type categoryTable struct {
	// byKey is keyed by catalog.Asset.GetCategoryKey.
	byKey      map[string]categoryNumber
	byDenseID  []categoryNumber
	bySparseID map[catalog.AssetID]categoryNumber
}

func newCategoryTable() categoryTable {
	return categoryTable{byKey: map[string]categoryNumber{}, bySparseID: map[catalog.AssetID]categoryNumber{}}
}

func (t *categoryTable) getAssetSet(asset catalog.AssetID) categorySet {
	if int(asset) < len(t.byDenseID) {
		return t.byDenseID[asset].getSet()
	}
	return t.bySparseID[asset].getSet()
}

func (t *categoryTable) prefetchAsset(queue *prefetch.Queue, asset catalog.AssetID) {
	if int(asset) < len(t.byDenseID) {
		prefetch.AddElement(queue, t.byDenseID, int(asset))
	}
}

// setCategory reports whether the asset's bit has changed.
func (t *categoryTable) setCategory(asset catalog.AssetID, key string) bool {
	number := t.byKey[key]
	if number == 0 {
		number = categoryNumber(1 + len(t.byKey)%bitsPerWord)
		t.byKey[key] = number
	}
	if t.getAssetSet(asset) == number.getSet() {
		return false
	}
	if asset >= maxDenseAssetID {
		t.bySparseID[asset] = number
		return true
	}
	t.byDenseID = append(t.byDenseID, make([]categoryNumber, max(0, int(asset)+1-len(t.byDenseID)))...)
	t.byDenseID[asset] = number
	return true
}

// InstallCatalog gives the summaries the categories of assets. It works in short steps, between which searches
// and writers run. Until it has finished, a search of a category skips no subtree for lacking it. Calls must not
// overlap. After ctx has ended it returns early, and must not be called again.
func (x *Index) InstallCatalog(ctx context.Context, assets *catalog.Catalog) {
	if x.categoryCatalog == assets {
		return
	}
	const stepAssetCount = 4096
	pending, hasMovedListings, cursors := assets.ListChangedAssets(x.categoryCatalog), false, newSweepCursors()
	x.runSteps(ctx, func() bool {
		x.categoryCatalog, x.categorizedCount = nil, max(x.categorizedCount, assets.CountAssets())
		count := min(len(pending), stepAssetCount)
		for index := range count {
			if asset := pending[index]; x.categories.setCategory(asset.ID, asset.GetCategoryKey()) {
				hasMovedListings = hasMovedListings || x.listBooks(getAssetScope(asset.ID)) != nil
				delete(x.uncategorized, asset.ID)
			}
		}
		if pending = pending[count:]; len(pending) == 0 && hasMovedListings {
			x.advanceSweep(&cursors, stepEntryCount, 0)
			hasMovedListings = cursors.countUnfinished() > 0
		}
		if len(pending) == 0 && !hasMovedListings {
			x.categoryCatalog = assets
		}
		return x.categoryCatalog != nil
	})
}
