package server

import (
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// roundTask collects values from all streams, and handles them together at one time of a round. One
// timer, and one wake-up of whatever handle calls, then serves any number of streams.
type roundTask[T any] struct {
	// handle does not retain values.
	handle func(values []T)

	mutex         sync.Mutex
	timer         *time.Timer
	values, spare []T
}

// add passes values to handle after delay, or with earlier ones if those are still waiting.
func (t *roundTask[T]) add(delay time.Duration, values ...T) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case len(t.values) > 0:
	case t.timer == nil:
		t.timer = time.AfterFunc(delay, t.run)
	default:
		t.timer.Reset(delay)
	}
	t.values = append(t.values, values...)
}

func (t *roundTask[T]) run() {
	t.mutex.Lock()
	values := t.values
	t.values, t.spare = t.spare, nil
	t.mutex.Unlock()
	t.handle(values)
	t.mutex.Lock()
	t.spare = rpc.Truncate(values)
	t.mutex.Unlock()
}
