package derived

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/index/search"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// maxStageSize is the number of searches that are translated, executed and completed together, in about 0.5 ms.
	maxStageSize = 64
	// maxStageCost bounds the scheduler's charges of a stage of several searches, and so its time in a slot to about 2.5 ms.
	maxStageCost = 256
	// maxSlotTime is the time after which a stage whose charges were too low leaves its slot, and waits for another turn.
	maxSlotTime = 10 * time.Millisecond
	// maxPooledSearchCount bounds the waiting searches of a searchBatch that is reused.
	maxPooledSearchCount = 256
)

// pendingSearch is a call with its valid query.
type pendingSearch struct {
	protocol.Search
	call *rpc.Call
}

func (p *pendingSearch) getRequirement() requirement { return requirement{p.Regions, p.Token} }

// searchBatch answers the searches of one message on one goroutine. They also wait together, and are relayed
// together, so a search costs no goroutine or message of its own however far the index lags.
type searchBatch struct {
	*Service
	receiver synchronous.BatchReceiver
	policy   peerPolicy
	// view is of a copy that is nil if the node has none to answer from.
	view indexView
	// startedAt is when the searches began to wait.
	startedAt time.Time
	// ready are executed next. waiting are routed again when the index advances, and at checkAt.
	ready, waiting []pendingSearch
	checkAt        time.Time
	// executedCount is the number of elements of ready that have been answered.
	executedCount int
	// relayed has the calls for each better peer. Those of nil are not for the node's copy.
	relayed map[*relayPeer][]*rpc.Call
	relays  panics.WaitGroup
	queries []*search.Query
	// failed are executed alone, once the stage has left its slot.
	answered, failed []*rpc.Call
	// resumed has the calls of a stage of waiting.
	resumed    []*rpc.Call
	translator protocol.Translator
	encoder    pageEncoder
}

var searchBatches = sync.Pool{New: func() any { return &searchBatch{relayed: map[*relayPeer][]*rpc.Call{}} }}

func (s *Service) takeSearchBatch(receiver synchronous.BatchReceiver, policy peerPolicy) *searchBatch {
	batch := searchBatches.Get().(*searchBatch)
	batch.Service, batch.receiver, batch.policy = s, receiver, policy
	return batch
}

// release must not follow a panic, after which b may still have calls.
func (b *searchBatch) release() {
	if b.receiver, b.view.indexCopy = nil, nil; cap(b.waiting) <= maxPooledSearchCount {
		searchBatches.Put(b)
	}
}

// AnswerSearches implements server.Market. The scans among calls get a batch of their own, so that the others do not wait for them.
func (s *Service) AnswerSearches(ctx context.Context, calls []*rpc.Call, receiver synchronous.BatchReceiver) {
	source, now := s.findServingCopy(), time.Now()
	var scans []*rpc.Call
	others := slices.DeleteFunc(calls, func(call *rpc.Call) bool {
		isScan := scheduler.Class(call.Charge.Class) == scheduler.ClassScan
		if isScan {
			scans = append(scans, call)
		}
		return isScan
	})
	if len(scans) > 0 {
		var group panics.WaitGroup
		defer group.Wait()
		group.Go(func() { s.answerSearches(ctx, scans, receiver, source, relayToBetterPeer, now) })
	}
	s.answerSearches(ctx, others, receiver, source, relayToBetterPeer, now)
}

// answerSearches passes each call to receiver before it returns. source may be nil.
func (s *Service) answerSearches(ctx context.Context, calls []*rpc.Call, receiver synchronous.BatchReceiver, source *indexCopy, policy peerPolicy, startedAt time.Time) {
	b := s.takeSearchBatch(receiver, policy)
	b.view.indexCopy, b.startedAt, b.checkAt = source, startedAt, startedAt.Add(maxTokenWait)
	for stage := range splitStages(calls) {
		b.runStage(ctx, stage, func() { b.translateSearches(stage) })
	}
	for b.startRelays(ctx); len(b.waiting) > 0; b.startRelays(ctx) {
		source.mirror.WaitForAny(ctx, b.findEarliestTokens(), b.checkAt)
		waiting := b.waiting
		b.waiting, b.checkAt = b.waiting[:0], startedAt.Add(maxTokenWait)
		for stage := range slices.Chunk(waiting, maxStageSize) {
			b.resumed = b.resumed[:0]
			for index := range stage {
				b.resumed = append(b.resumed, stage[index].call)
			}
			b.runStage(ctx, b.resumed, func() {
				for index := range stage {
					b.ready = append(b.ready, stage[index])
					b.routeLastSearch()
				}
			})
		}
	}
	b.relays.Wait()
	b.release()
}

// splitStages iterates over consecutive parts of calls, each within maxStageSize and maxStageCost.
func splitStages(calls []*rpc.Call) iter.Seq[[]*rpc.Call] {
	return func(yield func([]*rpc.Call) bool) {
		for remaining := calls; len(remaining) > 0; {
			count := 0
			for cost := uint32(0); count < min(len(remaining), maxStageSize) && cost < maxStageCost; count++ {
				cost += remaining[count].Charge.Amount
			}
			if !yield(remaining[:count:count]) {
				return
			}
			remaining = remaining[count:]
		}
	}
}

// runStage calls fillReady, which routes calls, and completes the searches that are then ready.
func (b *searchBatch) runStage(ctx context.Context, calls []*rpc.Call, fillReady func()) {
	if b.view.indexCopy == nil {
		fillReady()
		return
	}
	for {
		slot := b.takeSlotOrRefuse(ctx, calls)
		if slot == nil {
			break
		}
		b.executeStage(slot, fillReady)
		elapsed := time.Since(b.view.now)
		b.fallBack(ctx, b.failed)
		b.failed = b.failed[:0]
		if len(b.answered) > 0 {
			b.queryCount.Add(uint64(len(b.answered)))
			b.receiver.CompleteBatch(b.answered, elapsed)
		}
		if b.executedCount == len(b.ready) {
			break
		}
		calls, fillReady = b.appendUnexecutedCalls(nil), func() {}
	}
	b.ready, b.executedCount = b.ready[:0], 0
}

func (b *searchBatch) appendUnexecutedCalls(calls []*rpc.Call) []*rpc.Call {
	for index := b.executedCount; index < len(b.ready); index++ {
		calls = append(calls, b.ready[index].call)
	}
	return calls
}

// takeSlotOrRefuse completes calls if it returns nil.
func (b *searchBatch) takeSlotOrRefuse(ctx context.Context, calls []*rpc.Call) *slotQueue {
	timeout := maxSlotWait
	if b.isRelayed() {
		timeout = maxRelayedSlotWait
	}
	if slot := b.searchSlots.takeSlot(ctx, timeout); slot != nil {
		return slot
	}
	if ctx.Err() == nil { // Nobody awaits a cancelled hedge.
		b.shedCount.Add(uint64(len(calls)))
	}
	b.refuseSearches(calls, errSearchesOverloaded)
	return nil
}

// executeStage executes elements of ready for up to maxSlotTime. It releases the caller's slot, also in a panic.
func (b *searchBatch) executeStage(slot *slotQueue, fillReady func()) {
	defer func() { b.searchSlots.releaseSlot(slot, b.view.now) }()
	b.view = b.takeCopyView(b.view.indexCopy)
	fillReady()
	b.answered = b.answered[:0]
	for b.executedCount < len(b.ready) {
		// The cost of a search with property filters cannot be estimated, so the time is checked after each.
		end := b.executedCount + 1
		for end < len(b.ready) && len(b.ready[end-1].Filters) == 0 {
			end++
		}
		if b.executedCount += b.executeReadySearches(b.ready[b.executedCount:end], b.takeResponse); b.executedCount < end {
			b.failed, b.ready = b.appendUnexecutedCalls(b.failed), b.ready[:b.executedCount]
		} else if end < len(b.ready) && time.Since(b.view.now) >= maxSlotTime {
			return
		}
	}
}

// isRelayed reports whether the searches come from another node.
func (b *searchBatch) isRelayed() bool {
	_, isRelayed := b.receiver.(*relayedSearches)
	return isRelayed
}

// fallBack executes each of calls alone. It declines those of another node, in one message.
func (b *searchBatch) fallBack(ctx context.Context, calls []*rpc.Call) {
	if len(calls) > 0 && b.isRelayed() {
		b.receiver.CompleteBatch(calls, 0)
		return
	}
	for _, call := range calls {
		b.receiver.FallBack(ctx, call)
	}
}

func (b *searchBatch) refuseSearches(calls []*rpc.Call, failure *protocol.Error) {
	for _, call := range calls {
		if response := buildFailure(failure); call.EncodedResponse != nil {
			call.EncodedResponse = grpccodec.AppendMessage(call.EncodedResponse, response)
		} else {
			call.Response = response
		}
	}
	b.receiver.CompleteBatch(calls, 0)
}

func (b *searchBatch) translateSearches(calls []*rpc.Call) {
	translator, source := &b.translator, b.view.indexCopy
	translator.Layout, translator.UnstartedRegions, translator.Catalog = b.view.layout, b.getUnstartedRegions(), b.getCatalog()
	for _, call := range calls {
		request := call.Query.GetSearchListings()
		if source == nil || source.partition.Count > 0 && (len(request.GetAssets()) == 0 || request.GetName() != "" || len(request.GetFilters()) > 0) {
			b.relayed[nil] = append(b.relayed[nil], call)
			continue
		}
		b.ready = append(b.ready, pendingSearch{call: call})
		// A search by name or by properties may have to wait for the indexes of a new catalog.
		switch added := &b.ready[len(b.ready)-1]; {
		case (request.GetName() != "" || len(request.GetFilters()) > 0) && translator.Catalog != b.preparedCatalog.Load() ||
			b.checkVersion(call.Query) != nil || translator.FillSearch(&added.Search, request) != nil:
			b.failed = append(b.failed, call)
		case !source.hasAssets(&added.Query):
			b.relayed[nil] = append(b.relayed[nil], call)
		default:
			b.routeLastSearch()
			continue
		}
		b.ready = b.ready[:len(b.ready)-1]
	}
}

// routeLastSearch removes the last element of ready, unless the index is to answer it now.
func (b *searchBatch) routeLastSearch() {
	last := &b.ready[len(b.ready)-1]
	switch peer, checkAt := b.routeQuery(&b.view, new(last.getRequirement()), b.policy, b.startedAt); {
	case peer != nil:
		b.relayed[peer] = append(b.relayed[peer], last.call)
	case checkAt.IsZero():
		return
	default:
		if b.waiting = append(b.waiting, *last); checkAt.Before(b.checkAt) {
			b.checkAt = checkAt
		}
	}
	b.ready = b.ready[:len(b.ready)-1]
}

// findEarliestTokens returns, for each region, the least timestamp that a waiting search lacks, or zero.
func (b *searchBatch) findEarliestTokens() *[topology.MaxRegionCount]hlc.Timestamp {
	var earliest [topology.MaxRegionCount]hlc.Timestamp
	for index := range b.waiting {
		b.view.lowerAwaitedTimestamps(&earliest, new(b.waiting[index].getRequirement()))
	}
	return &earliest
}

// takeResponse stores the encoder's page in call.
func (b *searchBatch) takeResponse(call *rpc.Call) {
	if b.answered = append(b.answered, call); call.EncodedResponse != nil {
		call.EncodedResponse = b.encoder.appendResponse(call.EncodedResponse)
	} else {
		call.Response = b.encoder.buildResponse()
	}
}

// executeReadySearches calls takePage while the encoder has the page of an element of ready. It is search.Index.Search for those.
func (b *searchBatch) executeReadySearches(ready []pendingSearch, takePage func(*rpc.Call)) (answeredCount int) {
	b.queries = b.queries[:0]
	for index := range ready {
		query := &ready[index]
		if missing := b.view.listMissingRegions(new(query.getRequirement())); missing != 0 {
			query.ExcludedShards = b.view.listLaggingShards(missing, &query.Token)
		}
		b.queries = append(b.queries, &query.Query)
	}
	assets, fields := b.backend.GetCatalog(), &b.encoder.fields
	fields.Watermarks = b.view.watermarks[:len(b.view.layout)]
	return b.view.index.Search(b.queries, func(index int, page search.Page) {
		query := &ready[index]
		seen := query.getRequirement()
		fields.MissingRegions = b.addRegionNames(nil, b.view.listMissingRegions(&seen)|(page.UnknownAssetRegions|page.NewerCatalogRegions)&query.Regions)
		fields.StaleRegions = b.addRegionNames(nil, b.view.staleRegions&query.Regions)
		b.view.observeChanges(&seen)
		b.encoder.setTokens(query.AppendPageToken(b.encoder.pageToken[:0], page.Next), &seen.token)
		b.encoder.setResults(page.Results, &b.view, assets)
		takePage(query.call)
	})
}

// readListings answers a search from the whole local index as it is. The page's listings are
// already encoded: they appear when the page is marshaled.
func (s *Service) readListings(ctx context.Context, request *sunreachv1.SearchListingsRequest) (response *sunreachv1.ReadResponse) {
	translator := s.newTranslator()
	query, failure := translator.TranslateSearch(request)
	if failure != nil {
		return s.buildValidationFailure(failure, translator.Layout)
	}
	b := s.takeSearchBatch(nil, ignorePeers)
	slot := s.searchSlots.takeSlot(ctx, maxSlotWait)
	if slot == nil {
		if b.release(); ctx.Err() == nil {
			s.shedCount.Add(1)
		}
		return buildFailure(errSearchesOverloaded)
	}
	defer s.searchSlots.releaseSlot(slot, time.Now())
	b.view, b.ready = s.takeIndexView(), append(b.ready, pendingSearch{Search: *query})
	if b.executeReadySearches(b.ready, func(*rpc.Call) { response = b.encoder.buildResponse() }) == 0 {
		response = buildFailure(errNoLongerIndexNode)
	}
	b.ready = b.ready[:0]
	b.release()
	return response
}
