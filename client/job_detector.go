package client

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The submissions of one liveEpochDuration are a burst if they exceed minBurstCount plus burstFactor times their usual number.
	minBurstCount, burstFactor = 256, 2
	// maxBurstGap is the longest pause within a burst, such as one for garbage collection.
	maxBurstGap = 500 * time.Millisecond
	// A class is in a closed loop if, in one loopInterval, its peak of outstanding calls changes by at most 1/loopToleranceDivisor,
	// at most as many fail, 1/loopTurnoverDivisor are replaced, and 1/loopDelayedDivisor are delayed. An overload from
	// independent arrivals raises the peak until its calls fail, and its end lowers the peak.
	loopInterval                                                  = time.Second
	loopToleranceDivisor, loopTurnoverDivisor, loopDelayedDivisor = 64, 16, 4
	// A class has an outage while over maxUnavailableCount calls of one loopInterval are refused for another cause than capacity.
	maxUnavailableCount = 256
)

// jobDetector recognizes the calls of a job that does not set bulk: those of a burst, of a closed loop, and of a class that overflows its limits.
type jobDetector struct {
	epoch, previousEpoch atomic.Pointer[submissionEpoch]
	// burstUntil is liveEpochDuration after the last submission in a burst, and loopUntil is loopInterval after the last interval of a closed loop
	// or the last overflow. outageUntil is loopInterval after the last refusal of an outage.
	burstUntil, loopUntil, outageUntil atomic.Int64
	// These count the calls that have an epoch. The last three are of the current loopInterval.
	outstandingCount, delayedCount, peakCount, failureCount, unavailableCount atomic.Int64
	// isOverflowing is true from an overflow until the submissions change their rate or no longer wait.
	isOverflowing atomic.Bool

	// mutex serializes startEpoch, which owns the other fields.
	mutex                                                                   sync.Mutex
	usualCount, submissionCount, previousPeakCount, previousSubmissionCount int64
	intervalEndsAt                                                          time.Duration
}

// submissionEpoch is shared by the calls of one liveEpochDuration, because a burst is recognized after its first calls have started.
type submissionEpoch struct {
	index, maxCount int64
	count           atomic.Int64
	isBurst         atomic.Bool
}

func (d *jobDetector) countSubmission(call *Call, now time.Duration) {
	if call.epoch = d.epoch.Load(); call.epoch == nil || int64(now/liveEpochDuration) > call.epoch.index {
		call.epoch = d.startEpoch(now)
	}
	if call.epoch.count.Add(1) > call.epoch.maxCount {
		d.recordBurst(call.epoch, now)
	}
	if count := d.outstandingCount.Add(1); count > d.peakCount.Load() {
		d.peakCount.Store(count)
	}
}

func (d *jobDetector) startEpoch(now time.Duration) *submissionEpoch {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	index, previous := int64(now/liveEpochDuration), d.epoch.Load()
	if previous != nil {
		epochCount := index - previous.index
		if epochCount <= 0 {
			return previous
		}
		// The mean covers the empty epochs too, and the start of a job must not count as usual.
		meanCount := min(previous.count.Load(), previous.maxCount) / epochCount
		d.usualCount += (meanCount - d.usualCount) * min(epochCount, usualCountEpochCount) / usualCountEpochCount
		d.submissionCount += previous.count.Load()
	}
	if now >= d.intervalEndsAt {
		d.finishInterval(now)
	}
	epoch := &submissionEpoch{index: index, maxCount: minBurstCount + burstFactor*d.usualCount}
	epoch.isBurst.Store(d.isInBurst(now))
	d.previousEpoch.Store(previous)
	d.epoch.Store(epoch)
	return epoch
}

func (d *jobDetector) finishInterval(now time.Duration) {
	peakCount, failureCount := d.peakCount.Swap(0), d.failureCount.Swap(0)
	d.unavailableCount.Store(0)
	isSteady := max(peakCount-d.previousPeakCount, d.previousPeakCount-peakCount, failureCount) <= peakCount/loopToleranceDivisor
	isSaturated := d.delayedCount.Load() >= max(minBurstCount, peakCount/loopDelayedDivisor)
	// The next overflow may come only after the job's last call, so the job lasts while its rate does.
	keepsRate := min(d.submissionCount, d.previousSubmissionCount) >= max(minBurstCount, d.submissionCount/2, d.previousSubmissionCount/2)
	if !isSaturated || !keepsRate || now > d.intervalEndsAt+maxBurstGap || d.isInOutage(now) {
		d.isOverflowing.Store(false)
	}
	if d.isOverflowing.Load() || isSteady && isSaturated && d.submissionCount >= peakCount/loopTurnoverDivisor {
		d.extendLoop(now)
	}
	d.previousSubmissionCount = d.submissionCount
	d.previousPeakCount, d.submissionCount, d.intervalEndsAt = peakCount, 0, now+loopInterval
}

// extendLoop covers the calls up to the next finishInterval, which waits for the start of an epoch.
func (d *jobDetector) extendLoop(now time.Duration) {
	d.loopUntil.Store(int64(now + loopInterval + liveEpochDuration))
}

func (d *jobDetector) isInOutage(now time.Duration) bool { return int64(now) < d.outageUntil.Load() }

func (d *jobDetector) recordBurst(epoch *submissionEpoch, now time.Duration) {
	d.burstUntil.Store(int64(now + liveEpochDuration))
	for _, marked := range [...]*submissionEpoch{epoch, d.previousEpoch.Load()} {
		if marked != nil && epoch.index-marked.index <= int64(maxBurstGap/liveEpochDuration) && !marked.isBurst.Load() {
			marked.isBurst.Store(true)
		}
	}
}

func (d *jobDetector) isInBurst(now time.Duration) bool { return int64(now) < d.burstUntil.Load() }

// continueBurst is for a new call that exceeds the limit of live calls, and reports whether it belongs to a burst.
// A long job's rate becomes the usual one.
func (d *jobDetector) continueBurst(call *Call, now time.Duration) bool {
	if !d.isInBurst(max(now-maxBurstGap, 0)) {
		return false
	}
	d.recordBurst(call.epoch, now)
	return true
}

// countOverflow is for a call that exceeds a limit, and reports whether that makes a job of the outstanding calls.
// A job at a steady rate shows in no other way. In an outage, the calls that wait for its end are what exceeds the limit.
func (d *jobDetector) countOverflow(now time.Duration) bool {
	if d.isInOutage(now) {
		return false
	}
	// A burst covers its own further calls, and those after it are not the job's.
	if d.isOverflowing.Store(true); d.isInBurst(now) {
		d.loopUntil.Store(max(d.loopUntil.Load(), int64(now)))
	} else {
		d.extendLoop(now)
	}
	return true
}

// countRefusal sets call.isUnavailable.
func (d *jobDetector) countRefusal(call *Call, isUnavailable bool, now time.Duration) {
	if isUnavailable && !call.isUnavailable && call.epoch != nil && d.unavailableCount.Add(1) > maxUnavailableCount {
		d.outageUntil.Store(int64(now + loopInterval))
	}
	call.isUnavailable = isUnavailable
}

// isJob reports whether call sets bulk, was submitted in a burst, or has been outstanding in a closed loop or at an overflow.
func (d *jobDetector) isJob(call *Call) bool {
	return call.setsBulk || call.epoch != nil && (call.epoch.isBurst.Load() || int64(call.submittedAt) < d.loopUntil.Load())
}

func (d *jobDetector) markDelayed(call *Call) {
	if !call.isDelayed && call.epoch != nil {
		d.delayedCount.Add(1)
	}
	call.isDelayed = true
}

func (d *jobDetector) countCompletion(call *Call) {
	if call.epoch == nil {
		return
	}
	if d.outstandingCount.Add(-1); call.isDelayed {
		d.delayedCount.Add(-1)
	}
	if !call.hasResult() {
		d.failureCount.Add(1)
	}
}
