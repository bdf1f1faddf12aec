package client_test

import (
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// The excess fills the backlog and the retry queue, and empties the retry budget. The node refuses each other call once.
func TestExcessOfCostlyReadsDelaysNoRetryOfAnotherClass(t *testing.T) {
	t.Parallel()
	overloaded := &sunreachv1.Error{Code: "overloaded", RetryAfterMs: 10}
	for _, costlyRead := range []*sunreachv1.ReadRequest{
		{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{}}},
		{Query: &sunreachv1.ReadRequest_ListLedgerEntries{ListLedgerEntries: &sunreachv1.ListLedgerEntriesRequest{Player: "europe:1"}}},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			var writeCount, walletReadCount int
			connected := connectToMock(t, &mockNode{
				answerWrite: func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
					if writeCount++; writeCount%2 == 1 || write.GetBulk() {
						return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_REFUSED, Error: overloaded}
					}
					return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
				},
				answerRead: func(read *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
					if read.GetGetPlayer() != nil && !read.GetBulk() {
						if walletReadCount++; walletReadCount%2 == 0 {
							return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Player{Player: &sunreachv1.Player{}}}
						}
					}
					return &sunreachv1.ReadResponse{Error: overloaded}
				},
			})
			var outstanding sync.WaitGroup
			outstanding.Add(jobLength / 2)
			for range jobLength / 2 {
				connected.Submit(&client.Call{Read: costlyRead, Done: func(*client.Call) { outstanding.Done() }})
			}
			for range 5 {
				startedAt := time.Now()
				_, writeErr := connected.Write(t.Context(), servertest.NewTransfer("europe:2", ""))
				_, readErr := connected.Read(t.Context(), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: "europe:2"}}})
				if writeErr != nil || readErr != nil || time.Since(startedAt) > 50*time.Millisecond {
					t.Errorf("beside %v, a write and a read ended with %v and %v after %v, expected results within 50ms", costlyRead, writeErr, readErr, time.Since(startedAt))
				}
			}
			connected.Close()
			outstanding.Wait()
		})
	}
}
