package economy_test

import (
	"fmt"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// requireLedgerEntries compares the entries of player that have kind with summaries such as "gold=5 balance=9 counterparty=east:1 reference=1".
func (w *world) requireLedgerEntries(player string, kind ledger.Kind, expected ...string) {
	w.t.Helper()
	id, err := w.layout.ParsePlayer(player)
	requireNoError(w.t, err)
	shard := w.byID[w.layout.GetShardMap().GetPlayerShard(id)]
	var summaries []string
	requireNoError(w.t, shard.leader.state.Ledger().VisitOpenPage(func(entry *ledger.Entry) {
		if built := protocol.BuildLedgerEntry(entry, shard.id, w.layout, shard.leader.state.GetCatalog()); built.GetPlayer() == player && entry.Kind == kind {
			summaries = append(summaries, fmt.Sprintf("%s=%d balance=%d counterparty=%s reference=%d",
				built.GetAsset(), built.GetQuantity(), built.GetBalance(), built.GetCounterparty(), built.GetReferenceId()))
		}
	}))
	requireEqual(w.t, kind.String()+" entries of "+player, fmt.Sprint(summaries), fmt.Sprint(expected))
}

func TestSaleWhoseFeeEqualsItsPriceHasSoldEntry(t *testing.T) {
	t.Parallel()
	for name, sale := range map[string]struct{ terms, request string }{
		"fixed_price": {"unit_price: 1", "buy {listing_id: %d quantity: 1 currency: 'gold' max_unit_price: 1}"},
		"auction":     {"auction {starting_bid: 1 buyout_price: 1}", "bid {listing_id: %d currency: 'gold' amount: 1}"},
	} {
		t.Run(name, func(t *testing.T) {
			runPlacements(t, func(_ *testing.T, w *world, seller, buyer string) {
				id := w.listOre(seller, 1, sale.terms)
				w.requireWrite("ok", buyer, sale.request, id)
				w.requireLedgerEntries(seller, ledger.KindSold, fmt.Sprintf("gold=0 balance=1000 counterparty=%s reference=%d", buyer, id))
				w.requireAssets(seller, "gold=1000")
			})
		})
	}
}

func TestPartyWhoGetsNothingHasTradedEntry(t *testing.T) {
	t.Parallel()
	for offer, expectedGoods := range map[string]string{"amounts {asset: 'gold' quantity: 5}": "gold=5 balance=1005", "": "=0 balance=0"} {
		t.Run(expectedGoods, func(t *testing.T) {
			runPlacements(t, func(_ *testing.T, w *world, giver, recipient string) {
				id := w.requireWrite("ok", giver, "open_trade {counterparty: %q duration_ms: 60000 %s}", recipient, offer).Reference
				w.requireWrite("ok", giver, confirmFormat, id, 1)
				w.requireWrite("ok", recipient, confirmFormat, id, 1)
				reference := fmt.Sprint(" reference=", id)
				w.requireLedgerEntries(giver, ledger.KindTraded, "=0 balance=0 counterparty="+recipient+reference)
				w.requireLedgerEntries(recipient, ledger.KindTraded, expectedGoods+" counterparty="+giver+reference)
			})
		})
	}
}
