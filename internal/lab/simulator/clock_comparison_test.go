package simulator

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Unless a test raises cellClockLead, any entry with a date of the future fails its run.

const fastClockOffset = 3 * time.Minute

var latestVersion = []format.Version{format.Latest}

// runComparisonCases runs body once the regions have compared their clocks.
func runComparisonCases(t *testing.T, body func(*testing.T, *script)) {
	runDateCases(t, latestVersion, func(t *testing.T, s *script) {
		s.runFor(5 * time.Second)
		body(t, s)
	})
}

// requireLastingTrueTime outlasts the delay after which a node may follow a step.
func (s *script) requireLastingTrueTime() {
	s.runFor(hlc.StepDelay + 10*time.Second)
	s.requireTrueTime(s.sender)
	s.requireTrueTime(s.receiver)
}

// The other regions keep running, and slew slowly enough to stay continuous with their last agreement.
func TestRestartedCellKeepsItsTimeAgainstRegionsWithWrongClocks(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{1800 * time.Millisecond, -1800 * time.Millisecond} {
		runComparisonCases(t, func(_ *testing.T, s *script) {
			s.cellClockLead = max(0, offset)
			for index := range time.Duration(6) {
				setClockOffsets(s.machines[3:], (index+1)*offset/6)
				s.runFor(3 * time.Second)
			}
			for _, restarted := range [][]*machine{s.machines[:1], s.machines[1:2], s.machines[2:3], s.machines[:3]} {
				s.restartAfterDowntime(restarted, 0, func() {})
				s.awaitRecovery()
				s.runFor(5 * time.Second)
				s.requireTrueTime(s.sender)
			}
			setClockOffsets(s.machines[3:], 0)
			s.runFor(time.Second)
			s.acceptClocks()
		})
	}
}

func TestCellFollowsAStepThatAnotherRegionConfirms(t *testing.T) {
	t.Parallel()
	runDateCasesWithRegions(t, 2, latestVersion, func(_ *testing.T, s *script) {
		s.restartWithClocks(s.machines[:3], 3*time.Second)
		setClockOffsets(s.machines[:3], 0)
		s.requireLastingTrueTime()
	})
}

func TestCellHoldsAStepThatNoOtherRegionConfirms(t *testing.T) {
	t.Parallel()
	for _, isIsolated := range []bool{false, true} {
		runDateCasesWithRegions(t, 2, latestVersion, func(_ *testing.T, s *script) {
			if isIsolated {
				defer s.isolateFirstCell()()
			}
			setClockOffsets(s.machines[:3], fastClockOffset)
			s.requireLastingTrueTime()
		})
	}
}

func TestRunningRegionKeepsItsTimeAgainstTwoThatStartWithSlowClocks(t *testing.T) {
	t.Parallel()
	runDateCasesWithRegions(t, 3, latestVersion, func(_ *testing.T, s *script) {
		s.runFor(5 * time.Second)
		s.restartAfterDowntime(s.machines[3:], 10*time.Second, func() { setClockOffsets(s.machines[3:], -5*time.Second) })
		s.runFor(20 * time.Second)
		s.requireTrueTime(s.sender)
		setClockOffsets(s.machines[3:], 0)
		s.runFor(time.Second)
		s.acceptClocks()
	})
}

// Such a step has the same readings as the correction of the clocks after a suspension of every machine.
func TestStepOfEveryClockOfTheWorldIsNotFollowed(t *testing.T) {
	t.Parallel()
	getRegions := func(source) []topology.RegionSpecification {
		return []topology.RegionSpecification{newRegion(0, 3, 1), newRegion(1, 3, 1)}
	}
	reportFailures(t, runScript(Options{}, getRegions, func(world *simulation) {
		s := newFirstAndLastShardScript(world)
		s.cellClockLead = fastClockOffset
		setClockOffsets(s.machines, fastClockOffset)
		s.runFor(hlc.StepDelay + 10*time.Second)
		expectedfailure.Require(t, "U21", s.checkTimeLead())
	}).Failures)
}

// runUnsureCellCase restarts two nodes of a world's only cell after downtime, one with the clock error offset. The third is dead and demoted.
func runUnsureCellCase(t *testing.T, downtime, offset time.Duration, body func(*script)) {
	getRegions := func(source) []topology.RegionSpecification { return []topology.RegionSpecification{newRegion(0, 3, 2)} }
	reportFailures(t, runScript(Options{}, getRegions, func(world *simulation) {
		s := newFirstAndLastShardScript(world)
		dead, wrong := s.machines[0], s.machines[1]
		dead.killProcess()
		s.runFor(30 * time.Second)
		s.restartAfterDowntime(s.machines[1:], downtime, func() { wrong.clockOffset = offset })
		s.runFor(15 * time.Second)
		body(s)
		wrong.clockOffset = 0
		dead.startProcess()
		s.awaitRecovery()
	}).Failures)
}

// newDatedMint returns a mint whose key is lead after the true time.
func (s *script) newDatedMint(lead time.Duration) *sunreachv1.WriteRequest {
	request := s.newRequest(s.sender, movedMint)
	request.IdempotencyKey = client.DeriveKey(s.getWallTime().Add(lead).Time(), s.sender)
	return request
}

// The slow clock continues from the shutdown.
func TestCurrentKeyExecutesBesideADemotedNodeAndASlowClock(t *testing.T) {
	t.Parallel()
	const downtime = 310 * time.Second
	runUnsureCellCase(t, downtime, -downtime, func(s *script) {
		var failure error
		if response := s.sendOnce(s.newDatedMint(0)); response.GetOutcome() != outcomeOK {
			failure = fmt.Errorf("a mint with a current key has response {%v}, expected ok", response)
		}
		expectedfailure.Require(t, "core12-2", failure)
	})
}

// A move's key horizon is the shard's timestamp plus idempotency.MaxClockLead, so a later key would execute again under the new ID.
func TestUnsureLeaderExecutesNoKeyBeyondTheKeyHorizon(t *testing.T) {
	t.Parallel()
	runUnsureCellCase(t, 0, time.Hour, func(s *script) {
		if response := s.sendOnce(s.newDatedMint(50 * time.Minute)); response.GetError().GetCode() != "unavailable" {
			s.failRun("a mint whose key is 50 minutes ahead has response {%v}, expected unavailable", response)
		}
		request := s.newDatedMint(4 * time.Minute)
		first, newID := s.sendOnce(request), s.world.Regions.FormatPlayer(topology.PlayerID{Account: 7001})
		s.requireWrite(s.sender, `move_player{new_player:%q}`, newID)
		s.runFor(time.Second)
		if first.GetOutcome() != outcomeOK {
			s.failRun("a mint whose key is 4 minutes ahead has response {%v}, expected ok", first)
		}
		s.requests.repeatUnderNewID(committedWrite{request: request, response: first}, newID)
		if s.runFor(3 * time.Second); s.result.EventCounts["key_repeated_after_move"] != 1 {
			s.failRun("the retry under player=%s has no result", newID)
		}
	})
}

func TestStepBesideADeadNodeLeavesTheRightNodeAccurate(t *testing.T) {
	t.Parallel()
	getRegions := func(source) []topology.RegionSpecification { return []topology.RegionSpecification{newRegion(0, 3, 2)} }
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		reportFailures(t, runScript(c.options, getRegions, func(world *simulation) {
			s := newFirstAndLastShardScript(world)
			dead, wrong, right := s.machines[0], s.machines[1], s.machines[2]
			dead.killProcess()
			wrong.clockOffset = 100 * time.Second
			s.runFor(hlc.StepDelay + 5*time.Second)
			if clock := right.process.engine.Time(); !clock.IsAccurate() {
				s.failRun("the node with the right clock has width=%v, expected an accurate interval", clock.GetWidth())
			}
			wrong.clockOffset = 0
			dead.startProcess()
			s.awaitRecovery()
		}).Failures)
	})
}
