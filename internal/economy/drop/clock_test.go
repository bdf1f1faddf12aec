package drop_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

const wrongClockLead = 30 * 24 * time.Hour

func TestPurchaseQueuedUnderWrongDateIsServedAfterCorrection(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, trueTime := w.CreateDrop("stock_count: 2 "+formatWeights(w, 1, 0, 0)), w.Now
	buyers := []string{w.AddPlayer(0, 100), w.AddPlayer(1, 100)}
	w.AdvanceTime(wrongClockLead)
	queued := queuePurchase(w, buyers[0], "queued", id, trueTime)
	w.RunUntilIdle()
	w.RequireCode(queued, "pending")

	w.AcceptClocks(trueTime)
	later := queuePurchase(w, buyers[1], "later", id, w.Now)
	w.RunUntilIdle()
	w.RestartLeaders()
	w.AdvanceTime(time.Second)
	w.RequireCode(queued, "ok")
	w.RequireCode(later, "ok")
	w.CheckInvariants()
}

func TestDrawSettlementBegunUnderWrongDateEndsAfterCorrection(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, trueTime := w.CreateDrop("stock_count: 5 "+economytest.DrawTerms), w.Now
	players := w.EnterDraw(id, 1, 150)
	w.AdvanceTime(wrongClockLead)
	economytest.RequireEqual(t, "state while the refunds are paced", w.GetDrop(id).GetState(), "drawing")

	w.AcceptClocks(trueTime)
	w.RestartLeaders()
	w.AdvanceTime(time.Second)
	economytest.RequireEqual(t, "state", w.GetDrop(id).GetState(), "sold_out")
	w.CheckDraw(id, players)
}

// After the clocks of a cell have stepped back, its shards' time stands still until they have caught up.
func TestDropIsServedWhileTimeStandsStill(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, drawID := w.CreateDrop("stock_count: 1 "+formatWeights(w, 1, 0, 0)), w.CreateDrop("stock_count: 5 "+economytest.DrawTerms)
	buyer, players := w.AddPlayer(0, 100), w.EnterDraw(drawID, 1, 150)
	w.AdvanceTime(3 * time.Minute)
	w.Now = w.Now.Add(-3 * time.Minute)
	purchase := queuePurchase(w, buyer, "purchase", id, w.Now)
	for range 5 {
		for _, shard := range w.Shards {
			w.CommitEntry(shard)
		}
		w.AdvanceTime(100 * time.Millisecond)
	}
	w.RequireCode(purchase, "ok")
	economytest.RequireEqual(t, "state of the draw", w.GetDrop(drawID).GetState(), "sold_out")
	w.CheckDraw(drawID, players)
}

func TestPauseThatSpansUpgradeIsAddedFromThen(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version1)
	bidder, dropID := w.AddPlayer(0, 1000), w.CreateDrop(economytest.DropAuctionTerms)
	listingID := w.GetDrop(dropID).GetAuctionListingIds()[0]
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, dropID, "PAUSE")
	w.SetVersion(format.Version2)
	for _, shard := range w.Shards {
		w.CommitEntry(shard)
	}
	w.AdvanceTime(time.Hour)
	w.RestartLeaders()
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, dropID, "RESUME")
	w.AdvanceTime(59 * time.Second)
	w.RequireWrite("ok", bidder, economytest.BidFormat, listingID, 10)
}
