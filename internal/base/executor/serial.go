package executor

import (
	"slices"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/panics"
)

// minParallelCost is the total cost from which each SerialQueue gets a thread of its own.
const minParallelCost = 2 * time.Millisecond

// Task is one unit of a SerialQueue's work.
type Task struct {
	// Cost is an estimate of Work's CPU time. It decides only where Work runs.
	Cost time.Duration
	// Work may run off the event loop. Done, if set, then runs on it.
	Work, Done func()
}

// SerialQueue runs tasks one at a time, in submission order. They run in turns:
// a turn has all tasks that were queued when StartTurns began it. The data that
// they use belongs to the turn while IsRunning, and otherwise to the event loop.
//
// Only the event loop may call its methods. The zero value is an empty queue.
type SerialQueue struct {
	// OnTurnEnd, if set, runs on the event loop after the Done callbacks of each turn.
	OnTurnEnd func()
	// OnPanic, if set, confines a panic of a task's Work to the queue. The turn's other work is dropped, and
	// the queue is closed. OnPanic then runs on the event loop, instead of the turn's other callbacks.
	OnPanic func(error)
	// ExtraCost is added to that of each turn. It is for work that the tasks' submitters cannot foresee.
	ExtraCost time.Duration

	queued, spare []Task
	queuedCost    time.Duration
	running       *turn
	isClosed      bool
	hasPanicked   bool
}

type turn struct {
	queue *SerialQueue
	tasks []Task
	once  sync.Once
	// catchesPanic is a copy for the work. failure is the panic that it has caught.
	catchesPanic bool
	failure      error
}

// Submit adds task to the next turn. A closed queue drops it.
func (q *SerialQueue) Submit(task Task) {
	if !q.isClosed {
		q.queued, q.queuedCost = append(q.queued, task), q.queuedCost+task.Cost
	}
}

// IsRunning reports whether a turn has begun, and its Done callbacks have not.
func (q *SerialQueue) IsRunning() bool { return q.running != nil }

// IsReady reports whether StartTurns would begin a turn.
func (q *SerialQueue) IsReady() bool { return q.running == nil && len(q.queued) > 0 }

// IsClosed reports whether Close was called.
func (q *SerialQueue) IsClosed() bool { return q.isClosed }

// Wait blocks until the running turn's work has ended. The event loop may then read its data.
func (q *SerialQueue) Wait() {
	if q.running != nil {
		q.running.runWork()
		q.hasPanicked = q.running.failure != nil
	}
}

// HasPanicked reports whether a turn has left its data in an undefined state. For the running turn it needs a Wait or Close first.
func (q *SerialQueue) HasPanicked() bool { return q.hasPanicked }

// Close blocks until no work runs, and drops all remaining work and Done callbacks.
func (q *SerialQueue) Close() {
	if q.running != nil {
		q.running.once.Do(func() {})
		q.hasPanicked = q.running.failure != nil
	}
	*q = SerialQueue{isClosed: true, hasPanicked: q.hasPanicked}
}

func (q *SerialQueue) beginTurn() *turn {
	q.running = &turn{queue: q, tasks: q.queued, catchesPanic: q.OnPanic != nil}
	q.queued, q.spare, q.queuedCost = q.spare, nil, 0
	return q.running
}

// runWork runs the work, or waits until another goroutine has done so.
func (t *turn) runWork() {
	t.once.Do(func() { t.failure = panics.CatchIf(t.catchesPanic, t.runTasks) })
}

func (t *turn) runTasks() {
	for _, task := range t.tasks {
		task.Work()
	}
}

func (t *turn) finish() {
	if onPanic := t.queue.OnPanic; t.failure != nil && onPanic != nil {
		t.queue.Close()
		onPanic(t.failure)
		return
	}
	t.queue.running = nil
	for _, task := range t.tasks {
		if task.Done != nil && !t.queue.isClosed {
			task.Done()
		}
	}
	clear(t.tasks)
	if t.queue.spare = t.tasks[:0]; t.queue.OnTurnEnd != nil {
		t.queue.OnTurnEnd()
	}
}

// StartTurns begins a turn on each ready queue. If they cost less than minOffloadCost
// together, which is not worth two wake-ups, they end before it returns. Otherwise
// it passes them to run, which has the contract of Executor.Run.
func StartTurns(queues []*SerialQueue, minOffloadCost time.Duration, run func(work, done func())) {
	var turns []*turn
	var cost time.Duration
	for _, queue := range queues {
		if queue.IsReady() {
			cost += queue.queuedCost + queue.ExtraCost
			turns = append(turns, queue.beginTurn())
		}
	}
	if len(turns) == 0 {
		return
	}
	turnsPerThread := len(turns)
	if cost < minOffloadCost {
		run = runInline
	} else if cost >= minParallelCost {
		turnsPerThread = 1
	}
	for chunk := range slices.Chunk(turns, turnsPerThread) {
		run(func() { visitTurns(chunk, (*turn).runWork) }, func() { visitTurns(chunk, (*turn).finish) })
	}
}

func runInline(work, done func()) {
	work()
	done()
}

func visitTurns(turns []*turn, visit func(*turn)) {
	for _, next := range turns {
		visit(next)
	}
}
