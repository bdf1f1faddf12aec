package simulator

import (
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

// newDatedTransfer returns a transfer of 100 gold whose UUIDv7 key is keyOffset after the true time.
func (s *script) newDatedTransfer(keyOffset time.Duration) *sunreachv1.WriteRequest {
	request := s.newRequest(s.sender, transferFormat, s.receiver, 100)
	request.IdempotencyKey = client.DeriveKey(s.getWallTime().Add(keyOffset).Time(), "dated")
	return request
}

// To the nodes, a step of all clocks is the same whether it is right or wrong.
func TestKeyDatedByAHeldStepIsRefusedUntilTheStepIsAccepted(t *testing.T) {
	t.Parallel()
	const step = time.Hour
	runDateCases(t, allVersions, func(_ *testing.T, s *script) {
		s.cellClockLead = step
		s.requireOutcome(s.beginAttempt(write{request: s.newDatedTransfer(step), entry: s.machines[0]}), sunreachv1.Outcome_OUTCOME_ERROR, "key_in_future")
		setClockOffsets(s.machines, step)
		s.runFor(2 * time.Minute)
		for _, entry := range s.machines[:4] {
			s.runFor(time.Second)
			attempt := s.beginAttempt(write{request: s.newDatedTransfer(step), entry: entry, acceptsRefusal: true})
			s.requireOutcome(attempt, outcomeRefused, "unavailable")
			if message := attempt.response.GetError().GetMessage(); !strings.Contains(message, "clock accept") {
				s.failRun("the refusal has message=%q, expected it to name `clock accept`", message)
			}
		}
		s.requireOutcome(s.beginAttempt(write{request: s.newDatedTransfer(2 * step), entry: s.machines[0]}), sunreachv1.Outcome_OUTCOME_ERROR, "key_in_future")
		s.requireTrueTime(s.sender)

		var final *sunreachv1.WriteResponse
		s.startWrite(write{request: s.newDatedTransfer(step), done: func(response *sunreachv1.WriteResponse) { final = response }})
		if s.runFor(5 * time.Second); final != nil {
			s.failRun("the write has the final response {%v} before the acceptance", final)
		}
		s.acceptClocks()
		s.runUntil(s.now+recoveryTimeout, func() bool { return final != nil })
		if final.GetOutcome() != outcomeOK {
			s.failRun("the write that was retried across the acceptance has response {%v}, expected ok", final)
		}
		s.requireGold(s.sender, 900)
	})
}

func TestLeaderThatHasMissedAStepDoesNotAnswerKeyInFuture(t *testing.T) {
	t.Parallel()
	const step = time.Hour
	reportFailures(t, runCaseVariant(0, func(s *script) {
		s.cellClockLead = step
		cell := s.getCell()
		requireTransfer := func(keyOffset time.Duration, outcome sunreachv1.Outcome, code string) {
			if s.runFor(5 * time.Second); s.findLeader(s.shard) != cell[0] {
				s.failRun("node=%d no longer leads shard=%s", cell[0].id, s.shard)
			}
			s.requireOutcome(s.beginAttempt(write{request: s.newDatedTransfer(keyOffset), entry: cell[0], acceptsRefusal: true}), outcome, code)
		}
		// One wrong clock is outvoted.
		cell[1].clockOffset = step
		requireTransfer(step, sunreachv1.Outcome_OUTCOME_ERROR, "key_in_future")
		setClockOffsets(cell[1:], step)
		requireTransfer(step, outcomeRefused, "unavailable")
		requireTransfer(2*step, sunreachv1.Outcome_OUTCOME_ERROR, "key_in_future")
		cell[2].killProcess()
		requireTransfer(step, outcomeRefused, "unavailable")
		setClockOffsets(cell, 0)
		cell[2].startProcess()
		requireTransfer(step, sunreachv1.Outcome_OUTCOME_ERROR, "key_in_future")
	}))
}
