package economy_test

import (
	"testing"
	"time"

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
