package economy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// missActions stops the south for 70 s. The east decides missedActions from 50 s, a second
// apart. The south decides localActions at its restart, and reconnects 2 s later.
func (w *world) missActions(dropID uint64, missedActions, localActions []string) {
	restartAt, restart := w.now.Add(70*time.Second), w.stopRegion(2)
	w.advanceWithEntries(50 * time.Second)
	for _, action := range missedActions {
		w.requireWrite("ok", operator, controlDropFormat, dropID, action)
		w.advanceWithEntries(time.Second)
	}
	w.advanceWithEntries(restartAt.Sub(w.now))
	restart()
	for _, action := range localActions {
		w.requireWrite("ok", "south:0", controlDropFormat, dropID, action)
	}
	w.advanceWithEntries(2 * time.Second)
	w.healNetwork()
	w.requireReload()
}

func TestSupersededActionStopsAuction(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		missedActions, localActions []string
		expectedAssets              string
	}{
		{[]string{"CANCEL"}, []string{"CANCEL"}, "gold=10"},
		{[]string{"CANCEL"}, []string{"PAUSE"}, "gold=10"},
		{[]string{"PAUSE"}, []string{"CANCEL"}, "gold=10"},
		{[]string{"PAUSE"}, []string{"PAUSE", "CANCEL"}, "gold=10"},
		{[]string{"PAUSE"}, []string{"PAUSE"}, "held:gold=10"},
		{[]string{"PAUSE"}, []string{"CLOSE"}, "held:gold=10"},
		{[]string{"PAUSE", "PAUSE"}, []string{"PAUSE"}, "held:gold=10"},
		{[]string{"PAUSE", "RESUME", "PAUSE"}, []string{"PAUSE"}, "held:gold=10"},
		{[]string{"PAUSE", "RESUME"}, []string{"CANCEL"}, "sword=1"},
		{[]string{"PAUSE", "RESUME"}, []string{"PAUSE"}, "sword=1"},
	} {
		t.Run(fmt.Sprint(test.missedActions, test.localActions), func(t *testing.T) {
			w := newVersion3World(t)
			id, _, bidder := w.createSouthAuction(operator)
			w.missActions(id, test.missedActions, test.localActions)
			w.requireAssets(bidder, test.expectedAssets)
		})
	}
}

func TestSupersededPauseLeavesRemainingTime(t *testing.T) {
	t.Parallel()
	for _, isDraw := range []bool{false, true} {
		t.Run(fmt.Sprint("is_draw=", isDraw), func(t *testing.T) {
			w := newVersion3World(t)
			id, auction, _ := w.createSouthAuction(operator)
			if isDraw {
				id = w.createDrop("regions: 'south' stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000")
			}
			w.missActions(id, []string{"PAUSE"}, []string{"PAUSE"})
			w.advanceWithEntries(20 * time.Second)
			w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
			closesAt := w.getListing(auction).GetClosesAt()
			if isDraw {
				closesAt = w.getShardView(southShard, id).GetDraw().GetClosesAt()
				w.enterDraw(id, southShard, 1)
			}
			requireEqual(t, "remaining time", hlc.Timestamp(closesAt).Sub(w.now).Round(time.Millisecond), 10*time.Second)
		})
	}
}

// The south is cut off. The east's pause of 1 s arrives during the south's pause of 5 s, just before its resumption.
func TestSupersededPauseCountsOnlyUntilItsResumption(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id, auction, _ := w.createSouthAuction(operator)
	closesAt := w.now.Add(time.Minute)
	w.isolateRegion(2, true)
	for _, action := range []string{"PAUSE", "RESUME"} {
		w.advanceWithEntries(time.Second)
		w.requireWrite("ok", operator, controlDropFormat, id, action)
	}
	w.advanceWithEntries(20 * time.Second)
	w.requireWrite("ok", "south:0", controlDropFormat, id, "PAUSE")
	w.healNetwork()
	w.advanceWithEntries(5 * time.Second)
	w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
	requireEqual(t, "extension", w.getExtension(auction, closesAt), 6*time.Second)
}

func (w *world) checkAuctionState(id uint64, expected string) error {
	if state := w.getListing(id).GetState().String(); state != expected {
		return fmt.Errorf("state = %s, expected %s", state, expected)
	}
	return nil
}

func TestResumptionBeforePauseArrivesLeavesAuctionOpen(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		id, auction, _ := w.createSouthAuction(operator)
		w.missActions(id, []string{"PAUSE"}, []string{"RESUME"})
		requireNoError(t, w.checkAuctionState(auction, "LISTING_STATE_OPEN"))
	})
}

// timedAction is an operator's action on a drop through shard, at second after the drop's creation.
type timedAction struct {
	second        int
	shard, action string
}

// The south is down until 70 s. It hears from the east then, and from the west 2 s later.
func TestCloseEndsSupersededPauseButNoCancellation(t *testing.T) {
	t.Parallel()
	const west = "west:0"
	for _, test := range []struct {
		actions        []timedAction
		expectedAssets string
	}{
		{[]timedAction{{57, west, "PAUSE"}, {58, operator, "CLOSE"}, {65, operator, "CANCEL"}}, "sword=1"},
		{[]timedAction{{56, operator, "CLOSE"}, {57, west, "PAUSE"}, {65, operator, "CANCEL"}}, "sword=1"},
		{[]timedAction{{50, west, "PAUSE"}, {58, operator, "CLOSE"}, {65, operator, "CANCEL"}}, "gold=10"},
		{[]timedAction{{57, west, "CANCEL"}, {58, operator, "CLOSE"}, {65, operator, "CANCEL"}}, "gold=10"},
		{[]timedAction{{56, operator, "CLOSE"}, {57, west, "CANCEL"}, {65, operator, "CANCEL"}}, "gold=10"},
		{[]timedAction{{55, west, "PAUSE"}, {56, operator, "CLOSE"}, {57, west, "CANCEL"}, {65, operator, "CANCEL"}}, "gold=10"},
	} {
		t.Run(fmt.Sprint(test.actions), func(t *testing.T) {
			w := newVersion3World(t)
			id, _, bidder := w.createSouthAuction(operator)
			createdAt, restart := w.now, w.stopRegion(2)
			w.isolateRegion(1, true)
			for _, step := range test.actions {
				w.advanceWithEntries(time.Duration(step.second)*time.Second - w.now.Sub(createdAt))
				w.requireWrite("ok", step.shard, controlDropFormat, id, step.action)
			}
			w.advanceWithEntries(70*time.Second - w.now.Sub(createdAt))
			restart()
			w.reconnectAllButWest()
			w.advanceWithEntries(2 * time.Second)
			w.requireReload()
			w.healNetwork()
			w.requireAssets(bidder, test.expectedAssets)
		})
	}
}

func (w *world) reconnectAllButWest() {
	w.restoreLinks()
	w.isolateRegion(1, true)
}

func TestRepeatedSupersededPauseCountsInFull(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id, auction, _ := w.createSouthAuction(operator)
	closesAt := w.now.Add(time.Minute)
	w.isolateRegion(2, true)
	for range 2 {
		w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
		w.advanceWithEntries(4 * time.Second)
	}
	w.requireWrite("ok", "south:0", controlDropFormat, id, "PAUSE")
	w.healNetwork()
	w.advanceWithEntries(6 * time.Second)
	w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
	requireEqual(t, "extension", w.getExtension(auction, closesAt), 14*time.Second)
}

func TestResumptionAfterConcurrentPausesLeavesAuctionOpen(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		id, auction, _ := w.createSouthAuction(operator)
		restart := w.stopRegion(2)
		w.isolateRegion(1, true)
		w.advanceWithEntries(40 * time.Second)
		w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
		w.advanceWithEntries(25 * time.Second)
		w.requireWrite("ok", "west:0", controlDropFormat, id, "PAUSE")
		w.restoreLinks()
		w.isolateRegion(2, true)
		w.advanceWithEntries(4 * time.Second)
		w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
		restart()
		w.reconnectAllButWest()
		w.advanceWithEntries(2 * time.Second)
		w.healNetwork()
		requireNoError(t, w.checkAuctionState(auction, "LISTING_STATE_OPEN"))
	})
}

// The west does not answer the restarted south, whose request is therefore pending at the resumption.
func TestResumptionDuringSyncAfterRepeatedPauseAcceptsBids(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id, auction, _ := w.createSouthAuction(operator)
	bidder, restart := w.addPlayer(southShard, 900), w.stopRegion(2)
	w.advanceWithEntries(56 * time.Second)
	w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
	w.advanceWithEntries(14 * time.Second)
	restart()
	w.requireWrite("ok", "south:0", controlDropFormat, id, "PAUSE")
	w.reconnectAllButWest()
	w.advanceWithEntries(3 * time.Second)
	w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
	for range 15 {
		w.queueWrite(bidder, w.newKey(), bidFormat, auction, 900)
		w.advanceWithEntries(time.Second)
	}
	requireEqual(t, "highest bid", w.getListing(auction).GetHighestBid(), 900)
}

func TestActionDuringSecondDowntimeCountsSupersededPause(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		for action, expectedState := range map[string]string{"RESUME": "LISTING_STATE_OPEN", "CANCEL": "LISTING_STATE_CANCELLED"} {
			t.Run(action, func(t *testing.T) {
				w := newCheckedWorldAt(t, version)
				id, auction, bidder := w.createSouthAuction(operator)
				w.missActions(id, []string{"PAUSE"}, []string{"PAUSE"})
				w.requireAssets(bidder, "held:gold=10")
				restart := w.stopRegion(2)
				w.advanceWithEntries(4 * time.Second)
				w.requireWrite("ok", operator, controlDropFormat, id, action)
				restart()
				w.healNetwork()
				requireNoError(t, w.checkAuctionState(auction, expectedState))
			})
		}
	})
}

// The east pauses with 4 s left. The south resumes at its restart, and then reaches only one region.
func TestResumptionBeforePauseArrivesAcceptsRequestsWithoutOneRegion(t *testing.T) {
	t.Parallel()
	for absentRegion := range topology.RegionID(2) {
		t.Run(fmt.Sprint("absent_region=", absentRegion), func(t *testing.T) {
			w := newVersion3World(t)
			id, auction, _ := w.createSouthAuction(operator)
			drawID := w.requireWrite("ok", "south:0", createDropFormat, "regions: 'south' stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000").Reference
			player, restart := w.addPlayer(southShard, 2000), w.stopRegion(2)
			w.advanceWithEntries(56 * time.Second)
			w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
			w.requireWrite("ok", operator, controlDropFormat, drawID, "PAUSE")
			w.advanceWithEntries(14 * time.Second)
			restart()
			w.requireWrite("ok", "south:0", controlDropFormat, id, "RESUME")
			w.requireWrite("ok", "south:0", controlDropFormat, drawID, "RESUME")
			w.restoreLinks()
			w.isolateRegion(absentRegion, true)
			w.advanceWithEntries(time.Second)
			requireEqual(t, "remaining time", w.getExtension(auction, w.now), 3*time.Second)
			w.requireWrite("ok", player, bidFormat, auction, 900)
			w.requireWrite("ok", player, enterDrawFormat, drawID)
		})
	}
}

// The south is cut off, and resumes after 200 pauses of 100 ms. That is more than a history holds.
func TestQueuedPausesBeforeLocalResumptionCountOnce(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id, auction, _ := w.createSouthAuction(operator)
	closesAt := w.now.Add(time.Minute)
	w.isolateRegion(2, true)
	for range 200 {
		for _, action := range []string{"PAUSE", "RESUME"} {
			w.requireWrite("ok", operator, controlDropFormat, id, action)
			w.advanceWithEntries(100 * time.Millisecond)
		}
	}
	w.requireWrite("ok", "south:0", controlDropFormat, id, "RESUME")
	w.healNetwork()
	w.requireReload()
	requireEqual(t, "extension", w.getExtension(auction, closesAt), 20*time.Second)
}

func TestPauseOfVersion2CountsUntilConcurrentResumption(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	w.setVersion(format.Version2)
	id, auction, _ := w.createSouthAuction(operator)
	closesAt := w.now.Add(time.Minute)
	restart := w.stopRegion(2)
	for _, action := range []string{"PAUSE", "RESUME", "PAUSE"} {
		w.requireWrite("ok", operator, controlDropFormat, id, action)
		w.advanceWithEntries(5 * time.Second)
	}
	w.setVersion(format.Version3)
	w.byID[southShard].builder.Version = format.Version3
	restart()
	w.requireWrite("ok", "south:0", controlDropFormat, id, "RESUME")
	w.healNetwork()
	requireEqual(t, "extension", w.getExtension(auction, closesAt), 10*time.Second)
}

// The west has heard of no pause, and resumes while the south is down again.
func TestResumptionWithoutPausesDuringSecondDowntimeLeavesAuctionOpen(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id, auction, _ := w.createSouthAuction(operator)
	w.isolateRegion(1, true)
	restart := w.stopRegion(2)
	w.advanceWithEntries(50 * time.Second)
	w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
	w.advanceWithEntries(20 * time.Second)
	restart()
	w.requireWrite("ok", "south:0", controlDropFormat, id, "PAUSE")
	w.reconnectAllButWest()
	w.advanceWithEntries(12 * time.Second)
	restart = w.stopRegion(2)
	w.advanceWithEntries(4 * time.Second)
	w.requireWrite("ok", "west:0", controlDropFormat, id, "RESUME")
	restart()
	w.getDelay = func(source, _ topology.ShardID) time.Duration { return time.Duration(source.Region()/2) * time.Second }
	w.healNetwork()
	w.advanceWithEntries(4 * time.Second)
	requireEqual(t, "remaining time", w.getExtension(auction, w.now), 6*time.Second)
}

func (w *world) checkAuctionExtension(id uint64, initialDeadline hlc.Timestamp, expected time.Duration) error {
	if extension := w.getExtension(id, initialDeadline); extension != expected {
		return fmt.Errorf("extension = %v, expected %v", extension, expected)
	}
	return nil
}

// The south misses a pause of 8 s, and hears from the west before the east's queue arrives.
func TestRepeatedActionsEvictNoMissedPause(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"RESUME", "PAUSE"} {
		t.Run(action, func(t *testing.T) {
			w := newVersion3World(t)
			id, auction, _ := w.createSouthAuction(operator)
			closesAt, restart := w.now.Add(time.Minute), w.stopRegion(2)
			w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
			w.advanceWithEntries(8 * time.Second)
			for range 130 {
				w.requireWrite("ok", operator, controlDropFormat, id, action)
			}
			w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
			restart()
			w.restoreLinks()
			w.isolateRegion(0, true)
			w.advanceWithEntries(2 * time.Second)
			w.healNetwork()
			requireNoError(t, w.checkAuctionExtension(auction, closesAt, 8*time.Second))
		})
	}
}

// The east pauses 200 times in 20 s. The south stops after receivedCount of them, and hears from the west first.
func TestRepeatedPausesAroundDowntimeCountInFull(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, receivedCount := range []int{0, 2, 100, 150} {
			t.Run(fmt.Sprint("received_count=", receivedCount), func(t *testing.T) {
				w := newCheckedWorldAt(t, version)
				id, auction, _ := w.createSouthAuction(operator)
				closesAt, restart := w.now.Add(time.Minute), func() {}
				for index := range 200 {
					if index == receivedCount {
						restart = w.stopRegion(2)
					}
					w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
					w.advanceWithEntries(100 * time.Millisecond)
				}
				w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
				restart()
				w.restoreLinks()
				w.isolateRegion(0, true)
				w.runUntilIdle()
				w.advanceWithEntries(2 * time.Second)
				w.requireReload()
				w.healNetwork()
				requireEqual(t, "extension", w.getExtension(auction, closesAt), 20*time.Second)
			})
		}
	})
}

// The south is down during the east's pause, or is cut off and repeats both actions.
func TestPauseThatRegionMissesOrRepeatsCountsOnce(t *testing.T) {
	t.Parallel()
	// A pause on both sides of the cut blocks the south for one more second.
	for _, test := range []struct {
		isDown   bool
		expected time.Duration
	}{
		{true, 12 * time.Second},
		{false, 13 * time.Second},
	} {
		t.Run(fmt.Sprintf("is_down=%t", test.isDown), func(t *testing.T) {
			w, isDown := newVersion3World(t), test.isDown
			id, auction, _ := w.createSouthAuction(operator)
			closesAt, restart := w.now.Add(time.Minute), func() {}
			w.advanceWithEntries(time.Second)
			shards, pausedAt := []string{operator, "south:0"}, w.now
			if w.isolateRegion(2, true); isDown {
				restart, shards = w.stopRegion(2), shards[:1]
			}
			for index, action := range []string{"PAUSE", "RESUME"} {
				for shardIndex, shard := range shards {
					w.advanceWithEntries(pausedAt.Add(time.Duration(12*index+shardIndex) * time.Second).Sub(w.now))
					w.requireWrite("ok", shard, controlDropFormat, id, action)
				}
			}
			if restart(); !isDown {
				w.advanceWithEntries(18 * time.Second)
			}
			w.healNetwork()
			w.advanceWithEntries(25 * time.Second)
			requireNoError(t, w.checkAuctionExtension(auction, closesAt, test.expected))
		})
	}
}

// The south misses up to 300 repetitions of a pause through both other regions, and gets their queues one after the other.
func TestPausesRepeatedThroughTwoRegionsCountOnce(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		for seed := range getSeedCount() {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				t.Parallel()
				random, w := rand.New(rand.NewPCG(seed, 12)), newCheckedWorldAt(t, version)
				id, auction, _ := w.createSouthAuction(operator)
				closesAt, pausedAt, restart := w.now.Add(time.Minute), w.now, w.stopRegion(2)
				for range 150 + random.IntN(150) {
					w.requireWrite("ok", choose(random, operator, "west:0"), controlDropFormat, id, "PAUSE")
					w.advanceWithEntries(time.Duration(50+random.IntN(100)) * time.Millisecond)
				}
				w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
				expected := w.now.Sub(pausedAt)
				restart()
				w.restoreLinks()
				w.isolateRegion(topology.RegionID(seed%2), true)
				w.advanceWithEntries(15 * time.Second)
				w.requireReload()
				w.healNetwork()
				w.advanceWithEntries(12 * time.Second)
				requireNoError(t, w.checkExtension(auction, closesAt, expected))
			})
		}
	})
}

// The east's shard hears of each of the west's pauses late, so it counts two adjacent periods for each.
func TestConcurrentPauseCountsOnceAfterManyLaterPauses(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id := w.createDrop("auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000 regions: 'east'")
	auction, closesAt := w.getDrop(id).GetAuctionListingIds()[0], w.now.Add(time.Minute)
	var expected time.Duration
	pauseInWest := func(duringPause func()) {
		pausedAt := w.now
		w.isolateRegion(0, true)
		w.requireWrite("ok", "west:0", controlDropFormat, id, "PAUSE")
		w.advanceWithEntries(100 * time.Millisecond)
		w.restoreLinks()
		w.isolateRegion(2, true)
		w.runUntilIdle()
		w.advanceWithEntries(100 * time.Millisecond)
		duringPause()
		expected += w.now.Sub(pausedAt)
		w.requireWrite("ok", "west:0", controlDropFormat, id, "RESUME")
		w.advanceWithEntries(100 * time.Millisecond)
	}
	w.isolateRegion(2, true)
	pauseInWest(func() {
		w.requireWrite("ok", "south:0", controlDropFormat, id, "PAUSE")
		w.advanceWithEntries(10 * time.Second)
	})
	for range 40 {
		pauseInWest(func() {})
	}
	w.healNetwork()
	w.advanceWithEntries(12 * time.Second)
	requireNoError(t, w.checkExtension(auction, closesAt, expected))
}

// Each later pause has ended before the east hears of it, so its two periods there are disjoint.
func TestConcurrentPauseCountsOnceAfterManyPausesBehindADelay(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		getFinalExtension := func(laterPauseCount int) (beforeHeal, afterHeal time.Duration) {
			w := newCheckedWorldAt(t, version)
			id := w.createDrop("auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000 regions: 'east'")
			auction, closesAt := w.getDrop(id).GetAuctionListingIds()[0], w.now.Add(time.Minute)
			w.isolateRegion(2, true)
			w.requireWrite("ok", "west:0", controlDropFormat, id, "PAUSE")
			w.advanceWithEntries(time.Second)
			w.requireWrite("ok", "south:0", controlDropFormat, id, "PAUSE")
			w.advanceWithEntries(10 * time.Second)
			w.requireWrite("ok", "west:0", controlDropFormat, id, "RESUME")
			w.getDelay = func(source, destination topology.ShardID) time.Duration {
				if source.Region() == destination.Region() {
					return 0
				}
				return 400 * time.Millisecond
			}
			for range laterPauseCount {
				w.queueWrite("west:0", w.newKey(), controlDropFormat, id, "PAUSE")
				w.advanceWithEntries(100 * time.Millisecond)
				w.queueWrite("west:0", w.newKey(), controlDropFormat, id, "RESUME")
				for range 7 {
					w.advanceWithEntries(100 * time.Millisecond)
				}
			}
			w.advanceWithEntries(time.Second)
			beforeHeal = w.getExtension(auction, closesAt)
			w.healNetwork()
			w.advanceWithEntries(12 * time.Second)
			return beforeHeal, w.getExtension(auction, closesAt)
		}
		beforeHeal, afterHeal := getFinalExtension(20)
		requireEqual(t, "extension after 20 later pauses", afterHeal, beforeHeal)
	})
}
