package simulator

import (
	"math"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestEntryAgeCountsADiskStallButNoClockStep(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{0, 20 * time.Second} {
		reportFailures(t, runCaseVariant(2, func(s *script) {
			s.runFor(5 * time.Second)
			// A read waits for the entries that the followers have committed, and so for the leader's disk if one is in flight.
			leader := s.findLeader(s.shard).process.engine.Host()
			appliedIndex := leader.GetGroupStatus(s.shard).AppliedIndex
			s.runUntil(s.now+recoveryTimeout, func() bool { return leader.GetGroupStatus(s.shard).AppliedIndex > appliedIndex })
			s.cellClockLead = step
			for _, member := range s.getCell() {
				member.isDiskStalled, member.clockOffset = true, step
			}
			s.runFor(400 * time.Millisecond)
			s.acceptClocks()
			code, response := s.executeRead(s.getShard(s.sender), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ReadShardLedger{
				ReadShardLedger: &sunreachv1.ReadShardLedgerRequest{FirstSequence: math.MaxUint64},
			}})
			// A smaller age only starts a stream earlier, so it is allowed after a step.
			age := time.Duration(response.GetShardLedger().GetEntryAge()) * time.Microsecond
			if code != "ok" || age > 2*time.Second || step == 0 && age < time.Second {
				s.failRun("step=%v: got code=%q and entry_age=%v after a stall of 1.4 s", step, code, age)
			}
			for _, member := range s.getCell() {
				member.isDiskStalled = false
				member.process.resumeWork()
			}
		}))
	}
}
