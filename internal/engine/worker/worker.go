// Package worker owns the state of one local replica: it applies committed entries,
// resolves the calls that wait for them, and answers reads.
//
// Work on the state happens in the turns of an executor.SerialQueue, which may overlap the event loop: Apply, the
// reads of Set.SubmitReads and the checkpoint methods. A turn touches only turnData, and leaves its effects there.
// During a turn the event loop sees only the Progress and the Summary, and defers the rest with RunWhenIdle.
// So nothing is locked, and the simulator replays any interleaving from its seed.
package worker

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/chainindex"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/local"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// Observer follows the committed state of the local replicas. Calls for one
// shard are ordered; calls for different shards may be concurrent, and OnApply
// may be concurrent with the event loop.
type Observer interface {
	// OnLoad presents a state before its first entry, off the event loop.
	// The previous replica may still be applying, and the state may be discarded.
	// If it is not, onInstall runs on the loop, after the previous one's OnReset.
	OnLoad(shard topology.ShardID, appliedIndex uint64, state *economy.State) (onInstall func())
	// OnApply presents an entry's output, which is valid only during the call.
	OnApply(shard topology.ShardID, index uint64, output *economy.Output)
	// OnReset says that the replica is removed or is being replaced.
	OnReset(shard topology.ShardID)
}

// Router takes the calls that leave a Worker. *router.Router documents the methods.
type Router interface {
	CompleteCall(call *rpc.Call)
	FailCall(call *rpc.Call, code command.Code)
	RepeatCall(call *rpc.Call)
	RouteCall(call *rpc.Call)
	SubmitInternal(call *rpc.Call)
}

// Store is the replication layer. *replication.Host documents the methods.
type Store interface {
	GetReader(shard topology.ShardID) kv.Reader
	GetQueue(shard topology.ShardID) *executor.SerialQueue
}

// Config holds what a Worker needs once it is in service.
type Config struct {
	Node   *local.Node
	Router Router
	Store  Store
	// Scratch, if set, holds the index of the ledger.
	Scratch chainindex.Scratch
	// IsolatesPanics makes the panic of a read fail only that read.
	IsolatesPanics bool
	// OnTurnEnd, if set, runs after each turn, before the callbacks of RunWhenIdle.
	OnTurnEnd func()
}

// Summary is what a leader needs of the state in each cycle, as of the last Synchronize.
type Summary struct {
	// Timestamp and CellTime are those of the last entry.
	Timestamp, CellTime hlc.Timestamp
	// NextDeadline is that of the earliest timer, or zero.
	NextDeadline hlc.Timestamp
	// EntryDelay is economy.State.GetEntryDelay.
	EntryDelay time.Duration
	// IsNearLedgerRangeEnd is economy.State.IsNearLedgerRangeEnd.
	IsNearLedgerRangeEnd           bool
	Version                        format.Version
	CatalogRevision                uint64
	IsInitial, IsHalted, IsJoining bool
	// StagedRegions are the destinations of transfers that wait for a heal.
	StagedRegions topology.RegionSet
	// ProposalIndex is the index of the last applied entry that was passed to AddProposal.
	ProposalIndex uint64
}

// proposal is an entry whose results this node's callers wait for.
type proposal struct {
	index, term uint64
	calls       []*rpc.Call
}

// Worker is the local copy of one shard, and its replication.Machine. Only the
// event loop may call its other methods, and those that use turnData only while IsIdle.
type Worker struct {
	shard     topology.ShardID
	observers []Observer
	progress  Progress

	// These fields belong to the event loop.
	config           Config
	installCallbacks []func()
	summary          Summary
	turns            turnScheduler
	indexer          ledgerIndexer

	turnData
}

// turnData belongs to the running turn, or to the event loop if there is none.
type turnData struct {
	state        *economy.State
	reader       *queries.Reader
	output       economy.Output
	appliedIndex uint64
	// hasApplied says that the state has changed since Worker.summary was built.
	hasApplied bool
	// costlyUnitCount sums the costs of the turn's economy.State.ListCostlyCommands.
	costlyUnitCount int

	proposals     deque.Deque[proposal]
	proposalIndex uint64
	freeCallLists [][]*rpc.Call
	// Every replica applies completions, so waiters outlive a loss of leadership.
	waiters waiterSet
	// reads is nil unless this node leads the shard.
	reads *readQueue

	// These wait for FinishWrites. pendingCalls have become waiters.
	pendingCalls, completedCalls, repeatedCalls []*rpc.Call
}

// Load builds a Worker from a checkpoint. It may run off the event loop.
func Load(shard topology.ShardID, reader kv.Reader, appliedIndex uint64, observers []Observer) (*Worker, error) {
	state, err := economy.Load(shard, reader)
	if err != nil {
		return nil, err
	}
	w := &Worker{shard: shard, observers: observers}
	w.turnData = turnData{state: state, appliedIndex: appliedIndex, reader: queries.NewReader(state), waiters: waiterSet{byKey: map[command.KeyID]*waiter{}}}
	w.progress.recordState(state)
	for _, observer := range observers {
		w.installCallbacks = append(w.installCallbacks, observer.OnLoad(shard, appliedIndex, state))
	}
	return w, nil
}

// Install puts the Worker in service.
func (w *Worker) Install(config Config) {
	w.config, w.turns.queue = config, config.Store.GetQueue(w.shard)
	w.turns.queue.OnTurnEnd = w.FinishTurn
	w.indexer.index = chainindex.New(config.Scratch)
	w.reader.LedgerIndex = w.indexer.index
	for _, onInstall := range w.installCallbacks {
		onInstall()
	}
	w.installCallbacks = nil
}

// Close tells the observers that the replica is gone. It follows EndTerm, and the expiry of all waiters.
func (w *Worker) Close() {
	w.indexer.isClosed = true
	w.clearLedgerIndex()
	for _, observer := range w.observers {
		observer.OnReset(w.shard)
	}
}

// GetShard returns the replica's shard.
func (w *Worker) GetShard() topology.ShardID { return w.shard }

// GetProgress returns values that may be read at any time.
func (w *Worker) GetProgress() *Progress { return &w.progress }

// GetSummary returns a value that is valid from BeginTerm to EndTerm, and that Synchronize updates.
func (w *Worker) GetSummary() *Summary { return &w.summary }

// GetReader returns the replica's stored records.
func (w *Worker) GetReader() kv.Reader { return w.config.Store.GetReader(w.shard) }

// BeginTerm prepares the Worker for the proposals and reads of a leader.
func (w *Worker) BeginTerm() {
	w.reads, w.hasApplied = newReadQueue(w), true
	w.state.Ledger().SetCachedPageCount(leaderPageCount)
	w.Synchronize()
}

// AbandonProposals visits the calls of the unapplied proposals, at the end of a term.
// They may still commit; repeating them at the next leader returns their recorded results.
func (w *Worker) AbandonProposals(visit func(*rpc.Call)) {
	for w.proposals.Len() > 0 {
		for _, call := range w.proposals.PopFront().calls {
			call.MayHaveEffect = true
			visit(call)
		}
	}
}

// EndTerm visits the reads that have no answer. It follows AbandonProposals.
func (w *Worker) EndTerm(visit func(*rpc.Call)) {
	w.reads.drain(visit)
	w.reads = nil
	w.state.Ledger().SetCachedPageCount(0)
}

// Synchronize updates a leader's Summary, and reports whether the state has changed.
func (w *Worker) Synchronize() (hasApplied bool) {
	if !w.hasApplied {
		return false
	}
	state := w.state
	w.hasApplied, w.summary = false, Summary{
		Timestamp: state.GetTimestamp(), CellTime: state.GetClock().Now, NextDeadline: state.GetNextDeadline(), EntryDelay: state.GetEntryDelay(),
		Version: state.GetVersion(), CatalogRevision: state.GetCatalog().GetRevision(), IsInitial: state.IsInitial(), IsHalted: state.IsHalted(),
		IsJoining: state.IsJoining(), IsNearLedgerRangeEnd: state.IsNearLedgerRangeEnd(),
		StagedRegions: state.Outbox().GetStagedRegions(), ProposalIndex: w.proposalIndex,
	}
	return true
}

// TakeCallList returns an empty list for AddProposal, which reuses the lists of applied proposals.
func (w *Worker) TakeCallList() (calls []*rpc.Call) {
	if last := len(w.freeCallLists) - 1; last >= 0 {
		calls, w.freeCallLists = w.freeCallLists[last], w.freeCallLists[:last]
	}
	return calls
}

// AddProposal takes the calls whose commands the entry at index has, if it is committed in term.
func (w *Worker) AddProposal(index, term uint64, calls []*rpc.Call) {
	w.proposals.PushBack(proposal{index, term, calls})
}

// FinishWrites hands the Router the writes that turns have resolved.
func (w *Worker) FinishWrites() {
	for _, call := range w.pendingCalls {
		call.EnterStage(rpc.StageRemoteShard, w.config.Node.Now)
	}
	w.pendingCalls = rpc.Truncate(w.pendingCalls)
	for _, call := range rpc.IterateCalls(w.completedCalls, false) {
		call.Leader = w.config.Node.ID
		w.config.Router.CompleteCall(call)
	}
	w.completedCalls = rpc.Truncate(w.completedCalls)
	for _, call := range w.repeatedCalls {
		if w.HasPanicked() {
			w.config.Router.RepeatCall(call)
		} else if lookup := w.reader.PrepareWriteLookup(&call.Result); lookup != nil {
			w.startTargetLookup(call, lookup)
		} else {
			w.config.Router.RepeatCall(call)
		}
	}
	w.repeatedCalls = rpc.Truncate(w.repeatedCalls)
}

// Apply implements replication.Machine.
func (w *Worker) Apply(index, term uint64, data []byte) {
	defer w.progress.appliedTerm.Store(term)
	if w.appliedIndex = index; len(data) == 0 {
		return
	}
	_, ledgerSequence := w.state.Ledger().GetRange()
	w.state.Apply(index, data, &w.output)
	w.hasApplied = true
	w.reader.ObserveCatalog()
	w.progress.recordEntry(w.state, term, &w.output, ledgerSequence)
	for _, costly := range w.state.ListCostlyCommands() {
		w.costlyUnitCount += int(costly.Cost)
	}
	if w.proposals.Len() > 0 && w.proposals.At(0).index == index && w.proposals.At(0).term == term {
		calls := w.proposals.PopFront().calls
		for _, costly := range w.state.ListCostlyCommands() {
			calls[costly.Index].Charge.RaiseUsed(costly.Cost)
		}
		for callIndex, call := range rpc.IterateCalls(calls, false) {
			call.Result = w.output.Results[callIndex]
			w.resolveCall(call)
		}
		w.proposalIndex, w.freeCallLists = index, append(w.freeCallLists, rpc.Truncate(calls))
	}
	for _, completion := range w.output.Completions {
		w.completeWaiters(completion.KeyID, completion.Result)
	}
	for _, observer := range w.observers {
		observer.OnApply(w.shard, index, &w.output)
	}
}

// GetUnwrittenBytes implements replication.Machine.
func (w *Worker) GetUnwrittenBytes() int { return w.state.GetUnwrittenBytes() }

// BeginCheckpoint implements replication.Machine.
func (w *Worker) BeginCheckpoint() { w.state.BeginCheckpoint() }

// ContinueCheckpoint implements replication.Machine.
func (w *Worker) ContinueCheckpoint() *kv.Batch { return w.state.ContinueCheckpoint() }

// GetRowChecksum implements replication.Machine.
func (w *Worker) GetRowChecksum() uint64 { return w.state.GetRowChecksum() }

// FinishCheckpoint implements replication.Machine.
func (w *Worker) FinishCheckpoint() { w.state.FinishCheckpoint() }
