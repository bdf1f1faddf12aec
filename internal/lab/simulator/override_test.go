package simulator

import (
	"math"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// overrideReplicas follows the advice of status for member.
func (s *script) overrideReplicas(member *machine) {
	host := member.process.engine.Host()
	for _, status := range host.GetStatus().Replicas {
		if status.IsBlocked || status.HasLostQuorum {
			member.process.post(func() { s.requireNoError(host.OverrideQuarantine(status.Shard)) })
		}
	}
}

// The survivor has never restarted, so it had checked its receipts before the transfer that it lacks.
func TestSurvivorThatLacksATransferHaltsBeforeItServes(t *testing.T) {
	t.Parallel()
	runRollbackCases(t, allVersions, func(t *testing.T, c rollbackCase) {
		c.runUntilHalted(t, 1, func(s *script) {
			s.runFor(3 * time.Second)
			survivor, heal := s.machines[0], s.isolateNode(s.machines[0])
			s.runFor(2 * time.Second)
			s.requireTransfers(s.sender, 1)
			s.runFor(2 * time.Second)
			s.restartAfterDowntime(s.machines[1:3], time.Second, func() {
				for _, member := range s.machines[1:3] {
					member.disk = newDisk(s.world)
				}
				clear(s.digests)
				heal()
			})
			s.runFor(7 * time.Second)
			s.overrideReplicas(survivor)
			for range 500 {
				s.startWrite(write{request: s.newRequest(s.sender, transferFormat, s.receiver, 1), entry: survivor})
				s.runFor(10 * time.Millisecond)
			}
			if player, _ := s.getState(s.shard).FindPlayer(s.getAccount(s.sender)); player.Version != 1 {
				s.failRun("the sender has version=%d, expected only its first mint", player.Version)
			}
		})
	})
}

// overrideWithTiedClocks restarts and overrides two nodes of the first cell, of which the second has a wrong clock.
func (s *script) overrideWithTiedClocks(offset time.Duration) {
	s.machines[2].killProcess()
	s.restartAfterDowntime(s.machines[:2], time.Second, func() { s.machines[1].clockOffset = offset })
	s.runFor(7 * time.Second)
	s.overrideReplicas(s.machines[0])
	s.overrideReplicas(s.machines[1])
	s.runFor(3 * time.Second)
}

func (s *script) requireServiceAtTrueTime() {
	if s.findLeader(s.shard) == nil {
		s.failRun("shard=%s has no leader", s.shard)
	}
	s.requireWrite(s.sender, mintGoldFormat)
	s.requireTrueTime(s.sender)
	s.machines[1].clockOffset = 0
	s.machines[2].startProcess()
}

// Other cells outvote a wrong date. A smaller error only widens the interval, whose lower bound dates the entries.
func TestCellWithOneNodeDownAndOneWrongClockServesAfterRestart(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Second, time.Second, -clockError, clockError} {
		runDateCases(t, []format.Version{format.Version3, format.Latest}, func(_ *testing.T, s *script) {
			s.overrideWithTiedClocks(offset)
			s.requireWrite(s.sender, mintGoldFormat)
			if isAccurate := s.machines[0].process.engine.Time().IsAccurate(); offset.Abs() == time.Second && isAccurate {
				s.failRun("the time is accurate with clock_offset=%v", offset)
			}
			if offset == -time.Second {
				s.runFor(time.Second)
				if lag := s.getWallTime().Sub(s.getClock(s.sender).Now); lag.Round(500*time.Millisecond) != time.Second {
					s.failRun("the shard's time has lag=%v, expected that of the slow clock", lag)
				}
				s.machines[1].clockOffset = 0
				s.runFor(time.Second)
			}
			s.requireServiceAtTrueTime()
		})
	}
}

func TestCorrectedClockNarrowsIntervalOfIsolatedCell(t *testing.T) {
	t.Parallel()
	getRegions := func(source) []topology.RegionSpecification { return []topology.RegionSpecification{newRegion(0, 3, 1)} }
	for _, offset := range []time.Duration{-time.Second, time.Second, -clockError, clockError} {
		reportFailures(t, runScript(Options{initialVersion: format.Latest}, getRegions, func(world *simulation) {
			s := newFirstAndLastShardScript(world)
			s.overrideWithTiedClocks(offset)
			for _, member := range s.machines[:2] {
				if status := member.process.engine.GetStatus(); !status.TimeUncertain || math.Abs(status.TimeIntervalWidthMs-float64(offset.Abs().Milliseconds())) > 100 {
					s.failRun("node=%d has time_uncertain=%t and time_interval_width_ms=%.0f, expected %v", status.NodeId, status.TimeUncertain, status.TimeIntervalWidthMs, offset.Abs())
				}
			}
			s.machines[1].clockOffset = 0
			s.runFor(3 * time.Second)
			s.requireServiceAtTrueTime()
		}).Failures)
	}
}
