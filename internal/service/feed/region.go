package feed

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// stallThreshold is how far a shard may fall behind the rest of its region
// before the region's timestamp, and readers, stop waiting for it. An idle shard
// advances its watermark several times within it.
const stallThreshold = 400 * time.Millisecond

// maxStepDuration is the span of a backlog's timestamps that the View gets between two statuses. A reader's
// token covers a change from the start of its step, and its next read waits for the end.
const maxStepDuration = 200 * time.Millisecond

// RegionStatus says how much of one region the View contains. It is immutable.
type RegionStatus struct {
	// Watermarks has, by shard index, a timestamp up to which the View contains
	// all of the shard's changes. It is zero for a shard that is not loaded.
	Watermarks []hlc.Timestamp
	// Watermark is the least of Watermarks.
	Watermark hlc.Timestamp
	// AdvancedAt is when the region's timestamp last advanced.
	AdvancedAt time.Time
	// regionTimestamp is the one timestamp up to which the shards that have not stalled are applied.
	regionTimestamp hlc.Timestamp
	// currentAt is when Watermark last advanced to within MaxAwaitedLag of the cell's time.
	currentAt time.Time
	// hasBacklog is set if the shards that have not stalled have entries more than minBacklogAge ahead of regionTimestamp.
	hasBacklog bool
}

// HasReached reports whether every shard that has not stalled is applied up to timestamp.
func (s *RegionStatus) HasReached(timestamp hlc.Timestamp) bool {
	return max(s.regionTimestamp, s.Watermark) >= timestamp
}

// GetLag returns how far watermark is behind the region's timestamp.
func (s *RegionStatus) GetLag(watermark hlc.Timestamp) time.Duration {
	return s.regionTimestamp.Time().Sub(watermark.Time())
}

type regionFeed struct {
	shards []*shardFeed
	status atomic.Pointer[RegionStatus]
	// changedAt is at least the timestamp of every change in the View.
	changedAt atomic.Int64
	// loadingAt is the timestamp for kindLoading.
	loadingAt     atomic.Int64
	waiters       waiterList
	applyRequests chan struct{}
	// batch is reused by applyShards.
	batch []shardRecords
	// hasBacklog is set by a step that leaves changes for the next.
	hasBacklog bool
	// flushed is closed and replaced when subscribers should read the logs.
	flushed atomic.Pointer[chan struct{}]
}

func (r *regionFeed) initialize(shardCount int) {
	for range shardCount {
		r.shards = append(r.shards, &shardFeed{})
	}
	r.status.Store(&RegionStatus{Watermarks: make([]hlc.Timestamp, shardCount)})
	r.applyRequests = make(chan struct{}, 1)
	r.flushed.Store(new(make(chan struct{})))
}

// recordChange runs before the View gets a change with timestamp.
func (r *regionFeed) recordChange(timestamp hlc.Timestamp) {
	if int64(timestamp) > r.changedAt.Load() {
		r.changedAt.Store(int64(timestamp))
	}
}

// flush wakes the region's subscribers and the goroutine that applies it.
func (r *regionFeed) flush() {
	close(*r.flushed.Swap(new(make(chan struct{}))))
	trySend(r.applyRequests)
}

// computeRegionTimestamp returns the least watermark of those of shards that have not stalled.
func computeRegionTimestamp(shards []*shardFeed) hlc.Timestamp {
	var regionTimestamp hlc.Timestamp
	for _, feed := range shards {
		regionTimestamp = max(regionTimestamp, hlc.Timestamp(feed.headTimestamp.Load()))
	}
	oldestLive := regionTimestamp.Add(-stallThreshold)
	for _, feed := range shards {
		if head := hlc.Timestamp(feed.headTimestamp.Load()); head >= oldestLive {
			regionTimestamp = min(regionTimestamp, head)
		}
	}
	return regionTimestamp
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

// ApplyRegion applies region's logs to the View in steps, and starts none after ctx has ended. Calls for one region must not overlap.
//
// All shards advance to one timestamp instead of each to its own head. Otherwise a
// result would include changes newer than the slowest shard's watermark, and
// its token would make the client's next read wait, or, while the region is
// unreachable, leave that shard out.
func (m *Mirror) ApplyRegion(ctx context.Context, regionID topology.RegionID, now time.Time) (err error) {
	region, startedAt := &m.regions[regionID], time.Now()
	var elapsed time.Duration
	for region.hasBacklog = true; region.hasBacklog && ctx.Err() == nil; {
		region.hasBacklog = false
		// A backlog yields, unless that leaves it too little time to advance twice as fast as the log.
		apply := m.view.ApplyChanges
		if computeRegionTimestamp(region.shards).Sub(region.status.Load().regionTimestamp) > minBacklogAge && elapsed < maxStepDuration/2 {
			apply = m.view.ApplyBacklog
		}
		err = errors.Join(err, m.applyStep(regionID, now, apply))
		elapsed = time.Since(startedAt)
		now, startedAt = now.Add(elapsed), startedAt.Add(elapsed)
	}
	return err
}

// chooseStepTimestamp returns the region's timestamp after the next step.
func (r *regionFeed) chooseStepTimestamp(previous hlc.Timestamp) hlc.Timestamp {
	latest := max(previous, computeRegionTimestamp(r.shards))
	if latest <= previous.Add(maxStepDuration) {
		return latest
	}
	chosen := latest
	for _, feed := range r.shards {
		feed.runLocked(func() { chosen = min(chosen, max(feed.log.limitToStep(latest), previous.Add(maxStepDuration))) })
	}
	r.hasBacklog = chosen < latest
	return chosen
}

// applyFunction is View.ApplyChanges or View.ApplyBacklog.
type applyFunction func(changes iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error

func (m *Mirror) applyStep(regionID topology.RegionID, now time.Time, apply applyFunction) error {
	region := &m.regions[regionID]
	previous := region.status.Load()
	status := &RegionStatus{
		Watermarks:      make([]hlc.Timestamp, len(region.shards)),
		AdvancedAt:      previous.AdvancedAt,
		regionTimestamp: region.chooseStepTimestamp(previous.regionTimestamp),
		currentAt:       previous.currentAt,
	}
	var errs error
	for shard, err := range m.applyShards(regionID, status, apply) {
		errs = errors.Join(errs, fmt.Errorf("apply the feed of shard %v: %w", shard, err))
	}
	if status.regionTimestamp > previous.regionTimestamp {
		status.AdvancedAt = now
	}
	status.Watermark = slices.Min(status.Watermarks)
	if status.Watermark > previous.Watermark && m.GetCellTime().Sub(status.Watermark.Time()) <= MaxAwaitedLag {
		status.currentAt = now
	}
	status.hasBacklog = computeRegionTimestamp(region.shards).Sub(status.regionTimestamp) > minBacklogAge
	region.status.Store(status)
	region.waiters.wakeWaiters(status)
	return errs
}

// applyShards applies a region's logs up to the regionTimestamp of status, and sets its
// Watermarks. The View gets all shards' changes in one call, because a large
// region has too few per shard to overlap their cache misses.
func (m *Mirror) applyShards(regionID topology.RegionID, status *RegionStatus, apply applyFunction) map[topology.ShardID]error {
	region, failures := &m.regions[regionID], map[topology.ShardID]error{}
	for index, feed := range region.shards {
		if shard := topology.NewShardID(regionID, index); feed.hasPendingSnapshot.Load() {
			if err := m.applySnapshot(shard, status.regionTimestamp); err != nil {
				failures[shard] = err
			}
		}
	}
	// The shards of batch[finishedCount:] have their viewMutex held, which a panic must release.
	batch, finishedCount := region.batch[:0], 0
	defer func() {
		for _, records := range batch[finishedCount:] {
			m.getShard(records.shard).viewMutex.Unlock()
		}
	}()
	for index, feed := range region.shards {
		if feed.headTimestamp.Load() == 0 {
			continue
		}
		feed.viewMutex.Lock()
		batch = append(batch, shardRecords{shard: topology.NewShardID(regionID, index)})
		records := &batch[len(batch)-1]
		feed.runLocked(func() {
			if log := &feed.log; !log.hasPendingSnapshot() {
				// No reader waits for a shard that has stalled, so it catches up in steps of its own.
				limit := status.regionTimestamp
				if log.applied.Timestamp < region.status.Load().regionTimestamp.Add(-stallThreshold) {
					limit = log.limitToStep(limit)
					region.hasBacklog = region.hasBacklog || limit < status.regionTimestamp
				}
				var changedAt hlc.Timestamp
				if records.data, changedAt, records.reached = log.readUnapplied(limit); len(records.data) == 0 {
					log.applied = records.reached
				}
				region.recordChange(changedAt)
			}
			heldSizeBytes := 0
			if m.isHoldingHistory.Load() {
				heldSizeBytes = m.view.EstimateSnapshotSize(records.shard)
			}
			feed.log.history.discardSegments(m.retention, feed.log.applied.Timestamp, heldSizeBytes)
			status.Watermarks[index] = feed.log.applied.Timestamp
		})
		if len(records.data) == 0 {
			batch = batch[:len(batch)-1]
			feed.viewMutex.Unlock()
		}
	}
	if len(batch) > 0 {
		maps.Copy(failures, apply(iterateChanges(batch)))
	}
	for _, records := range batch {
		feed := m.getShard(records.shard)
		status.Watermarks[records.shard.Index()] = m.finishApply(feed, records.reached, failures[records.shard])
		feed.viewMutex.Unlock()
		finishedCount++
	}
	clear(batch)
	region.batch = batch
	return failures
}

// applySnapshot applies shard's pending snapshot, unless it is beyond regionTimestamp.
func (m *Mirror) applySnapshot(shard topology.ShardID, regionTimestamp hlc.Timestamp) error {
	feed := m.getShard(shard)
	feed.viewMutex.Lock()
	defer feed.viewMutex.Unlock()
	feed.mutex.Lock()
	snapshot, base, rewindCount := feed.log.snapshot, feed.log.base, feed.log.rewindCount
	if feed.mutex.Unlock(); base.Timestamp > regionTimestamp {
		return nil
	}
	m.regions[shard.Region()].recordChange(base.Timestamp)
	err := m.view.ApplySnapshot(shard, snapshot)
	feed.mutex.Lock()
	feed.log.applied, feed.log.appliedRewindCount = base, rewindCount
	feed.mutex.Unlock()
	m.finishApply(feed, base, err)
	return err
}

// finishApply records that the View has reached a position, and returns its
// watermark. After an error the shard is unloaded, so that its source sends a snapshot.
func (m *Mirror) finishApply(feed *shardFeed, reached Position, err error) hlc.Timestamp {
	feed.mutex.Lock()
	defer feed.unlockLog()
	log := &feed.log
	feed.isDiscarded.Store(err != nil)
	if log.applied = reached; err != nil {
		*log = changeLog{}
	}
	if !log.hasPendingSnapshot() {
		log.snapshot = nil
		log.sealRecords(m.retention.segmentSizeBytes)
	}
	return log.applied.Timestamp
}
