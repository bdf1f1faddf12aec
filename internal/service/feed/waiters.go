package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// waiterList has the readers that wait for a region. Each is woken once, by the
// status that reaches its timestamp, however many others are published before.
type waiterList struct {
	mutex      sync.Mutex
	timestamps map[chan struct{}]hlc.Timestamp
	// count is the size of timestamps, for the event loop, which takes no lock.
	count atomic.Int64
}

// addWaiter signals reached, which has capacity, once a status has reached timestamp.
func (l *waiterList) addWaiter(reached chan struct{}, timestamp hlc.Timestamp) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.timestamps == nil {
		l.timestamps = map[chan struct{}]hlc.Timestamp{}
	}
	l.timestamps[reached] = timestamp
	l.count.Add(1)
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
			trySend(reached)
		}
	}
	l.count.Store(int64(len(l.timestamps)))
	// A map never shrinks, and an iteration costs its greatest size.
	if len(l.timestamps) == 0 {
		l.timestamps = nil
	}
}

// WaitForAny waits until one region reaches its element of timestamps, until deadline, or until ctx ends. It ignores the elements that are zero.
func (m *Mirror) WaitForAny(ctx context.Context, timestamps *[topology.MaxRegionCount]hlc.Timestamp, deadline time.Time) {
	reached := make(chan struct{}, 1)
	for id := range m.regions {
		if region := &m.regions[id]; timestamps[id] != 0 {
			region.waiters.addWaiter(reached, timestamps[id])
			defer region.waiters.removeWaiter(reached)
			// The status is read after joining the list, so no wake-up is lost.
			if region.status.Load().HasReached(timestamps[id]) {
				return
			}
			if computeRegionTimestamp(region.shards) >= timestamps[id] {
				trySend(region.applyRequests)
			}
		}
	}
	select {
	case <-reached:
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
}
