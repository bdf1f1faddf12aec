package market

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

const (
	// MinDowntime is the interval between two entries from which a shard was down. A serving one logs ten a second.
	MinDowntime = time.Second
	// SyncTimeout is how long a shard defers a final action for a region that does not answer.
	SyncTimeout = 10 * time.Second
)

// The values of Arguments.Unsigned in a message.KindDropSync or KindOutageSync. Arguments.Signed is the time of the request.
const (
	SyncRequest = iota
	SyncResponse
)

// PendingSync is a shard's request to every region for what it has missed during downtime. Deadline is zero if there is none.
type PendingSync struct {
	// DownSince is the start of the downtime that has yet to move to Answered. The switch reaches a shard
	// only once it has reconnected, so the time for which the request is pending counts as downtime too.
	DownSince hlc.Timestamp
	// KnownUntil is the time before which the shard has missed no action.
	KnownUntil hlc.Timestamp
	// Deadline is SyncTimeout after RequestedAt, or later if the shard has been down again.
	RequestedAt, Deadline hlc.Timestamp
	AwaitedRegions        topology.RegionSet
	Timer                 flat.Handle
	// Answered has the latest downtimes for which only some regions have answered, or none before the timeout, in order. It outlasts
	// later requests. TakeMissedOutages removes each outage that it returns, so none is added twice.
	Answered Periods
}

// StartSync calls sendRequest for one shard of each region. The result is zero if there is no shard to ask.
// It continues the downtimes of previous.
func StartSync(context *apply.Context, previous *PendingSync, knownUntil hlc.Timestamp, sendRequest func(peer topology.ShardID)) PendingSync {
	sync := PendingSync{DownSince: knownUntil, KnownUntil: knownUntil, RequestedAt: context.Clock.Now, Deadline: context.Clock.Now.Add(SyncTimeout)}
	if sync.Answered = previous.Answered; previous.Deadline != 0 {
		sync.DownSince = previous.DownSince
	}
	for region := range topology.RegionID(len(context.Layout)) {
		// The shard of account 0 decides a region's actions by default, and gets those of its other shards.
		if peer := context.Shards.GetPlayerShard(topology.PlayerID{Region: region}); peer != context.Shard {
			sync.AwaitedRegions = sync.AwaitedRegions.With(region)
			sendRequest(peer)
		}
	}
	if sync.AwaitedRegions == 0 {
		return PendingSync{}
	}
	return sync
}

// IsDeferred reports whether a final action that is due at dueAt waits for the responses.
func (s *PendingSync) IsDeferred(dueAt hlc.Timestamp) bool {
	return s.Deadline != 0 && dueAt > s.KnownUntil
}

// ExtendDeadline follows further downtime. The request stays valid, and downtime counts as half of
// MinDowntime against its timeout, so that a shard whose entries are always late still makes progress.
func (s *PendingSync) ExtendDeadline(downtime time.Duration) {
	s.Deadline = s.Deadline.Add(downtime - MinDowntime/2)
}

// IsOutdated reports whether the responses may precede a later downtime, which needs another request.
func (s *PendingSync) IsOutdated() bool { return s.Deadline > s.RequestedAt.Add(SyncTimeout) }

// GetFinished returns what remains of the request after its last response or its timeout.
func (s *PendingSync) GetFinished() PendingSync {
	return PendingSync{RequestedAt: s.RequestedAt, AwaitedRegions: s.AwaitedRegions, Answered: s.Answered}
}

// markAnswered moves the pending request's downtime before end to Answered.
func (s *PendingSync) markAnswered(end hlc.Timestamp) {
	if s.Deadline == 0 || end <= s.DownSince {
		return
	}
	answered := Period{s.DownSince, end}
	if last := len(s.Answered) - 1; last >= 0 && s.Answered[last].End == answered.Start {
		answered.Start, s.Answered = s.Answered[last].Start, s.Answered[:last]
	}
	s.Answered, s.DownSince = s.Answered.Merge(Periods{answered}), end
}

// RecordResponse reports whether the response of source to the request of requestedAt is the last one awaited, before the timeout.
func (s *PendingSync) RecordResponse(source topology.ShardID, requestedAt hlc.Timestamp, downtimes Periods) bool {
	for _, downtime := range downtimes {
		s.markAnswered(downtime.End)
	}
	if requestedAt != s.RequestedAt {
		return false
	}
	s.AwaitedRegions &^= topology.RegionSet(0).With(source.Region())
	return s.Deadline != 0 && s.AwaitedRegions == 0
}
