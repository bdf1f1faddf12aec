package load

import (
	"maps"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// Fixtures are the IDs of the objects that the set-up phases create.
type Fixtures struct {
	// FixedListings and Auctions are the seeded listings, by region.
	FixedListings, Auctions [topology.MaxRegionCount][]uint64
	// HotObjects has the drop or listing of each hot key that has one, by the key's index.
	HotObjects map[int]uint64
	// DropAuctions has the listings of each drop's auctioned copies, by the drop's index.
	DropAuctions map[int][]uint64
}

// Merge adds the objects of other.
func (f *Fixtures) Merge(other *Fixtures) {
	for region := range topology.MaxRegionCount {
		f.FixedListings[region] = append(f.FixedListings[region], other.FixedListings[region]...)
		f.Auctions[region] = append(f.Auctions[region], other.Auctions[region]...)
	}
	if f.HotObjects == nil {
		f.HotObjects, f.DropAuctions = map[int]uint64{}, map[int][]uint64{}
	}
	maps.Copy(f.HotObjects, other.HotObjects)
	maps.Copy(f.DropAuctions, other.DropAuctions)
}
