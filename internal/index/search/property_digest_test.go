package search

import (
	"math"
	"reflect"
	"testing"
)

// checkPropertySearch compares the first page for filters with a full scan, and returns the number of documents that the search has parsed.
func checkPropertySearch(t *testing.T, a *armory, filters ...PropertyFilter) (checkedCount int) {
	t.Helper()
	query := &Query{Filters: filters, MaxPrice: math.MaxInt64, Limit: len(a.listings)}
	page, expected := searchPages(a.index, query)[0], a.searchByFullScan(query)
	if len(expected) == 0 || !reflect.DeepEqual(page.Results, expected) {
		t.Errorf("filters=%+v returned %d listings that differ from the %d expected", filters, len(page.Results), len(expected))
	}
	return page.checkedCount
}

func TestDigestsDecideFiltersOfWholeBuckets(t *testing.T) {
	t.Parallel()
	a := createArmory(t, 3000, 60)
	for range 2 {
		if count := checkPropertySearch(t, a, a.newFilter("level", 20, 70), a.newFilter("fire", 4096, math.MaxInt64)); count > 0 {
			t.Errorf("the search parsed %d documents, expected none", count)
		}
		if count := checkPropertySearch(t, a, a.newFilter("fire", -1030, 8250)); count == 0 || count > 30 {
			t.Errorf("the search parsed %d documents, expected only the few in the range's first and last bucket", count)
		}
		// Sorting again gives the properties other numbers.
		a.index.StopSorting(t.Context())
		a.putListings(t, 1000)
		a.index.allocatePropertyScopes()
		a.index.StartSorting(t.Context())
	}
}

func TestPropertiesBeyondTheDigestsNumbersAreSearchable(t *testing.T) {
	t.Parallel()
	for _, createdCount := range []scope{overflowWord>>bucketBitCount - 1, overflowWord >> bucketBitCount, 1 << 20} {
		a := createArmory(t, 0, 60)
		a.index.createdPropertyCount = createdCount
		a.putListings(t, 1500)
		checkPropertySearch(t, a, a.newFilter("level", 20, 70))
		checkPropertySearch(t, a, a.newFilter("fire", 0, 5000))
		checkPropertySearch(t, a, a.newFilter("level", 20, 70), a.newFilter("fire", 0, 5000))
	}
}
