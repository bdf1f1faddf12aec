package client

import (
	"context"
	"fmt"
	"strings"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// The codes that the client itself produces or acts on. docs/errors.md lists all codes.
const (
	codeUnknown           = "unknown"
	codeUnavailable       = "unavailable"
	codeRegionUnreachable = "region_unreachable"
	codeOverloaded        = "overloaded"
	codeInvalidArgument   = "invalid_argument"
	codeUnauthenticated   = "unauthenticated"
)

// Error describes a call that did not end with OUTCOME_OK.
type Error struct {
	Outcome sunreachv1.Outcome
	// Code is stable, such as "insufficient_funds". It is empty for OUTCOME_PENDING,
	// and "unknown" for OUTCOME_UNKNOWN.
	Code    string
	Message string
	// Key is the idempotency key of a write, with which to retry it. It is never empty for a write.
	Key        string
	RetryAfter time.Duration
	// Region is the unreachable region, for "region_unreachable".
	Region string
	// Player is the new ID for "player_moved", and the redeemer for "receipt_redeemed".
	Player string

	contextError error
}

func newError(ctx context.Context, outcome sunreachv1.Outcome, detail *sunreachv1.Error, key string) *Error {
	return &Error{
		Outcome: outcome, Code: detail.GetCode(), Message: detail.GetMessage(), Key: key,
		RetryAfter: getRetryAfter(detail), Region: detail.GetRegion(), Player: detail.GetPlayer(), contextError: getContextError(ctx),
	}
}

// getContextError is ctx.Err, without the delay of the deadline's timer.
func getContextError(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); ctx.Err() == nil && hasDeadline && time.Until(deadline) <= 0 {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}

// Error formats the outcome, the code and the message.
func (e *Error) Error() string {
	outcome := strings.ToLower(strings.TrimPrefix(e.Outcome.String(), "OUTCOME_"))
	if e.Code == "" {
		return fmt.Sprintf("outcome=%s: the result of idempotency_key=%q is not yet decided", outcome, e.Key)
	}
	if e.Outcome == sunreachv1.Outcome_OUTCOME_UNKNOWN && e.Key != "" {
		return fmt.Sprintf("outcome=%s code=%s: %s; retry with idempotency_key=%q", outcome, e.Code, e.Message, e.Key)
	}
	return fmt.Sprintf("outcome=%s code=%s: %s", outcome, e.Code, e.Message)
}

// Unwrap returns the context's error if the context ended before the call did.
func (e *Error) Unwrap() error { return e.contextError }

func newCancellationError() *sunreachv1.Error {
	return &sunreachv1.Error{Code: codeUnknown, Message: "the context ended before a response arrived"}
}

func getRetryAfter(detail *sunreachv1.Error) time.Duration {
	return time.Duration(detail.GetRetryAfterMs()) * time.Millisecond
}

// getReadOutcome classifies the error of a read. Every refusal has a retry_after_ms.
func getReadOutcome(detail *sunreachv1.Error) sunreachv1.Outcome {
	switch {
	case detail == nil:
		return sunreachv1.Outcome_OUTCOME_OK
	case detail.GetCode() == codeUnknown:
		return sunreachv1.Outcome_OUTCOME_UNKNOWN
	case detail.GetRetryAfterMs() > 0:
		return sunreachv1.Outcome_OUTCOME_REFUSED
	default:
		return sunreachv1.Outcome_OUTCOME_ERROR
	}
}
