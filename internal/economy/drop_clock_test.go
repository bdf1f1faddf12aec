package economy_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
)

const wrongClockLead = 30 * 24 * time.Hour

// acceptClocks sets the time of every shard back to now, as an operator does after correcting a wrong date.
func (w *world) acceptClocks(now hlc.Timestamp) {
	w.now = now
	for _, shard := range w.shards {
		shard.builder.AddCellTime(hlc.EntryTime{Timestamp: now, CellTime: now, Continuity: hlc.Accepted})
	}
	w.runUntilIdle()
}

func TestPurchaseQueuedUnderWrongDateIsServedAfterCorrection(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id, trueTime := w.createDrop("stock_count: 2 "+w.formatWeights(1, 0, 0)), w.now
	buyers := []string{w.addPlayer(0, 100), w.addPlayer(1, 100)}
	w.advanceTime(wrongClockLead)
	queued := w.queuePurchase(buyers[0], "queued", id, trueTime)
	w.runUntilIdle()
	w.requireCode(queued, "pending")

	w.acceptClocks(trueTime)
	later := w.queuePurchase(buyers[1], "later", id, w.now)
	w.runUntilIdle()
	w.restartLeaders()
	w.advanceTime(time.Second)
	w.requireCode(queued, "ok")
	w.requireCode(later, "ok")
	w.checkInvariants()
}

func TestDrawSettlementBegunUnderWrongDateEndsAfterCorrection(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id, trueTime := w.createDrop("stock_count: 5 "+drawTerms), w.now
	players := w.enterDraw(id, 1, 150)
	w.advanceTime(wrongClockLead)
	requireEqual(t, "state while the refunds are paced", w.getDrop(id).GetState(), "drawing")

	w.acceptClocks(trueTime)
	w.restartLeaders()
	w.advanceTime(time.Second)
	requireEqual(t, "state", w.getDrop(id).GetState(), "sold_out")
	w.checkDraw(id, players)
}

// After the clocks of a cell have stepped back, its shards' time stands still until they have caught up.
func TestDropIsServedWhileTimeStandsStill(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id, drawID := w.createDrop("stock_count: 1 "+w.formatWeights(1, 0, 0)), w.createDrop("stock_count: 5 "+drawTerms)
	buyer, players := w.addPlayer(0, 100), w.enterDraw(drawID, 1, 150)
	w.advanceTime(3 * time.Minute)
	w.now = w.now.Add(-3 * time.Minute)
	purchase := w.queuePurchase(buyer, "purchase", id, w.now)
	for range 5 {
		for _, shard := range w.shards {
			w.commitEntry(shard)
		}
		w.advanceTime(100 * time.Millisecond)
	}
	w.requireCode(purchase, "ok")
	requireEqual(t, "state of the draw", w.getDrop(drawID).GetState(), "sold_out")
	w.checkDraw(drawID, players)
}

func TestPauseThatSpansUpgradeIsAddedFromThen(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version1)
	bidder, dropID := w.addPlayer(0, 1000), w.createDrop(dropAuctionTerms)
	listingID := w.getDrop(dropID).GetAuctionListingIds()[0]
	w.requireWrite("ok", operator, controlDropFormat, dropID, "PAUSE")
	w.setVersion(format.Version2)
	for _, shard := range w.shards {
		w.commitEntry(shard)
	}
	w.advanceTime(time.Hour)
	w.restartLeaders()
	w.requireWrite("ok", operator, controlDropFormat, dropID, "RESUME")
	w.advanceTime(59 * time.Second)
	w.requireWrite("ok", bidder, bidFormat, listingID, 10)
}
