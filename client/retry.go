package client

import (
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

const (
	minRetryDelay = 10 * time.Millisecond
	// maxBackoff is low because a failover takes a few hundred milliseconds. A
	// server that needs a longer delay says so in retry_after_ms.
	maxBackoff = 80 * time.Millisecond
	// The backoff after region_unreachable grows by unreachableBackoffStep. A call's
	// first retries find a link that has just healed, and a long cut draws few.
	unreachableBackoffStep = 25 * time.Millisecond
	maxUnreachableBackoff  = 500 * time.Millisecond
	// maxBudgetBackoff bounds the interval at which a call polls an empty retry budget.
	maxBudgetBackoff = time.Second
	// attemptTimeoutFactor lengthens a call's attempts after each timeout, so that
	// a slow call makes few of them.
	attemptTimeoutFactor = 4
)

// startAttempt sends call, or queues it if no node can take it.
func (c *Client) startAttempt(call *Call, now time.Duration) {
	if !c.checkClusterVersion(call, now) {
		return
	}
	call.encodeRemainingWait(now)
	table := c.routes.Load()
	if target := table.selectStream(call, now); target != nil && now < call.deadline && call.enqueueOn(target.selectSharedStream(now), now) {
		return
	}
	switch failure := table.findFailure(call.lane); {
	case status.Code(failure) == codes.Unauthenticated && table.findStream(call.lane, 0, nil) == nil:
		call.setFailure(sunreachv1.Outcome_OUTCOME_ERROR, codeUnauthenticated, status.Convert(failure).Message())
		c.completeCall(call)
	case now+minRetryDelay >= call.deadline || c.isAbandoned(call):
		c.failUnsentCall(call)
	default:
		c.queueForStream(call)
	}
}

// failUnsentCall completes a call whose next attempt no stream has taken. The
// response to a previous attempt is the more informative, so it stays.
func (c *Client) failUnsentCall(call *Call) {
	if call.AttemptCount == 0 {
		table := c.routes.Load()
		message := fmt.Sprintf("no node of region %q accepted the request before its timeout", table.getRegionName())
		if failure := table.findFailure(call.lane); failure != nil {
			message += ": " + failure.Error()
		}
		call.setFailure(sunreachv1.Outcome_OUTCOME_REFUSED, codeUnavailable, message)
	}
	c.completeCall(call)
}

// enqueueOn reports whether call needs no other stream than target.
func (call *Call) enqueueOn(target *stream, now time.Duration) bool {
	if call.hedge != nil {
		return call.hedge.enqueue(target, call, now)
	}
	_, isEnqueued := target.enqueue(call, now)
	return isEnqueued
}

// scheduleAttempt starts an attempt after delay, or completes call with its
// stored response if that would be too late.
func (c *Client) scheduleAttempt(call *Call, now, delay time.Duration) {
	switch {
	case now+delay >= call.deadline || c.isAbandoned(call):
		c.completeCall(call)
	case delay == 0:
		c.startAttempt(call, now)
	case !c.startTimer(delay, func() { c.scheduleAttempt(call, c.getTime(), 0) }):
		c.completeCall(call)
	}
}

// scheduleBudgetedAttempt is scheduleAttempt for a retry that needs a token. It
// doubles delay each time that the retry budget is empty.
func (c *Client) scheduleBudgetedAttempt(call *Call, now, delay time.Duration) {
	class := &c.classes[call.class]
	queueLength := &class.retryQueueLength
	if c.options.hasDefaultRetryQueue && call.isJob() {
		queueLength = &class.jobRetryQueueLength
	}
	retryCall := func() {
		queueLength.Add(-1)
		now := c.getTime()
		call.holdsRetryToken = class.retryBudget.take(now)
		if c.extendDeadline(call); class.promotions.admitRetry(call, now) {
			c.scheduleAttempt(call, now, 0)
		} else {
			c.scheduleBudgetedAttempt(call, now, addJitter(min(2*delay, maxBudgetBackoff)))
		}
	}
	isQueueFull := queueLength.Add(1) > int64(c.options.MaxRetryQueueLength)
	if c.extendDeadline(call); !isQueueFull && now+delay < call.deadline && !c.isAbandoned(call) && c.startTimer(delay, retryCall) {
		return
	}
	if queueLength.Add(-1); isQueueFull && call.hasDefaultTimeout && c.options.hasDefaultRetryQueue && call.watch.wait == 0 {
		c.addToBacklog(call)
	} else {
		c.completeCall(call)
	}
}

func (c *Client) isAbandoned(call *Call) bool {
	return call.isCancelled.Load() || c.lifetime.Err() != nil
}

// finishAttempt retries or completes call, whose response is stored.
func (c *Client) finishAttempt(call *Call, source *stream, now time.Duration) {
	outcome, detail := call.getOutcome()
	duration := now - call.attemptStart
	if c.options.OnAttempt != nil {
		c.options.OnAttempt(call, Attempt{call.AttemptCount, source.node.id, outcome, detail.GetCode(), duration})
	}
	var isRetryable bool
	var delay time.Duration
	call.avoidedNode, call.holdsRetryToken = nil, false
	call.recordOutcome()
	switch outcome {
	case sunreachv1.Outcome_OUTCOME_OK, sunreachv1.Outcome_OUTCOME_REJECTED:
	case sunreachv1.Outcome_OUTCOME_ERROR:
		c.checkKeyTime(call, detail.GetCode())
		// A node drains a stream whose token has expired; the next one has a fresh token.
		isRetryable, delay = detail.GetCode() == codeUnauthenticated && source.isRetired(), minRetryDelay
		if isRetryable && c.options.GetToken != nil {
			// This is the call's result if no retry is sent.
			call.setFailure(sunreachv1.Outcome_OUTCOME_REFUSED, codeUnavailable, "the call ended before a retry with a fresh token: "+detail.GetMessage())
		}
	case sunreachv1.Outcome_OUTCOME_PENDING:
		isRetryable, delay = call.waitsForPending, max(0, getBackoff(call.AttemptCount)-duration)
	case sunreachv1.Outcome_OUTCOME_REFUSED:
		backoff := getBackoff(call.AttemptCount)
		call.isUnavailable = detail.GetCode() != codeOverloaded
		switch detail.GetCode() {
		case codeUnavailable:
			call.avoidedNode = source.node
		case codeRegionUnreachable:
			backoff = min(time.Duration(call.AttemptCount)*unreachableBackoffStep, maxUnreachableBackoff)
		}
		isRetryable, delay = true, addJitter(max(getRetryAfter(detail), backoff))
	default:
		call.avoidedNode, isRetryable = source.node, true
		if duration >= call.attemptTimeout {
			call.attemptTimeout = limitTimeout(call.attemptTimeout * attemptTimeoutFactor)
		}
		if call.AttemptCount > 1 {
			delay = max(0, addJitter(getBackoff(call.AttemptCount-1))-duration)
		}
	}
	if call.avoidedNode != nil {
		delay = c.routes.Load().reviseRetryDelay(call, detail, delay, now)
	}
	switch {
	case !isRetryable || !call.hasAttemptsLeft():
		c.completeCall(call)
	case detail.GetCode() == codeOverloaded:
		c.scheduleBudgetedAttempt(call, now, delay)
	default:
		c.scheduleAttempt(call, now, delay)
	}
}

// addJitter spreads the retries of requests that failed together.
func addJitter(delay time.Duration) time.Duration { return delay + rand.N(delay/4) }

func getBackoff(attemptCount int) time.Duration {
	return min(minRetryDelay<<min(attemptCount-1, 8), maxBackoff)
}

// completeCall hands call back to its owner.
func (c *Client) completeCall(call *Call) {
	call.restoreUncertainOutcome()
	c.recordCompletion(call)
	c.callCount.Add(-1)
	call.Done(call)
}
