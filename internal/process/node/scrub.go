package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

const (
	scrubInterval = 24 * time.Hour
	// scrubRetryDelay follows an error that is not corruption, such as EMFILE.
	scrubRetryDelay = 10 * time.Second
)

// startScrubbing verifies the store now and once every scrubInterval. The node serves
// meanwhile, but reports no replica as ready while hidden damage could cost it a vote.
// Once the store is trusted and repaired, its salvage copies are deleted.
func (n *Node) startScrubbing(disk *storage.Disk) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var scrubber sync.WaitGroup
	scrubber.Go(func() {
		for ctx.Err() == nil {
			delay := scrubInterval
			if err := n.scrubStore(ctx, disk); err != nil && ctx.Err() == nil {
				n.logger.Error("could not verify the store", "error", err)
				delay = scrubRetryDelay
			}
			select {
			case <-ctx.Done():
			case <-time.After(delay):
			}
		}
	})
	stopSalvageCleanup := n.startSalvageCleanup(disk)
	return func() {
		cancel()
		stopSalvageCleanup()
		scrubber.Wait()
	}
}

func (n *Node) scrubStore(ctx context.Context, disk *storage.Disk) error {
	if !n.isStoreTrusted.Load() && disk.IsScrubPaced() {
		if err := n.scrubIrreparableKeys(ctx, disk); err != nil {
			return err
		}
		n.isStoreTrusted.Store(true)
	}
	if err := disk.Scrub(ctx); err != nil {
		return err
	}
	n.isStoreScrubbed.Store(true)
	n.isStoreTrusted.Store(true)
	return nil
}

func (n *Node) scrubIrreparableKeys(ctx context.Context, disk *storage.Disk) error {
	var repairable kv.Ranges
	var listError error
	if err := n.loop.execute(ctx, func() { repairable, listError = n.loop.engine.Host().ListRepairableRanges() }); err != nil {
		return err
	}
	return errors.Join(listError, disk.ScrubExcept(ctx, repairable))
}
