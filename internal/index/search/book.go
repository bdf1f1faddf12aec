package search

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// bookKey has what all listings of a book have in common.
type bookKey struct {
	currency  catalog.AssetID
	isAuction bool
	// region is zero in the books of an item type. Most of those are too small to
	// be worth a seek per region, and a node's shard set skips other regions too.
	region topology.RegionID
}

// book has some listings in one tree per order.
type book struct {
	bookKey
	trees [orderCount]node
}

// bookSet has the listings of an item type, a category or the world.
type bookSet struct{ books []book }

func (s *bookSet) findBook(key bookKey) *book {
	for index := range s.books {
		if s.books[index].bookKey == key {
			return &s.books[index]
		}
	}
	return nil
}

// findOrCreateBook returns a pointer that is valid until the next call.
func (s *bookSet) findOrCreateBook(key bookKey) *book {
	if found := s.findBook(key); found != nil {
		return found
	}
	s.books = append(s.books, book{bookKey: key})
	return &s.books[len(s.books)-1]
}

// assetBooks has the listings of one item type. They are also in the world's
// books, and in those of its category.
type assetBooks struct {
	bookSet
	// category is nil until an installed catalog defines the item type.
	category *bookSet
	// move is nil unless the listings are changing their category.
	move *categoryMove
}

// getCategory returns the category books that have the listing with the given entry, or nil.
func (a *assetBooks) getCategory(listed *entry) *bookSet {
	if a.move != nil && !a.move.movedThrough.IsLess(listed.getKey(orderPrice)) {
		return a.move.destination
	}
	return a.category
}

// placement is an entry with the key of its books in a category or the world.
type placement struct {
	entry
	key bookKey
}

func newPlacement(listing *Listing, stored location) placement {
	return placement{
		entry{[orderCount]int64{orderPrice: listing.UnitPrice, orderClosing: int64(listing.ClosesAt)}, listing.ID, stored, listing.Asset},
		bookKey{listing.Currency, listing.IsAuction, topology.GetObjectRegion(listing.ID)},
	}
}

// visitBookSets calls visit for each set that has or gets a listing of the item type source.
func (x *Index) visitBookSets(source *assetBooks, listed *placement, visit func(*bookSet, bookKey)) {
	visit(&source.bookSet, bookKey{currency: listed.key.currency, isAuction: listed.key.isAuction})
	if category := source.getCategory(&listed.entry); category != nil {
		visit(category, listed.key)
	}
	visit(&x.world, listed.key)
}

func (x *Index) findOrCreateAssetBooks(asset catalog.AssetID) *assetBooks {
	found, exists := x.assets.Get(asset)
	if !exists {
		found = &assetBooks{}
		x.assets.Set(asset, found)
	}
	return found
}

// editBook inserts an entry, or removes it if its location is zero.
func (t *treeStore) editBook(set *bookSet, key bookKey, changed *entry) {
	target := set.findOrCreateBook(key)
	for by := range orderCount {
		if changed.stored == 0 {
			t.removeEntry(&target.trees[by], by, changed)
		} else {
			t.insertEntry(&target.trees[by], by, changed)
		}
	}
}

// editListing inserts a listing into all of its books, or removes it if stored is zero.
func (x *Index) editListing(listing *Listing, stored location) {
	changed := newPlacement(listing, stored)
	source := x.findOrCreateAssetBooks(listing.Asset)
	x.visitBookSets(source, &changed, func(set *bookSet, key bookKey) {
		x.trees.editBook(set, key, &changed.entry)
	})
	if source.category == nil && stored != 0 {
		x.uncategorized[listing.Asset] = x.uncategorized[listing.Asset].With(changed.key.region)
	}
}
