package sequencer

import (
	"errors"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const (
	// maxLookupCount bounds a shard's key lookups, queued and running.
	maxLookupCount = 1 << 16
	// maxOverLimitLookupCount is that bound for a hot key's excess, so that other keys do not wait behind it.
	maxOverLimitLookupCount = 1 << 10
	// lookupBatchSize is the number of lookups in one executor task.
	lookupBatchSize = 64
	// minRetryAge is the age of a UUIDv7 key from which its write may be a retry.
	minRetryAge = 30 * time.Millisecond
	// minCostlyWriteCost is the cost from which a write is refused while checkpoints are behind, so that the shard's other writes need not pause.
	minCostlyWriteCost = 8
)

type acceptedWrite struct {
	call *rpc.Call
	cost int
	// isOverLimit says that the write is shed, unless it is a duplicate.
	isOverLimit bool
}

// keyLookup is a write that needs its idempotency key read from disk.
type keyLookup struct {
	acceptedWrite
	run func(kv.Reader) ([]byte, error)
	err error
}

// AcceptCall queues a call that has reached its shard's leader.
func (s *Sequencer) AcceptCall(call *rpc.Call) {
	switch {
	case s.summary.IsHalted || s.summary.IsJoining:
		s.router.FailCall(call, command.CodeUnavailable)
	case !s.replica.Check.HasSeenService() || !s.node.Time.CanDateEntries():
		// The first entry after a start of the cell follows the checks of divergence and date, and decides whether the shard halts.
		s.router.DeferCall(call)
	case call.Command == nil:
		s.enqueueRead(call)
	case !s.replica.Worker.IsIdle():
		call.EnterStage(rpc.StageQueue, s.node.Now)
		s.waitingWrites = append(s.waitingWrites, call)
	default:
		s.acceptWrite(call)
	}
}

func (s *Sequencer) acceptWrite(call *rpc.Call) {
	header, state := &call.Header, s.replica.Worker.GetState()
	call.KeyLookupResult = nil
	s.hotKeys.observeWrite(header)
	run := state.PrepareLookup(*header)
	if run == nil && s.isLikelyDuplicate(call) && s.answerDuplicate(call) {
		return
	}
	isAdmitted, hasHotKey := s.hotKeys.admitWrite(header)
	call.HasHotKey = hasHotKey
	write := acceptedWrite{call: call, cost: 1 + len(call.Command)/costUnitSizeBytes, isOverLimit: !isAdmitted}
	if isAdmitted && !call.MintsNoItem && header.Operation.ChangesSupply() {
		write.cost += state.CountMintedItems(call.Command)
	}
	if isAdmitted && header.Operation == command.OperationClaimDeliveries {
		write.cost += state.EstimateClaimCost(call.Command)
	}
	switch {
	case run == nil:
		s.enqueueWrite(write)
	case s.lookupCount >= maxLookupCount || write.isOverLimit && s.lookupCount >= maxOverLimitLookupCount:
		s.shedCall(call)
	default:
		s.lookupCount++
		call.EnterStage(rpc.StageKeyLookup, s.node.Now)
		s.unstartedLookups = append(s.unstartedLookups, keyLookup{acceptedWrite: write, run: run})
	}
}

func (s *Sequencer) enqueueWrite(write acceptedWrite) {
	// The disk's reserve is for reads, for the answers to requests in progress, and for an operator who shortens a retention.
	call, lacksDiskSpace := write.call, s.lacksDiskSpace()
	switch {
	case write.isOverLimit || lacksDiskSpace && !mayUseDiskReserve(call) || s.hasCheckpointBacklog && write.cost >= minCostlyWriteCost:
		s.shedCall(call)
	case !s.isKeyTimeUncertain(call.Header.Key):
		call.EnterStage(rpc.StageQueue, s.node.Now)
		s.queue.Enqueue(call, call.Header.FairnessKey, write.cost, s.node.Now)
	case !s.answerDuplicate(call):
		s.refusedBids.recordRefusal(&call.Header, s.node.Now)
		s.completeWrite(call, command.NewHeldStepResult())
	}
}

func (s *Sequencer) lacksDiskSpace() bool {
	return s.shared.Log.IsDiskNearlyFull() || s.needsNearlyFullFollower
}

// mayUseDiskReserve reports whether call is an operator's. Before format.Version5 a command does not say that, so this
// includes the operations that only operators have, and the abandon_key under account 0 with which the command line starts a switch.
func mayUseDiskReserve(call *rpc.Call) bool {
	header := &call.Header
	if header.Operation.IsOperator() || header.Operation == command.OperationAbandonKey && header.Player.Account == 0 {
		return true
	}
	var write command.Command
	return write.Decode(call.Command) == nil && write.MayUseDiskReserve
}

// isLikelyDuplicate spares first attempts a lookup on the event loop. Clients
// send those to the leader, with a new key. Apply finds any other duplicate.
func (s *Sequencer) isLikelyDuplicate(call *rpc.Call) bool {
	key := call.Header.Key
	return call.Origin != 0 || !key.IsTimed() || key.GetTimestamp().Add(minRetryAge) < s.cellTime
}

// answerDuplicate takes a write whose key has a result, without a log entry. A
// final result never changes, but a later leader may have decided a key that is pending here, or have
// executed a service's write under the key of a player's rejection, which abandon_key reports. Those answers are reads.
func (s *Sequencer) answerDuplicate(call *rpc.Call) (isRecorded bool) {
	result, isRecorded := s.replica.Worker.GetState().FindResult(call.Command, call.KeyLookupResult)
	isRejectedAbandonment := isRecorded && call.Header.Operation == command.OperationAbandonKey && result.Code.Outcome() == command.OutcomeRejected
	if result.Code == command.CodePending || isRejectedAbandonment {
		s.enqueueRead(call)
	} else if isRecorded {
		s.completeWrite(call, result)
	}
	return isRecorded
}

// shedCall refuses a write, unless its key already has a result.
func (s *Sequencer) shedCall(call *rpc.Call) {
	if !s.answerDuplicate(call) && !s.redirectToCanonicalKey(call) {
		s.shedCount++
		s.refusedBids.recordRefusal(&call.Header, s.node.Now)
		s.completeWrite(call, s.hotKeys.buildShedResult(&call.Header))
	}
}

// redirectToCanonicalKey repeats a write whose key has no alias under the spelling that may have a result.
func (s *Sequencer) redirectToCanonicalKey(call *rpc.Call) (isRedirected bool) {
	if call.Header.Key.IsTimed() {
		return false // Every spelling of a UUIDv7 has the same ID.
	}
	redirect, isRedirected := s.replica.Worker.GetState().FindCanonicalRedirect(call.Command, call.KeyLookupResult)
	if isRedirected {
		s.completeWrite(call, redirect)
	}
	return isRedirected
}

func (s *Sequencer) completeWrite(call *rpc.Call, result command.Result) {
	call.Result, call.Leader = result, s.node.ID
	s.router.CompleteCall(call)
}

// StartLookups passes the cycle's lookups of keys and receipts to the executor. The worker must be idle.
func (s *Sequencer) StartLookups() {
	s.startReceiptLookup()
	for len(s.unstartedLookups) > 0 {
		reader, lookups := s.replica.Worker.GetReader(), s.unstartedLookups[:min(lookupBatchSize, len(s.unstartedLookups))]
		s.unstartedLookups = s.unstartedLookups[len(lookups):]
		s.node.Executor.Run(executor.QueueLookup, func() {
			for index := range lookups {
				lookup := &lookups[index]
				lookup.call.KeyLookupResult, lookup.err = lookup.run(reader)
			}
		}, func() { s.replica.Worker.RunWhenIdle(func() { s.finishLookups(lookups) }) })
	}
	s.unstartedLookups = nil
}

func (s *Sequencer) finishLookups(lookups []keyLookup) {
	s.lookupCount -= len(lookups)
	for _, lookup := range lookups {
		switch {
		case s.isClosed:
			// The store may have been replaced under the lookup.
			s.router.RouteCall(lookup.call)
		case lookup.err != nil:
			// A repair fails every lookup until it ends, and the replica's status reports it.
			if !errors.Is(lookup.err, replication.ErrHistoryMissing) {
				s.node.Logger.Error("idempotency key lookup failed", "shard", s.shard, "error", lookup.err)
			}
			s.router.FailCall(lookup.call, command.CodeUnavailable)
		case !s.answerDuplicate(lookup.call):
			s.enqueueWrite(lookup.acceptedWrite)
		}
	}
}
