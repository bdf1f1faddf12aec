package client

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	// A new call joins the backlog while the outstanding calls of the last one or two liveEpochDuration
	// exceed minLiveCount plus liveFactor times their usual number. The second pair applies while a job
	// that does not set bulk adds calls to the backlog.
	minLiveCount, liveFactor                       = 1 << 14, 16
	minLiveCountWithBacklog, liveFactorWithBacklog = 256, 2
	liveEpochDuration                              = 100 * time.Millisecond
	// usualCountEpochCount is the time constant of the usual number.
	usualCountEpochCount = 8
	// The backlog starts calls until maxBulkCount of the last one or two bulkEpochDuration are outstanding.
	maxBulkCount      = 1 << 12
	bulkEpochDuration = time.Second
	maxBacklogLength  = 1 << 22
	backlogInterval   = 5 * time.Millisecond
	// minSweepInterval bounds how often the whole backlog is searched for calls that have ended.
	minSweepInterval = 100 * time.Millisecond
	// A read that takes minSlowReadDuration counts as delayed, because it has waited behind other responses.
	minSlowReadDuration = 2 * time.Second
	// maxDefaultTimeout bounds the extensions of the default timeout.
	maxDefaultTimeout = 15 * time.Minute
)

// encodedBulkField has the same number in a write and in a read.
var encodedBulkField = protowire.AppendVarint(protowire.AppendTag(nil, grpccodec.GetFieldNumber[*sunreachv1.WriteRequest]("bulk"), protowire.VarintType), 1)

// backlog holds the calls of a job that is submitted faster than the nodes serve it, and sends them as
// bulk work. New calls pass it, so the process's other requests stay prompt. See docs/overload.md.
type backlog struct {
	liveCalls, bulkCalls recentCallCounter
	length               atomic.Int64
	// usualCount is the mean of liveCalls without a backlog, up to sampledEpoch.
	usualCount   atomic.Int64
	sampledEpoch atomic.Uint32
	// overflowedAt is when a new call without bulk last exceeded the limit of live calls or of waiting retries, or zero.
	overflowedAt atomic.Int64
	// progressedAt is when a job's delayed call last got a result.
	progressedAt atomic.Int64
	jobs         jobDetector

	mutex sync.Mutex
	calls []*Call
	// isPolling is true from the first call until a poll leaves none.
	isPolling bool
	// The calls are swept at earliestDeadline, or once the client's cancelCount differs.
	earliestDeadline, sweptAt time.Duration
	cancelCount               uint64
}

// recentCallCounter counts the outstanding calls of the current and the previous epoch. Older ones
// wait for an election or another region, and must not hold other calls back.
type recentCallCounter struct {
	// Each slot has an epoch in its upper half, and a count in its lower.
	slots [4]atomic.Uint64
}

func (r *recentCallCounter) getCount(epoch uint32) (count int) {
	for _, counted := range [...]uint32{epoch - 1, epoch} {
		if value := r.slots[counted%uint32(len(r.slots))].Load(); uint32(value>>32) == counted {
			count += int(uint32(value))
		}
	}
	return count
}

func (r *recentCallCounter) add(call *Call, epoch uint32) {
	call.counter, call.counterEpoch = r, epoch
	slot := &r.slots[epoch%uint32(len(r.slots))]
	if value := slot.Load(); uint32(value>>32) == epoch || !slot.CompareAndSwap(value, uint64(epoch)<<32|1) {
		slot.Add(1)
	}
}

func (r *recentCallCounter) remove(epoch uint32) {
	slot := &r.slots[epoch%uint32(len(r.slots))]
	for value := slot.Load(); uint32(value>>32) == epoch && uint32(value) > 0 && !slot.CompareAndSwap(value, value-1); {
		value = slot.Load()
	}
}

// admitCall reports whether a new call starts now. A watch always does, because it waits without load, and so does
// an entry to a drop, for which the nodes have a queue.
func (b *backlog) admitCall(call *Call, now time.Duration) bool {
	if call.watch.wait > 0 || call.Write.GetBuyDrop() != nil || call.Write.GetEnterDraw() != nil {
		return true
	}
	if call.setsBulk {
		return false
	}
	call.epoch = b.jobs.getEpoch(now)
	epoch, usualCount := uint32(now/liveEpochDuration), b.usualCount.Load()
	count, maxCount := int64(b.liveCalls.getCount(epoch)), minLiveCountWithBacklog+liveFactorWithBacklog*usualCount
	if b.length.Load() == 0 || !b.hasOverflowedSince(now-2*liveEpochDuration) {
		if sampled := b.sampledEpoch.Load(); epoch > sampled && b.sampledEpoch.CompareAndSwap(sampled, epoch) {
			// The start of a job must not count as usual.
			b.usualCount.Store(usualCount + (min(count, maxCount)-usualCount)/usualCountEpochCount)
		}
		maxCount = minLiveCount + liveFactor*usualCount
	}
	if count >= maxCount {
		return false
	}
	b.liveCalls.add(call, epoch)
	return true
}

func (b *backlog) hasOverflowedSince(start time.Duration) bool {
	overflowedAt := time.Duration(b.overflowedAt.Load())
	return overflowedAt != 0 && overflowedAt >= start
}

// markBulk makes the call's further attempts bulk work.
func (call *Call) markBulk() {
	if !call.isBulk && call.watch.wait == 0 {
		call.isBulk, call.encoded = true, append(call.encoded, encodedBulkField...)
	}
}

// extendDeadline is for a call that waits for capacity. If that is a job's, its default timeout counts from the last result of such a call.
func (c *Client) extendDeadline(call *Call) {
	if call.markDelayed(); call.isJob() {
		c.restartDefaultTimeout(call, max(c.classes[call.class].backlog.progressedAt.Load(), c.slowReadAt.Load()))
	}
}

// extendReadDeadline is for a read whose response may wait behind those of other reads. A refusal shows that it does not.
func (c *Client) extendReadDeadline(call *Call) {
	switch {
	case call.isUnavailable:
	case call.isJob():
		c.extendDeadline(call)
	case !call.isDelayed:
		c.restartDefaultTimeout(call, c.slowReadAt.Load())
	}
}

func (c *Client) restartDefaultTimeout(call *Call, startedAt int64) {
	if call.hasDefaultTimeout {
		call.deadline = max(call.deadline, min(time.Duration(startedAt)+c.options.Timeout, call.submittedAt+maxDefaultTimeout))
	}
}

// recordCompletion is for every call that completes.
func (c *Client) recordCompletion(call *Call) {
	if call.counter != nil {
		call.counter.remove(call.counterEpoch)
	}
	class := &c.classes[call.class]
	if !call.isDelayed {
		class.promotions.countResult(call)
	}
	if call.isDelayed && call.isJob() && call.hasResult() {
		class.backlog.progressedAt.Store(int64(c.getTime()))
	} else if !call.isDelayed && call.isPlainRead() && c.getTime()-call.submittedAt >= minSlowReadDuration && call.hasResult() {
		call.epoch.countWait()
		c.slowReadAt.Store(int64(c.getTime()))
	}
}

// isPlainRead is false for a write and for a watch, which may wait without load.
func (call *Call) isPlainRead() bool { return call.kind == grpccodec.KindRead && call.watch.wait == 0 }

// hasResult reports whether a completed call has the answer that it asked for. That is pending for a write with wait_ms=0.
func (call *Call) hasResult() bool {
	switch outcome, _ := call.getOutcome(); outcome {
	case sunreachv1.Outcome_OUTCOME_OK, sunreachv1.Outcome_OUTCOME_REJECTED, sunreachv1.Outcome_OUTCOME_ERROR:
		return true
	default:
		return outcome == sunreachv1.Outcome_OUTCOME_PENDING && !call.waitsForPending
	}
}

// addToBacklog takes a new call, or a refused one. That one keeps its count until its epoch ends, which limits the rate of refusals.
func (c *Client) addToBacklog(call *Call) {
	b := &c.classes[call.class].backlog
	call.counter = nil
	// The retries that a job has left behind must not lower the limit for new calls.
	if call.AttemptCount <= 1 && !call.isBulk && !call.setsBulk {
		b.overflowedAt.Store(int64(max(c.getTime(), 1)))
	}
	call.markDelayed()
	call.markBulk()
	c.callCount.Add(-1)
	b.mutex.Lock()
	if !b.isPolling {
		b.isPolling, b.earliestDeadline = c.startPollTimer(b, 0), call.deadline
	}
	isAdded := b.isPolling && len(b.calls) < maxBacklogLength
	if isAdded {
		b.calls, b.earliestDeadline = append(b.calls, call), min(b.earliestDeadline, call.deadline)
		b.length.Store(int64(len(b.calls)))
	}
	b.mutex.Unlock()
	if !isAdded {
		c.failBacklogCall(call)
	}
}

// failBacklogCall leaves a call that has been refused its response.
func (c *Client) failBacklogCall(call *Call) {
	if c.callCount.Add(1); call.AttemptCount == 0 {
		call.setFailure(sunreachv1.Outcome_OUTCOME_REFUSED, codeOverloaded,
			fmt.Sprintf("the call ended unsent, in the client's backlog of %d calls", c.classes[call.class].backlog.length.Load()))
	}
	c.completeCall(call)
}

func (c *Client) startPollTimer(b *backlog, delay time.Duration) bool {
	return c.startTimer(delay, func() { c.pollBacklog(b) })
}

func (c *Client) pollBacklog(b *backlog) {
	now := c.getTime()
	epoch := uint32(now / bulkEpochDuration)
	b.mutex.Lock()
	ended := c.sweepBacklog(b, now)
	count := min(max(maxBulkCount-b.bulkCalls.getCount(epoch), 0), len(b.calls))
	started := b.calls[:count]
	b.calls = b.calls[count:]
	if b.isPolling = len(b.calls) > 0 && c.startPollTimer(b, backlogInterval); !b.isPolling {
		ended, b.calls = append(ended, b.calls...), nil
	}
	b.length.Store(int64(len(b.calls)))
	b.mutex.Unlock()
	for _, call := range started {
		if c.hasEnded(call, now) {
			ended = append(ended, call)
			continue
		}
		c.callCount.Add(1)
		b.bulkCalls.add(call, epoch)
		c.startAttempt(call, now)
	}
	clear(started)
	for _, call := range ended {
		c.failBacklogCall(call)
	}
}

func (c *Client) hasEnded(call *Call, now time.Duration) bool {
	c.extendDeadline(call)
	return now >= call.deadline || c.isAbandoned(call)
}

// sweepBacklog removes and returns the calls that have ended. The caller holds the backlog's mutex.
func (c *Client) sweepBacklog(b *backlog, now time.Duration) (ended []*Call) {
	cancelCount := c.cancelCount.Load()
	if now < b.earliestDeadline && cancelCount == b.cancelCount || now < b.sweptAt+minSweepInterval {
		return nil
	}
	b.earliestDeadline, b.sweptAt, b.cancelCount = math.MaxInt64, now, cancelCount
	b.calls = slices.DeleteFunc(b.calls, func(call *Call) bool {
		if c.hasEnded(call, now) {
			ended = append(ended, call)
			return true
		}
		b.earliestDeadline = min(b.earliestDeadline, call.deadline)
		return false
	})
	return ended
}
