package client_test

import (
	"slices"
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

func TestCallBeforeARushKeepsTheDefaultTimeout(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		node := newLimitedNode(50, new(atomic.Int64))
		answerWrite := node.answerWrite
		node.answerWrite = func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
			if write.GetPlayer() == "europe:3" {
				return newOverloadedResponse()
			}
			return answerWrite(write)
		}
		connected, startedAt := connectToMock(t, node), time.Now()
		time.AfterFunc(time.Second, func() {
			for range 1000 {
				connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Done: func(*client.Call) {}})
			}
		})
		if _, err := connected.Write(t.Context(), servertest.NewTransfer("europe:3", "")); time.Since(startedAt) > 10*time.Second {
			t.Errorf("a refused write ended with %v after %v, expected a refusal within 10 s", err, time.Since(startedAt))
		}
	})
}

func TestCallsOfAClosedLoopSucceedWithDefaultOptions(t *testing.T) {
	t.Parallel()
	// In order, a call would wait for inFlightCount/capacity ticks, which is 4 s.
	const inFlightCount, capacity, tickInterval, jobDuration = 2000, 25, 50 * time.Millisecond, 20 * time.Second
	virtualtime.RunTest(t, func(t *testing.T) {
		// The job's new calls leave no spare capacity, except for the retries at its end.
		var startedCount, endedCount, failureCount atomic.Int64
		// The capacity accrues evenly, because a node cannot tell a promoted retry from a new call.
		limiter := rate.NewLimiter(rate.Every(tickInterval/capacity), capacity)
		var isDraining atomic.Bool
		connected := connectToMock(t, &mockNode{answerWrite: func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
			if !isDraining.Load() && (write.GetBulk() || !limiter.Allow()) {
				return newOverloadedResponse()
			}
			return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
		}})
		recordResult := func(call *client.Call) {
			if call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
				failureCount.Add(1)
			}
			endedCount.Add(1)
		}
		// The job grows slowly, so the client sees no burst.
		for startedAt := time.Now(); time.Since(startedAt) < jobDuration; time.Sleep(tickInterval) {
			for range min(4*capacity, inFlightCount+endedCount.Load()-startedCount.Load()) {
				startedCount.Add(1)
				connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Done: recordResult})
			}
		}
		for isDraining.Store(true); endedCount.Load() < startedCount.Load(); {
			time.Sleep(tickInterval)
		}
		if failureCount.Load() > 0 {
			t.Errorf("failure_count=%d of %d calls, expected every call to succeed", failureCount.Load(), startedCount.Load())
		}
	})
}

// submitPages submits pageLengths[index] writes of europe:1 at each interval, and returns how many have failed once all have ended.
// onPage, if set, runs before each page.
func submitPages(connected *client.Client, pageLengths []int, interval time.Duration, onPage func()) int64 {
	var outstanding sync.WaitGroup
	var failureCount atomic.Int64
	for _, pageLength := range pageLengths {
		if onPage != nil {
			onPage()
		}
		outstanding.Add(pageLength)
		for range pageLength {
			connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Done: func(call *client.Call) {
				if call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
					failureCount.Add(1)
				}
				outstanding.Done()
			}})
		}
		time.Sleep(interval)
	}
	outstanding.Wait()
	return failureCount.Load()
}

func TestCallsOfAJobAtASteadyRateSucceedWithDefaultOptions(t *testing.T) {
	t.Parallel()
	const interval, overloadDuration = 100 * time.Millisecond, 12 * time.Second
	for name, test := range map[string]struct {
		pageLengths []int
		// unavailableCount is the number of further writes per interval, for a cell that is down.
		unavailableCount int
	}{
		"beyond the retry queue": {pageLengths: slices.Repeat([]int{250}, 75)},
		"beside an outage":       {pageLengths: slices.Repeat([]int{100}, 15), unavailableCount: 30},
		"in pages with pauses":   {pageLengths: slices.Repeat([]int{200, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}, 4)},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			startedAt, node := time.Now(), newLimitedNode(20, new(atomic.Int64))
			answerWrite := node.answerWrite
			node.answerWrite = func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
				switch {
				case write.GetPlayer() == "europe:3":
					return newNoRouteResponse()
				case time.Since(startedAt) > overloadDuration:
					return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
				}
				return answerWrite(write)
			}
			connected := connectToMock(t, node)
			failureCount := submitPages(connected, test.pageLengths, interval, func() {
				for range test.unavailableCount {
					connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:3", ""), Done: func(*client.Call) {}})
				}
			})
			if failureCount > 0 {
				t.Errorf("%s: failure_count=%d, expected every call to succeed", name, failureCount)
			}
		})
	}
}

func newNoRouteResponse() *sunreachv1.WriteResponse {
	return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_REFUSED, Error: &sunreachv1.Error{Code: "unavailable", RetryAfterMs: 1000}}
}
