package client_test

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func newOverloadedResponse() *sunreachv1.WriteResponse {
	return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_REFUSED, Error: &sunreachv1.Error{Code: "overloaded"}}
}

// startJob starts a job of 25 s for europe:1, on a node that refuses every write of europe:3.
func startJob(t *testing.T, isBulk bool) (connected *client.Client, waitForOutcomes func() map[sunreachv1.Outcome]int) {
	node := newLimitedNode(2000, new(atomic.Int64))
	answerWrite := node.answerWrite
	node.answerWrite = func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
		if write.GetPlayer() == "europe:3" {
			return newOverloadedResponse()
		}
		return answerWrite(write)
	}
	connected, write := connectToMock(t, node), servertest.NewTransfer("europe:1", "")
	write.Bulk = isBulk
	return connected, submitWrites(connected, write)
}

func TestBurstPassesTheBacklogOfAJob(t *testing.T) {
	t.Parallel()
	for _, isBulk := range []bool{true, false} {
		virtualtime.RunTest(t, func(t *testing.T) {
			connected, _ := startJob(t, isBulk)
			time.Sleep(time.Second)
			var outstanding sync.WaitGroup
			var failureCount atomic.Int64
			for range 2000 {
				outstanding.Add(1)
				connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:2", ""), Timeout: time.Second, Done: func(call *client.Call) {
					if call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
						failureCount.Add(1)
					}
					outstanding.Done()
				}})
			}
			if outstanding.Wait(); failureCount.Load() > 0 {
				t.Errorf("bulk=%t: failure_count=%d of 2000 ordinary writes, expected 0", isBulk, failureCount.Load())
			}
		})
	}
}

func TestRefusedCallKeepsTheDefaultTimeoutDuringAJob(t *testing.T) {
	t.Parallel()
	for _, isBulk := range []bool{true, false} {
		virtualtime.RunTest(t, func(t *testing.T) {
			connected, waitForOutcomes := startJob(t, isBulk)
			time.Sleep(5 * time.Second)
			startedAt := time.Now()
			if _, err := connected.Write(t.Context(), servertest.NewTransfer("europe:3", "")); err == nil || time.Since(startedAt) > 10*time.Second {
				t.Errorf("bulk=%t: a refused write ended with %v after %v, expected a refusal within 10 s", isBulk, err, time.Since(startedAt))
			}
			if counts := waitForOutcomes(); counts[sunreachv1.Outcome_OUTCOME_OK] != jobLength {
				t.Errorf("bulk=%t: the job has outcomes=%v, expected all ok", isBulk, counts)
			}
		})
	}
}

func TestRetryDoesNotStarveAsBulkWork(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{2 * time.Second, 2 * time.Minute} {
		virtualtime.RunTest(t, func(t *testing.T) {
			startedAt := time.Now()
			// The node is overloaded for 500 ms, and never has spare capacity.
			connected := connectToMock(t, &mockNode{answerWrite: func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
				if write.GetBulk() || time.Since(startedAt) < 500*time.Millisecond {
					return newOverloadedResponse()
				}
				return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
			}})
			// A burst makes the write a job's.
			time.AfterFunc(time.Millisecond, func() {
				for range 1000 {
					connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:2", ""), MaxAttemptCount: 1, Done: func(*client.Call) {}})
				}
			})
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if _, err := connected.Write(ctx, servertest.NewTransfer("europe:1", "")); err != nil || time.Since(startedAt) > 6*time.Second {
				t.Errorf("timeout=%v: the write ended with %v after %v, expected ok within 6 s", timeout, err, time.Since(startedAt))
			}
		})
	}
}

func TestRetriesOfAClosedLoopKeepUpWithItsNewCalls(t *testing.T) {
	t.Parallel()
	// The new calls get 1,600 results a second. At the base rate of promotions, the refused calls would need 25 s.
	const refusedCount, newCount, roundTrip, timeout = 2000, 80, 50 * time.Millisecond, 16 * time.Second
	virtualtime.RunTest(t, func(t *testing.T) {
		// The node refuses europe:3 for a second, and never has spare capacity.
		startedAt := time.Now()
		connected := connectToMock(t, &mockNode{answerWrite: func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
			if write.GetBulk() || write.GetPlayer() == "europe:3" && time.Since(startedAt) < time.Second {
				return newOverloadedResponse()
			}
			return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
		}})
		var endedCount, failureCount atomic.Int64
		for range refusedCount {
			connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:3", ""), Timeout: timeout, Done: func(call *client.Call) {
				if call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
					failureCount.Add(1)
				}
				endedCount.Add(1)
			}})
		}
		for ; endedCount.Load() < refusedCount; time.Sleep(roundTrip) {
			for range newCount {
				connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Done: func(*client.Call) {}})
			}
		}
		if failureCount.Load() > 0 {
			t.Errorf("failure_count=%d after %v, expected every call to succeed", failureCount.Load(), time.Since(startedAt))
		}
	})
}

func TestLongestTimeoutDoesNotOverflow(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		var attemptCount atomic.Int64
		connected := connectToMock(t, &mockNode{
			answerRead: func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse { return &sunreachv1.ReadResponse{} },
			answerWrite: func(*sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
				attemptCount.Add(1)
				time.Sleep(time.Second)
				return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
			},
			configure: func(options *client.Options) {
				options.Timeout, options.AttemptTimeout, options.SilenceTimeout = math.MaxInt64, math.MaxInt64, math.MaxInt64
			},
		})
		time.Sleep(time.Second)
		longest, cancel := context.WithTimeout(t.Context(), math.MaxInt64)
		defer cancel()
		for _, ctx := range []context.Context{t.Context(), longest} {
			_, writeErr := connected.Write(ctx, servertest.NewTransfer("europe:1", ""))
			_, watchErr := connected.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchListing{WatchListing: &sunreachv1.WatchRequest{Id: 1}}})
			if writeErr != nil || watchErr != nil {
				t.Errorf("the write ended with %v and the watch with %v, expected no error", writeErr, watchErr)
			}
		}
		if attemptCount.Load() != 2 {
			t.Errorf("attempt_count=%d, expected one for each of 2 writes", attemptCount.Load())
		}
	})
}

func TestJobWithoutBulkSucceedsAtOnceAndGradually(t *testing.T) {
	t.Parallel()
	// The node needs 40 s for the writes, whether they arrive at once or within 4 s.
	for _, interval := range []time.Duration{0, 2 * time.Millisecond} {
		virtualtime.RunTest(t, func(t *testing.T) {
			connected := connectToMock(t, newLimitedNode(50, new(atomic.Int64)))
			if failureCount := submitPages(connected, slices.Repeat([]int{1}, 2000), interval, nil); failureCount > 0 {
				t.Errorf("interval=%v: failure_count=%d, expected every call to succeed", interval, failureCount)
			}
		})
	}
}

func TestIsolatedRetryDoesNotStarveBehindThoseOfAJob(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		// The node refuses the job, bulk work, and the first attempt of the other write.
		var attemptCount atomic.Int64
		connected := connectToMock(t, &mockNode{answerWrite: func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
			if write.GetPlayer() == "europe:1" || write.GetBulk() || attemptCount.Add(1) == 1 {
				return newOverloadedResponse()
			}
			return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
		}})
		for range 3000 {
			connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Timeout: time.Minute, Done: func(*client.Call) {}})
		}
		time.Sleep(8 * time.Second)
		if _, err := connected.Write(t.Context(), servertest.NewTransfer("europe:2", "")); err != nil {
			t.Errorf("the write ended with %v, expected ok", err)
		}
	})
}

func TestOccasionalRefusalsKeepTheDefaultTimeoutDuringAJob(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		connected, _ := startJob(t, false)
		time.Sleep(2 * time.Second)
		var outstanding sync.WaitGroup
		for range 50 {
			outstanding.Go(func() {
				startedAt := time.Now()
				if _, err := connected.Write(t.Context(), servertest.NewTransfer("europe:3", "")); err == nil || time.Since(startedAt) > 10*time.Second {
					t.Errorf("a refused write ended with %v after %v, expected a refusal within 10 s", err, time.Since(startedAt))
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		outstanding.Wait()
	})
}
