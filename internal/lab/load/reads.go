package load

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func buildWalletRead(w *worker, r *request) {
	r.operation, r.read = "get_wallet", newGetWallet(w.layout.FormatPlayer(r.player))
}

func buildInventoryRead(w *worker, r *request) {
	r.operation, r.read = "get_inventory", newGetInventory(w.layout.FormatPlayer(r.player), w.scenario.Background.InventoryPageSize, "")
}

func buildListingRead(w *worker, r *request) {
	if r.target = w.drawPartListing(w.regions[r.player.Region], w.drawChance(w.scenario.Population.AuctionShare)); r.target == 0 {
		buildWalletRead(w, r)
		return
	}
	r.operation, r.read = "get_listing", newGetListing(r.target)
}

// setDerivedRead makes r a read that any node answers without a shard's leader.
func (r *request) setDerivedRead(read *sunreachv1.ReadRequest) {
	r.read, r.route.IsDerived = read, true
}

// sendOwnSearch looks for a listing that seller has just created, which the checker expects to be found.
func (w *worker) sendOwnSearch(seller topology.PlayerID, terms listingTerms, consistencyToken string) {
	query := &sunreachv1.SearchListingsRequest{
		Assets: []string{terms.item}, Currency: currency, Region: w.layout[seller.Region].Name,
		MinUnitPrice: terms.getUnitPrice(), MaxUnitPrice: terms.getUnitPrice(),
		PageSize: uint32(w.scenario.Background.SearchPageSize), ConsistencyToken: consistencyToken,
	}
	r := &request{operation: "own_search", class: classSearch, scheduled: w.lastCompleted, player: seller}
	// The answer waits for the region's shards to publish their changes.
	r.read = newSearch(query)
	w.sendFirstCall(r)
}

func buildPriceHistoryRead(w *worker, r *request) {
	r.operation = "get_price_history"
	r.setDerivedRead(newGetPriceHistory(w.itemNames[w.itemRanks.draw(w.random)]))
}

func buildLeaderboardRead(w *worker, r *request) {
	query := &sunreachv1.GetLeaderboardRequest{Kind: "richest", Currency: currency, Limit: uint32(w.scenario.Background.ListPageSize)}
	if w.drawChance(0.5) {
		query.Kind = "top_sellers"
	}
	if w.drawChance(0.5) {
		query.Region = w.layout[r.player.Region].Name
	}
	r.operation = "get_leaderboard"
	r.setDerivedRead(newGetLeaderboard(query))
}

func buildOwnListingsRead(w *worker, r *request) {
	r.operation, r.read = "list_own_listings", &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListPlayerListings{
		ListPlayerListings: &sunreachv1.ListPlayerListingsRequest{Player: w.layout.FormatPlayer(r.player), PageSize: uint32(w.scenario.Background.ListPageSize)},
	}}
}

func buildOwnBidsRead(w *worker, r *request) {
	r.operation, r.read = "list_own_bids", &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListPlayerBids{
		ListPlayerBids: &sunreachv1.ListPlayerBidsRequest{Player: w.layout.FormatPlayer(r.player), PageSize: uint32(w.scenario.Background.ListPageSize)},
	}}
}

func buildLedgerRead(w *worker, r *request) {
	query := &sunreachv1.ListLedgerEntriesRequest{Player: w.layout.FormatPlayer(r.player), PageSize: uint32(w.scenario.Background.ListPageSize)}
	r.operation, r.read = "list_ledger", newListLedger(query)
}

// buildLogin reads a whole inventory and a page of the ledger. Any active player is equally likely to log in.
func buildLogin(w *worker, r *request) {
	region := w.regions[r.player.Region]
	r.player = w.getOwnPlayer(region, w.random.IntN(region.activeRanks.count))
	ledger := &request{scheduled: r.scheduled, player: r.player}
	buildLedgerRead(w, ledger)
	ledger.operation = "login_ledger"
	w.sendFirstCall(ledger)
	w.setLoginPage(r, "")
}

func (w *worker) setLoginPage(r *request, pageToken string) {
	r.operation, r.read = "login_inventory", newGetInventory(w.layout.FormatPlayer(r.player), w.scenario.Background.InventoryPageSize, pageToken)
	r.onRead = func(response *sunreachv1.ReadResponse) {
		if nextToken := response.GetPlayer().GetNextPageToken(); nextToken != "" {
			next := &request{scheduled: w.lastCompleted, player: r.player}
			w.setLoginPage(next, nextToken)
			w.sendFirstCall(next)
		}
	}
}
