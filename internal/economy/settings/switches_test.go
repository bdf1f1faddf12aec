package settings_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestSwitchesBlockOnlyTheirFeature(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, ana, kai string) {
		id := w.ListOre(kai, 5, "unit_price: 1")
		writes := map[string]string{
			"FEATURE_TRADING":                    fmt.Sprintf(economytest.BuyFormat, id, 1, 1),
			"FEATURE_TRANSFERS":                  fmt.Sprintf(economytest.TransferFormat, kai, 1),
			"FEATURE_MINT_REASON reason: 'loot'": "mint {reason: 'loot' amounts {asset: 'gold' quantity: 1}}",
		}
		for feature := range writes {
			w.RequireWrite("ok", "south:5", "set_switch {feature: %s enabled: false}", feature)
			w.RestartLeaders()
			w.MintAsset(ana, "gold", 1)
			for other, text := range writes {
				w.RequireWrite(map[bool]string{true: "feature_disabled", false: "ok"}[other == feature], ana, "%s", text)
			}
			w.RequireWrite("ok", economytest.Operator, "set_switch {feature: %s enabled: true}", feature)
		}
	})
}

func TestSwitchConvergesAfterPartition(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 10), w.AddPlayer(economytest.WestShard, 10)
	w.IsolateRegion(1, true)
	w.RequireWrite("ok", economytest.Operator, "set_switch {feature: FEATURE_TRANSFERS enabled: true}")
	w.AdvanceTime(time.Second)
	w.RequireWrite("ok", kai, "set_switch {feature: FEATURE_TRANSFERS enabled: false}")
	w.RequireWrite("ok", ana, economytest.TransferFormat, kai, 1)
	w.HealNetwork()
	w.RequireWrite("feature_disabled", ana, economytest.TransferFormat, kai, 1)
	w.RequireWrite("feature_disabled", kai, economytest.TransferFormat, ana, 1)
}
