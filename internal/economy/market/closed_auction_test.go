package market_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestEndedAuctionIsClosedForEveryBidder(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, seller, winner string) {
		loser := w.AddPlayer(2, 1000)
		soldID, expiredID := w.ListOre(seller, 1, "auction {starting_bid: 100 buyout_price: 200}"), w.ListOre(seller, 1, "auction {starting_bid: 100}")
		for _, id := range []uint64{soldID, expiredID} {
			w.RequireWrite("bid_too_low", loser, economytest.BidFormat, id, 50)
			w.RequireWrite("bid_too_low", winner, economytest.BidFormat, id, 50)
		}
		w.RequireWrite("ok", winner, economytest.BidFormat, soldID, 200)
		w.IsolateRegion(1, true)
		w.RequireWrite("listing_closed", winner, economytest.BidFormat, soldID, 50)
		w.HealNetwork()
		w.RequireWrite("listing_closed", loser, economytest.BidFormat, soldID, 50)
		w.AdvanceTime(time.Minute)
		w.RequireWrite("listing_closed", winner, economytest.BidFormat, expiredID, 50)
	})
}

func TestShardForwardsOneLowBidAtATime(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	bidder, id := w.AddPlayer(economytest.WestShard, 1000), w.ListOre(w.AddPlayer(0, 1000), 1, "auction {starting_bid: 100}")
	w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50)
	w.IsolateRegion(1, false)
	w.RequireWrite("pending", bidder, economytest.BidFormat, id, 50)
	economytest.RequireEqual(t, "is from fact", w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50).IsFromFact, true)
}
