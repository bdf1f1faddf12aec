package search

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	marketRegionCount   = 5
	marketCategoryCount = 40
	// agedRegion has no listing in the cheapest third of an item type's prices.
	agedRegion = 2
	// The last shard has the cheapest listings of floodedAsset: one in floodDivisor of all listings.
	floodedAsset, floodDivisor = 2, 60
	closingTimeCount           = 1 << 37
)

// market is an index whose filters correlate with its orders, as in an aged
// world. Item types have a Zipf exponent of 1, and their prices depend on their category.
type market struct {
	index        *Index
	assets       *catalog.Catalog
	shards       []topology.ShardID
	random       *rand.Rand
	listings     []Listing
	nextSequence uint64
}

func createMarket(t testing.TB, listingCount, assetCount, regionShardCount int) *market {
	t.Helper()
	layout := slices.Repeat(topology.Layout{{ShardCount: regionShardCount}}, marketRegionCount)
	m := &market{
		index: NewIndex(nil), assets: createCatalog(t, assetCount, marketCategoryCount), shards: layout.ListShards(),
		random: rand.New(rand.NewPCG(1, 2)), listings: make([]Listing, listingCount),
	}
	m.index.InstallCatalog(t.Context(), m.assets)
	snapshots := map[topology.ShardID][]byte{}
	for index := range m.listings {
		m.appendListing(snapshots, index, m.shards[index%len(m.shards)])
	}
	for _, shard := range slices.Sorted(maps.Keys(snapshots)) {
		if err := m.index.ApplySnapshot(shard, snapshots[shard]); err != nil {
			t.Fatal(err)
		}
	}
	return m
}

var marketDocument = make([]byte, 80)

// appendListing sets the element of listings at index to a new listing.
func (m *market) appendListing(payloads map[topology.ShardID][]byte, index int, shard topology.ShardID) {
	m.nextSequence++
	listing := Listing{
		Asset: m.drawListedAsset(), Currency: 1, IsAuction: m.random.IntN(4) == 0,
		UnitPrice: m.random.Int64N(900), ClosesAt: hlc.Timestamp(m.random.Int64N(closingTimeCount)), Document: marketDocument,
	}
	if shard.Region() == agedRegion {
		listing.UnitPrice = 300 + listing.UnitPrice*2/3
	}
	if *hasUniformAssets {
		listing.UnitPrice = 1000 + m.random.Int64N(900)
	} else if listing.UnitPrice += 1000 + 100*int64(listing.Asset%marketCategoryCount); index < len(m.listings)/floodDivisor {
		shard, listing.Asset, listing.UnitPrice = m.shards[len(m.shards)-1], floodedAsset, 1190
	}
	listing.ID = topology.NewObjectID(shard, m.nextSequence)
	m.listings[index], payloads[shard] = listing, AppendListing(payloads[shard], &listing)
}

// selectAssets returns every step-th item type from firstID on.
func (m *market) selectAssets(firstID, step int) *catalog.Selection {
	var ids []catalog.AssetID
	for id := firstID; id <= m.assets.CountAssets(); id += step {
		ids = append(ids, catalog.AssetID(id))
	}
	return m.assets.SelectAssets(ids...)
}

type namedQuery struct {
	name string
	Query
}

// listQueries returns first pages of 20 listings.
func (m *market) listQueries() []namedQuery {
	assetCount, lastShard := m.assets.CountAssets(), len(m.shards)-1
	hotAsset, category := m.assets.SelectAssets(1), m.assets.SelectCategory("category_20")
	otherRegions := ^topology.RegionSet(0).With(agedRegion)
	queries := []namedQuery{
		{"hot_item", Query{Assets: hotAsset}},
		{"rare_item", Query{Assets: m.assets.SelectAssets(catalog.AssetID(assetCount))}},
		{"aged_region", Query{Assets: hotAsset, ExcludedRegions: otherRegions}},
		{"aged_region_without_item", Query{ExcludedRegions: otherRegions}},
		{"all_shards_behind", Query{Assets: hotAsset, ExcludedShards: m.shards}},
		{"all_but_one_shard_behind", Query{Assets: hotAsset, ExcludedShards: m.shards[:lastShard]}},
		{"cheapest_shard_behind", Query{Assets: m.assets.SelectAssets(floodedAsset), ExcludedShards: m.shards[lastShard:]}},
		{"closing_in_narrow_price_range", Query{Assets: hotAsset, IsSortedByClosing: true, MinPrice: 1500, MaxPrice: 1508}},
		{"closing_in_wide_price_range", Query{Assets: hotAsset, IsSortedByClosing: true, MaxPrice: 1500}},
		{"category", Query{Assets: category}},
		{"category_from_price", Query{Assets: category, MinPrice: 3400}},
		{"category_auctions_by_closing", Query{Assets: category, IsSortedByClosing: true, ExcludesFixedPrice: true}},
		{"everything", Query{}},
		{"everything_descending", Query{IsDescending: true}},
		{"everything_from_price", Query{MinPrice: 3400}},
		{"everything_by_closing_in_price_range", Query{IsSortedByClosing: true, MinPrice: 3400, MaxPrice: 3402}},
		{"everything_by_closing_in_empty_price_range", Query{IsSortedByClosing: true, MinPrice: 2, MaxPrice: 999}},
	}
	for _, step := range []int{1001, 101, 11} {
		selected := m.selectAssets(step/2, step)
		queries = append(queries,
			namedQuery{fmt.Sprint("one_type_in_", step), Query{Assets: selected}},
			namedQuery{fmt.Sprint("one_type_in_", step, "_from_price"), Query{Assets: selected, MinPrice: 3400}})
	}
	// These types are of the most expensive categories, so the world's cheapest listings have none of them.
	queries = append(queries, namedQuery{"expensive_types", Query{Assets: m.selectAssets(marketCategoryCount-1, marketCategoryCount)}})
	for index := range queries {
		if queries[index].Limit = 20; queries[index].MaxPrice == 0 {
			queries[index].MaxPrice = math.MaxInt64
		}
	}
	return queries
}

func (m *market) drawListedAsset() catalog.AssetID {
	if *hasUniformAssets {
		return catalog.AssetID(1 + m.random.IntN(m.assets.CountAssets()))
	}
	return drawAsset(m.random, m.assets.CountAssets())
}
