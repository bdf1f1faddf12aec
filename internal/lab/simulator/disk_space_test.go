package simulator

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestCellWithNearlyFullDisksServesOnlyReadsRetriesAndOperators(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		cell, recorded := s.getCell(), s.newRequest(s.sender, transferFormat, s.receiver, 1)
		s.requireOutcome(s.beginAttempt(write{request: recorded}), outcomeOK, "")
		for _, member := range cell {
			member.isDiskNearlyFull = true
		}
		s.requireOutcome(s.beginTransfer(cell[0]), sunreachv1.Outcome_OUTCOME_REFUSED, "overloaded")
		s.requireOutcome(s.beginAttempt(write{request: recorded, isRepeat: true, entry: cell[0]}), outcomeOK, "")
		s.setDefaultLedgerRetention()
		s.requireGold(s.sender, 999)
		for _, member := range cell {
			member.isDiskNearlyFull = false
		}
		s.runFor(200 * time.Millisecond) // A heartbeat response tells the leader.
		s.requireOutcome(s.beginTransfer(cell[0]), outcomeOK, "")
	})
}

func TestLeaderWithSpaceDoesNotFillTheDisksThatItsQuorumNeeds(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		cell := s.getCell()
		followers := cell[1:]
		requireTransfer := func(outcome sunreachv1.Outcome, code string) {
			s.runFor(time.Second)
			s.requireOutcome(s.beginTransfer(cell[0]), outcome, code)
		}
		for _, member := range followers {
			member.isDiskNearlyFull = true
		}
		requireTransfer(sunreachv1.Outcome_OUTCOME_REFUSED, "overloaded")
		s.setDefaultLedgerRetention()
		for _, member := range followers[len(followers)/2:] {
			member.isDiskNearlyFull = false
		}
		requireTransfer(outcomeOK, "")
		stopped := followers[len(followers)-1]
		stopped.killProcess()
		requireTransfer(sunreachv1.Outcome_OUTCOME_REFUSED, "overloaded")
		stopped.startProcess()
		for _, member := range followers {
			member.isDiskNearlyFull = false
		}
	})
}

func TestNodeWithNearlyFullDiskGivesUpItsShards(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		leader := s.getCell()[0]
		leader.isDiskNearlyFull = true
		s.runFor(3 * time.Second)
		s.requireOutcome(s.beginTransfer(leader), outcomeOK, "")
		leader.isDiskNearlyFull = false
	})
}

// The command line records a key under account 0 before a switch, so that a retry of the switch has a witness.
func TestCellWithNearlyFullDisksAbandonsAnOperatorsKey(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		for _, member := range s.machines {
			member.isDiskNearlyFull = true
		}
		s.runFor(time.Second) // A leader may transfer its shard before it learns that its followers are nearly full too.
		operator := s.world.Regions.FormatPlayer(topology.PlayerID{})
		s.requireOutcome(s.beginAttempt(write{request: s.newRequest(operator, "abandon_key{}"), entry: s.machines[0]}), sunreachv1.Outcome_OUTCOME_REJECTED, "key_abandoned")
		s.requireOutcome(s.beginAttempt(write{request: s.newRequest(s.sender, "abandon_key{}"), entry: s.machines[0], acceptsRefusal: true}), outcomeRefused, "overloaded")
		for _, member := range s.machines {
			member.isDiskNearlyFull = false
		}
	})
}

func TestAuctionKeepsItsTimeWhileNearlyFullDisksRefuseBids(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		listingID, bidder := s.requireAuction(15*time.Second), s.createPlayer(s.shard, 2000)
		s.requireBid(s.receiver, listingID, 10)
		for _, isNearlyFull := range []bool{true, false} {
			for _, member := range s.getCell() {
				member.isDiskNearlyFull = isNearlyFull
			}
			s.runFor(map[bool]time.Duration{true: 20 * time.Second, false: 12 * time.Second}[isNearlyFull])
		}
		s.requireBid(bidder, listingID, 500)
		s.runFor(3 * time.Second)
		s.requireGold(s.receiver, 1000)
		s.requireGold(s.sender, 1465)
	})
}

func TestOtherRegionRefusesBidsToACellWithNearlyFullDisks(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		listingID, cell := s.requireAuction(time.Hour), s.getCell()
		beginBid := func() *firstAttempt {
			request := s.newRequest(s.receiver, `bid{listing_id:%d currency:"gold" amount:20}`, listingID)
			return s.beginAttempt(write{request: request, entry: s.machines[len(s.machines)-1], wait: 2 * time.Second, acceptsRefusal: true})
		}
		for _, member := range cell {
			member.isDiskNearlyFull = true
		}
		for _, delay := range []time.Duration{time.Second, 10 * time.Second} {
			s.runFor(delay)
			s.requireOutcome(beginBid(), outcomeRefused, "overloaded")
		}
		s.requireGold(s.receiver, 1000)
		// The new leader has no channel on which to report that it has space.
		for _, member := range cell {
			member.killProcess()
			member.isDiskNearlyFull = false
			member.startProcess()
		}
		s.runFor(10 * time.Second)
		s.requireOutcome(beginBid(), outcomeOK, "")
	}))
}
