// Package panics confines a panic to the request, replica or background service whose work has raised it.
package panics

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

var (
	logger      atomic.Pointer[slog.Logger]
	caughtCount atomic.Uint64
	// A caller can repeat a request that panics, so its stack trace must not fill the log.
	logLimiter = rate.NewLimiter(rate.Every(time.Second), 16)
)

// Error is a recovered panic.
type Error struct{ Value any }

func (e *Error) Error() string { return fmt.Sprintf("panic: %v", e.Value) }

// SetLogger sets the process's logger for stack traces. The default is slog.Default.
func SetLogger(target *slog.Logger) { logger.Store(target) }

// GetCount returns the number of panics that the process has recovered.
func GetCount() uint64 { return caughtCount.Load() }

// Catch calls run. If that panics, it logs the stack trace and returns an *Error. The caller must then
// discard what run may have changed. A mutex that run shares with others must be unlocked by a defer.
func Catch(run func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *Error: // A WaitGroup has passed it on.
			err = value
		default:
			if err = (&Error{value}); logLimiter.Allow() {
				cmp.Or(logger.Load(), slog.Default()).Error("recovered from a panic", "error", err, "stack", string(debug.Stack()))
			}
			caughtCount.Add(1)
		}
	}()
	run()
	return nil
}

// CatchIf is Catch if isEnabled. Tests and simulations disable it, so that a panic ends them.
func CatchIf(isEnabled bool, run func()) error {
	if isEnabled {
		return Catch(run)
	}
	run()
	return nil
}

// CatchError returns the result of run, or the *Error of Catch.
func CatchError(run func() error) (err error) {
	if caught := Catch(func() { err = run() }); caught != nil {
		return caught
	}
	return err
}

// Go calls run on a new goroutine, and only logs its panic. Whoever waits for its result needs a timeout.
func Go(run func()) {
	go func() { _ = Catch(run) }()
}
