package search

import "github.com/sulvane/sunreach/internal/base/topology"

// insertion adds an entry to one book.
type insertion struct {
	entry
	categories categorySet
	extent     scope
	key        bookKey
	target     *book
}

// insertionQueue has the listings that are stored but not yet in the trees.
type insertionQueue struct {
	insertions []insertion
	// inserters has one for each set of trees. A group that is not divided uses only the first.
	inserters [treeSetCount]inserter
}

// queueListing prepares the insertion of a live listing. The caller holds both locks until insertQueued returns.
func (x *Index) queueListing(listing *Listing, properties []Property, stored location) {
	added := insertion{
		entry:      entry{[orderCount]int64{orderPrice: listing.UnitPrice, orderClosing: int64(listing.ClosesAt)}, listing.ID, stored, listing.Asset},
		categories: x.categories.getAssetSet(listing.Asset), extent: getAssetScope(listing.Asset), key: bookKey{currency: listing.Currency, isAuction: listing.IsAuction},
	}
	added.key.hasProperties = len(properties) > 0
	if x.insertions = append(x.insertions, added); x.isPartition {
		return
	}
	region := topology.GetObjectRegion(listing.ID)
	if added.categories == 0 {
		x.uncategorized[listing.Asset] = x.uncategorized[listing.Asset].With(region)
	}
	for _, property := range properties {
		added.extent = x.findOrCreatePropertyScope(property)
		x.insertions = append(x.insertions, added)
	}
	storeDigest(x.arena.getSlot(stored), properties, x.insertions[len(x.insertions)-len(properties):])
	added.extent, added.key.region = worldScope, region
	x.insertions = append(x.insertions, added)
}

// insertQueued divides the trees between helperCount further goroutines.
func (x *Index) insertQueued(helperCount int) {
	x.findBooks()
	for index := range x.insertions {
		added := &x.insertions[index]
		added.target.entryCount++
		for by := orderPrice; by == orderPrice || by == orderClosing && added.target.hasClosingTree; by++ {
			target := &x.inserters[getTreeSet(added.extent, added.key, by)*min(helperCount, 1)]
			target.descents = append(target.descents, descent{source: added, by: by, current: &added.target.roots[by], key: added.getKey(by)})
		}
	}
	runTasks(treeSetCount, helperCount, func(treeSet int) { x.inserters[treeSet].runDescents(x) })
	for index := range x.inserters {
		finished := &x.inserters[index]
		for _, target := range finished.grownBooks {
			x.addClosingTreeIfDue(target)
		}
		finished.grownBooks = finished.grownBooks[:0]
	}
	x.insertions = x.insertions[:0]
}

// findBooks sets the target of each insertion.
func (x *Index) findBooks() {
	worldBooks := x.listBooks(worldScope)
	for hasMovedBooks := true; hasMovedBooks; worldBooks = x.listBooks(worldScope) {
		hasMovedBooks = false
		for index := range x.insertions {
			added, books := &x.insertions[index], worldBooks
			if added.extent != worldScope || hasMovedBooks {
				books = x.listBooks(added.extent)
			}
			if added.target = findBook(books, added.key); added.target == nil {
				x.createBook(added.extent, added.key)
				hasMovedBooks = true
			}
		}
	}
}
