// Package selection describes a search of listings. It is apart from package
// search so that request validation does not depend on the state machine.
package selection

import (
	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/topology"
)

// Key is a listing's position in a sort order: a price or a closing time, with
// the listing's ID to break ties.
type Key struct {
	Value     int64
	ListingID uint64
}

// IsLess reports whether k precedes other in ascending order.
func (k Key) IsLess(other Key) bool {
	return k.Value < other.Value || k.Value == other.Value && k.ListingID < other.ListingID
}

// Query selects one page of listings.
type Query struct {
	// Assets are distinct item types. They are ignored if MatchesAllAssets is set.
	Assets           []catalog.AssetID
	MatchesAllAssets bool
	// Currency is zero to match all currencies.
	Currency                             catalog.AssetID
	ExcludesAuctions, ExcludesFixedPrice bool
	// MinPrice and MaxPrice are inclusive bounds on the unit price.
	MinPrice, MaxPrice int64
	// IsSortedByClosing selects the closing time instead of the price as the sort key.
	IsSortedByClosing bool
	IsDescending      bool
	// Start, if not nil, is the key of the page's first listing, as returned by Search.
	Start *Key
	// Limit is the page size. It must be positive.
	Limit int
	// IsShardExcluded, if not nil, selects shards whose listings are left out.
	IsShardExcluded func(topology.ShardID) bool
}

// maxNarrowAssetCount is the number of item types that a search covers in about 0.1 ms.
const maxNarrowAssetCount = 64

// IsWide reports whether the search may take milliseconds instead of microseconds.
func (q *Query) IsWide() bool { return q.MatchesAllAssets || len(q.Assets) > maxNarrowAssetCount }
