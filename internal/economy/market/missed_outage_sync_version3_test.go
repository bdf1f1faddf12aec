package market_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// missTradingOff stops the south, switches trading off after offDelay, and restarts
// the south 10 s later. The east answers it after responseDelay, and the west does not.
func missTradingOff(w *economytest.World, offDelay, responseDelay time.Duration) {
	restart := w.StopRegion(2)
	w.AdvanceWithEntries(offDelay)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	w.AdvanceWithEntries(10 * time.Second)
	restart()
	w.AdvanceWithEntries(responseDelay)
	w.RestoreLinks()
	w.IsolateRegion(1, true)
	w.RunUntilIdle()
	w.RequireReload()
	w.AdvanceWithEntries(2 * time.Second)
}

func TestTradingOnAddsMissedOutageWhileRegionIsUnreachable(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ offDelay, responseDelay time.Duration }{{55 * time.Second, 0}, {5 * time.Second, 14 * time.Second}} {
		for _, actor := range []string{economytest.Operator, "south:0"} {
			t.Run(fmt.Sprintf("%+v/actor=%s", test, actor), func(t *testing.T) {
				w := economytest.NewVersion3World(t)
				auction, _ := createSouthPlayerAuction(w)
				_, dropAuction, _ := w.CreateSouthAuction(economytest.Operator)
				drawID := w.CreateDrop("regions: 'east' regions: 'south' stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000")
				closesAt := w.Now.Add(time.Minute)
				missTradingOff(w, test.offDelay, test.responseDelay)
				w.RequireWrite("ok", actor, economytest.SwitchFormat, true)
				for _, id := range []uint64{auction, dropAuction} {
					economytest.RequireEqual(t, "extension", w.GetExtension(id, closesAt), 12*time.Second)
					w.RequireWrite("ok", w.AddPlayer(economytest.SouthShard, 1000), economytest.BidFormat, id, 900)
				}
				w.EnterDraw(drawID, economytest.SouthShard, 1)
				w.HealNetwork()
				for _, id := range []uint64{auction, dropAuction} {
					economytest.RequireEqual(t, "final extension", w.GetExtension(id, closesAt), 12*time.Second)
				}
			})
		}
	}
}

func TestRepeatedSwitchValuesEvictNoMissedOutage(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	auction, _ := createSouthPlayerAuction(w)
	closesAt, restart := w.Now.Add(time.Minute), w.StopRegion(2)
	for _, isEnabled := range []bool{false, true} {
		for range 150 {
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, isEnabled)
			w.AdvanceWithEntries(100 * time.Millisecond)
		}
	}
	restart()
	w.HealNetwork()
	economytest.RequireEqual(t, "extension", w.GetExtension(auction, closesAt), 15*time.Second)
}

// The auction closes at 60 s.
func TestCancellationDuringSyncCountsUnendedOutage(t *testing.T) {
	t.Parallel()
	for offDelay, expectedAssets := range map[time.Duration]string{55 * time.Second: "gold=10", 61 * time.Second: "sword=1"} {
		w := economytest.NewVersion3World(t)
		id, _, bidder := w.CreateSouthAuction(economytest.Operator)
		missTradingOff(w, offDelay, 0)
		w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "CANCEL")
		w.RequireAssets(bidder, "held:gold=10")
		w.RequireReload()
		w.AdvanceWithEntries(8 * time.Second)
		w.RequireAssets(bidder, expectedAssets)
	}
}

// Trading is off from 55 s to 56 s, so the auction closes at 61 s. The east has missed the west's "on", and answers first.
func TestCancellationBeforeEndOfOutageArrivesRefundsNoWonAuction(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id, auction, bidder := w.CreateSouthAuction(economytest.Operator)
	rival, restart := w.AddPlayer(economytest.SouthShard, 1000), w.StopRegion(2)
	w.AdvanceWithEntries(55 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	w.IsolateRegion(1, true)
	w.AdvanceWithEntries(time.Second)
	w.RequireWrite("ok", "west:0", economytest.SwitchFormat, true)
	w.AdvanceWithEntries(14 * time.Second)
	restart()
	w.RestoreLinks()
	w.IsolateRegion(1, true)
	w.RunUntilIdle()
	w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "CANCEL")
	w.RequireReload()
	w.HealNetwork()
	w.RequireAssets(bidder, "sword=1")
	w.RequireWrite("drop_closed", rival, economytest.BidFormat, auction, 900)
}

// The auction closes at 60 s. Trading is off from outageStart to 65 s, and the south decides the action at 70 s, before it reconnects.
func TestActionBeforeOutageArrivesAffectsAuctionThatHadTimeLeft(t *testing.T) {
	t.Parallel()
	for action, openAssets := range map[string]string{"CANCEL": "gold=10", "PAUSE": "held:gold=10", "CLOSE": "held:gold=10"} {
		for outageStart, expectedAssets := range map[time.Duration]string{50 * time.Second: openAssets, 56 * time.Second: "sword=1"} {
			t.Run(fmt.Sprintf("action=%s/outage_start=%s", action, outageStart), func(t *testing.T) {
				w := economytest.NewVersion3World(t)
				id, _, bidder := w.CreateSouthAuction(economytest.Operator)
				restart := w.StopRegion(2)
				w.AdvanceWithEntries(outageStart)
				w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
				w.AdvanceWithEntries(65*time.Second - outageStart)
				w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
				w.AdvanceWithEntries(5 * time.Second)
				restart()
				w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, action)
				w.RequireReload()
				w.AdvanceWithEntries(2 * time.Second)
				w.HealNetwork()
				w.RequireAssets(bidder, expectedAssets)
			})
		}
	}
}

// Trading is off from 55 s until long after the south's timeout. The west, which is cut off, may pause the drops within the outage.
func TestOutageThatOutlastsTimeoutLeavesRemainingTime(t *testing.T) {
	t.Parallel()
	for _, actions := range [][]string{nil, {"PAUSE", "RESUME"}} {
		t.Run(fmt.Sprint("actions=", actions), func(t *testing.T) {
			w := economytest.NewVersion3World(t)
			auction, _ := createSouthPlayerAuction(w)
			dropID, dropAuction, _ := w.CreateSouthAuction(economytest.Operator)
			drawID := w.CreateDrop("regions: 'east' regions: 'south' stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000")
			restart := w.StopRegion(2)
			w.AdvanceWithEntries(55 * time.Second)
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			w.IsolateRegion(1, true)
			w.AdvanceWithEntries(40 * time.Second)
			for _, action := range actions {
				w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, dropID, action)
				w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, drawID, action)
				w.AdvanceWithEntries(10 * time.Second)
			}
			restart()
			w.RestoreLinks()
			w.IsolateRegion(1, true)
			w.AdvanceWithEntries(20 * time.Second)
			if w.RequireReload(); len(actions) > 0 {
				w.HealNetwork()
			}
			w.IsolateRegion(2, true)
			w.RequireWrite("ok", "south:0", economytest.SwitchFormat, true)
			for _, closesAt := range []int64{
				w.GetListing(auction).GetClosesAt(), w.GetListing(dropAuction).GetClosesAt(), w.GetShardView(economytest.SouthShard, drawID).GetDraw().GetClosesAt(),
			} {
				economytest.RequireEqual(t, "remaining time", hlc.Timestamp(closesAt).Sub(w.Now).Round(time.Millisecond), 5*time.Second)
			}
			w.EnterDraw(drawID, economytest.SouthShard, 1)
			w.AdvanceWithEntries(5*time.Second + time.Millisecond)
			for _, id := range []uint64{auction, dropAuction} {
				economytest.RequireEqual(t, "state", w.GetListing(id).GetState().String(), "LISTING_STATE_SOLD")
			}
		})
	}
}

// Trading is off from before the draw's opening until after its arrival in the south.
func TestScheduledDrawThatArrivesDuringOutageKeepsItsWindow(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, delay := range []time.Duration{3 * time.Second, 5 * time.Second, 8 * time.Second} {
			w := economytest.NewCheckedWorldAt(t, version)
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			w.IsolateRegion(2, true)
			id := w.CreateDrop(fmt.Sprintf("stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000 opens_at: %d", w.Now.Add(8*time.Second)))
			w.AdvanceWithEntries(8*time.Second + delay)
			w.HealNetwork()
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
			closesAt := hlc.Timestamp(w.GetShardView(economytest.SouthShard, id).GetDraw().GetClosesAt())
			economytest.RequireEqual(t, fmt.Sprint("remaining time for delay=", delay), closesAt.Sub(w.Now).Round(time.Millisecond), time.Minute)
		}
	})
}

// Trading is off from 50 s to 65 s. Until the south's timeout, only the shard that cancels at 70 s reaches it.
func TestCancellationCarriesTheMissedOutage(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id, _, bidder := w.CreateSouthAuction(economytest.Operator)
	decider := topology.NewShardID(0, 1)
	actor, restart := w.AddPlayer(decider, 1), w.StopRegion(2)
	w.AdvanceWithEntries(50 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	w.AdvanceWithEntries(15 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
	w.AdvanceWithEntries(5 * time.Second)
	w.RequireWrite("ok", actor, economytest.ControlDropFormat, id, "CANCEL")
	w.GetDelay = func(source, destination topology.ShardID) time.Duration {
		if destination == economytest.SouthShard && source != decider {
			return time.Minute
		}
		return 0
	}
	restart()
	w.HealNetwork()
	w.AdvanceWithEntries(10 * time.Second)
	w.RequireAssets(bidder, "gold=10")
	w.AdvanceWithEntries(3 * time.Minute)
}

// The south keeps its downtime for the west's response. The east's clocks then step forward by 15 s.
func TestClockStepRepeatsNoAddedOutage(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	auction, _ := createSouthPlayerAuction(w)
	closesAt := w.Now.Add(time.Minute)
	missTradingOff(w, 30*time.Second, 0)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
	w.EastClockOffset = 15 * time.Second
	w.AdvanceWithEntries(time.Second)
	w.HealNetwork()
	economytest.RequireEqual(t, "extension", w.GetExtension(auction, closesAt), 12*time.Second)
}

// The south's request has timed out without a response from the west, which takes no part in the draw.
func TestClosedDrawIsDecidedWhileOutageIsPending(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id := w.CreateDrop("regions: 'east' regions: 'south' stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 600000")
	w.EnterDraw(id, economytest.SouthShard, 1)
	missTradingOff(w, 5*time.Second, 0)
	w.AdvanceWithEntries(11 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CLOSE")
	w.AdvanceWithEntries(time.Second)
	economytest.RequireEqual(t, "has a seed", len(w.GetShardView(topology.GetObjectCreator(id), id).GetDraw().GetSeed()) > 0, true)
}
