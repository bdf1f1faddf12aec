package search

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// scope is the extent of a bookSet.
type scope uint8

const (
	scopeAsset scope = iota
	scopeCategory
	scopeWorld
	scopeCount
)

// treeKind is a scope and an order. A listing is in one tree of each kind.
type treeKind uint8

const treeKindCount = treeKind(scopeCount) * treeKind(orderCount)

func newTreeKind(extent scope, by order) treeKind {
	return treeKind(extent)*treeKind(orderCount) + treeKind(by)
}

func (k treeKind) getOrder() order { return order(k % treeKind(orderCount)) }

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
	roots [orderCount]nodeID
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
	// isMoving is true while some listings may still be in a previous category, or in none.
	isMoving bool
}

// placement is an entry with the key of its books in a category or the world.
type placement struct {
	entry
	key bookKey
}

func newPlacement(listing *Listing) placement {
	return placement{
		entry{values: [orderCount]int64{orderPrice: listing.UnitPrice, orderClosing: int64(listing.ClosesAt)}, listingID: listing.ID, asset: listing.Asset},
		bookKey{listing.Currency, listing.IsAuction, topology.GetObjectRegion(listing.ID)},
	}
}

// decodePlacement reads a body that decodeListing has accepted.
func decodePlacement(accepted []byte) placement {
	listing, _ := decodeListing(accepted)
	return newPlacement(&listing)
}

// canReplace reports whether p can overwrite previous in its trees of one order, because it sorts and is summarized alike there.
func (p *placement) canReplace(previous *placement, by order) bool {
	return p.values[by] == previous.values[by] && p.values[orderClosing] == previous.values[orderClosing] && p.key == previous.key && p.asset == previous.asset
}

// getBookSet returns the set of one scope that gets a listing of the item type source, or nil, and its key there.
func (x *Index) getBookSet(source *assetBooks, key bookKey, extent scope) (*bookSet, bookKey) {
	switch extent {
	case scopeAsset:
		return &source.bookSet, bookKey{currency: key.currency, isAuction: key.isAuction}
	case scopeCategory:
		return source.category, key
	default:
		return &x.world, key
	}
}

func (x *Index) findOrCreateAssetBooks(asset catalog.AssetID) *assetBooks {
	found, exists := x.assets.Get(uint64(asset))
	if !exists {
		found = &assetBooks{}
		x.assets.Set(uint64(asset), found)
	}
	return found
}

// placeListing puts a listing into all of its trees. previous is what they have of it, if anything.
func (x *Index) placeListing(added, previous *placement, hints *[treeKindCount]leafHint) {
	source, current := x.findOrCreateAssetBooks(added.asset), x.getPositions(&added.entry)
	if source.category == nil {
		x.uncategorized[added.asset] = x.uncategorized[added.asset].With(added.key.region)
	}
	for extent := range scopeCount {
		var target *book
		if set, key := x.getBookSet(source, added.key, extent); set != nil {
			target = set.findOrCreateBook(key)
		}
		for by := range orderCount {
			tree := newTreeKind(extent, by)
			if current[tree] != 0 && !source.isMoving && added.canReplace(previous, by) {
				*x.trees.getEntry(current[tree]) = added.entry
				continue
			}
			if current[tree] != 0 {
				x.removeFromTree(&current[tree], &previous.entry)
			}
			if target != nil {
				current[tree] = x.trees.insertEntry(&target.roots[by], tree, &added.entry, hints[tree])
			}
		}
	}
}

// removeFromTree deletes the entry at source, if there is one.
func (x *Index) removeFromTree(source *position, removed *entry) {
	if *source != 0 {
		x.trees.removeEntry(*source, removed)
		*source = 0
	}
}
