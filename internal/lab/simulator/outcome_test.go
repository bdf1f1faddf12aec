package simulator

// These tests cover what shard.Engine answers to a single attempt.

import (
	"reflect"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

const (
	outcomeOK      = sunreachv1.Outcome_OUTCOME_OK
	outcomeRefused = sunreachv1.Outcome_OUTCOME_REFUSED
	outcomePending = sunreachv1.Outcome_OUTCOME_PENDING
	outcomeUnknown = sunreachv1.Outcome_OUTCOME_UNKNOWN
)

// floodCount is more than the admission queue of one key holds.
const floodCount = 17_000

// firstAttempt is the result of a write's first attempt.
type firstAttempt struct {
	isFinished bool
	response   *sunreachv1.WriteResponse
	latency    time.Duration
}

// beginAttempt starts a write, which its client retries as usual.
func (s *script) beginAttempt(pending write) *firstAttempt {
	first, startedAt := new(firstAttempt), s.now
	pending.onAttempt = func(response *sunreachv1.WriteResponse) {
		if !first.isFinished {
			*first = firstAttempt{true, response, s.now - startedAt}
		}
	}
	s.startWrite(pending)
	return first
}

// beginTransfer sends 100 gold through entry. A refusal of the first attempt ends it.
func (s *script) beginTransfer(entry *machine) *firstAttempt {
	return s.beginAttempt(write{request: s.newRequest(s.sender, transferFormat, s.receiver, 100), entry: entry, acceptsRefusal: true})
}

func (s *script) requireOutcome(first *firstAttempt, outcome sunreachv1.Outcome, code string) {
	s.runUntil(s.now+recoveryTimeout, func() bool { return first.isFinished })
	if first.response.GetOutcome() != outcome || first.response.GetError().GetCode() != code {
		s.failRun("the first attempt has response {%v}, expected outcome=%v and code=%q", first.response, outcome, code)
	}
}

func (s *script) requireLatency(first *firstAttempt, lower, upper time.Duration) {
	if first.latency < lower || first.latency > upper {
		s.failRun("response {%v} has latency=%v, expected %v to %v", first.response, first.latency, lower, upper)
	}
}

// A node that stops receiving has sent the first transfer on, as a proposal or
// as a forwarded call. Only the second one certainly has no effect.
func TestIsolatedNodeRefusesOnlyWritesThatItNeverSent(t *testing.T) {
	t.Parallel()
	for name, index := range map[string]int{"proposed": 0, "forwarded": 1} {
		t.Run(name, func(t *testing.T) {
			runCase(t, func(s *script) {
				entry := s.getCell()[index]
				heal := s.network.cutLinks(s.machines, []*machine{entry}, true)
				s.requireOutcome(s.beginTransfer(entry), outcomeUnknown, "unknown")
				refused := s.beginTransfer(entry)
				s.requireOutcome(refused, outcomeRefused, "unavailable")
				s.requireLatency(refused, 0, 5*time.Millisecond)
				heal()
				s.requireGold(s.sender, 900)
				s.requireGold(s.receiver, 1100)
			})
		})
	}
}

func TestWriteForwardedToUnreachableRegionIsNotRefused(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		s.awaitRecovery()
		heal := s.network.cutLinks(s.machines[:6], s.machines[6:], true)
		s.requireOutcome(s.beginTransfer(s.machines[6]), outcomeUnknown, "unknown")
		s.requireOutcome(s.beginTransfer(s.machines[6]), outcomeRefused, "region_unreachable")
		heal()
		s.requireGold(s.sender, 900)
	})
}

func TestForwardedWriteFollowsTheNextLeader(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		cell := s.getCell()
		resume := s.pauseNode(cell[0])
		s.requireOutcome(s.beginTransfer(cell[1]), outcomeOK, "")
		// The paused node still has its copy of the call.
		resume()
		s.requireGold(s.sender, 900)
	})
}

// cutForwardingPath cuts the link from the leader of the sender's shard to entry, a node of
// another cell, and its reverse unless isOneWay. No ping uses that link, so only the
// transport notices. heal discards the frames of the cut and
// restores the path, as a new connection does.
func (s *script) cutForwardingPath(isOneWay bool) (entry *machine, heal func()) {
	s.awaitRecovery()
	s.runFor(4 * time.Second) // Leaders are balanced after the start, and a new leader recalls the calls too.
	cell := s.getCell()
	entry = s.machines[slices.IndexFunc(s.machines, func(member *machine) bool { return !slices.Contains(cell, member) })]
	healLinks := s.network.cutLinks(cell[:1], []*machine{entry}, isOneWay)
	return entry, func() {
		s.network.getLink(cell[0], entry).heldFrames, s.network.getLink(entry, cell[0]).heldFrames = nil, nil
		healLinks()
		s.network.restorePath(entry, cell[0])
	}
}

func TestForwardedCallsAreSentAgainOnRestoredPath(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		ageAtHeal time.Duration
		isOneWay  bool
	}{
		"lost call":                         {300 * time.Millisecond, false},
		"lost call after routing timeout":   {1600 * time.Millisecond, false},
		"lost result after routing timeout": {1600 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			runCase(t, func(s *script) {
				entry, heal := s.cutForwardingPath(testCase.isOneWay)
				transfer := s.beginAttempt(write{request: s.newRequest(s.sender, transferFormat, s.receiver, 100), entry: entry, wait: 2 * time.Second})
				var player *sunreachv1.Player
				s.startRead(entry, newPlayerQuery(s.sender), func(response *sunreachv1.ReadResponse) { player = response.GetPlayer() })
				s.runFor(testCase.ageAtHeal)
				heal()
				s.requireOutcome(transfer, outcomeOK, "")
				s.requireLatency(transfer, testCase.ageAtHeal, testCase.ageAtHeal+500*time.Millisecond)
				if s.runFor(500 * time.Millisecond); player == nil {
					s.failRun("the read has no response after the heal, expected player=%s", s.sender)
				}
				s.requireGold(s.sender, 900)
			})
		})
	}
}

// The first copy commits and its result is lost. The peer then loses its majority, and refuses the second.
func TestRefusalOnRestoredPathIsReportedAsUnknown(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		entry, heal := s.cutForwardingPath(true)
		followers := slices.DeleteFunc(s.listShardMachines(s.shard), func(member *machine) bool { return member == s.findLeader(s.shard) })
		transfer := s.beginAttempt(write{request: s.newRequest(s.sender, transferFormat, s.receiver, 100), entry: entry, wait: 2 * time.Second})
		s.runFor(300 * time.Millisecond)
		resumes := []func(){s.pauseNode(followers[0]), s.pauseNode(followers[1])}
		s.runFor(time.Second)
		heal()
		s.requireOutcome(transfer, outcomeUnknown, "unknown")
		for _, resume := range resumes {
			resume()
		}
		s.requireGold(s.sender, 900)
	})
}

func TestForwardedWriteFollowsTheNextLeaderAfterRoutingTimeout(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		entry, heal := s.cutForwardingPath(false)
		transfer := s.beginAttempt(write{request: s.newRequest(s.sender, transferFormat, s.receiver, 100), entry: entry, wait: 2 * time.Second})
		s.runFor(1600 * time.Millisecond)
		resume := s.pauseNode(s.findLeader(s.shard))
		s.requireOutcome(transfer, outcomeOK, "")
		heal()
		resume()
		s.requireGold(s.sender, 900)
	})
}

// Each restored path restarts the forwarding timeout, so the call's age must end the repeats.
func TestCallIsNotSentAgainIndefinitely(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		entry, heal := s.cutForwardingPath(false)
		leader := s.findLeader(s.shard)
		transfer := s.beginAttempt(write{request: s.newRequest(s.sender, transferFormat, s.receiver, 100), entry: entry, wait: time.Millisecond})
		for range 5 {
			s.runFor(500 * time.Millisecond)
			entry.process.post(func() { entry.process.engine.OnPathRestored(leader.id, transport.ClassLive) })
		}
		s.requireOutcome(transfer, outcomeUnknown, "unknown")
		heal()
		s.requireGold(s.sender, 900)
	})
}

func TestShedDuplicateGetsItsRecordedResult(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		cell := s.getCell()
		// A recent UUIDv7 needs no disk lookup, so the calls reach admission in order.
		newTransfer := func(eventID string) write {
			request := s.newRequest(s.sender, transferFormat, s.receiver, 100)
			request.IdempotencyKey = client.DeriveKey(s.getWallTime().Time(), eventID)
			return write{request: request, entry: cell[0]}
		}
		committed, flooding := newTransfer("committed"), newTransfer("flooding")
		original := s.beginAttempt(committed)
		s.requireOutcome(original, outcomeOK, "")

		// Without followers nothing commits, so only shedding can answer.
		resumes := []func(){s.pauseNode(cell[1]), s.pauseNode(cell[2])}
		var last *firstAttempt
		for range floodCount {
			last, flooding.isRepeat = s.beginAttempt(flooding), true
		}
		committed.isRepeat = true
		duplicate := s.beginAttempt(committed)
		s.requireOutcome(last, outcomeRefused, "overloaded")
		if s.requireOutcome(duplicate, outcomeOK, ""); duplicate.response.Version != original.response.Version {
			s.failRun("the duplicate has response {%v}, expected {%v}", duplicate.response, original.response)
		}
		for _, resume := range resumes {
			resume()
		}
		s.requireGold(s.sender, 800)
	})
}

func TestEachWaiterExpiresAsPendingOrGetsTheResult(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		remoteShard := topology.NewShardID(1, 0)
		remote, auction := s.createPlayer(remoteShard, 2000), s.requireAuction(time.Hour)
		s.awaitRecovery()
		heal := s.cutRegions()
		bid := write{request: s.newRequest(remote, `bid{listing_id:%d currency:"gold" amount:50}`, auction), entry: s.findLeader(remoteShard)}
		// The waiter in the middle of the key's list expires first.
		waits := []time.Duration{600 * time.Millisecond, 200 * time.Millisecond, 2900 * time.Millisecond}
		var attempts []*firstAttempt
		for index, wait := range waits {
			bid.wait, bid.isRepeat = wait, index > 0
			attempts = append(attempts, s.beginAttempt(bid))
		}
		for index, expired := range attempts[:2] {
			s.requireOutcome(expired, outcomePending, "")
			s.requireLatency(expired, waits[index], waits[index]+150*time.Millisecond)
		}
		heal()
		s.requireOutcome(attempts[2], outcomeOK, "")
		s.requireGold(remote, 950)
	})
}

func (s *script) publishMove(entry *machine, shard topology.ShardID, cellIndex int) *topology.World {
	next, err := s.world.MoveShard(topology.Move{Shard: shard, Cell: s.world.Cells[cellIndex].Name})
	s.requireNoError(err)
	entry.process.post(func() { entry.process.engine.PublishWorld(next) })
	return next
}

func TestStoppedNodeLearnsTheTopologyByGossip(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		stopped, previous := s.machines[7], s.world
		restart := s.killNode(stopped)
		s.world = s.publishMove(s.machines[0], s.shard, 1)
		s.runFor(time.Second)
		restart()
		// Its outdated topology must not spread.
		stopped.process.post(func() { stopped.process.engine.PublishWorld(previous) })
		s.requireGold(s.sender, 1000)
		for _, member := range s.machines {
			if s.runFor(200 * time.Millisecond); member.disk.world.Version != s.world.Version {
				s.failRun("node=%d stored version=%d, expected %d", member.id, member.disk.world.Version, s.world.Version)
			}
		}
	})
}

func TestConcurrentTopologiesOfOneVersionConverge(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		heal := s.cutRegions()
		s.publishMove(s.machines[0], 0, 1)
		s.publishMove(s.machines[6], 1, 0)
		s.runFor(2 * time.Second)
		heal()
		s.runFor(3 * time.Second)
		s.world = s.machines[0].process.engine.GetWorld()
		for _, member := range s.machines {
			if actual := member.process.engine.GetWorld(); !reflect.DeepEqual(actual, s.world) {
				s.failRun("node=%d has topology %+v, expected %+v", member.id, actual, s.world)
			}
		}
		s.requireWrite(s.sender, transferFormat, s.receiver, 100)
		s.requireGold(s.receiver, 1100)
	})
}

// A deposed leader's state still has a key as pending after the next leader has decided it.
func TestDeposedLeaderDoesNotShedDecidedKeyAsPending(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		remoteShard := topology.NewShardID(1, 0)
		remote, auction := s.createPlayer(remoteShard, 2000), s.requireAuction(time.Hour)
		s.awaitRecovery()
		deposed, healRegions := s.findLeader(remoteShard), s.cutRegions()
		request := s.newRequest(remote, `bid{listing_id:%d currency:"gold" amount:50}`, auction)
		request.IdempotencyKey = client.DeriveKey(s.getWallTime().Time(), "bid")
		s.requireOutcome(s.beginAttempt(write{request: request, entry: deposed, wait: time.Millisecond}), outcomePending, "")

		resume := s.pauseNode(deposed)
		s.runFor(10 * time.Millisecond)
		healNode := s.isolateNode(deposed)
		healRegions()
		isDecided := false
		s.startWrite(write{request: request, isRepeat: true, done: func(*sunreachv1.WriteResponse) { isDecided = true }})
		if s.runUntil(s.now+recoveryTimeout, func() bool { return isDecided }); !isDecided {
			s.failRun("the next leader did not decide the bid")
		}
		for range floodCount {
			s.startWrite(write{request: request, entry: deposed, isRepeat: true, onAttempt: func(response *sunreachv1.WriteResponse) {
				if response.GetOutcome() == outcomePending {
					s.failRun("the deposed leader answered {%v} for a decided key", response)
				}
			}})
		}
		resume()
		s.runFor(time.Second)
		healNode()
		s.requireGold(remote, 950)
	})
}

func TestDuplicatesOfPendingKeyAreNeverRefused(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		remoteShard := topology.NewShardID(1, 0)
		remote, auction := s.createPlayer(remoteShard, 2000), s.requireAuction(time.Hour)
		s.awaitRecovery()
		heal := s.cutRegions()
		bid := write{request: s.newRequest(remote, `bid{listing_id:%d currency:"gold" amount:50}`, auction), entry: s.findLeader(remoteShard), wait: time.Millisecond}
		bid.request.IdempotencyKey = client.DeriveKey(s.getWallTime().Time(), "bid")
		s.requireOutcome(s.beginAttempt(bid), outcomePending, "")
		var duplicates []*firstAttempt
		for bid.isRepeat = true; len(duplicates) < floodCount; {
			duplicates = append(duplicates, s.beginAttempt(bid))
		}
		for _, duplicate := range duplicates {
			s.requireOutcome(duplicate, outcomePending, "")
		}
		heal()
		s.requireGold(remote, 950)
	})
}
