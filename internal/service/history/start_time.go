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
	// startTimeMargin allows for a shard's clock that is behind. An earlier start only adds entries.
	startTimeMargin = time.Second
	// initialSearchDistance is how far from the ledger's end findSequence reads first, in entries.
	initialSearchDistance = 2048
)

// getStartPosition returns the cursor's element for a shard that did not answer when a
// stream opened at openedAt. The other shards' answers guard against this node's clock.
func getStartPosition(openedAt time.Time, ends map[topology.ShardID]*chunk) uint64 {
	start := hlc.FromTime(openedAt)
	for _, end := range ends {
		if end.GetTimestamp() > 0 {
			start = min(start, hlc.Timestamp(end.GetTimestamp()))
		}
	}
	return startTimeFlag | uint64(max(0, start.Add(-startTimeMargin)))
}

// findSequence returns the sequence number of the shard's first entry from start on,
// which is a pruned one if it may have been pruned.
func (r *shardReader) findSequence(ctx context.Context, shard topology.ShardID, start hlc.Timestamp) (uint64, error) {
	last := r.pollPages(ctx, shard, math.MaxUint64)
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
	if low > 1 && low <= last.GetFirstRetained() {
		return low - 1, last.err
	}
	return low, last.err
}
