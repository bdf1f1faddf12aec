package client

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

func TestDefaultTimeoutOfAReadCountsFromTheLastSlowRead(t *testing.T) {
	t.Parallel()
	const timeout = time.Hour
	for name, test := range map[string]struct {
		kind              grpccodec.Kind
		hasDefaultTimeout bool
		// otherSubmittedAt is that of a read that completes just after the call's timeout.
		otherSubmittedAt time.Duration
		isRenewed        bool
	}{
		"behind a slow read":  {grpccodec.KindRead, true, 0, true},
		"behind a fast read":  {grpccodec.KindRead, true, 2 * timeout, false},
		"an explicit timeout": {grpccodec.KindRead, false, 0, false},
		"a write":             {grpccodec.KindWrite, true, 0, false},
	} {
		c := &Client{options: Options{Timeout: timeout}, startTime: time.Now().Add(-timeout), lifetime: t.Context()}
		c.recordCompletion(&Call{ReadResponse: &sunreachv1.ReadResponse{}, callState: callState{kind: grpccodec.KindRead, submittedAt: test.otherSubmittedAt}})
		call := &Call{callState: callState{kind: test.kind, hasDefaultTimeout: test.hasDefaultTimeout, submittedAt: timeout - time.Minute, deadline: timeout}}
		if isRenewed := c.renewAttempt(&attemptSlot{recipient: recipient{call: call}}, timeout); isRenewed != test.isRenewed {
			t.Errorf("%s: is_renewed=%t, expected %t", name, isRenewed, test.isRenewed)
		}
	}
}

func TestSlowReadsDoNotExtendTheTimeoutOfARefusedRead(t *testing.T) {
	t.Parallel()
	const timeout = time.Hour
	for _, code := range []string{codeUnavailable, codeRegionUnreachable} {
		c := &Client{options: Options{Timeout: timeout}, startTime: time.Now().Add(-timeout), lifetime: t.Context()}
		c.routes.Store(&routeTable{})
		c.recordCompletion(&Call{ReadResponse: &sunreachv1.ReadResponse{}, callState: callState{kind: grpccodec.KindRead}})
		call := &Call{Done: func(*Call) {}, AttemptCount: 1, callState: callState{kind: grpccodec.KindRead, hasDefaultTimeout: true, submittedAt: timeout - time.Minute, deadline: timeout}}
		call.setFailure(sunreachv1.Outcome_OUTCOME_REFUSED, code, "")
		c.finishAttempt(call, &stream{node: &node{}}, timeout)
		if c.renewAttempt(&attemptSlot{recipient: recipient{call: call}}, timeout) {
			t.Errorf("after code=%s the next attempt was renewed, expected it to end at the timeout", code)
		}
	}
}
