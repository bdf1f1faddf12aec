package simulator

import (
	"slices"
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

func TestLeaderWithAStalledDiskHandsOverPromptly(t *testing.T) {
	t.Parallel()
	runLatencyCase(t, replication.Tuning{}, func(s *script) {
		for index, duration := range []time.Duration{300, 1000} {
			cell := s.getCell()
			if latency := s.measureFault(cell[index], duration*time.Millisecond, func() func() { return s.stallDisk(cell[0]) }); latency > maxStallLatency {
				s.failRun("a disk stall of %d ms gives max_latency=%v; expected at most %v", duration, latency, maxStallLatency)
			}
			s.runFor(5 * time.Second)
		}
	})
}

func TestStallOfAllDisksOrNodesOfABusyCellMovesNoLeadership(t *testing.T) {
	t.Parallel()
	runLatencyCase(t, replication.Tuning{}, func(s *script) {
		cell, expectedCount := s.getCell(), s.countElections()
		for _, inject := range []func(*machine) func(){s.stallDisk, s.pauseNode} {
			s.measureFault(cell[0], 300*time.Millisecond, func() func() {
				for _, member := range cell {
					s.scheduleAfter(300*time.Millisecond, inject(member))
				}
				return func() {}
			})
			s.runFor(3 * time.Second)
		}
		if count := s.countElections() - expectedCount; count != 0 {
			s.failRun("%d elections took place; expected none", count)
		}
	})
}

// No election can hide this stall, so it must cost no more than its length.
func TestCellWithoutOneMachineHoldsRequestsDuringAStall(t *testing.T) {
	t.Parallel()
	runLatencyCase(t, replication.Tuning{}, func(s *script) {
		cell := s.getCell()
		cell[2].killProcess()
		s.runFor(10 * time.Second)
		term := cell[0].process.engine.Host().GetGroupStatus(s.shard).Term
		for index, stalled := range cell[:2] {
			const duration, maxExcess = time.Second, 25 * time.Millisecond
			if latency := s.measureFault(cell[1-index], duration, func() func() { return s.pauseNode(stalled) }); latency > duration+maxExcess {
				s.failRun("a stall of node=%d for %v gives max_latency=%v; expected at most %v more", stalled.id, duration, latency, maxExcess)
			}
			s.runFor(5 * time.Second)
		}
		if actual := cell[0].process.engine.Host().GetGroupStatus(s.shard).Term; actual != term {
			s.failRun("term=%d; expected %d, as before the stalls", actual, term)
		}
		cell[2].startProcess()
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

// runLargeRegionCase runs body in two regions of two cells each, which reach each other through gateways.
func runLargeRegionCase(t *testing.T, body func(*script)) {
	getRegions := func(source) []topology.RegionSpecification {
		return []topology.RegionSpecification{newRegion(0, 6, 6), newRegion(1, 6, 2)}
	}
	reportFailures(t, runScript(Options{Seed: 1}, getRegions, func(s *simulation) {
		current := &script{faultInjector: newFaultInjector(s), requests: &workload{simulation: s}}
		for _, member := range s.machines {
			member.maxSyncLatency = time.Millisecond
		}
		current.sender = current.createPlayer(0, 0)
		s.runFor(20 * time.Second)
		body(current)
	}).Failures)
}

func TestRegionLearnsOfAVerdictAndOfItsEnd(t *testing.T) {
	t.Parallel()
	runLargeRegionCase(t, func(s *script) {
		cell := s.getCell()
		requireStalledNodes := func(expected ...topology.NodeID) {
			s.sendWritesThrough(func() *machine { return cell[1] }, 10*time.Millisecond, 100*time.Millisecond, s.sender, lootFormat)
			for _, member := range s.machines[:6] {
				if actual := member.process.engine.ListStalledNodes(); !member.process.isPaused && !slices.Equal(actual, expected) {
					s.failRun("node=%d has stalled_nodes=%v; expected %v", member.id, actual, expected)
				}
			}
		}
		resume := s.pauseNode(cell[2])
		requireStalledNodes(cell[2].id)
		resume()
		if s.runFor(50 * time.Millisecond); !slices.Equal(cell[2].process.engine.ListStalledNodes(), []topology.NodeID{cell[2].id}) {
			s.failRun("the resumed node has stalled_nodes=%v; expected itself, until it has caught up", cell[2].process.engine.ListStalledNodes())
		}
		s.runFor(200 * time.Millisecond)
		requireStalledNodes()
	})
}

// The verdict takes one way to the caller's region, and the repeated call the other.
func TestStalledGatewayOrLeaderCostsAnotherRegionOneRoundTrip(t *testing.T) {
	t.Parallel()
	runLargeRegionCase(t, func(s *script) {
		entry, localPlayer := s.machines[6], ""
		for shard := range topology.ShardID(6) {
			if !slices.Contains(s.getCell(), s.findLeader(shard)) {
				localPlayer = s.createPlayer(shard, 2000)
			}
		}
		// Local writes give each cell work.
		for index := range 6000 {
			s.scheduleAfter(time.Duration(index)*10*time.Millisecond, func() { s.beginWrite([]string{s.sender, localPlayer}[index%2], lootFormat) })
		}
		baseline := s.measureFault(entry, 0, func() func() { return func() {} })
		for _, stalled := range s.machines[:6] {
			if latency := s.measureFault(entry, time.Second, func() func() { return s.pauseNode(stalled) }); latency > 2*baseline+maxStallLatency {
				s.failRun("a stall of node=%d gives max_latency=%v; expected at most %v more than twice %v", stalled.id, latency, maxStallLatency, baseline)
			}
			s.runFor(7 * time.Second)
		}
	})
}
