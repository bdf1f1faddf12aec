package economy_test

import (
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestOnlineCheckFindsAListingThatDiffersFromWhatWasMoved(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	w.HasFollowers = false
	seller, buyer := w.AddPlayer(0, 1000), w.AddPlayer(0, 1000)
	listingID, state := w.ListOre(seller, 5, "unit_price: 1"), w.Shards[0].Leader.State
	isBalanced := func() bool {
		return !slices.ContainsFunc(state.GetTotals(), func(totals economy.Totals) bool { return !totals.IsBalanced() })
	}
	w.RequireWrite("ok", buyer, economytest.BuyFormat, listingID, 1, 1)
	economytest.RequireEqual(t, "balanced", isBalanced(), true)
	state.GetView().Listings.ExpireIfDue(listingID).Value.Quantity++
	w.RequireWrite("ok", buyer, economytest.BuyFormat, listingID, 1, 1)
	economytest.RequireEqual(t, "balanced after the record has gained a unit", isBalanced(), false)
}
