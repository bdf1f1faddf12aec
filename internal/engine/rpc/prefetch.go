package rpc

import (
	"iter"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

const (
	callPrefetchCount       = 48
	typicalCommandSizeBytes = 48
	// typicalQuerySizeBytes covers a Query whose messages and strings are in one allocation.
	typicalQuerySizeBytes = 320
	// The processor's own prefetcher takes over after the first lines of a response.
	responsePrefixSizeBytes = 256
)

// IterateCalls is slices.All, and loads the next calls into the processor's cache, with their commands and queries
// if usesRequests. A call passes through several threads, each of which would otherwise wait for its cache lines one by one.
func IterateCalls(calls []*Call, usesRequests bool) iter.Seq2[int, *Call] {
	return func(yield func(int, *Call) bool) { visitCalls(calls, usesRequests, false, yield) }
}

// IterateAnsweredCalls is IterateCalls for a loop that copies each EncodedResponse.
func IterateAnsweredCalls(calls []*Call) iter.Seq2[int, *Call] {
	return func(yield func(int, *Call) bool) { visitCalls(calls, false, true, yield) }
}

// PrefetchReads loads calls with their queries, and the buffers for their responses.
func PrefetchReads(calls []*Call) {
	visitCalls(calls, true, true, func(int, *Call) bool { return true })
}

func visitCalls(calls []*Call, usesRequests, usesResponses bool, yield func(int, *Call) bool) {
	for index, call := range calls {
		if index%callPrefetchCount == 0 && index+1 < len(calls) {
			prefetchCalls(calls[index:min(index+callPrefetchCount, len(calls))], usesRequests, usesResponses)
		}
		if !yield(index, call) {
			return
		}
	}
}

func prefetchCalls(calls []*Call, usesRequests, usesResponses bool) {
	var queue prefetch.Queue
	for _, call := range calls {
		prefetch.AddValue(&queue, call)
	}
	if queue.Flush(); !usesRequests && !usesResponses {
		return
	}
	for _, call := range calls {
		if usesRequests && call.Query != nil {
			prefetch.AddPrefix(&queue, call.Query, typicalQuerySizeBytes)
		} else if usesRequests {
			prefetch.AddSlice(&queue, call.Command[:min(cap(call.Command), typicalCommandSizeBytes)])
		}
		if usesResponses {
			prefetch.AddSlice(&queue, call.EncodedResponse[:min(cap(call.EncodedResponse), responsePrefixSizeBytes)])
		}
	}
	queue.Flush()
}
