package economy_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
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
	w := newCheckedWorld(t)
	giver, recipient := w.tradeOreInTransit("")
	w.requireAssets(giver, "gold=1000 ore=5")
	w.requireAssets(recipient, "gold=1000")
}

func TestPaidOfferThatIsBoundInTransitIsNotDelivered(t *testing.T) {
	w := newCheckedWorld(t)
	giver, recipient := w.tradeOreInTransit("amounts {asset: 'gold' quantity: 100}")
	quantity := w.readOwnership(recipient, "ore").total
	requireEqual(t, "the giver is paid", w.readOwnership(giver, "gold").total > 1000, quantity > 0)
	var failure error
	if quantity > 0 {
		failure = fmt.Errorf("the recipient has %d ore, which became soulbound in transit", quantity)
	}
	expectedfailure.Require(t, "economy-4", failure)
}
