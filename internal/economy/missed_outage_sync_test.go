package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

func (w *world) getExtension(listingID uint64, initialDeadline hlc.Timestamp) time.Duration {
	return hlc.Timestamp(w.getListing(listingID).GetClosesAt()).Sub(initialDeadline).Round(time.Millisecond)
}

// missTradingOff stops the south, switches trading off after offDelay, and restarts
// the south 10 s later. The east answers it after responseDelay, and the west does not.
func (w *world) missTradingOff(offDelay, responseDelay time.Duration) {
	restart := w.stopRegion(2)
	w.advanceWithEntries(offDelay)
	w.requireWrite("ok", operator, switchFormat, false)
	w.advanceWithEntries(10 * time.Second)
	restart()
	w.advanceWithEntries(responseDelay)
	w.restoreLinks()
	w.isolateRegion(1, true)
	w.runUntilIdle()
	w.requireReload()
	w.advanceWithEntries(2 * time.Second)
}

func TestTradingOnAddsMissedOutageWhileRegionIsUnreachable(t *testing.T) {
	for _, test := range []struct{ offDelay, responseDelay time.Duration }{{55 * time.Second, 0}, {5 * time.Second, 14 * time.Second}} {
		for _, actor := range []string{operator, "south:0"} {
			t.Run(fmt.Sprintf("%+v/actor=%s", test, actor), func(t *testing.T) {
				w := newCheckedWorld(t)
				auction, _ := w.createSouthPlayerAuction()
				_, dropAuction, _ := w.createSouthAuction(operator)
				drawID := w.createDrop("regions: 'east' regions: 'south' stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000")
				closesAt := w.now.Add(time.Minute)
				w.missTradingOff(test.offDelay, test.responseDelay)
				w.requireWrite("ok", actor, switchFormat, true)
				for _, id := range []uint64{auction, dropAuction} {
					requireEqual(t, "extension", w.getExtension(id, closesAt), 12*time.Second)
					w.requireWrite("ok", w.addPlayer(southShard, 1000), bidFormat, id, 900)
				}
				w.enterDraw(drawID, southShard, 1)
				w.healNetwork()
				for _, id := range []uint64{auction, dropAuction} {
					requireEqual(t, "final extension", w.getExtension(id, closesAt), 12*time.Second)
				}
			})
		}
	}
}

func TestRepeatedSwitchValuesEvictNoMissedOutage(t *testing.T) {
	w := newCheckedWorld(t)
	auction, _ := w.createSouthPlayerAuction()
	closesAt, restart := w.now.Add(time.Minute), w.stopRegion(2)
	for _, isEnabled := range []bool{false, true} {
		for range 150 {
			w.requireWrite("ok", operator, switchFormat, isEnabled)
			w.advanceWithEntries(100 * time.Millisecond)
		}
	}
	restart()
	w.healNetwork()
	requireEqual(t, "extension", w.getExtension(auction, closesAt), 15*time.Second)
}

// The auction closes at 60 s.
func TestCancellationDuringSyncCountsUnendedOutage(t *testing.T) {
	for offDelay, expectedAssets := range map[time.Duration]string{55 * time.Second: "gold=10", 61 * time.Second: "sword=1"} {
		w := newCheckedWorld(t)
		id, _, bidder := w.createSouthAuction(operator)
		w.missTradingOff(offDelay, 0)
		w.requireWrite("ok", "south:0", controlDropFormat, id, "CANCEL")
		w.requireAssets(bidder, expectedAssets)
	}
}

// Trading is off from before the draw's opening until after its arrival in the south.
func TestScheduledDrawThatArrivesDuringOutageKeepsItsWindow(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, 5 * time.Second, 8 * time.Second} {
		w := newCheckedWorld(t)
		w.requireWrite("ok", operator, switchFormat, false)
		w.isolateRegion(2, true)
		id := w.createDrop(fmt.Sprintf("stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000 opens_at: %d", w.now.Add(8*time.Second)))
		w.advanceWithEntries(8*time.Second + delay)
		w.healNetwork()
		w.requireWrite("ok", operator, switchFormat, true)
		closesAt := hlc.Timestamp(w.getShardView(southShard, id).GetDraw().GetClosesAt())
		requireEqual(t, fmt.Sprint("remaining time for delay=", delay), closesAt.Sub(w.now).Round(time.Millisecond), time.Minute)
	}
}
