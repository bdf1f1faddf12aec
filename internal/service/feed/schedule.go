package feed

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// A reader waits for a timestamp only while its region's feed is on schedule. See journal/token-waits.md.
const (
	// busyRegionTolerance is how far a healthy feed can be behind its schedule: a shard that
	// has become idle commits its next entry after up to 110 ms, which then waits for a flush.
	busyRegionTolerance = 160 * time.Millisecond
	// quietRegionTolerance replaces it in a region whose shards are nearly idle, and so take most of that for every timestamp.
	quietRegionTolerance = stallThreshold
	// lateFeedDivisor gives the part of the tolerance that a reader waits for a feed that is
	// late already. That covers the step that the View is applying, and the lead of another node.
	lateFeedDivisor = 3
	// MaxAwaitedLag exceeds the lag of a healthy feed from the farthest region.
	MaxAwaitedLag = 500 * time.Millisecond

	// A region is busy once its shards have had a mean of minBusyEntryCount entries per entryCountInterval. An idle shard has 20.
	minBusyEntryCount, entryCountInterval = 50, 2 * time.Second
	// It stays so for busyIntervalCount of those, because a shard that is slow or not loaded has few entries too.
	busyIntervalCount = 15
	// scheduleDriftDivisor lets a schedule follow a slower clock or a longer route by 1 ms per second.
	scheduleDriftDivisor = 1000
)

// schedule has the shortest delay that a region's feed has had. It compares no clocks of two regions.
type schedule struct {
	// timestamp would have reached the View at arrivesAt.
	timestamp hlc.Timestamp
	arrivesAt time.Time
	// remainingBusyCount is zero in a quiet region.
	remainingBusyCount int
}

func (s *schedule) getArrivalTime(timestamp hlc.Timestamp) time.Time {
	return s.arrivesAt.Add(timestamp.Sub(s.timestamp))
}

// recordArrival takes a timestamp that has reached the View at now.
func (s *schedule) recordArrival(timestamp hlc.Timestamp, now time.Time) {
	arrivesAt := s.getArrivalTime(timestamp).Add(timestamp.Sub(s.timestamp) / scheduleDriftDivisor)
	if s.timestamp == 0 || now.Before(arrivesAt) {
		arrivesAt = now
	}
	s.timestamp, s.arrivesAt = timestamp, arrivesAt
}

// updateSchedule takes a status whose timestamp has advanced, before it is published.
func (r *regionFeed) updateSchedule(status *RegionStatus) {
	status.schedule.recordArrival(status.regionTimestamp, status.AdvancedAt)
	elapsed := status.regionTimestamp.Sub(r.entriesCountedAt)
	if elapsed < entryCountInterval {
		return
	}
	var entryCount uint64
	for _, feed := range r.shards {
		feed.mutex.Lock()
		entryCount += feed.log.applied.Index
		feed.mutex.Unlock()
	}
	status.schedule.remainingBusyCount = max(0, status.schedule.remainingBusyCount-1)
	if entryCount >= r.entryCount+uint64(len(r.shards))*uint64(elapsed/(entryCountInterval/minBusyEntryCount)) {
		status.schedule.remainingBusyCount = busyIntervalCount
	}
	r.entryCount, r.entriesCountedAt = entryCount, status.regionTimestamp
}

// GetWaitDeadline returns until when a reader that has waited since startedAt should wait for timestamp. It is zero if the region
// has reached timestamp, has stalled, or is far behind, as while it catches up. A later status may have a later deadline.
func (s *RegionStatus) GetWaitDeadline(timestamp hlc.Timestamp, startedAt time.Time) time.Time {
	if s.HasReached(timestamp) || !s.HasReached(timestamp.Add(-MaxAwaitedLag)) || startedAt.Sub(s.AdvancedAt) >= stallThreshold {
		return time.Time{}
	}
	tolerance := quietRegionTolerance
	if s.schedule.remainingBusyCount > 0 {
		tolerance = busyRegionTolerance
	}
	wait := tolerance / lateFeedDivisor
	// The feed is late if its last advance was or a shard is far behind, and once timestamp or its next advance is overdue.
	if s.AdvancedAt.Sub(s.schedule.arrivesAt) < tolerance/2 && s.GetLag(s.Watermark) < minBacklogAge {
		wait = max(wait, min(s.schedule.getArrivalTime(timestamp).Sub(startedAt), s.AdvancedAt.Sub(startedAt))+tolerance)
	}
	return startedAt.Add(wait)
}
