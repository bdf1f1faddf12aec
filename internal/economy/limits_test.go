package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/holdings"
)

func setRetention(w *economytest.World, keys string) {
	w.T.Helper()
	w.RequireWrite("ok", economytest.Operator, "update_catalog {catalog_toml: %q}", economytest.CatalogTOML+"[retention]\n"+keys)
}

// advanceSteps commits an entry on the first shard after each step, and then restarts the leaders.
func advanceSteps(w *economytest.World, stepCount int, step time.Duration) {
	for range stepCount {
		w.AdvanceTime(step)
		w.CommitEntry(w.Shards[0])
	}
	w.RestartLeaders()
}

func TestKeysAreRetainedAsLongAsTheCatalogSays(t *testing.T) {
	t.Parallel()
	for _, hourCount := range []int{30, 72} {
		w := economytest.NewCheckedWorld(t)
		ana := w.AddPlayer(0, 1000)
		setRetention(w, fmt.Sprintf("idempotency_keys = '%dh'", hourCount))
		w.RestartLeaders()
		key := w.NewKey()
		original := w.RequireKeyedWrite("ok", ana, key, chargeText)
		advanceSteps(w, hourCount, time.Hour)
		economytest.RequireEqual(t, "result at the end of the retention", w.RequireKeyedWrite("ok", ana, key, chargeText), original)
		advanceSteps(w, 1, 10*time.Minute)
		w.RequireKeyedWrite("key_expired", ana, key, chargeText)
		w.RequireAssets(ana, "gold=900")
	}
}

func TestClosedObjectsAreReadableForTheLongerRetention(t *testing.T) {
	t.Parallel()
	const hourCount = 192
	for _, retention := range []string{"ledger = '192h'", "idempotency_keys = '192h'"} {
		w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
		ana, kai := w.AddPlayer(0, 1000), w.AddPlayer(0, 1000)
		setRetention(w, retention)
		listingID, tradeID := w.ListOre(ana, 1, "unit_price: 1"), w.OpenSwordTrade(ana, kai)
		w.RequireWrite("ok", ana, economytest.CancelFormat, listingID)
		w.RequireWrite("ok", ana, "cancel_trade {trade_id: %d}", tradeID)
		getErrorCodes := func() string {
			return strings.TrimSpace(w.SendQuery("get_listing {listing_id: %d}", listingID).GetError().GetCode() + " " +
				w.SendQuery("get_trade {trade_id: %d}", tradeID).GetError().GetCode())
		}
		advanceSteps(w, hourCount, time.Hour)
		economytest.RequireEqual(t, "error codes at the end of the retention", getErrorCodes(), "")
		advanceSteps(w, hourCount/4, time.Hour)
		economytest.RequireEqual(t, "error codes after the retention", getErrorCodes(), "listing_not_found trade_not_found")
	}
}

func TestBalanceLimitCountsEveryAmountOfARepeatedAsset(t *testing.T) {
	t.Parallel()
	const repeatedFormat = "mint {reason: 'r' amounts {asset: 'gold' quantity: %d} amounts {asset: 'ore' quantity: 1} amounts {asset: 'gold' quantity: %d}}"
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 1000)
	w.RequireWrite("balance_limit", ana, repeatedFormat, 500_000, 499_001)
	w.RequireAssets(ana, "gold=1000")
	w.RequireWrite("ok", ana, repeatedFormat, 500_000, 499_000)
	w.RequireAssets(ana, "gold=1000000 ore=1")
}

func TestTradingSwitchBlocksEveryTradingOperation(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, ana, kai string) {
		tradeID := w.OpenSwordTrade(ana, kai)
		w.MintAsset(kai, "ore", 1)
		writes := []string{
			"create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 60000 unit_price: 20}",
			fmt.Sprintf(economytest.BuyFormat, w.ListOre(ana, 1, "unit_price: 20"), 1, 20),
			fmt.Sprintf(economytest.BidFormat, w.ListOre(ana, 1, "auction {starting_bid: 20}"), 20),
			fmt.Sprintf("buy_drop {drop_id: %d}", w.CreateDrop("stock_count: 60")),
			fmt.Sprintf("open_trade {counterparty: %q duration_ms: 60000}", ana),
			fmt.Sprintf(economytest.ConfirmFormat, tradeID, 2),
			fmt.Sprintf(economytest.OfferFormat, tradeID, 1),
		}
		for _, phase := range []struct {
			isEnabled    bool
			expectedCode string
		}{{false, "feature_disabled"}, {true, "ok"}} {
			w.RequireWrite("ok", economytest.Operator, "set_switch {feature: FEATURE_TRADING enabled: %t}", phase.isEnabled)
			for _, text := range writes {
				w.RequireWrite(phase.expectedCode, kai, "%s", text)
			}
		}
	})
}

func TestExpiredTradeAcceptsNoRequestBeforeItsTimerFires(t *testing.T) {
	t.Parallel()
	for _, requestFormat := range []string{"confirm_trade {trade_id: %d offer_version: 2}", "offer_trade {trade_id: %d}", "cancel_trade {trade_id: %d}"} {
		w := economytest.NewCheckedWorld(t)
		ana, kai := w.AddPlayer(0, 1000), w.AddPlayer(0, 1000)
		tradeID := w.OpenSwordTrade(ana, kai)
		w.RequireWrite("ok", ana, economytest.ConfirmFormat, tradeID, 2)
		// These trades expire first, and are more than one entry closes.
		for range 300 {
			w.QueueWrite(ana, w.NewKey(), "open_trade {counterparty: %q duration_ms: 59999}", kai)
		}
		w.RunUntilIdle()
		w.Now = w.Now.Add(time.Minute)
		key := w.QueueWrite(kai, w.NewKey(), requestFormat, tradeID)
		w.CommitEntry(w.Shards[0])
		economytest.RequireEqual(t, "timers are overdue", w.Shards[0].Leader.State.GetNextDeadline() < w.Now, true)
		w.RequireCode(key, "trade_closed")
		w.RequireTradeState(tradeID, "expired")
		w.RequireAssets(kai, "gold=1000")
		w.RunUntilIdle()
	}
}

func TestVersion1ArchivesForTheLedgerRetentionAndTheLongestListing(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	w.SetVersion(format.Version1)
	ana := w.AddPlayer(0, 1000)
	listingID := w.ListOre(ana, 1, "unit_price: 1")
	w.RequireWrite("ok", ana, economytest.CancelFormat, listingID)
	rules := w.Shards[0].Leader.State.GetCatalog().GetRules()
	hourCount := int((rules.LedgerRetention + rules.MaxListingDuration).Hours())
	advanceSteps(w, hourCount, time.Hour)
	economytest.RequireEqual(t, "is readable at the end of the retention", w.GetListing(listingID) != nil, true)
	advanceSteps(w, hourCount/4, time.Hour)
	economytest.RequireEqual(t, "is readable after the retention", w.GetListing(listingID) != nil, false)
}

func TestCompensationOfAnUnknownPlayerIsRejected(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	w.SetVersion(format.Version1)
	w.AddPlayer(0, 100)
	w.SetVersion(format.Version2)
	w.AddPlayer(0, 100)
	w.RequireWrite("player_not_found", "east:7", economytest.CompensateFormat, 1)
}

func TestOneClaimMovesABoundedNumberOfItems(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 0)
	for range 101 {
		w.MintAsset(ana, "sword", 10)
	}
	w.RequireWrite("ok", economytest.Operator, "update_catalog {catalog_toml: %q}", strings.Replace(economytest.CatalogTOML, "capacity_slots = 4", "capacity_slots = 2000", 1))
	w.RequireWrite("ok", ana, "claim_deliveries {}")
	claimableCount := 0
	economytest.RequireNoError(t, w.Shards[0].Leader.State.VisitHoldings(func(holding holdings.Holding) {
		if holding.Location == holdings.LocationClaimable {
			claimableCount++
		}
	}))
	economytest.RequireEqual(t, "claimable count", claimableCount, 1010-4-1000)
}
