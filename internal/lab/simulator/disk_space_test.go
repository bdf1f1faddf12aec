package simulator

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestCellWithNearlyFullDisksServesOnlyReadsRetriesAndOperators(t *testing.T) {
	runCase(t, func(s *script) {
		cell, recorded := s.getCell(), s.newRequest(s.sender, transferFormat, s.receiver, 1)
		s.requireOutcome(s.beginAttempt(write{request: recorded}), outcomeOK, "")
		for _, member := range cell {
			member.isDiskNearlyFull = true
		}
		s.requireOutcome(s.beginTransfer(cell[0]), sunreachv1.Outcome_OUTCOME_REFUSED, "overloaded")
		s.requireOutcome(s.beginAttempt(write{request: recorded, isRepeat: true}), outcomeOK, "")
		s.setDefaultLedgerRetention()
		s.requireGold(s.sender, 999)
		for _, member := range cell {
			member.isDiskNearlyFull = false
		}
		s.requireOutcome(s.beginTransfer(cell[0]), outcomeOK, "")
	})
}

func TestNodeWithNearlyFullDiskGivesUpItsShards(t *testing.T) {
	runCase(t, func(s *script) {
		leader := s.getCell()[0]
		leader.isDiskNearlyFull = true
		s.runFor(3 * time.Second)
		s.requireOutcome(s.beginTransfer(leader), outcomeOK, "")
		leader.isDiskNearlyFull = false
	})
}
