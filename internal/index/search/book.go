package search

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// maxSingleTreeLeafCount is the size up to which a book has no tree by closing time. A search in that order reads all of it.
const maxSingleTreeLeafCount = 2

// scope names a set of books. Each listing is in one book of its item type's scope, in one of worldScope, and in one for each property of its item.
type scope uint64

const (
	worldScope scope = 1 << 32
	// removedScope has no book.
	removedScope = worldScope + 1
)

func getAssetScope(asset catalog.AssetID) scope { return scope(asset) }

// bookKey has what all listings of a book have in common.
type bookKey struct {
	currency  catalog.AssetID
	isAuction bool
	// hasProperties is set if the items have properties of their own.
	hasProperties bool
	// region is zero except in worldScope. Most other books are too small to
	// be worth a seek per region, and a node's summary skips other regions too.
	region topology.RegionID
}

// book has some listings in one tree per order. It fills two cache lines, of which the first has the root by price.
type book struct {
	bookKey
	roots          [orderCount]node
	hasClosingTree bool
	// entryCount is about the size of each tree, dead entries included.
	entryCount uint32
}

// listBooks returns the books of a scope. A book moves when its scope gets another. It stays, unless a sweep finds its property scope empty.
func (x *Index) listBooks(extent scope) []book {
	books, _ := x.books.Get(uint64(extent))
	return books
}

func findBook(books []book, key bookKey) *book {
	for index := range books {
		if books[index].bookKey == key {
			return &books[index]
		}
	}
	return nil
}

func (x *Index) createBook(extent scope, key bookKey) {
	books := x.listBooks(extent)
	if books == nil {
		scopeSet := getScopeSet(getTreeSet(extent, key, orderPrice))
		if free := x.freeScopeIndexes[scopeSet]; len(free) > 0 {
			x.scopes[scopeSet][free[len(free)-1]], x.freeScopeIndexes[scopeSet] = extent, free[:len(free)-1]
		} else {
			x.scopes[scopeSet] = append(x.scopes[scopeSet], extent)
		}
	}
	x.books.Set(uint64(extent), slices.Concat(books, []book{{bookKey: key, roots: [orderCount]node{emptyNode, emptyNode}}}))
}

// addClosingTreeIfDue builds the second tree of a book that has outgrown maxSingleTreeLeafCount.
func (x *Index) addClosingTreeIfDue(target *book) {
	byPrice, byClosing := &target.roots[orderPrice], &target.roots[orderClosing]
	if target.hasClosingTree || byPrice.inner == nil || len(byPrice.inner.children) <= maxSingleTreeLeafCount {
		return
	}
	target.hasClosingTree = true
	byClosing.replaceEntries(x.leaves, x.appendLiveEntries(nil, byPrice))
	byClosing.sortEntries(orderClosing)
	x.summarizeRoot(byClosing)
	x.splitFullNodes(byClosing, orderClosing, minKey)
}
