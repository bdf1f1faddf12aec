package simulator

import (
	"testing"
	"time"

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

func TestCellThatStartsWithWrongClocksContinuesFromARunningRegion(t *testing.T) {
	t.Parallel()
	runComparisonCases(t, func(_ *testing.T, s *script) {
		for _, offset := range []time.Duration{3 * time.Second, -8 * time.Second, clockError, fastClockOffset} {
			s.restartAfterDowntime(s.machines[:3], 10*time.Second, func() { setClockOffsets(s.machines[:3], offset) })
			s.awaitRecovery()
			s.runFor(5 * time.Second)
			s.requireTrueTime(s.sender)
		}
		s.requireLastingTrueTime()
	})
}

func TestTwoRegionsOutvoteFastClocksAfterAStartOfTheWorld(t *testing.T) {
	t.Parallel()
	runDateCasesWithRegions(t, 3, latestVersion, func(_ *testing.T, s *script) {
		s.restartAfterDowntime(s.machines, 10*time.Second, func() { setClockOffsets(s.machines[:3], fastClockOffset) })
		s.awaitRecovery()
		s.requireTrueTime(s.sender)
	})
}

func TestLeaderDatesNoEntryByTwoPeersThatStartWithFastClocks(t *testing.T) {
	t.Parallel()
	runComparisonCases(t, func(_ *testing.T, s *script) {
		followers := s.getCell()[1:]
		s.restartAfterDowntime(followers, 0, func() { setClockOffsets(followers, fastClockOffset) })
		s.runFor(15 * time.Second)
		s.requireTrueTime(s.sender)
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

func TestCellThatStartedIsolatedWithFastClocksIsCorrectedAfterTheHeal(t *testing.T) {
	t.Parallel()
	runComparisonCases(t, func(_ *testing.T, s *script) {
		const offset = 5 * time.Second
		heal := s.isolateFirstCell()
		s.cellClockLead = offset
		s.restartFirstCell(offset)
		s.runFor(5 * time.Second)
		s.requireTransfers(s.sender, 1)
		heal()
		s.runFor(25 * time.Second)
		s.requireTrueTime(s.sender)
		s.requireTrueTime(s.receiver)
	})
}

func TestSlewOfOneRegionIsUndone(t *testing.T) {
	t.Parallel()
	runComparisonCases(t, func(_ *testing.T, s *script) {
		s.cellClockLead = 3 * time.Second
		for index := range time.Duration(200) {
			setClockOffsets(s.machines[:3], index*10*time.Millisecond)
			s.runFor(100 * time.Millisecond)
		}
		s.runFor(15 * time.Second)
		s.requireTrueTime(s.sender)
		s.requireTrueTime(s.receiver)
	})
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

// Every region has restarted, so there is no witness. The slow clock continues from the shutdown.
func TestCurrentKeyExecutesBesideADemotedNodeAndASlowClock(t *testing.T) {
	t.Parallel()
	const downtime = 310 * time.Second
	for regionCount := 1; regionCount <= 2; regionCount++ {
		regions := []topology.RegionSpecification{newRegion(0, 3, 1), newRegion(1, 3, 1)}[:regionCount]
		reportFailures(t, runScript(Options{}, func(source) []topology.RegionSpecification { return regions }, func(world *simulation) {
			s := &script{faultInjector: newFaultInjector(world), requests: &workload{simulation: world}}
			s.sender = s.createPlayer(0, 0)
			dead, slow := s.machines[0], s.machines[1]
			dead.killProcess()
			s.runFor(30 * time.Second)
			s.restartAfterDowntime(s.machines[1:], downtime, func() { slow.clockOffset = -downtime })
			s.runFor(15 * time.Second)
			request := s.newRequest(s.sender, `mint{reason:"loot" amounts{asset:"gold" quantity:1}}`)
			request.IdempotencyKey = client.DeriveKey(s.getWallTime().Time(), s.sender)
			if response := s.sendOnce(request); response.GetOutcome() != outcomeOK {
				s.failRun("a mint with a current key has response {%v} with region_count=%d, expected ok", response, regionCount)
			}
			if regionCount > 1 {
				s.requireTrueTime(s.sender)
			}
			slow.clockOffset = 0
			dead.startProcess()
			s.awaitRecovery()
		}).Failures)
	}
}
