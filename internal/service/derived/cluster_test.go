package derived_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

const (
	testTimeout  = 3 * time.Minute
	homeRegion   = "europe"
	remoteRegion = "americas-east"
)

// testWorld has five cells in homeRegion, so that feeds also cross cells, and most of its nodes are no index nodes.
type testWorld struct {
	*testing.T
	ctx     context.Context
	cluster *cluster.Cluster
	session *client.Session
	nodes   []topology.Node
}

func (w *testWorld) requireNoError(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *testWorld) write(request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
	w.Helper()
	response, err := w.session.Write(w.ctx, request)
	w.requireNoError(err)
	return response
}

func (w *testWorld) mint(player, asset string, quantity int64) {
	w.Helper()
	amounts := []*sunreachv1.Amount{{Asset: asset, Quantity: quantity}}
	w.write(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Amounts: amounts, Reason: "test"}}})
}

// createListing lists ten units. unitPrice is below 10, so the deposit is zero.
func (w *testWorld) createListing(seller, asset string, unitPrice int64) uint64 {
	w.Helper()
	w.mint(seller, asset, 10)
	return w.write(&sunreachv1.WriteRequest{Player: seller, Operation: &sunreachv1.WriteRequest_CreateListing{CreateListing: &sunreachv1.CreateListing{
		Item: &sunreachv1.Amount{Asset: asset, Quantity: 10}, Currency: "gold", UnitPrice: unitPrice, DurationMs: 3_600_000,
	}}}).GetId()
}

func (w *testWorld) buy(buyer string, listingID uint64, quantity int64) {
	w.Helper()
	w.write(&sunreachv1.WriteRequest{Player: buyer, Operation: &sunreachv1.WriteRequest_Buy{
		Buy: &sunreachv1.Buy{ListingId: listingID, Quantity: quantity, Currency: "gold", MaxUnitPrice: 9},
	}})
}

// waitOnNodes calls check with each node's MarketService until it returns nil.
func (w *testWorld) waitOnNodes(nodes []topology.Node, check func(sunreachv1.MarketServiceClient) error) {
	w.Helper()
	for _, node := range nodes {
		err := admin.PollUntil(w.ctx, func() error {
			connection, err := w.cluster.GetAdmin().GetConnection(node.GRPCAddress)
			if err != nil {
				return err
			}
			return check(sunreachv1.NewMarketServiceClient(connection))
		})
		if err != nil {
			w.Fatalf("node %s: %v", node.Name, err)
		}
	}
}

// requireListings fails at once on a page that claims to be complete and lacks
// one of the session's writes. A page that names a missing region is retried.
func (w *testWorld) requireListings(asset string, expectedIDs ...uint64) {
	w.Helper()
	w.waitOnNodes(w.nodes, func(market sunreachv1.MarketServiceClient) error {
		page, err := market.SearchListings(w.ctx, &sunreachv1.SearchListingsRequest{Assets: []string{asset}, ConsistencyToken: w.session.GetToken()})
		if err != nil || len(page.GetMissingRegions()) > 0 {
			return fmt.Errorf("missing_regions=%v err=%w", page.GetMissingRegions(), err)
		}
		if actualIDs := listIDs(page); !slices.Equal(actualIDs, expectedIDs) {
			w.Fatalf("listings = %v, expected %v", actualIDs, expectedIDs)
		}
		return nil
	})
}

func listIDs(page *sunreachv1.ListingPage) (ids []uint64) {
	for _, listing := range page.GetListings() {
		ids = append(ids, listing.GetListingId())
	}
	return ids
}

func (w *testWorld) waitForLeaderboard(nodes []topology.Node, request *sunreachv1.GetLeaderboardRequest, expected ...string) {
	w.Helper()
	w.waitOnNodes(nodes, func(market sunreachv1.MarketServiceClient) error {
		board, err := market.GetLeaderboard(w.ctx, request)
		var actual []string
		for _, entry := range board.GetEntries() {
			actual = append(actual, fmt.Sprintf("%s %d stale=%v", entry.GetPlayer(), entry.GetScore(), entry.GetStale()))
		}
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("leaderboard = %q, expected %q: err=%w", actual, expected, err)
		}
		return nil
	})
}

func getOverHTTP(ctx context.Context, running *cluster.Cluster, path string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+running.GetWorld().ListNodes()[0].HTTPAddress+path, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+running.GetProfile().Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("GET %s: status=%d body=%s", path, response.StatusCode, body)
	}
	return string(body), err
}

// connectClient returns a client of region, which the end of the test closes.
func connectClient(t *testing.T, ctx context.Context, running *cluster.Cluster, region string) *client.Client {
	t.Helper()
	options := running.GetProfile().GetClientOptions()
	options.Region = region
	economy, err := client.Connect(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(economy.Close)
	return economy
}

func TestDerivedDataOnCluster(t *testing.T) {
	running := clustertest.Start(t, cluster.Config{Regions: []cluster.Region{
		{Name: homeRegion, CellCount: 5, ShardCount: 5}, {Name: remoteRegion, ShardCount: 2},
	}})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	economy := connectClient(t, ctx, running, homeRegion)
	session := economy.NewSession()
	for _, step := range []struct {
		name string
		run  func(*testWorld)
	}{
		{"SearchReadsOwnWritesOnEveryNode", checkReadYourWrites},
		{"WatchesFollowChanges", checkWatches},
		{"HTTPServesEveryQuery", checkHTTP},
		{"NodeWithoutIndexRelaysAndFailsOver", checkRelay},
		{"LeaderboardHonorsTokens", checkLeaderboardTokens},
		{"LeaderboardRecoversAfterAllLeadersFall", checkRescan},
		{"PartitionMarksDataAndHealCatchesUp", checkPartition},
		{"RestartOfAllNodesRebuildsEverything", checkRebuild},
	} {
		t.Run(step.name, func(t *testing.T) {
			step.run(&testWorld{T: t, ctx: ctx, cluster: running, session: session, nodes: running.GetWorld().ListNodes()})
		})
	}
}

func checkReadYourWrites(w *testWorld) {
	var ids []uint64
	for index := range 6 {
		seller := fmt.Sprintf("%s:%d", []string{homeRegion, remoteRegion}[index%2], 100+index)
		ids = append(ids, w.createListing(seller, "copper_ore", int64(1+index)))
		w.requireListings("copper_ore", ids...)
	}
	w.write(&sunreachv1.WriteRequest{Player: remoteRegion + ":101", Operation: &sunreachv1.WriteRequest_CancelListing{
		CancelListing: &sunreachv1.CancelListing{ListingId: ids[1]},
	}})
	ids = slices.Delete(ids, 1, 2)
	w.requireListings("copper_ore", ids...)

	var pagedIDs []uint64
	for request := (&sunreachv1.SearchListingsRequest{Name: "COPPER o", Category: "ore", Order: "price_descending", PageSize: 2}); ; {
		page, err := w.session.SearchListings(w.ctx, request)
		w.requireNoError(err)
		if len(page.GetMissingRegions()) > 0 {
			continue
		}
		if pagedIDs, request.PageToken = append(pagedIDs, listIDs(page)...), page.GetNextPageToken(); request.GetPageToken() == "" {
			break
		}
	}
	if slices.Reverse(pagedIDs); !slices.Equal(pagedIDs, ids) {
		w.Errorf("reversed pages = %v, expected %v", pagedIDs, ids)
	}
}

func checkWatches(w *testWorld) {
	const buyer = homeRegion + ":200"
	w.mint(buyer, "gold", 200)
	listingID := w.createListing(remoteRegion+":201", "tin_ore", 5)
	var quantities []int64
	for listing, err := range w.session.WatchListing(w.ctx, listingID) {
		w.requireNoError(err)
		if quantities = append(quantities, listing.GetItem().GetQuantity()); listing.GetItem().GetQuantity() > 0 {
			w.buy(buyer, listingID, 5)
		}
	}
	if !slices.Equal(quantities, []int64{10, 5, 0}) {
		w.Errorf("watched quantities = %v, expected 10, 5, 0", quantities)
	}

	dropID := w.write(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateDrop{CreateDrop: &sunreachv1.CreateDrop{
		Item: "sunblade", Currency: "gold", Price: 25, StockCount: 2, PlayerLimit: 2,
	}}}).GetId()
	var last *sunreachv1.Drop
	boughtCount := uint32(0)
	for drop, err := range w.session.WatchDrop(w.ctx, dropID) {
		w.requireNoError(err)
		if last = drop; drop.GetState() == "open" && drop.GetSoldCount() == boughtCount {
			w.write(&sunreachv1.WriteRequest{Player: buyer, Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: dropID}}})
			boughtCount++
		}
	}
	if last.GetState() != "sold_out" || last.GetSoldCount() != 2 {
		w.Errorf("last watched drop = %v, expected 2 copies sold out", last)
	}
}

func checkHTTP(w *testWorld) {
	const seller, buyer = remoteRegion + ":500", homeRegion + ":501"
	w.mint(buyer, "gold", 100)
	w.mint(seller, "cobalt_ore", 2)
	fixedPriceID := w.createListing(seller, "cobalt_ore", 6)
	auctionID := w.write(&sunreachv1.WriteRequest{Player: seller, Operation: &sunreachv1.WriteRequest_CreateListing{CreateListing: &sunreachv1.CreateListing{
		Item: &sunreachv1.Amount{Asset: "cobalt_ore", Quantity: 2}, Currency: "gold", Auction: &sunreachv1.AuctionTerms{StartingBid: 2}, DurationMs: 3_600_000,
	}}}).GetId()
	w.requireListings("cobalt_ore", auctionID, fixedPriceID)
	// 13 for two units rounds up to a unit price of 7.
	w.write(&sunreachv1.WriteRequest{Player: buyer, Operation: &sunreachv1.WriteRequest_Bid{Bid: &sunreachv1.Bid{ListingId: auctionID, Currency: "gold", Amount: 13}}})
	w.buy(buyer, fixedPriceID, 1)
	w.requireListings("cobalt_ore", fixedPriceID, auctionID)
	for path, expected := range map[string]string{
		"/v1/listings?assets=cobalt_ore&min_unit_price=7&max_unit_price=7": `"highest_bidder":"` + buyer,
		"/v1/assets/cobalt_ore/prices?currency=gold":                       `"average_unit_price":"6"`,
		"/v1/leaderboards/richest?currency=gold":                           `"region":"` + remoteRegion,
		fmt.Sprint("/v1/listings/", auctionID):                             `"consistency_token":`,
		fmt.Sprint("/v1/listings/", auctionID, "/watch?after_version=1"):   `"highest_bid":"13"`,
	} {
		body, err := getOverHTTP(w.ctx, w.cluster, path)
		if err != nil || !strings.Contains(strings.ReplaceAll(body, " ", ""), expected) {
			w.Errorf("GET %s returned %s, expected it to contain %s: err=%v", path, body, expected, err)
		}
	}
}

func checkRelay(w *testWorld) {
	listingID := w.createListing(remoteRegion+":600", "mithril_ore", 3)
	w.requireListings("mithril_ore", listingID)
	request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{Assets: []string{"mithril_ore"}}}}
	for range 50 {
		response, err := w.session.Read(w.ctx, request)
		if w.requireNoError(err); response.GetRelayed() {
			w.Fatal("the client sent a search to a node without an index")
		}
	}
	// The second node has no index, and its first peer is the third.
	homeNodes := w.cluster.GetWorld().ListRegionNodes(0)
	relaying, peer := homeNodes[1], homeNodes[2]
	connection, err := w.cluster.GetAdmin().GetConnection(relaying.GRPCAddress)
	w.requireNoError(err)
	w.requireNoError(w.cluster.Pause(peer.ID))
	page, err := sunreachv1.NewMarketServiceClient(connection).SearchListings(w.ctx, request.GetSearchListings())
	w.requireNoError(w.cluster.Resume(peer.ID))
	if err != nil || !slices.Equal(listIDs(page), []uint64{listingID}) {
		w.Errorf("page = %v while an index node is paused, expected listing %d: err=%v", page, listingID, err)
	}
}

// checkLeaderboardTokens raises one score and asks the nodes in turn, each with the previous answer's token.
func checkLeaderboardTokens(w *testWorld) {
	const seller, buyer, unitPrice = remoteRegion + ":700", remoteRegion + ":701", 9
	w.mint(buyer, "gold", 1000)
	listingID := w.createListing(seller, "obsidian_ore", unitPrice)
	request := &sunreachv1.GetLeaderboardRequest{Kind: "top_sellers", Currency: "gold", Region: remoteRegion}
	var minScore int64
	for index, node := range w.nodes[len(w.nodes)-10:] {
		if w.buy(buyer, listingID, 1); index%5 == 0 {
			request.ConsistencyToken, minScore = w.session.GetToken(), int64(index+1)*unitPrice
		}
		w.waitOnNodes([]topology.Node{node}, func(market sunreachv1.MarketServiceClient) error {
			board, err := market.GetLeaderboard(w.ctx, request)
			if err != nil || board.GetRegions()[0].GetStale() {
				return fmt.Errorf("leaderboard = %v, expected one that is not stale: err=%w", board, err)
			}
			rank := slices.IndexFunc(board.GetEntries(), func(entry *sunreachv1.LeaderboardEntry) bool { return entry.GetPlayer() == seller })
			if rank < 0 || board.GetEntries()[rank].GetScore() < minScore {
				w.Fatalf("leaderboard = %v, expected %s with at least %d", board, seller, minScore)
			}
			request.ConsistencyToken, minScore = board.GetConsistencyToken(), board.GetEntries()[rank].GetScore()
			return nil
		})
	}
}

// checkRescan fills each shard beyond what it tracks, and then empties every tracked balance.
func checkRescan(w *testWorld) {
	const firstAccount, playerCount, remainingCount = 10_000, 5000, 500
	changeBalances := func(firstIndex int, isSink bool) {
		var writes errgroup.Group
		writes.SetLimit(1000)
		for index := firstIndex; index < playerCount; index++ {
			amounts := []*sunreachv1.Amount{{Asset: "honor", Quantity: int64(1 + index)}}
			exchange := &sunreachv1.Exchange{Mint: amounts, Reason: "test"}
			if isSink {
				exchange.Mint, exchange.Sink = nil, amounts
			}
			writes.Go(func() error {
				return dropResult(w.session.Write(w.ctx, &sunreachv1.WriteRequest{
					Player: fmt.Sprintf("%s:%d", remoteRegion, firstAccount+index), Operation: &sunreachv1.WriteRequest_Exchange{Exchange: exchange},
				}))
			})
		}
		w.requireNoError(writes.Wait())
	}
	request := &sunreachv1.GetLeaderboardRequest{Kind: "richest", Currency: "honor", Limit: 1}
	changeBalances(0, false)
	w.waitForLeaderboard(w.nodes, request, fmt.Sprintf("%s:%d %d stale=false", remoteRegion, firstAccount+playerCount-1, playerCount))
	changeBalances(remainingCount, true)
	w.waitForLeaderboard(w.nodes, request, fmt.Sprintf("%s:%d %d stale=false", remoteRegion, firstAccount+remainingCount-1, remainingCount))
}

func checkPartition(w *testWorld) {
	homeNodes := w.cluster.GetWorld().ListRegionNodes(0)
	richest := &sunreachv1.GetLeaderboardRequest{Kind: "richest", Currency: "gems"}
	w.mint(homeRegion+":300", "gems", 5)
	w.mint(remoteRegion+":301", "gems", 7)
	homeID, remoteID := w.createListing(homeRegion+":300", "iron_ore", 1), w.createListing(remoteRegion+":301", "iron_ore", 2)
	w.requireListings("iron_ore", homeID, remoteID)
	w.waitForLeaderboard(w.nodes, richest, remoteRegion+":301 7 stale=false", homeRegion+":300 5 stale=false")

	w.requireNoError(w.cluster.InjectFault(w.ctx, cluster.Fault{Kind: cluster.FaultCut, Target: remoteRegion}))
	w.mint(homeRegion+":300", "gems", 5)
	w.waitForLeaderboard(homeNodes, richest, homeRegion+":300 10 stale=false", remoteRegion+":301 7 stale=true")
	w.waitOnNodes(homeNodes, func(market sunreachv1.MarketServiceClient) error {
		if listing, err := market.WatchListing(w.ctx, &sunreachv1.WatchRequest{Id: remoteID}); !listing.GetUnreachable() {
			return fmt.Errorf("watched listing = %v, expected one that is unreachable: err=%w", listing, err)
		}
		return nil
	})
	// A restarted node gets the unreachable region's listings from its neighbors.
	restarted := homeNodes[0].ID
	w.requireNoError(w.cluster.Kill(restarted))
	w.requireNoError(w.cluster.Restart(restarted))
	w.waitOnNodes(homeNodes, func(market sunreachv1.MarketServiceClient) error {
		page, err := market.SearchListings(w.ctx, &sunreachv1.SearchListingsRequest{Assets: []string{"iron_ore"}, ConsistencyToken: w.session.GetToken()})
		if listings := page.GetListings(); len(listings) != 2 || listings[0].GetUnreachable() || !listings[1].GetUnreachable() {
			return fmt.Errorf("page = %v, expected only the second of two listings to be unreachable: err=%w", page, err)
		}
		return nil
	})

	w.requireNoError(w.cluster.InjectFault(w.ctx, cluster.Fault{Kind: cluster.FaultHeal}))
	w.requireNoError(w.cluster.WaitUntilHealthy(w.ctx))
	w.requireListings("iron_ore", homeID, remoteID, w.createListing(homeRegion+":300", "iron_ore", 3))
	w.waitForLeaderboard(w.nodes, richest, homeRegion+":300 10 stale=false", remoteRegion+":301 7 stale=false")
}

func checkRebuild(w *testWorld) {
	const buyer, seller = homeRegion + ":400", homeRegion + ":401"
	w.mint(buyer, "gold", 1000)
	cheapID, expensiveID := w.createListing(seller, "silver_ore", 4), w.createListing(seller, "silver_ore", 9)
	w.buy(buyer, cheapID, 10)
	w.buy(buyer, expensiveID, 3)
	for _, node := range w.nodes {
		w.requireNoError(w.cluster.Kill(node.ID))
	}
	w.requireNoError(w.cluster.Wipe(w.nodes[0].ID))
	for _, node := range w.nodes {
		w.requireNoError(w.cluster.Restart(node.ID))
	}
	w.requireListings("silver_ore", expensiveID)
	w.waitForLeaderboard(w.nodes, &sunreachv1.GetLeaderboardRequest{Kind: "top_sellers", Currency: "gold", Region: homeRegion}, seller+" 67 stale=false")
	w.waitOnNodes(w.nodes, func(market sunreachv1.MarketServiceClient) error {
		history, err := market.GetPriceHistory(w.ctx, &sunreachv1.GetPriceHistoryRequest{Asset: "silver_ore", Currency: "gold"})
		// The two sales may fall in different hours.
		actual := &sunreachv1.PricePoint{}
		for _, point := range history.GetPoints() {
			actual.SaleCount += point.GetSaleCount()
			actual.Quantity += point.GetQuantity()
			actual.Turnover += point.GetTurnover()
		}
		if expected := (&sunreachv1.PricePoint{SaleCount: 2, Quantity: 13, Turnover: 67}); !proto.Equal(actual, expected) {
			return fmt.Errorf("price history totals = %v, expected %v: err=%w", actual, expected, err)
		}
		return nil
	})
}
