package node

import (
	"context"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/platform/storage"
)

const (
	scrubInterval = 24 * time.Hour
	// maxScrubWait bounds how long a large store keeps a node from being ready.
	maxScrubWait = 20 * time.Second
)

// startScrubbing verifies the store now and once every scrubInterval. The node
// serves meanwhile, but reports no replica as ready until the first pass ends.
func (n *Node) startScrubbing(disk *storage.Disk) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	timeout := time.AfterFunc(maxScrubWait, func() { n.isStoreTrusted.Store(true) })
	var scrubber sync.WaitGroup
	scrubber.Go(func() {
		for ctx.Err() == nil {
			if err := disk.Scrub(ctx); err == nil {
				n.isStoreTrusted.Store(true)
			} else if ctx.Err() == nil {
				n.logger.Error("could not verify the store", "error", err)
			}
			select {
			case <-ctx.Done():
			case <-time.After(scrubInterval):
			}
		}
	})
	return func() {
		timeout.Stop()
		cancel()
		scrubber.Wait()
	}
}
