package trade_test

import (
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// bindOreInTransit lets commit send ore from a shard of east that does not broadcast, and makes ore soulbound before it arrives in west.
func bindOreInTransit(w *economytest.World, commit func()) {
	w.DelayLinks(0, 1)
	commit()
	w.SetDelay(0)
	w.BroadcastWrite(economytest.UpdateCatalogFormat, strings.Replace(economytest.CatalogTOML, `name = "ore",`, `name = "ore", soulbound = true,`, 1))
	w.EndDelays()
}

// tradeOreInTransit returns the parties of a trade of 5 ore, which is bound in transit, for payment.
func tradeOreInTransit(w *economytest.World, payment string) (giver, recipient string) {
	giver, recipient = w.AddPlayer(1, 1000), w.AddPlayer(economytest.WestShard, 1000)
	w.MintAsset(giver, "ore", 5)
	id := w.RequireWrite("ok", giver, economytest.OpenTradeFormat, recipient, "amounts "+economytest.FiveOre).Reference
	w.RequireWrite("ok", recipient, "offer_trade {trade_id: %d %s}", id, payment)
	w.RequireWrite("ok", recipient, economytest.ConfirmFormat, id, 2)
	bindOreInTransit(w, func() { w.RequireWrite("ok", giver, economytest.ConfirmFormat, id, 2) })
	w.CheckVisibility(giver, recipient)
	return giver, recipient
}

func TestUnpaidOfferThatIsBoundInTransitReturns(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	giver, recipient := tradeOreInTransit(w, "")
	w.RequireAssets(giver, "gold=1000 ore=5")
	w.RequireAssets(recipient, "gold=1000")
}

// Ownership passes at the commit. The giver may have spent the payment, so a return would create or destroy value.
func TestPaidOfferThatIsBoundInTransitArrivesOnceAndIsBound(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	giver, recipient := tradeOreInTransit(w, "amounts {asset: 'gold' quantity: 100}")
	w.RequireAssets(giver, "gold=1100")
	w.RequireAssets(recipient, "gold=900 ore=5")
	w.RequireWrite("not_tradable", recipient, "transfer {recipient: %q amounts %s}", giver, economytest.FiveOre)
}
