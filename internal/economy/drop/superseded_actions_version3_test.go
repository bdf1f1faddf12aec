package drop_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// missActions stops the south for 70 s. The east decides missedActions from 50 s, a second
// apart. The south decides localActions at its restart, and reconnects 2 s later.
func missActions(w *economytest.World, dropID uint64, missedActions, localActions []string) {
	restartAt, restart := w.Now.Add(70*time.Second), w.StopRegion(2)
	w.AdvanceWithEntries(50 * time.Second)
	for _, action := range missedActions {
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, dropID, action)
		w.AdvanceWithEntries(time.Second)
	}
	w.AdvanceWithEntries(restartAt.Sub(w.Now))
	restart()
	for _, action := range localActions {
		w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, dropID, action)
	}
	w.AdvanceWithEntries(2 * time.Second)
	w.HealNetwork()
	w.RequireReload()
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
			w := economytest.NewVersion3World(t)
			id, _, bidder := w.CreateSouthAuction(economytest.Operator)
			missActions(w, id, test.missedActions, test.localActions)
			w.RequireAssets(bidder, test.expectedAssets)
		})
	}
}

func TestSupersededPauseLeavesRemainingTime(t *testing.T) {
	t.Parallel()
	for _, isDraw := range []bool{false, true} {
		t.Run(fmt.Sprint("is_draw=", isDraw), func(t *testing.T) {
			w := economytest.NewVersion3World(t)
			id, auction, _ := w.CreateSouthAuction(economytest.Operator)
			if isDraw {
				id = w.CreateDrop("regions: 'south' stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000")
			}
			missActions(w, id, []string{"PAUSE"}, []string{"PAUSE"})
			w.AdvanceWithEntries(20 * time.Second)
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
			closesAt := w.GetListing(auction).GetClosesAt()
			if isDraw {
				closesAt = w.GetShardView(economytest.SouthShard, id).GetDraw().GetClosesAt()
				w.EnterDraw(id, economytest.SouthShard, 1)
			}
			economytest.RequireEqual(t, "remaining time", hlc.Timestamp(closesAt).Sub(w.Now).Round(time.Millisecond), 10*time.Second)
		})
	}
}

// The south is cut off. The east's pause of 1 s arrives during the south's pause of 5 s, just before its resumption.
func TestSupersededPauseCountsOnlyUntilItsResumption(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id, auction, _ := w.CreateSouthAuction(economytest.Operator)
	closesAt := w.Now.Add(time.Minute)
	w.IsolateRegion(2, true)
	for _, action := range []string{"PAUSE", "RESUME"} {
		w.AdvanceWithEntries(time.Second)
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, action)
	}
	w.AdvanceWithEntries(20 * time.Second)
	w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "PAUSE")
	w.HealNetwork()
	w.AdvanceWithEntries(5 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
	economytest.RequireEqual(t, "extension", w.GetExtension(auction, closesAt), 6*time.Second)
}

func checkAuctionState(w *economytest.World, id uint64, expected string) error {
	if state := w.GetListing(id).GetState().String(); state != expected {
		return fmt.Errorf("state = %s, expected %s", state, expected)
	}
	return nil
}

func TestResumptionBeforePauseArrivesLeavesAuctionOpen(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		id, auction, _ := w.CreateSouthAuction(economytest.Operator)
		missActions(w, id, []string{"PAUSE"}, []string{"RESUME"})
		economytest.RequireNoError(t, checkAuctionState(w, auction, "LISTING_STATE_OPEN"))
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
		{[]timedAction{{57, west, "PAUSE"}, {58, economytest.Operator, "CLOSE"}, {65, economytest.Operator, "CANCEL"}}, "sword=1"},
		{[]timedAction{{56, economytest.Operator, "CLOSE"}, {57, west, "PAUSE"}, {65, economytest.Operator, "CANCEL"}}, "sword=1"},
		{[]timedAction{{50, west, "PAUSE"}, {58, economytest.Operator, "CLOSE"}, {65, economytest.Operator, "CANCEL"}}, "gold=10"},
		{[]timedAction{{57, west, "CANCEL"}, {58, economytest.Operator, "CLOSE"}, {65, economytest.Operator, "CANCEL"}}, "gold=10"},
		{[]timedAction{{56, economytest.Operator, "CLOSE"}, {57, west, "CANCEL"}, {65, economytest.Operator, "CANCEL"}}, "gold=10"},
		{[]timedAction{{55, west, "PAUSE"}, {56, economytest.Operator, "CLOSE"}, {57, west, "CANCEL"}, {65, economytest.Operator, "CANCEL"}}, "gold=10"},
	} {
		t.Run(fmt.Sprint(test.actions), func(t *testing.T) {
			w := economytest.NewVersion3World(t)
			id, _, bidder := w.CreateSouthAuction(economytest.Operator)
			createdAt, restart := w.Now, w.StopRegion(2)
			w.IsolateRegion(1, true)
			for _, step := range test.actions {
				w.AdvanceWithEntries(time.Duration(step.second)*time.Second - w.Now.Sub(createdAt))
				w.RequireWrite("ok", step.shard, economytest.ControlDropFormat, id, step.action)
			}
			w.AdvanceWithEntries(70*time.Second - w.Now.Sub(createdAt))
			restart()
			reconnectAllButWest(w)
			w.AdvanceWithEntries(2 * time.Second)
			w.RequireReload()
			w.HealNetwork()
			w.RequireAssets(bidder, test.expectedAssets)
		})
	}
}

func reconnectAllButWest(w *economytest.World) {
	w.RestoreLinks()
	w.IsolateRegion(1, true)
}

func TestRepeatedSupersededPauseCountsInFull(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id, auction, _ := w.CreateSouthAuction(economytest.Operator)
	closesAt := w.Now.Add(time.Minute)
	w.IsolateRegion(2, true)
	for range 2 {
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
		w.AdvanceWithEntries(4 * time.Second)
	}
	w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "PAUSE")
	w.HealNetwork()
	w.AdvanceWithEntries(6 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
	economytest.RequireEqual(t, "extension", w.GetExtension(auction, closesAt), 14*time.Second)
}

func TestResumptionAfterConcurrentPausesLeavesAuctionOpen(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		id, auction, _ := w.CreateSouthAuction(economytest.Operator)
		restart := w.StopRegion(2)
		w.IsolateRegion(1, true)
		w.AdvanceWithEntries(40 * time.Second)
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
		w.AdvanceWithEntries(25 * time.Second)
		w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "PAUSE")
		w.RestoreLinks()
		w.IsolateRegion(2, true)
		w.AdvanceWithEntries(4 * time.Second)
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
		restart()
		reconnectAllButWest(w)
		w.AdvanceWithEntries(2 * time.Second)
		w.HealNetwork()
		economytest.RequireNoError(t, checkAuctionState(w, auction, "LISTING_STATE_OPEN"))
	})
}

// The west does not answer the restarted south, whose request is therefore pending at the resumption.
func TestResumptionDuringSyncAfterRepeatedPauseAcceptsBids(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id, auction, _ := w.CreateSouthAuction(economytest.Operator)
	bidder, restart := w.AddPlayer(economytest.SouthShard, 900), w.StopRegion(2)
	w.AdvanceWithEntries(56 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
	w.AdvanceWithEntries(14 * time.Second)
	restart()
	w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "PAUSE")
	reconnectAllButWest(w)
	w.AdvanceWithEntries(3 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
	for range 15 {
		w.QueueWrite(bidder, w.NewKey(), economytest.BidFormat, auction, 900)
		w.AdvanceWithEntries(time.Second)
	}
	economytest.RequireEqual(t, "highest bid", w.GetListing(auction).GetHighestBid(), 900)
}

func TestActionDuringSecondDowntimeCountsSupersededPause(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		for action, expectedState := range map[string]string{"RESUME": "LISTING_STATE_OPEN", "CANCEL": "LISTING_STATE_CANCELLED"} {
			t.Run(action, func(t *testing.T) {
				w := economytest.NewCheckedWorldAt(t, version)
				id, auction, bidder := w.CreateSouthAuction(economytest.Operator)
				missActions(w, id, []string{"PAUSE"}, []string{"PAUSE"})
				w.RequireAssets(bidder, "held:gold=10")
				restart := w.StopRegion(2)
				w.AdvanceWithEntries(4 * time.Second)
				w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, action)
				restart()
				w.HealNetwork()
				economytest.RequireNoError(t, checkAuctionState(w, auction, expectedState))
			})
		}
	})
}

// The east pauses with 4 s left. The south resumes at its restart, and then reaches only one region.
func TestResumptionBeforePauseArrivesAcceptsRequestsWithoutOneRegion(t *testing.T) {
	t.Parallel()
	for absentRegion := range topology.RegionID(2) {
		t.Run(fmt.Sprint("absent_region=", absentRegion), func(t *testing.T) {
			w := economytest.NewVersion3World(t)
			id, auction, _ := w.CreateSouthAuction(economytest.Operator)
			drawID := w.RequireWrite("ok", "south:0", economytest.CreateDropFormat, "regions: 'south' stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000").Reference
			player, restart := w.AddPlayer(economytest.SouthShard, 2000), w.StopRegion(2)
			w.AdvanceWithEntries(56 * time.Second)
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, drawID, "PAUSE")
			w.AdvanceWithEntries(14 * time.Second)
			restart()
			w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "RESUME")
			w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, drawID, "RESUME")
			w.RestoreLinks()
			w.IsolateRegion(absentRegion, true)
			w.AdvanceWithEntries(time.Second)
			economytest.RequireEqual(t, "remaining time", w.GetExtension(auction, w.Now), 3*time.Second)
			w.RequireWrite("ok", player, economytest.BidFormat, auction, 900)
			w.RequireWrite("ok", player, economytest.EnterDrawFormat, drawID)
		})
	}
}

// The south is cut off, and resumes after 200 pauses of 100 ms. That is more than a history holds.
func TestQueuedPausesBeforeLocalResumptionCountOnce(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id, auction, _ := w.CreateSouthAuction(economytest.Operator)
	closesAt := w.Now.Add(time.Minute)
	w.IsolateRegion(2, true)
	for range 200 {
		for _, action := range []string{"PAUSE", "RESUME"} {
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, action)
			w.AdvanceWithEntries(100 * time.Millisecond)
		}
	}
	w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "RESUME")
	w.HealNetwork()
	w.RequireReload()
	economytest.RequireEqual(t, "extension", w.GetExtension(auction, closesAt), 20*time.Second)
}

func TestPauseOfVersion2CountsUntilConcurrentResumption(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	w.SetVersion(format.Version2)
	id, auction, _ := w.CreateSouthAuction(economytest.Operator)
	closesAt := w.Now.Add(time.Minute)
	restart := w.StopRegion(2)
	for _, action := range []string{"PAUSE", "RESUME", "PAUSE"} {
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, action)
		w.AdvanceWithEntries(5 * time.Second)
	}
	w.SetVersion(format.Version3)
	w.ByID[economytest.SouthShard].Builder.Version = format.Version3
	restart()
	w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "RESUME")
	w.HealNetwork()
	economytest.RequireEqual(t, "extension", w.GetExtension(auction, closesAt), 10*time.Second)
}

// The west has heard of no pause, and resumes while the south is down again.
func TestResumptionWithoutPausesDuringSecondDowntimeLeavesAuctionOpen(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id, auction, _ := w.CreateSouthAuction(economytest.Operator)
	w.IsolateRegion(1, true)
	restart := w.StopRegion(2)
	w.AdvanceWithEntries(50 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
	w.AdvanceWithEntries(20 * time.Second)
	restart()
	w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "PAUSE")
	reconnectAllButWest(w)
	w.AdvanceWithEntries(12 * time.Second)
	restart = w.StopRegion(2)
	w.AdvanceWithEntries(4 * time.Second)
	w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "RESUME")
	restart()
	w.GetDelay = func(source, _ topology.ShardID) time.Duration { return time.Duration(source.Region()/2) * time.Second }
	w.HealNetwork()
	w.AdvanceWithEntries(4 * time.Second)
	economytest.RequireEqual(t, "remaining time", w.GetExtension(auction, w.Now), 6*time.Second)
}

func checkAuctionExtension(w *economytest.World, id uint64, initialDeadline hlc.Timestamp, expected time.Duration) error {
	if extension := w.GetExtension(id, initialDeadline); extension != expected {
		return fmt.Errorf("extension = %v, expected %v", extension, expected)
	}
	return nil
}

// The south misses a pause of 8 s, and hears from the west before the east's queue arrives.
func TestRepeatedActionsEvictNoMissedPause(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"RESUME", "PAUSE"} {
		t.Run(action, func(t *testing.T) {
			w := economytest.NewVersion3World(t)
			id, auction, _ := w.CreateSouthAuction(economytest.Operator)
			closesAt, restart := w.Now.Add(time.Minute), w.StopRegion(2)
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
			w.AdvanceWithEntries(8 * time.Second)
			for range 130 {
				w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, action)
			}
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
			restart()
			w.RestoreLinks()
			w.IsolateRegion(0, true)
			w.AdvanceWithEntries(2 * time.Second)
			w.HealNetwork()
			economytest.RequireNoError(t, checkAuctionExtension(w, auction, closesAt, 8*time.Second))
		})
	}
}

// The east pauses 200 times in 20 s. The south stops after receivedCount of them, and hears from the west first.
func TestRepeatedPausesAroundDowntimeCountInFull(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, receivedCount := range []int{0, 2, 100, 150} {
			t.Run(fmt.Sprint("received_count=", receivedCount), func(t *testing.T) {
				t.Parallel()
				w := economytest.NewCheckedWorldAt(t, version)
				id, auction, _ := w.CreateSouthAuction(economytest.Operator)
				closesAt, restart := w.Now.Add(time.Minute), func() {}
				for index := range 200 {
					if index == receivedCount {
						restart = w.StopRegion(2)
					}
					w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
					w.AdvanceWithEntries(100 * time.Millisecond)
				}
				w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
				restart()
				w.RestoreLinks()
				w.IsolateRegion(0, true)
				w.RunUntilIdle()
				w.AdvanceWithEntries(2 * time.Second)
				w.RequireReload()
				w.HealNetwork()
				economytest.RequireEqual(t, "extension", w.GetExtension(auction, closesAt), 20*time.Second)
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
			w, isDown := economytest.NewVersion3World(t), test.isDown
			id, auction, _ := w.CreateSouthAuction(economytest.Operator)
			closesAt, restart := w.Now.Add(time.Minute), func() {}
			w.AdvanceWithEntries(time.Second)
			shards, pausedAt := []string{economytest.Operator, "south:0"}, w.Now
			if w.IsolateRegion(2, true); isDown {
				restart, shards = w.StopRegion(2), shards[:1]
			}
			for index, action := range []string{"PAUSE", "RESUME"} {
				for shardIndex, shard := range shards {
					w.AdvanceWithEntries(pausedAt.Add(time.Duration(12*index+shardIndex) * time.Second).Sub(w.Now))
					w.RequireWrite("ok", shard, economytest.ControlDropFormat, id, action)
				}
			}
			if restart(); !isDown {
				w.AdvanceWithEntries(18 * time.Second)
			}
			w.HealNetwork()
			w.AdvanceWithEntries(25 * time.Second)
			economytest.RequireNoError(t, checkAuctionExtension(w, auction, closesAt, test.expected))
		})
	}
}

// The south misses up to 300 repetitions of a pause through both other regions, and gets their queues one after the other.
func TestPausesRepeatedThroughTwoRegionsCountOnce(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		for seed := range economytest.GetSeedCount() {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				t.Parallel()
				random, w := rand.New(rand.NewPCG(seed, 12)), economytest.NewCheckedWorldAt(t, version)
				id, auction, _ := w.CreateSouthAuction(economytest.Operator)
				closesAt, pausedAt, restart := w.Now.Add(time.Minute), w.Now, w.StopRegion(2)
				for range 150 + random.IntN(150) {
					w.RequireWrite("ok", economytest.ChooseValue(random, economytest.Operator, "west:0"), economytest.ControlDropFormat, id, "PAUSE")
					w.AdvanceWithEntries(time.Duration(50+random.IntN(100)) * time.Millisecond)
				}
				w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
				expected := w.Now.Sub(pausedAt)
				restart()
				w.RestoreLinks()
				w.IsolateRegion(topology.RegionID(seed%2), true)
				w.AdvanceWithEntries(15 * time.Second)
				w.RequireReload()
				w.HealNetwork()
				w.AdvanceWithEntries(12 * time.Second)
				economytest.RequireNoError(t, w.CheckExtension(auction, closesAt, expected))
			})
		}
	})
}

// The east's shard hears of each of the west's pauses late, so it counts two adjacent periods for each.
func TestConcurrentPauseCountsOnceAfterManyLaterPauses(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id := w.CreateDrop("auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000 regions: 'east'")
	auction, closesAt := w.GetDrop(id).GetAuctionListingIds()[0], w.Now.Add(time.Minute)
	var expected time.Duration
	pauseInWest := func(duringPause func()) {
		pausedAt := w.Now
		w.IsolateRegion(0, true)
		w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "PAUSE")
		w.AdvanceWithEntries(100 * time.Millisecond)
		w.RestoreLinks()
		w.IsolateRegion(2, true)
		w.RunUntilIdle()
		w.AdvanceWithEntries(100 * time.Millisecond)
		duringPause()
		expected += w.Now.Sub(pausedAt)
		w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "RESUME")
		w.AdvanceWithEntries(100 * time.Millisecond)
	}
	w.IsolateRegion(2, true)
	pauseInWest(func() {
		w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "PAUSE")
		w.AdvanceWithEntries(10 * time.Second)
	})
	for range 40 {
		pauseInWest(func() {})
	}
	w.HealNetwork()
	w.AdvanceWithEntries(12 * time.Second)
	economytest.RequireNoError(t, w.CheckExtension(auction, closesAt, expected))
}

// Each later pause has ended before the east hears of it, so its two periods there are disjoint.
func TestConcurrentPauseCountsOnceAfterManyPausesBehindADelay(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		getFinalExtension := func(laterPauseCount int) (beforeHeal, afterHeal time.Duration) {
			w := economytest.NewCheckedWorldAt(t, version)
			id := w.CreateDrop("auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000 regions: 'east'")
			auction, closesAt := w.GetDrop(id).GetAuctionListingIds()[0], w.Now.Add(time.Minute)
			w.IsolateRegion(2, true)
			w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "PAUSE")
			w.AdvanceWithEntries(time.Second)
			w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "PAUSE")
			w.AdvanceWithEntries(10 * time.Second)
			w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "RESUME")
			w.GetDelay = func(source, destination topology.ShardID) time.Duration {
				if source.Region() == destination.Region() {
					return 0
				}
				return 400 * time.Millisecond
			}
			for range laterPauseCount {
				w.QueueWrite("west:0", w.NewKey(), economytest.ControlDropFormat, id, "PAUSE")
				w.AdvanceWithEntries(100 * time.Millisecond)
				w.QueueWrite("west:0", w.NewKey(), economytest.ControlDropFormat, id, "RESUME")
				for range 7 {
					w.AdvanceWithEntries(100 * time.Millisecond)
				}
			}
			w.AdvanceWithEntries(time.Second)
			beforeHeal = w.GetExtension(auction, closesAt)
			w.HealNetwork()
			w.AdvanceWithEntries(12 * time.Second)
			return beforeHeal, w.GetExtension(auction, closesAt)
		}
		beforeHeal, afterHeal := getFinalExtension(20)
		economytest.RequireEqual(t, "extension after 20 later pauses", afterHeal, beforeHeal)
	})
}
