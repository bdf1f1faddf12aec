package economy_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// listClosedOre returns a cancelled listing of seller.
func listClosedOre(w *economytest.World, seller string) uint64 {
	id := w.ListOre(seller, 1, "unit_price: 10")
	w.RequireWrite("ok", seller, economytest.CancelFormat, id)
	return id
}

func TestRejectionReturnsFundsAboveALoweredLimit(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, seller, buyer string) {
		closedID, openID := listClosedOre(w, seller), w.ListOre(seller, 1, "unit_price: 10")
		w.UpdateAsset("gold", "balance_limit = 500")
		w.SetDelay(time.Second)
		var keys []command.KeyID
		for range 3 { // The third finds the balance below the limit.
			keys = append(keys, w.QueueWrite(buyer, w.NewKey(), economytest.BuyFormat, closedID, 1, 300))
		}
		w.RunUntilIdle()
		w.SetDelay(0)
		w.RestartLeaders()
		w.AdvanceTime(time.Second)
		economytest.RequireEqual(t, "codes", w.CountCodes(keys), "listing_closed:3")
		w.RequireAssets(buyer, "gold=1000")
		w.RequireWrite("ok", buyer, economytest.BuyFormat, openID, 1, 400)
		w.RequireAssets(buyer, "gold=990 ore=1")
	})
}

func TestRejectionReturnsFundsAboveALimitThatIsLoweredMeanwhile(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	buyer, id := w.AddPlayer(0, 1000), listClosedOre(w, w.AddPlayer(economytest.WestShard, 1000))
	w.IsolateRegion(1, false)
	w.RequireWrite("pending", buyer, economytest.BuyFormat, id, 1, 400)
	w.BroadcastWrite(economytest.UpdateCatalogFormat, strings.Replace(economytest.CatalogTOML, "1_000_000", "500", 1))
	w.RestartLeaders()
	w.HealNetwork()
	w.RequireAssets(buyer, "gold=1000")
}

func TestRejectedOfferReturnsToAnInventoryAboveALoweredCapacity(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, opener, party string) {
		id, serial := w.RequireWrite("ok", opener, economytest.OpenTradeFormat, party, "").Reference, w.MintAsset(party, "sword", 3)
		w.RequireWrite("ok", opener, "cancel_trade {trade_id: %d}", id)
		w.BroadcastWrite(economytest.UpdateCatalogFormat, strings.Replace(economytest.CatalogTOML, "capacity_slots = 4", "capacity_slots = 2", 1))
		w.RequireWrite("trade_closed", party, "offer_trade {trade_id: %d amounts {asset: 'sword' serial: %d}}", id, serial)
		w.RequireAssets(party, "gold=1000 sword=1 sword=1 sword=1")
	})
}

func TestRefundDoesNotRaiseABalanceAboveWhatItWas(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	buyer, id := w.AddPlayer(0, 1000), listClosedOre(w, w.AddPlayer(economytest.WestShard, 1000))
	w.UpdateAsset("gold", "balance_limit = 500")
	w.IsolateRegion(1, false)
	w.RequireWrite("pending", buyer, economytest.BuyFormat, id, 1, 900)
	w.MintAsset(buyer, "gold", 400)
	w.HealNetwork()
	w.RequireAssets(buyer, "gold=500 claimable:gold=900")
}

func TestLoweredLimitOfOneAssetDoesNotLiftThatOfAnother(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, buyer := w.AddPlayer(economytest.WestShard, 1000), w.AddPlayer(0, 1_000_000)
	listingID, tradeID := listClosedOre(w, seller), w.RequireWrite("ok", seller, economytest.OpenTradeFormat, buyer, "").Reference
	w.MintAsset(buyer, "ore", 5)
	w.IsolateRegion(1, false)
	w.RequireWrite("pending", buyer, "offer_trade {trade_id: %d amounts %s}", tradeID, economytest.FiveOre)
	w.BroadcastWrite(economytest.UpdateCatalogFormat, strings.Replace(economytest.CatalogTOML, "9223372036854775807", "500", 1))
	w.RequireWrite("pending", buyer, economytest.BuyFormat, listingID, 1, 900)
	w.MintAsset(buyer, "gold", 900)
	w.HealNetwork()
	w.RequireWrite("ok", buyer, "cancel_trade {trade_id: %d}", tradeID)
	w.RequireAssets(buyer, "gold=1000000 ore=5 claimable:gold=900")
}

func TestEachStackOfARejectedOfferHasItsOwnLimit(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	limited := strings.Replace(economytest.CatalogTOML, `name = "ore",`, `name = "ore", balance_limit = 5,`, 1)
	w.BroadcastWrite(economytest.UpdateCatalogFormat, limited)
	opener, ana := w.AddPlayer(economytest.WestShard, 0), w.AddPlayer(0, 1000)
	tradeID := w.RequireWrite("ok", opener, economytest.OpenTradeFormat, ana, "").Reference
	w.RequireWrite("ok", opener, "cancel_trade {trade_id: %d}", tradeID)
	w.MintAsset(ana, "ore", 5)
	w.IsolateRegion(1, false)
	w.RequireWrite("pending", ana, "offer_trade {trade_id: %d amounts %s amounts {asset: 'gold' quantity: 900}}", tradeID, economytest.FiveOre)
	w.MintAsset(ana, "ore", 5)
	w.BroadcastWrite(economytest.UpdateCatalogFormat, strings.Replace(limited, "1_000_000", "500", 1))
	w.RestartLeaders()
	w.HealNetwork()
	w.RequireAssets(ana, "gold=1000 ore=5 claimable:ore=5")
}

func TestOfferInheritsTheLimitOfEachOfItsStacks(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	opener, ana := w.AddPlayer(economytest.WestShard, 1000), w.AddPlayer(0, 1000)
	listingID, tradeID := listClosedOre(w, opener), w.RequireWrite("ok", opener, economytest.OpenTradeFormat, ana, "").Reference
	w.RequireWrite("ok", opener, "cancel_trade {trade_id: %d}", tradeID)
	w.MintAsset(ana, "ore", 5)
	w.UpdateAsset("gold", "balance_limit = 500")
	w.IsolateRegion(1, false)
	w.RequireWrite("pending", ana, economytest.BuyFormat, listingID, 1, 600)
	w.RequireWrite("pending", ana, "offer_trade {trade_id: %d amounts %s amounts {asset: 'gold' quantity: 300}}", tradeID, economytest.FiveOre)
	w.HealNetwork()
	w.RequireAssets(ana, "gold=1000 ore=5")
}

func TestLimitThatIsLoweredMeanwhileKeepsOnlyWhatThePlayerHad(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	buyer, id := w.AddPlayer(0, 400), listClosedOre(w, w.AddPlayer(economytest.WestShard, 1000))
	w.IsolateRegion(1, false)
	w.RequireWrite("pending", buyer, economytest.BuyFormat, id, 1, 400)
	w.BroadcastWrite(economytest.UpdateCatalogFormat, strings.Replace(economytest.CatalogTOML, "1_000_000", "500", 1))
	w.MintAsset(buyer, "gold", 500)
	w.HealNetwork()
	w.RequireAssets(buyer, "gold=500 claimable:gold=400")
}

func TestCapacityThatIsLoweredMeanwhileKeepsOnlyTheSlotsThatThePlayerHad(t *testing.T) {
	t.Parallel()
	for mintedCount, expected := range []string{"gold=1000 ore=5 sword=1", "gold=1000 sword=1 sword=1 claimable:ore=5"} {
		w := economytest.NewCheckedWorld(t)
		opener, ana := w.AddPlayer(economytest.WestShard, 0), w.AddPlayer(0, 1000)
		tradeID, serial := w.RequireWrite("ok", opener, economytest.OpenTradeFormat, ana, "").Reference, w.MintAsset(ana, "sword", 1)
		w.RequireWrite("ok", opener, "cancel_trade {trade_id: %d}", tradeID)
		w.MintAsset(ana, "ore", 5)
		w.IsolateRegion(1, false)
		w.RequireWrite("pending", ana, "offer_trade {trade_id: %d amounts {asset: 'sword' serial: %d} amounts %s}", tradeID, serial, economytest.FiveOre)
		w.BroadcastWrite(economytest.UpdateCatalogFormat, strings.Replace(economytest.CatalogTOML, "capacity_slots = 4", "capacity_slots = 1", 1))
		for range mintedCount {
			w.MintAsset(ana, "sword", 1)
		}
		w.HealNetwork()
		w.RequireAssets(ana, expected)
	}
}

func TestRefundIsClaimableIfACreditHasFilledTheBalance(t *testing.T) {
	t.Parallel()
	for _, limit := range []int64{math.MaxInt64, math.MaxInt64 - 1} {
		t.Run(fmt.Sprint("limit=", limit), func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			buyer, id := w.AddPlayer(0, 0), listClosedOre(w, w.AddPlayer(economytest.WestShard, 1000))
			w.MintAsset(buyer, "gems", math.MaxInt64)
			w.UpdateAsset("gems", fmt.Sprint("balance_limit = ", limit))
			w.IsolateRegion(1, false)
			w.RequireWrite("pending", buyer, "buy {listing_id: %d quantity: 1 currency: 'gems' max_unit_price: 10}", id)
			w.MintAsset(buyer, "gems", 5)
			w.HealNetwork()
			w.RequireAssets(buyer, fmt.Sprintf("gems=%d claimable:gems=10", int64(math.MaxInt64-5)))
		})
	}
	w := economytest.NewCheckedWorld(t)
	buyer, id := w.AddPlayer(0, 1_000_000), listClosedOre(w, w.AddPlayer(economytest.WestShard, 1000))
	w.IsolateRegion(1, false)
	w.RequireWrite("pending", buyer, economytest.BuyFormat, id, 1, 10)
	w.MintAsset(buyer, "gold", 5)
	w.HealNetwork()
	w.RequireAssets(buyer, "gold=999995 claimable:gold=10")
}

// A stack that cannot be claimed does not count toward the 1,000 that one claim moves.
func TestClaimSkipsStacksWithoutHeadroom(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.HasFollowers = false
	const fullCount = 1000
	var assets strings.Builder
	for index := range fullCount + 1 {
		fmt.Fprintf(&assets, `{ id = %d, name = "coin%d", kind = "currency", balance_limit = 1 },`, 100+index, index)
	}
	w.BroadcastWrite(economytest.UpdateCatalogFormat, economytest.FormatCatalogWith(assets.String()))
	sender, recipient := w.AddPlayer(0, 0), w.AddPlayer(0, 0)
	for index := range fullCount + 1 {
		asset := fmt.Sprint("coin", index)
		w.MintAsset(recipient, asset, 1)
		w.MintAsset(sender, asset, 1)
		w.RequireWrite("ok", sender, "transfer {recipient: %q amounts {asset: %q quantity: 1}}", recipient, asset)
	}
	const sinkFormat = "sink {reason: 'use' amounts {asset: 'coin%d' quantity: 1}}"
	w.RequireWrite("ok", recipient, sinkFormat, fullCount)
	w.RequireWrite("ok", recipient, "claim_deliveries {}")
	w.RequireWrite("ok", recipient, sinkFormat, fullCount)
}
