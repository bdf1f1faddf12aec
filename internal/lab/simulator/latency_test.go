package simulator

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

const (
	// maxBystanderLatency is the limit of G9.
	maxBystanderLatency = 150 * time.Millisecond
	lootFormat          = `mint{reason:"loot" amounts{asset:"ore" quantity:1}}`
)

// runLatencyCase runs body in two regions, each a cell of three with fast disks and tuning.
func runLatencyCase(t *testing.T, tuning replication.Tuning, body func(*script)) {
	getRegions := func(source) []topology.RegionSpecification {
		return []topology.RegionSpecification{newRegion(0, 3, 3), newRegion(1, 3, 1)}
	}
	reportFailures(t, runScript(Options{}, getRegions, func(s *simulation) {
		current := &script{faultInjector: newFaultInjector(s), requests: &workload{simulation: s}}
		s.tuning = tuning
		for _, member := range s.machines {
			member.maxSyncLatency = time.Millisecond
			member.killProcess()
			member.startProcess()
		}
		current.sender, current.receiver = current.createPlayer(0, 0), current.createPlayer(topology.NewShardID(1, 0), 1000)
		s.runFor(20 * time.Second)
		current.requireConditions(nil, "")
		body(current)
	}).Failures)
}

// sendWrites sends actor's leader a write in each interval of duration, and returns the longest time
// to a final result. The keys have a time, so that no lookup on the simulated disk adds to it.
func (s *script) sendWrites(interval, duration time.Duration, actor, format string, arguments ...any) time.Duration {
	return s.sendWritesThrough(func() *machine { return s.findLeader(s.getShard(actor)) }, interval, duration, actor, format, arguments...)
}

func (s *script) sendWritesThrough(getEntry func() *machine, interval, duration time.Duration, actor, format string, arguments ...any) (maxLatency time.Duration) {
	runningCount := 0
	for end := s.now + duration; s.now < end; s.runFor(interval) {
		request, startedAt := s.newRequest(actor, format, arguments...), s.now
		request.IdempotencyKey = client.DeriveKey(s.getWallTime().Time(), fmt.Sprint(s.now))
		runningCount++
		s.startWrite(write{request: request, entry: getEntry(), wait: 2 * time.Second, done: func(response *sunreachv1.WriteResponse) {
			if response.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
				s.failRun("request {%v} has response {%v}, expected ok", request, response)
			}
			runningCount, maxLatency = runningCount-1, max(maxLatency, s.now-startedAt)
		}})
	}
	if s.runUntil(s.now+recoveryTimeout, func() bool { return runningCount == 0 }); runningCount > 0 {
		s.failRun("%d writes of player=%s have no final result", runningCount, actor)
	}
	return maxLatency
}

func TestCellWithoutOneMachineHidesAShortStallOfAFollower(t *testing.T) {
	t.Parallel()
	runLatencyCase(t, replication.Tuning{}, func(s *script) {
		cell := s.getCell()
		measureStall := func() time.Duration {
			s.scheduleAfter(200*time.Millisecond, s.pauseNode(cell[1]))
			return s.sendWrites(10*time.Millisecond, time.Second, s.sender, lootFormat)
		}
		if latency := measureStall(); latency > maxBystanderLatency {
			s.failRun("with all machines, max_latency=%v, expected at most %v", latency, maxBystanderLatency)
		}
		cell[2].killProcess()
		s.runFor(10 * time.Second)
		var failure error
		if latency := measureStall(); latency > maxBystanderLatency {
			failure = fmt.Errorf("10 s after the loss of a machine, a follower's stall gives max_latency=%v", latency)
		}
		expectedfailure.Require(t, "K49", failure)
		cell[2].startProcess()
	})
}

func TestCatchUpOfAPausedNodeLeavesItsPeersHealthy(t *testing.T) {
	t.Parallel()
	// The log is not retained, so the paused node needs a snapshot.
	tuning := replication.Tuning{CheckpointInterval: 200 * time.Millisecond, RetainedLogBytes: 1, ArchivedLogBytes: 1}
	runLatencyCase(t, tuning, func(s *script) {
		cell := s.getCell()
		for _, member := range cell {
			defer s.network.impairMachine(member, impairment{bytesPerSecond: 100_000})()
		}
		resume := s.pauseNode(cell[2])
		s.sendWrites(10*time.Millisecond, 15*time.Second, s.sender, lootFormat)
		s.requireConditions(nil, "")
		resume()
		for end := s.now + 10*time.Second; s.now < end; s.runFor(pollInterval) {
			for _, member := range cell[:2] {
				if condition := member.process.engine.GetStatus().Condition; condition != "healthy" {
					s.failRun("node=%d has condition=%q while its peer catches up", member.id, condition)
				}
			}
		}
	})
}

// limitBandwidthToRegion queues all frames that other regions send to region at one router.
func (n *network) limitBandwidthToRegion(region topology.RegionID, bytesPerSecond int) {
	var busyUntil time.Duration
	n.onFrame = func(from, to *machine, class transport.Class, frame []byte) {
		if link := n.getLink(from, to); from.region != region && to.region == region && link.cutCount == 0 {
			busyUntil = max(busyUntil, n.now) + time.Duration(len(frame))*time.Second/time.Duration(bytesPerSecond)
			link.lastArrival[class] = max(link.lastArrival[class], busyUntil+link.latency)
		}
	}
}

func TestDrainOverASlowLinkDoesNotDelayRemoteBuys(t *testing.T) {
	t.Parallel()
	runLatencyCase(t, replication.Tuning{}, func(s *script) {
		s.requireWrite(s.sender, `mint{reason:"seed" amounts{asset:"gold" quantity:10000}}`)
		buyer := s.createPlayer(1, 0)
		listingID := s.requireWrite(s.receiver, `create_listing{item{asset:"ore" quantity:50} currency:"gold" unit_price:1 duration_ms:600000}`).Id
		measureBuys := func() time.Duration {
			return s.sendWrites(100*time.Millisecond, 2*time.Second, buyer, `buy{listing_id:%d quantity:1 currency:"gold" max_unit_price:1}`, listingID)
		}
		s.network.limitBandwidthToRegion(1, 50_000)
		baseline := measureBuys()
		heal := s.network.cutLinks(s.machines[:3], s.machines[3:], false)
		s.runFor(3 * time.Second)
		s.sendWrites(time.Millisecond, 2*time.Second, s.sender, transferFormat, s.receiver, 1)
		heal()
		engine := s.findLeader(s.getShard(buyer)).process.engine
		s.runUntil(s.now+recoveryTimeout, func() bool { return engine.GetUnreachableRegions() == 0 })
		if latency := measureBuys(); latency > baseline+maxBystanderLatency {
			t.Errorf("remote buys have max_latency=%v during the drain, and %v before the cut", latency, baseline)
		}
	})
}
