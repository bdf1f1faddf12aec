package trade_test

import (
	"fmt"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestNewOfferCountsThePreviousOne(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, ana, kai string) {
		id := w.OpenSwordTrade(ana, kai)
		sword := fmt.Sprintf("{asset: 'sword' serial: %d}", w.GetPlayer(ana).GetEscrow()[0].GetAmounts()[0].GetSerial())
		const format = "offer_trade {trade_id: %d amounts [%s, %s]}"
		w.MintAsset(ana, "ore", 5)
		w.RequireWrite("insufficient_items", ana, format, id, sword, sword)
		w.RequireWrite("ok", ana, format, id, sword, economytest.FiveOre)
		w.RestartLeaders()
		w.RequireEscrow(ana, "trade:sword=1(keen) trade:ore=5")
		w.RequireWrite("ok", ana, format, id, "{asset: 'ore' quantity: 2}", sword)
		w.RequireAssets(ana, "gold=1000 ore=3")
		w.RequireWrite("insufficient_funds", kai, economytest.OfferFormat, id, 1001)
		version := w.RequireWrite("ok", kai, economytest.OfferFormat, id, 1000).Reference
		w.RequireWrite("ok", ana, economytest.ConfirmFormat, id, version)
		w.RequireWrite("ok", kai, economytest.ConfirmFormat, id, version)
		w.RequireAssets(ana, "gold=2000 ore=3")
		w.RequireAssets(kai, "ore=2 sword=1(keen)")
		w.RequireEscrow(ana, "")
		w.RequireEscrow(kai, "")
	})
}

func TestOfferThatCountsOnAReplacedOneIsRejected(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
	id := w.OpenSwordTrade(ana, kai)
	w.IsolateRegion(1, false)
	keys := []command.KeyID{w.QueueWrite(kai, w.NewKey(), economytest.OfferFormat, id, 1), w.QueueWrite(kai, w.NewKey(), economytest.OfferFormat, id, 900)}
	w.RunUntilIdle()
	w.RestartLeaders()
	w.RequireEscrow(kai, "trade:gold=300 in_transit:gold=1 in_transit:gold=600")
	w.HealNetwork()
	economytest.RequireEqual(t, "codes", w.CountCodes(keys), "escrow_changed:1 ok:1")
	w.RequireEscrow(kai, "trade:gold=1")
	w.RequireAssets(kai, "gold=999")
}
