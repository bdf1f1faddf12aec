package derived

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// Searches are refused if they have waited this long for a slot. No scheduler has admitted relayed ones on this node, so they are refused first.
	maxSlotWait, maxRelayedSlotWait = 500 * time.Millisecond, 2 * relayHedgeDelay
	// yieldInterval is the time of searching after which the other goroutines run.
	yieldInterval = 2 * time.Millisecond
)

// searchSlots bounds the goroutines that execute searches. Go has no priorities, so
// an unbounded number would keep the event loop and the feeds waiting for a processor.
type searchSlots struct {
	// taken has an element for each such goroutine.
	taken chan struct{}
	// usedTime is the time.Duration since the last yield for which slots were taken.
	usedTime atomic.Int64
	// waitingCount is the number of goroutines that wait for a slot.
	waitingCount atomic.Int32
}

// takeSlot fails after timeout, or once nobody awaits the answers.
func (s *searchSlots) takeSlot(ctx context.Context, timeout time.Duration) bool {
	if ctx.Err() != nil {
		return false
	}
	select {
	case s.taken <- struct{}{}:
		return true
	default:
	}
	s.waitingCount.Add(1)
	defer s.waitingCount.Add(-1)
	select {
	case s.taken <- struct{}{}:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}

// releaseSlot sometimes yields the processor first. Otherwise a node with fewer free processors than slots would
// never have all slots taken, and its searches would wait in Go's run queue, without a timeout and ahead of the event loop.
// Once some wait here, the slots stay taken, and a yield would only leave their time to other work.
func (s *searchSlots) releaseSlot(takenAt time.Time) {
	if time.Duration(s.usedTime.Add(int64(time.Since(takenAt)))) >= yieldInterval && s.waitingCount.Load() == 0 {
		s.usedTime.Store(0)
		runtime.Gosched()
	}
	<-s.taken
}
