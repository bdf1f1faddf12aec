package economy_test

import (
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// maxResponseSizeBytes allows for the lists of one response, each of which has the page limit.
const maxResponseSizeBytes = 300 << 10

// newCollectorWorld returns a world in which the player has itemCount swords with the longest attributes.
func newCollectorWorld(t *testing.T, capacitySlots string, itemCount int) (w *economytest.World, player string, serials []uint64) {
	w = economytest.NewWorld(t, economytest.DefaultLayout, 1)
	player = w.AddPlayer(0, 1_000_000)
	w.RequireWrite("ok", "", "update_catalog {catalog_toml: %q}", strings.Replace(economytest.CatalogTOML, "capacity_slots = 4", "capacity_slots = "+capacitySlots, 1))
	attributes := `{"a":"` + strings.Repeat("x", command.MaxAttributesSizeBytes-8) + `"}`
	for range itemCount {
		result := w.RequireWrite("ok", player, "mint {reason: 'test' amounts {asset: 'sword' quantity: 1 attributes: %q}}", attributes)
		serials = append(serials, result.Reference)
	}
	return w, player, serials
}

func requireBoundedSize(t *testing.T, response *sunreachv1.ReadResponse) *sunreachv1.ReadResponse {
	t.Helper()
	if response.GetError() != nil || response.SizeVT() > maxResponseSizeBytes {
		t.Fatalf("response has error=%v and %d bytes, expected at most %d", response.GetError(), response.SizeVT(), maxResponseSizeBytes)
	}
	return response
}

func TestPagesHaveAByteLimitAndOmitNothing(t *testing.T) {
	const itemCount = 500
	w, player, serials := newCollectorWorld(t, "1000", itemCount)
	requireAllSerials := func(name string, readPage func(pageToken string) (items []*sunreachv1.Amount, nextPageToken string)) {
		var items []*sunreachv1.Amount
		for pageToken, isFirst := "", true; isFirst || pageToken != ""; isFirst = false {
			var page []*sunreachv1.Amount
			page, pageToken = readPage(pageToken)
			items = append(items, page...)
		}
		economytest.RequireEqual(t, name+" count", len(items), itemCount)
		for index, item := range items {
			economytest.RequireEqual(t, name+" serial", item.GetSerial(), serials[index])
			economytest.RequireEqual(t, name+" attribute size", len(item.GetAttributes()), command.MaxAttributesSizeBytes)
		}
	}
	requireAllSerials("inventory", func(pageToken string) ([]*sunreachv1.Amount, string) {
		page := requireBoundedSize(t, w.SendQuery("get_player {player: %q assets: 'sword' page_size: 10000 page_token: %q}", player, pageToken)).GetPlayer()
		return page.GetAvailable(), page.GetNextPageToken()
	})
	for _, serial := range serials {
		w.RequireWrite("ok", player, "create_listing {item {asset: 'sword' quantity: 1 serial: %d} currency: 'gold' duration_ms: 600000 unit_price: 1}", serial)
	}
	requireAllSerials("listing", func(pageToken string) (items []*sunreachv1.Amount, _ string) {
		page := requireBoundedSize(t, w.SendQuery("list_player_listings {player: %q page_size: 1000 page_token: %q}", player, pageToken)).GetListingPage()
		for _, listing := range page.GetListings() {
			items = append(items, listing.GetItem())
		}
		return items, page.GetNextPageToken()
	})
}

func TestClaimableItemsHaveAByteLimit(t *testing.T) {
	w, sender, serials := newCollectorWorld(t, "400", 400)
	recipient := w.AddPlayer(0, 0)
	w.MintAsset(recipient, "sword", 400)
	for _, serial := range serials {
		w.RequireWrite("ok", sender, "transfer {recipient: %q amounts {asset: 'sword' quantity: 1 serial: %d}}", recipient, serial)
	}
	claimable := requireBoundedSize(t, w.SendQuery("get_player {player: %q}", recipient)).GetPlayer().GetClaimable()
	economytest.RequireEqual(t, "first claimable serial", claimable[0].GetSerial(), serials[0])
}

func TestQueryCountsTheRowsThatItSkips(t *testing.T) {
	w, player, _ := newCollectorWorld(t, "1000", 30)
	reader := w.Shards[0].Leader.Reader
	w.SendQuery("get_player {player: %q}", player)
	economytest.RequireEqual(t, "skipped row count without a filter", reader.GetSkippedRowCount(), 0)
	w.SendQuery("get_player {player: %q assets: 'relic'}", player)
	economytest.RequireEqual(t, "skipped row count with a filter", reader.GetSkippedRowCount(), 2*30) // SendQuery takes both paths.
}

func TestScanTotalsVisitsEachAssetOnceInBoundedSteps(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	player := w.AddPlayer(0, 100)
	w.MintAsset(player, "ore", 5)
	w.MintAsset(player, "wood", 7)
	held, stepCount := map[catalog.AssetID]string{}, 0
	for cursor := 0; stepCount == 0 || cursor != 0; stepCount++ {
		cursor = w.Shards[0].Leader.State.ScanTotals(cursor, 2, func(totals *economy.Totals) {
			held[totals.Asset] += totals.FormatHeld()
			economytest.RequireEqual(t, "is balanced", totals.IsBalanced(), true)
			totals.Sunk.Add(1)
			economytest.RequireEqual(t, "is balanced with another sink", totals.IsBalanced(), false)
		})
	}
	economytest.RequireEqual(t, "step count", stepCount, 2)
	economytest.RequireEqual(t, "held quantities", held[1]+" "+held[10]+" "+held[70000], "100 5 7")
}

func TestPlayerReadAllocatesOnlyItsResponse(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: w.AddPlayer(0, 10)}}}
	const expectedCount = 3 // The response, the player's name and the encoded rows.
	if count := testing.AllocsPerRun(10, func() { w.Shards[0].Leader.Reader.Query(request) }); count > expectedCount {
		t.Errorf("get_player made %.0f allocations, expected at most %d", count, expectedCount)
	}
}
