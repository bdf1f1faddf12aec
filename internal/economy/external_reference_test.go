package economy_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// requireReferences compares the ledger entries of player that have an external reference, oldest first.
func requireReferences(w *economytest.World, player, expected string) {
	w.T.Helper()
	var described []string
	for _, entry := range slices.Backward(w.SendQuery("list_ledger_entries {player: %q}", player).GetLedgerEntryPage().GetEntries()) {
		if entry.GetExternalReference() != "" {
			described = append(described, entry.GetKind()+":"+entry.GetExternalReference())
		}
	}
	economytest.RequireEqual(w.T, "references of "+player, strings.Join(described, " "), expected)
}

func TestExternalReferenceIsOnBothSidesOfATransfer(t *testing.T) {
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		key := w.NewKey()
		w.RequireKeyedWrite("ok", ana, key, "external_reference: 'gift' "+economytest.TransferFormat, kai, 5)
		w.RequireKeyedWrite("key_conflict", ana, key, "external_reference: 'other' "+economytest.TransferFormat, kai, 5)
		w.RequireWrite("ok", ana, economytest.TransferFormat, kai, 5)
		w.RequireWrite("ok", ana, "external_reference: 'lost' "+economytest.TransferFormat, "west:1", 5)
		requireReferences(w, ana, "sent:gift sent:lost returned:lost")
		requireReferences(w, kai, "received:gift")
	})
}

func TestExternalReferenceIsOnBothSidesOfASale(t *testing.T) {
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		const listingFormat = "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 1000 %s}"
		w.MintAsset(ana, "ore", 2)
		w.RequireWrite("ok", kai, "external_reference: 'buy' "+economytest.BuyFormat, w.RequireWrite("ok", ana, listingFormat, "unit_price: 20").Reference, 1, 20)
		auction, rival := w.RequireWrite("ok", ana, listingFormat, "auction {starting_bid: 20}").Reference, w.AddPlayer(economytest.SouthShard, 100)
		w.RequireWrite("ok", rival, "external_reference: 'low' "+economytest.BidFormat, auction, 20)
		w.RequireWrite("ok", kai, "external_reference: 'high' "+economytest.BidFormat, auction, 30)
		w.RequireReload()
		w.AdvanceTime(2 * time.Second)
		requireReferences(w, ana, "sold:buy sink:buy")
		requireReferences(w, rival, "held:low outbid:low")
		requireReferences(w, kai, "held:buy bought:buy held:high won:high")
	})
}

func TestExternalReferenceIsNotOnAnExpiryThatItsWriteUncovers(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	const orderFormat = "create_order {side: ORDER_SIDE_%s asset: 'ore' currency: 'gold' quantity: 1 limit_unit_price: 20 duration_ms: 60000}"
	frozen, seller, buyer := w.AddPlayer(0, 1), w.AddPlayer(1, 1), w.AddPlayer(economytest.SouthShard, 100)
	for _, player := range []string{frozen, seller} {
		w.MintAsset(player, "ore", 1)
		w.RequireWrite("ok", player, orderFormat, "SELL")
	}
	w.SetFrozen(frozen, true)
	w.RequireWrite("ok", buyer, "external_reference: 'buy' "+orderFormat, "BUY")
	w.RequireAssets(frozen, "gold=1 ore=1")
	requireReferences(w, frozen, "")
	requireReferences(w, seller, "filled:buy sink:buy")
	requireReferences(w, buyer, "held:buy filled:buy")
}
