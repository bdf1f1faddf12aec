package client

import (
	"reflect"
	"runtime"
	"slices"
)

// Close ends the client. Outstanding calls complete as if they had timed out, and
// Close waits for their callbacks. After it has returned, Call.Done runs only inside
// Submit, for the call that Submit refuses.
//
// Inside Call.Done or Options.OnAttempt, of any Client, Close does not wait: the
// remaining callbacks follow, and a later Close outside a callback waits for them.
func (c *Client) Close() {
	c.cancel()
	c.timers.expireTimers()
	if !isInCallback() {
		c.goroutines.Wait()
	}
}

// isInCallback reports whether a function that runs callbacks is on the caller's
// stack. Go has no goroutine-local state, and a mark in the Client could not tell
// a callback from another goroutine, which has to wait.
func isInCallback() bool {
	var callerNames []string
	for _, function := range []any{(*Client).completeCall, (*Client).finishAttempt} {
		callerNames = append(callerNames, runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name())
	}
	programCounters := make([]uintptr, 1)
	for skipCount := 0; runtime.Callers(skipCount, programCounters) > 0; skipCount++ {
		if frame, _ := runtime.CallersFrames(programCounters).Next(); slices.Contains(callerNames, frame.Function) {
			return true
		}
	}
	return false
}
