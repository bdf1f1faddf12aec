package node

import (
	"context"
	"sync"
	"time"
)

// startPolling calls poll once every interval, on a goroutine of its own. stop cancels its context and waits for it.
func startPolling(interval time.Duration, poll func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var poller sync.WaitGroup
	poller.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				poll(ctx)
			}
		}
	})
	return func() {
		cancel()
		poller.Wait()
	}
}
