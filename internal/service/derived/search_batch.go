package derived

import (
	"context"
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/index/search"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// maxStageSize is the number of searches that are translated, executed and completed together, in about 0.5 ms.
	maxStageSize = 64
	// maxPooledSearchCount bounds the waiting searches of a searchBatch that is reused.
	maxPooledSearchCount = 256
)

// pendingSearch is a call with its valid query.
type pendingSearch struct {
	protocol.Search
	call *rpc.Call
}

func (p *pendingSearch) getRequirement() requirement { return requirement{p.Regions, p.Token} }

// searchBatch answers the searches of one message on one goroutine.
type searchBatch struct {
	*Service
	receiver synchronous.BatchReceiver
	view     indexView
	// ready are executed next. waiting have tokens that the index is about to reach.
	ready, waiting []pendingSearch
	queries        []*search.Query
	answered       []*rpc.Call
	encoder        pageEncoder
}

var searchBatches = sync.Pool{New: func() any { return &searchBatch{} }}

func (s *Service) takeSearchBatch(receiver synchronous.BatchReceiver) *searchBatch {
	batch := searchBatches.Get().(*searchBatch)
	batch.Service, batch.receiver = s, receiver
	return batch
}

func (b *searchBatch) release() {
	if b.receiver = nil; cap(b.waiting) <= maxPooledSearchCount {
		searchBatches.Put(b)
	}
}

// waitStartKey is the context key of the time.Time from which a query has waited for its token.
type waitStartKey struct{}

// AnswerSearches implements server.Market. It waits for tokens until waitForIndex would first look at the peers.
func (s *Service) AnswerSearches(ctx context.Context, calls []*rpc.Call, receiver synchronous.BatchReceiver) {
	b := s.takeSearchBatch(receiver)
	defer b.release()
	for stage := range slices.Chunk(calls, maxStageSize) {
		b.translateSearches(ctx, stage)
		b.completeReadySearches(ctx, b.view.now)
	}
	if len(b.waiting) > 0 {
		b.answerWaitingSearches(context.WithValue(ctx, waitStartKey{}, b.view.now), b.view.now.Add(peerCheckInterval))
	}
}

func (b *searchBatch) translateSearches(ctx context.Context, calls []*rpc.Call) {
	translator, isComplete := *b.newTranslator(), b.isIndexComplete()
	b.view = b.takeIndexView()
	for _, call := range calls {
		request := call.Query.GetSearchListings()
		b.ready = append(b.ready, pendingSearch{call: call})
		// A search by name may have to wait for the name index of a new catalog.
		if isComplete && (request.GetName() == "" || translator.Catalog == b.preparedCatalog.Load()) &&
			translator.FillSearch(&b.ready[len(b.ready)-1].Search, request) == nil {
			b.routeLastSearch(ctx, true)
		} else {
			b.ready = b.ready[:len(b.ready)-1]
			b.receiver.FallBack(ctx, call)
		}
	}
}

// routeLastSearch removes the last element of ready, unless the index is ready for it.
func (b *searchBatch) routeLastSearch(ctx context.Context, mayWait bool) {
	last := &b.ready[len(b.ready)-1]
	switch required := last.getRequirement(); {
	case b.isIndexReady(&b.view, &required):
		return
	case mayWait && b.isTokenImminent(&b.view, &required):
		b.waiting = append(b.waiting, *last)
	default:
		b.receiver.FallBack(ctx, last.call)
	}
	b.ready = b.ready[:len(b.ready)-1]
}

func (b *searchBatch) answerWaitingSearches(ctx context.Context, deadline time.Time) {
	for len(b.waiting) > 0 {
		b.mirror.WaitForAny(ctx, b.findEarliestTokens(), deadline)
		b.view = b.takeIndexView()
		waiting := b.waiting
		b.waiting = b.waiting[:0]
		for stage := range slices.Chunk(waiting, maxStageSize) {
			startedAt := time.Now()
			for index := range stage {
				b.ready = append(b.ready, stage[index])
				b.routeLastSearch(ctx, b.view.now.Before(deadline) && ctx.Err() == nil)
			}
			b.completeReadySearches(ctx, startedAt)
		}
	}
}

// findEarliestTokens returns, for each region, the least timestamp that a waiting search lacks, or zero.
func (b *searchBatch) findEarliestTokens() *[topology.MaxRegionCount]hlc.Timestamp {
	var earliest [topology.MaxRegionCount]hlc.Timestamp
	for index := range b.waiting {
		for region := range topology.RegionID(len(b.view.layout)) {
			required := hlc.Timestamp(b.waiting[index].Token[region])
			if b.waiting[index].Regions.Contains(region) && !b.view.statuses[region].HasReached(required) && (earliest[region] == 0 || required < earliest[region]) {
				earliest[region] = required
			}
		}
	}
	return &earliest
}

// completeReadySearches charges them the time since startedAt.
func (b *searchBatch) completeReadySearches(ctx context.Context, startedAt time.Time) {
	b.answered = b.answered[:0]
	answeredCount := b.executeReadySearches(func(index int) {
		call := b.ready[index].call
		if b.answered = append(b.answered, call); call.EncodedResponse != nil {
			call.EncodedResponse = b.encoder.appendResponse(call.EncodedResponse)
		} else {
			call.Response = b.encoder.buildResponse()
		}
	})
	for index := answeredCount; index < len(b.ready); index++ {
		b.receiver.FallBack(ctx, b.ready[index].call)
	}
	if b.ready = b.ready[:0]; answeredCount > 0 {
		b.queryCount.Add(uint64(answeredCount))
		b.receiver.CompleteBatch(b.answered, time.Since(startedAt))
	}
}

// executeReadySearches calls takePage while the encoder has the page of an element of ready. It is search.Index.Search for those.
func (b *searchBatch) executeReadySearches(takePage func(index int)) (answeredCount int) {
	b.queries = b.queries[:0]
	for index := range b.ready {
		query := &b.ready[index]
		if missing := b.view.listMissingRegions(new(query.getRequirement())); missing != 0 {
			query.ExcludedShards = b.view.listLaggingShards(missing, &query.Token)
		}
		b.queries = append(b.queries, &query.Query)
	}
	assets, fields := b.backend.GetCatalog(), &b.encoder.fields
	fields.Watermarks = b.view.watermarks[:len(b.view.layout)]
	return b.index.Search(b.queries, func(index int, page search.Page) {
		query := &b.ready[index]
		seen := query.getRequirement()
		fields.MissingRegions = b.addRegionNames(nil, b.view.listMissingRegions(&seen)|page.UnknownAssetRegions&query.Regions)
		fields.StaleRegions = b.addRegionNames(nil, b.view.staleRegions&query.Regions)
		b.observeChanges(&seen)
		text := query.AppendPageToken(b.encoder.text[:0], page.Next)
		b.encoder.setTokens(seen.token.Append(text), len(text))
		b.encoder.setResults(page.Results, &b.view, assets)
		takePage(index)
	})
}

// readListings answers a search from the local index as it is. The page's listings are
// already encoded: they appear when the page is marshaled.
func (s *Service) readListings(request *sunreachv1.SearchListingsRequest) (response *sunreachv1.ReadResponse) {
	query, failure := s.newTranslator().TranslateSearch(request)
	if failure != nil {
		return buildFailure(failure)
	}
	b := s.takeSearchBatch(nil)
	defer b.release()
	b.view, b.ready = s.takeIndexView(), append(b.ready, pendingSearch{Search: *query})
	if b.executeReadySearches(func(int) { response = b.encoder.buildResponse() }) == 0 {
		response = buildFailure(errNoLongerIndexNode)
	}
	b.ready = b.ready[:0]
	return response
}
