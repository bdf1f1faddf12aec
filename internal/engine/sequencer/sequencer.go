// Package sequencer is the leader of one shard: it admits calls and messages,
// orders them into log entries, and sends the outbox.
//
// It runs on the event loop. It decides when to propose from its worker's Summary,
// and reads the state only between that worker's turns. Its inputs, and a round that
// starts during a turn, wait for the end of that turn.
package sequencer

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/admission"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/local"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/worker"
)

const (
	// maxEntryCost bounds an entry's commands, and so the time to apply it. A
	// command costs one unit, and one more per costUnitSizeBytes and per unique item that it mints.
	maxEntryCost      = 2048
	costUnitSizeBytes = 96
	// maxLargeProposalCount bounds the unapplied entries. It keeps the queue in front of the log, where admission can still reorder it.
	// While they have under maxPipelinedSizeBytes in total, maxProposalCount does, so that short rounds need not wait for a commit.
	maxLargeProposalCount = 3
	maxProposalCount      = 12
	maxPipelinedSizeBytes = 32 << 10
)

// Log is the replication layer. *replication.Host documents the methods.
type Log interface {
	Propose(shard topology.ShardID, data []byte) (index uint64, err error)
	RequestRead(shard topology.ShardID) (ticket uint64)
	IsDiskNearlyFull() bool
	IsDiskCriticallyFull() bool
}

// Router takes the calls and messages that leave a Sequencer. *router.Router documents the methods.
type Router interface {
	CompleteCall(call *rpc.Call)
	FailCall(call *rpc.Call, code command.Code)
	DeferCall(call *rpc.Call)
	RouteCall(call *rpc.Call)
	SendSegment(segment relay.Segment)
	ReturnSegment(segment relay.Segment, previousHop topology.NodeID)
	RouteAcknowledgement(nextHop topology.NodeID, acknowledgement relay.Acknowledgement)
	GetAcknowledgementDelay(destination topology.ShardID) time.Duration
	GetPath(destination topology.ShardID) relay.Path
	ReportUnresponsive(destination topology.ShardID)
}

// DivergenceCheck says what a shard may do before it is known to have lost no entries. *divergence.Check documents the methods.
type DivergenceCheck interface {
	HasSeenService() bool
	MayPropose() bool
	MayExchangeMessages(remote topology.ShardID) bool
	AddSuspectPosition(position outbox.ChannelPosition)
	HasSuspectPositions() bool
	AddToEntry(builder *economy.EntryBuilder)
}

// Shared holds what the sequencers of a node have in common.
type Shared struct {
	Node    *local.Node
	Log     Log
	Router  Router
	Workers *worker.Set
	// FillEntropy is shard.Config.FillEntropy.
	FillEntropy func(buffer []byte)
	// OnCommit, if set, is called when a proposed entry has been applied. It must not block, or change entry.
	OnCommit func(shard topology.ShardID, entry []byte, proposedAt, now time.Duration)
	Pacer    RoundPacer
	// builder is the buffer of each entry.
	builder economy.EntryBuilder
}

// Replica holds what outlives the terms of one shard's sequencers.
type Replica struct {
	Worker    *worker.Worker
	Check     DivergenceCheck
	lastEntry lastEntry
}

type proposal struct {
	index      uint64
	proposedAt time.Duration
	// liveWorkCount counts the commands and the messages outside the backlog lane.
	liveWorkCount int
	entry         []byte
}

// Sequencer leads one shard for one Raft term.
type Sequencer struct {
	shared  *Shared
	node    *local.Node
	router  Router
	replica *Replica
	// summary is the worker's.
	summary *worker.Summary
	shard   topology.ShardID
	term    uint64
	// isServing is false during a leadership transfer.
	isServing, isClosed bool
	// These are from the last replication.GroupStatus.
	needsNearlyFullFollower, hasCheckpointBacklog bool
	// refusingSince is zero, or the monotonic time of the first of the consecutive entries that have lacked disk space.
	refusingSince time.Duration

	// waitingWrites have arrived during the running turn.
	waitingWrites    []*rpc.Call
	queue            *admission.Queue[*rpc.Call]
	hotKeys          *hotKeyLimiter
	shedCount        uint64
	refusedBids      refusedBids
	unstartedLookups []keyLookup
	lookupCount      int
	receiptLookup    receiptLookup
	reads            readQueue

	proposals                     deque.Deque[proposal]
	unappliedSizeBytes            int
	lastProposedAt, lastAppliedAt time.Duration
	// hasMissedRound and hasMissedTick say that the running turn has delayed a proposal.
	hasMissedRound, hasMissedTick bool
	// timestamp is the greatest one that this leader has proposed or observed.
	timestamp hlc.Timestamp
	// cellTime is that of the last proposed entry.
	cellTime hlc.Timestamp

	sender   *relay.Sender
	receiver *relay.Receiver
	// acknowledgementsLoggedAt limits how often entries trim the outbox.
	acknowledgementsLoggedAt time.Duration
	// watchedAt is the time of the last calls of relay.Sender.WatchDestination.
	watchedAt   time.Duration
	isReportDue bool
	// withheldDestinations have had a segment dropped by the DivergenceCheck.
	withheldDestinations []topology.ShardID
}

// New returns the Sequencer of a replica that has applied an entry of term.
func New(shared *Shared, replica *Replica, term uint64) *Sequencer {
	replica.Worker.BeginTerm()
	shard, state, summary := replica.Worker.GetShard(), replica.Worker.GetState(), replica.Worker.GetSummary()
	s := &Sequencer{
		shared: shared, node: shared.Node, router: shared.Router, replica: replica, summary: summary, shard: shard, term: term,
		isServing: true, hotKeys: newHotKeyLimiter(shared.Node, shard), timestamp: summary.Timestamp, cellTime: summary.CellTime,
		receiver: relay.NewReceiver(shard, state.Inbox()),
	}
	s.sender = relay.NewSender(shard, state.Outbox(), network{shared.Router, s})
	s.queue = admission.NewQueue(worker.AdmissionLimits, s.shedCall)
	s.updateCatalogRevision()
	return s
}

// GetTerm returns the Raft term.
func (s *Sequencer) GetTerm() uint64 { return s.term }

// GetCommitLatency returns the mean time from proposal to apply.
func (s *Sequencer) GetCommitLatency() time.Duration { return s.hotKeys.congestion.GetLatency() }

// HasWork reports whether a commit round would propose an entry or start reads.
func (s *Sequencer) HasWork() bool {
	return s.isServing && (len(s.reads.unrequested) > 0 || !s.hasMissedRound && s.canPropose() && s.needsEntry())
}

// HasRemainder reports whether the entry of this cycle has left commands or messages for the next.
func (s *Sequencer) HasRemainder() bool {
	return s.lastProposedAt == s.node.Now && (s.queue.Len() > 0 || s.receiver.HasMessages())
}

// IsCommitDue reports whether an entry is unapplied or about to be proposed, and none has been applied after the monotonic time since.
func (s *Sequencer) IsCommitDue(since time.Duration) bool {
	return (s.proposals.Len() > 0 || s.hasMissedRound) && s.lastAppliedAt <= since
}

func (s *Sequencer) canPropose() bool {
	return s.isServing && !s.isPipelineFull() && s.replica.Check.MayPropose() && s.node.Time.CanDateEntries() &&
		s.node.Now-s.lastProposedAt >= s.summary.EntryDelay && (s.proposals.Len() == 0 || !s.summary.IsNearLedgerRangeEnd)
}

func (s *Sequencer) isPipelineFull() bool {
	count := s.proposals.Len()
	return count >= maxProposalCount || count >= maxLargeProposalCount && s.unappliedSizeBytes >= maxPipelinedSizeBytes
}

func (s *Sequencer) needsEntry() bool {
	if s.queue.Len()+len(s.waitingWrites) > 0 || s.receiver.HasMessages() || s.receiptLookup.evidence != nil || s.replica.Check.HasSuspectPositions() {
		return true
	}
	if s.summary.IsHalted || s.proposals.Len() > 0 {
		return false
	}
	deadline := s.summary.NextDeadline
	return !s.replica.Check.HasSeenService() || s.summary.StagedRegions&^s.node.Unreachable != 0 ||
		deadline != 0 && deadline <= max(s.cellTime, s.node.Time.Now())
}

// Propose appends one entry with the admitted commands and the queued messages. On a tick it does so without any.
func (s *Sequencer) Propose(isTick bool) {
	now, replica := s.node.Now, s.replica.Worker
	// A search with a fresh token waits for the next entry of every shard of the region.
	isIdle := isTick && now-s.lastProposedAt >= health.TickInterval/10
	if !s.canPropose() || !isIdle && !s.needsEntry() {
		return
	}
	if !replica.IsIdle() {
		s.hasMissedRound, s.hasMissedTick = true, s.hasMissedTick || isTick
		return
	}
	builder := &s.shared.builder
	builder.Reset()
	builder.Version = max(s.node.World.GetClusterVersion(), s.summary.Version)
	builder.AddRegions(replica.GetState(), s.node.World.Regions)
	s.replica.Check.AddToEntry(builder)
	if now-s.acknowledgementsLoggedAt >= health.TickInterval/2 {
		s.acknowledgementsLoggedAt = now
		s.sender.DrainAcknowledgements(builder.AddAcknowledgement)
	}
	s.addStalledShards(builder)
	s.refusedBids.addToEntry(builder)
	hasReceiptEvidence := s.receiptLookup.addToEntry(builder)
	calls := s.addCommands(builder)
	s.shared.Pacer.stepCount += len(calls)
	liveWorkCount := len(calls) + s.addMessages(builder, len(calls))
	builder.AddEntropy(replica.GetState(), s.shared.FillEntropy)
	builder.AddCellTime(s.advanceTime())
	s.lastProposedAt = now
	entry := builder.Finish(s.timestamp, s.node.Unreachable)
	index, err := s.shared.Log.Propose(s.shard, entry)
	if err != nil {
		// The entry was not appended. The senders will report the messages missing.
		s.receiver = relay.NewReceiver(s.shard, replica.GetState().Inbox())
		s.isServing = false
		for _, call := range calls {
			s.router.DeferCall(call)
		}
		return
	}
	if hasReceiptEvidence {
		s.receiptLookup.proposedIndex = index
	}
	s.proposals.PushBack(proposal{index, now, liveWorkCount, entry})
	s.unappliedSizeBytes += len(entry)
	replica.AddProposal(index, s.term, calls)
}

// ProposeMissedRound makes the proposal that a turn has delayed, if that has ended.
func (s *Sequencer) ProposeMissedRound() {
	if s.hasMissedRound && s.replica.Worker.IsIdle() {
		isTick := s.hasMissedTick
		s.hasMissedRound, s.hasMissedTick = false, false
		s.Propose(isTick)
	}
}

// addCommands moves one entry's share of the queued writes to builder, and returns their calls.
func (s *Sequencer) addCommands(builder *economy.EntryBuilder) []*rpc.Call {
	calls := s.replica.Worker.TakeCallList()
	s.queue.Dequeue(maxEntryCost, s.node.Now, func(call *rpc.Call) { calls = append(calls, call) })
	for _, call := range rpc.IterateCalls(calls, true) {
		call.EnterStage(rpc.StageCommit, s.node.Now)
		if call.IsTargetAbsent {
			builder.AddCommandWithAbsentTarget(call.Command, call.KeyLookupResult)
		} else {
			builder.AddCommand(call.Command, call.KeyLookupResult)
		}
	}
	return calls
}

// FinishTurn follows each turn of the worker, before any other use of the Sequencer.
func (s *Sequencer) FinishTurn() {
	if s.replica.Worker.Synchronize() {
		s.observeAppliedEntries()
	}
	for _, call := range rpc.IterateCalls(s.waitingWrites, false) {
		s.AcceptCall(call)
	}
	s.waitingWrites = rpc.Truncate(s.waitingWrites)
}

func (s *Sequencer) observeAppliedEntries() {
	s.updateCatalogRevision()
	for s.proposals.Len() > 0 && s.proposals.At(0).index <= s.summary.ProposalIndex {
		applied, congestion := s.proposals.PopFront(), &s.hotKeys.congestion
		s.unappliedSizeBytes -= len(applied.entry)
		s.replica.lastEntry, s.lastAppliedAt = lastEntry{s.summary.Timestamp, applied.proposedAt}, s.node.Now
		congestion.ObserveCommit(s.node.Now, s.node.Now-applied.proposedAt, applied.liveWorkCount)
		s.receiver.SetCongestion(congestion.GetCongestion())
		if s.shared.OnCommit != nil {
			s.shared.OnCommit(s.shard, applied.entry, applied.proposedAt, s.node.Now)
		}
	}
}

// ObserveStatus follows the shard's log, whose term is the Sequencer's, and passes the confirmed reads to the worker, which must be idle.
func (s *Sequencer) ObserveStatus(status replication.GroupStatus) {
	s.isServing, s.needsNearlyFullFollower, s.hasCheckpointBacklog = status.IsServing, status.NeedsNearlyFullFollower, status.HasCheckpointBacklog
	s.protectDiskReserve()
	for requested := &s.reads.requested; requested.Len() > 0 && requested.At(0).ticket <= status.ConfirmedReadTicket; {
		s.replica.Worker.AddRead(requested.PopFront().call)
	}
}

// Close returns every call and queued message to the Router, at the end of the term. The worker must be idle.
func (s *Sequencer) Close() {
	s.isClosed = true
	s.replica.Worker.AbandonProposals(s.router.DeferCall)
	s.queue.Drain(s.router.DeferCall)
	for _, call := range s.waitingWrites {
		s.router.DeferCall(call)
	}
	for _, lookup := range s.unstartedLookups {
		s.router.DeferCall(lookup.call)
	}
	s.replica.Worker.EndTerm(s.router.DeferCall)
	s.reads.drain(s.router.DeferCall)
	s.receiver.Drain(s.router.ReturnSegment)
}

// Describe sets the leader's part of status.
func (s *Sequencer) Describe(status *sunreachv1.ReplicaStatus) {
	status.QueuedCommandCount, status.ShedCount, status.HotKeys = uint64(s.queue.Len()), s.shedCount, s.hotKeys.describeHotKeys()
}
