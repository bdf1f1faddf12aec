package derived

import (
	"slices"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestPeerWithAnOlderCatalogGivesNoFinalError(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		previous := catalog.GetDefault()
		added := catalog.Asset{ID: 9000, Name: "rubies", DisplayName: "Rubies", Category: "jewels", Kind: catalog.KindCurrency, BalanceLimit: 1}
		updated, err := catalog.New(previous.GetRules(), append(slices.Clone(previous.ListAssets()), added))
		if err != nil {
			t.Fatal(err)
		}
		// The first node has loaded nothing, so it relays every query.
		node := startLaggingNodes(t, regionLags{unreachableLag}, regionLags{})[0]
		node.backend = catalogBackend{assets: updated}
		for name, expectedCode := range map[string]string{"rubies": "unavailable", "emeralds": "unknown_asset"} {
			for _, response := range []*sunreachv1.ReadResponse{
				node.SearchListings(t.Context(), &sunreachv1.SearchListingsRequest{Currency: name}),
				node.GetPriceHistory(t.Context(), &sunreachv1.GetPriceHistoryRequest{Asset: "iron_ore", Currency: name}),
				node.GetLeaderboard(t.Context(), &sunreachv1.GetLeaderboardRequest{Currency: name}),
			} {
				if response.GetError().GetCode() != expectedCode || !response.GetRelayed() {
					t.Errorf("response = %v for currency=%s, expected a relayed code=%s", response, name, expectedCode)
				}
			}
		}
		if response := node.SearchListings(t.Context(), &sunreachv1.SearchListingsRequest{Category: "jewels"}); response.GetError().GetCode() != "unavailable" {
			t.Errorf("response = %v for a new category, expected code=unavailable", response)
		}
	})
}
