package inventory_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

const mintSword = "mint {reason: 'loot' amounts {asset: 'sword' quantity: 1 attributes: 'plain' properties {key: 'level' value: 5} %s}}"

// formatUpdate returns an exchange that costs 10 gold.
func formatUpdate(serial uint64, fields string) string {
	return fmt.Sprintf("exchange {reason: 'enchant' sink {asset: 'gold' quantity: 10} update {serial: %d %s}}", serial, fields)
}

func formatItemState(item *sunreachv1.Amount) string {
	return fmt.Sprintf("%q %v soulbound=%t version=%d", item.GetAttributes(), item.GetProperties(), item.GetSoulbound(), item.GetItemVersion())
}

func requireItemState(t *testing.T, amounts []*sunreachv1.Amount, serial uint64, expected string) {
	t.Helper()
	index := slices.IndexFunc(amounts, func(amount *sunreachv1.Amount) bool { return amount.GetSerial() == serial })
	if index < 0 {
		t.Fatalf("amounts=%v lack serial=%d", amounts, serial)
	}
	economytest.RequireEqual(t, "item state", formatItemState(amounts[index]), expected)
}

func TestUpdateKeepsTheSerialAndIsInTheLedger(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 1000), w.AddPlayer(0, 1000)
	serial := w.RequireWrite("ok", ana, mintSword, "").Reference
	result := w.RequireWrite("ok", ana, "%s", formatUpdate(serial, "expected_item_version: 0 properties {key: 'fire' value: -3}"))
	economytest.RequireEqual(t, "item_version", result.GetItemVersion(), 1)
	w.RequireWrite("ok", ana, "%s", formatUpdate(serial, "attributes: '' removed_properties: ['level', 'absent']"))
	w.MintAsset(kai, "gold", 1) // Reading its ledger skips the updates in the same page.
	w.RestartLeaders()
	w.RequireAssets(ana, "gold=980 sword=1")
	requireItemState(t, w.GetPlayer(ana).GetAvailable(), serial, `"" map[fire:-3] soulbound=false version=2`)

	var updates []string
	for _, entry := range w.SendQuery("list_ledger_entries {player: %q}", ana).GetLedgerEntryPage().GetEntries() {
		if entry.GetKind() == "updated" {
			updates = append(updates, fmt.Sprintf("%s %d %s from %q", entry.GetReason(), entry.GetQuantity(), formatItemState(entry.GetItem()), entry.GetMintedItem().GetAttributes()))
		}
	}
	economytest.RequireEqual(t, "updates", strings.Join(updates, "; "),
		`enchant 0 "" map[fire:-3] soulbound=false version=2 from ""; enchant 0 "plain" map[fire:-3 level:5] soulbound=false version=1 from "plain"`)
	economytest.RequireEqual(t, "entry count", len(w.SendQuery("list_ledger_entries {player: %q}", kai).GetLedgerEntryPage().GetEntries()), 2)
}

func TestRejectedUpdateChangesNothing(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 15), w.AddPlayer(0, 1000)
	first, second := w.RequireWrite("ok", ana, mintSword, "").Reference, w.RequireWrite("ok", ana, mintSword, "").Reference
	var manyProperties string
	for index := range 32 {
		manyProperties += fmt.Sprintf("properties {key: 'p%d' value: 1} ", index)
	}
	const binding = "soulbound: true"
	withSecond := func(fields string) string {
		return formatUpdate(first, fmt.Sprintf("%s} update {serial: %d %s", binding, second, fields))
	}
	w.RequireWrite("item_version_mismatch", ana, "%s", withSecond("expected_item_version: 1 "+binding))
	w.RequireWrite("too_many_properties", ana, "%s", withSecond(manyProperties))
	w.RequireWrite("insufficient_funds", ana, "%s", formatUpdate(first, binding+"} sink {asset: 'gold' quantity: 10"))
	w.RequireWrite("balance_limit", ana, "%s", formatUpdate(first, binding+"} mint {asset: 'gold' quantity: 1000000"))
	w.RequireWrite("insufficient_items", kai, "%s", formatUpdate(first, binding))
	w.RequireWrite("player_not_found", "east:7", "exchange {reason: 'enchant' update {serial: %d %s}}", first, binding)
	w.RequireWrite("ok", ana, "open_trade {counterparty: %q duration_ms: 60000 amounts {asset: 'sword' serial: %d}}", kai, second)
	w.RequireWrite("insufficient_items", ana, "%s", withSecond(binding))
	w.BroadcastWrite("set_switch {feature: FEATURE_MINT_REASON reason: 'enchant'}")
	w.RequireWrite("feature_disabled", ana, "%s", formatUpdate(first, binding))
	w.RequireAssets(ana, "gold=15 sword=1(plain)")
	requireItemState(t, w.GetPlayer(ana).GetAvailable(), first, `"plain" map[level:5] soulbound=false version=0`)
}

func TestUpdatedItemsShareAVersionAboveEachOfTheirs(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 1000)
	first, second := w.MintAsset(ana, "sword", 1), w.MintAsset(ana, "sword", 1)
	w.RequireWrite("ok", ana, "%s", formatUpdate(second, "attributes: 'worn'"))
	key, repair := w.NewKey(), "exchange {reason: 'repair' update {serial: %d attributes: 'new'} update {serial: %d attributes: 'new'}}"
	result := w.RequireKeyedWrite("ok", ana, key, repair, first, second)
	economytest.RequireEqual(t, "retry in another order", w.RequireKeyedWrite("ok", ana, key, repair, second, first), result)
	w.RequireKeyedWrite("key_conflict", ana, key, "exchange {reason: 'repair' update {serial: %d attributes: 'new'}}", first)
	for _, serial := range []uint64{first, second} {
		requireItemState(t, w.GetPlayer(ana).GetAvailable(), serial, `"new" map[] soulbound=false version=2`)
	}
}

func TestItemBindingHoldsOnEveryPath(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		serial := w.RequireWrite("ok", ana, mintSword, "soulbound: true").Reference
		item := fmt.Sprintf("{asset: 'sword' serial: %d}", serial)
		tradeID := w.RequireWrite("ok", kai, "open_trade {counterparty: %q duration_ms: 60000}", ana).Reference
		w.RequireWrite("ok", ana, "offer_trade {trade_id: %d amounts {asset: 'gold' quantity: 5}}", tradeID)
		for _, text := range []string{
			fmt.Sprintf("transfer {recipient: %q amounts %s}", kai, item),
			fmt.Sprintf("open_trade {counterparty: %q duration_ms: 60000 amounts %s}", kai, item),
			fmt.Sprintf("offer_trade {trade_id: %d amounts {asset: 'gold' quantity: 5} amounts %s}", tradeID, item),
			fmt.Sprintf("create_listing {item %s currency: 'gold' unit_price: 5 duration_ms: 60000}", item),
			fmt.Sprintf("create_listing {item %s currency: 'gold' auction {starting_bid: 5} duration_ms: 60000}", item),
		} {
			result := w.RequireWrite("not_tradable", ana, "%s", text)
			economytest.RequireEqual(t, "serial", result.GetRejectedSerial(), serial)
		}
		w.RequireWrite("ok", ana, "%s", formatUpdate(serial, "soulbound: false"))
		w.RequireWrite("ok", ana, "transfer {recipient: %q amounts %s}", kai, item)
		w.RequireWrite("ok", kai, "%s", formatUpdate(serial, "expected_item_version: 1 soulbound: true"))
		w.RequireWrite("not_tradable", kai, "transfer {recipient: %q amounts %s}", ana, item)
		w.RequireWrite("ok", kai, "sink {reason: 'salvage' amounts %s}", item)
	})
}

func TestUpdatedStateTravelsWithTheItem(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		const expected = `"worn" map[durability:20 level:5] soulbound=false version=1`
		serial := w.RequireWrite("ok", ana, mintSword, "").Reference
		w.RequireWrite("ok", ana, "%s", formatUpdate(serial, "attributes: 'worn' properties {key: 'durability' value: 20}"))
		item := fmt.Sprintf("{asset: 'sword' serial: %d attributes: 'ignored' soulbound: true}", serial)
		const listingFormat = "create_listing {item %s currency: 'gold' unit_price: 5 duration_ms: 60000}"
		w.RequireWrite("ok", ana, economytest.CancelFormat, w.RequireWrite("ok", ana, listingFormat, item).Reference)
		listingID := w.RequireWrite("ok", ana, listingFormat, item).Reference
		economytest.RequireEqual(t, "open listing", formatItemState(w.GetListing(listingID).GetItem()), expected)
		w.RequireWrite("ok", kai, economytest.BuyFormat, listingID, 1, 5)
		economytest.RequireEqual(t, "sold listing", formatItemState(w.GetListing(listingID).GetItem()), expected)

		w.MintAsset(ana, "sword", 4) // The inventory is full.
		tradeID := w.RequireWrite("ok", ana, "open_trade {counterparty: %q duration_ms: 60000}", kai).Reference
		w.RequireWrite("ok", kai, "offer_trade {trade_id: %d amounts %s}", tradeID, item)
		w.RestartLeaders()
		requireItemState(t, w.SendQuery("get_trade {trade_id: %d}", tradeID).GetTrade().GetSides()[1].GetAmounts(), serial, expected)
		for _, party := range []string{ana, kai} {
			w.RequireWrite("ok", party, economytest.ConfirmFormat, tradeID, 2)
		}
		requireItemState(t, w.GetPlayer(ana).GetClaimable(), serial, expected)
		w.RequireWrite("insufficient_items", ana, "%s", formatUpdate(serial, "soulbound: true"))
		w.RequireWrite("ok", ana, "sink {reason: 'salvage' amounts {asset: 'sword' serial: %d}}", w.GetPlayer(ana).GetAvailable()[1].GetSerial())
		w.RequireWrite("ok", ana, "claim_deliveries {}")
		w.RequireWrite("ok", ana, "transfer {recipient: %q amounts %s}", kai, item)
		requireItemState(t, w.GetPlayer(kai).GetAvailable(), serial, expected)
	})
}

func TestRestoredItemReusesNoVersion(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana := w.AddPlayer(0, 1000)
	serial := w.RequireWrite("ok", ana, mintSword, "").Reference
	w.RequireWrite("ok", ana, "%s", formatUpdate(serial, "soulbound: true"))
	restore := w.BackUp()
	w.RequireWrite("ok", ana, "%s", formatUpdate(serial, "attributes: 'lost'"))
	restore()
	requireItemState(t, w.GetPlayer(ana).GetAvailable(), serial, `"plain" map[level:5] soulbound=true version=1`)
	w.RequireWrite("ok", ana, "%s", formatUpdate(serial, "expected_item_version: 1 attributes: 'new'"))
	w.RequireWrite("item_version_mismatch", ana, "%s", formatUpdate(serial, "expected_item_version: 2 attributes: 'stale'"))
}

func TestItemStateNeedsVersion4(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	ana := w.AddPlayer(0, 1000)
	serial := w.MintAsset(ana, "sword", 1)
	for _, text := range []string{fmt.Sprintf(mintSword, ""), formatUpdate(serial, "attributes: 'worn'")} {
		request, _ := w.TranslateWrite(ana, w.NewKey(), text)
		economytest.RequireEqual(t, "minimum version", request.GetMinVersion(), format.Version4)
	}
	w.FinalizeVersion(format.Version4)
	w.RequireWrite("ok", ana, "%s", formatUpdate(serial, "expected_item_version: 0 attributes: 'worn'"))
}

func TestInvalidItemStateNamesItsField(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	cases := map[string]string{
		formatUpdate(0, "soulbound: true"): "exchange.update[0].serial is required",
		formatUpdate(5, ""):                "exchange.update[0].serial=5 has no change",
		formatUpdate(5, "soulbound: true} update {serial: 5 soulbound: true"):   "exchange.update[1].serial=5 is in an earlier update too",
		formatUpdate(5, "soulbound: true} sink {asset: 'sword' serial: 5"):      "exchange.update[0].serial=5 is in sink too",
		formatUpdate(5, "properties {key: 'max hp'}"):                           `exchange.update[0].properties has the name "max hp"`,
		formatUpdate(5, "properties {key: 'hp'} removed_properties: 'hp'"):      `exchange.update[0].removed_properties has the name "hp", which properties sets`,
		formatUpdate(5, "attributes: '"+strings.Repeat("x", 1025)+"'"):          "has 1025 bytes; the limit is 1024",
		"exchange {reason: 'repair' " + strings.Repeat("update {} ", 65) + "}":  "exchange.update has 65 elements; the limit is 64",
		fmt.Sprintf(mintSword, "item_version: 3"):                               "mint.amounts[0].item_version=3 is set",
		"mint {reason: 'loot' amounts {asset: 'ore' quantity: 1 soulbound: 1}}": `mint.amounts[0].soulbound=true is set, but "ore" is not a unique item type`,
	}
	for _, text := range slices.Sorted(maps.Keys(cases)) {
		if _, failure := w.TranslateWrite("east:1", w.NewKey(), text); failure == nil || !strings.Contains(failure.Message, cases[text]) {
			t.Errorf("%.100s fails with %v, expected %q", text, failure, cases[text])
		}
	}
}
