package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// jobLength exceeds the calls that a client starts at once, together with those that may wait to retry.
const jobLength = 50_000

// newLimitedNode returns a node that commits writesPerSecond of the player europe:1, refuses its other writes, and commits those of other players.
func newLimitedNode(writesPerSecond int, bulkCount *atomic.Int64) *mockNode {
	limiter := rate.NewLimiter(rate.Limit(writesPerSecond), writesPerSecond)
	return &mockNode{answerWrite: func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
		if write.GetPlayer() == "europe:1" && !limiter.Allow() {
			return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_REFUSED, Error: &sunreachv1.Error{Code: "overloaded"}}
		}
		if write.GetBulk() {
			bulkCount.Add(1)
		}
		return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
	}}
}

// submitJob submits jobLength writes at once. The returned function waits for them, and counts their outcomes.
func submitJob(connected *client.Client) (waitForOutcomes func() map[sunreachv1.Outcome]int) {
	return submitWrites(connected, servertest.NewTransfer("europe:1", ""))
}

func submitWrites(connected *client.Client, write *sunreachv1.WriteRequest) (waitForOutcomes func() map[sunreachv1.Outcome]int) {
	var outstanding sync.WaitGroup
	outstanding.Add(jobLength)
	calls := make([]client.Call, jobLength)
	for index := range calls {
		calls[index].Write, calls[index].Done = write, func(*client.Call) { outstanding.Done() }
		connected.Submit(&calls[index])
	}
	return func() map[sunreachv1.Outcome]int {
		outstanding.Wait()
		counts := map[sunreachv1.Outcome]int{}
		for index := range calls {
			counts[calls[index].WriteResponse.GetOutcome()]++
		}
		return counts
	}
}

func TestJobOutlastsTheDefaultTimeoutWhileNewCallsPassIt(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		var bulkCount atomic.Int64
		connected, startedAt := connectToMock(t, newLimitedNode(2000, &bulkCount)), time.Now()
		waitForOutcomes := submitJob(connected)
		time.Sleep(time.Second)
		if _, err := connected.Write(t.Context(), servertest.NewTransfer("europe:2", "")); err != nil || time.Since(startedAt) > 1100*time.Millisecond {
			t.Errorf("a write after 1 s ended with %v at %v, expected ok at once", err, time.Since(startedAt))
		}
		if counts := waitForOutcomes(); counts[sunreachv1.Outcome_OUTCOME_OK] != jobLength || bulkCount.Load() < jobLength*9/10 {
			t.Errorf("outcomes=%v after %v with bulk_count=%d, expected all ok and most as bulk work", counts, time.Since(startedAt), bulkCount.Load())
		}
	})
}

func TestJobEndsAtItsTimeoutOrAtClose(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		writesPerSecond                  int
		timeout, closeAfter, maxDuration time.Duration
	}{
		"the default, without progress": {writesPerSecond: 0, maxDuration: 11 * time.Second},
		"the caller's, with progress":   {writesPerSecond: 2000, timeout: 3 * time.Second, maxDuration: 3200 * time.Millisecond},
		"Close":                         {writesPerSecond: 2000, closeAfter: time.Second, maxDuration: 1100 * time.Millisecond},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			node := newLimitedNode(test.writesPerSecond, new(atomic.Int64))
			node.configure = func(options *client.Options) { options.Timeout = test.timeout }
			connected := connectToMock(t, node)
			startedAt, waitForOutcomes := time.Now(), submitJob(connected)
			if test.closeAfter > 0 {
				time.Sleep(test.closeAfter)
				connected.Close()
			}
			if counts := waitForOutcomes(); counts[sunreachv1.Outcome_OUTCOME_REFUSED] < jobLength/2 || time.Since(startedAt) > test.maxDuration {
				t.Errorf("%s: outcomes=%v after %v, expected refusals within %v", name, counts, time.Since(startedAt), test.maxDuration)
			}
		})
	}
}

func TestPendingIsProgressOnlyIfTheWriteDoesNotWait(t *testing.T) {
	t.Parallel()
	for _, waitMilliseconds := range []uint32{0, 100} {
		virtualtime.RunTest(t, func(t *testing.T) {
			limiter := rate.NewLimiter(2000, 2000)
			connected := connectToMock(t, &mockNode{answerWrite: func(*sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
				if !limiter.Allow() {
					return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_REFUSED, Error: &sunreachv1.Error{Code: "overloaded"}}
				}
				return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_PENDING}
			}})
			write, startedAt := servertest.NewTransfer("europe:1", ""), time.Now()
			write.WaitMs = &waitMilliseconds
			counts := submitWrites(connected, write)()
			if waitMilliseconds == 0 && counts[sunreachv1.Outcome_OUTCOME_PENDING] != jobLength {
				t.Errorf("with wait_ms=0, outcomes=%v; expected all pending", counts)
			} else if waitMilliseconds > 0 && time.Since(startedAt) > 11*time.Second {
				t.Errorf("with wait_ms=%d the job ended after %v; expected the default timeout", waitMilliseconds, time.Since(startedAt))
			}
		})
	}
}
