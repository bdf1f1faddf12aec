package client

import (
	"reflect"
	"runtime"
	"slices"
)

// isInCallback reports whether the calling goroutine is running a Call.Done or an
// Options.OnAttempt. Go has no goroutine identity, so it searches the stack.
func isInCallback() bool {
	var names []string
	for _, function := range []any{(*Client).completeCall, (*Client).finishAttempt} {
		names = append(names, runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name())
	}
	counters := make([]uintptr, 64)
	for runtime.Callers(0, counters) == len(counters) {
		counters = make([]uintptr, 2*len(counters))
	}
	for frames, hasMore := runtime.CallersFrames(counters[:runtime.Callers(0, counters)]), true; hasMore; {
		var frame runtime.Frame
		if frame, hasMore = frames.Next(); slices.Contains(names, frame.Function) {
			return true
		}
	}
	return false
}
