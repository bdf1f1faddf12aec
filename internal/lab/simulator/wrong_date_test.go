package simulator

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

var allVersions = []format.Version{format.OldestServing, format.Latest}

// runDateCases runs body in worlds of two and of three regions.
func runDateCases(t *testing.T, versions []format.Version, body func(*testing.T, *script)) {
	runDateCasesWithRegions(t, 2, versions, body)
	runDateCasesWithRegions(t, 3, versions, body)
}

// runDateCasesWithRegions runs body in a world of regionCount regions with one cell each. The sender is in the first, on machines 0 to 2.
func runDateCasesWithRegions(t *testing.T, regionCount int, versions []format.Version, body func(*testing.T, *script)) {
	t.Run(fmt.Sprint("region_count=", regionCount), func(t *testing.T) {
		runRollbackCases(t, versions, func(t *testing.T, c rollbackCase) {
			regions := append(c.regions, newRegion(2, 3, 1))[:regionCount]
			reportFailures(t, runScript(c.options, func(source) []topology.RegionSpecification { return regions }, func(world *simulation) {
				s := newFirstAndLastShardScript(world)
				s.setDefaultLedgerRetention()
				body(t, s)
			}).Failures)
		})
	})
}

func setClockOffsets(machines []*machine, offset time.Duration) {
	for _, member := range machines {
		member.clockOffset = offset
	}
}

// restartAfterDowntime stops machines for downtime, and starts them after beforeStart.
func (s *script) restartAfterDowntime(machines []*machine, downtime time.Duration, beforeStart func()) {
	for _, member := range machines {
		member.killProcess()
	}
	s.runFor(downtime)
	beforeStart()
	for _, member := range machines {
		member.startProcess()
	}
}

// restartFirstCell does not raise cellClockLead, so an entry with a date of the future fails the run.
func (s *script) restartFirstCell(offset time.Duration) {
	s.restartAfterDowntime(s.machines[:3], time.Second, func() { setClockOffsets(s.machines[:3], offset) })
}

func (s *script) sendOnce(request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
	attempt := s.beginAttempt(write{request: request, entry: s.findLeader(s.shard)})
	s.runUntil(s.now+recoveryTimeout, func() bool { return attempt.isFinished })
	return attempt.response
}

func (s *script) checkLedgerRetained(player string) error {
	if firstSequence, _ := s.getState(s.getShard(player)).Ledger().GetRange(); firstSequence > 1 {
		return fmt.Errorf("the shard of player=%s has pruned its ledger up to sequence=%d", player, firstSequence)
	}
	return nil
}

func TestCellThatStartsWithWrongDateTakesTheOthersTime(t *testing.T) {
	t.Parallel()
	runDateCasesWithRegions(t, 3, allVersions, func(t *testing.T, s *script) {
		listingID := s.requireAuction(time.Hour)
		// The second start has only the first one's entries to go by.
		for range 2 {
			s.restartFirstCell(clockError)
			s.awaitRecovery()
		}
		s.requireBid(s.receiver, listingID, 20)
		s.checkWorldTime(t)
		s.requireTrueTime(s.sender)
		setClockOffsets(s.machines[:3], 0)
		s.runFor(time.Second)
		s.requireTrueTime(s.sender)
	})
}

func TestTwoNodesThatStartWithWrongDateDoNotSetTheirCellsTime(t *testing.T) {
	t.Parallel()
	runDateCases(t, allVersions, func(t *testing.T, s *script) {
		followers := s.getCell()[1:]
		s.restartAfterDowntime(followers, 0, func() { setClockOffsets(followers, clockError) })
		s.checkWorldTime(t)
		s.requireTrueTime(s.sender)
	})
}

// The leader's clock is right, and it has the other region's answer before the followers, whose clocks are the cell's median.
func TestLeaderWaitsForTwoNodesWithWrongDateToCheckIt(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		c.runWithoutAudit(t, func(s *script) {
			s.setDefaultLedgerRetention()
			followers := s.getCell()[1:]
			heal := s.network.cutLinks(followers, s.machines[3:], false)
			s.restartAfterDowntime(followers, 0, func() { setClockOffsets(followers, clockError) })
			s.runFor(1200 * time.Millisecond)
			heal()
			s.checkWorldTime(t)
			s.requireTrueTime(s.sender)
		})
	})
}

func TestCellThatStartsInThePastTakesTheOthersTime(t *testing.T) {
	t.Parallel()
	runDateCases(t, allVersions, func(t *testing.T, s *script) {
		s.restartFirstCell(-clockError)
		s.checkWorldTime(t)
		s.requireTrueTime(s.sender)
	})
}

func TestWorldStartsAfterDowntimeWithOneWrongDate(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		regionCount int
		offset      time.Duration
	}{{3, clockError}, {3, -clockError}, {2, -clockError}} {
		runDateCasesWithRegions(t, test.regionCount, allVersions, func(_ *testing.T, s *script) {
			s.restartAfterDowntime(s.machines, time.Hour, func() { setClockOffsets(s.machines[:3], test.offset) })
			s.awaitRecovery()
			s.runFor(time.Second)
			s.requireTrueTime(s.sender)
			s.requireTrueTime(s.receiver)
		})
	}
}

// The first cell's clocks continue from its shutdown, so it has no gap and serves at once.
func TestCellWithStoppedClocksDoesNotSetTheOthersDate(t *testing.T) {
	t.Parallel()
	for _, isSecondRegionCut := range []bool{false, true} {
		runDateCases(t, allVersions, func(_ *testing.T, s *script) {
			heal := func() {}
			if isSecondRegionCut {
				heal = s.network.cutLinks(s.machines[3:6], slices.Concat(s.machines[:3], s.machines[6:]), false)
			}
			s.restartAfterDowntime(s.machines, time.Hour, func() { setClockOffsets(s.machines[:3], -time.Hour) })
			s.runFor(10 * time.Second)
			s.requireTrueTime(s.receiver)
			heal()
			s.restartFirstCell(0)
			s.awaitRecovery()
		})
	}
}

func TestCellWhoseLogLeadsItsClocksChecksItsDateOnce(t *testing.T) {
	t.Parallel()
	runDateCases(t, allVersions, func(_ *testing.T, s *script) {
		s.startIsolatedWithWrongDate()()
		s.restartFirstCell(0)
		s.runFor(5 * time.Second)
		request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: s.sender}}}
		for end := s.now + 10*time.Second; s.now < end; s.runFor(20 * time.Millisecond) {
			startedAt := s.now
			code, _ := s.executeRead(s.shard, request)
			if latency := s.now - startedAt; code != "ok" || latency > 50*time.Millisecond {
				s.failRun("a local read has code=%q and latency=%s", code, latency)
			}
		}
	})
}

func TestIsolatedCellServesByItsDateAfterDowntime(t *testing.T) {
	t.Parallel()
	runDateCases(t, allVersions, func(_ *testing.T, s *script) {
		heal := s.isolateFirstCell()
		s.restartAfterDowntime(s.machines, time.Hour, func() {})
		s.runFor(5 * time.Second)
		s.requireTrueTime(s.sender)
		s.requireTransfers(s.sender, 1)
		heal()
		s.requireGold(s.receiver, 1001)
	})
}

// startIsolatedWithWrongDate returns once the first cell serves by that date.
func (s *script) startIsolatedWithWrongDate() (heal func()) {
	heal, s.cellClockLead = s.isolateFirstCell(), clockError
	s.restartFirstCell(clockError)
	s.runFor(10 * time.Second)
	return heal
}

// An isolated cell cannot tell a wrong date from downtime, after which it must serve by its date.
func TestIsolatedCellWithWrongDateKeepsItsAuctionOpen(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, []format.Version{format.Latest}, func(t *testing.T, c rollbackCase) {
		c.runWithoutAudit(t, func(s *script) {
			listingID, bidder := s.requireAuction(time.Hour), s.createPlayer(0, 2000)
			s.startIsolatedWithWrongDate()
			request := s.newRequest(bidder, `bid{listing_id:%d currency:"gold" amount:20}`, listingID)
			request.IdempotencyKey = "bid"
			if code := s.sendOnce(request).GetError().GetCode(); code != "" {
				t.Errorf("a bid an hour before the close has code=%s", code)
			}
		})
	})
}

func TestIsolatedCellWithWrongDateKeepsItsLedger(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		c.runWithoutAudit(t, func(s *script) {
			s.setDefaultLedgerRetention()
			s.startIsolatedWithWrongDate()
			s.runFor(time.Minute)
			s.requireNoError(s.checkLedgerRetained(s.sender))
		})
	})
}

// checkTimeLead returns an error if the sender's shard is over a minute ahead of the true time.
func (s *script) checkTimeLead() error {
	if lead := s.getClock(s.sender).Now.Sub(s.getWallTime()); lead > time.Minute {
		return fmt.Errorf("the time of shard=%s leads the true time by %v", s.shard, lead)
	}
	return nil
}

// With two regions the vote is a tie, which the later date wins.
func TestCellWithWrongDateTakesTheTimeOfTheOnlyOtherRegion(t *testing.T) {
	t.Parallel()
	// The first cell restarts alone, or with the whole world.
	for _, restartedCount := range []int{3, 6} {
		runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
			c.runWithoutAudit(t, func(s *script) {
				s.cellClockLead = clockError
				s.restartAfterDowntime(s.machines[:restartedCount], time.Hour, func() { setClockOffsets(s.machines[:3], clockError) })
				s.runFor(10 * time.Second)
				expectedfailure.Require(t, "K13", s.checkTimeLead())
			})
		})
	}
}

func TestCellDoesNotStartWithADateThatIsMinutesFast(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		c.runWithoutAudit(t, func(s *script) {
			s.cellClockLead = 3 * time.Minute
			s.restartAfterDowntime(s.machines[:3], 10*time.Second, func() { setClockOffsets(s.machines[:3], s.cellClockLead) })
			s.runFor(10 * time.Second)
			expectedfailure.Require(t, "U21", s.checkTimeLead())
		})
	})
}

func TestWrongDateOfOneOfTwoRegionsPrunesNoLedger(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		c.runWithoutAudit(t, func(s *script) {
			s.setDefaultLedgerRetention()
			s.cellClockLead = clockError
			s.restartFirstCell(clockError)
			s.beginWrite(s.sender, transferFormat, s.receiver, 1)
			s.runFor(time.Minute)
			s.requireNoError(errors.Join(s.checkLedgerRetained(s.sender), s.checkLedgerRetained(s.receiver)))
		})
	})
}
