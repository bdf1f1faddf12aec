package settings_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestCatalogUpdateKeepsListingTerms(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, buyer, seller string) {
		oldID := w.ListOre(seller, 1, "unit_price: 80")
		w.RequireWrite("invalid_catalog", economytest.Operator, "update_catalog {catalog_toml: %q}", strings.Replace(economytest.CatalogTOML, `"ore"`, `"tin"`, 1))
		updated := strings.NewReplacer("= 500", "= 5000", "assets = [", `assets = [{ id = 13, name = "silk", kind = "stackable" },`).Replace(economytest.CatalogTOML)
		w.RequireWrite("ok", economytest.Operator, "update_catalog {catalog_toml: %q}", updated)
		w.RestartLeaders()
		w.MintAsset(seller, "silk", 1)
		w.RequireWrite("ok", buyer, economytest.BuyFormat, oldID, 1, 80)
		w.RequireWrite("ok", buyer, economytest.BuyFormat, w.ListOre(seller, 1, "unit_price: 80"), 1, 80)
		w.RequireAssets(seller, "gold=1116 silk=1")
	})
}

func TestTransferOvertakesCatalogUpdate(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version2)
	ana, kai := w.AddPlayer(1, 0), w.AddPlayer(economytest.WestShard, 0)
	w.GetDelay = func(source, destination topology.ShardID) time.Duration {
		if source == w.Layout.GetShardMap().GetPlayerShard(topology.PlayerID{}) && destination == economytest.WestShard {
			return time.Second
		}
		return 0
	}
	updated := strings.Replace(economytest.CatalogTOML, "assets = [", `assets = [{ id = 4, name = "tokens", kind = "currency" },`, 1)
	key := w.QueueWrite(economytest.Operator, w.NewKey(), "update_catalog {catalog_toml: %q}", updated)
	w.RunUntilIdle()
	w.MintAsset(ana, "tokens", 5)
	w.RequireWrite("ok", ana, "transfer {recipient: %q amounts {asset: 'tokens' quantity: 5}}", kai)
	w.RequireCode(key, "pending")
	w.RequireAssets(kai, "#4=5")
	w.AdvanceTime(time.Second)
	w.AdvanceTime(time.Second)
	w.RequireCode(key, "ok")
	w.RequireAssets(kai, "tokens=5")
}
