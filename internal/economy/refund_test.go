package economy_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
)

// listClosedOre returns a cancelled listing of seller.
func (w *world) listClosedOre(seller string) uint64 {
	id := w.listOre(seller, 1, "unit_price: 10")
	w.requireWrite("ok", seller, cancelFormat, id)
	return id
}

func TestRejectionReturnsFundsAboveALoweredLimit(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, seller, buyer string) {
		closedID, openID := w.listClosedOre(seller), w.listOre(seller, 1, "unit_price: 10")
		w.updateAsset("gold", "balance_limit = 500")
		w.setDelay(time.Second)
		var keys []command.KeyID
		for range 3 { // The third finds the balance below the limit.
			keys = append(keys, w.queueWrite(buyer, w.newKey(), buyFormat, closedID, 1, 300))
		}
		w.runUntilIdle()
		w.setDelay(0)
		w.restartLeaders()
		w.advanceTime(time.Second)
		requireEqual(t, "codes", w.countCodes(keys), "listing_closed:3")
		w.requireAssets(buyer, "gold=1000")
		w.requireWrite("ok", buyer, buyFormat, openID, 1, 400)
		w.requireAssets(buyer, "gold=990 ore=1")
	})
}

func TestRejectionReturnsFundsAboveALimitThatIsLoweredMeanwhile(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	buyer, id := w.addPlayer(0, 1000), w.listClosedOre(w.addPlayer(westShard, 1000))
	w.isolateRegion(1, false)
	w.requireWrite("pending", buyer, buyFormat, id, 1, 400)
	w.broadcastWrite(updateCatalogFormat, strings.Replace(testCatalog, "1_000_000", "500", 1))
	w.restartLeaders()
	w.healNetwork()
	w.requireAssets(buyer, "gold=1000")
}

func TestRejectedOfferReturnsToAnInventoryAboveALoweredCapacity(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, opener, party string) {
		id, serial := w.requireWrite("ok", opener, openTradeFormat, party, "").Reference, w.mintAsset(party, "sword", 3)
		w.requireWrite("ok", opener, "cancel_trade {trade_id: %d}", id)
		w.broadcastWrite(updateCatalogFormat, strings.Replace(testCatalog, "capacity_slots = 4", "capacity_slots = 2", 1))
		w.requireWrite("trade_closed", party, "offer_trade {trade_id: %d amounts {asset: 'sword' serial: %d}}", id, serial)
		w.requireAssets(party, "gold=1000 sword=1 sword=1 sword=1")
	})
}

func TestRefundDoesNotRaiseABalanceAboveWhatItWas(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	buyer, id := w.addPlayer(0, 1000), w.listClosedOre(w.addPlayer(westShard, 1000))
	w.updateAsset("gold", "balance_limit = 500")
	w.isolateRegion(1, false)
	w.requireWrite("pending", buyer, buyFormat, id, 1, 900)
	w.mintAsset(buyer, "gold", 400)
	w.healNetwork()
	w.requireAssets(buyer, "gold=500 claimable:gold=900")
}

func TestLoweredLimitOfOneAssetDoesNotLiftThatOfAnother(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, buyer := w.addPlayer(westShard, 1000), w.addPlayer(0, 1_000_000)
	listingID, tradeID := w.listClosedOre(seller), w.requireWrite("ok", seller, openTradeFormat, buyer, "").Reference
	w.mintAsset(buyer, "ore", 5)
	w.isolateRegion(1, false)
	w.requireWrite("pending", buyer, "offer_trade {trade_id: %d amounts %s}", tradeID, fiveOre)
	w.broadcastWrite(updateCatalogFormat, strings.Replace(testCatalog, "9223372036854775807", "500", 1))
	w.requireWrite("pending", buyer, buyFormat, listingID, 1, 900)
	w.mintAsset(buyer, "gold", 900)
	w.healNetwork()
	w.requireWrite("ok", buyer, "cancel_trade {trade_id: %d}", tradeID)
	w.requireAssets(buyer, "gold=1000000 ore=5 claimable:gold=900")
}

func TestEachStackOfARejectedOfferHasItsOwnLimit(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	limited := strings.Replace(testCatalog, `name = "ore",`, `name = "ore", balance_limit = 5,`, 1)
	w.broadcastWrite(updateCatalogFormat, limited)
	opener, ana := w.addPlayer(westShard, 0), w.addPlayer(0, 1000)
	tradeID := w.requireWrite("ok", opener, openTradeFormat, ana, "").Reference
	w.requireWrite("ok", opener, "cancel_trade {trade_id: %d}", tradeID)
	w.mintAsset(ana, "ore", 5)
	w.isolateRegion(1, false)
	w.requireWrite("pending", ana, "offer_trade {trade_id: %d amounts %s amounts {asset: 'gold' quantity: 900}}", tradeID, fiveOre)
	w.mintAsset(ana, "ore", 5)
	w.broadcastWrite(updateCatalogFormat, strings.Replace(limited, "1_000_000", "500", 1))
	w.restartLeaders()
	w.healNetwork()
	w.requireAssets(ana, "gold=1000 ore=5 claimable:ore=5")
}

func TestOfferInheritsTheLimitOfEachOfItsStacks(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	opener, ana := w.addPlayer(westShard, 1000), w.addPlayer(0, 1000)
	listingID, tradeID := w.listClosedOre(opener), w.requireWrite("ok", opener, openTradeFormat, ana, "").Reference
	w.requireWrite("ok", opener, "cancel_trade {trade_id: %d}", tradeID)
	w.mintAsset(ana, "ore", 5)
	w.updateAsset("gold", "balance_limit = 500")
	w.isolateRegion(1, false)
	w.requireWrite("pending", ana, buyFormat, listingID, 1, 600)
	w.requireWrite("pending", ana, "offer_trade {trade_id: %d amounts %s amounts {asset: 'gold' quantity: 300}}", tradeID, fiveOre)
	w.healNetwork()
	w.requireAssets(ana, "gold=1000 ore=5")
}

func TestLimitThatIsLoweredMeanwhileKeepsOnlyWhatThePlayerHad(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	buyer, id := w.addPlayer(0, 400), w.listClosedOre(w.addPlayer(westShard, 1000))
	w.isolateRegion(1, false)
	w.requireWrite("pending", buyer, buyFormat, id, 1, 400)
	w.broadcastWrite(updateCatalogFormat, strings.Replace(testCatalog, "1_000_000", "500", 1))
	w.mintAsset(buyer, "gold", 500)
	w.healNetwork()
	w.requireAssets(buyer, "gold=500 claimable:gold=400")
}

func TestCapacityThatIsLoweredMeanwhileKeepsOnlyTheSlotsThatThePlayerHad(t *testing.T) {
	t.Parallel()
	for mintedCount, expected := range []string{"gold=1000 ore=5 sword=1", "gold=1000 sword=1 sword=1 claimable:ore=5"} {
		w := newCheckedWorld(t)
		opener, ana := w.addPlayer(westShard, 0), w.addPlayer(0, 1000)
		tradeID, serial := w.requireWrite("ok", opener, openTradeFormat, ana, "").Reference, w.mintAsset(ana, "sword", 1)
		w.requireWrite("ok", opener, "cancel_trade {trade_id: %d}", tradeID)
		w.mintAsset(ana, "ore", 5)
		w.isolateRegion(1, false)
		w.requireWrite("pending", ana, "offer_trade {trade_id: %d amounts {asset: 'sword' serial: %d} amounts %s}", tradeID, serial, fiveOre)
		w.broadcastWrite(updateCatalogFormat, strings.Replace(testCatalog, "capacity_slots = 4", "capacity_slots = 1", 1))
		for range mintedCount {
			w.mintAsset(ana, "sword", 1)
		}
		w.healNetwork()
		w.requireAssets(ana, expected)
	}
}

func TestRefundIsClaimableIfACreditHasFilledTheBalance(t *testing.T) {
	t.Parallel()
	for _, limit := range []int64{math.MaxInt64, math.MaxInt64 - 1} {
		t.Run(fmt.Sprint("limit=", limit), func(t *testing.T) {
			w := newCheckedWorld(t)
			buyer, id := w.addPlayer(0, 0), w.listClosedOre(w.addPlayer(westShard, 1000))
			w.mintAsset(buyer, "gems", math.MaxInt64)
			w.updateAsset("gems", fmt.Sprint("balance_limit = ", limit))
			w.isolateRegion(1, false)
			w.requireWrite("pending", buyer, "buy {listing_id: %d quantity: 1 currency: 'gems' max_unit_price: 10}", id)
			w.mintAsset(buyer, "gems", 5)
			w.healNetwork()
			w.requireAssets(buyer, fmt.Sprintf("gems=%d claimable:gems=10", int64(math.MaxInt64-5)))
		})
	}
	w := newCheckedWorld(t)
	buyer, id := w.addPlayer(0, 1_000_000), w.listClosedOre(w.addPlayer(westShard, 1000))
	w.isolateRegion(1, false)
	w.requireWrite("pending", buyer, buyFormat, id, 1, 10)
	w.mintAsset(buyer, "gold", 5)
	w.healNetwork()
	w.requireAssets(buyer, "gold=999995 claimable:gold=10")
}

// A stack that cannot be claimed does not count toward the 1,000 that one claim moves.
func TestClaimSkipsStacksWithoutHeadroom(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.hasFollowers = false
	const fullCount = 1000
	var assets strings.Builder
	for index := range fullCount + 1 {
		fmt.Fprintf(&assets, `{ id = %d, name = "coin%d", kind = "currency", balance_limit = 1 },`, 100+index, index)
	}
	w.broadcastWrite(updateCatalogFormat, formatCatalogWith(assets.String()))
	sender, recipient := w.addPlayer(0, 0), w.addPlayer(0, 0)
	for index := range fullCount + 1 {
		asset := fmt.Sprint("coin", index)
		w.mintAsset(recipient, asset, 1)
		w.mintAsset(sender, asset, 1)
		w.requireWrite("ok", sender, "transfer {recipient: %q amounts {asset: %q quantity: 1}}", recipient, asset)
	}
	const sinkFormat = "sink {reason: 'use' amounts {asset: 'coin%d' quantity: 1}}"
	w.requireWrite("ok", recipient, sinkFormat, fullCount)
	w.requireWrite("ok", recipient, "claim_deliveries {}")
	w.requireWrite("ok", recipient, sinkFormat, fullCount)
}
