package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/celltime"
)

const clockError = 30 * 24 * time.Hour

// checkWorldTime reports an error for each region that does not commit a
// current UUIDv7 key, or that has pruned its ledger.
func (s *script) checkWorldTime(t *testing.T) {
	s.runFor(time.Minute)
	for _, actor := range []string{s.sender, s.receiver} {
		request := s.newRequest(actor, `mint{reason:"loot" amounts{asset:"gold" quantity:1}}`)
		request.IdempotencyKey = client.DeriveKey(s.getWallTime().Time(), actor)
		var response *sunreachv1.WriteResponse
		s.startWrite(write{request: request, done: func(final *sunreachv1.WriteResponse) { response = final }})
		s.runUntil(s.now+recoveryTimeout, func() bool { return response != nil })
		if response.GetOutcome() != outcomeOK {
			t.Errorf("a mint for player=%s with a current UUIDv7 key has code=%s, expected ok", actor, response.GetError().GetCode())
		}
		shard := s.getShard(actor)
		state := s.findLeader(shard).process.engine.GetState(shard)
		if firstSequence, _ := state.Ledger().GetRange(); firstSequence > 1 {
			t.Errorf("shard=%s has pruned its ledger up to sequence=%d after %v, with retention.ledger=%v",
				shard, firstSequence, s.now, state.GetCatalog().GetRules().LedgerRetention)
		}
	}
}

// setDefaultLedgerRetention replaces the retention that the seed has drawn.
func (s *script) setDefaultLedgerRetention() {
	s.requireWrite("", "update_catalog{catalog_toml:%q}", fmt.Sprintf(catalogFormat, s.catalog.GetRules().InventoryCapacity, "168h"))
}

// startPeriodicTransfers sends gold between the regions every 500 ms, for duration.
func (s *script) startPeriodicTransfers(duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += 500 * time.Millisecond {
		s.scheduleAfter(delay, func() { s.beginWrite(s.receiver, transferFormat, s.sender, 1) })
	}
}

// At no time do two nodes of the cell have a wrong clock. The first node's last
// sample stays in the median for as long as that node is down.
func TestClockOfStoppedNodeDoesNotCountTowardsMedian(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		s.setDefaultLedgerRetention()
		cell := s.getCell()
		cell[2].clockOffset = clockError
		s.runFor(2 * time.Second)
		cell[2].killProcess()
		cell[2].clockOffset = 0
		s.runFor(time.Minute)
		s.startPeriodicTransfers(4 * time.Second)
		cell[1].clockOffset = clockError
		s.runFor(2 * time.Second)
		cell[1].clockOffset = 0
		cell[2].startProcess()
		s.checkWorldTime(t)
	}))
}

// One time server gives one cell a wrong date for two seconds.
func TestWorldRecoversFromTransientClockJumpOfOneCell(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		s.setDefaultLedgerRetention()
		cell := s.getCell()
		s.startPeriodicTransfers(4 * time.Second)
		for _, offset := range []time.Duration{clockError, 0} {
			for _, member := range cell {
				member.clockOffset = offset
			}
			s.runFor(2 * time.Second)
		}
		s.checkWorldTime(t)
	}))
}

// restartWithClocks stops machines, sets their clocks and starts them again.
func (s *script) restartWithClocks(machines []*machine, offset time.Duration) {
	s.cellClockLead = max(s.cellClockLead, offset)
	for _, member := range machines {
		member.killProcess()
		member.clockOffset = offset
	}
	for _, member := range machines {
		member.startProcess()
	}
	s.awaitRecovery()
}

func (s *script) getClock(player string) hlc.LogClock {
	shard := s.getShard(player)
	return s.findLeader(shard).process.engine.GetState(shard).GetClock()
}

// requireTrueTime fails unless the deadlines of player's shard follow the true time.
func (s *script) requireTrueTime(player string) {
	if deviation := s.getClock(player).Now.Sub(s.getWallTime()); deviation.Abs() > 250*time.Millisecond {
		s.failRun("the shard of player=%s is %v off the true time", player, deviation)
	}
}

func (m *machine) getRequestTime() (now hlc.Timestamp, isBounded bool) {
	now, latest := m.process.engine.Time().GetRequestTime()
	return now, latest != celltime.MaxTime
}

func (s *script) acceptClocks() {
	for _, member := range s.machines {
		member.process.post(member.process.engine.Time().AcceptWallClock)
	}
	s.runFor(time.Second)
}

func TestRestartsInTurnDoNotAcceptHeldClockStep(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		s.setDefaultLedgerRetention()
		cell := s.getCell()
		for _, member := range cell {
			member.clockOffset = clockError
		}
		for _, member := range cell {
			member.killProcess()
			member.startProcess()
			s.awaitRecovery()
		}
		s.checkWorldTime(t)
		s.requireTrueTime(s.sender)
	}))
}

func TestFastRegionDoesNotMoveAnotherRegionsDeadlines(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		const duration = 10 * time.Second
		closesAt := s.now + duration
		listingID := s.requireAuction(duration)
		s.restartWithClocks(s.machines[6:], 3*time.Second)
		s.startPeriodicTransfers(duration)
		s.runFor(closesAt - time.Second - s.now)
		s.requireTrueTime(s.sender)
		if lead := s.getClock(s.sender).Timestamp.Sub(s.getWallTime()); lead < 2*time.Second {
			s.failRun("timestamps lead by %v, so the fast region had no effect", lead)
		}
		s.requireBid(s.receiver, listingID, 20)
		s.runFor(duration) // The last periodic transfer must precede the final audit.
	}))
}

// A cell that starts with a wrong date, and that no two regions outvote, cannot tell it from a month of downtime.
func TestCellThatStartsWithWrongDateDeletesNothing(t *testing.T) {
	t.Parallel()
	for _, isIsolated := range []bool{false, true} {
		t.Run(fmt.Sprint("is_isolated=", isIsolated), func(t *testing.T) { checkWrongDateDeletesNothing(t, isIsolated) })
	}
}

func checkWrongDateDeletesNothing(t *testing.T, isIsolated bool) {
	reportFailures(t, runCaseVariant(2, func(s *script) {
		s.setDefaultLedgerRetention()
		region := s.machines[6:]
		if isIsolated {
			s.awaitRecovery()
			s.scheduleAfter(10*time.Second, s.cutRegions())
		}
		if s.restartWithClocks(region, clockError); isIsolated {
			s.runFor(10 * time.Second)
		}
		s.startPeriodicTransfers(4 * time.Second)
		s.checkWorldTime(t)
		s.requireTrueTime(s.sender)
		if gap := s.getClock(s.receiver).UnconfirmedGap; gap < clockError-time.Minute {
			s.failRun("the unconfirmed gap is %v, expected %v", gap, clockError)
		}

		for _, member := range region {
			member.clockOffset = 0
		}
		s.acceptClocks()
		s.checkWorldTime(t)
		s.requireTrueTime(s.receiver)
		if gap := s.getClock(s.receiver).UnconfirmedGap; gap != 0 {
			s.failRun("the unconfirmed gap is %v after the acceptance, expected 0", gap)
		}
	}))
}

// Each restarted node sends its wrong wall clock until it has heard its peers.
func TestFirstSamplesOfRestartedNodesFormNoMajority(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		followers := s.getCell()[1:]
		for index := range 20 {
			follower := followers[index%2]
			follower.killProcess()
			follower.clockOffset = clockError
			follower.startProcess()
			s.runFor(400 * time.Millisecond)
		}
		s.awaitRecovery()
		s.requireTrueTime(s.sender)
	})
}

// At no time do two nodes have a wrong wall clock. The correction of the first is a step,
// and holding it would leave a second vote for the next node's wrong time.
func TestCorrectedClockFormsNoMajorityWithNextWrongClock(t *testing.T) {
	t.Parallel()
	// The short delay tests the peers' samples from before the correction.
	for _, delay := range []time.Duration{60 * time.Millisecond, 3 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runCase(t, func(s *script) {
				followers := s.getCell()[1:]
				for index := range 10 {
					follower := followers[index%2]
					follower.killProcess()
					follower.clockOffset = 3 * time.Minute
					follower.startProcess()
					for range 20 + index {
						s.beginWrite(s.sender, transferFormat, s.receiver, 1)
						s.runFor(50 * time.Millisecond)
					}
					follower.clockOffset = 0
					s.runFor(delay)
				}
				s.awaitRecovery()
				s.requireTrueTime(s.sender)
			})
		})
	}
}

func TestTimersRunAfterCellClockStepsBack(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		region := s.machines[6:]
		s.restartWithClocks(region, time.Minute)
		for _, member := range region {
			member.clockOffset = 0
		}
		s.runFor(hlc.StepDelay + 2*time.Second)
		before := s.getClock(s.receiver).Now
		s.runFor(10 * time.Second)
		if elapsed := s.getClock(s.receiver).Now.Sub(before); elapsed < 4*time.Second || elapsed > 6*time.Second {
			s.failRun("the shard's time advanced by %v in 10s, expected half of that", elapsed)
		}
		s.runFor(2 * time.Minute)
		s.requireTrueTime(s.receiver)
	}))
}

// requireClockSteps fails unless the ledger of the sender's shard has steps of the expected sizes.
func (s *script) requireClockSteps(expected ...time.Duration) {
	shard := s.getShard(s.sender)
	var actual []time.Duration
	for bounds := range slices.Chunk(s.findLeader(shard).process.engine.GetState(shard).Ledger().ListClockStepBounds(), 2) {
		actual = append(actual, hlc.Timestamp(bounds[1]).Sub(hlc.Timestamp(bounds[0])).Round(time.Second))
	}
	if !slices.Equal(actual, expected) {
		s.failRun("shard=%s has clock steps of %v, expected %v", shard, actual, expected)
	}
}

func TestLedgerRecordsClockStepsButNoDowntime(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		const step = 20 * time.Second
		cell := s.getCell()
		for _, member := range cell {
			member.killProcess()
		}
		s.runFor(5 * time.Second)
		for _, member := range cell {
			member.startProcess()
		}
		s.awaitRecovery()
		s.requireClockSteps()
		setClocks := func(offset time.Duration) {
			s.cellClockLead = max(s.cellClockLead, offset)
			for _, member := range cell {
				member.clockOffset = offset
			}
			s.runFor(time.Second)
			s.acceptClocks()
		}
		setClocks(step)
		s.requireClockSteps(step)
		setClocks(step + 2*hlc.MaxGap)
		s.requireClockSteps(step, 2*hlc.MaxGap)
		setClocks(step)
		s.requireClockSteps(step)
	}))
}

func TestNodeThatStartsWithSlowClockRecordsNoClockStep(t *testing.T) {
	t.Parallel()
	for slowIndex := range 3 {
		reportFailures(t, runCaseVariant(2, func(s *script) {
			cell := s.getCell()
			for _, member := range cell {
				member.killProcess()
			}
			s.runFor(5 * time.Second)
			cell[slowIndex].clockOffset = -time.Hour
			for _, member := range cell {
				member.startProcess()
			}
			s.awaitRecovery()
			s.requireClockSteps()
		}))
	}
}

func TestCellWhoseClocksDisagreeRecordsTheirCorrection(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		cell := s.getCell()
		for index, member := range cell {
			member.killProcess()
			member.clockOffset = time.Duration(index-21) * time.Second
		}
		s.runFor(25 * time.Second)
		for _, member := range cell {
			member.startProcess()
		}
		s.runFor(15 * time.Second)
		for _, member := range cell {
			member.clockOffset = 0
		}
		s.runFor(time.Second)
		s.acceptClocks()
		s.awaitRecovery()
		s.requireClockSteps(20 * time.Second)
	}))
}

// The first node hears a majority that includes a slow clock, then only that clock, and then every node.
func TestMajorityThatIsLostDuringTheStartRecordsNoClockStep(t *testing.T) {
	t.Parallel()
	getRegions := func(source) []topology.RegionSpecification { return []topology.RegionSpecification{newRegion(0, 5, 5)} }
	reportFailures(t, runScript(Options{}, getRegions, func(world *simulation) {
		s := &script{faultInjector: newFaultInjector(world), requests: &workload{simulation: world}}
		cell := s.getCell()
		for _, member := range cell {
			member.killProcess()
		}
		s.runFor(8 * time.Second)
		cell[2].clockOffset = -20 * time.Second
		for _, member := range cell[:3] {
			member.startProcess()
		}
		s.runFor(2 * time.Second)
		if _, isConfirmed := cell[0].getRequestTime(); !isConfirmed {
			t.Error("the median of three of five clocks is not confirmed")
		}
		cell[1].killProcess()
		s.runFor(2 * time.Second)
		if _, isConfirmed := cell[0].getRequestTime(); !isConfirmed || cell[0].process.engine.Time().IsAccurate() {
			t.Error("a node that hears only the slow clock has lost its bounds, or takes them for accurate")
		}
		for _, member := range []*machine{cell[1], cell[3], cell[4]} {
			member.startProcess()
		}
		s.awaitRecovery()
		for _, shard := range s.world.Regions.ListShards() {
			s.sender = s.createPlayer(shard, 0)
			s.requireClockSteps()
		}
	}).Failures)
}
