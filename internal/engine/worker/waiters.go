package worker

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// waiter is a call whose key is pending. call is nil once it is answered.
type waiter struct {
	call     *rpc.Call
	deadline time.Duration
	// The waiters for one key form a list.
	previous, next *waiter
}

type waiterSet struct {
	byKey map[command.KeyID]*waiter
	// all is in the order of arrival.
	all []*waiter
}

func (s *waiterSet) add(call *rpc.Call) {
	added := &waiter{call: call, deadline: call.SubmittedAt + call.Wait, next: s.byKey[call.Header.Key]}
	if added.next != nil {
		added.next.previous = added
	}
	s.byKey[call.Header.Key] = added
	s.all = append(s.all, added)
}

func (s *waiterSet) unlink(removed *waiter) {
	if removed.next != nil {
		removed.next.previous = removed.previous
	}
	switch key := removed.call.Header.Key; {
	case removed.previous != nil:
		removed.previous.next = removed.next
	case removed.next != nil:
		s.byKey[key] = removed.next
	default:
		delete(s.byKey, key)
	}
}

// resolveCall acts on the Result that the state gave to call.
func (w *Worker) resolveCall(call *rpc.Call) {
	switch {
	case call.Result.Code == command.CodeNeedsLookup:
		w.repeatedCalls = append(w.repeatedCalls, call)
	case call.Result.Code == command.CodePending && call.Wait > 0:
		call.HasWaited = true
		w.waiters.add(call)
		w.pendingCalls = append(w.pendingCalls, call)
	default:
		w.completedCalls = append(w.completedCalls, call)
	}
}

func (w *Worker) completeWaiters(key command.KeyID, result command.Result) {
	for current := w.waiters.byKey[key]; current != nil; current = current.next {
		call := current.call
		if call.Result = result; result.Code.Outcome() == command.OutcomeRejected {
			// A service that has waited for a player's write does not share its rejection.
			if own, isRecorded := w.state.FindResult(call.Command, call.KeyLookupResult); own.Code == command.CodeKeyRedirect {
				call.Result = own
			} else if !isRecorded && call.Header.Operation == command.OperationAbandonKey {
				// It has yet to keep a service's retry of that write from executing.
				call.Result = command.NewResult(command.CodeNeedsLookup)
			}
		}
		w.resolveCall(call)
		current.call = nil
	}
	delete(w.waiters.byKey, key)
}

// ExpireWaiters makes FinishWrites answer pending to the calls whose wait has ended by now.
func (w *Worker) ExpireWaiters(now time.Duration) {
	w.waiters.all = slices.DeleteFunc(w.waiters.all, func(current *waiter) bool {
		if current.call != nil && now >= current.deadline {
			w.waiters.unlink(current)
			w.completedCalls = append(w.completedCalls, current.call)
			current.call = nil
		}
		return current.call == nil
	})
}
