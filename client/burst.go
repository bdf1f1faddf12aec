package client

import (
	"sync/atomic"
	"time"
)

// The submissions of one liveEpochDuration are a burst if they exceed minBurstCount plus burstFactor times their usual number.
const minBurstCount, burstFactor = 256, 2

// burstDetector recognizes a job that does not set bulk by the rate of its submissions, which an overload does not change.
type burstDetector struct {
	epoch             atomic.Uint32
	count, usualCount atomic.Int64
	// burstAt is the time of the last submission in a burst, plus one, or zero.
	burstAt atomic.Int64
}

func (d *burstDetector) countSubmission(now time.Duration) {
	usualCount := d.usualCount.Load()
	maxCount := minBurstCount + burstFactor*usualCount
	if epoch, counted := uint32(now/liveEpochDuration), d.epoch.Load(); epoch > counted && d.epoch.CompareAndSwap(counted, epoch) {
		// The mean covers the empty epochs too, and the start of a job must not count as usual.
		meanCount := min(d.count.Swap(0), maxCount) / int64(epoch-counted)
		d.usualCount.Store(usualCount + (meanCount-usualCount)*int64(min(epoch-counted, usualCountEpochCount))/usualCountEpochCount)
	}
	if d.count.Add(1) > maxCount {
		d.burstAt.Store(int64(now) + 1)
	}
}

func (d *burstDetector) hasBurstSince(start time.Duration) bool {
	return d.burstAt.Load() > int64(start)
}
