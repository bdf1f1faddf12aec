package economy_test

import (
	"testing"
	"time"
)

func TestEndedAuctionIsClosedForEveryBidder(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, seller, winner string) {
		loser := w.addPlayer(2, 1000)
		soldID, expiredID := w.listOre(seller, 1, "auction {starting_bid: 100 buyout_price: 200}"), w.listOre(seller, 1, "auction {starting_bid: 100}")
		for _, id := range []uint64{soldID, expiredID} {
			w.requireWrite("bid_too_low", loser, bidFormat, id, 50)
			w.requireWrite("bid_too_low", winner, bidFormat, id, 50)
		}
		w.requireWrite("ok", winner, bidFormat, soldID, 200)
		w.isolateRegion(1, true)
		w.requireWrite("listing_closed", winner, bidFormat, soldID, 50)
		w.healNetwork()
		w.requireWrite("listing_closed", loser, bidFormat, soldID, 50)
		w.advanceTime(time.Minute)
		w.requireWrite("listing_closed", winner, bidFormat, expiredID, 50)
	})
}

func TestShardForwardsOneLowBidAtATime(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	bidder, id := w.addPlayer(westShard, 1000), w.listOre(w.addPlayer(0, 1000), 1, "auction {starting_bid: 100}")
	w.requireWrite("bid_too_low", bidder, bidFormat, id, 50)
	w.isolateRegion(1, false)
	w.requireWrite("pending", bidder, bidFormat, id, 50)
	requireEqual(t, "is from fact", w.requireWrite("bid_too_low", bidder, bidFormat, id, 50).IsFromFact, true)
}
