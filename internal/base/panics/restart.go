package panics

import (
	"context"
	"time"
)

// The delay before a restart doubles from minRestartDelay, until a run has lasted maxRestartDelay.
const minRestartDelay, maxRestartDelay = 100 * time.Millisecond, time.Minute

// RunWithRestarts calls run again after each panic, until it returns or ctx ends. run must not reuse what its last call may have changed.
func RunWithRestarts(ctx context.Context, run func(context.Context)) {
	for delay := minRestartDelay; ; delay = min(2*delay, maxRestartDelay) {
		startedAt := time.Now()
		if Catch(func() { run(ctx) }) == nil {
			return
		}
		if time.Since(startedAt) >= maxRestartDelay {
			delay = minRestartDelay
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}
