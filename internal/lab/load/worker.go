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

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	tickInterval = time.Millisecond
	// maxEmitCount bounds what one traffic emits before the others have their turn.
	maxEmitCount = 128
	// maxCompletionCount keeps a burst of responses from delaying the requests that are due.
	maxCompletionCount = 512
	// maxWatchCompletionCount is the number of watches that a worker renews in a tick. A node answers
	// all of them at once, and the timed requests must not wait for that.
	maxWatchCompletionCount = 48
	prefetchCount           = 32
	// maxCallCount bounds a client's outstanding calls. At the bound its workers fall
	// behind their schedule, which invalidates the run.
	maxCallCount = 500_000
	// stallTimeout is how long a worker waits for any result once it has nothing to send.
	stallTimeout = 60 * time.Second
)

// ErrUndecided means that requests got no final result although the world was free of faults.
var ErrUndecided = errors.New("requests have no final result")

// worker is a goroutine with a share of one region's traffic. Several can share a client.
type worker struct {
	*Generator
	region topology.RegionID
	// index is the worker's position among the count that share the region's traffic.
	index, count int
	// ownTraffic, if set, is the only traffic of a worker that shares none.
	ownTraffic *traffic
	// isCrashing makes the worker close its client after its last request.
	isCrashing bool
	// groupSize workers share client.
	client, operatorClient *client.Client
	groupSize              int

	// completed has the calls that the client's goroutines have timed. The worker
	// handles them at its next tick, so those goroutines never wait for it.
	completedMutex sync.Mutex
	completed      []*call

	// The client's goroutines record single attempts apart from measurements.
	// Waiting for mutex would delay the other responses of their streams.
	attemptMutex        sync.Mutex
	attemptMeasurements *measure.Measurements

	// mutex guards the rest against the readers of measurements and progress.
	mutex  sync.Mutex
	random *rand.Rand
	// indexed is reseeded by getIndexedRandom.
	indexed        rand.PCG
	indexedRandom  *rand.Rand
	history        *history.Writer
	measurements   *measure.Measurements
	cursors        []*cursor
	emittingCursor *cursor
	timers         timerHeap
	// handling has the completed calls that are being handled, from handledCount on.
	handling     []*call
	handledCount int
	prefetches   prefetch.Queue
	// completedWatches wait until the timed requests have been handled, and watchesHandledAt limits their rate.
	completedWatches deque.Deque[*call]
	watchesHandledAt time.Duration
	// lastCompleted is the completion time of the call that is being handled.
	lastCompleted time.Duration
	freeCalls     []*call
	// outgoing are submitted after the mutex is released.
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
	// ownOrders are its recent resting orders on hot books, by the index of the hot key.
	ownOrders map[int][]ownOrder
	// players has the worker's active players by region, in the order of their ranks.
	players [topology.MaxRegionCount][]playerState
	// watched is the last response to a watch, and encodedWatched its encoding.
	watched        *sunreachv1.ReadResponse
	encodedWatched []byte
	// created collects the objects of a set-up phase.
	created Fixtures
	err     error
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
			if protocol.GetOperation(next.Write).IsOperator() {
				w.operatorClient.Submit(&next.Call)
			} else {
				w.client.Submit(&next.Call)
			}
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
			w.cursors = append(w.cursors, w.newCursor(source))
		}
	}
}

// emitDue runs what is due at now, and reports whether it left some for the next call.
func (w *worker) emitDue(now time.Duration) (hasMore bool) {
	repeatAtMost := func(maxCount int, action func() bool) {
		count := 0
		for count < maxCount && action() {
			count++
		}
		hasMore = hasMore || count == maxCount
	}
	emitSome := func(emitNext func() bool) { repeatAtMost(maxEmitCount, emitNext) }
	repeatAtMost(maxCompletionCount, w.handleCompletion)
	emitSome(func() bool {
		isDue := len(w.timers) > 0 && w.timers[0].at <= now
		if isDue {
			heap.Pop(&w.timers).(timer).run()
		}
		return isDue
	})
	emitSome(w.resolveNext)
	for _, position := range w.cursors {
		emitSome(func() bool { return w.callCount*w.groupSize < maxCallCount && position.emitNext(w, now) })
	}
	if (now - w.watchesHandledAt).Abs() >= tickInterval/2 {
		w.watchesHandledAt = now
		w.handleWatches(maxWatchCompletionCount)
	}
	w.cursors = slices.DeleteFunc(w.cursors, func(position *cursor) bool { return position.isExhausted(now) })
	return hasMore
}

// queueCompletion is the client's callback.
func (w *worker) queueCompletion(c *call) {
	c.completed = w.clock.Now()
	w.completedMutex.Lock()
	w.completed = append(w.completed, c)
	w.completedMutex.Unlock()
}

// handleCompletion handles the oldest completed call, and reports whether there was one.
func (w *worker) handleCompletion() bool {
	if w.handledCount == len(w.handling) {
		clear(w.handling)
		w.completedMutex.Lock()
		w.handling, w.completed, w.handledCount = w.completed, w.handling[:0], 0
		w.completedMutex.Unlock()
		if len(w.handling) == 0 {
			return false
		}
	}
	if w.handledCount%prefetchCount == 0 {
		w.prefetchCalls(w.handling[w.handledCount:min(w.handledCount+prefetchCount, len(w.handling))])
	}
	w.handledCount++
	if next := w.handling[w.handledCount-1]; next.isWatch {
		w.completedWatches.PushBack(next)
	} else {
		w.completeCall(next)
	}
	return true
}

// prefetchCalls overlaps the cache misses of calls that another core has completed, and of their requests.
func (w *worker) prefetchCalls(calls []*call) {
	for _, next := range calls {
		prefetch.AddValue(&w.prefetches, next)
	}
	w.prefetches.Flush()
	for _, next := range calls {
		prefetch.AddValue(&w.prefetches, next.request)
		if next.Write != nil {
			prefetch.AddValue(&w.prefetches, next.Write)
		}
	}
	w.prefetches.Flush()
}

func (w *worker) handleWatches(maxCount int) {
	for range min(w.completedWatches.Len(), maxCount) {
		w.completeCall(w.completedWatches.PopFront())
	}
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

func (w *worker) drawChance(share float64) bool { return drawChance(w.random, share) }
