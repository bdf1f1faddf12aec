package inventory_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// addCollector returns a player who has got quantity of each of stackCount item types, whose balance limit is 10.
func addCollector(w *economytest.World, slotCount, stackCount, quantity int) string {
	var assets strings.Builder
	for index := range stackCount {
		fmt.Fprintf(&assets, `{ id = %d, name = "item_%d", kind = "stackable", balance_limit = 10 },`, 100+index, index)
	}
	w.BroadcastWrite(economytest.UpdateCatalogFormat, strings.Replace(economytest.FormatCatalogWith(assets.String()), "capacity_slots = 4", fmt.Sprint("capacity_slots = ", slotCount), 1))
	collector := w.AddPlayer(0, 0)
	writeStacks(w, collector, "mint {reason: 'loot'", stackCount, quantity)
	return collector
}

// writeStacks completes the text of an operation with quantity of each item type, in several writes.
func writeStacks(w *economytest.World, player, operation string, stackCount, quantity int) {
	const amountCount = 100
	for first := 0; first < stackCount; first += amountCount {
		var amounts strings.Builder
		for index := range amountCount {
			fmt.Fprintf(&amounts, "amounts {asset: 'item_%d' quantity: %d} ", first+index, quantity)
		}
		w.RequireWrite("ok", player, "%s %s}", operation, amounts.String())
	}
}

// addSaturatedCollector returns a player whose stacks are at their balance limit, with one more unit of each as claimable.
func addSaturatedCollector(w *economytest.World, stackCount int) string {
	collector, sender := addCollector(w, 100_000, stackCount, 10), w.AddPlayer(0, 0)
	writeStacks(w, sender, "mint {reason: 'loot'", stackCount, 1)
	writeStacks(w, sender, fmt.Sprintf("transfer {recipient: %q", collector), stackCount, 1)
	return collector
}

func TestClaimFindsTheStacksThatFitAmongManyAtTheirLimit(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	collector := addSaturatedCollector(w, 300)
	for index, quantity := range map[int]int{0: 1, 63: 10, 64: 1, 65: 10, 200: 1, 299: 10} {
		w.RequireWrite("ok", collector, "sink {reason: 'r' amounts {asset: 'item_%d' quantity: %d}}", index, quantity)
	}
	w.RequireWrite("ok", collector, "claim_deliveries {}")
	economytest.RequireEqual(t, "claimable stacks", len(w.GetPlayer(collector).GetClaimable()), 294)
}

func TestClaimWithAFullInventoryVisitsOnlyWhatCanFit(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	collector := addCollector(w, 4, 300, 5)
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
	collector := addCollector(w, 4, 30_000, 5)
	for b.Loop() {
		w.RequireWrite("ok", collector, "claim_deliveries {}")
	}
}

func BenchmarkClaimOfStacksAtTheirLimit(b *testing.B) {
	w := economytest.NewWorld(b, economytest.DefaultLayout, 1)
	collector := addSaturatedCollector(w, 50_000)
	for b.Loop() {
		w.RequireWrite("ok", collector, "claim_deliveries {}")
	}
}

func TestClaimEstimateCountsOnlyWhatCanFit(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ slotCount, stackCount, freedCount, minCost, maxCost int }{
		{slotCount: 4, stackCount: 0, maxCost: 0},
		{slotCount: 4, stackCount: 600, maxCost: 15},
		{slotCount: 200, stackCount: 300, freedCount: 200, minCost: 200, maxCost: 400},
	} {
		w := economytest.NewCheckedWorld(t)
		collector := addCollector(w, testCase.slotCount, testCase.stackCount, 5)
		w.MintAsset(collector, "sword", 1000)
		writeStacks(w, collector, "sink {reason: 'r'", testCase.freedCount, 5)
		request, failure := w.TranslateWrite(collector, w.NewKey(), "claim_deliveries {}")
		if failure != nil {
			t.Fatal(failure)
		}
		if cost := w.Shards[0].Leader.State.EstimateClaimCost(request.Append(nil)); cost < testCase.minCost || cost > testCase.maxCost {
			t.Errorf("%+v: cost=%d", testCase, cost)
		}
	}
}
