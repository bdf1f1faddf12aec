package trade_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestOfferChangeClearsConfirmation(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		id := w.OpenSwordTrade(ana, kai)
		w.RequireWrite("not_trade_party", w.AddPlayer(economytest.WestShard, 500), economytest.OfferFormat, id, 500)
		w.RequireWrite("trade_not_found", kai, economytest.OfferFormat, id+1, 500)
		w.RequireWrite("ok", ana, economytest.ConfirmFormat, id, 2)
		economytest.RequireEqual(t, "offer version", w.RequireWrite("ok", kai, economytest.OfferFormat, id, 3).Reference, 3)
		w.RequireWrite("ok", kai, economytest.ConfirmFormat, id, 3)
		w.RequireWrite("offer_changed", ana, economytest.ConfirmFormat, id, 2)
		w.RestartLeaders()
		w.RequireTradeState(id, "open")
		w.RequireAssets(kai, "gold=997")
		w.RequireWrite("ok", ana, economytest.ConfirmFormat, id, 3)
		w.RequireWrite("trade_closed", kai, "cancel_trade {trade_id: %d}", id)
		w.RequireAssets(ana, "gold=1003")
		w.RequireAssets(kai, "gold=997 sword=1(keen)")
		w.RestartLeaders()
		w.RequireTradeState(id, "committed")
	})
}

func TestCancelledTradeReturnsBothOffers(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, ana, kai string) {
		id := w.OpenSwordTrade(ana, kai)
		w.RequireWrite("ok", kai, "cancel_trade {trade_id: %d}", id)
		w.RequireTradeState(id, "cancelled")
		w.RequireAssets(ana, "gold=1000 sword=1(keen)")
		w.RequireAssets(kai, "gold=1000")
	})
}

func TestPartitionDuringTrade(t *testing.T) {
	t.Parallel()
	for outage, expected := range map[time.Duration]struct{ code, state, assets string }{
		time.Second: {"ok", "committed", "gold=700 sword=1(keen)"},
		time.Hour:   {"trade_closed", "expired", "gold=1000"},
	} {
		t.Run(expected.state, func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			ana, kai := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
			id := w.OpenSwordTrade(ana, kai)
			w.RequireWrite("ok", ana, economytest.ConfirmFormat, id, 2)
			w.IsolateRegion(1, false)
			key := w.QueueWrite(kai, w.NewKey(), economytest.ConfirmFormat, id, 2)
			w.RunUntilIdle()
			w.IsolateRegion(1, true)
			w.RequireWrite("region_unreachable", kai, "cancel_trade {trade_id: %d}", id)
			w.AdvanceTime(outage)
			w.RequireCode(key, "pending")
			w.RequireAssets(kai, "gold=700")
			w.HealNetwork()
			w.RequireCode(key, expected.code)
			w.RequireTradeState(id, expected.state)
			w.RequireAssets(kai, expected.assets)
		})
	}
}
