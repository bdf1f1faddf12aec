package search

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
					_, visitedCount := m.index.searchAndCount(&query.Query, func([]Result) {})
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
		if _, visitedCount := m.index.searchAndCount(&test.query, func([]Result) {}); visitedCount > test.maxVisitedCount {
			t.Errorf("the search without %s visited %d rows, expected at most %d", test.name, visitedCount, test.maxVisitedCount)
		}
	}
}

// Each search holds the lock for much longer than a group of changes takes.
func TestSlowSearchesCannotStarveFeed(t *testing.T) {
	const groupCount, searcherCount = 200, 4
	m := createMarket(t, groupCount*groupItemCount, 100, 1)
	payloads := map[topology.ShardID][]byte{}
	for _, listing := range m.listings {
		shard := topology.GetObjectCreator(listing.ID)
		payloads[shard] = AppendRemoval(payloads[shard], listing.ID)
	}
	var searchCount atomic.Int64
	var isFinished atomic.Bool
	var group sync.WaitGroup
	for range searcherCount {
		group.Go(func() {
			for !isFinished.Load() {
				m.index.Search(&Query{MaxPrice: math.MaxInt64, Limit: 1}, func([]Result) {
					searchCount.Add(1)
					time.Sleep(2 * maxLockExtension)
				})
			}
		})
	}
	for searchCount.Load() == 0 {
		runtime.Gosched()
	}
	failures := m.index.ApplyChanges(maps.All(payloads))
	isFinished.Store(true)
	group.Wait()
	// A writer that let the searches in after each group would have waited for groupCount rounds of them.
	if roundCount := searchCount.Load() / searcherCount; len(failures) > 0 || m.index.CountListings() != 0 || roundCount > groupCount/2 {
		t.Errorf("%d groups of changes waited for %d rounds of searches, and left %d listings and failures=%v",
			groupCount, roundCount, m.index.CountListings(), slices.Collect(maps.Values(failures)))
	}
}
