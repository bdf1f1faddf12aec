package economy_test

import (
	"testing"
	"time"
)

const (
	offerFormat   = "offer_trade {trade_id: %d amounts {asset: 'gold' quantity: %d}}"
	confirmFormat = "confirm_trade {trade_id: %d offer_version: %d}"
)

// openSwordTrade has opener offer a new sword, and counterparty 300 gold. The offer version is then 2.
func (w *world) openSwordTrade(opener, counterparty string) uint64 {
	serial := w.requireWrite("ok", opener, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1 attributes: 'keen'}}").Reference
	id := w.requireWrite("ok", opener, "open_trade {counterparty: %q duration_ms: 60000 amounts {asset: 'sword' quantity: 1 serial: %d}}",
		counterparty, serial).Reference
	w.requireWrite("ok", counterparty, offerFormat, id, 300)
	return id
}

func (w *world) requireTradeState(id uint64, expected string) {
	w.t.Helper()
	requireEqual(w.t, "trade state", w.sendQuery("get_trade {trade_id: %d}", id).GetTrade().GetState(), expected)
}

func TestOfferChangeClearsConfirmation(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, ana, kai string) {
		id := w.openSwordTrade(ana, kai)
		w.requireWrite("not_trade_party", w.addPlayer(westShard, 500), offerFormat, id, 500)
		w.requireWrite("trade_not_found", kai, offerFormat, id+1, 500)
		w.requireWrite("ok", ana, confirmFormat, id, 2)
		requireEqual(t, "offer version", w.requireWrite("ok", kai, offerFormat, id, 3).Reference, 3)
		w.requireWrite("ok", kai, confirmFormat, id, 3)
		w.requireWrite("offer_changed", ana, confirmFormat, id, 2)
		w.restartLeaders()
		w.requireTradeState(id, "open")
		w.requireAssets(kai, "gold=997")
		w.requireWrite("ok", ana, confirmFormat, id, 3)
		w.requireWrite("trade_closed", kai, "cancel_trade {trade_id: %d}", id)
		w.requireAssets(ana, "gold=1003")
		w.requireAssets(kai, "gold=997 sword=1(keen)")
		w.restartLeaders()
		w.requireTradeState(id, "committed")
	})
}

func TestCancelledTradeReturnsBothOffers(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, ana, kai string) {
		id := w.openSwordTrade(ana, kai)
		w.requireWrite("ok", kai, "cancel_trade {trade_id: %d}", id)
		w.requireTradeState(id, "cancelled")
		w.requireAssets(ana, "gold=1000 sword=1(keen)")
		w.requireAssets(kai, "gold=1000")
	})
}

func TestPartitionDuringTrade(t *testing.T) {
	t.Parallel()
	for outage, expected := range map[time.Duration]struct{ code, state, assets string }{
		time.Second: {"ok", "committed", "gold=700 sword=1(keen)"},
		time.Hour:   {"trade_closed", "expired", "gold=1000"},
	} {
		t.Run(expected.state, func(t *testing.T) {
			w := newCheckedWorld(t)
			ana, kai := w.addPlayer(0, 1000), w.addPlayer(westShard, 1000)
			id := w.openSwordTrade(ana, kai)
			w.requireWrite("ok", ana, confirmFormat, id, 2)
			w.isolateRegion(1, false)
			key := w.queueWrite(kai, w.newKey(), confirmFormat, id, 2)
			w.runUntilIdle()
			w.isolateRegion(1, true)
			w.requireWrite("region_unreachable", kai, "cancel_trade {trade_id: %d}", id)
			w.advanceTime(outage)
			w.requireCode(key, "pending")
			w.requireAssets(kai, "gold=700")
			w.healNetwork()
			w.requireCode(key, expected.code)
			w.requireTradeState(id, expected.state)
			w.requireAssets(kai, expected.assets)
		})
	}
}
