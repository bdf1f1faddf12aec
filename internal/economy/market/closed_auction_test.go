package market_test

import (
	"errors"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/economy/command"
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

// sellAuctionBehindCut returns a bidder whose shard has the floor of an auction, but has not heard of its buyout.
func sellAuctionBehindCut(w *economytest.World, isCutDetected bool) (bidder string, id uint64) {
	bidder, id = w.AddPlayer(economytest.WestShard, 1000), w.ListOre(w.AddPlayer(0, 1000), 1, "auction {starting_bid: 100 buyout_price: 200}")
	w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50)
	w.IsolateRegion(1, isCutDetected)
	w.RequireWrite("ok", w.AddPlayer(0, 1000), economytest.BidFormat, id, 200)
	return bidder, id
}

func TestOldFloorOfASoldAuctionRejectsNoBid(t *testing.T) {
	t.Parallel()
	for isCutDetected, expectedCodes := range map[bool][]string{true: {"region_unreachable"}, false: {"pending", "unavailable"}} {
		w := economytest.NewCheckedWorld(t)
		bidder, id := sellAuctionBehindCut(w, isCutDetected)
		w.AdvanceWithEntries(2 * time.Second)
		for _, code := range expectedCodes {
			w.RequireWrite(code, bidder, economytest.BidFormat, id, 50)
		}
	}
}

func TestRecentFloorOfASoldAuctionRejectsNoBid(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	bidder, id := sellAuctionBehindCut(w, true)
	key := w.QueueWrite(bidder, w.NewKey(), economytest.BidFormat, id, 50)
	var failure error
	if w.RunUntilIdle(); w.Results[key].Code == command.CodeBidTooLow {
		failure = errors.New("a bid got bid_too_low in the second after the auction's sale")
	}
	expectedfailure.Require(t, "U36", failure)
}
