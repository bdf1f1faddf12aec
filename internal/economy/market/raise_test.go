package market_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestLeaderRaisesBidWithOnlyTheDifference(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, seller, bidder string) {
		id := w.ListOre(seller, 1, "auction {starting_bid: 10 min_increment: 5 buyout_price: 990}")
		w.RequireWrite("ok", bidder, economytest.BidFormat, id, 600)
		w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 600)
		w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 604)
		w.RequireWrite("insufficient_funds", bidder, economytest.BidFormat, id, 1001)
		w.RequireWrite("ok", bidder, economytest.BidFormat, id, 900)
		w.RestartLeaders()
		w.RequireAssets(bidder, "gold=100 held:gold=900")
		w.RequireEscrow(bidder, "bid:gold=900")
		w.CheckDrained()
		economytest.RequireEqual(t, "price", w.RequireWrite("ok", bidder, economytest.BidFormat, id, 1000).Value, 990)
		w.RequireAssets(bidder, "gold=10 ore=1")
	})
}

func TestRaiseOfAnOutbidBidIsRejected(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, rival, bidder := w.AddPlayer(0, 1000), w.AddPlayer(1, 1000), w.AddPlayer(economytest.WestShard, 1000)
	id := w.ListOre(seller, 1, "auction {starting_bid: 10}")
	w.RequireWrite("ok", bidder, economytest.BidFormat, id, 600)
	w.IsolateRegion(1, false)
	w.RequireWrite("ok", rival, economytest.BidFormat, id, 700)
	keys := []command.KeyID{w.QueueWrite(bidder, w.NewKey(), economytest.BidFormat, id, 650), w.QueueWrite(bidder, w.NewKey(), economytest.BidFormat, id, 800)}
	w.RunUntilIdle()
	w.HealNetwork()
	economytest.RequireEqual(t, "codes", w.CountCodes(keys), "bid_too_low:1 escrow_changed:1")
	w.RequireAssets(bidder, "gold=1000")
}
