package derived

import (
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/synchronous"
)

const slowSearchDuration = 100 * time.Millisecond

// slowBackend makes each call of search.Index.Search take slowSearchDuration, because a GetCatalog precedes it.
type slowBackend struct{ Backend }

func (b slowBackend) GetCatalog() *catalog.Catalog {
	time.Sleep(slowSearchDuration)
	return b.Backend.GetCatalog()
}

// turnRecorder has the number of answered searches of each turn at a slot.
type turnRecorder struct {
	synchronous.BatchReceiver
	answeredCounts []int
	refusedCount   int
}

func (r *turnRecorder) CompleteBatch(calls []*rpc.Call, _ time.Duration) {
	if calls[0].Response.GetError().GetCode() == "overloaded" {
		r.refusedCount += len(calls)
	} else {
		r.answeredCounts = append(r.answeredCounts, len(calls))
	}
}

func TestSlowSearchesLeaveTheirSlotAndAreAllAnswered(t *testing.T) {
	t.Parallel()
	const searchCount = 20
	for _, amount := range []uint32{8, 10_000} {
		virtualtime.RunTest(t, func(t *testing.T) {
			serving := startLaggingNodes(t, regionLags{})[0]
			source := serving.findServingCopy()
			node := New(serving.getLayout(), slowBackend{serving.backend}, serving.logger)
			node.role.Store(&role{isIndexNode: true})
			recorder := &turnRecorder{}
			b := node.takeSearchBatch(recorder, ignorePeers)
			b.view.indexCopy = source
			translator := serving.newTranslator()
			query, failure := translator.TranslateSearch(&sunreachv1.SearchListingsRequest{Filters: []string{"level:5"}})
			if failure != nil {
				t.Fatal(failure)
			}
			var calls []*rpc.Call
			for range searchCount {
				calls = append(calls, &rpc.Call{Charge: rpc.Charge{Amount: amount}})
			}
			b.runStage(t.Context(), calls, func() {
				for _, call := range calls {
					b.ready = append(b.ready, pendingSearch{*query, call})
				}
			})
			if expected := slices.Repeat([]int{1}, searchCount); !slices.Equal(recorder.answeredCounts, expected) || recorder.refusedCount != 0 {
				t.Errorf("amount=%d: answered_counts=%v refused_count=%d, expected %v and no refusal", amount, recorder.answeredCounts, recorder.refusedCount, expected)
			}
		})
	}
}
