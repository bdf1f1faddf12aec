package search

import (
	"math"
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/catalog"
)

// order is a value that listings are sorted by.
type order uint8

const (
	orderPrice order = iota
	orderClosing
	orderCount
)

// Key is a listing's position in a sort order: a price or a closing time, with
// the listing's ID to break ties.
type Key struct {
	Value     int64
	ListingID uint64
}

var minKey, maxKey = Key{math.MinInt64, 0}, Key{math.MaxInt64, math.MaxUint64}

// countIfLess returns 1 if k precedes other, and otherwise 0. It has no branch to mispredict.
func (k Key) countIfLess(other Key) int {
	const signBit = 1 << 63
	_, borrow := bits.Sub64(k.ListingID, other.ListingID, 0)
	_, borrow = bits.Sub64(uint64(k.Value)^signBit, uint64(other.Value)^signBit, borrow)
	return int(borrow)
}

// IsLess reports whether k precedes other in ascending order.
func (k Key) IsLess(other Key) bool { return k.countIfLess(other) != 0 }

// keyRange has the keys from lower to upper, inclusive.
type keyRange struct{ lower, upper Key }

func (r *keyRange) contains(key Key) bool {
	return key.countIfLess(r.lower)|r.upper.countIfLess(key) == 0
}

// entry is a listing in a tree. It has all that a scan filters on. It never changes: a listing with a new
// value gets a new location, and an entry whose location is no longer live is dead until a compaction drops it.
type entry struct {
	values    [orderCount]int64
	listingID uint64
	stored    location
	asset     catalog.AssetID
}

func (e *entry) getKey(by order) Key { return Key{e.values[by%orderCount], e.listingID} }
