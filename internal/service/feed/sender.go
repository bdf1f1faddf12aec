package feed

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

const (
	// minBatchInterval bounds the rate of a connection's batches.
	minBatchInterval = 10 * time.Millisecond

	snapshotPartSizeBytes = 48 << 10
	// maxUnpacedSnapshotSizeBytes lets the shards of an empty world share one batch.
	maxUnpacedSnapshotSizeBytes = 2 << 10
	// loadingLifetime is how long a kindLoading update is passed on. It exceeds the clock offset between nodes.
	loadingLifetime = 2 * time.Second
)

// snapshotTransfer is a snapshot that is being sent in parts.
type snapshotTransfer struct {
	// remainder has the Data that is still to be sent.
	remainder Update
	// following has the shard's changes since the snapshot, which the log may
	// have discarded by the end of the transfer.
	following []Update
}

// sender serves one subscriber. It holds only cursors and at most one snapshot,
// so a slow subscriber costs no queue.
type sender struct {
	*service
	link   *connection
	region *regionFeed
	subscription
	// reportedCursors is the subscriber's latest report that is still to be handled, or nil.
	reportedCursors atomic.Pointer[[]Cursor]
	// feeds has the shard of each cursor.
	feeds               []*shardFeed
	updates             []Update
	sentAt              time.Time
	sentRegionTimestamp hlc.Timestamp
	// filter is that of each cursor. selectedChanges and selectedRecords are its buffers.
	filter                           Filter
	selectedChanges, selectedRecords []byte
	// transfer is nil unless partTimer is running.
	transfer              *snapshotTransfer
	batchTimer, partTimer *time.Timer
	pacer                 partPacer
	// hasBacklog is set after a step of a backlog, whose next one is due at once.
	hasBacklog bool
}

func (s *service) serveSubscriber(ctx context.Context, link *connection) error {
	requested, err := s.readSubscription(link)
	if err != nil {
		return err
	}
	current := &sender{service: s, link: link, subscription: requested, batchTimer: time.NewTimer(0), partTimer: time.NewTimer(0)}
	current.region = &s.mirror.regions[requested.cursors[0].Shard.Region()]
	current.partTimer.Stop()
	if requested.partition.Count > 0 && s.NewFilter != nil {
		current.filter = s.NewFilter(requested.partition)
	}
	for index, cursor := range requested.cursors {
		current.feeds, current.cursors[index].filter = append(current.feeds, s.mirror.getShard(cursor.Shard)), current.filter
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.group.Go(func() {
		for {
			latest, err := s.readSubscription(link)
			if err != nil {
				cancel(err)
				return
			}
			current.reportedCursors.Store(&latest.cursors)
		}
	})
	return current.sendUpdates(ctx)
}

func (s *service) readSubscription(link *connection) (subscription, error) {
	message, err := link.readMessage()
	if err != nil {
		return subscription{}, err
	}
	return decodeSubscription(message, s.mirror.GetLayout())
}

func (s *sender) sendUpdates(ctx context.Context) (err error) {
	flushed, isDeferred := *s.region.flushed.Load(), false
	for err == nil {
		isBatchDue := false
		select {
		case <-flushed:
			flushed = *s.region.flushed.Load()
			// A subscriber applies nothing beyond its region's timestamp. Until that has
			// advanced, a batch waits one interval for the node's other sources.
			delay, interval := s.batchInterval-time.Since(s.sentAt), s.getFlushInterval()
			if s.hasBacklog {
				isBatchDue = true
			} else if computeRegionTimestamp(s.feeds) >= s.sentRegionTimestamp.Add(interval/2) {
				if isBatchDue = delay <= 0; !isBatchDue {
					s.batchTimer.Reset(delay)
				}
			} else if !isDeferred {
				s.batchTimer.Reset(max(delay, interval))
			}
			isDeferred = true
		case <-s.batchTimer.C:
			isBatchDue = true
		case <-s.partTimer.C:
			if s.skipReportedUpdates(); s.transfer != nil {
				err = s.sendSnapshotPart()
			}
			isBatchDue = s.transfer == nil
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if isBatchDue && err == nil {
			flushed, isDeferred = *s.region.flushed.Load(), false
			if err = s.sendBatch(); s.hasBacklog {
				s.batchTimer.Reset(0)
			}
		}
	}
	return err
}

// sendBatch sends what the subscriber lacks. It sends nothing instead of an
// empty batch, unless a heartbeat is due.
func (s *sender) sendBatch() error {
	s.sentRegionTimestamp = computeRegionTimestamp(s.feeds)
	s.hasBacklog = s.planBacklogStep(s.sentRegionTimestamp)
	isEmpty := true
	for index := range s.cursors {
		s.updates = s.mirror.AppendUpdates(s.updates[:0], &s.cursors[index], s.transfer == nil)
		for _, update := range s.updates {
			switch {
			case update.Kind == KindSnapshot && len(update.Data) > maxUnpacedSnapshotSizeBytes:
				s.transfer = &snapshotTransfer{remainder: update}
				s.scheduleSnapshotPart()
			case update.Kind == KindChanges && s.transfer != nil && s.transfer.remainder.Shard == update.Shard:
				s.transfer.following = append(s.transfer.following, update)
			default:
				s.writeUpdate(update)
				isEmpty = false
			}
		}
		clear(s.updates)
	}
	if delay := heartbeatInterval - time.Since(s.sentAt); isEmpty && delay > 0 {
		s.batchTimer.Reset(delay)
		return nil
	}
	if loadingAt := hlc.Timestamp(s.region.loadingAt.Load()); s.isLoadingCurrent(loadingAt) {
		s.link.writeUpdate(&Update{Kind: kindLoading, Shard: s.cursors[0].Shard, Position: Position{Timestamp: loadingAt}})
	}
	if s.IsImpaired != nil && s.IsImpaired() {
		s.link.writeUpdate(&Update{Kind: kindImpaired, Shard: s.cursors[0].Shard})
	}
	s.sentAt = time.Now()
	s.batchTimer.Reset(heartbeatInterval)
	return s.link.finishBatch()
}

// skipReportedUpdates advances the cursors past what the subscriber has got from
// another source, and abandons a transfer that it no longer needs.
func (s *sender) skipReportedUpdates() {
	reported := s.reportedCursors.Swap(nil)
	if reported == nil {
		return
	}
	for index, latest := range (*reported)[:min(len(*reported), len(s.cursors))] {
		switch cursor := &s.cursors[index]; {
		case cursor.Shard != latest.Shard:
		case s.transfer != nil && s.transfer.remainder.Shard == latest.Shard && !s.transfer.remainder.supersedes(latest.Position):
			s.transfer, cursor.Position = nil, latest.Position
		case (s.transfer == nil || s.transfer.remainder.Shard != latest.Shard) && latest.supersedes(cursor.Position):
			cursor.Position = latest.Position
		}
	}
}

func (s *sender) sendSnapshotPart() error {
	part := s.transfer.remainder
	if len(part.Data) > snapshotPartSizeBytes {
		part.Kind, part.Data, s.transfer.remainder.Data = kindSnapshotPart, part.Data[:snapshotPartSizeBytes], part.Data[snapshotPartSizeBytes:]
		s.link.writeUpdate(&part)
		s.scheduleSnapshotPart()
		return s.link.finishBatch()
	}
	part.Kind = kindSnapshotEnd
	s.link.writeUpdate(&part)
	for _, update := range s.transfer.following {
		s.writeUpdate(update)
	}
	s.transfer = nil
	return s.link.finishBatch()
}
