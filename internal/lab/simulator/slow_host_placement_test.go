package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/engine/sequencer"
)

func TestSlowNodeGivesUpItsShardsToPeersOnSlowerHosts(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.14, 0.4} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			runSlowNodeCase(t, func(s *script) {
				slow := s.machines[0]
				defer s.keepCellBusy()()
				s.machines[1].withheldTime.StealShare, s.machines[2].withheldTime.StealShare = share, share
				s.runFor(2 * time.Second)
				s.requireLeadershipCount(slow, 6, "on the fastest host")
				defer s.network.impairMachine(slow, impairment{delay: 15 * time.Millisecond})()
				s.runFor(5 * time.Second)
				s.requireConditions(slow, "slow")
				s.requireLeadershipCount(slow, 0, "with a delay of 15 ms")
				s.requireNoElection(3*time.Second, "after the transfers")
			})
		})
	}
}

func TestSlowNodePrefersThePeerOnTheFasterHost(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		slow, starved, fast := s.machines[0], s.machines[1], s.machines[2]
		defer s.keepCellBusy()()
		starved.withheldTime.StealShare = 0.2
		s.runFor(2 * time.Second)
		expectedCount := starved.process.engine.GetStatus().ElectionCount
		defer s.network.impairMachine(slow, impairment{delay: 15 * time.Millisecond})()
		s.runFor(5 * time.Second)
		if s.requireLeadershipCount(fast, 6, "beside a slow and a starved node"); starved.process.engine.GetStatus().ElectionCount != expectedCount {
			s.failRun("the starved node=%d has won an election; expected none", starved.id)
		}
	})
}

func TestBusyNodeWithScarceCPUTimeReturnsItsExcessToSlowerHosts(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		busy := s.machines[2]
		defer s.keepCellBusy()()
		busy.isCPUBusy = true
		s.machines[0].withheldTime.StealShare, s.machines[1].withheldTime.StealShare = 0.18, 0.18
		s.runFor(2 * time.Second)
		s.requireLeadershipCount(busy, 3, "beside two slower hosts")
		s.requireNoElection(5*time.Second, "after the transfers")
	})
}

func TestBusyNodeWithSpareCPUTimeReturnsNoExcessToASlowerHost(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		slow, starved, busy := s.machines[0], s.machines[1], s.machines[2]
		defer s.keepCellBusy()()
		starved.withheldTime.StealShare = 0.2
		defer s.network.impairMachine(slow, impairment{delay: 15 * time.Millisecond})()
		s.runFor(5 * time.Second)
		s.requireLeadershipCount(busy, 6, "beside a slow and a starved node")
		busy.isCPUBusy, s.affordableIntervals = true, []time.Duration{sequencer.ShortRoundInterval}
		s.requireNoElection(3*time.Second, "once the leader is busy")
	})
}
