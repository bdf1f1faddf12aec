package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/sequencer"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// detectionTimeout is the time after a fault's start from which bystanders must not notice it.
const detectionTimeout = 3 * time.Second

// runSlowNodeCase runs body in a balanced world of two regions, each a cell with six
// shards. The seeds reach the other region directly and through gateways.
func runSlowNodeCase(t *testing.T, body func(*script)) {
	for _, seed := range []uint64{0, 2} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			getRegions := func(source) []topology.RegionSpecification {
				return []topology.RegionSpecification{newRegion(0, 3, 6), newRegion(1, 3, 6)}
			}
			reportFailures(t, runScript(Options{Seed: seed}, getRegions, func(s *simulation) {
				current := &script{faultInjector: newFaultInjector(s), requests: &workload{simulation: s}}
				for _, member := range s.machines {
					member.maxSyncLatency = time.Millisecond
				}
				current.sender, current.receiver = current.createPlayer(0, 0), current.createPlayer(topology.NewShardID(1, 0), 1000)
				s.runFor(5 * time.Second)
				for _, member := range s.machines {
					current.requireLeadershipCount(member, 2, "at the start")
				}
				body(current)
			}).Failures)
		})
	}
}

func (s *script) requireLeadershipCount(member *machine, expectedCount int, when string) {
	count := 0
	for _, shard := range s.world.Regions.ListShards() {
		if s.findLeader(shard) == member {
			count++
		}
	}
	if count != expectedCount {
		s.failRun("node=%d leads %d shards %s; expected %d", member.id, count, when, expectedCount)
	}
}

func (s *script) countElections() (count uint64) {
	for _, member := range s.machines {
		count += member.process.engine.GetStatus().ElectionCount
	}
	return count
}

// requireNoElection runs for duration.
func (s *script) requireNoElection(duration time.Duration, when string) {
	previousCount := s.countElections()
	if s.runFor(duration); s.countElections() != previousCount {
		s.failRun("%d elections took place %s; expected none", s.countElections()-previousCount, when)
	}
}

// requireConditions checks that only impaired, which may be nil, reports a fault.
func (s *script) requireConditions(impaired *machine, expected string) {
	for _, member := range s.machines {
		if condition := member.process.engine.GetStatus().Condition; member == impaired && condition != expected || member != impaired && condition != "healthy" {
			s.failRun("node=%d has condition=%q; expected %q at the impaired node and healthy elsewhere", member.id, condition, expected)
		}
	}
}

func TestNodeThatLosesOtherRegionsGivesUpItsShardsAndUsesAnAlternateRoute(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		disconnected := s.findLeader(s.shard)
		heal := s.cutFromRegions(disconnected)
		s.runFor(detectionTimeout)
		s.requireLeadershipCount(disconnected, 0, "without links to other regions")
		s.requireConditions(disconnected, "disconnected")
		// Requests that cross the regions in either direction, and one that enters at the node itself.
		s.requireOutcome(s.beginAttempt(write{request: s.newRequest(s.receiver, transferFormat, s.sender, 100), entry: disconnected}), outcomeOK, "")
		for _, pair := range [][2]string{{s.sender, s.receiver}, {s.receiver, s.sender}} {
			listingID := s.requireWrite(pair[0], `create_listing{item{asset:"ore" quantity:1} currency:"gold" auction{starting_bid:10} duration_ms:600000}`).Id
			bid := s.newRequest(pair[1], `bid{listing_id:%d currency:"gold" amount:20}`, listingID)
			s.requireOutcome(s.beginAttempt(write{request: bid, entry: s.findLeader(s.getShard(pair[1])), wait: time.Second}), outcomeOK, "")
		}
		s.requireNoElection(20*time.Second, "while the links stayed cut")
		heal()
		s.runFor(22 * time.Second)
		s.requireLeadershipCount(disconnected, 2, "after the heal and the backoff")
	})
}

func TestCutOfAWholeRegionMovesNoLeadership(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		for _, duration := range []time.Duration{2 * time.Second, 2300 * time.Millisecond, 6 * time.Second} {
			heal := s.network.cutLinks(s.machines[:3], s.machines[3:], false)
			s.requireNoElection(2*time.Second, "at the start of a cut")
			for _, member := range s.machines {
				if member.process.engine.GetUnreachableRegions() == 0 {
					s.failRun("node=%d has not detected the cut after 2 s", member.id)
				}
			}
			s.requireNoElection(duration-2*time.Second, "during a cut")
			heal()
			s.requireNoElection(5*time.Second, "after a heal")
			s.requireConditions(nil, "")
		}
	})
}

func TestSecondSlowNodeGivesUpItsShardsWhileTheFirstBacksOff(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]impairment{"delay": {delay: 100 * time.Millisecond}, "bandwidth": {bytesPerSecond: 6000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSlowNodeCase(t, func(s *script) {
				heal := s.network.impairMachine(s.machines[0], impairment{delay: 15 * time.Millisecond})
				s.runFor(5 * time.Second)
				s.requireLeadershipCount(s.machines[0], 0, "with a delay of 15 ms")
				s.requireConditions(s.machines[0], "slow")
				heal()
				heal = s.network.impairMachine(s.machines[1], second)
				s.runFor(detectionTimeout)
				s.requireLeadershipCount(s.machines[1], 0, "as the second slow node")
				// The first node ends its backoff, so that the third does not lead every shard.
				s.runFor(2 * time.Second)
				s.requireLeadershipCount(s.machines[0], 3, "while its peer is slow")
				s.requireNoElection(3*time.Second, "after the handovers")
				heal()
			})
		})
	}
}

func TestBusyNodeLeadsAtMostItsShareOfACellWithoutOneNode(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		first, second, third := s.machines[0], s.machines[1], s.machines[2]
		delayMachine := func(member *machine) {
			heal := s.network.impairMachine(member, impairment{delay: 30 * time.Millisecond})
			s.runFor(detectionTimeout)
			heal()
			s.runFor(3 * time.Second)
			if condition := member.process.engine.GetStatus().Condition; condition != "recovering" {
				s.failRun("node=%d has condition=%s after its fault; expected recovering", member.id, condition)
			}
		}
		// A repeated fault keeps its backoff.
		for _, member := range []*machine{first, second, first, second} {
			delayMachine(member)
		}
		s.requireLeadershipCount(third, 6, "while both peers are recovering")
		for _, member := range s.machines {
			member.isCPUBusy = true
		}
		s.runFor(time.Second)
		s.requireLeadershipCount(third, 3, "once it is busy")
		s.requireNoElection(2*time.Second, "after the transfers")
		delayMachine(second)
		s.requireLeadershipCount(third, 3, "after another fault of a peer")
		s.runFor(time.Minute)
		s.requireLeadershipCount(third, 2, "after the backoffs")
	})
}

// keepCellBusy sends the sender's cell a write every 20 ms, until the returned function is called.
func (s *script) keepCellBusy() (stop func()) {
	isStopped := false
	var send func()
	send = func() {
		if !isStopped {
			s.startWrite(write{request: s.newRequest(s.sender, lootFormat), entry: s.machines[2]})
			s.scheduleAfter(20*time.Millisecond, send)
		}
	}
	send()
	return func() { isStopped = true }
}

func TestStarvedNodeGivesUpItsShardsUntilItsHostRecovers(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		first, second, third := s.machines[0], s.machines[1], s.machines[2]
		first.withheldTime.StealShare = 0.15
		s.requireNoElection(3*time.Second, "in a cell without work")
		first.withheldTime.StealShare = 0
		s.runFor(10 * time.Second)
		defer s.keepCellBusy()()
		first.withheldTime.StealShare = 0.33
		s.runFor(500 * time.Millisecond)
		s.requireLeadershipCount(first, 0, "with a third of its CPU time withheld")
		first.withheldTime.StealShare = 0.15
		s.runFor(3 * time.Second)
		s.requireLeadershipCount(third, 3, "while one peer is starved")
		s.requireNoElection(7*time.Second, "while the host withheld 15%")
		s.requireConditions(nil, "")
		first.withheldTime.StealShare, second.withheldTime.StealShare = 0, 0.49
		s.runFor(500 * time.Millisecond)
		s.requireLeadershipCount(second, 0, "as the next starved node")
		second.withheldTime.StealShare = 0
		s.runFor(30 * time.Second)
		s.requireLeadershipCount(second, 3, "30 s after a short episode")
		s.requireLeadershipCount(first, 0, "30 s after a long episode")
		s.runFor(40 * time.Second)
		s.requireLeadershipCount(first, 2, "after its backoff")
	})
}

func TestNodeWithFrequentShortPausesGivesUpItsShardsWithoutStealTime(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		defer s.keepCellBusy()()
		defer s.pausePeriodically(s.machines[0], 25*time.Millisecond, 107*time.Millisecond)()
		s.runFor(time.Second)
		s.requireLeadershipCount(s.machines[0], 0, "after a second of pauses")
		s.requireNoElection(10*time.Second, "while it leads nothing")
	})
}

func TestStarvedNodeWinsNoElectionEvenAgainstABusyPeer(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		lost, starved, busy := s.machines[0], s.machines[1], s.machines[2]
		defer s.keepCellBusy()()
		starved.withheldTime.StealShare = 0.55
		s.runFor(2 * time.Second)
		busy.isCPUBusy = true
		s.runFor(time.Second)
		expectedCount := starved.process.engine.GetStatus().ElectionCount
		lost.killProcess()
		s.runFor(3 * time.Second)
		if s.requireLeadershipCount(busy, 6, "beside a lost and a starved node"); starved.process.engine.GetStatus().ElectionCount != expectedCount {
			s.failRun("the starved node=%d has won an election; expected none", starved.id)
		}
		lost.startProcess()
	})
}

func TestBusyNodeWithSpareCPUTimeLeadsForPeersOnSlowerHosts(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		first, second, busy := s.machines[0], s.machines[1], s.machines[2]
		defer s.keepCellBusy()()
		busy.isCPUBusy, s.affordableIntervals = true, []time.Duration{sequencer.ShortRoundInterval}
		first.withheldTime.StealShare, second.withheldTime.StealShare = 0.2, 0.2
		s.runFor(2 * time.Second)
		s.requireLeadershipCount(busy, 6, "beside two slower hosts")
		first.withheldTime.StealShare = 0
		s.requireNoElection(8*time.Second, "in a gap between the episodes of a host")
		s.affordableIntervals = nil
		s.runFor(2 * time.Second)
		s.requireLeadershipCount(busy, 3, "once its CPU time is scarce")
	})
}

func TestCellWhoseHostsAllWithholdCPUTimeMovesNoLeadership(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		defer s.keepCellBusy()()
		for index, member := range s.machines {
			member.withheldTime.StealShare = 0.3 + 0.05*float64(index)
		}
		s.requireNoElection(10*time.Second, "with similar withheld shares")
		s.requireConditions(nil, "")
	})
}

func TestBurstThatDelaysEveryNodeOfACellMovesNoLeadership(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		defer s.keepCellBusy()()
		s.runFor(time.Second)
		pauseNodes := func(members []*machine, duration time.Duration) {
			for _, member := range members {
				s.scheduleAfter(duration, s.pauseNode(member))
			}
		}
		pauseNodes(s.machines[:3], 28*time.Millisecond)
		s.requireNoElection(100*time.Millisecond, "after a pause of the whole cell")
		// The last frame may be 25 ms old, so the silence lasts 44 to 69 ms.
		pauseNodes(s.machines[:1], 44*time.Millisecond)
		s.requireNoElection(3*time.Second, "after a longer pause of one node in the same burst")
	})
}

func TestNodeThatLosesPacketsGivesUpItsShards(t *testing.T) {
	t.Parallel()
	// Detection takes two losses on every path, and a path has only 60 frames a second here.
	for lossProbability, timeout := range map[float64]time.Duration{0.03: 5 * time.Second, 0.1: detectionTimeout} {
		t.Run(fmt.Sprint(lossProbability), func(t *testing.T) {
			t.Parallel()
			runSlowNodeCase(t, func(s *script) {
				lossy := s.findLeader(s.shard)
				heal := s.network.impairMachine(lossy, impairment{lossProbability: lossProbability})
				for end := s.now + timeout; s.now < end; s.runFor(10 * time.Millisecond) {
					s.beginWrite(s.sender, `mint{reason:"loot" amounts{asset:"ore" quantity:1}}`)
				}
				for range 30 {
					s.requireLeadershipCount(lossy, 0, "under packet loss")
					s.runFor(time.Second)
				}
				heal()
			})
		})
	}
}

func TestNodeThatPausesRepeatedlyGetsNoShardBack(t *testing.T) {
	t.Parallel()
	// One pause that is too short to start an election is not yet a fault.
	const period = 5 * time.Second
	for pause, timeout := range map[time.Duration]time.Duration{300 * time.Millisecond: period + detectionTimeout, 600 * time.Millisecond: detectionTimeout} {
		t.Run(pause.String(), func(t *testing.T) {
			t.Parallel()
			runSlowNodeCase(t, func(s *script) {
				pausing := s.findLeader(s.shard)
				heal := s.pausePeriodically(pausing, pause, period)
				s.runFor(timeout)
				s.requireLeadershipCount(pausing, 0, "with repeated pauses")
				s.requireNoElection(30*time.Second, "during further pauses")
				heal()
			})
		})
	}
}

func TestPauseOfAWholeCellAndShortPausesMoveNoLeadership(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		for round := range 12 {
			duration, members := 90*time.Millisecond, s.machines[round%3:][:1]
			if round%4 == 0 {
				duration, members = 300*time.Millisecond, s.machines[:3]
			}
			for _, member := range members {
				s.scheduleAfter(duration, s.pauseNode(member))
			}
			s.requireNoElection(2070*time.Millisecond, fmt.Sprintf("after a pause of %d nodes for %v", len(members), duration))
		}
		s.requireConditions(nil, "")
	})
}

// Retransmissions, or a backlog, can hold up the live connections for longer than a cut takes to detect.
func TestRegionStaysReachableWhileLiveConnectionsAreStalled(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		const stall = 3 * time.Second
		for _, link := range s.network.links {
			if link.from.region != link.to.region {
				link.lastArrival[transport.ClassLive] = s.now + stall
			}
		}
		for end := s.now + stall + time.Second; s.now < end; s.runFor(50 * time.Millisecond) {
			for _, member := range s.machines {
				if unreachable := member.process.engine.GetUnreachableRegions(); unreachable != 0 {
					s.failRun("node=%d has unreachable_regions=%b; expected none", member.id, unreachable)
				}
			}
		}
	})
}

func TestStarvedLeaderFinishesASnapshotBeforeItHandsOver(t *testing.T) {
	t.Parallel()
	tuning := replication.Tuning{CheckpointInterval: 200 * time.Millisecond, RetainedLogBytes: 1, ArchivedLogBytes: 1}
	runLatencyCase(t, tuning, func(s *script) {
		cell := s.getCell()
		resume := s.pauseNode(cell[2])
		s.sendWrites(2*time.Millisecond, 3*time.Second, s.sender, lootFormat)
		defer s.network.impairMachine(cell[2], impairment{delay: 300 * time.Millisecond})()
		resume()
		isSending := func() bool {
			return slices.ContainsFunc(cell[0].process.engine.Host().GetStatus().Replicas, func(replica replication.ReplicaStatus) bool {
				return replica.Shard == s.shard && slices.ContainsFunc(replica.Followers, func(follower replication.FollowerStatus) bool { return follower.IsReceivingSnapshot })
			})
		}
		if !s.runUntil(s.now+recoveryTimeout, isSending) {
			s.failRun("node=%d has sent no snapshot", cell[0].id)
		}
		defer s.keepCellBusy()()
		cell[0].withheldTime.StealShare = 1
		if s.runUntil(s.now+recoveryTimeout, func() bool { return !isSending() }); s.findLeader(s.shard) != cell[0] {
			s.failRun("node=%d has handed over during its snapshot", cell[0].id)
		}
		if !s.runUntil(s.now+recoveryTimeout, func() bool { return s.findLeader(s.shard) != cell[0] }) {
			s.failRun("node=%d has kept its shard after its snapshot", cell[0].id)
		}
	})
}
