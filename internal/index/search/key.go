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

// countIfLess returns 1 if k precedes other, and otherwise 0. It has no branch,
// so the cache misses of consecutive comparisons overlap.
func (k Key) countIfLess(other Key) int {
	const signBit = 1 << 63
	_, borrow := bits.Sub64(k.ListingID, other.ListingID, 0)
	_, borrow = bits.Sub64(uint64(k.Value)^signBit, uint64(other.Value)^signBit, borrow)
	return int(borrow)
}

// IsLess reports whether k precedes other in ascending order.
func (k Key) IsLess(other Key) bool {
	return k.Value < other.Value || k.Value == other.Value && k.ListingID < other.ListingID
}

// keyRange has the keys from lower to upper, inclusive.
type keyRange struct{ lower, upper Key }

func (r *keyRange) contains(key Key) bool { return !key.IsLess(r.lower) && !r.upper.IsLess(key) }

func (r *keyRange) overlaps(other *keyRange) bool {
	return !other.upper.IsLess(r.lower) && !r.upper.IsLess(other.lower)
}

func (r *keyRange) extend(lower, upper Key) {
	if lower.IsLess(r.lower) {
		r.lower = lower
	}
	if r.upper.IsLess(upper) {
		r.upper = upper
	}
}

// entry is a listing in a tree. It has all that a scan filters on, and the
// listing's location, which saves each result two cache misses in its shard's map.
type entry struct {
	values    [orderCount]int64
	listingID uint64
	stored    location
	asset     catalog.AssetID
}

func (e *entry) getKey(by order) Key { return Key{e.values[by], e.listingID} }
