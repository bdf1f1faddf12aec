package client_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

const outageCallCount = 2000

// runOutageWrites submits a write for each of players. It returns the number of successes after all have ended.
func runOutageWrites(t *testing.T, node *mockNode, players []string) int64 {
	t.Helper()
	connected := connectToMock(t, node)
	var successCount atomic.Int64
	var outstanding sync.WaitGroup
	outstanding.Add(len(players))
	for _, player := range players {
		connected.Submit(&client.Call{Write: servertest.NewTransfer(player, ""), Done: func(call *client.Call) {
			if call.WriteResponse.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK {
				successCount.Add(1)
			}
			outstanding.Done()
		}})
	}
	outstanding.Wait()
	return successCount.Load()
}

func TestCallsKeepTheirRetriesBesideTheOutageOfAnotherDestination(t *testing.T) {
	t.Parallel()
	const recoveredPlayer, recoveredCallCount = "europe:1", 4
	players := append(slices.Repeat([]string{"europe:2"}, outageCallCount), slices.Repeat([]string{recoveredPlayer}, recoveredCallCount)...)
	unreachable := &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_REFUSED, Error: &sunreachv1.Error{Code: "region_unreachable", RetryAfterMs: 100}}
	for _, refusal := range []*sunreachv1.WriteResponse{newNoRouteResponse(), unreachable} {
		virtualtime.RunTest(t, func(t *testing.T) {
			startedAt := time.Now()
			node := &mockNode{answerWrite: func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
				// The recovery is temporary, and longer than a retry's delay.
				if elapsed := time.Since(startedAt); write.GetPlayer() == recoveredPlayer && elapsed >= 4*time.Second && elapsed < 6*time.Second {
					return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
				}
				return refusal
			}}
			if successCount := runOutageWrites(t, node, players); successCount != recoveredCallCount {
				t.Errorf("%s: success_count=%d, expected %d", refusal.GetError().GetCode(), successCount, recoveredCallCount)
			}
		})
	}
}

func TestRetriesForACrashedCellHaveABoundedRate(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		var attemptCount atomic.Int64
		runOutageWrites(t, &mockNode{answerWrite: func(*sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
			attemptCount.Add(1)
			return newNoRouteResponse()
		}}, slices.Repeat([]string{"europe:1"}, outageCallCount))
		var failure error
		if attemptCount.Load() > 4*outageCallCount {
			failure = fmt.Errorf("attempt_count=%d, expected at most %d", attemptCount.Load(), 4*outageCallCount)
		}
		expectedfailure.Require(t, "fixes14a-4", failure)
	})
}
