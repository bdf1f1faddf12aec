package derived

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/service/auth"
)

const (
	// Searches are refused if they have waited this long for a slot. No scheduler has admitted relayed ones on this node, so they are refused first.
	maxSlotWait, maxRelayedSlotWait = 500 * time.Millisecond, 2 * relayHedgeDelay
	// yieldInterval is the time of searching after which the other goroutines run. contendedYieldInterval replaces it while searches wait for a slot.
	yieldInterval, contendedYieldInterval = 2 * time.Millisecond, 500 * time.Microsecond
)

// searchSlots bounds the goroutines that execute searches. Go has no priorities, so
// an unbounded number would keep the event loop and the feeds waiting for a processor.
type searchSlots struct {
	// taken has an element for each such goroutine, except one of a caller with hasExtraSlot.
	taken chan struct{}
	// usedTime is the time.Duration since the last yield for which slots were taken.
	usedTime atomic.Int64
	// waitingCount is the number of goroutines that wait for a slot.
	waitingCount atomic.Int32

	mutex sync.Mutex
	// queues has the callers with a goroutine that has a slot or waits for one.
	queues map[slotCaller]*slotQueue
}

// slotCaller is a token's role and subject. It is zero for the searches of other nodes.
type slotCaller struct {
	role    auth.Role
	subject string
}

// slotQueue lets as many goroutines of one caller have a slot or wait for one as there are slots. So callers take turns, however many searches each has.
type slotQueue struct {
	caller slotCaller
	// admitted has an element for each of those goroutines, and referenceCount also counts the others.
	admitted       chan struct{}
	referenceCount int
	// runningCount is the number of those that have a slot.
	runningCount atomic.Int32
	// hasExtraSlot is set when the caller has taken every slot. One is then left to the others, because a search can outlast maxSlotWait.
	hasExtraSlot atomic.Bool
}

// initialize lets slotCount goroutines search, and one more while slotCount of them are one caller's.
// A single slot is always one caller's, so it gets no other: that would leave two processors nothing for writes.
func (s *searchSlots) initialize(slotCount int) {
	s.taken, s.queues = make(chan struct{}, slotCount), map[slotCaller]*slotQueue{}
}

// openQueue returns the queue of the caller of ctx.
func (s *searchSlots) openQueue(ctx context.Context) (queue *slotQueue) {
	var caller slotCaller
	if principal := auth.FromContext(ctx); principal != nil {
		caller = slotCaller{principal.Role, principal.Subject}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue = s.queues[caller]; queue == nil {
		queue = &slotQueue{caller: caller, admitted: make(chan struct{}, cap(s.taken))}
		s.queues[caller] = queue
	}
	queue.referenceCount++
	return queue
}

func (s *searchSlots) closeQueue(queue *slotQueue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue.referenceCount--; queue.referenceCount == 0 {
		delete(s.queues, queue.caller)
	}
}

// takeSlot returns the argument of releaseSlot. It returns nil after timeout, or once nobody awaits the answers.
func (s *searchSlots) takeSlot(ctx context.Context, timeout time.Duration) *slotQueue {
	if ctx.Err() != nil {
		return nil
	}
	queue := s.openQueue(ctx)
	isAdmitted := tryAddElement(queue.admitted)
	if hasSlot := isAdmitted && tryAddElement(s.taken); !hasSlot && !s.waitForSlot(ctx, timeout, queue, isAdmitted) {
		s.closeQueue(queue)
		return nil
	}
	if int(queue.runningCount.Add(1)) == cap(s.taken) && cap(s.taken) > 1 && queue.hasExtraSlot.CompareAndSwap(false, true) {
		<-s.taken
	}
	return queue
}

// waitForSlot leaves no element in queue.admitted if it fails. isAdmitted says that the goroutine has one already.
func (s *searchSlots) waitForSlot(ctx context.Context, timeout time.Duration, queue *slotQueue, isAdmitted bool) bool {
	s.waitingCount.Add(1)
	defer s.waitingCount.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if !isAdmitted && !addElement(ctx, queue.admitted) {
		return false
	}
	if !addElement(ctx, s.taken) {
		<-queue.admitted
		return false
	}
	return true
}

// tryAddElement fails if semaphore is full.
func tryAddElement(semaphore chan<- struct{}) bool {
	select {
	case semaphore <- struct{}{}:
		return true
	default:
		return false
	}
}

// addElement waits for room in semaphore, and fails if ctx ends first.
func addElement(ctx context.Context, semaphore chan<- struct{}) bool {
	select {
	case semaphore <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// releaseSlot sometimes yields the processor first. Otherwise a node with fewer free processors than slots would
// never have all slots taken, and its searches would wait in Go's run queue, without a timeout and ahead of the event loop.
//
// Once some wait here, each that gets a slot runs next on the same processor, ahead of the log's and the peers' goroutines. So it then yields
// more often. Such a yield postpones the next by its own duration, so that long tasks cannot take over half of the slots' time.
func (s *searchSlots) releaseSlot(queue *slotQueue, takenAt time.Time) {
	now, isContended := time.Now(), s.waitingCount.Load() > 0
	if usedTime := time.Duration(s.usedTime.Add(int64(now.Sub(takenAt)))); usedTime >= yieldInterval || isContended && usedTime >= contendedYieldInterval {
		s.usedTime.Store(0)
		if runtime.Gosched(); isContended {
			s.usedTime.Add(-int64(time.Since(now)))
		}
	}
	if queue.runningCount.Add(-1); !queue.hasExtraSlot.Swap(false) {
		<-s.taken
	}
	<-queue.admitted
	s.closeQueue(queue)
}
