package derived

import (
	"maps"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

type confirmedTimeBackend struct{ catalogBackend }

func (confirmedTimeBackend) IsCellTimeConfirmed() bool { return true }

func TestQueriesWithoutATokenNameStaleRegions(t *testing.T) {
	west := topology.RegionSet(0).With(1)
	for name, test := range map[string]struct {
		// The first node gets the queries.
		lags        []regionLags
		unreachable topology.RegionSet
		expected    []string
	}{
		"current":                       {[]regionLags{{}}, 0, nil},
		"behind":                        {[]regionLags{{0, time.Minute}}, 0, []string{"west"}},
		"just cut off":                  {[]regionLags{{}}, west, []string{"west"}},
		"relayed to a peer behind":      {[]regionLags{{unreachableLag}, {0, time.Minute}}, 0, []string{"west"}},
		"relayed to a peer naming none": {[]regionLags{{unreachableLag}, {}}, west, []string{"west"}},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				nodes := startLaggingNodes(t, test.lags...)
				for index, node := range nodes {
					node.backend = confirmedTimeBackend{catalogBackend{assets: catalog.GetDefault(), unreachable: []topology.RegionSet{test.unreachable, 0}[index]}}
				}
				page := nodes[0].SearchListings(t.Context(), &sunreachv1.SearchListingsRequest{}).GetListingPage()
				prices := nodes[0].GetPriceHistory(t.Context(), &sunreachv1.GetPriceHistoryRequest{Asset: "sunblade", Currency: "gold"}).GetPriceHistory()
				if page == nil || prices == nil || !slices.Equal(page.GetStaleRegions(), test.expected) || !slices.Equal(prices.GetStaleRegions(), test.expected) {
					t.Errorf("page = {%v} and prices = {%v}, expected stale_regions=%v", page, prices, test.expected)
				}
				if east := nodes[0].SearchListings(t.Context(), &sunreachv1.SearchListingsRequest{Region: "east"}).GetListingPage(); east == nil || east.GetStaleRegions() != nil {
					t.Errorf("a search of the east has page={%v}, expected no stale_regions", east)
				}
			})
		})
	}
}

func TestWatermarkOfAShardThatTheNodeDoesNotFollowComesFromAPeer(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		node := startLaggingNodes(t, regionLags{0, time.Hour}, regionLags{0, time.Minute})[0]
		node.role.Store(&role{peers: node.role.Load().peers})
		formerShard, addedShard := topology.NewShardID(1, 0), topology.NewShardID(2, 0)
		found := node.GetWatermarks(t.Context(), []topology.ShardID{formerShard, addedShard})
		if age := time.Since(found[formerShard].Time()); len(found) != 1 || age.Truncate(time.Second) != time.Minute {
			t.Errorf("watermarks = %v, expected only the peer's of a minute ago", found)
		}
	})
}

func TestWatermarksComeFromTheNodeOrElseFromAPeer(t *testing.T) {
	shards := []topology.ShardID{topology.NewShardID(1, 0)}
	for name, lags := range map[string][]regionLags{
		"index node": {{0, time.Minute}}, "other node": {{unreachableLag}, {0, time.Minute}}, "no index": {{unreachableLag}, {unreachableLag}},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				found := startLaggingNodes(t, lags...)[0].GetWatermarks(t.Context(), shards)
				if age := time.Since(found[shards[0]].Time()); name == "no index" && len(found) > 0 || name != "no index" && age.Truncate(time.Second) != time.Minute {
					t.Errorf("watermarks = %v, expected one of a minute ago from an index, and none without", slices.Collect(maps.Values(found)))
				}
			})
		})
	}
}
