package economy_test

import (
	"strings"
	"testing"
)

// bindOreInTransit lets commit send ore from a shard of east that does not broadcast, and makes ore soulbound before it arrives in west.
func (w *world) bindOreInTransit(commit func()) {
	w.delayLinks(0, 1)
	commit()
	w.setDelay(0)
	w.broadcastWrite(updateCatalogFormat, strings.Replace(testCatalog, `name = "ore",`, `name = "ore", soulbound = true,`, 1))
	w.endDelays()
}

// tradeOreInTransit returns the parties of a trade of 5 ore, which is bound in transit, for payment.
func (w *world) tradeOreInTransit(payment string) (giver, recipient string) {
	giver, recipient = w.addPlayer(1, 1000), w.addPlayer(westShard, 1000)
	w.mintAsset(giver, "ore", 5)
	id := w.requireWrite("ok", giver, openTradeFormat, recipient, "amounts "+fiveOre).Reference
	w.requireWrite("ok", recipient, "offer_trade {trade_id: %d %s}", id, payment)
	w.requireWrite("ok", recipient, confirmFormat, id, 2)
	w.bindOreInTransit(func() { w.requireWrite("ok", giver, confirmFormat, id, 2) })
	w.checkVisibility(giver, recipient)
	return giver, recipient
}

func TestUnpaidOfferThatIsBoundInTransitReturns(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	giver, recipient := w.tradeOreInTransit("")
	w.requireAssets(giver, "gold=1000 ore=5")
	w.requireAssets(recipient, "gold=1000")
}

// Ownership passes at the commit. The giver may have spent the payment, so a return would create or destroy value.
func TestPaidOfferThatIsBoundInTransitArrivesOnceAndIsBound(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	giver, recipient := w.tradeOreInTransit("amounts {asset: 'gold' quantity: 100}")
	w.requireAssets(giver, "gold=1100")
	w.requireAssets(recipient, "gold=900 ore=5")
	w.requireWrite("not_tradable", recipient, "transfer {recipient: %q amounts %s}", giver, fiveOre)
}
