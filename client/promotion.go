package client

import (
	"sync/atomic"
	"time"
)

const (
	// minBulkRetryAge is the age from which a refused call is retried as bulk work, so that new calls precede it.
	minBulkRetryAge = 250 * time.Millisecond
	// From maxBulkRetryAge, or half of its timeout, a call that does not set bulk competes as an equal again, because new calls would starve it.
	maxBulkRetryAge = 5 * time.Second
	// A class promotes one such attempt per promotionInterval, and one per resultsPerPromotion results of calls that have not waited.
	// So the retries do not prolong an overload, and keep a share of what a job's new calls get.
	promotionInterval, resultsPerPromotion = 10 * time.Millisecond, 4
	// A promotion may be early by the call's further age over promotionLeadDivisor, so the oldest calls get them first.
	promotionLeadDivisor = 4
	// For maxResultAge after such a result, a promoted attempt needs no token of the retry budget, which ignores age.
	maxResultAge = time.Second
)

// promotionSchedule limits the old retries of one class that are not bulk work.
type promotionSchedule struct {
	// dueAt is the time of the next promotion, and tokenlessUntil is maxResultAge after the last result that has advanced it.
	dueAt, tokenlessUntil atomic.Int64
	// isolatedDueAt is dueAt for the few calls that jobDetector finds in no job. A job's older calls would take all of their promotions and tokens.
	isolatedDueAt atomic.Int64
}

// admitRetry reports whether the next attempt of a refused call starts now, and then decides whether it is bulk work.
func (p *promotionSchedule) admitRetry(call *Call, now time.Duration) bool {
	age := now - call.submittedAt
	excessAge := age - min(maxBulkRetryAge, (call.deadline-call.submittedAt)/2)
	dueAt, mayStart := &p.dueAt, call.holdsRetryToken || int64(now) < p.tokenlessUntil.Load()
	if call.epoch != nil && !call.isJob() {
		dueAt, mayStart = &p.isolatedDueAt, true
	}
	if !call.setsBulk && excessAge >= 0 && mayStart && takePromotion(dueAt, now, excessAge/promotionLeadDivisor) {
		if call.isBulk {
			call.isBulk, call.encoded = false, call.encoded[:len(call.encoded)-len(encodedBulkField)]
		}
		return true
	}
	if age >= minBulkRetryAge {
		call.markBulk()
	}
	return call.holdsRetryToken
}

// takePromotion succeeds if the next promotion is due within lead.
func takePromotion(nextDueAt *atomic.Int64, now, lead time.Duration) bool {
	dueAt := nextDueAt.Load()
	return dueAt <= int64(now+lead) && nextDueAt.CompareAndSwap(dueAt, max(dueAt, int64(now))+int64(promotionInterval))
}

// countResult is for a completed call that has not waited. It writes only while promotions are scarce.
func (p *promotionSchedule) countResult(call *Call) {
	if p.dueAt.Load() > int64(call.submittedAt) && call.hasResult() {
		p.dueAt.Add(-int64(promotionInterval / resultsPerPromotion))
		p.tokenlessUntil.Store(int64(call.submittedAt + maxResultAge))
	}
}
