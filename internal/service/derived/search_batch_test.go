package derived

import (
	"context"
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/service/synchronous"
)

type searchOutcome struct {
	response      *sunreachv1.ReadResponse
	duration      time.Duration
	hasFallenBack bool
}

// searchRecorder has the outcome of each call at the index of its tag.
type searchRecorder struct {
	t         *testing.T
	node      *Service
	startedAt time.Time
	outcomes  []searchOutcome
	group     sync.WaitGroup
}

func (r *searchRecorder) CompleteBatch(calls []*rpc.Call, _ time.Duration) {
	for _, call := range calls {
		response := &sunreachv1.ReadResponse{}
		if err := response.UnmarshalVT(call.EncodedResponse); err != nil || r.outcomes[call.Tag].response != nil {
			r.t.Errorf("search %d has a second response, or err=%v", call.Tag, err)
		}
		r.outcomes[call.Tag] = searchOutcome{response: response, duration: time.Since(r.startedAt)}
	}
}

func (r *searchRecorder) FallBack(ctx context.Context, call *rpc.Call) {
	r.group.Go(func() {
		response := r.node.SearchListings(ctx, call.Query.GetSearchListings())
		r.outcomes[call.Tag] = searchOutcome{response, time.Since(r.startedAt), true}
	})
}

// answerSearches executes requests as the server does those of one message.
func answerSearches(t *testing.T, node *Service, requests ...*sunreachv1.SearchListingsRequest) []searchOutcome {
	recorder, calls := &searchRecorder{t: t, node: node, startedAt: time.Now(), outcomes: make([]searchOutcome, len(requests))}, make([]*rpc.Call, len(requests))
	for index, request := range requests {
		query := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: request}}
		calls[index] = &rpc.Call{Tag: uint64(index), Query: query, EncodedResponse: []byte{}}
	}
	node.AnswerSearches(t.Context(), calls, recorder)
	recorder.group.Wait()
	return recorder.outcomes
}

func TestEachSearchOfABatchWaitsOnlyForItsOwnToken(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		// The feeds advance in 15 ms, and every 25 ms from then on.
		node := startLaggingNodes(t, regionLags{}, regionLags{})[0]
		tests := []struct {
			region           uint8
			lead             time.Duration
			order            string
			expectedDuration time.Duration
			hasFallenBack    bool
		}{
			{1, 80 * time.Millisecond, "", 90 * time.Millisecond, false},
			{0, -time.Second, "", 0, false},
			{1, 0, "", 15 * time.Millisecond, false},
			{0, 0, "", 15 * time.Millisecond, false},
			{0, -time.Second, "unknown_order", 0, true},
		}
		requests := make([]*sunreachv1.SearchListingsRequest, 5*maxStageSize)
		for index := range requests {
			test := tests[index%len(tests)]
			requests[index] = &sunreachv1.SearchListingsRequest{Order: test.order, ConsistencyToken: token.Format(test.region, int64(hlc.FromTime(time.Now().Add(test.lead))))}
		}
		for index, outcome := range answerSearches(t, node, requests...) {
			test, page := tests[index%len(tests)], outcome.response.GetListingPage()
			if outcome.duration != test.expectedDuration || outcome.hasFallenBack != test.hasFallenBack || (page == nil) != (test.order != "") || len(page.GetMissingRegions()) > 0 {
				t.Fatalf("search %d has outcome=%+v, expected %+v", index, outcome, test)
			}
			required, _ := token.Parse(requests[index].GetConsistencyToken())
			if page != nil && (page.GetWatermarks()[test.region] < required[test.region] || page.GetConsistencyToken() != outcome.response.GetConsistencyToken()) {
				t.Fatalf("search %d has response={%v}, expected a watermark of at least %d", index, outcome.response, required[test.region])
			}
		}
	})
}

// blockingReceiver keeps the goroutine that completes a scan until a search that is none has completed.
type blockingReceiver struct {
	synchronous.BatchReceiver
	t         *testing.T
	completed chan struct{}
}

func (r blockingReceiver) CompleteBatch(calls []*rpc.Call, _ time.Duration) {
	if len(calls) != 1 {
		r.t.Errorf("%d searches have completed together, expected the scan and the other search alone", len(calls))
	} else if scheduler.Class(calls[0].Charge.Class) == scheduler.ClassScan {
		<-r.completed
	} else {
		close(r.completed)
	}
}

func TestSearchDoesNotWaitForAScanOfItsMessage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		// The first node relays to the second.
		for _, node := range startLaggingNodes(t, regionLags{unreachableLag}, regionLags{}) {
			var calls []*rpc.Call
			for _, class := range []scheduler.Class{scheduler.ClassScan, scheduler.ClassSearch} {
				query := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{}}}
				calls = append(calls, &rpc.Call{Query: query, Charge: rpc.Charge{Class: uint8(class)}})
			}
			node.AnswerSearches(t.Context(), calls, blockingReceiver{t: t, completed: make(chan struct{})})
		}
	})
}
