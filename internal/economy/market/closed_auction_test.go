package market_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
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
	w.RequireWrite("ok", w.AddPlayer(0, 1000), economytest.BidFormat, id, 100)
	w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50)
	w.RequireReload()
	w.IsolateRegion(1, false)
	w.RequireWrite("pending", bidder, economytest.BidFormat, id, 50)
	economytest.RequireEqual(t, "is from fact", w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50).IsFromFact, true)
}

// learnFloor returns a bidder whose shard has the floor of an auction with terms, and the leader of that auction.
func learnFloor(w *economytest.World, terms string) (bidder, leader string, id uint64) {
	bidder, leader = w.AddPlayer(economytest.WestShard, 10_000), w.AddPlayer(0, 1000)
	id = w.ListOre(w.AddPlayer(0, 1000), 1, "auction {starting_bid: 100 "+terms+"}")
	w.RequireWrite("ok", leader, economytest.BidFormat, id, 100)
	w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50)
	return bidder, leader, id
}

// queueLowBids sends 70 low bids at once.
func queueLowBids(w *economytest.World, bidder string, id uint64) (keys []command.KeyID) {
	for range 70 {
		keys = append(keys, w.QueueWrite(bidder, w.NewKey(), economytest.BidFormat, id, 50))
	}
	w.RunUntilIdle()
	return keys
}

func TestFloorOfASoldAuctionRejectsNoBid(t *testing.T) {
	t.Parallel()
	for name, sellAuction := range map[string]func(w *economytest.World, isolateBidder func()) (string, uint64){
		"buyout": func(w *economytest.World, isolateBidder func()) (string, uint64) {
			bidder, leader, id := learnFloor(w, "buyout_price: 200")
			isolateBidder()
			w.RequireWrite("ok", leader, economytest.BidFormat, id, 200)
			return bidder, id
		},
		"close": func(w *economytest.World, isolateBidder func()) (string, uint64) {
			bidder, _, id := learnFloor(w, "")
			w.AdvanceWithEntries(hlc.Timestamp(w.GetListing(id).GetClosesAt()).Sub(w.Now) - 300*time.Millisecond)
			w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50)
			isolateBidder()
			w.AdvanceWithEntries(400 * time.Millisecond)
			return bidder, id
		},
	} {
		for isCutDetected, expectedCodes := range map[bool]string{true: "region_unreachable:70", false: "pending:70"} {
			w := economytest.NewCheckedWorld(t)
			bidder, id := sellAuction(w, func() { w.IsolateRegion(1, isCutDetected) })
			economytest.RequireEqual(t, "state after the "+name, w.GetListing(id).GetState().String(), "LISTING_STATE_SOLD")
			keys := queueLowBids(w, bidder, id)
			economytest.RequireEqual(t, "codes after the "+name, w.CountCodes(keys), expectedCodes)
			if w.HealNetwork(); !isCutDetected {
				economytest.RequireEqual(t, "codes after the heal", w.CountCodes(keys), "listing_closed:70")
			}
		}
	}
}

func TestRushOfLowBidsOnAnAuctionThatMayHaveEndedIsNotRefused(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	_, _, id := learnFloor(w, "buyout_price: 200")
	var bidders []string
	for range 20 {
		bidders = append(bidders, w.AddPlayer(economytest.WestShard, 1000))
	}
	w.IsolateRegion(1, false)
	var keys []command.KeyID
	for _, bidder := range bidders {
		keys = append(keys, queueLowBids(w, bidder, id)...)
		w.AdvanceWithEntries(10 * time.Millisecond)
	}
	validKey := w.QueueWrite(bidders[1], w.NewKey(), economytest.BidFormat, id, 150)
	w.RunUntilIdle()
	w.RequireReload()
	w.HealNetwork()
	economytest.RequireEqual(t, "codes", w.CountCodes(keys), "bid_too_low:1400")
	w.RequireCode(validKey, "ok")
	w.RequireAssets(bidders[2], "gold=1000")
}

func TestSharedRequestAnswersNoBidThatFollowsIt(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	bidder, leader, id := learnFloor(w, "buyout_price: 200")
	w.DelayLinks(0, 1)
	earlyKeys := queueLowBids(w, bidder, id)
	w.RequireWrite("ok", leader, economytest.BidFormat, id, 200)
	lateKeys := queueLowBids(w, bidder, id)
	w.EndDelays()
	w.RunUntilIdle()
	economytest.RequireEqual(t, "codes of the bids that preceded the sale and sent a request", w.CountCodes(earlyKeys[:2]), "bid_too_low:2")
	economytest.RequireEqual(t, "codes of the bids after the sale", w.CountCodes(lateKeys), "listing_closed:70")
}

func TestOldFloorRejectsNoBid(t *testing.T) {
	t.Parallel()
	for isCutDetected, expectedCodes := range map[bool]string{true: "region_unreachable:70", false: "pending:70"} {
		w := economytest.NewCheckedWorld(t)
		bidder, _, id := learnFloor(w, "")
		w.IsolateRegion(1, isCutDetected)
		w.AdvanceWithEntries(2 * time.Second)
		economytest.RequireEqual(t, "codes", w.CountCodes(queueLowBids(w, bidder, id)), expectedCodes)
	}
}

func TestLeadingBidOfASoldAuctionRejectsNoBid(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	_, buyer, id := learnFloor(w, "buyout_price: 200")
	leader := w.AddPlayer(economytest.WestShard, 150)
	w.RequireWrite("ok", leader, economytest.BidFormat, id, 150)
	w.IsolateRegion(1, false)
	w.RequireWrite("ok", buyer, economytest.BidFormat, id, 200)
	key := w.QueueWrite(leader, w.NewKey(), economytest.BidFormat, id, 150)
	w.RunUntilIdle()
	w.RequireReload()
	w.HealNetwork()
	w.RequireCode(key, "listing_closed")
	w.RequireAssets(leader, "gold=150")
}
