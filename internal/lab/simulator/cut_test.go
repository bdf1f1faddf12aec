package simulator

import (
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/operator/audit"
)

// captureAtLeader asks the leader of shard for its records at cut.
func (s *script) captureAtLeader(shard topology.ShardID, cut hlc.Timestamp, done func(audit.Replica, error)) {
	leader := s.findLeader(shard)
	leader.process.post(func() {
		leader.process.engine.CaptureShard(shard, cut, true, func(snapshot kv.Snapshot, index uint64, err error) {
			done(newAuditReplica(shard, leader.id, index, snapshot), err)
		})
	})
}

// The receiver's clock is ahead, so by the sender's clock the acknowledgement precedes the credit.
// A cut between those two timestamps would have the transfer in neither shard.
func TestNoCutSeparatesACreditFromItsAcknowledgement(t *testing.T) {
	t.Parallel()
	const receiverClockLead, transferCount = 3 * time.Second, 20
	reportFailures(t, runCaseVariant(0, func(s *script) {
		// This variant has no gateways, so an acknowledgement does not wait for a ping, which has a timestamp too.
		s.receiver = s.createPlayer(topology.NewShardID(1, 0), 2000)
		s.setDefaultLedgerRetention()
		s.cellClockLead = receiverClockLead
		for _, member := range s.machines[6:] {
			member.clockOffset = receiverClockLead
		}
		s.runFor(hlc.StepDelay + time.Second)
		destination := s.getShard(s.receiver)
		sender, receiver := s.findLeader(s.shard).process.engine.GetState(s.shard), s.findLeader(destination).process.engine.GetState(destination)
		for range transferCount {
			var creditedAt hlc.Timestamp
			debitedAt := hlc.Timestamp(s.requireWrite(s.sender, transferFormat, s.receiver, 1).GetTimestamp())
			s.runUntil(s.now+recoveryTimeout, func() bool {
				s.requireNoError(receiver.Ledger().VisitOpenPage(func(entry *ledger.Entry) { creditedAt = entry.Timestamp }))
				return creditedAt > debitedAt
			})
			for sender.Outbox().Len() > 0 { // One of these entries carries the acknowledgement.
				s.beginWrite(s.sender, `mint{reason:"loot" amounts{asset:"ore" quantity:1}}`)
				s.runUntil(s.now+5*time.Millisecond, func() bool { return sender.Outbox().Len() == 0 })
			}
			if acknowledgedAt := sender.GetTimestamp(); acknowledgedAt <= creditedAt || creditedAt <= debitedAt {
				s.failRun("debited_at=%d, credited_at=%d and acknowledged_at=%d; expected them in ascending order", debitedAt, creditedAt, acknowledgedAt)
			}
			s.runFor(330 * time.Millisecond)
		}
	}))
}

func TestShardThatIsPastTheCutIsNotCaptured(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		debitedAt := hlc.Timestamp(s.requireWrite(s.sender, transferFormat, s.receiver, 100).GetTimestamp())
		var errs []error
		s.captureAtLeader(s.shard, debitedAt-1, func(_ audit.Replica, err error) { errs = append(errs, err) })
		s.requireWrite(s.sender, transferFormat, s.receiver, 100)
		s.runUntil(s.now+recoveryTimeout, func() bool { return len(errs) > 0 })
		if len(errs) != 1 || errs[0] == nil || !strings.Contains(errs[0].Error(), "already past cut_timestamp") {
			t.Errorf("the capture ended with errors=%v; expected one that says that the shard is past the cut", errs)
		}
	}))
}
