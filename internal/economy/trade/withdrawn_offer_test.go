package trade_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestWithdrawnOfferStaysVisibleIfUnpaidOfferOvertakesItsRefund(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	giver, recipient := w.AddPlayer(1, 1000), w.AddPlayer(economytest.WestShard, 1000)
	w.MintAsset(giver, "ore", 5)
	id := w.RequireWrite("ok", giver, economytest.OpenTradeFormat, recipient, "amounts "+economytest.FiveOre).Reference
	w.RequireWrite("ok", recipient, "offer_trade {trade_id: %d amounts {asset: 'gold' quantity: 100}}", id)
	w.DelayLinks(0, 1)
	w.RequireWrite("pending", recipient, "offer_trade {trade_id: %d}", id)
	w.RequireWrite("pending", recipient, economytest.ConfirmFormat, id, 3)
	w.SetDelay(0)
	w.RequireWrite("ok", giver, economytest.ConfirmFormat, id, 3)
	w.RequireAssets(recipient, "gold=900 ore=5")
	economytest.RequireEqual(t, "gold in get_player before the refund", w.ReadOwnership(recipient, "gold").Total, 1000)
	w.EndDelays()
	w.RequireAssets(recipient, "gold=1000 ore=5")
	w.RequireEscrow(recipient, "")
}
