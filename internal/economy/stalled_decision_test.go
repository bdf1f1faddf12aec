package economy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// stallRegion leaves a gap of duration in the logs of region, as a stall or a failover does.
func (w *leadWorld) stallRegion(region topology.RegionID, duration time.Duration) {
	isolated := w.isolated
	restart := w.stopRegion(region)
	w.advanceWithEntries(duration)
	restart()
	w.restoreLinks()
	w.isolated = isolated
	w.runUntilIdle()
}

// runBlocksWithStalls blocks the auction once or twice during the south's downtime, through either other region, and stalls those at random.
// The leads change only after the last action: the clocks of a region step forward, or it is cut off while they are the fastest.
func runBlocksWithStalls(t *testing.T, seed uint64, setBlocked blockFunction) {
	random := rand.New(rand.NewPCG(seed, 11))
	changedRegion, isStep := topology.RegionID(random.IntN(2)), random.IntN(2) == 0
	var offsetSeconds [outageRegionCount]int
	if !isStep {
		offsetSeconds[changedRegion] = choose(random, 3, 20, 50)
	}
	t.Logf("offset_seconds=%v changed_region=%d is_step=%t", offsetSeconds, changedRegion, isStep)
	w := newLeadWorld(t, offsetSeconds)
	restart := w.stopRegion(2)
	w.advanceWithEntries(20 * time.Second)
	var expected time.Duration
	for actionIndex := range choose(random, 2, 4) {
		start := w.now
		if w.advanceWithEntries(time.Duration(1+random.IntN(5)) * time.Second); random.IntN(2) == 0 {
			w.stallRegion(topology.RegionID(random.IntN(2)), choose(random, 2*time.Second, 7*time.Second))
		}
		if actionIndex%2 == 1 {
			expected += w.now.Sub(start)
		}
		setBlocked(w, w.layout[random.IntN(2)].Name+":0", actionIndex%2 == 0)
	}
	if isStep {
		w.cellTimeOffsets[changedRegion] = choose(random, 4*time.Second, 20*time.Second)
	} else {
		w.isolateRegion(changedRegion, true)
	}
	w.advanceWithEntries(time.Duration(1+random.IntN(10)) * time.Second)
	restart()
	if w.restoreLinks(); !isStep {
		w.isolateRegion(changedRegion, true)
	}
	w.advanceWithEntries(11 * time.Second)
	w.requireReload()
	w.healNetwork()
	w.advanceWithEntries(time.Second)
	requireNoError(t, w.checkExtension(w.auctionID, w.closesAt, expected))
	w.checkInvariants()
}

func TestRandomStallsOfDecidingRegionsChangeNoMissedBlock(t *testing.T) {
	for name, setBlocked := range map[string]blockFunction{"pause": pauseDrop, "outage": switchTradingOff} {
		for seed := range getSeedCount() * 5 {
			t.Run(fmt.Sprint(name, "/seed=", seed), func(t *testing.T) {
				t.Parallel()
				runBlocksWithStalls(t, seed, setBlocked)
			})
		}
	}
}

// The age of the timestamps would date the pause before the opening, because the west's clocks step by 20 s after it.
func TestStepAfterMissedPauseDoesNotMoveItBeforeOpening(t *testing.T) {
	w := newLeadWorld(t, [outageRegionCount]int{})
	restart := w.stopRegion(2)
	w.stallRegion(0, 2*time.Second)
	pauseDrop(w, operator, true)
	w.advanceWithEntries(10 * time.Second)
	pauseDrop(w, operator, false)
	w.cellTimeOffsets[1] = 20 * time.Second
	w.advanceWithEntries(5 * time.Second)
	restart()
	w.healNetwork()
	w.advanceWithEntries(11 * time.Second)
	requireNoError(t, w.checkExtension(w.auctionID, w.closesAt, 10*time.Second))
}

// The auction closes 90 s after the south stops, and the east cancels it 5 s later.
func TestStepAfterMissedCancellationRefundsNoEndedAuction(t *testing.T) {
	w := newLeadWorld(t, [outageRegionCount]int{})
	restart := w.stopRegion(2)
	w.stallRegion(0, 2*time.Second)
	w.advanceWithEntries(93 * time.Second)
	w.requireWrite("ok", operator, controlDropFormat, w.dropID, "CANCEL")
	w.cellTimeOffsets[1] = 20 * time.Second
	w.advanceWithEntries(9 * time.Second)
	restart()
	w.healNetwork()
	w.advanceWithEntries(11 * time.Second)
	requireNoError(t, w.checkAuctionState(w.auctionID, "LISTING_STATE_EXPIRED"))
}

// Trading is off from 25 s to 35 s of the south's downtime. It restarts with clocks that are 20 s slow.
func TestRestartWithSlowClocksChangesNoMissedOutage(t *testing.T) {
	for _, delay := range []time.Duration{5 * time.Second, 11 * time.Second} {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			w := newLeadWorld(t, [outageRegionCount]int{})
			restart := w.stopRegion(2)
			w.cellTimeOffsets[2] = -20 * time.Second
			w.advanceWithEntries(25 * time.Second)
			switchTradingOff(w, operator, true)
			w.advanceWithEntries(10 * time.Second)
			switchTradingOff(w, operator, false)
			w.advanceWithEntries(delay)
			restart()
			w.healNetwork()
			w.advanceWithEntries(11 * time.Second)
			requireNoError(t, w.checkExtension(w.auctionID, w.closesAt, 10*time.Second))
		})
	}
}

// The south's clocks are 50 s fast. It commits no entries, but one node answers pings, so no shard has it as unreachable.
func TestUndetectedDowntimeOfFastRegionShortensNoMissedOutage(t *testing.T) {
	w := newLeadWorld(t, [outageRegionCount]int{0, 0, 50})
	restart := w.stopRegion(2)
	w.isPartitionDetected = false
	w.advanceWithEntries(8 * time.Second)
	w.requireWrite("pending", operator, switchFormat, false)
	w.advanceWithEntries(10 * time.Second)
	w.requireWrite("pending", operator, switchFormat, true)
	w.advanceWithEntries(2 * time.Second)
	restart()
	w.healNetwork()
	w.advanceWithEntries(11 * time.Second)
	expectedfailure.Require(t, "outage-misdated-by-timestamp-lead", w.checkExtension(w.auctionID, w.closesAt, 10*time.Second))
}
