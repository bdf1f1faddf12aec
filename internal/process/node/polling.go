package node

import (
	"context"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/panics"
)

// startPolling calls poll once every interval, on a goroutine of its own. stop cancels its context and waits for it.
func startPolling(interval time.Duration, poll func(context.Context)) (stop func()) {
	return startTask(func(ctx context.Context) {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				poll(ctx)
			}
		}
	})
}

// startTask calls run on a goroutine of its own, and again after a panic. stop cancels its context and waits for it.
func startTask(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() { panics.RunWithRestarts(ctx, run) })
	return func() {
		cancel()
		task.Wait()
	}
}
