package search

import (
	"fmt"
	"math"
	"reflect"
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
	searchCount := 0
	failures := m.index.ApplyChanges(func(yield func(topology.ShardID, []byte) bool) {
		for index, listing := range m.listings {
			if index%groupItemCount == 0 && m.index.lock.mutex.TryRLock() {
				searchCount++
				time.AfterFunc(2*maxLockExtension, m.index.lock.unlockForReader)
			}
			if !yield(topology.GetObjectCreator(listing.ID), AppendRemoval(nil, listing.ID)) {
				return
			}
		}
	})
	if len(failures) > 0 || m.index.CountListings() != 0 || searchCount > groupCount*3/4 {
		t.Errorf("%d groups of changes waited for %d searches, and left %d listings and failures=%v", groupCount, searchCount, m.index.CountListings(), failures)
	}
}
