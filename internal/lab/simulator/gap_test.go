package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// measureStoppedTime returns the cell time of the sender's shard minus its open time, and whether it is in a grace period.
func (s *script) measureStoppedTime() (stopped time.Duration, isInGracePeriod bool) {
	s.awaitRecovery()
	s.runFor(time.Second)
	view := s.getState(s.shard).GetView()
	return view.Clock.Now.Sub(hlc.Timestamp(view.OpenClock.Now)), view.OpenClock.Cutoff < view.OpenClock.Now
}

func TestPlannedChangesOfLeaderAreNoGap(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		expected, _ := s.measureStoppedTime()
		requireNoGap := func(change string) {
			if stopped, isInGracePeriod := s.measureStoppedTime(); stopped != expected || isInGracePeriod {
				s.failRun("after %s, the shard has stopped for %v, with is_in_grace_period=%t", change, stopped-expected, isInGracePeriod)
			}
		}
		for _, member := range s.getCell() {
			restart := s.terminateNode(member)
			s.runUntil(s.now+recoveryTimeout, member.process.engine.Host().IsDrained)
			restart()
			requireNoGap("a restart")
		}
		for _, cell := range s.world.Cells[:2] {
			if !slices.Contains(cell.Shards, s.shard) {
				s.faultInjector.publishMove(topology.Move{Shard: s.shard, Cell: cell.Name})
				break
			}
		}
		requireNoGap("a move")
	})
}

// The clocks continue from the moment at which the nodes stopped, so the cell's time shows no downtime.
func TestDowntimeWithStoppedClocksIsAGap(t *testing.T) {
	t.Parallel()
	const downtime = 5 * time.Second
	reportFailures(t, runCaseVariant(0, func(s *script) {
		cell := s.getCell()
		s.restartAfterDowntime(cell, downtime, func() { setClockOffsets(cell, -downtime-time.Second) })
		if _, isInGracePeriod := s.measureStoppedTime(); !isInGracePeriod {
			s.failRun("the shard has no grace period after downtime=%v", downtime)
		}
	}))
}

func TestStatusReportsGapOfIsolatedCellWithWrongDate(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		c.runWithoutAudit(t, func(s *script) {
			s.startIsolatedWithWrongDate()
			if notices := s.getRegionStatus(0).Notices; !slices.ContainsFunc(notices, func(notice string) bool { return strings.Contains(notice, "gaps of 720h0m") }) {
				s.failRun("notices=%q, expected one about a gap of %v", notices, clockError)
			}
		})
	})
}
