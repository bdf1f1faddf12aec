package shard

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// lastEntry is the latest applied entry that a replica has proposed, or received from a running leader.
type lastEntry struct {
	// timestamp is zero if there is none since the replica was loaded.
	timestamp hlc.Timestamp
	// createdAt is the monotonic time of its proposal or receipt.
	createdAt time.Duration
}

// observeReceivedEntry ignores entries of an earlier term, which a restart or an election applies long after their proposal.
func (e *Engine) observeReceivedEntry(r *replica, status replication.GroupStatus) {
	timestamp := hlc.Timestamp(r.appliedTimestamp.Load())
	if timestamp != r.lastEntry.timestamp && status.Leader != 0 && status.Leader != e.self && r.servedTerm.Load() == status.Term {
		r.lastEntry = lastEntry{timestamp, e.now}
	}
}

// isAfterGap returns hlc.EntryTime.FollowsGap for the leader's next entry.
func (l *leader) isAfterGap() bool {
	if l.proposals.Len() > 0 {
		return l.engine.now-l.lastProposedAt > hlc.MaxEntryInterval
	}
	last := l.replica.lastEntry
	return last.timestamp == 0 || l.engine.now-last.createdAt > hlc.MaxEntryInterval
}
