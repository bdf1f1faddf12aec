package client

import (
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

const (
	// maxSkipDuration bounds the time between two attempts of a call with a long timeout.
	maxSkipDuration = 10 * time.Second
	// A retry that is due within deadlineMargin of the deadline may be too late, so the one before it counts as the last too.
	deadlineMargin = 250 * time.Millisecond
)

// outageLimiter bounds the retries of the calls for cells, or for regions, that are down. The retries
// within its budget are probes for all of these calls, and the others are skipped until one is served.
type outageLimiter struct {
	budget retryBudget
	// servedAt is when an attempt of such a call last reached its shard.
	servedAt atomic.Int64
}

// findOutageLimiter returns nil unless detail shows an outage. A watch is exempt, because it would be a slow probe.
func (s *classState) findOutageLimiter(call *Call, detail *sunreachv1.Error) *outageLimiter {
	switch {
	case call.watch.wait > 0:
		return nil
	case isNoRouteRefusal(detail):
		return &s.cellOutages
	case detail.GetCode() == codeRegionUnreachable:
		return &s.regionOutages
	default:
		return nil
	}
}

// recordOutageResult is for every finished attempt.
func (call *Call) recordOutageResult(outcome sunreachv1.Outcome, code string, now time.Duration) {
	if call.outage != nil && outcome != sunreachv1.Outcome_OUTCOME_UNKNOWN && code != codeUnavailable && code != codeRegionUnreachable {
		call.outage.servedAt.Store(int64(now))
		call.outage = nil
	}
}

// admitRetry reports whether a retry that is due starts. The last one before the deadline does, so no call fails for a skip.
func (l *outageLimiter) admitRetry(call *Call, now, nextDelay time.Duration) bool {
	return l.servedAt.Load() > int64(call.attemptStart) || now+nextDelay >= min(call.deadline-deadlineMargin, call.attemptStart+maxSkipDuration) || l.budget.take(now)
}

// scheduleOutageAttempt is scheduleAttempt for a call that call.outage limits. Its retries are due at the same times as without a limit.
func (c *Client) scheduleOutageAttempt(call *Call, now, delay time.Duration) {
	retryCall := func() {
		_, detail := call.getOutcome()
		now, nextDelay := c.getTime(), getRefusalDelay(detail, call.AttemptCount+call.skippedCount+1)
		if call.outage.admitRetry(call, now, nextDelay) {
			c.scheduleAttempt(call, now, 0)
			return
		}
		call.skippedCount++
		c.scheduleOutageAttempt(call, now, nextDelay)
	}
	if now+delay >= call.deadline || c.isAbandoned(call) || !c.startTimer(delay, retryCall) {
		c.completeCall(call)
	}
}
