package economy_test

import (
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/economy"
)

func TestOnlineCheckFindsAListingThatDiffersFromWhatWasMoved(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	w.hasFollowers = false
	seller, buyer := w.addPlayer(0, 1000), w.addPlayer(0, 1000)
	listingID, state := w.listOre(seller, 5, "unit_price: 1"), w.shards[0].leader.state
	isBalanced := func() bool {
		return !slices.ContainsFunc(state.GetTotals(), func(totals economy.Totals) bool { return !totals.IsBalanced() })
	}
	w.requireWrite("ok", buyer, buyFormat, listingID, 1, 1)
	requireEqual(t, "balanced", isBalanced(), true)
	state.GetView().Listings.ExpireIfDue(listingID).Value.Quantity++
	w.requireWrite("ok", buyer, buyFormat, listingID, 1, 1)
	requireEqual(t, "balanced after the record has gained a unit", isBalanced(), false)
}
