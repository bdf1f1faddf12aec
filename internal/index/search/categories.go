package search

import (
	"context"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// categoryMove is the progress of an item type to another category. The listings of its books before
// bookIndex have moved, and those of that book up to the price key movedThrough. So has every listing that changed since the start.
type categoryMove struct {
	bookIndex    int
	movedThrough Key
}

// InstallCatalog sorts the listings into the categories of assets. It works in
// short steps, between which searches and writers run. Until it has finished, a
// search of a category filters the world's listings instead. Calls must not
// overlap. After ctx has ended it returns early, and must not be called again.
func (x *Index) InstallCatalog(ctx context.Context, assets *catalog.Catalog) {
	if x.categoryCatalog == assets {
		return
	}
	var move categoryMove
	pending := assets.ListChangedAssets(x.categoryCatalog)
	x.runSteps(ctx, func() bool {
		x.categoryCatalog, x.categorizedCount = nil, max(x.categorizedCount, assets.CountAssets())
		for count := 0; count < stepSize && len(pending) > 0; count++ {
			source, key := x.findOrCreateAssetBooks(pending[0].ID), pending[0].GetCategoryKey()
			if x.categories[key] == nil {
				x.categories[key] = &bookSet{}
			}
			if source.category != x.categories[key] {
				source.category, source.isMoving, move = x.categories[key], true, categoryMove{movedThrough: minKey}
			}
			if source.isMoving = source.isMoving && move.bookIndex < len(source.books); source.isMoving {
				count += x.advanceMove(source, &move)
			} else {
				delete(x.uncategorized, pending[0].ID)
				pending = pending[1:]
			}
		}
		if len(pending) == 0 {
			x.categoryCatalog = assets
		}
		return len(pending) == 0
	})
}

// advanceMove moves the listings of one leaf of source to its category, and returns their number.
func (x *Index) advanceMove(source *assetBooks, move *categoryMove) (entryCount int) {
	current := &source.books[move.bookIndex]
	next := x.trees.findLeafAfter(current.roots[orderPrice], move.movedThrough)
	if next == nil {
		*move = categoryMove{move.bookIndex + 1, minKey}
		return 0
	}
	for index := range next.iterateIndexes {
		moved, key := &x.trees.blocks.getEntries(next.entries)[index], current.bookKey
		key.region = topology.GetObjectRegion(moved.listingID)
		destination, stored := source.category.findOrCreateBook(key), x.getPositions(moved)
		for by := range orderCount {
			tree := newTreeKind(scopeCategory, by)
			x.removeFromTree(&stored[tree], moved)
			stored[tree] = x.trees.insertEntry(&destination.roots[by], tree, moved, leafHint{})
		}
	}
	move.movedThrough = next.keys.upper
	return int(next.count)
}
