package search

import (
	"context"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// categoryStepSize is the number of item types and listings that InstallCatalog
// handles in one hold of the lock, which then takes about 1 ms at most.
const categoryStepSize = 256

// categoryMove is the progress of an item type to another category.
type categoryMove struct {
	destination *bookSet
	// The listings whose price keys are at most movedThrough are in destination.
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
	for pending := assets.ListAssets(); len(pending) > 0 && ctx.Err() == nil; {
		x.writerMutex.Lock()
		x.lock.lockForWriter()
		lockedAt := time.Now()
		x.categoryCatalog = nil
		for stepSize := 0; stepSize < categoryStepSize && len(pending) > 0; stepSize++ {
			source, key := x.findOrCreateAssetBooks(pending[0].ID), pending[0].GetCategoryKey()
			if x.categories[key] == nil {
				x.categories[key] = &bookSet{}
			}
			if source.category != x.categories[key] {
				stepSize += x.advanceMove(source, x.categories[key])
			}
			if source.move == nil {
				delete(x.uncategorized, pending[0].ID)
				pending = pending[1:]
			}
		}
		if len(pending) == 0 {
			x.categoryCatalog = assets
		}
		x.lock.unlockForWriter()
		x.writerMutex.Unlock()
		// Waiting searches have no claim to the lock, so they need time to take it.
		time.Sleep(time.Since(lockedAt))
	}
}

// advanceMove moves at most one leaf per book of source to destination, and returns the number of entries that it has read.
func (x *Index) advanceMove(source *assetBooks, destination *bookSet) (entryCount int) {
	if source.move == nil {
		source.move = &categoryMove{destination: destination, movedThrough: minKey}
	}
	// Every listing up to the least end of these leaves is in one of them.
	leaves, end := make([]*node, len(source.books)), maxKey
	for index := range source.books {
		leaves[index] = x.trees.findLeafAfter(&source.books[index].trees[orderPrice], source.move.movedThrough)
		if leaf := leaves[index]; leaf != nil && leaf.ranges[orderPrice].upper.IsLess(end) {
			end = leaf.ranges[orderPrice].upper
		}
	}
	for index, leaf := range leaves {
		if leaf != nil {
			x.moveEntries(source, source.books[index].bookKey, x.trees.getEntries(leaf), end)
			entryCount += leaf.countElements()
		}
	}
	if source.move.movedThrough = end; end == maxKey {
		source.category, source.move = destination, nil
	}
	return entryCount
}

// findLeafAfter returns the first leaf of a price tree that has a key above key, or nil.
func (t *treeStore) findLeafAfter(current *node, key Key) *node {
	if current.countElements() == 0 || !key.IsLess(current.ranges[orderPrice].upper) {
		return nil
	}
	for !current.isLeaf() {
		children := t.getChildren(current)
		index := findChild(children, orderPrice, key)
		if !key.IsLess(children[index].ranges[orderPrice].upper) {
			index++
		}
		current = &children[index]
	}
	return current
}

// moveEntries moves those of entries that have not moved yet, up to the price key end.
func (x *Index) moveEntries(source *assetBooks, key bookKey, entries []entry, end Key) {
	for _, moved := range entries {
		if priceKey := moved.getKey(orderPrice); !source.move.movedThrough.IsLess(priceKey) || end.IsLess(priceKey) {
			continue
		}
		key.region = topology.GetObjectRegion(moved.listingID)
		if x.trees.editBook(source.move.destination, key, &moved); source.category != nil {
			moved.stored = 0
			x.trees.editBook(source.category, key, &moved)
		}
	}
}
