package derived_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

var listingCount = flag.Int("listings", 3_000_000, "number of listings in BenchmarkQueries and BenchmarkRecovery")

const (
	// The large item type has one listing in largeItemShare, and the small one a hundred.
	largeItem, largeItemShare = "copper_ore", 15
	smallItem                 = "dragonroot_extract"
	sellerCount               = 1000
	maxUnitPrice              = 100_000
)

type benchmarkWorld struct {
	*testing.B
	cluster *cluster.Cluster
	economy *client.Client
	items   []string
}

// submitCalls sends count calls, at rate per second or, if that is zero, as
// fast as they complete. It returns their sorted latencies from the scheduled time.
func (w *benchmarkWorld) submitCalls(count, rate int, newCall func(index int) *client.Call) []time.Duration {
	latencies, window := make([]time.Duration, count), make(chan struct{}, 20_000)
	var calls sync.WaitGroup
	calls.Add(count)
	startedAt := time.Now()
	for index := range count {
		window <- struct{}{}
		scheduledAt := time.Now()
		if rate > 0 {
			scheduledAt = startedAt.Add(time.Duration(index) * time.Second / time.Duration(rate))
			time.Sleep(time.Until(scheduledAt))
		}
		call := newCall(index)
		call.Done = func(*client.Call) {
			latencies[index] = time.Since(scheduledAt)
			// Concurrent bids may be applied out of order.
			if code := call.WriteResponse.GetError().GetCode(); code != "" && code != "bid_too_low" || call.ReadResponse.GetError() != nil {
				w.Errorf("call %d failed: %v %v", index, call.WriteResponse.GetError(), call.ReadResponse.GetError())
			}
			<-window
			calls.Done()
		}
		w.economy.Submit(call)
	}
	calls.Wait()
	slices.Sort(latencies)
	return latencies
}

func formatSeller(index int) string { return fmt.Sprintf("%s:%d", homeRegion, index%sellerCount) }

func (w *benchmarkWorld) newListingCall(index int) *client.Call {
	item := w.items[1+rand.IntN(len(w.items)-2)]
	if index < 100 {
		item = smallItem
	} else if index%largeItemShare == 0 {
		item = largeItem
	}
	return &client.Call{Write: &sunreachv1.WriteRequest{Player: formatSeller(index), Operation: &sunreachv1.WriteRequest_CreateListing{
		CreateListing: &sunreachv1.CreateListing{
			Item: &sunreachv1.Amount{Asset: item, Quantity: 1}, Currency: "gold",
			UnitPrice: 1 + rand.Int64N(maxUnitPrice), DurationMs: 3_600_000 + rand.Uint64N(3_600_000),
		},
	}}}
}

func (w *benchmarkWorld) seedListings() {
	amounts := []*sunreachv1.Amount{{Asset: "gold", Quantity: 1 << 40}}
	for _, asset := range catalog.GetDefault().ListAssets() {
		if asset.Kind == catalog.KindStackable && !asset.IsSoulbound {
			w.items, amounts = append(w.items, asset.Name), append(amounts, &sunreachv1.Amount{Asset: asset.Name, Quantity: 1 << 20})
		}
	}
	w.submitCalls(sellerCount, 0, func(index int) *client.Call {
		return &client.Call{Write: &sunreachv1.WriteRequest{Player: formatSeller(index), Operation: &sunreachv1.WriteRequest_Mint{
			Mint: &sunreachv1.Mint{Amounts: amounts, Reason: "benchmark"},
		}}}
	})
	w.submitCalls(*listingCount, 0, w.newListingCall)
}

func (w *benchmarkWorld) getCPUTime() (total time.Duration) {
	for _, node := range w.cluster.GetWorld().ListNodes() {
		usage, err := w.cluster.GetUsage(node.ID)
		if err != nil {
			w.Fatal(err)
		}
		total += usage.CPUTime
	}
	return total
}

func newSearch(request *sunreachv1.SearchListingsRequest) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: request}}
}

// measureLoad sends 40,000 searches and 4,000 new listings a second for five seconds.
func (w *benchmarkWorld) measureLoad(b *testing.B) {
	const searchRate, writeRate, seconds = 40_000, 4000, 5
	var writes sync.WaitGroup
	writes.Go(func() { w.submitCalls(writeRate*seconds, writeRate, w.newListingCall) })
	cpuTimeBefore := w.getCPUTime()
	latencies := w.submitCalls(searchRate*seconds, searchRate, func(index int) *client.Call {
		request := &sunreachv1.SearchListingsRequest{Assets: []string{largeItem}, MinUnitPrice: rand.Int64N(maxUnitPrice)}
		switch index % 10 {
		case 0:
			request.Assets, request.Category = nil, "potion"
		case 1:
			request.Order, request.MaxUnitPrice = "closing", request.GetMinUnitPrice()+maxUnitPrice/100
		case 2, 3, 4, 5, 6:
			request.Assets[0], request.MinUnitPrice = w.items[rand.IntN(len(w.items))], 0
		}
		return &client.Call{Read: newSearch(request)}
	})
	writes.Wait()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric((w.getCPUTime()-cpuTimeBefore).Seconds()/seconds, "cores")
}

// measureInterfaces times one request at a time through each interface.
func (w *benchmarkWorld) measureInterfaces() {
	connection, err := w.cluster.GetAdmin().GetConnection(w.cluster.GetWorld().ListNodes()[0].GRPCAddress)
	if err != nil {
		w.Fatal(err)
	}
	ctx, market, session := w.Context(), sunreachv1.NewMarketServiceClient(connection), w.economy.NewSession()
	measure := func(name, path string, batch, unary func() error) {
		for index, call := range []func() error{batch, unary, func() error { return dropResult(getOverHTTP(ctx, w.cluster, path)) }} {
			w.Run(name+"/"+[]string{"batch", "unary", "http"}[index], func(b *testing.B) {
				for b.Loop() {
					if err := call(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
	for _, item := range []string{smallItem, largeItem} {
		request := &sunreachv1.SearchListingsRequest{Assets: []string{item}}
		measure("search_"+item, "/v1/listings?assets="+item,
			func() error { return dropResult(session.SearchListings(ctx, request)) },
			func() error { return dropResult(market.SearchListings(ctx, request)) })
	}
	request := &sunreachv1.GetLeaderboardRequest{Kind: "richest", Currency: "gold"}
	measure("leaderboard", "/v1/leaderboards/richest?currency=gold",
		func() error { return dropResult(session.GetLeaderboard(ctx, request)) },
		func() error { return dropResult(market.GetLeaderboard(ctx, request)) })
}

// measureViewers reports what 60,000 viewers of one auction cost, during 1,000 bids a second.
func (w *benchmarkWorld) measureViewers(b *testing.B) {
	const viewerCount, bidRate, seconds = 60_000, 1000, 5
	request := w.newListingCall(0).Write
	request.GetCreateListing().UnitPrice, request.GetCreateListing().Auction = 0, &sunreachv1.AuctionTerms{StartingBid: 1}
	auction, err := w.economy.Write(b.Context(), request)
	if err != nil {
		b.Fatal(err)
	}
	audience, err := client.Connect(b.Context(), w.cluster.GetProfile().GetClientOptions())
	if err != nil {
		b.Fatal(err)
	}
	defer audience.Close()
	var viewers sync.WaitGroup
	var updateCount atomic.Int64
	var isStopping atomic.Bool
	viewers.Add(viewerCount)
	for range viewerCount {
		watch := &sunreachv1.WatchRequest{Id: auction.GetId()}
		audience.Submit(&client.Call{
			Read: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchListing{WatchListing: watch}},
			Done: func(call *client.Call) {
				if failure := call.ReadResponse.GetError(); failure != nil {
					b.Error(failure)
				}
				if b.Failed() || isStopping.Load() {
					viewers.Done()
					return
				}
				updateCount.Add(1)
				watch.AfterVersion = call.ReadResponse.GetListing().GetVersion()
				audience.Submit(call)
			},
		})
	}
	time.Sleep(2 * time.Second)
	cpuTimeBefore := w.getCPUTime()
	updateCount.Store(0)
	latencies := w.submitCalls(bidRate*seconds, bidRate, func(index int) *client.Call {
		return &client.Call{Write: &sunreachv1.WriteRequest{Player: formatSeller(1), Operation: &sunreachv1.WriteRequest_Bid{
			Bid: &sunreachv1.Bid{ListingId: auction.GetId(), Currency: "gold", Amount: int64(1 + index)},
		}}}
	})
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(updateCount.Load())/seconds, "updates/s")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "bid-p99-ms")
	b.ReportMetric((w.getCPUTime()-cpuTimeBefore).Seconds()/seconds, "cores")
	isStopping.Store(true)
	viewers.Wait()
}

func dropResult[Result any](_ Result, err error) error { return err }

// startBenchmarkWorld starts one cell of real processes that holds all the listings.
func startBenchmarkWorld(b *testing.B) *benchmarkWorld {
	running := clustertest.Start(b, cluster.Config{Regions: []cluster.Region{{Name: homeRegion}}})
	economy, err := client.Connect(b.Context(), running.GetProfile().GetClientOptions())
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { economy.Close() })
	w := &benchmarkWorld{B: b, cluster: running, economy: economy}
	w.seedListings()
	return w
}

func BenchmarkQueries(b *testing.B) {
	w := startBenchmarkWorld(b)
	w.measureInterfaces()
	for range 3 {
		b.Run("load", w.measureLoad)
	}
	b.Run("viewers", w.measureViewers)
}
