package history

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

const (
	// fairReadPeriod is how often a catch-up reads for the subscription that has waited longest.
	fairReadPeriod = 4
	// A unit of cost is one entry that a stream sends, about 1 µs. All catch-ups of a node share about half a core.
	catchUpCostPerSecond = 500_000
	catchUpCostBurst     = catchUpCostPerSecond / 10
	// catchUpReadCost is that of a read itself, and scannedEntriesPerCostUnit that of passing over other players' entries.
	catchUpReadCost           = 100
	scannedEntriesPerCostUnit = 16
)

func newCatchUpLimiter() *rate.Limiter {
	return rate.NewLimiter(catchUpCostPerSecond, catchUpCostBurst)
}

// selectCatchUpSequence returns where the next read starts. A read serves all subscriptions that are within
// its chunk, and those then advance together. Most reads are for the subscription that is closest to the
// next one, so the ledger is read about once, however many streams resume. A full subscription waits.
func (d *dispatcher) selectCatchUpSequence() (selected uint64, isFound bool) {
	sequences, oldestReadIndex := map[uint64]struct{}{}, uint64(math.MaxUint64)
	for subscribed := range d.subscriptions {
		if subscribed.isFull() {
			continue
		}
		sequences[subscribed.nextSequence] = struct{}{}
		if readIndex := max(subscribed.joinedReadIndex, subscribed.servedReadIndex); readIndex < oldestReadIndex {
			selected, oldestReadIndex = subscribed.nextSequence, readIndex
		}
	}
	if d.readIndex%fairReadPeriod != 0 {
		// The end of the ledger follows the last subscription.
		following, leastDistance := d.ledgerEnd, uint64(math.MaxUint64)
		for _, sequence := range slices.Backward(slices.Sorted(maps.Keys(sequences))) {
			if distance := max(following, sequence) - sequence; distance <= leastDistance {
				selected, leastDistance = sequence, distance
			}
			following = sequence
		}
	}
	return selected, len(sequences) > 0
}

// paceCatchUp waits until the node's budget has paid for a read that gave the subscriptions entryCount entries.
func (r *shardReader) paceCatchUp(ctx context.Context, request *sunreachv1.ReadShardLedgerRequest, answer *chunk, entryCount int) {
	// The sequence numbers that a restore has skipped are no work.
	scannedCount := min(answer.GetEndSequence()-min(answer.GetEndSequence(), request.GetFirstSequence()), 4*maxJoinDistance)
	var delay time.Duration
	for cost := catchUpReadCost + int(scannedCount)/scannedEntriesPerCostUnit + entryCount; cost > 0; cost -= catchUpCostBurst {
		delay = r.catchUpLimiter.ReserveN(time.Now(), min(cost, catchUpCostBurst)).Delay()
	}
	sleep(ctx, delay)
}
