package feed

import (
	"sync"
	"sync/atomic"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// waiterList has the readers that wait for a region. Each is woken once, by the
// status that reaches its timestamp, however many others are published before.
type waiterList struct {
	mutex      sync.Mutex
	timestamps map[chan struct{}]hlc.Timestamp
	// count is the size of timestamps, for the event loop, which takes no lock.
	count atomic.Int64
}

// addWaiter returns a channel that is closed once a status has reached timestamp.
func (l *waiterList) addWaiter(timestamp hlc.Timestamp) chan struct{} {
	reached := make(chan struct{})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.timestamps == nil {
		l.timestamps = map[chan struct{}]hlc.Timestamp{}
	}
	l.timestamps[reached] = timestamp
	l.count.Add(1)
	return reached
}

func (l *waiterList) removeWaiter(reached chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.timestamps, reached)
	l.count.Store(int64(len(l.timestamps)))
}

func (l *waiterList) wakeWaiters(status *RegionStatus) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for reached, timestamp := range l.timestamps {
		if status.HasReached(timestamp) {
			delete(l.timestamps, reached)
			close(reached)
		}
	}
	l.count.Store(int64(len(l.timestamps)))
	// A map never shrinks, and an iteration costs its greatest size.
	if len(l.timestamps) == 0 {
		l.timestamps = nil
	}
}
