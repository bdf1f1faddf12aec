package settings_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

const tokenAsset = `{ id = 30, name = "token", kind = "currency" },`

func requireCatalogEverywhere(w *economytest.World, file string) {
	w.T.Helper()
	expected, err := catalog.Parse([]byte(file))
	economytest.RequireNoError(w.T, err)
	for _, shard := range w.Shards {
		actual := shard.Leader.State.GetCatalog()
		economytest.RequireEqual(w.T, "catalog of shard "+shard.ID.String(), fmt.Sprint(actual.GetRules(), actual.ListAssets()), fmt.Sprint(expected.GetRules(), expected.ListAssets()))
	}
}

func TestCatalogUpdatesReachARegionThroughAnother(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.DelayLinks(0, 1)
	updated := economytest.FormatCatalogWith(tokenAsset)
	for _, file := range []string{updated, strings.Replace(updated, "= 500", "= 400", 1)} {
		w.BroadcastWrite(economytest.UpdateCatalogFormat, file)
		w.RestartLeaders()
		requireCatalogEverywhere(w, file)
		updated = file
	}
	w.EndDelays()
	requireCatalogEverywhere(w, updated)
}

func TestPatchMayOvertakeACatalogOfVersion2(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version2)
	w.DelayLinks(0, 1)
	w.BroadcastWrite(economytest.UpdateCatalogFormat, economytest.FormatCatalogWith(tokenAsset))
	w.SetVersion(format.Version3)
	updated := strings.Replace(economytest.FormatCatalogWith(tokenAsset), "= 500", "= 400", 1)
	w.BroadcastWrite(economytest.UpdateCatalogFormat, updated)
	requireCatalogEverywhere(w, updated)
	w.EndDelays()
	requireCatalogEverywhere(w, updated)
}

func TestShardWithoutAnAssetRefusesRetryably(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	player := w.AddPlayer(economytest.WestShard, 1000)
	w.IsolateRegion(1, true)
	w.BroadcastWrite(economytest.UpdateCatalogFormat, economytest.FormatCatalogWith(tokenAsset))
	const mint = "mint {reason: 'store' amounts {asset: 'token' quantity: 5}}"
	for _, text := range []string{
		mint, "sink {reason: 'use' amounts {asset: 'token' quantity: 1}}", "bid {listing_id: 1 currency: 'token' amount: 1}",
		"create_listing {item {asset: 'gold' quantity: 1} currency: 'token' unit_price: 1 duration_ms: 1000}",
	} {
		w.RequireKeyedWrite("unavailable", player, "receipt", "%s", text)
	}
	for _, query := range []string{"get_player {player: %q assets: 'token'}", "list_ledger_entries {player: %q asset: 'token'}"} {
		economytest.RequireEqual(t, query, w.SendQuery(query, player).GetError().GetCode(), "unavailable")
	}
	w.HealNetwork()
	w.RequireKeyedWrite("ok", player, "receipt", mint)
}

func TestDecidingShardAppliesItsTradingSwitch(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, buyer := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
	listingID, auctionID := w.ListOre(seller, 1, "unit_price: 10"), w.ListOre(seller, 1, "auction {starting_bid: 10 buyout_price: 20}")
	tradeID := w.RequireWrite("ok", seller, economytest.OpenTradeFormat, buyer, "").Reference
	w.GetDelay = func(_, to topology.ShardID) time.Duration {
		if to.Region() == 1 {
			return 20 * time.Second
		}
		return 0
	}
	w.BroadcastWrite(economytest.SwitchFormat, false)
	texts := []string{
		fmt.Sprintf(economytest.BuyFormat, listingID, 1, 10), fmt.Sprintf(economytest.BidFormat, auctionID, 20), fmt.Sprintf(economytest.ConfirmFormat, tradeID, 1),
		fmt.Sprintf("offer_trade {trade_id: %d amounts {asset: 'gold' quantity: 5}}", tradeID),
	}
	for _, text := range texts {
		w.RequireKeyedWrite("pending", buyer, text, "%s", text)
	}
	w.EndDelays()
	for _, text := range texts {
		w.RequireKeyedWrite("feature_disabled", buyer, text, "%s", text)
	}
	w.RequireAssets(buyer, "gold=1000")
}

func TestBiddersAreBlockedOnlyWhileTheAuctionIs(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	bidder, id := w.AddPlayer(economytest.WestShard, 1000), w.ListOre(w.AddPlayer(topology.NewShardID(2, 0), 1000), 1, "auction {starting_bid: 10}")
	w.BroadcastWrite(economytest.SwitchFormat, false)
	w.DelayLinks(0, 1)
	w.BroadcastWrite(economytest.SwitchFormat, true)
	w.RequireWrite("ok", bidder, economytest.BidFormat, id, 10)
	w.EndDelays()
}
