package search

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	costListingCount, costAssetCount = 60_000, 5000
	// maxVisitedCount allows each of a page's 21 results a leaf of its own, in each of two plans.
	maxPageVisitedCount = 2 * 21 * leafCapacity
	// maxAssetVisitedCount is added per item type of a set that is no category. If
	// the world's best listings are of other types, each type's books must be checked.
	maxAssetVisitedCount = 4
)

func computeMaxVisitedCount(query *Query) int {
	if query.Assets == nil {
		return maxPageVisitedCount
	}
	if _, isCategory := query.Assets.GetCategoryKey(); isCategory {
		return maxPageVisitedCount
	}
	return maxPageVisitedCount + maxAssetVisitedCount*query.Assets.Len()
}

func TestSearchVisitsAboutOnePage(t *testing.T) {
	for _, regionShardCount := range []int{6, 100} {
		m := createMarket(t, costListingCount, costAssetCount, regionShardCount)
		listings := map[uint64]Listing{}
		for _, listing := range m.listings {
			listings[listing.ID] = listing
		}
		for _, query := range m.listQueries() {
			t.Run(fmt.Sprint(query.name, "/", regionShardCount, "_shards_per_region"), func(t *testing.T) {
				expected, maxVisitedCount := searchByFullScan(listings, &query.Query), computeMaxVisitedCount(&query.Query)
				for pageIndex := range 5 {
					visitedCount := searchPages(m.index, &query.Query)[0].visitedCount
					page, next := searchPage(m.index, &query.Query)
					if expectedPage := expected[:min(len(expected), query.Limit)]; len(page)+len(expectedPage) > 0 && !reflect.DeepEqual(page, expectedPage) {
						t.Fatalf("page %d differs from a full scan's", pageIndex)
					}
					if visitedCount > maxVisitedCount {
						t.Errorf("page %d visited %d rows, expected at most %d", pageIndex, visitedCount, maxVisitedCount)
					}
					if expected, query.Start = expected[len(page):], next; next == nil {
						break
					}
				}
			})
		}
	}
}

func TestExcludedListingsAreNotVisited(t *testing.T) {
	m := createMarket(t, costListingCount, costAssetCount, 100)
	lastShard := len(m.shards) - 1
	for _, test := range []struct {
		name  string
		query Query
		// The flood alone has 1,000 listings.
		maxVisitedCount int
	}{
		{"all_shards", Query{ExcludedShards: m.shards}, 2 * marketRegionCount},
		{"all_regions", Query{ExcludedRegions: math.MaxUint16}, 2 * marketRegionCount},
		{"cheapest_shard", Query{Assets: m.assets.SelectAssets(floodedAsset), ExcludedShards: m.shards[lastShard:]}, 300},
		{"cheapest_regions", Query{ExcludedRegions: ^topology.RegionSet(0).With(agedRegion)}, 300},
	} {
		test.query.MaxPrice, test.query.Limit = math.MaxInt64, 20
		if visitedCount := searchPages(m.index, &test.query)[0].visitedCount; visitedCount > test.maxVisitedCount {
			t.Errorf("the search without %s visited %d rows, expected at most %d", test.name, visitedCount, test.maxVisitedCount)
		}
	}
}

// A slow search starts whenever the writer has released the lock.
func TestSlowSearchesCannotStarveFeed(t *testing.T) {
	const groupCount = 60
	m := createMarket(t, groupCount*groupItemCount, 100, 1)
	var searchEndedAt atomic.Pointer[time.Time]
	// A search ends once the writer has awaited it for maxLockExtension, however late the writer runs.
	finishSearch := func() {
		for ; m.index.lock.mutex.TryRLock(); time.Sleep(time.Millisecond) {
			m.index.lock.mutex.RUnlock()
		}
		time.Sleep(maxLockExtension)
		searchEndedAt.Store(new(time.Now()))
		m.index.lock.unlockForReader()
	}
	failures := m.index.ApplyChanges(func(yield func(topology.ShardID, []byte) bool) {
		for index, listing := range m.listings {
			if index%groupItemCount == 0 && m.index.lock.mutex.TryRLock() {
				if endedAt := searchEndedAt.Load(); endedAt != nil && time.Since(*endedAt) < maxLockExtension {
					t.Errorf("the writer has released the lock %v after a slow search, expected at least %v", time.Since(*endedAt), maxLockExtension)
				}
				go finishSearch()
			}
			if !yield(topology.GetObjectCreator(listing.ID), AppendRemoval(nil, listing.ID, 0)) {
				return
			}
		}
	})
	if len(failures) > 0 || m.index.CountListings() != 0 || searchEndedAt.Load() == nil {
		t.Errorf("%d groups of changes followed a search that ended at %v, and left %d listings and failures=%v", groupCount, searchEndedAt.Load(), m.index.CountListings(), failures)
	}
}

// replaceListing removes the element of listings at index, and adds a new listing of its shard.
func (m *market) replaceListing(payloads map[topology.ShardID][]byte, index int) {
	shard := topology.GetObjectCreator(m.listings[index].ID)
	payloads[shard] = AppendRemoval(payloads[shard], m.listings[index].ID, 0)
	m.appendListing(payloads, index, shard)
}

func TestChurnReusesSlotsAndDropsDeadEntries(t *testing.T) {
	const listingCount = 40_000
	m := createMarket(t, listingCount, 100, 1)
	initialChunkCount := len(m.index.arena.chunks)
	for range 40 {
		payloads := map[topology.ShardID][]byte{}
		for range listingCount / 8 {
			// The flooded listings stay, because they change their shard.
			m.replaceListing(payloads, listingCount/floodDivisor+m.random.IntN(listingCount-listingCount/floodDivisor))
		}
		// The order of the shards affects the number of chunks.
		failures := m.index.ApplyChanges(func(yield func(topology.ShardID, []byte) bool) {
			for _, shard := range slices.Sorted(maps.Keys(payloads)) {
				yield(shard, payloads[shard])
			}
		})
		if len(failures) > 0 {
			t.Fatal(failures)
		}
	}
	checkTrees(t, m.index, listingCount)
	if chunkCount := len(m.index.arena.chunks); chunkCount > initialChunkCount*8/5 {
		t.Errorf("the arena has %d chunks after five times its listings were replaced, and had %d", chunkCount, initialChunkCount)
	}
}

func TestSoldListingsSlowOnlyTheFirstSearch(t *testing.T) {
	m := createMarket(t, costListingCount, costAssetCount, 6)
	cheapest, _ := searchPage(m.index, &Query{MaxPrice: math.MaxInt64, Limit: 2000})
	for _, sold := range cheapest {
		applyChanges(t, m.index, topology.GetObjectCreator(sold.ListingID), AppendRemoval(nil, sold.ListingID, 0))
	}
	query := &Query{MaxPrice: math.MaxInt64, Limit: 20}
	first := searchPages(m.index, query)[0]
	m.index.CompactSearchedLeaves(t.Context())
	if second := searchPages(m.index, query)[0]; first.visitedCount < len(cheapest)/2 || second.visitedCount > 300 || !reflect.DeepEqual(first.Results, second.Results) {
		t.Errorf("the searches visited %d and %d rows, expected over %d and at most 300, with equal pages", first.visitedCount, second.visitedCount, len(cheapest)/2)
	}
}

// Few prices make long runs of one price in each region, so a leaf ends in other regions than it has at the preceding price.
func TestTiedPricesOfManyRegionsMatchFullScan(t *testing.T) {
	const listingCount, priceCount = 6000, 6
	layout, assets := slices.Repeat(topology.Layout{{ShardCount: 1}}, marketRegionCount), createCatalog(t, 2, 2)
	random, index, listings := rand.New(rand.NewPCG(9, 10)), NewIndex(nil), map[uint64]Listing{}
	for sequence := range uint64(listingCount) {
		shard := topology.NewShardID(topology.RegionID(random.IntN(marketRegionCount)), 0)
		listing := generateListing(random, topology.NewObjectID(shard, 1+sequence), 1, priceCount)
		listings[listing.ID] = listing
		applyChanges(t, index, shard, AppendListing(nil, &listing))
	}
	for range 1000 {
		query := generateQuery(random, layout, assets)
		query.Assets, query.ExcludedRegions = []*catalog.Selection{nil, assets.SelectAssets(1)}[random.IntN(2)], topology.RegionSet(random.IntN(1<<marketRegionCount))
		query.MinPrice, query.ExcludedShards = random.Int64N(priceCount), nil
		query.MaxPrice = query.MinPrice + random.Int64N(priceCount)
		expected := searchByFullScan(listings, query)
		for pageIndex := range 3 {
			page, next := searchPage(index, query)
			if len(page)+len(expected) > 0 && !reflect.DeepEqual(page, expected[:min(len(expected), query.Limit)]) {
				t.Fatalf("page %d of query %+v differs from a full scan's", pageIndex, query)
			}
			if expected, query.Start = expected[len(page):], next; next == nil {
				break
			}
		}
	}
}
