package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// connectToSearchMock returns a client of two index nodes. A stream answers a search after the result of getDelay.
func connectToSearchMock(t *testing.T, getDelay func() time.Duration) *client.Client {
	connected := connectToMock(t, &mockNode{
		aliases: []*sunreachv1.NodeRoute{{NodeId: 2, GrpcAddress: "localhost:2"}},
		answerRead: func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
			time.Sleep(getDelay())
			return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_ListingPage{ListingPage: &sunreachv1.ListingPage{}}}
		},
	})
	time.Sleep(time.Second)
	return connected
}

func newSearchCall() *client.Call {
	return &client.Call{Read: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{}}}}
}

func TestLateSearchIsSentToTheOtherCopy(t *testing.T) {
	const delay, maxHedgedDuration = 250 * time.Millisecond, 40 * time.Millisecond
	for name, test := range map[string]struct {
		configure            func(*client.Call)
		expectedAttemptCount int
	}{
		"default":     {func(*client.Call) {}, 2},
		"one_attempt": {func(call *client.Call) { call.MaxAttemptCount = 1 }, 1},
		"chosen_node": {func(call *client.Call) { call.Node = 2 }, 1},
		"bulk":        {func(call *client.Call) { call.Read.Bulk = true }, 1},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			var hasDelayed atomic.Bool
			connected := connectToSearchMock(t, func() time.Duration {
				if hasDelayed.Swap(true) {
					return 0
				}
				return delay
			})
			call, startedAt := newSearchCall(), time.Now()
			test.configure(call)
			<-startCall(connected, call)
			duration := time.Since(startedAt)
			if call.ReadResponse.GetListingPage() == nil || call.AttemptCount != test.expectedAttemptCount || (duration <= maxHedgedDuration) != (call.AttemptCount == 2) {
				t.Errorf("case %s: response={%v} after %v and %d attempts, expected a page from %d", name, call.ReadResponse, duration, call.AttemptCount, test.expectedAttemptCount)
			}
		})
	}
}

func TestSearchesAreNotHedgedBetweenEquallySlowCopies(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const delay, warmUpCount, searchCount = 100 * time.Millisecond, 100, 100
		connected := connectToSearchMock(t, func() time.Duration { return delay })
		for index := range warmUpCount + searchCount {
			call := newSearchCall()
			if <-startCall(connected, call); index >= warmUpCount && call.AttemptCount != 1 {
				t.Fatalf("search %d has attempt_count=%d, expected 1", index, call.AttemptCount)
			}
			time.Sleep(2 * delay)
		}
	})
}

func TestHedgesOfSearchesHaveABudget(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const searchCount, batchCount, maxHedgeCount = 100, 20, 1100
		var isPaused atomic.Bool
		connected := connectToSearchMock(t, func() time.Duration {
			for isPaused.Load() {
				time.Sleep(time.Millisecond)
			}
			return 0
		})
		isPaused.Store(true)
		var group sync.WaitGroup
		var hedgeCount atomic.Int64
		for range batchCount {
			for range searchCount {
				call := newSearchCall()
				done := startCall(connected, call)
				group.Go(func() {
					<-done
					hedgeCount.Add(int64(call.AttemptCount - 1))
				})
			}
			time.Sleep(40 * time.Millisecond)
		}
		isPaused.Store(false)
		if group.Wait(); hedgeCount.Load() < maxHedgeCount/2 || hedgeCount.Load() > maxHedgeCount {
			t.Errorf("hedge_count=%d, expected from %d to %d", hedgeCount.Load(), maxHedgeCount/2, maxHedgeCount)
		}
	})
}

func TestRefusedSearchGoesToTheOtherCopyAtOnce(t *testing.T) {
	const retryAfter = 50 * time.Millisecond
	// After the second refusal both copies are overloaded.
	for refusalCount, isDelayed := range map[int32]bool{1: false, 2: true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			var attemptCount atomic.Int32
			var nodes []uint32
			connected := connectToMock(t, &mockNode{
				aliases: []*sunreachv1.NodeRoute{{NodeId: 2, GrpcAddress: "localhost:2"}},
				answerRead: func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
					if attemptCount.Add(1) <= refusalCount {
						return &sunreachv1.ReadResponse{Error: &sunreachv1.Error{Code: "overloaded", RetryAfterMs: uint32(retryAfter.Milliseconds())}}
					}
					return &sunreachv1.ReadResponse{}
				},
				configure: func(options *client.Options) {
					options.OnAttempt = func(_ *client.Call, attempt client.Attempt) { nodes = append(nodes, attempt.Node) }
				},
			})
			time.Sleep(time.Second)
			call, startedAt := newSearchCall(), time.Now()
			<-startCall(connected, call)
			if duration := time.Since(startedAt); call.ReadResponse.GetError() != nil || len(nodes) != int(refusalCount)+1 || nodes[0] == nodes[1] || (duration >= retryAfter) != isDelayed {
				t.Errorf("refusal_count=%d: response={%v} from nodes %v after %v, expected a page with is_delayed=%t", refusalCount, call.ReadResponse, nodes, duration, isDelayed)
			}
		})
	}
}
