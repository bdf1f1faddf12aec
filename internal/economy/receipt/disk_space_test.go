package receipt_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestRedemptionIsRefusedWhileItsOwnerLacksDiskSpace(t *testing.T) {
	t.Parallel()
	for version, expectedCode := range map[format.Version]string{format.Version4: "ok", format.Latest: "overloaded"} {
		w := economytest.NewCheckedWorld(t)
		w.SetVersion(version)
		player, id := w.AddPlayer(0, 1), findReceiptID(w, economytest.SouthShard)
		w.ByID[0].Builder.AddNearlyFullShard(economytest.SouthShard)
		w.RequireKeyedWrite(expectedCode, player, id, redeemFormat, id, "")
		w.RequireKeyedWrite("ok", player, id, redeemFormat, id, "")
		w.RequireAssets(player, "gold=1 gems=1000")
	}
}
