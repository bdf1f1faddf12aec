package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	pb "github.com/sulvane/sunreach/api/sunreach/v1"
	h "github.com/sulvane/sunreach/experiments/studio-workloads/harness"
)

// These flags isolate the cost of single queries. The workload itself sets none of them.
var (
	omitsFilters       = flag.Bool("omit-filters", false, "control: remove the property filters from all searches")
	omitsItemHistory   = flag.Bool("omit-item-history", false, "control: send no get_item_history")
	measuresSearchCost = flag.Bool("search-cost", false, "list one item for each player, print the nodes' CPU time for each kind of search, and exit")
)

func measureSearchCost() {
	h.RunJob("create players", len(h.Players), func(index int) {
		exchangeItems(nil, time.Time{}, &h.Players[index], "import", 1_000_000, []*pb.Amount{rollItem()}, nil, nil, nil)
	})
	h.RunJob("create listings", len(h.Players), func(index int) {
		h.Players[index].CreateListing(time.Time{}, h.Players[index].TakeItems(1)[0], newTerms(index%4 == 0, dayMs/4+rand.Uint64N(dayMs)), 0)
	})
	time.Sleep(5 * time.Second)
	for _, template := range []*pb.SearchListingsRequest{
		{},
		{Filters: []string{"life:50.."}},
		{Filters: []string{"block:80.."}},
		{Filters: []string{"level:31..40"}, Type: "auction", Order: "closing"},
		{Filters: []string{"level:31..41", "life:50.."}},
		{Filters: []string{"level:31..41", "leech:70.."}},
		{Filters: []string{"level:31..41", "life:50..", "crit:50.."}},
		{Filters: []string{"level:31..41", "haste:70..", "leech:70.."}},
	} {
		var searchCount, rowCount atomic.Int64
		done := make(chan bool)
		cpuSeconds, start := h.ReadNodeCPUSeconds(), time.Now()
		for index := range 24 {
			go func() {
				finished := make(chan bool, 1)
				for time.Since(start) < 3*time.Second {
					query := &pb.SearchListingsRequest{Currency: "gold", Category: categories[index%12], Filters: template.Filters, Type: template.Type, Order: template.Order}
					h.Players[0].Read(nil, time.Time{}, &pb.ReadRequest{Query: &pb.ReadRequest_SearchListings{SearchListings: query}}, func(response *pb.ReadResponse) {
						searchCount.Add(1)
						rowCount.Add(int64(len(response.GetListingPage().GetListings())))
						finished <- true
					})
					<-finished
				}
				done <- true
			}()
		}
		for range 24 {
			<-done
		}
		count := float64(searchCount.Load())
		fmt.Printf("%6.0f us of CPU per search, %4.1f rows, %6.0f searches: category + %v\n", (h.ReadNodeCPUSeconds()-cpuSeconds)*1e6/count, float64(rowCount.Load())/count, count, template)
	}
	os.Exit(0)
}
