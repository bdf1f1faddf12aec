package shard

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

const maxDuration = time.Duration(math.MaxInt64)

// waiter is a call whose key is pending. call is nil once it is answered.
type waiter struct {
	call     *Call
	deadline time.Duration
	// The waiters for one key form a list.
	previous, next *waiter
}

// replica is the local copy of one shard, and its replication.Machine. Replicas
// may apply concurrently, so Apply touches nothing of the Engine and leaves its
// effects in completedCalls and repeatedCalls.
type replica struct {
	*economy.State
	reader           *queries.Reader
	shard            topology.ShardID
	observers        []Observer
	installCallbacks []func()
	output           economy.Output
	// leader is nil unless this node leads the shard.
	leader      *leader
	knownLeader topology.NodeID
	// detourAt ends the wait for an election while knownLeader is zero.
	detourAt time.Duration
	// appliedCatalog is the State's, and may be read during a background apply.
	appliedCatalog  atomic.Pointer[catalog.Catalog]
	reportedCatalog *catalog.Catalog
	// appliedTimestamp and appliedCellTime are the last entry's, and may be read during a background apply.
	appliedTimestamp, appliedCellTime atomic.Int64
	// appliedTerm is the last entry's, servedTerm that of the last one with data, and changedAt the timestamp
	// of the last one with a command or a ledger entry. They may be read during a background apply.
	appliedTerm, servedTerm atomic.Uint64
	changedAt               atomic.Int64
	// hasSeenService is set once the replica has applied an entry of a running leader, which had checked its receipts.
	hasSeenService bool
	// needsNearlyFullFollower is from the replication.GroupStatus of the last cycle.
	needsNearlyFullFollower bool
	// knownTerm is the term of the last knownLeader, and leaderLostAt the time at which the replica lost it.
	knownTerm    uint64
	leaderLostAt time.Duration
	receipts     receiptCheck
	drain        drainPeriod
	lastEntry    lastEntry

	// Every replica applies completions, so waiters outlive a loss of leadership.
	waitersByKey map[command.KeyID]*waiter
	waiters      []*waiter

	completedCalls, repeatedCalls []*Call
}

func loadReplica(shard topology.ShardID, reader kv.Reader, appliedIndex uint64, observers []Observer) (*replica, error) {
	state, err := economy.Load(shard, reader)
	if err != nil {
		return nil, err
	}
	loaded := &replica{State: state, reader: queries.NewReader(state), shard: shard, observers: observers, waitersByKey: map[command.KeyID]*waiter{}}
	loaded.appliedCatalog.Store(state.GetCatalog())
	loaded.appliedCellTime.Store(int64(state.GetClock().Now))
	for _, observer := range observers {
		loaded.installCallbacks = append(loaded.installCallbacks, observer.OnLoad(shard, appliedIndex, state))
	}
	return loaded, nil
}

// Apply implements replication.Machine.
func (r *replica) Apply(index, term uint64, data []byte) {
	defer r.appliedTerm.Store(term)
	if len(data) == 0 {
		return
	}
	_, ledgerSequence := r.Ledger().GetRange()
	r.State.Apply(index, data, &r.output)
	r.recordChange(ledgerSequence)
	r.servedTerm.Store(term)
	r.appliedCatalog.Store(r.GetCatalog())
	r.appliedTimestamp.Store(int64(r.output.Timestamp))
	r.appliedCellTime.Store(int64(r.GetClock().Now))
	if r.output.HasBacklogMessages {
		r.drain.recordEntry(r.output.Timestamp)
	}
	if r.leader != nil {
		r.leader.updateCatalogRevision()
		if calls, isOwn := r.leader.takeProposal(index, term); isOwn {
			for callIndex, call := range rpc.IterateCalls(calls, false) {
				call.Result = r.output.Results[callIndex]
				r.resolveCall(call)
			}
			r.leader.recycleCalls(calls)
		}
	}
	for _, completion := range r.output.Completions {
		r.completeWaiters(completion.KeyID, completion.Result)
	}
	for _, observer := range r.observers {
		observer.OnApply(r.shard, index, &r.output)
	}
}

// CanApplyInBackground implements replication.Machine. Without a leader and
// waiters, Apply changes only the State, which Engine.GetState then acquires.
func (r *replica) CanApplyInBackground() bool { return r.leader == nil && len(r.waitersByKey) == 0 }

// resolveCall acts on the Result that the state gave to call.
func (r *replica) resolveCall(call *Call) {
	switch {
	case call.Result.Code == command.CodeNeedsLookup:
		r.repeatedCalls = append(r.repeatedCalls, call)
	case call.Result.Code == command.CodePending && call.Wait > 0:
		call.HasWaited = true
		added := &waiter{call: call, deadline: call.SubmittedAt + call.Wait, next: r.waitersByKey[call.Key]}
		if added.next != nil {
			added.next.previous = added
		}
		r.waitersByKey[call.Key] = added
		r.waiters = append(r.waiters, added)
	default:
		r.completedCalls = append(r.completedCalls, call)
	}
}

func (r *replica) completeWaiters(key command.KeyID, result command.Result) {
	for current := r.waitersByKey[key]; current != nil; current = current.next {
		current.call.Result = result
		if result.Code.Outcome() == command.OutcomeRejected {
			// A service that has waited for a player's write does not share its rejection.
			if own, isRecorded := r.FindResult(current.call.Command, current.call.KeyLookupResult); own.Code == command.CodeKeyRedirect {
				current.call.Result = own
			} else if !isRecorded && command.Peek(current.call.Command).Operation == command.OperationAbandonKey {
				// It has yet to keep a service's retry of that write from executing.
				current.call.Result = command.NewResult(command.CodeNeedsLookup)
			}
		}
		r.resolveCall(current.call)
		current.call = nil
	}
	delete(r.waitersByKey, key)
}

// expireWaiters answers pending to the calls whose wait has ended.
func (r *replica) expireWaiters(now time.Duration) {
	r.waiters = slices.DeleteFunc(r.waiters, func(current *waiter) bool {
		if current.call != nil && now >= current.deadline {
			r.unlinkWaiter(current)
			r.completedCalls = append(r.completedCalls, current.call)
			current.call = nil
		}
		return current.call == nil
	})
}

func (r *replica) unlinkWaiter(removed *waiter) {
	if removed.next != nil {
		removed.next.previous = removed.previous
	}
	switch key := removed.call.Key; {
	case removed.previous != nil:
		removed.previous.next = removed.next
	case removed.next != nil:
		r.waitersByKey[key] = removed.next
	default:
		delete(r.waitersByKey, key)
	}
}
