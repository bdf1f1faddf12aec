package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// delayLinks delays by an hour what the shards of region source send to those of region destination.
func (w *world) delayLinks(source, destination topology.RegionID) {
	w.getDelay = func(from, to topology.ShardID) time.Duration {
		if from.Region() == source && to.Region() == destination {
			return time.Hour
		}
		return 0
	}
}

func (w *world) endDelays() {
	w.setDelay(0)
	w.advanceTime(time.Hour)
}

// broadcastWrite returns once the operator's write has been confirmed or has timed out.
func (w *world) broadcastWrite(format string, arguments ...any) {
	w.t.Helper()
	key := w.queueWrite(operator, w.newKey(), format, arguments...)
	w.runUntilIdle()
	w.advanceTime(5 * time.Second)
	w.requireCode(key, "ok")
}

const updateCatalogFormat = "update_catalog {catalog_toml: %q}"

func formatCatalogWith(assets string) string {
	return strings.Replace(testCatalog, "assets = [", "assets = ["+assets, 1)
}

const tokenAsset = `{ id = 30, name = "token", kind = "currency" },`

func (w *world) requireCatalogEverywhere(file string) {
	w.t.Helper()
	expected, err := catalog.Parse([]byte(file))
	requireNoError(w.t, err)
	for _, shard := range w.shards {
		actual := shard.leader.state.GetCatalog()
		requireEqual(w.t, "catalog of shard "+shard.id.String(), fmt.Sprint(actual.GetRules(), actual.ListAssets()), fmt.Sprint(expected.GetRules(), expected.ListAssets()))
	}
}

func TestCatalogUpdatesReachARegionThroughAnother(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.delayLinks(0, 1)
	updated := formatCatalogWith(tokenAsset)
	for _, file := range []string{updated, strings.Replace(updated, "= 500", "= 400", 1)} {
		w.broadcastWrite(updateCatalogFormat, file)
		w.restartLeaders()
		w.requireCatalogEverywhere(file)
		updated = file
	}
	w.endDelays()
	w.requireCatalogEverywhere(updated)
}

func TestPatchMayOvertakeACatalogOfVersion2(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version2)
	w.delayLinks(0, 1)
	w.broadcastWrite(updateCatalogFormat, formatCatalogWith(tokenAsset))
	w.setVersion(format.Version3)
	updated := strings.Replace(formatCatalogWith(tokenAsset), "= 500", "= 400", 1)
	w.broadcastWrite(updateCatalogFormat, updated)
	w.requireCatalogEverywhere(updated)
	w.endDelays()
	w.requireCatalogEverywhere(updated)
}

func TestShardWithoutAnAssetRefusesRetryably(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	player := w.addPlayer(westShard, 1000)
	w.isolateRegion(1, true)
	w.broadcastWrite(updateCatalogFormat, formatCatalogWith(tokenAsset))
	const mint = "mint {reason: 'store' amounts {asset: 'token' quantity: 5}}"
	for _, text := range []string{
		mint, "sink {reason: 'use' amounts {asset: 'token' quantity: 1}}", "bid {listing_id: 1 currency: 'token' amount: 1}",
		"create_listing {item {asset: 'gold' quantity: 1} currency: 'token' unit_price: 1 duration_ms: 1000}",
	} {
		w.requireKeyedWrite("unavailable", player, "receipt", "%s", text)
	}
	for _, query := range []string{"get_player {player: %q assets: 'token'}", "list_ledger_entries {player: %q asset: 'token'}"} {
		requireEqual(t, query, w.sendQuery(query, player).GetError().GetCode(), "unavailable")
	}
	w.healNetwork()
	w.requireKeyedWrite("ok", player, "receipt", mint)
}

func TestDecidingShardAppliesItsTradingSwitch(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, buyer := w.addPlayer(0, 1000), w.addPlayer(westShard, 1000)
	listingID, auctionID := w.listOre(seller, 1, "unit_price: 10"), w.listOre(seller, 1, "auction {starting_bid: 10 buyout_price: 20}")
	tradeID := w.requireWrite("ok", seller, openTradeFormat, buyer, "").Reference
	w.getDelay = func(_, to topology.ShardID) time.Duration {
		if to.Region() == 1 {
			return 20 * time.Second
		}
		return 0
	}
	w.broadcastWrite(tradingSwitchFormat, false)
	texts := []string{
		fmt.Sprintf(buyFormat, listingID, 1, 10), fmt.Sprintf(bidFormat, auctionID, 20), fmt.Sprintf(confirmFormat, tradeID, 1),
		fmt.Sprintf("offer_trade {trade_id: %d amounts {asset: 'gold' quantity: 5}}", tradeID),
	}
	for _, text := range texts {
		w.requireKeyedWrite("pending", buyer, text, "%s", text)
	}
	w.endDelays()
	for _, text := range texts {
		w.requireKeyedWrite("feature_disabled", buyer, text, "%s", text)
	}
	w.requireAssets(buyer, "gold=1000")
}

func TestBiddersAreBlockedOnlyWhileTheAuctionIs(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	bidder, id := w.addPlayer(westShard, 1000), w.listOre(w.addPlayer(topology.NewShardID(2, 0), 1000), 1, "auction {starting_bid: 10}")
	w.broadcastWrite(tradingSwitchFormat, false)
	w.delayLinks(0, 1)
	w.broadcastWrite(tradingSwitchFormat, true)
	w.requireWrite("ok", bidder, bidFormat, id, 10)
	w.endDelays()
}
