package client

import (
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/grpccodec"
)

const (
	minRetryDelay = 10 * time.Millisecond
	// maxBackoff is low because a failover takes a few hundred milliseconds. A
	// server that needs a longer delay says so in retry_after_ms.
	maxBackoff = 80 * time.Millisecond
	// attemptTimeoutFactor lengthens a call's attempts after each timeout. With a
	// constant timeout below the latency, no attempt succeeds and the retries keep
	// the servers overloaded.
	attemptTimeoutFactor = 4
)

// startAttempt sends call, or schedules it again if no node can take it.
func (c *Client) startAttempt(call *Call, now time.Duration) {
	table := c.routes.Load()
	if target := table.selectStream(call); target != nil && now < call.deadline && target.enqueue(call, now) {
		return
	}
	failure := table.findFailure(call.lane)
	if status.Code(failure) == codes.Unauthenticated && table.findStream(call.lane, 0, nil) == nil {
		call.setFailure(sunreachv1.Outcome_OUTCOME_ERROR, codeUnauthenticated, status.Convert(failure).Message())
		c.completeCall(call)
		return
	}
	// Otherwise the previous attempt's response is the more informative.
	if call.AttemptCount == 0 {
		message := fmt.Sprintf("no node of region %q accepted the request before its timeout", table.getRegionName())
		if failure != nil {
			message += ": " + failure.Error()
		}
		call.setFailure(sunreachv1.Outcome_OUTCOME_REFUSED, codeUnavailable, message)
	}
	c.scheduleAttempt(call, now, minRetryDelay)
}

// scheduleAttempt starts an attempt after delay, or completes call with its
// stored response if that would be too late.
func (c *Client) scheduleAttempt(call *Call, now, delay time.Duration) {
	switch {
	case now+delay >= call.deadline || c.isAbandoned(call):
		c.completeCall(call)
	case delay == 0:
		c.startAttempt(call, now)
	default:
		time.AfterFunc(delay, func() { c.scheduleAttempt(call, c.getTime(), 0) })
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
	call.avoidedNode = nil
	switch outcome {
	case sunreachv1.Outcome_OUTCOME_OK, sunreachv1.Outcome_OUTCOME_REJECTED:
		call.uncertainOutcome = sunreachv1.Outcome_OUTCOME_UNSPECIFIED
	case sunreachv1.Outcome_OUTCOME_ERROR:
		// A node drains a stream whose token has expired; the next one has a fresh token.
		isRetryable, delay = detail.GetCode() == codeUnauthenticated && source.isRetired(), minRetryDelay
	case sunreachv1.Outcome_OUTCOME_PENDING:
		call.uncertainOutcome = outcome
		isRetryable, delay = call.waitsForPending, max(0, getBackoff(call.AttemptCount)-duration)
	case sunreachv1.Outcome_OUTCOME_REFUSED:
		if detail.GetCode() == codeUnavailable {
			call.avoidedNode = source.node
		}
		delay = max(getRetryAfter(detail), getBackoff(call.AttemptCount))
		// Jitter spreads the retries of requests that were refused together.
		isRetryable, delay = true, delay+rand.N(delay/4)
	default:
		if call.uncertainOutcome != sunreachv1.Outcome_OUTCOME_PENDING {
			call.uncertainOutcome = sunreachv1.Outcome_OUTCOME_UNKNOWN
		}
		call.avoidedNode, isRetryable = source.node, true
		if duration >= call.attemptTimeout {
			call.attemptTimeout *= attemptTimeoutFactor
		}
		if call.AttemptCount > 1 {
			delay = max(0, getBackoff(call.AttemptCount-1)-duration)
		}
	}
	if isRetryable && (call.MaxAttemptCount <= 0 || call.AttemptCount < call.MaxAttemptCount) {
		c.scheduleAttempt(call, now, delay)
	} else {
		c.completeCall(call)
	}
}

func getBackoff(attemptCount int) time.Duration {
	return min(minRetryDelay<<min(attemptCount-1, 8), maxBackoff)
}

// completeCall hands call back to its owner.
func (c *Client) completeCall(call *Call) {
	if call.kind == grpccodec.KindWrite && call.uncertainOutcome != sunreachv1.Outcome_OUTCOME_UNSPECIFIED {
		call.WriteResponse.Outcome = call.uncertainOutcome
	}
	c.callCount.Add(-1)
	call.Done(call)
}
