package client

import (
	"testing"
	"time"
)

func TestOverflowMakesAJobExceptInAnOutage(t *testing.T) {
	t.Parallel()
	const callCount, interval = 900, time.Millisecond
	for _, isUnavailable := range []bool{false, true} {
		var detector jobDetector
		calls := make([]Call, callCount)
		for index := range calls {
			call := &calls[index]
			call.submittedAt = time.Duration(index) * interval
			detector.countSubmission(call, call.submittedAt)
			detector.countRefusal(call, isUnavailable && index > 0, call.submittedAt)
		}
		if detector.countOverflow(callCount * interval); detector.isJob(&calls[0]) == isUnavailable {
			t.Errorf("is_unavailable=%t: is_job=%t, expected the opposite", isUnavailable, isUnavailable)
		}
		if detector.countOverflow(callCount*interval + loopInterval); !detector.isJob(&calls[0]) {
			t.Errorf("is_unavailable=%t: is_job=false, expected true at an overflow after the refusals have ended", isUnavailable)
		}
	}
}

func TestJobLastsFromAnOverflowUntilItsRateFalls(t *testing.T) {
	t.Parallel()
	var detector jobDetector
	var now time.Duration
	submitCalls := func(interval, until time.Duration) (last *Call) {
		for ; now < until; now += interval {
			last = &Call{callState: callState{submittedAt: now}}
			detector.countSubmission(last, now)
			detector.markDelayed(last)
		}
		return last
	}
	submitCalls(time.Millisecond, 1500*time.Millisecond)
	detector.countOverflow(now)
	if !detector.isJob(submitCalls(time.Millisecond, 5*time.Second)) {
		t.Error("is_job=false at the same rate, expected true")
	}
	if detector.isJob(submitCalls(3*time.Millisecond, 8*time.Second)) {
		t.Error("is_job=true at a third of the rate, expected false")
	}
}
