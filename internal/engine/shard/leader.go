package shard

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/admission"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const (
	// maxEntryCost bounds an entry's commands, and so the time to apply it. A
	// command costs one unit, and one more per costUnitSizeBytes and per unique item that it mints.
	maxEntryCost      = 2048
	costUnitSizeBytes = 96
	// maxProposalCount bounds the unapplied entries. It keeps the queue in front
	// of the log, where admission can still reorder it.
	maxProposalCount = 3
)

var admissionLimits = admission.Limits{MaxDelay: 100 * time.Millisecond, MaxKeyLength: 1 << 14, MaxLength: 1 << 17}

type proposal struct {
	index      uint64
	calls      []*Call
	proposedAt time.Duration
	// liveWorkCount counts the commands and the messages outside the backlog lane.
	liveWorkCount int
}

// trackedKey is a fairness key in a form that status reports can print.
type trackedKey struct {
	value    uint64
	isTarget bool
}

// leader is the sequencer of one shard for one Raft term.
type leader struct {
	engine  *Engine
	replica *replica
	term    uint64
	// isServing is false during a leadership transfer.
	isServing bool

	queue *admission.Queue[*Call]
	// hotKeys and hotRecipients are for status reports. The limiter's own counts
	// are too short for the rates that those list; see journal/hot-keys.md.
	hotKeys       admission.HotKeyTracker[trackedKey]
	hotRecipients admission.HotKeyTracker[topology.PlayerID]
	shedCount     uint64

	limiter           *admission.Limiter[rateKey]
	congestion        admission.CongestionMeter
	congestionReports map[topology.ShardID]congestionReport

	unstartedLookups []keyLookup
	lookupCount      int

	proposals      deque.Deque[proposal]
	freeCallLists  [][]*Call
	lastProposedAt time.Duration
	// timestamp is the greatest one that this leader has proposed or observed.
	timestamp hlc.Timestamp
	// cellTime is that of the last proposed entry.
	cellTime hlc.Timestamp
	// acknowledgementsLoggedAt limits how often entries trim the outbox.
	acknowledgementsLoggedAt time.Duration

	sender   *relay.Sender
	receiver *relay.Receiver
	reads    readQueue

	// suspectReceipts are ahead of the leader's state, and go into its next entry.
	suspectReceipts []outbox.Receipt
	// withheldDestinations have had a segment dropped by mayExchangeMessages.
	withheldDestinations []topology.ShardID
	// markedChanges has, by witness, the timestamp of the cell's last change before its last mark. markedChangeAt is at most their minimum.
	markedChanges  map[topology.ShardID]hlc.Timestamp
	markedChangeAt hlc.Timestamp
	nextMarkAt     time.Duration
}

func newLeader(engine *Engine, replica *replica, term uint64) *leader {
	l := &leader{
		engine:            engine,
		replica:           replica,
		term:              term,
		isServing:         true,
		hotKeys:           admission.HotKeyTracker[trackedKey]{Window: time.Second},
		hotRecipients:     admission.HotKeyTracker[topology.PlayerID]{Window: time.Second},
		congestionReports: map[topology.ShardID]congestionReport{},
		markedChanges:     map[topology.ShardID]hlc.Timestamp{},
		timestamp:         replica.GetTimestamp(),
		cellTime:          replica.GetClock().Now,
		sender:            relay.NewSender(replica.shard, replica.Outbox(), (*relayNetwork)(engine)),
		receiver:          relay.NewReceiver(replica.shard, replica.Inbox()),
	}
	l.limiter = admission.NewLimiter(engine.world.Regions[replica.shard.Region()].ShardCount, l.getKeyStatus)
	l.queue = admission.NewQueue(admissionLimits, l.shedCall)
	l.initializeReads()
	return l
}

// hasWork reports whether a commit round would propose an entry or start reads.
func (l *leader) hasWork() bool {
	return l.isServing && (len(l.reads.unrequested) > 0 || l.canPropose() && l.needsEntry())
}

func (l *leader) canPropose() bool {
	return l.isServing && l.proposals.Len() < maxProposalCount && !l.isAwaitingReceipts() && l.engine.time.CanDateEntries() &&
		l.engine.now-l.lastProposedAt >= l.replica.GetEntryDelay()
}

func (l *leader) needsEntry() bool {
	if l.queue.Len() > 0 || l.receiver.HasMessages() || len(l.suspectReceipts) > 0 {
		return true
	}
	if l.replica.IsHalted() {
		return false
	}
	if l.proposals.Len() == 0 && (!l.replica.hasSeenService || l.replica.Outbox().HasReleasableMessages(l.engine.unreachable)) {
		return true
	}
	deadline := l.replica.GetNextDeadline()
	return deadline != 0 && l.proposals.Len() == 0 && deadline <= max(l.cellTime, l.engine.time.Now())
}

// propose appends one entry with the admitted commands and the queued messages.
func (l *leader) propose(isTick bool) {
	engine := l.engine
	// A search with a fresh token waits for the next entry of every shard of the region.
	isIdle := isTick && engine.now-l.lastProposedAt >= tickInterval/10
	if !l.canPropose() || !isIdle && !l.needsEntry() {
		return
	}
	builder := &engine.entryBuilder
	builder.Reset()
	builder.Version = max(engine.world.GetClusterVersion(), l.replica.GetVersion())
	l.logSuspectReceipts(builder)
	l.logMarks(builder)
	if engine.now-l.acknowledgementsLoggedAt >= tickInterval/2 {
		l.acknowledgementsLoggedAt = engine.now
		l.sender.DrainAcknowledgements(builder.AddAcknowledgement)
	}
	var calls []*Call
	if last := len(l.freeCallLists) - 1; last >= 0 {
		calls, l.freeCallLists = l.freeCallLists[last], l.freeCallLists[:last]
	}
	l.queue.Dequeue(maxEntryCost, engine.now, func(call *Call) { calls = append(calls, call) })
	for _, call := range rpc.IterateCalls(calls, true) {
		if call.IsTargetAbsent {
			builder.AddCommandWithAbsentTarget(call.Command, call.KeyLookupResult)
		} else {
			builder.AddCommand(call.Command, call.KeyLookupResult)
		}
	}
	liveWorkCount := len(calls)
	l.receiver.Dequeue(len(calls), countDrainingShards(engine.replicas, l.replica, l.timestamp), func(batch outbox.Batch) {
		builder.AddMessages(batch)
		engine.pacer.workCount += batch.Count
		if batch.Lane != outbox.LaneBacklog {
			liveWorkCount += batch.Count
		}
	})
	builder.AddEntropy(l.replica.State, engine.config.FillEntropy)
	builder.AddCellTime(l.advanceTime())
	l.lastProposedAt = engine.now
	index, err := engine.host.Propose(l.replica.shard, builder.Finish(l.timestamp, engine.unreachable))
	if err != nil {
		// The entry was not appended. The senders will report the messages missing.
		l.receiver = relay.NewReceiver(l.replica.shard, l.replica.Inbox())
		l.isServing = false
		for _, call := range calls {
			engine.deferCall(call)
		}
		return
	}
	l.proposals.PushBack(proposal{index, calls, engine.now, liveWorkCount})
}

// takeProposal returns the calls of the entry at index, if this leader proposed it.
func (l *leader) takeProposal(index, term uint64) (calls []*Call, isOwn bool) {
	if term != l.term || l.proposals.Len() == 0 || l.proposals.At(0).index != index {
		return nil, false
	}
	own := l.proposals.PopFront()
	l.replica.lastEntry = lastEntry{l.replica.GetTimestamp(), own.proposedAt}
	l.congestion.ObserveCommit(l.engine.now, l.engine.now-own.proposedAt, own.liveWorkCount)
	l.receiver.SetCongestion(l.congestion.GetCongestion())
	return own.calls, true
}

func (l *leader) recycleCalls(calls []*Call) {
	l.freeCallLists = append(l.freeCallLists, rpc.Truncate(calls))
}

func (l *leader) observeTimestamp(timestamp hlc.Timestamp) {
	l.timestamp = max(l.timestamp, timestamp)
	l.engine.time.ObserveTimestamp(timestamp)
}

// drainCalls removes every call at the end of the term. A proposed write may
// still commit; repeating it at the next leader returns its recorded result.
func (l *leader) drainCalls(visit func(*Call)) {
	for l.proposals.Len() > 0 {
		for _, call := range l.proposals.PopFront().calls {
			call.MayHaveEffect = true
			visit(call)
		}
	}
	l.queue.Drain(visit)
	for _, lookup := range l.unstartedLookups {
		visit(lookup.call)
	}
	l.reads.drain(visit)
}
