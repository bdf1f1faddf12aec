package economy_test

import (
	"fmt"
	"testing"
)

// runUnderClockOffsets runs test for each restriction that the east decides, in a world whose regions have hybrid clocks.
func runUnderClockOffsets(t *testing.T, offsetSeconds [outageRegionCount]int, test func(a *restrictedAuction, isImposed bool)) {
	runRestrictedAuctionsInWorld(t, func(t *testing.T) *world { return newLeadWorld(t, offsetSeconds).world }, remoteRestrictionSubjects, test)
}

// The south is down from 50 s to 70 s. It gets the change from the east, or from the west if the fault is "relayed".
func TestRestrictionTimeDoesNotDependOnConstantClockOffsets(t *testing.T) {
	for _, offsetSeconds := range [][outageRegionCount]int{{3, 0, 0}, {-3, 0, 0}, {0, 0, 3}, {60, 0, 0}, {0, 0, 60}, {0, 60, 0}, {-20, 60, 3}} {
		for _, fault := range []string{"none", "west_is_cut", "relayed"} {
			for _, second := range []int{59, 61} {
				t.Run(fmt.Sprintf("offset_seconds=%v/fault=%s/second=%d", offsetSeconds, fault, second), func(t *testing.T) {
					t.Parallel()
					subjects := remoteRestrictionSubjects
					if fault == "relayed" {
						subjects = []string{"remote_item"} // No shard relays a freeze.
					}
					runRestrictedAuctionsInWorld(t, func(t *testing.T) *world { return newLeadWorld(t, offsetSeconds).world }, subjects, func(a *restrictedAuction, isImposed bool) {
						if a.advanceToSecond(40); fault == "west_is_cut" {
							a.isolateRegion(1, true)
						}
						a.advanceToSecond(50)
						restart := a.stopRegion(2)
						a.advanceToSecond(second)
						a.setRestricted(isImposed)
						a.advanceToSecond(70)
						restart()
						switch a.restoreLinks(); fault {
						case "west_is_cut":
							a.isolateRegion(1, true)
						case "relayed":
							a.isolateRegion(0, true)
						}
						a.advanceToSecond(82)
						a.requireCloseResult(a.id, isImposed == (second < 60))
					})
				})
			}
		}
	}
}

func TestRestrictionDuringDeferralDoesNotDependOnConstantClockOffsets(t *testing.T) {
	for _, offsetSeconds := range [][outageRegionCount]int{{-3, 0, 0}, {0, 0, 60}, {60, 0, 0}, {0, 60, 0}} {
		for _, second := range []int{59, 61} {
			t.Run(fmt.Sprintf("offset_seconds=%v/second=%d", offsetSeconds, second), func(t *testing.T) {
				t.Parallel()
				runUnderClockOffsets(t, offsetSeconds, func(a *restrictedAuction, isImposed bool) {
					a.advanceToSecond(55)
					a.isolateRegion(1, true)
					restart := a.stopRegion(2)
					a.advanceToSecond(57)
					restart()
					a.restoreLinks()
					a.isolateRegion(1, true)
					a.advanceToSecond(second)
					a.setRestricted(isImposed)
					a.advanceToSecond(70)
					a.requireCloseResult(a.id, isImposed == (second < 60))
				})
			})
		}
	}
}

// One cell's slow clocks are corrected at 45 s, while the west is cut off, so the measured offset is outdated at the change.
func TestOffsetFromBeforeClockCorrectionDoesNotDateRestriction(t *testing.T) {
	for _, region := range []int{0, 2} {
		for _, secondsLeft := range []int{1, -1} {
			for _, restartDelaySeconds := range []int{2, 20} {
				t.Run(fmt.Sprintf("region=%d/seconds_left=%d/restart_delay_seconds=%d", region, secondsLeft, restartDelaySeconds), func(t *testing.T) {
					t.Parallel()
					var offsetSeconds [outageRegionCount]int
					offsetSeconds[region] = -8
					dueSecond := map[int]int{0: 60, 2: 52}[region]
					runUnderClockOffsets(t, offsetSeconds, func(a *restrictedAuction, isImposed bool) {
						a.advanceToSecond(44)
						a.isolateRegion(1, true)
						a.advanceToSecond(45)
						a.cellTimeOffsets[region] = 0
						a.advanceToSecond(48)
						restart := a.stopRegion(2)
						a.advanceToSecond(dueSecond - secondsLeft)
						a.setRestricted(isImposed)
						a.advanceToSecond(dueSecond + restartDelaySeconds)
						restart()
						a.healNetwork()
						a.advanceToSecond(85)
						a.requireCloseResult(a.id, isImposed == (secondsLeft > 0))
					})
				})
			}
		}
	}
}
