package client

import (
	"sync/atomic"
	"time"
)

// A call belongs to a job if over maxIsolatedCount calls of its own jobEpochDuration and of the two adjacent ones have had to wait.
const (
	jobEpochDuration = 500 * time.Millisecond
	maxIsolatedCount = 32
)

// jobDetector recognizes the calls of a job that does not set bulk. See journal/default-timeout.md.
type jobDetector struct {
	epoch atomic.Pointer[submissionEpoch]
}

// submissionEpoch is shared by the calls that are submitted in one jobEpochDuration.
type submissionEpoch struct {
	index int64
	// These count the calls that have had to wait, of the previous epoch, this one and the next. Adjacent epochs share them.
	previousCount, count, nextCount *atomic.Int64
}

// getEpoch returns the epoch of a call that is submitted at now.
func (d *jobDetector) getEpoch(now time.Duration) *submissionEpoch {
	for index := int64(now / jobEpochDuration); ; {
		latest := d.epoch.Load()
		if latest != nil && latest.index >= index {
			return latest
		}
		epoch := &submissionEpoch{index, new(atomic.Int64), new(atomic.Int64), new(atomic.Int64)}
		if latest != nil && latest.index == index-1 {
			epoch.previousCount, epoch.count = latest.count, latest.nextCount
		}
		d.epoch.CompareAndSwap(latest, epoch)
	}
}

// countWait takes each call at most once. e is nil for a call that admitCall exempts, or that sets bulk.
func (e *submissionEpoch) countWait() {
	if e != nil {
		e.count.Add(1)
	}
}

func (call *Call) markDelayed() {
	if !call.isDelayed {
		call.isDelayed = true
		call.epoch.countWait()
	}
}

func (call *Call) isJob() bool {
	e := call.epoch
	return call.setsBulk || e != nil && e.previousCount.Load()+e.count.Load()+e.nextCount.Load() > maxIsolatedCount
}
