package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestRetriesInAnOutageAreBoundedAndResumeAtItsEnd(t *testing.T) {
	t.Parallel()
	const callCount, outageDuration, maxRetryDelay = 2000, 6 * time.Second, 1250 * time.Millisecond
	unreachable := &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_REFUSED, Error: &sunreachv1.Error{Code: "region_unreachable", RetryAfterMs: 100}}
	for _, refusal := range []*sunreachv1.WriteResponse{newNoRouteResponse(), unreachable} {
		// With a servedCount of 1, the outage ends for one call, whose retries the probes of the others do not release.
		for _, servedCount := range []int{callCount, 1} {
			virtualtime.RunTest(t, func(t *testing.T) {
				var attemptCount, successCount, lateCount atomic.Int64
				startedAt := time.Now()
				connected := connectToMock(t, &mockNode{answerWrite: func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
					if time.Since(startedAt) < outageDuration {
						attemptCount.Add(1)
					} else if write.GetPlayer() == "europe:1" {
						return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
					}
					return refusal
				}})
				var outstanding sync.WaitGroup
				outstanding.Add(callCount)
				for index := range callCount {
					player := "europe:1"
					if index >= servedCount {
						player = "europe:2"
					}
					connected.Submit(&client.Call{Write: servertest.NewTransfer(player, ""), Done: func(call *client.Call) {
						if call.WriteResponse.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK {
							successCount.Add(1)
						}
						// The first probe can take one delay too, because the calls are submitted together.
						if servedCount == callCount && time.Since(startedAt) > outageDuration+2*maxRetryDelay {
							lateCount.Add(1)
						}
						outstanding.Done()
					}})
				}
				if outstanding.Wait(); attemptCount.Load() > 2*callCount || successCount.Load() != int64(servedCount) || lateCount.Load() > 0 {
					t.Errorf("%s: attempt_count=%d, success_count=%d, late_count=%d; expected at most %d, %d and 0",
						refusal.GetError().GetCode(), attemptCount.Load(), successCount.Load(), lateCount.Load(), 2*callCount, servedCount)
				}
			})
		}
	}
}
