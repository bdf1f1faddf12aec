package admission

import (
	"testing"
	"time"
)

func TestBacklogOfOneStallIsNotShed(t *testing.T) {
	const backlogCount, budget = 1000, 100
	for name, variant := range map[string]struct {
		interval              time.Duration
		expectedAdmittedCount int
	}{
		"prompt service": {time.Millisecond, backlogCount},
		"slow service":   {testLimits.MaxDelay / 2, 3 * budget},
		"further stalls": {time.Second, budget},
	} {
		var now time.Duration
		queue := NewQueue(testLimits, func(uint64) {})
		for range 2 { // An empty queue forgets the previous stall.
			for key := range uint64(backlogCount) {
				now += time.Millisecond
				queue.Enqueue(key, key, 1, now)
			}
			admittedCount := 0
			for ; queue.Len() > 0; now += variant.interval {
				queue.Dequeue(budget, now, func(uint64) { admittedCount++ })
			}
			if admittedCount != variant.expectedAdmittedCount {
				t.Errorf("%s: admitted_count=%d; expected %d", name, admittedCount, variant.expectedAdmittedCount)
			}
		}
	}
}
