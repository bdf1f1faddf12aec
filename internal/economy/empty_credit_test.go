package economy_test

import (
	"fmt"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// requireLedgerEntries compares the entries of player that have kind with summaries such as "gold=5 balance=9 counterparty=east:1 reference=1".
func requireLedgerEntries(w *economytest.World, player string, kind ledger.Kind, expected ...string) {
	w.T.Helper()
	id, err := w.Layout.ParsePlayer(player)
	economytest.RequireNoError(w.T, err)
	shard := w.ByID[w.Layout.GetShardMap().GetPlayerShard(id)]
	var summaries []string
	economytest.RequireNoError(w.T, shard.Leader.State.Ledger().VisitOpenPage(func(entry *ledger.Entry) {
		if built := protocol.BuildLedgerEntry(entry, shard.ID, w.Layout, shard.Leader.State.GetCatalog()); built.GetPlayer() == player && entry.Kind == kind {
			summaries = append(summaries, fmt.Sprintf("%s=%d balance=%d counterparty=%s reference=%d",
				built.GetAsset(), built.GetQuantity(), built.GetBalance(), built.GetCounterparty(), built.GetReferenceId()))
		}
	}))
	economytest.RequireEqual(w.T, kind.String()+" entries of "+player, fmt.Sprint(summaries), fmt.Sprint(expected))
}

func TestSaleWhoseFeeEqualsItsPriceHasSoldEntry(t *testing.T) {
	t.Parallel()
	for name, sale := range map[string]struct{ terms, request string }{
		"fixed_price": {"unit_price: 1", "buy {listing_id: %d quantity: 1 currency: 'gold' max_unit_price: 1}"},
		"auction":     {"auction {starting_bid: 1 buyout_price: 1}", "bid {listing_id: %d currency: 'gold' amount: 1}"},
	} {
		t.Run(name, func(t *testing.T) {
			economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, seller, buyer string) {
				id := w.ListOre(seller, 1, sale.terms)
				w.RequireWrite("ok", buyer, sale.request, id)
				requireLedgerEntries(w, seller, ledger.KindSold, fmt.Sprintf("gold=0 balance=1000 counterparty=%s reference=%d", buyer, id))
				w.RequireAssets(seller, "gold=1000")
			})
		})
	}
}

func TestPartyWhoGetsNothingHasTradedEntry(t *testing.T) {
	t.Parallel()
	for offer, expectedGoods := range map[string]string{"amounts {asset: 'gold' quantity: 5}": "gold=5 balance=1005", "": "=0 balance=0"} {
		t.Run(expectedGoods, func(t *testing.T) {
			economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, giver, recipient string) {
				id := w.RequireWrite("ok", giver, "open_trade {counterparty: %q duration_ms: 60000 %s}", recipient, offer).Reference
				w.RequireWrite("ok", giver, economytest.ConfirmFormat, id, 1)
				w.RequireWrite("ok", recipient, economytest.ConfirmFormat, id, 1)
				reference := fmt.Sprint(" reference=", id)
				requireLedgerEntries(w, giver, ledger.KindTraded, "=0 balance=0 counterparty="+recipient+reference)
				requireLedgerEntries(w, recipient, ledger.KindTraded, expectedGoods+" counterparty="+giver+reference)
			})
		})
	}
}
