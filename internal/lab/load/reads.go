package load

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// shortPageSize is one screen of a leaderboard or a ledger.
	shortPageSize     = 20
	maxSearchPageSize = 200
)

func buildWalletRead(w *worker, r *request) {
	r.operation, r.read = "get_wallet", newGetWallet(w.layout.FormatPlayer(r.player))
}

func buildInventoryRead(w *worker, r *request) {
	r.operation, r.read = "get_inventory", newGetInventory(w.layout.FormatPlayer(r.player))
}

func buildListingRead(w *worker, r *request) {
	if r.target = w.drawPartListing(w.regions[r.player.Region], w.drawChance(w.scenario.Population.AuctionShare)); r.target == 0 {
		buildWalletRead(w, r)
		return
	}
	r.operation, r.read = "get_listing", newGetListing(r.target)
}

// buildSearch mostly looks for the cheapest listings of one item type.
func buildSearch(w *worker, r *request) {
	const categoryShare, priceRangeShare, auctionShare, fixedPriceShare = 0.15, 0.3, 0.2, 0.4
	rank := w.itemRanks.draw(w.random)
	query := &sunreachv1.SearchListingsRequest{Currency: currency, Assets: w.itemNames[rank : rank+1], PageSize: uint32(w.scenario.Background.SearchPageSize)}
	if w.drawChance(categoryShare) {
		query.Assets, query.Category = nil, w.catalog.GetAsset(catalog.AssetID(w.population.Items[rank])).Category
	}
	if w.drawChance(priceRangeShare) {
		query.MinUnitPrice = minListingPrice + w.random.Int64N(maxListingPrice/2)
		query.MaxUnitPrice = query.MinUnitPrice + w.random.Int64N(maxListingPrice/2)
	}
	switch fraction := w.random.Float64(); {
	case fraction < auctionShare:
		query.Type, query.Order = "auction", "closing"
	case fraction < auctionShare+fixedPriceShare:
		query.Type = "fixed_price"
	}
	r.operation, r.class = "search", classSearch
	r.setDerivedRead(newSearch(query))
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
	r.setDerivedRead(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPriceHistory{
		GetPriceHistory: &sunreachv1.GetPriceHistoryRequest{Asset: w.itemNames[w.itemRanks.draw(w.random)], Currency: currency},
	}})
}

func buildLeaderboardRead(w *worker, r *request) {
	query := &sunreachv1.GetLeaderboardRequest{Kind: "richest", Currency: currency, Limit: shortPageSize}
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
		ListPlayerListings: &sunreachv1.ListPlayerListingsRequest{Player: w.layout.FormatPlayer(r.player), PageSize: shortPageSize},
	}}
}

func buildOwnBidsRead(w *worker, r *request) {
	r.operation, r.read = "list_own_bids", &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListPlayerBids{
		ListPlayerBids: &sunreachv1.ListPlayerBidsRequest{Player: w.layout.FormatPlayer(r.player), PageSize: shortPageSize},
	}}
}

func buildLedgerRead(w *worker, r *request) {
	r.operation, r.read = "list_ledger", &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListLedgerEntries{
		ListLedgerEntries: &sunreachv1.ListLedgerEntriesRequest{Player: w.layout.FormatPlayer(r.player), PageSize: shortPageSize},
	}}
}
