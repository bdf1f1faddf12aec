package simulator

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// maxStallLatency is the target for a write during a stall of its shard's leader.
const maxStallLatency = 100 * time.Millisecond

// measureFault starts a fault 200 ms into 1.5 s of writes through entry, ends it after duration, and returns their longest latency.
func (s *script) measureFault(entry *machine, duration time.Duration, inject func() (heal func())) time.Duration {
	s.scheduleAfter(200*time.Millisecond, func() { s.scheduleAfter(duration, inject()) })
	return s.sendWritesThrough(func() *machine { return entry }, 10*time.Millisecond, 1500*time.Millisecond, s.sender, lootFormat)
}

// A caller over HTTP, or without a batch stream, stays on its node.
func TestWritesThroughAHealthyNodeFollowAStalledLeadersSuccessor(t *testing.T) {
	t.Parallel()
	runLatencyCase(t, replication.Tuning{}, func(s *script) {
		for index, duration := range []time.Duration{1000, 55, 300, 70} {
			cell := s.getCell()
			latency := s.measureFault(cell[1+index%2], duration*time.Millisecond, func() func() { return s.pauseNode(cell[0]) })
			if s.runFor(13 * time.Second); latency > maxStallLatency || s.findLeader(s.shard) != cell[0] {
				s.failRun("a stall of %d ms gives max_latency=%v and then leader=%d; expected at most %v and %d", duration, latency, s.findLeader(s.shard).id, maxStallLatency, cell[0].id)
			}
			s.requireConditions(nil, "")
		}
	})
}

func TestBusyWorldHasNoElection(t *testing.T) {
	t.Parallel()
	getRegions := func(source) []topology.RegionSpecification {
		return []topology.RegionSpecification{newRegion(0, 3, 3)}
	}
	reportFailures(t, runScript(Options{}, getRegions, func(s *simulation) {
		current := &script{faultInjector: newFaultInjector(s), requests: &workload{simulation: s}}
		current.sender = current.createPlayer(0, 0)
		for _, member := range s.machines {
			member.maxSyncLatency = 10 * time.Millisecond
		}
		s.runFor(20 * time.Second)
		expectedCount := current.countElections()
		// The load crosses the thresholds between a busy node, one with sparse work and an idle one.
		for range 20 {
			for _, interval := range []time.Duration{20, 95, 105, 1100} {
				current.sendWrites(interval*time.Millisecond, 2*time.Second, current.sender, lootFormat)
			}
		}
		if count := current.countElections() - expectedCount; count != 0 {
			s.failRun("%d elections took place; expected none", count)
		}
	}).Failures)
}
