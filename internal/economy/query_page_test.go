package economy_test

import (
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// maxResponseSizeBytes allows for the lists of one response, each of which has the page limit.
const maxResponseSizeBytes = 300 << 10

// newCollectorWorld returns a world in which the player has itemCount swords with the longest attributes.
func newCollectorWorld(t *testing.T, capacitySlots string, itemCount int) (w *world, player string, serials []uint64) {
	w = newWorld(t, testLayout, 1)
	player = w.addPlayer(0, 1_000_000)
	w.requireWrite("ok", "", "update_catalog {catalog_toml: %q}", strings.Replace(testCatalog, "capacity_slots = 4", "capacity_slots = "+capacitySlots, 1))
	attributes := `{"a":"` + strings.Repeat("x", command.MaxAttributesSizeBytes-8) + `"}`
	for range itemCount {
		result := w.requireWrite("ok", player, "mint {reason: 'test' amounts {asset: 'sword' quantity: 1 attributes: %q}}", attributes)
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
		requireEqual(t, name+" count", len(items), itemCount)
		for index, item := range items {
			requireEqual(t, name+" serial", item.GetSerial(), serials[index])
			requireEqual(t, name+" attribute size", len(item.GetAttributes()), command.MaxAttributesSizeBytes)
		}
	}
	requireAllSerials("inventory", func(pageToken string) ([]*sunreachv1.Amount, string) {
		page := requireBoundedSize(t, w.sendQuery("get_player {player: %q assets: 'sword' page_size: 10000 page_token: %q}", player, pageToken)).GetPlayer()
		return page.GetAvailable(), page.GetNextPageToken()
	})
	for _, serial := range serials {
		w.requireWrite("ok", player, "create_listing {item {asset: 'sword' quantity: 1 serial: %d} currency: 'gold' duration_ms: 600000 unit_price: 1}", serial)
	}
	requireAllSerials("listing", func(pageToken string) (items []*sunreachv1.Amount, _ string) {
		page := requireBoundedSize(t, w.sendQuery("list_player_listings {player: %q page_size: 1000 page_token: %q}", player, pageToken)).GetListingPage()
		for _, listing := range page.GetListings() {
			items = append(items, listing.GetItem())
		}
		return items, page.GetNextPageToken()
	})
}

func TestClaimableItemsHaveAByteLimit(t *testing.T) {
	w, sender, serials := newCollectorWorld(t, "400", 400)
	recipient := w.addPlayer(0, 0)
	w.mintAsset(recipient, "sword", 400)
	for _, serial := range serials {
		w.requireWrite("ok", sender, "transfer {recipient: %q amounts {asset: 'sword' quantity: 1 serial: %d}}", recipient, serial)
	}
	claimable := requireBoundedSize(t, w.sendQuery("get_player {player: %q}", recipient)).GetPlayer().GetClaimable()
	requireEqual(t, "first claimable serial", claimable[0].GetSerial(), serials[0])
}

func TestQueryCountsTheRowsThatItSkips(t *testing.T) {
	w, player, _ := newCollectorWorld(t, "1000", 30)
	reader := w.shards[0].leader.reader
	w.sendQuery("get_player {player: %q}", player)
	requireEqual(t, "skipped row count without a filter", reader.GetSkippedRowCount(), 0)
	w.sendQuery("get_player {player: %q assets: 'relic'}", player)
	requireEqual(t, "skipped row count with a filter", reader.GetSkippedRowCount(), 30)
}

func TestScanTotalsVisitsEachAssetOnceInBoundedSteps(t *testing.T) {
	w := newCheckedWorld(t)
	player := w.addPlayer(0, 100)
	w.mintAsset(player, "ore", 5)
	w.mintAsset(player, "wood", 7)
	held, stepCount := map[catalog.AssetID]string{}, 0
	for cursor := 0; stepCount == 0 || cursor != 0; stepCount++ {
		cursor = w.shards[0].leader.state.ScanTotals(cursor, 2, func(totals *economy.Totals) {
			held[totals.Asset] += totals.FormatHeld()
			requireEqual(t, "is balanced", totals.IsBalanced(), true)
			totals.Sunk.Add(1)
			requireEqual(t, "is balanced with another sink", totals.IsBalanced(), false)
		})
	}
	requireEqual(t, "step count", stepCount, 2)
	requireEqual(t, "held quantities", held[1]+" "+held[10]+" "+held[70000], "100 5 7")
}

func TestPlayerReadAllocatesOnlyItsResponse(t *testing.T) {
	w := newCheckedWorld(t)
	request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: w.addPlayer(0, 10)}}}
	const expectedCount = 3 // The response, the player's name and the encoded rows.
	if count := testing.AllocsPerRun(10, func() { w.shards[0].leader.reader.Query(request) }); count > expectedCount {
		t.Errorf("get_player made %.0f allocations, expected at most %d", count, expectedCount)
	}
}
