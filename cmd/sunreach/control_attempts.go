package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// Each region has its own keys, and the latest change of a switch or a pause wins. So a
// second execution of one command, in another region, can undo a later command.

// repetitionWindow is how long a repetition in another region may take to reach its shard.
const repetitionWindow = 8 * time.Second

var errMayHaveExecuted = errors.New("a region that does not answer may have executed this command already; " +
	"repeat it when that region answers, or omit --key to execute it as a new action")

// isReversible reports whether a later action can undo request. Nothing undoes a drop's close or cancellation.
func isReversible(request *sunreachv1.WriteRequest) bool {
	action := request.GetControlDrop().GetAction()
	return action != sunreachv1.DropAction_DROP_ACTION_CLOSE && action != sunreachv1.DropAction_DROP_ACTION_CANCEL
}

// formatStartKey returns the key whose record tells every region that the command with key has started.
func formatStartKey(key string) string {
	return fmt.Sprintf("control-start-%x", sha256.Sum256([]byte(command.CanonicalizeKey(key))))
}

// controlAttempts keeps the repetitions of request from executing after its command has reported success.
type controlAttempts struct {
	request *sunreachv1.WriteRequest
	// hasDeadlines says that the world has WriteRequest.not_after.
	hasDeadlines bool

	// The fastest clock that has been seen was at timestamp at observedAt.
	timestamp  int64
	observedAt time.Time
	// isExecuted is set once a region has executed request.
	isExecuted bool
	// uncertainErr is that of the last repetition without a final result, which can execute until expiresAt.
	uncertainErr error
	expiresAt    time.Time
}

func (a *controlAttempts) estimateTimestamp() int64 {
	return a.timestamp + time.Since(a.observedAt).Microseconds()
}

func (a *controlAttempts) observeTimestamp(timestamp int64) {
	if a.timestamp == 0 || timestamp > a.estimateTimestamp() {
		a.timestamp, a.observedAt = timestamp, time.Now()
	}
}

// executeNext calls execute, which sends a.request to the next region.
func (a *controlAttempts) executeNext(execute func() (*sunreachv1.WriteResponse, error)) (*sunreachv1.WriteResponse, error) {
	isRepetition, startedAt := a.isExecuted && isReversible(a.request), time.Now()
	if isRepetition && a.hasDeadlines {
		a.request.NotAfter = a.estimateTimestamp() + repetitionWindow.Microseconds()
	}
	response, err := execute()
	if err == nil {
		a.isExecuted = true
		a.observeTimestamp(response.GetTimestamp())
	} else if isRepetition && errors.Is(err, errUncertainWrite) {
		// The margin is for the difference between the regions' clocks.
		a.uncertainErr, a.expiresAt = err, startedAt.Add(repetitionWindow+repetitionWindow/4)
	}
	return response, err
}

// waitForExpiry returns nil once no repetition can execute any more, or else the error of one that can.
func (a *controlAttempts) waitForExpiry(ctx context.Context) error {
	if a.uncertainErr == nil || !a.hasDeadlines {
		return a.uncertainErr
	}
	select {
	case <-time.After(time.Until(a.expiresAt)):
		return nil
	case <-ctx.Done():
		return a.uncertainErr
	}
}
