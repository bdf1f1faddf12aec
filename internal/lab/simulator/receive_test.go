package simulator

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/platform/transport"
)

// captureLiveFrames returns real frames of transport.ClassLive: one for each
// first record kind and size. The kind is the first byte.
func captureLiveFrames(t testing.TB) [][]byte {
	frames := map[int][]byte{}
	reportFailures(t, runCaseVariant(1, func(s *script) {
		s.network.onFrame = func(_, _ *machine, class transport.Class, frame []byte) {
			if class == transport.ClassLive {
				frames[int(frame[0])<<16|min(len(frame)/16, 8)] = slices.Clone(frame)
			}
		}
		follower := s.getCell()[1]
		s.startRead(follower, newPlayerQuery(s.sender), nil)
		s.requireOutcome(s.beginTransfer(follower), outcomeOK, "")
		s.requireBid(s.receiver, s.requireAuction(time.Hour), 50)
		s.world = s.publishMove(follower, s.shard, 1)
	}))
	var sorted [][]byte
	kinds := map[byte]bool{}
	for _, key := range slices.Sorted(maps.Keys(frames)) {
		sorted, kinds[frames[key][0]] = append(sorted, frames[key]), true
	}
	const recordKindCount = 7
	if len(kinds) < recordKindCount {
		t.Fatalf("captured the record kinds %v, expected %d kinds", kinds, recordKindCount)
	}
	return sorted
}

// receiveFrame gives frame to every replica of the sender's shard, as if from another region.
func (s *script) receiveFrame(frame []byte) {
	for _, member := range s.listShardMachines(s.shard) {
		process := member.process
		process.post(func() { process.engine.Receive(s.machines[6].id, transport.ClassLive, slices.Clone(frame)) })
	}
}

// A frame that ends within its first record has no effect, so the usual audit
// and history check must pass afterwards.
func TestTruncatedRecordsAreDropped(t *testing.T) {
	t.Parallel()
	frames := captureLiveFrames(t)
	reportFailures(t, runCaseVariant(0, func(s *script) {
		for _, frame := range frames {
			records, suffix := frame[:len(frame)-1], frame[len(frame)-1:]
			s.receiveFrame(slices.Concat(records[:1], suffix))
			s.receiveFrame(slices.Concat(records[:2], suffix))
		}
		s.requireWrite(s.sender, transferFormat, s.receiver, 100)
		s.requireGold(s.receiver, 1100)
	}))
}

// trustedContentFailure matches the intended effects of a well-formed segment
// that no shard could have sent. A shard stops at an invalid message rather than
// lose its value, and it adopts any later timestamp to keep cuts consistent.
var trustedContentFailure = regexp.MustCompile(`economy\.\(\*State\)\.(applyMessage|requireValidMessage)|message from shard \S+ kind=\d+ is unknown|microseconds in the future`)

// isDeliberateStop excludes a runtime error, such as an index out of range, wherever it is raised.
func isDeliberateStop(failure string) bool {
	return trustedContentFailure.MatchString(failure) && !strings.Contains(failure, "panic: runtime error")
}

// FuzzReceive requires that no records make a node panic, replicas diverge or
// a leader stop answering. Peers are trusted, so well-formed records may mint
// gold or change the topology: the run ends before the audit.
func FuzzReceive(f *testing.F) {
	frames := captureLiveFrames(f)
	for _, frame := range frames {
		f.Add(frame[:len(frame)-1])
	}
	suffix := frames[0][len(frames[0])-1:]
	f.Fuzz(func(t *testing.T, records []byte) {
		failures := runCaseVariant(0, func(s *script) {
			leader := s.findLeader(s.shard)
			s.receiveFrame(slices.Concat(records, suffix))
			s.runFor(250 * time.Millisecond)
			first := s.beginTransfer(leader)
			if s.runUntil(s.now+recoveryTimeout, func() bool { return first.isFinished }); first.response == nil {
				s.failRun("the leader did not answer a write")
			}
			panic(errRunFailed) // With no recorded failure, this only ends the run.
		})
		reportFailures(t, slices.DeleteFunc(failures, isDeliberateStop))
	})
}
