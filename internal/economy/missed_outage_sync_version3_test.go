package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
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
	t.Parallel()
	for _, test := range []struct{ offDelay, responseDelay time.Duration }{{55 * time.Second, 0}, {5 * time.Second, 14 * time.Second}} {
		for _, actor := range []string{operator, "south:0"} {
			t.Run(fmt.Sprintf("%+v/actor=%s", test, actor), func(t *testing.T) {
				w := newVersion3World(t)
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
	t.Parallel()
	w := newVersion3World(t)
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
	t.Parallel()
	for offDelay, expectedAssets := range map[time.Duration]string{55 * time.Second: "gold=10", 61 * time.Second: "sword=1"} {
		w := newVersion3World(t)
		id, _, bidder := w.createSouthAuction(operator)
		w.missTradingOff(offDelay, 0)
		w.requireWrite("ok", "south:0", controlDropFormat, id, "CANCEL")
		w.requireAssets(bidder, "held:gold=10")
		w.requireReload()
		w.advanceWithEntries(8 * time.Second)
		w.requireAssets(bidder, expectedAssets)
	}
}

// Trading is off from 55 s to 56 s, so the auction closes at 61 s. The east has missed the west's "on", and answers first.
func TestCancellationBeforeEndOfOutageArrivesRefundsNoWonAuction(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id, auction, bidder := w.createSouthAuction(operator)
	rival, restart := w.addPlayer(southShard, 1000), w.stopRegion(2)
	w.advanceWithEntries(55 * time.Second)
	w.requireWrite("ok", operator, switchFormat, false)
	w.isolateRegion(1, true)
	w.advanceWithEntries(time.Second)
	w.requireWrite("ok", "west:0", switchFormat, true)
	w.advanceWithEntries(14 * time.Second)
	restart()
	w.restoreLinks()
	w.isolateRegion(1, true)
	w.runUntilIdle()
	w.requireWrite("ok", "south:0", controlDropFormat, id, "CANCEL")
	w.requireReload()
	w.healNetwork()
	w.requireAssets(bidder, "sword=1")
	w.requireWrite("drop_closed", rival, bidFormat, auction, 900)
}

// The auction closes at 60 s. Trading is off from outageStart to 65 s, and the south decides the action at 70 s, before it reconnects.
func TestActionBeforeOutageArrivesAffectsAuctionThatHadTimeLeft(t *testing.T) {
	t.Parallel()
	for action, openAssets := range map[string]string{"CANCEL": "gold=10", "PAUSE": "held:gold=10", "CLOSE": "held:gold=10"} {
		for outageStart, expectedAssets := range map[time.Duration]string{50 * time.Second: openAssets, 56 * time.Second: "sword=1"} {
			t.Run(fmt.Sprintf("action=%s/outage_start=%s", action, outageStart), func(t *testing.T) {
				w := newVersion3World(t)
				id, _, bidder := w.createSouthAuction(operator)
				restart := w.stopRegion(2)
				w.advanceWithEntries(outageStart)
				w.requireWrite("ok", operator, switchFormat, false)
				w.advanceWithEntries(65*time.Second - outageStart)
				w.requireWrite("ok", operator, switchFormat, true)
				w.advanceWithEntries(5 * time.Second)
				restart()
				w.requireWrite("ok", "south:0", controlDropFormat, id, action)
				w.requireReload()
				w.advanceWithEntries(2 * time.Second)
				w.healNetwork()
				w.requireAssets(bidder, expectedAssets)
			})
		}
	}
}

// Trading is off from 55 s until long after the south's timeout. The west, which is cut off, may pause the drops within the outage.
func TestOutageThatOutlastsTimeoutLeavesRemainingTime(t *testing.T) {
	t.Parallel()
	for _, actions := range [][]string{nil, {"PAUSE", "RESUME"}} {
		t.Run(fmt.Sprint("actions=", actions), func(t *testing.T) {
			w := newVersion3World(t)
			auction, _ := w.createSouthPlayerAuction()
			dropID, dropAuction, _ := w.createSouthAuction(operator)
			drawID := w.createDrop("regions: 'east' regions: 'south' stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000")
			restart := w.stopRegion(2)
			w.advanceWithEntries(55 * time.Second)
			w.requireWrite("ok", operator, switchFormat, false)
			w.isolateRegion(1, true)
			w.advanceWithEntries(40 * time.Second)
			for _, action := range actions {
				w.requireWrite("ok", "west:0", controlDropFormat, dropID, action)
				w.requireWrite("ok", "west:0", controlDropFormat, drawID, action)
				w.advanceWithEntries(10 * time.Second)
			}
			restart()
			w.restoreLinks()
			w.isolateRegion(1, true)
			w.advanceWithEntries(20 * time.Second)
			if w.requireReload(); len(actions) > 0 {
				w.healNetwork()
			}
			w.isolateRegion(2, true)
			w.requireWrite("ok", "south:0", switchFormat, true)
			for _, closesAt := range []int64{
				w.getListing(auction).GetClosesAt(), w.getListing(dropAuction).GetClosesAt(), w.getShardView(southShard, drawID).GetDraw().GetClosesAt(),
			} {
				requireEqual(t, "remaining time", hlc.Timestamp(closesAt).Sub(w.now).Round(time.Millisecond), 5*time.Second)
			}
			w.enterDraw(drawID, southShard, 1)
			w.advanceWithEntries(5*time.Second + time.Millisecond)
			for _, id := range []uint64{auction, dropAuction} {
				requireEqual(t, "state", w.getListing(id).GetState().String(), "LISTING_STATE_SOLD")
			}
		})
	}
}

// Trading is off from before the draw's opening until after its arrival in the south.
func TestScheduledDrawThatArrivesDuringOutageKeepsItsWindow(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, delay := range []time.Duration{3 * time.Second, 5 * time.Second, 8 * time.Second} {
			w := newCheckedWorldAt(t, version)
			w.requireWrite("ok", operator, switchFormat, false)
			w.isolateRegion(2, true)
			id := w.createDrop(fmt.Sprintf("stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000 opens_at: %d", w.now.Add(8*time.Second)))
			w.advanceWithEntries(8*time.Second + delay)
			w.healNetwork()
			w.requireWrite("ok", operator, switchFormat, true)
			closesAt := hlc.Timestamp(w.getShardView(southShard, id).GetDraw().GetClosesAt())
			requireEqual(t, fmt.Sprint("remaining time for delay=", delay), closesAt.Sub(w.now).Round(time.Millisecond), time.Minute)
		}
	})
}

// Trading is off from 50 s to 65 s. Until the south's timeout, only the shard that cancels at 70 s reaches it.
func TestCancellationCarriesTheMissedOutage(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id, _, bidder := w.createSouthAuction(operator)
	decider := topology.NewShardID(0, 1)
	actor, restart := w.addPlayer(decider, 1), w.stopRegion(2)
	w.advanceWithEntries(50 * time.Second)
	w.requireWrite("ok", operator, switchFormat, false)
	w.advanceWithEntries(15 * time.Second)
	w.requireWrite("ok", operator, switchFormat, true)
	w.advanceWithEntries(5 * time.Second)
	w.requireWrite("ok", actor, controlDropFormat, id, "CANCEL")
	w.getDelay = func(source, destination topology.ShardID) time.Duration {
		if destination == southShard && source != decider {
			return time.Minute
		}
		return 0
	}
	restart()
	w.healNetwork()
	w.advanceWithEntries(10 * time.Second)
	w.requireAssets(bidder, "gold=10")
	w.advanceWithEntries(3 * time.Minute)
}

// The south keeps its downtime for the west's response. The east's clocks then step forward by 15 s.
func TestClockStepRepeatsNoAddedOutage(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	auction, _ := w.createSouthPlayerAuction()
	closesAt := w.now.Add(time.Minute)
	w.missTradingOff(30*time.Second, 0)
	w.requireWrite("ok", operator, switchFormat, true)
	w.eastClockOffset = 15 * time.Second
	w.advanceWithEntries(time.Second)
	w.healNetwork()
	requireEqual(t, "extension", w.getExtension(auction, closesAt), 12*time.Second)
}

// The south's request has timed out without a response from the west, which takes no part in the draw.
func TestClosedDrawIsDecidedWhileOutageIsPending(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id := w.createDrop("regions: 'east' regions: 'south' stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 600000")
	w.enterDraw(id, southShard, 1)
	w.missTradingOff(5*time.Second, 0)
	w.advanceWithEntries(11 * time.Second)
	w.requireWrite("ok", operator, controlDropFormat, id, "CLOSE")
	w.advanceWithEntries(time.Second)
	requireEqual(t, "has a seed", len(w.getShardView(topology.GetObjectCreator(id), id).GetDraw().GetSeed()) > 0, true)
}
