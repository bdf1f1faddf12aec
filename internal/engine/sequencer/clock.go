package sequencer

import (
	"cmp"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/celltime"
	"github.com/sulvane/sunreach/internal/engine/local"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// lastEntry is the latest applied entry that a replica has proposed, or received from a running leader.
type lastEntry struct {
	// timestamp is zero if there is none since the replica was loaded.
	timestamp hlc.Timestamp
	// createdAt is the monotonic time of its proposal or receipt.
	createdAt time.Duration
}

// ObserveReceivedEntry runs in each cycle. It ignores entries of an earlier term, which a restart or an election applies long after their proposal.
func (r *Replica) ObserveReceivedEntry(node *local.Node, status replication.GroupStatus) {
	progress := r.Worker.GetProgress()
	if timestamp := progress.GetTimestamp(); timestamp != r.lastEntry.timestamp && status.Leader != 0 && status.Leader != node.ID && progress.GetServedTerm() == status.Term {
		r.lastEntry = lastEntry{timestamp, node.Now}
	}
}

// isAfterGap returns hlc.EntryTime.FollowsGap for the next entry.
func (s *Sequencer) isAfterGap() bool {
	if s.proposals.Len() > 0 {
		return s.node.Now-s.lastProposedAt > hlc.MaxEntryInterval
	}
	last := s.replica.lastEntry
	return last.timestamp == 0 || s.node.Now-last.createdAt > hlc.MaxEntryInterval
}

// updateRefusal returns hlc.EntryTime.RefusesWrites for the next entry. A leader that alone lacks space hands its shard over before that.
func (s *Sequencer) updateRefusal() (refusesWrites bool) {
	if !s.lacksDiskSpace() {
		s.refusingSince = 0
		return false
	}
	s.refusingSince = cmp.Or(s.refusingSince, s.node.Now)
	return s.node.Now-s.refusingSince > hlc.MaxEntryInterval
}

// advanceTime returns the time of the next entry.
func (s *Sequencer) advanceTime() hlc.EntryTime {
	position := celltime.LogPosition{Timestamp: s.timestamp, ProposedTime: s.cellTime, AppliedTime: s.summary.CellTime}
	if s.lastProposedAt != 0 && !s.summary.IsInitial {
		position.SinceProposal = s.node.Now - s.lastProposedAt
	}
	next := s.node.Time.DateEntry(position)
	next.MaxLag, next.FollowsGap = s.replica.Worker.GetMaxTimeLag(next.CellTime), s.isAfterGap()
	next.FollowsFailover, next.RefusesWrites = s.lastProposedAt == 0 && !next.FollowsGap, s.updateRefusal()
	if s.timestamp = next.Timestamp; next.Continuity == hlc.Accepted || next.CellTime > s.cellTime {
		s.cellTime = next.CellTime
	}
	return next
}

func (s *Sequencer) observeTimestamp(timestamp hlc.Timestamp) {
	s.timestamp = max(s.timestamp, timestamp)
	s.node.Time.ObserveTimestamp(timestamp)
}

// isKeyTimeUncertain reports whether key is in the future of the cell's time, but not of every
// time that may be right. Then key_in_future could be a wrong answer.
func (s *Sequencer) isKeyTimeUncertain(key command.KeyID) bool {
	if !key.IsTimed() {
		return false
	}
	earliestTime := key.GetTimestamp().Add(-idempotency.MaxClockLead)
	return earliestTime > max(s.cellTime, s.node.Time.Now()) && earliestTime <= s.node.Time.GetLatestPlausibleTime()
}

// hasUndecidableMessage reports whether the result of a message of batch depends on a date within the uncertainty of this node's time.
// Its source records any result as final, so it must wait for that date or for a measured time.
func (s *Sequencer) hasUndecidableMessage(batch outbox.Batch) bool {
	now := s.node.Time.Now()
	maxLag := s.replica.Worker.GetMaxTimeLag(now)
	return maxLag > 0 && s.replica.Worker.GetState().HasBidBeforeOpening(batch, now.Add(maxLag))
}
