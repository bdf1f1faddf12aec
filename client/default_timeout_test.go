package client_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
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

func TestCallsOfAJobAtASteadyRateSucceedWithDefaultOptions(t *testing.T) {
	t.Parallel()
	// An epoch's calls are too few for a burst, and overflow the retry queue after 7 s.
	const tickInterval, callsPerTick, tickCount, overloadDuration = 100 * time.Millisecond, 250, 75, 12 * time.Second
	virtualtime.RunTest(t, func(t *testing.T) {
		startedAt, node := time.Now(), newLimitedNode(100, new(atomic.Int64))
		answerWrite := node.answerWrite
		node.answerWrite = func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
			if time.Since(startedAt) > overloadDuration {
				return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
			}
			return answerWrite(write)
		}
		connected := connectToMock(t, node)
		var outstanding sync.WaitGroup
		var failureCount atomic.Int64
		outstanding.Add(tickCount * callsPerTick)
		for range tickCount {
			for range callsPerTick {
				connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Done: func(call *client.Call) {
					if call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
						failureCount.Add(1)
					}
					outstanding.Done()
				}})
			}
			time.Sleep(tickInterval)
		}
		if outstanding.Wait(); failureCount.Load() > 0 {
			t.Errorf("failure_count=%d of %d calls, expected every call to succeed", failureCount.Load(), tickCount*callsPerTick)
		}
	})
}

// The refusals of europe:3 overflow the retry queue, while europe:1 keeps some delayed calls succeeding.
func TestSteadyOverloadIsNoJob(t *testing.T) {
	t.Parallel()
	const tickInterval, warmUpDuration, runDuration = 100 * time.Millisecond, time.Second, 13 * time.Second
	virtualtime.RunTest(t, func(t *testing.T) {
		startedAt, node := time.Now(), newLimitedNode(50, new(atomic.Int64))
		answerWrite := node.answerWrite
		node.answerWrite = func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
			if write.GetPlayer() == "europe:3" && time.Since(startedAt) > warmUpDuration {
				return newOverloadedResponse()
			}
			return answerWrite(write)
		}
		connected := connectToMock(t, node)
		var outstanding sync.WaitGroup
		var lateCount atomic.Int64
		for ; time.Since(startedAt) < runDuration; time.Sleep(tickInterval) {
			submittedAt := time.Now()
			for player, count := range map[string]int{"europe:1": 20, "europe:3": 200} {
				outstanding.Add(count)
				for range count {
					connected.Submit(&client.Call{Write: servertest.NewTransfer(player, ""), Done: func(*client.Call) {
						if time.Since(submittedAt) > 11*time.Second {
							lateCount.Add(1)
						}
						outstanding.Done()
					}})
				}
			}
		}
		connected.Close()
		var failure error
		if outstanding.Wait(); lateCount.Load() > 0 {
			failure = fmt.Errorf("late_count=%d, expected every call to end within the default timeout", lateCount.Load())
		}
		expectedfailure.Allow(t, "studio-2", failure)
	})
}
