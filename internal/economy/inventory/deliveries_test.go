package inventory_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// addCollector returns a player with a full inventory of item_0 to item_3, and the other stacks up to stackCount as claimable.
func addCollector(w *economytest.World, stackCount int) string {
	const mintSize = 100
	var assets strings.Builder
	for index := range stackCount {
		fmt.Fprintf(&assets, `{ id = %d, name = "item_%d", kind = "stackable", balance_limit = 10 },`, 100+index, index)
	}
	w.BroadcastWrite(economytest.UpdateCatalogFormat, economytest.FormatCatalogWith(assets.String()))
	collector := w.AddPlayer(0, 0)
	for first := 0; first < stackCount; first += mintSize {
		var amounts strings.Builder
		for index := range mintSize {
			fmt.Fprintf(&amounts, "amounts {asset: 'item_%d' quantity: 5} ", first+index)
		}
		w.RequireWrite("ok", collector, "mint {reason: 'loot' %s}", amounts.String())
	}
	return collector
}

func TestClaimWithAFullInventoryVisitsOnlyWhatCanFit(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	collector := addCollector(w, 300)
	sender := w.AddPlayer(0, 1_000_000)
	w.MintAsset(sender, "item_2", 8)
	w.MintAsset(collector, "gold", 1)
	w.RequireWrite("ok", sender, "transfer {recipient: %q amounts {asset: 'item_2' quantity: 8} amounts {asset: 'gold' quantity: 1000000}}", collector)
	w.RequireWrite("ok", collector, "sink {reason: 'r' amounts {asset: 'gold' quantity: 1}}")

	holdings, visitedCount := w.Shards[0].Leader.State.GetView().Holdings, 0
	player, _ := w.Layout.ParsePlayer(collector)
	for range holdings.ClaimCandidates(holdings.FindPlayer(player.Account), false) {
		visitedCount++
	}
	economytest.RequireEqual(t, "visited stacks", visitedCount, 2)

	w.RequireWrite("ok", collector, "claim_deliveries {}")
	var available []string
	for _, amount := range w.GetPlayer(collector).GetAvailable() {
		available = append(available, fmt.Sprint(amount.GetAsset(), "=", amount.GetQuantity()))
	}
	economytest.RequireEqual(t, "available", strings.Join(available, " "), "gold=1000000 item_0=5 item_1=5 item_2=10 item_3=5")
}

func BenchmarkClaimWithAFullInventory(b *testing.B) {
	w := economytest.NewWorld(b, economytest.DefaultLayout, 1)
	collector := addCollector(w, 30_000)
	for b.Loop() {
		w.RequireWrite("ok", collector, "claim_deliveries {}")
	}
}
