package market_test

import (
	"errors"
	"testing"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestPaidGoodsThatAreBoundInTransitDoNotArrive(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	buyer, id := w.AddPlayer(0, 1000), w.ListOre(w.AddPlayer(economytest.SouthShard, 1000), 1, "unit_price: 10")
	w.DelayLinks(economytest.SouthShard.Region(), 0)
	w.RequireWrite("pending", buyer, economytest.BuyFormat, id, 1, 10)
	w.RequireWrite("pending", economytest.Operator, "update_catalog {catalog_toml: %q}", economytest.FormatCatalogWithAsset("ore", "soulbound = true"))
	w.EndDelays()
	var failure error
	if w.ReadOwnership(buyer, "ore").Total > 0 {
		failure = errors.New("the buyer has received ore after its shard had bound it")
	}
	expectedfailure.Require(t, "U26", failure)
}
