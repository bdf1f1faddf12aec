package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

func (w *world) getLastLedgerEntry() (last ledger.Entry) {
	requireNoError(w.t, w.shards[0].leader.state.Ledger().VisitOpenPage(func(entry *ledger.Entry) { last = *entry }))
	return last
}

func TestFrozenPlayerStillReceives(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, ana, kai string) {
		request, _ := w.translateWrite(ana, w.newKey(), "freeze_player {frozen: true}")
		request.Caller = []byte("support-7")
		w.commitEntry(w.queueCommand(request))
		logged := w.getLastLedgerEntry()
		requireEqual(t, "log", fmt.Sprintf("%s %s %s", logged.Kind, logged.Reason, logged.Service), "operator freeze_player frozen=true support-7")
		w.restartLeaders()
		w.requireWrite("player_frozen", ana, transferFormat, kai, 1)
		w.requireWrite("ok", kai, transferFormat, ana, 5)

		const format = "compensate {corrected_entry_id: %d reason: 'exploit' sink {asset: 'gold' quantity: 1000}}"
		w.requireWrite("entry_not_found", ana, format, 99)
		w.requireWrite("ok", ana, format, 1)
		requireEqual(t, "corrected entry", w.getLastLedgerEntry().Corrects, 1)
		w.requireWrite("ok", ana, "freeze_player {frozen: false}")
		w.requireWrite("ok", ana, transferFormat, kai, 5)
		w.requireAssets(ana, "")
	})
}

func TestRemoveListingRefundsEveryone(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, bidder, seller string) {
		id := w.listOre(seller, 2, "auction {starting_bid: 500}")
		w.requireWrite("ok", bidder, bidFormat, id, 500)
		w.requireWrite("ok", operator, "remove_listing {listing_id: %d}", id)
		w.requireWrite("listing_closed", operator, "remove_listing {listing_id: %d}", id)
		w.requireAssets(bidder, "gold=1000")
		w.requireAssets(seller, "gold=1000 ore=2")
	})
}

func TestSwitchesBlockOnlyTheirFeature(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, ana, kai string) {
		id := w.listOre(kai, 5, "unit_price: 1")
		writes := map[string]string{
			"FEATURE_TRADING":                    fmt.Sprintf(buyFormat, id, 1, 1),
			"FEATURE_TRANSFERS":                  fmt.Sprintf(transferFormat, kai, 1),
			"FEATURE_MINT_REASON reason: 'loot'": "mint {reason: 'loot' amounts {asset: 'gold' quantity: 1}}",
		}
		for feature := range writes {
			w.requireWrite("ok", "south:5", "set_switch {feature: %s enabled: false}", feature)
			w.restartLeaders()
			w.mintAsset(ana, "gold", 1)
			for other, text := range writes {
				w.requireWrite(map[bool]string{true: "feature_disabled", false: "ok"}[other == feature], ana, "%s", text)
			}
			w.requireWrite("ok", operator, "set_switch {feature: %s enabled: true}", feature)
		}
	})
}

func TestSwitchConvergesAfterPartition(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, kai := w.addPlayer(0, 10), w.addPlayer(westShard, 10)
	w.isolateRegion(1, true)
	w.requireWrite("ok", operator, "set_switch {feature: FEATURE_TRANSFERS enabled: true}")
	w.advanceTime(time.Second)
	w.requireWrite("ok", kai, "set_switch {feature: FEATURE_TRANSFERS enabled: false}")
	w.requireWrite("ok", ana, transferFormat, kai, 1)
	w.healNetwork()
	w.requireWrite("feature_disabled", ana, transferFormat, kai, 1)
	w.requireWrite("feature_disabled", kai, transferFormat, ana, 1)
}

func TestCatalogUpdateKeepsListingTerms(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, buyer, seller string) {
		oldID := w.listOre(seller, 1, "unit_price: 80")
		w.requireWrite("invalid_catalog", operator, "update_catalog {catalog_toml: %q}", strings.Replace(testCatalog, `"ore"`, `"tin"`, 1))
		updated := strings.NewReplacer("= 500", "= 5000", "assets = [", `assets = [{ id = 13, name = "silk", kind = "stackable" },`).Replace(testCatalog)
		w.requireWrite("ok", operator, "update_catalog {catalog_toml: %q}", updated)
		w.restartLeaders()
		w.mintAsset(seller, "silk", 1)
		w.requireWrite("ok", buyer, buyFormat, oldID, 1, 80)
		w.requireWrite("ok", buyer, buyFormat, w.listOre(seller, 1, "unit_price: 80"), 1, 80)
		w.requireAssets(seller, "gold=1116 silk=1")
	})
}

func TestTransferOvertakesCatalogUpdate(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version2)
	ana, kai := w.addPlayer(1, 0), w.addPlayer(westShard, 0)
	w.getDelay = func(source, destination topology.ShardID) time.Duration {
		if source == w.layout.GetShardMap().GetPlayerShard(topology.PlayerID{}) && destination == westShard {
			return time.Second
		}
		return 0
	}
	updated := strings.Replace(testCatalog, "assets = [", `assets = [{ id = 4, name = "tokens", kind = "currency" },`, 1)
	key := w.queueWrite(operator, w.newKey(), "update_catalog {catalog_toml: %q}", updated)
	w.runUntilIdle()
	w.mintAsset(ana, "tokens", 5)
	w.requireWrite("ok", ana, "transfer {recipient: %q amounts {asset: 'tokens' quantity: 5}}", kai)
	w.requireCode(key, "pending")
	w.requireAssets(kai, "#4=5")
	w.advanceTime(time.Second)
	w.advanceTime(time.Second)
	w.requireCode(key, "ok")
	w.requireAssets(kai, "tokens=5")
}
