package client_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// TestJobWithoutBulkSucceedsAtOnceAndGradually requires the opposite of the same calls, as those of a job.
func TestCallsOfARushKeepTheDefaultTimeout(t *testing.T) {
	t.Parallel()
	requireLateCalls(t, []int{1000}, 0)
}

// The same test requires the opposite of these calls too.
func TestSteadyOverloadIsNoJob(t *testing.T) {
	t.Parallel()
	requireLateCalls(t, slices.Repeat([]int{50}, 20), 100*time.Millisecond)
}

// requireLateCalls submits pageLengths to a node that serves 50 writes a second.
func requireLateCalls(t *testing.T, pageLengths []int, interval time.Duration) {
	virtualtime.RunTest(t, func(t *testing.T) {
		connected := connectToMock(t, newLimitedNode(50, new(atomic.Int64)))
		var submittedAt time.Time
		submitPages(connected, pageLengths, interval, func() { submittedAt = time.Now() })
		var failure error
		if duration := time.Since(submittedAt); duration > 11*time.Second {
			failure = fmt.Errorf("a write ended %v after the last submission, expected a result or a refusal within 10 s", duration)
		}
		expectedfailure.Require(t, "studio-2", failure)
	})
}
