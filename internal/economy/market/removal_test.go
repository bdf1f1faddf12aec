package market_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestRemoveListingRefundsEveryone(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, bidder, seller string) {
		id := w.ListOre(seller, 2, "auction {starting_bid: 500}")
		w.RequireWrite("ok", bidder, economytest.BidFormat, id, 500)
		w.RequireWrite("ok", economytest.Operator, "remove_listing {listing_id: %d}", id)
		w.RequireWrite("listing_closed", economytest.Operator, "remove_listing {listing_id: %d}", id)
		w.RequireAssets(bidder, "gold=1000")
		w.RequireAssets(seller, "gold=1000 ore=2")
	})
}
