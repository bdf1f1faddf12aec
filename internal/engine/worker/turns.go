package worker

import (
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const (
	// costUnitDuration is the time of a unit of apply.CommandCost.
	costUnitDuration = 10 * time.Microsecond
	// catalogTurnCost is about the time to install a large update of the catalog, whose last part may be small.
	catalogTurnCost = 20 * time.Millisecond
	// The extra cost of a turn falls by 1/extraCostTurnCount in each following one.
	extraCostTurnCount = 8
)

// turnScheduler is the event loop's view of a Worker's turns.
type turnScheduler struct {
	queue *executor.SerialQueue
	// deferred has the callbacks of RunWhenIdle. It is empty between turns.
	deferred []func()
	// idleAt is the last time at which the Worker could have begun a turn.
	idleAt time.Duration
}

// IsIdle reports whether no turn is running, so that the event loop owns the state.
func (w *Worker) IsIdle() bool { return !w.turns.queue.IsRunning() }

// RunWhenIdle runs callback on the event loop: at once if the Worker is idle, and otherwise at the end of the turn.
func (w *Worker) RunWhenIdle(callback func()) {
	if w.IsIdle() {
		callback()
	} else {
		w.turns.deferred = append(w.turns.deferred, callback)
	}
}

// FinishTurn runs what has waited for the turn, and hands the Router the calls that it has resolved.
// The queue calls it. Once that is closed, its owner must do so a last time.
func (w *Worker) FinishTurn() {
	w.updateExtraCost()
	if w.config.OnTurnEnd != nil {
		w.config.OnTurnEnd()
	}
	if w.reads != nil && !w.turns.queue.IsClosed() { // A removed replica has no store, and EndTerm repeats its reads.
		w.reads.finishReads()
	}
	for _, callback := range w.turns.deferred {
		callback()
	}
	w.turns.deferred = rpc.Truncate(w.turns.deferred)
	w.FinishWrites()
}

// updateExtraCost keeps turns off the event loop while the size of the entries does not show their cost.
func (w *Worker) updateExtraCost() {
	queue := w.turns.queue
	queue.ExtraCost = max(queue.ExtraCost*(extraCostTurnCount-1)/extraCostTurnCount, time.Duration(w.costlyUnitCount)*costUnitDuration)
	if w.costlyUnitCount = 0; w.progress.IsUpdatingCatalog() {
		queue.ExtraCost = max(queue.ExtraCost, catalogTurnCost)
	}
}

// GetState returns the state, for bounded reading on the event loop. It panics during a turn.
func (w *Worker) GetState() *economy.State {
	if !w.IsIdle() {
		panic(fmt.Sprintf("the event loop accessed the state of shard=%v during a turn", w.shard))
	}
	return w.state
}

// AcquireState blocks until the work of the running turn has ended, and returns the state for reading until
// the next turn. That stalls the event loop, so it is only for rare checks, such as those after a start. It returns nil if that work has panicked.
func (w *Worker) AcquireState() *economy.State {
	if w.turns.queue.Wait(); w.HasPanicked() {
		return nil
	}
	return w.state
}

// HasPanicked reports whether the state may hold part of an entry, so that nothing may be answered from it.
func (w *Worker) HasPanicked() bool { return w.turns.queue.HasPanicked() }

// GetAppliedIndex returns the index of the state's last entry.
func (w *Worker) GetAppliedIndex() uint64 { return w.appliedIndex }
