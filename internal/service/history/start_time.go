package history

import (
	"context"
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

const (
	// startTimeFlag marks a cursor's element that has a timestamp instead of a sequence
	// number, because the shard has not answered since the stream first opened.
	startTimeFlag = 1 << 63
	// startTimeMargin allows for a lag of up to minClockLag, and for the error of a
	// larger one's measurement. An earlier start only adds entries.
	startTimeMargin = time.Second
	// minClockLag is the least lag of a shard's clock that differs from the age of its answer.
	minClockLag = startTimeMargin / 2
	// entryTimeout exceeds the interval between the entries of an idle shard.
	entryTimeout = 500 * time.Millisecond
	// initialSearchDistance is how far from the ledger's end findSequence reads first, in entries.
	initialSearchDistance = 2048
)

// getStartPosition returns the cursor's element for a shard that did not answer when a
// stream opened at openedAt. The other shards' answers guard against this cell's clocks.
func getStartPosition(openedAt time.Time, ends map[topology.ShardID]*chunk) uint64 {
	start := hlc.FromTime(openedAt)
	for _, end := range ends {
		if end.GetTimestamp() > 0 {
			start = min(start, end.getReadTimestamp())
		}
	}
	return startTimeFlag | uint64(max(0, start.Add(-startTimeMargin)))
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

// findSequence returns the sequence number of the shard's first entry from start on,
// which is a pruned one if it may have been pruned. A shard that is cut off dates its
// entries by its own clock alone, so start is converted to that clock.
func (r *shardReader) findSequence(ctx context.Context, shard topology.ShardID, start hlc.Timestamp) (uint64, error) {
	lag, last := r.measureClockLag(ctx, shard)
	start = last.subtractClockSteps(start.Add(-lag))
	// The entries before low are older than start or pruned, and those from high on are not older.
	low, high := last.GetFirstRetained(), last.GetNextSequence()
	for distance := uint64(initialSearchDistance); last.err == nil && low < high; distance = min(4*distance, high) {
		probe := high - min(distance, (high-low+1)/2)
		if last = r.readPages(ctx, shard, probe); last.err != nil {
			break
		}
		low = max(low, last.GetFirstRetained())
		err := last.visitEntries(shard, 0, func(entry *ledger.Entry) {
			if entry.Timestamp < start {
				low = max(low, entry.Sequence+1)
			} else {
				high = min(high, entry.Sequence)
			}
		})
		if err != nil {
			return 0, err
		}
		if low <= probe { // A restore leaves a gap in the sequence numbers, and probe may be in it.
			high = min(high, probe)
		}
	}
	prunedAt := hlc.Timestamp(last.GetPrunedTimestamp())
	if low > 1 && low <= last.GetFirstRetained() && (prunedAt == 0 || prunedAt >= start) {
		return low - 1, last.err
	}
	return last.skipGaps(low), last.err
}
