package economy_test

import "testing"

func TestWithdrawnOfferStaysVisibleIfUnpaidOfferOvertakesItsRefund(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	giver, recipient := w.addPlayer(1, 1000), w.addPlayer(westShard, 1000)
	w.mintAsset(giver, "ore", 5)
	id := w.requireWrite("ok", giver, openTradeFormat, recipient, "amounts "+fiveOre).Reference
	w.requireWrite("ok", recipient, "offer_trade {trade_id: %d amounts {asset: 'gold' quantity: 100}}", id)
	w.delayLinks(0, 1)
	w.requireWrite("pending", recipient, "offer_trade {trade_id: %d}", id)
	w.requireWrite("pending", recipient, confirmFormat, id, 3)
	w.setDelay(0)
	w.requireWrite("ok", giver, confirmFormat, id, 3)
	w.requireAssets(recipient, "gold=900 ore=5")
	requireEqual(t, "gold in get_player before the refund", w.readOwnership(recipient, "gold").total, 1000)
	w.endDelays()
	w.requireAssets(recipient, "gold=1000 ore=5")
	w.requireEscrow(recipient, "")
}
