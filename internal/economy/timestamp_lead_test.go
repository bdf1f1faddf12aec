package economy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// regionClocks has the times of a region's entries. After a step back, cellTime runs at half speed too.
type regionClocks struct{ timestamp, cellTime hlc.HybridClock }

// advanceHybridClock returns the next timestamp of shard. It follows those of the regions that
// shard reaches, and otherwise advances at half speed while it is ahead of the cell's time.
func (w *world) advanceHybridClock(shard topology.ShardID) hlc.Timestamp {
	own := &w.hybridClocks[shard.Region()].timestamp
	for region := range topology.RegionID(len(w.layout)) {
		if clock := &w.hybridClocks[region].timestamp; !w.isLinkCut(shard.Region(), region) {
			clock.Advance(w.now.Sub(startTime), w.getCellTime(topology.NewShardID(region, 0)))
			own.Observe(clock.Now())
		}
	}
	return own.Now()
}

// addHybridTime adds the cell time to the next entry of shard, as a leader does, and returns its timestamp.
func (w *world) addHybridTime(shard *testShard) hlc.Timestamp {
	next := hlc.EntryTime{Timestamp: w.advanceHybridClock(shard.id), CellTime: w.getCellTime(shard.id)}
	slowed := &w.hybridClocks[shard.id.Region()].cellTime
	slowed.Advance(w.now.Sub(startTime), next.CellTime)
	slowed.Observe(next.CellTime)
	next.CellTime, next.IsSlowed = slowed.Now(), slowed.Now().Sub(next.CellTime) > hlc.MaxFollowedStep
	shard.builder.AddCellTime(next)
	return next.Timestamp
}

// leadWorld has a hybrid clock for each region, and a drop with an auction in the south that has 90 s left.
type leadWorld struct {
	*world
	dropID, auctionID uint64
	closesAt          hlc.Timestamp
}

func newLeadWorld(t *testing.T, offsetSeconds [outageRegionCount]int) *leadWorld {
	w := &leadWorld{world: newWorld(t, testLayout, 1)}
	w.hybridClocks = make([]regionClocks, outageRegionCount)
	for region, seconds := range offsetSeconds {
		w.cellTimeOffsets[region] = time.Duration(seconds) * time.Second
	}
	w.advanceWithEntries(time.Second)
	w.dropID = w.requireWrite("ok", "south:0", createDropFormat, "regions: 'south' auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 91000").Reference
	w.auctionID = w.getDrop(w.dropID).GetAuctionListingIds()[0]
	w.advanceWithEntries(time.Second)
	w.closesAt = hlc.Timestamp(w.getListing(w.auctionID).GetClosesAt())
	return w
}

// blockFunction starts or ends the blocked time of the auction, through the operator's account in a region.
type blockFunction func(w *leadWorld, account string, isBlocked bool)

func switchTradingOff(w *leadWorld, account string, isBlocked bool) {
	w.requireWrite("ok", account, switchFormat, !isBlocked)
}

func pauseDrop(w *leadWorld, account string, isBlocked bool) {
	w.requireWrite("ok", account, controlDropFormat, w.dropID, map[bool]string{true: "PAUSE", false: "RESUME"}[isBlocked])
}

// runMissedBlock blocks the auction for a part of the south's downtime. The clocks have constant random offsets.
// The third region is cut off at a random time, or the deciding one after its last action, so leads decay.
func runMissedBlock(t *testing.T, seed uint64, setBlocked blockFunction) {
	random := rand.New(rand.NewPCG(seed, 10))
	var offsetSeconds [outageRegionCount]int
	for region := range offsetSeconds {
		offsetSeconds[region] = choose(random, 0, 0, 0, -20, 3, 60)
	}
	w, origin := newLeadWorld(t, offsetSeconds), topology.RegionID(random.IntN(2))
	cutStepIndex, isOriginCut := random.IntN(6), random.IntN(4) == 0
	cutRegion := 1 - origin
	if isOriginCut {
		cutRegion, cutStepIndex = origin, 3
	}
	t.Logf("offset_seconds=%v origin=%d cut_step_index=%d is_origin_cut=%t", offsetSeconds, origin, cutStepIndex, isOriginCut)
	var restart func()
	var expected time.Duration
	for stepIndex := range 4 {
		duration := time.Duration(1+random.IntN(12)) * time.Second
		switch stepIndex {
		case 1:
			restart = w.stopRegion(2)
			w.advanceWithEntries(duration)
		case 2:
			setBlocked(w, w.layout[origin].Name+":0", true)
			expected = duration
		case 3:
			setBlocked(w, w.layout[origin].Name+":0", false)
		}
		if stepIndex == cutStepIndex {
			w.isolateRegion(cutRegion, true)
		}
		w.advanceWithEntries(duration)
	}
	restart()
	isolated := w.isolated &^ topology.RegionSet(0).With(2)
	w.advanceWithEntries(time.Duration(choose(random, 0, 0, 2, 12)) * time.Second)
	w.restoreLinks()
	w.isolated = isolated
	w.advanceWithEntries(11 * time.Second)
	requireNoError(t, w.checkExtension(w.auctionID, w.closesAt, expected))
	w.requireReload()
	w.healNetwork()
	w.advanceWithEntries(11 * time.Second)
	requireNoError(t, w.checkExtension(w.auctionID, w.closesAt, expected))
	w.checkInvariants()
}

func runMissedBlocks(t *testing.T, setBlocked blockFunction) {
	for seed := range getSeedCount() * 5 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runMissedBlock(t, seed, setBlocked)
		})
	}
}

func TestRandomClockOffsetsAndCutsChangeNoMissedOutage(t *testing.T) {
	runMissedBlocks(t, switchTradingOff)
}

func TestRandomClockOffsetsAndCutsChangeNoMissedPause(t *testing.T) {
	runMissedBlocks(t, pauseDrop)
}

// missBlock has the east block the auction from 20 s to 30 s of the south's 50 s of downtime.
// changeClocks runs at 10 s, 25 s and 40 s, with an eventIndex of 0 to 2. It takes at most 5 s.
func (w *leadWorld) missBlock(setBlocked blockFunction, changeClocks func(eventIndex int)) error {
	start, restart := w.now, w.stopRegion(2)
	advanceToSecond := func(second int) { w.advanceWithEntries(start.Add(time.Duration(second) * time.Second).Sub(w.now)) }
	for eventIndex := range 3 {
		advanceToSecond(10 + 15*eventIndex)
		changeClocks(eventIndex)
		if advanceToSecond(20 + 10*eventIndex); eventIndex < 2 {
			setBlocked(w, operator, eventIndex == 0)
		}
	}
	advanceToSecond(50)
	restart()
	w.healNetwork()
	w.advanceWithEntries(11 * time.Second)
	return w.checkExtension(w.auctionID, w.closesAt, 10*time.Second)
}

// runClockSteps steps the clocks of the deciding region or the third, before, during or after the blocked time.
func runClockSteps(t *testing.T, setBlocked blockFunction) {
	for region := range 2 {
		for _, offsetSeconds := range [][2]int{{0, 15}, {0, -15}, {4, 0}, {-15, 0}, {15, 0}} {
			for stepIndex := range 3 {
				t.Run(fmt.Sprintf("region=%d/offset_seconds=%v/event_index=%d", region, offsetSeconds, stepIndex), func(t *testing.T) {
					var initial [outageRegionCount]int
					initial[region] = offsetSeconds[0]
					w := newLeadWorld(t, initial)
					err := w.missBlock(setBlocked, func(eventIndex int) {
						if eventIndex == stepIndex {
							w.cellTimeOffsets[region] = time.Duration(offsetSeconds[1]) * time.Second
						}
					})
					// The deciding region's fast clocks are corrected, and its time is still at half speed at its second action.
					isSlowed := region == 0 && offsetSeconds[0] > 0 && stepIndex < 2 && 10+15*stepIndex+2*offsetSeconds[0] > 30
					if hasTimestampStep := offsetSeconds[1] > 0 && stepIndex == 1; isSlowed || hasTimestampStep {
						expectedfailure.Require(t, "outage-misdated-by-clock-step", err)
					} else {
						requireNoError(t, err)
					}
				})
			}
		}
	}
}

func TestClockStepsOfOtherRegionsChangeNoMissedOutage(t *testing.T) {
	runClockSteps(t, switchTradingOff)
}

func TestClockStepsOfOtherRegionsChangeNoMissedPause(t *testing.T) {
	runClockSteps(t, pauseDrop)
}

// The auction closes at 90 s. The west is cut off from the start, and the south is down from 70 s to 110 s.
func TestMissedActionAffectsOnlyAuctionThatHadTimeLeftUnderClockOffsets(t *testing.T) {
	for _, offsetSeconds := range [][outageRegionCount]int{{0, 60, 0}, {60, 0, 0}, {0, 0, 60}, {-20, 60, 3}} {
		for action, expectedState := range map[string]string{"PAUSE": "LISTING_STATE_OPEN", "CANCEL": "LISTING_STATE_CANCELLED"} {
			for second, expected := range map[time.Duration]string{89: expectedState, 91: "LISTING_STATE_EXPIRED"} {
				t.Run(fmt.Sprintf("offset_seconds=%v/%s/second=%d", offsetSeconds, action, second), func(t *testing.T) {
					w := newLeadWorld(t, offsetSeconds)
					w.isolateRegion(1, true)
					w.advanceWithEntries(70 * time.Second)
					restart := w.stopRegion(2)
					w.advanceWithEntries((second - 70) * time.Second)
					w.requireWrite("ok", operator, controlDropFormat, w.dropID, action)
					w.advanceWithEntries((110 - second) * time.Second)
					restart()
					w.restoreLinks()
					w.isolateRegion(1, true)
					w.advanceWithEntries(11 * time.Second)
					requireEqual(t, "state", w.getListing(w.auctionID).GetState().String(), expected)
				})
			}
		}
	}
}

// The west's clocks are fast and it is cut off. The east restarts before its actions, which its log cannot tell from a step.
func TestRestartOfDecidingRegionDuringDecayChangesNoMissedOutage(t *testing.T) {
	w := newLeadWorld(t, [outageRegionCount]int{0, 60, 0})
	expectedfailure.Require(t, "outage-misdated-by-timestamp-lead", w.missBlock(switchTradingOff, func(eventIndex int) {
		if eventIndex == 0 {
			w.isolateRegion(1, true)
			restart := w.stopRegion(0)
			w.advanceWithEntries(2 * time.Second)
			restart()
		}
	}))
}

// The south is cut off. The east pauses the drop from 5 s to 17 s, and the south a second later. That blocks the auction for 13 s.
func TestPauseOnBothSidesOfCutCountsOnceUnderClockOffsets(t *testing.T) {
	for _, offsetSeconds := range [][outageRegionCount]int{{0, 0, 0}, {20, 0, 0}, {0, 20, 0}, {0, 0, 20}, {6, 0, 0}, {0, 6, 0}, {-20, 0, 0}} {
		t.Run(fmt.Sprint("offset_seconds=", offsetSeconds), func(t *testing.T) {
			w := newLeadWorld(t, offsetSeconds)
			w.isolateRegion(2, true)
			w.advanceWithEntries(5 * time.Second)
			for _, isBlocked := range []bool{true, false} {
				pauseDrop(w, operator, isBlocked)
				w.advanceWithEntries(time.Second)
				pauseDrop(w, "south:0", isBlocked)
				w.advanceWithEntries(11 * time.Second)
			}
			w.healNetwork()
			w.advanceWithEntries(11 * time.Second)
			requireNoError(t, w.checkExtension(w.auctionID, w.closesAt, 13*time.Second))
		})
	}
}

// The west's clocks are fast. The finalization is 2 s into a pause of a draw and an auction that the south has created.
func TestFinalizationDuringPauseUnderTimestampLeadCountsItOnce(t *testing.T) {
	for _, lead := range []time.Duration{0, 5 * time.Second, 40 * time.Second} {
		for _, duration := range []time.Duration{3 * time.Second, 18 * time.Second, 50 * time.Second} {
			t.Run(fmt.Sprintf("lead=%v/duration=%v", lead, duration), func(t *testing.T) {
				w := newCheckedWorld(t)
				w.setVersion(format.Version2)
				w.cellTimeOffsets[1] = lead
				auctionDropID, auction, _ := w.createSouthAuction("south:0")
				drawID := w.requireWrite("ok", "south:0", createDropFormat, "regions: 'south' stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000").Reference
				closesAt := w.now.Add(time.Minute)
				controlDrops := func(action string) {
					w.requireWrite("ok", operator, controlDropFormat, auctionDropID, action)
					w.requireWrite("ok", operator, controlDropFormat, drawID, action)
				}
				w.advanceWithEntries(time.Second)
				controlDrops("PAUSE")
				w.advanceWithEntries(2 * time.Second)
				w.setVersion(format.Latest)
				w.advanceWithEntries(duration - 2*time.Second)
				controlDrops("RESUME")
				w.advanceWithEntries(time.Second)
				requireNoError(t, w.checkExtension(auction, closesAt, duration))
				drawClosesAt := hlc.Timestamp(w.getShardView(southShard, drawID).GetDraw().GetClosesAt())
				requireEqual(t, "extension of the draw", drawClosesAt.Sub(closesAt).Round(time.Millisecond), duration)
			})
		}
	}
}
