package history

import (
	"context"
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Nodes up to cluster version 3 put their own cell's time into the cursor for a silent shard.
// This file converts such a time to the shard's clock, so that their cursors still resume.

const (
	// minClockLag is the least lag of a shard's clock that differs from the age of its answer. The cursor's time allows for twice as much.
	minClockLag = 500 * time.Millisecond
	// entryTimeout exceeds the interval between the entries of an idle shard.
	entryTimeout = 500 * time.Millisecond
)

// convertVersion3StartTime returns start in the clock of the shard, which dates its
// entries by that clock alone while it is cut off. It also returns the shard's last answer.
func (r *shardReader) convertVersion3StartTime(ctx context.Context, shard topology.ShardID, start hlc.Timestamp) (hlc.Timestamp, *chunk) {
	lag, last := r.measureClockLag(ctx, shard)
	return last.subtractClockSteps(start.Add(-lag)), last
}

// getReadTimestamp returns the shard's timestamp as of the read. Its last entry's is old while a disk stalls.
func (c *chunk) getReadTimestamp() hlc.Timestamp {
	return hlc.Timestamp(c.GetTimestamp() + c.GetEntryAge())
}

// measureClockLag returns how far the shard's clock is behind this cell's, or behind the
// fastest one that the shard has heard, which may be that of a cursor. It also returns the last answer.
func (r *shardReader) measureClockLag(ctx context.Context, shard topology.ShardID) (time.Duration, *chunk) {
	first := r.pollPages(ctx, shard, math.MaxUint64)
	for first.err == nil && !r.backend.IsCellTimeConfirmed() {
		first = r.pollPages(ctx, shard, math.MaxUint64)
	}
	// The first answer may be delayed, or have the time of an entry from before a downtime, so a lag counts only in a later entry.
	for last, deadline := first, time.Now().Add(entryTimeout); ; last = r.pollPages(ctx, shard, math.MaxUint64) {
		timestamp := last.getReadTimestamp()
		lag := max(hlc.FromTime(r.backend.GetCellTime()), timestamp).Sub(timestamp - hlc.Timestamp(last.GetTimestampLead()))
		if last.err != nil || lag < minClockLag {
			return 0, last
		}
		if last.GetTimestamp() != first.GetTimestamp() || time.Now().After(deadline) {
			return lag, last
		}
	}
}

// subtractClockSteps converts a past time from the shard's present clock to the clock that it had then.
func (c *chunk) subtractClockSteps(timestamp hlc.Timestamp) hlc.Timestamp {
	for bounds := c.GetClockStepBounds(); len(bounds) >= 2; bounds = bounds[:len(bounds)-2] {
		if first, end := hlc.Timestamp(bounds[len(bounds)-2]), hlc.Timestamp(bounds[len(bounds)-1]); timestamp < end {
			timestamp -= end - first
		}
	}
	return timestamp
}
