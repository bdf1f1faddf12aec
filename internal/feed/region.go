package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/hlc"
	"github.com/sulvane/sunreach/internal/topology"
)

// stallThreshold is how far a shard may fall behind the rest of its region
// before the region's cut, and readers, stop waiting for it. An idle shard
// advances its watermark several times within it.
const stallThreshold = 400 * time.Millisecond

// RegionStatus says how much of one region the View contains. It is immutable.
type RegionStatus struct {
	// Watermarks has, by shard index, a timestamp up to which the View contains
	// all of the shard's changes. It is zero for a shard that is not loaded.
	Watermarks []hlc.Timestamp
	// Watermark is the least of Watermarks.
	Watermark hlc.Timestamp
	// AdvancedAt is when the region's cut last advanced.
	AdvancedAt time.Time
	cut        hlc.Timestamp
	// replaced is closed when a newer status is published.
	replaced chan struct{}
}

// HasReached reports whether every shard that has not stalled is applied up to timestamp.
func (s *RegionStatus) HasReached(timestamp hlc.Timestamp) bool {
	return max(s.cut, s.Watermark) >= timestamp
}

// GetShardLag returns how far the shard with the given index is behind the region's cut.
func (s *RegionStatus) GetShardLag(index int) time.Duration {
	return s.cut.Time().Sub(s.Watermarks[index].Time())
}

type regionFeed struct {
	shards []*shardFeed
	status atomic.Pointer[RegionStatus]
	// changedAt is at least the timestamp of every change in the View.
	changedAt atomic.Int64
	// loadingAt is the timestamp for kindLoading.
	loadingAt     atomic.Int64
	waiterCount   atomic.Int32
	applyRequests chan struct{}
	// flushed is closed and replaced when subscribers should read the logs.
	flushed atomic.Pointer[chan struct{}]
}

func (r *regionFeed) initialize(shardCount int) {
	for range shardCount {
		r.shards = append(r.shards, &shardFeed{})
	}
	r.status.Store(&RegionStatus{Watermarks: make([]hlc.Timestamp, shardCount), replaced: make(chan struct{})})
	r.applyRequests = make(chan struct{}, 1)
	r.flushed.Store(new(make(chan struct{})))
}

// flush wakes the region's subscribers and the goroutine that applies it.
func (r *regionFeed) flush() {
	close(*r.flushed.Swap(new(make(chan struct{}))))
	trySend(r.applyRequests)
}

// computeCut returns the least watermark of those of shards that have not stalled.
func computeCut(shards []*shardFeed) hlc.Timestamp {
	var cut hlc.Timestamp
	for _, feed := range shards {
		cut = max(cut, hlc.Timestamp(feed.headTimestamp.Load()))
	}
	oldestLive := cut.Add(-stallThreshold)
	for _, feed := range shards {
		if head := hlc.Timestamp(feed.headTimestamp.Load()); head >= oldestLive {
			cut = min(cut, head)
		}
	}
	return cut
}

// GetStatus returns the status of region. A reader takes it before reading the
// View, which then contains at least what it describes.
func (m *Mirror) GetStatus(region topology.RegionID) *RegionStatus {
	return m.regions[region].status.Load()
}

// GetChangeTimestamp returns an upper bound on the timestamps of region's
// changes in the View. A reader takes it after reading the View.
func (m *Mirror) GetChangeTimestamp(region topology.RegionID) hlc.Timestamp {
	return hlc.Timestamp(m.regions[region].changedAt.Load())
}

// ApplyRegion applies region's logs to the View. Calls for one region must not overlap.
//
// All shards advance to one cut instead of each to its own head. Otherwise a
// result would include changes newer than the slowest shard's watermark, and
// its token would make the client's next read wait, or, while the region is
// unreachable, leave that shard out.
func (m *Mirror) ApplyRegion(regionID topology.RegionID, now time.Time) error {
	region := &m.regions[regionID]
	previous := region.status.Load()
	status := &RegionStatus{
		Watermarks: make([]hlc.Timestamp, len(region.shards)),
		AdvancedAt: previous.AdvancedAt,
		cut:        max(previous.cut, computeCut(region.shards)),
		replaced:   make(chan struct{}),
	}
	if status.cut > previous.cut {
		status.AdvancedAt = now
	}
	var errs error
	for index, feed := range region.shards {
		if feed.headTimestamp.Load() == 0 {
			continue
		}
		shard := topology.NewShardID(regionID, index)
		watermark, err := m.applyShard(shard, status.cut)
		if err != nil {
			errs = errors.Join(errs, fmt.Errorf("apply the feed of shard %v: %w", shard, err))
		}
		status.Watermarks[index] = watermark
	}
	status.Watermark = slices.Min(status.Watermarks)
	region.status.Store(status)
	close(previous.replaced)
	return errs
}

// applyShard applies shard's log up to cut and returns the View's watermark.
// After an error the shard is unloaded, so that its source sends a snapshot.
func (m *Mirror) applyShard(shard topology.ShardID, cut hlc.Timestamp) (hlc.Timestamp, error) {
	region, feed := &m.regions[shard.Region()], m.getShard(shard)
	feed.viewMutex.Lock()
	defer feed.viewMutex.Unlock()
	feed.mutex.Lock()
	defer feed.unlockLog()
	log := &feed.log
	advance := func(changedAt hlc.Timestamp, reached Position, apply func() error) error {
		region.changedAt.Store(max(region.changedAt.Load(), int64(changedAt)))
		feed.mutex.Unlock()
		err := apply()
		feed.mutex.Lock()
		if log.applied = reached; err != nil {
			*log = changeLog{}
		}
		return err
	}
	if snapshot := log.snapshot; log.hasPendingSnapshot() && log.base.Timestamp <= cut {
		if err := advance(log.base.Timestamp, log.base, func() error { return m.view.ApplySnapshot(shard, snapshot) }); err != nil {
			return 0, err
		}
	}
	if log.hasPendingSnapshot() {
		return log.applied.Timestamp, nil
	}
	log.snapshot = nil
	records, changedAt, reached := log.readUnapplied(cut)
	if len(records) == 0 {
		log.applied = reached
	} else if err := advance(changedAt, reached, func() error { return m.view.ApplyChanges(shard, iterateChanges(records)) }); err != nil {
		return 0, err
	}
	log.trim(m.retainedSizeBytes)
	return log.applied.Timestamp, nil
}

// WaitForTimestamp waits until region's cut reaches timestamp, until deadline,
// or until ctx ends, and returns the region's status. It does not wait for a
// stalled shard or region, so the caller must check the watermarks.
func (m *Mirror) WaitForTimestamp(ctx context.Context, regionID topology.RegionID, timestamp hlc.Timestamp, deadline time.Time) *RegionStatus {
	region := &m.regions[regionID]
	status := region.status.Load()
	if status.HasReached(timestamp) {
		return status
	}
	region.waiterCount.Add(1)
	defer region.waiterCount.Add(-1)
	trySend(region.applyRequests)
	for !status.HasReached(timestamp) {
		timeout := min(time.Until(deadline), time.Until(status.AdvancedAt.Add(stallThreshold)))
		if timeout <= 0 || ctx.Err() != nil {
			break
		}
		select {
		case <-status.replaced:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
		status = region.status.Load()
	}
	return status
}
