package load

import (
	"container/heap"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/deque"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/topology"
)

const (
	tickInterval = time.Millisecond
	// maxEmitCount bounds what one traffic emits while the worker holds its mutex.
	maxEmitCount = 128
	// maxCallCount bounds a worker's outstanding calls. At the bound it falls
	// behind its schedule, which invalidates the run.
	maxCallCount = 500_000
	// stallTimeout is how long a worker waits for any result once it has nothing to send.
	stallTimeout = 60 * time.Second
)

// ErrUndecided means that requests got no final result although the world was free of faults.
var ErrUndecided = errors.New("requests have no final result")

// worker is one game server: a client in one region and its share of the traffic.
type worker struct {
	*Generator
	region topology.RegionID
	// index is the worker's position among the count that share the region's traffic.
	index, count int
	// ownTraffic, if set, is the only traffic of a worker that shares none.
	ownTraffic *traffic
	// isCrashing makes the worker close its client after its last request.
	isCrashing bool
	client     *client.Client

	// mutex guards the rest. Completions run on the client's goroutines.
	mutex          sync.Mutex
	random         *rand.Rand
	history        *history.Writer
	measurements   *measure.Measurements
	cursors        []*cursor
	emittingCursor *cursor
	timers         timerHeap
	// outgoing are submitted after the mutex is released, because Submit may complete a call.
	outgoing     []*call
	callCount    int
	emittedCount int
	// unresolved are the keys with an uncertain outcome that wait for their next call.
	unresolved     deque.Deque[*request]
	resolvingCount int
	lastProgress   time.Duration
	lastFailure    string
	// ownListings are recent listings of this worker, for it to cancel.
	ownListings []ownListing
	// created collects the objects of a set-up phase.
	created Fixtures
	err     error
	// isClosed discards the calls that complete after an interrupted run.
	isClosed bool
}

// run emits the worker's share of traffics, and returns once every request is decided.
func (w *worker) run(ctx context.Context, traffics []*traffic) error {
	w.startCursors(traffics)
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var batch []*call
	for ctx.Err() == nil {
		w.mutex.Lock()
		now := w.clock.Now()
		hasMore := w.emitDue(now)
		batch, w.outgoing = w.outgoing, batch[:0]
		isDone, err := w.checkProgress(now)
		w.mutex.Unlock()
		for _, next := range batch {
			next.invoked = w.clock.Now()
			w.client.Submit(&next.Call)
		}
		clear(batch)
		if isDone || err != nil {
			return err
		}
		if !hasMore {
			<-ticker.C
		}
	}
	return context.Cause(ctx)
}

func (w *worker) startCursors(traffics []*traffic) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastProgress = w.clock.Now()
	for _, source := range traffics {
		if source.region == w.region {
			w.cursors = append(w.cursors, newCursor(source, w.index, w.count))
		}
	}
}

// emitDue runs what is due at now, and reports whether it left some for the next call.
func (w *worker) emitDue(now time.Duration) (hasMore bool) {
	emitSome := func(emitNext func() bool) {
		emitCount := 0
		for emitCount < maxEmitCount && emitNext() {
			emitCount++
		}
		hasMore = hasMore || emitCount == maxEmitCount
	}
	emitSome(func() bool {
		isDue := len(w.timers) > 0 && w.timers[0].at <= now
		if isDue {
			heap.Pop(&w.timers).(timer).run()
		}
		return isDue
	})
	emitSome(w.resolveNext)
	for _, position := range w.cursors {
		emitSome(func() bool { return w.callCount < maxCallCount && position.emitNext(w, now) })
	}
	w.cursors = slices.DeleteFunc(w.cursors, func(position *cursor) bool { return position.isExhausted(now) })
	return hasMore
}

func (w *worker) checkProgress(now time.Duration) (isDone bool, err error) {
	if w.err != nil {
		return true, w.err
	}
	remainingCount := w.callCount + len(w.timers) + w.unresolved.Len()
	if len(w.cursors) == 0 && (w.isCrashing || remainingCount == 0) {
		return true, nil
	}
	if now-max(w.lastProgress, w.scheduleEnd) > stallTimeout {
		return true, fmt.Errorf("%w: %d in region %s after %v; the last ended with %s",
			ErrUndecided, remainingCount, w.layout[w.region].Name, stallTimeout, w.lastFailure)
	}
	return false, nil
}

func (w *worker) addTimer(at time.Duration, run func()) { heap.Push(&w.timers, timer{at, run}) }

func (w *worker) drawChance(share float64) bool { return share > 0 && w.random.Float64() < share }

// observeAttempt times refusals, which the client's retries would otherwise hide.
func (w *worker) observeAttempt(_ *client.Call, attempt client.Attempt) {
	if attempt.Code == "region_unreachable" {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.measurements.RecordLatency(measure.UnreachableRefusal, 0, w.clock.Now()-attempt.Duration, attempt.Duration)
	}
}
