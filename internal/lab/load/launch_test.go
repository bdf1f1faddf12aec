package load

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
)

func TestLaunchDayHasTheSpecifiedTraffic(t *testing.T) {
	const viewerCount, viewedSeconds = 400, 15
	writeTimes, counts := map[topology.PlayerID][]time.Duration{}, map[string]int{}
	for _, r := range emitAll(t, "launch-day", "scale=0.02", "warmup=0s", "duration=25s", "background.reads_per_write=0.5",
		"drops.0.participant_count=1000", "drops.0.auction_count=0", fmt.Sprint("drops.0.viewer_count=", viewerCount)) {
		if counts[r.operation]++; r.write != nil && r.operation != "probe" {
			writeTimes[r.player] = append(writeTimes[r.player], r.scheduled)
		}
		query := r.read.GetSearchListings()
		if r.class != classPoll && query.GetPageSize()+r.read.GetGetPlayer().GetPageSize()+r.read.GetListLedgerEntries().GetPageSize() != 0 {
			t.Fatalf("read {%v} sets a page size", r.read)
		}
		for filter, isSet := range map[string]bool{
			"name": query.GetName() != "", "category": query.GetCategory() != "", "assets": len(query.GetAssets()) > 1, "region": query.GetRegion() != "",
			"price range": query.GetMinUnitPrice() > 0, "type " + query.GetType(): true, "order " + query.GetOrder(): true, "no asset": len(query.GetAssets()) == 0,
		} {
			if isSet && r.operation == "search" {
				counts[filter]++
			}
		}
	}
	for _, name := range []string{
		"name", "category", "assets", "region", "price range", "type auction", "type fixed_price", "order price_descending", "order closing",
		"order closing_descending", "purchase_search", "login_inventory", "login_ledger", "list_ledger", "list_own_listings",
	} {
		if counts[name] == 0 {
			t.Errorf("no request has %q", name)
		}
	}
	// The reads were thinned by this factor, and the searches before purchases were not.
	const readFactor = 2.22 / 0.5
	if share := float64(counts["no asset"]) / (float64(counts["search"]) + float64(counts["purchase_search"])/readFactor); share < 0.1 {
		t.Errorf("%.3f of the searches name no item type, expected at least 0.1", share)
	}
	if counts["watch_drop"] != viewerCount/2 || counts["get_drop"] != viewerCount/2*viewedSeconds {
		t.Errorf("%d watches and %d polls, expected half of %d viewers to watch and half to poll each second", counts["watch_drop"], counts["get_drop"], viewerCount)
	}
	peakCount := 0
	for _, times := range writeTimes {
		slices.Sort(times)
		for first, start := range times {
			end, _ := slices.BinarySearch(times, start+time.Second)
			peakCount = max(peakCount, end-first)
		}
	}
	if peakCount < 15 || peakCount > 20 {
		t.Errorf("the busiest player makes %d writes in one second, expected 15 to 20", peakCount)
	}
}

func TestInventorySizesHaveALongTail(t *testing.T) {
	const playerCount = 200_000
	population := history.Population{Items: make([]uint32, 50_000), MeanStackCount: 20, StackCountTailExponent: 1.5}
	counts, sum := make([]int, playerCount), 0
	for index := range counts {
		_, counts[index] = population.GetItemRange(topology.PlayerID{Account: uint64(index) + 1})
		sum += counts[index]
	}
	slices.Sort(counts)
	if mean := sum / playerCount; mean < 18 || mean > 20 || counts[0] < 1 || counts[playerCount/2] > 10 || counts[playerCount-100] < 1000 {
		t.Errorf("stack counts have mean %d, minimum %d, median %d and 100th largest %d, expected about 20, 1, under 10 and over 1000",
			mean, counts[0], counts[playerCount/2], counts[playerCount-100])
	}
}
