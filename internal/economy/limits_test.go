package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/holdings"
)

func (w *world) setRetention(keys string) {
	w.t.Helper()
	w.requireWrite("ok", operator, "update_catalog {catalog_toml: %q}", testCatalog+"[retention]\n"+keys)
}

// advanceSteps commits an entry on the first shard after each step, and then restarts the leaders.
func (w *world) advanceSteps(stepCount int, step time.Duration) {
	for range stepCount {
		w.advanceTime(step)
		w.commitEntry(w.shards[0])
	}
	w.restartLeaders()
}

func TestKeysAreRetainedAsLongAsTheCatalogSays(t *testing.T) {
	t.Parallel()
	for _, hourCount := range []int{30, 72} {
		w := newCheckedWorld(t)
		ana := w.addPlayer(0, 1000)
		w.setRetention(fmt.Sprintf("idempotency_keys = '%dh'", hourCount))
		w.restartLeaders()
		key := w.newKey()
		original := w.requireKeyedWrite("ok", ana, key, chargeText)
		w.advanceSteps(hourCount, time.Hour)
		requireEqual(t, "result at the end of the retention", w.requireKeyedWrite("ok", ana, key, chargeText), original)
		w.advanceSteps(1, 10*time.Minute)
		w.requireKeyedWrite("key_expired", ana, key, chargeText)
		w.requireAssets(ana, "gold=900")
	}
}

func TestClosedObjectsAreReadableForTheLongerRetention(t *testing.T) {
	t.Parallel()
	const hourCount = 192
	for _, retention := range []string{"ledger = '192h'", "idempotency_keys = '192h'"} {
		w := newWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
		ana, kai := w.addPlayer(0, 1000), w.addPlayer(0, 1000)
		w.setRetention(retention)
		listingID, tradeID := w.listOre(ana, 1, "unit_price: 1"), w.openSwordTrade(ana, kai)
		w.requireWrite("ok", ana, cancelFormat, listingID)
		w.requireWrite("ok", ana, "cancel_trade {trade_id: %d}", tradeID)
		getErrorCodes := func() string {
			return strings.TrimSpace(w.sendQuery("get_listing {listing_id: %d}", listingID).GetError().GetCode() + " " +
				w.sendQuery("get_trade {trade_id: %d}", tradeID).GetError().GetCode())
		}
		w.advanceSteps(hourCount, time.Hour)
		requireEqual(t, "error codes at the end of the retention", getErrorCodes(), "")
		w.advanceSteps(hourCount/4, time.Hour)
		requireEqual(t, "error codes after the retention", getErrorCodes(), "listing_not_found trade_not_found")
	}
}

func TestBalanceLimitCountsEveryAmountOfARepeatedAsset(t *testing.T) {
	t.Parallel()
	const repeatedFormat = "mint {reason: 'r' amounts {asset: 'gold' quantity: %d} amounts {asset: 'ore' quantity: 1} amounts {asset: 'gold' quantity: %d}}"
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 1000)
	w.requireWrite("balance_limit", ana, repeatedFormat, 500_000, 499_001)
	w.requireAssets(ana, "gold=1000")
	w.requireWrite("ok", ana, repeatedFormat, 500_000, 499_000)
	w.requireAssets(ana, "gold=1000000 ore=1")
}

func TestTradingSwitchBlocksEveryTradingOperation(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, ana, kai string) {
		tradeID := w.openSwordTrade(ana, kai)
		w.mintAsset(kai, "ore", 1)
		writes := []string{
			"create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 60000 unit_price: 20}",
			fmt.Sprintf(buyFormat, w.listOre(ana, 1, "unit_price: 20"), 1, 20),
			fmt.Sprintf(bidFormat, w.listOre(ana, 1, "auction {starting_bid: 20}"), 20),
			fmt.Sprintf("buy_drop {drop_id: %d}", w.createDrop("stock_count: 60")),
			fmt.Sprintf("open_trade {counterparty: %q duration_ms: 60000}", ana),
			fmt.Sprintf(confirmFormat, tradeID, 2),
			fmt.Sprintf(offerFormat, tradeID, 1),
		}
		for _, phase := range []struct {
			isEnabled    bool
			expectedCode string
		}{{false, "feature_disabled"}, {true, "ok"}} {
			w.requireWrite("ok", operator, "set_switch {feature: FEATURE_TRADING enabled: %t}", phase.isEnabled)
			for _, text := range writes {
				w.requireWrite(phase.expectedCode, kai, "%s", text)
			}
		}
	})
}

func TestExpiredTradeAcceptsNoRequestBeforeItsTimerFires(t *testing.T) {
	t.Parallel()
	for _, requestFormat := range []string{"confirm_trade {trade_id: %d offer_version: 2}", "offer_trade {trade_id: %d}", "cancel_trade {trade_id: %d}"} {
		w := newCheckedWorld(t)
		ana, kai := w.addPlayer(0, 1000), w.addPlayer(0, 1000)
		tradeID := w.openSwordTrade(ana, kai)
		w.requireWrite("ok", ana, confirmFormat, tradeID, 2)
		// These trades expire first, and are more than one entry closes.
		for range 300 {
			w.queueWrite(ana, w.newKey(), "open_trade {counterparty: %q duration_ms: 59999}", kai)
		}
		w.runUntilIdle()
		w.now = w.now.Add(time.Minute)
		key := w.queueWrite(kai, w.newKey(), requestFormat, tradeID)
		w.commitEntry(w.shards[0])
		requireEqual(t, "timers are overdue", w.shards[0].leader.state.GetNextDeadline() < w.now, true)
		w.requireCode(key, "trade_closed")
		w.requireTradeState(tradeID, "expired")
		w.requireAssets(kai, "gold=1000")
		w.runUntilIdle()
	}
}

func TestVersion1ArchivesForTheLedgerRetentionAndTheLongestListing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	w.setVersion(format.Version1)
	ana := w.addPlayer(0, 1000)
	listingID := w.listOre(ana, 1, "unit_price: 1")
	w.requireWrite("ok", ana, cancelFormat, listingID)
	rules := w.shards[0].leader.state.GetCatalog().GetRules()
	hourCount := int((rules.LedgerRetention + rules.MaxListingDuration).Hours())
	w.advanceSteps(hourCount, time.Hour)
	requireEqual(t, "is readable at the end of the retention", w.getListing(listingID) != nil, true)
	w.advanceSteps(hourCount/4, time.Hour)
	requireEqual(t, "is readable after the retention", w.getListing(listingID) != nil, false)
}

func TestCompensationOfAnUnknownPlayerIsRejected(t *testing.T) {
	t.Parallel()
	w := newWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	w.setVersion(format.Version1)
	w.addPlayer(0, 100)
	w.setVersion(format.Version2)
	w.addPlayer(0, 100)
	w.requireWrite("player_not_found", "east:7", compensateFormat, 1)
}

func TestOneClaimMovesABoundedNumberOfItems(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana := w.addPlayer(0, 0)
	for range 101 {
		w.mintAsset(ana, "sword", 10)
	}
	w.requireWrite("ok", operator, "update_catalog {catalog_toml: %q}", strings.Replace(testCatalog, "capacity_slots = 4", "capacity_slots = 2000", 1))
	w.requireWrite("ok", ana, "claim_deliveries {}")
	claimableCount := 0
	requireNoError(t, w.shards[0].leader.state.VisitHoldings(func(holding holdings.Holding) {
		if holding.Location == holdings.LocationClaimable {
			claimableCount++
		}
	}))
	requireEqual(t, "claimable count", claimableCount, 1010-4-1000)
}
