package rpc

import (
	"iter"
	"unsafe"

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

// callUse says which memory of a call a loop uses, besides the Call itself.
type callUse uint8

const (
	usesRequest callUse = 1 << iota
	writesRequest
	readsResponse
	writesResponse
)

// IterateCalls is slices.All, and loads the next calls into the processor's cache, with their commands and queries
// if usesRequests. A call passes through several threads, each of which would otherwise wait for its cache lines one by one.
func IterateCalls(calls []*Call, usesRequests bool) iter.Seq2[int, *Call] {
	var uses callUse
	if usesRequests {
		uses = usesRequest
	}
	return func(yield func(int, *Call) bool) { visitCalls(calls, uses, yield) }
}

// IterateClearedCalls is IterateCalls for a loop that decodes a request into each call.
func IterateClearedCalls(calls []*Call) iter.Seq2[int, *Call] {
	return func(yield func(int, *Call) bool) { visitCalls(calls, writesRequest, yield) }
}

// IterateAnsweredCalls is IterateCalls for a loop that copies each EncodedResponse.
func IterateAnsweredCalls(calls []*Call) iter.Seq2[int, *Call] {
	return func(yield func(int, *Call) bool) { visitCalls(calls, readsResponse, yield) }
}

// PrefetchReads loads calls with their queries, and the buffers for their responses.
func PrefetchReads(calls []*Call) {
	visitCalls(calls, usesRequest|writesResponse, func(int, *Call) bool { return true })
}

func visitCalls(calls []*Call, uses callUse, yield func(int, *Call) bool) {
	for index, call := range calls {
		if index%callPrefetchCount == 0 && index+1 < len(calls) {
			prefetchCalls(calls[index:min(index+callPrefetchCount, len(calls))], uses)
		}
		if !yield(index, call) {
			return
		}
	}
}

func prefetchCalls(calls []*Call, uses callUse) {
	for _, call := range calls {
		prefetch.LoadPrefixForWrite(call, unsafe.Sizeof(*call))
	}
	if uses == 0 {
		return
	}
	for _, call := range calls {
		switch command := call.Command[:min(cap(call.Command), typicalCommandSizeBytes)]; {
		case uses&writesRequest != 0 && call.Query != nil:
			prefetch.LoadPrefixForWrite(call.Query, typicalQuerySizeBytes)
		case uses&writesRequest != 0:
			prefetch.LoadSliceForWrite(command)
			prefetch.LoadSliceForWrite(call.IdempotencyKey[:cap(call.IdempotencyKey)])
		case uses&usesRequest != 0 && call.Query != nil:
			prefetch.LoadPrefix(call.Query, typicalQuerySizeBytes)
		case uses&usesRequest != 0:
			prefetch.LoadSlice(command)
		}
		if response := call.EncodedResponse; uses&readsResponse != 0 {
			prefetch.LoadSlice(response[:min(len(response), responsePrefixSizeBytes)])
		} else if uses&writesResponse != 0 {
			prefetch.LoadSliceForWrite(response[:min(cap(response), responsePrefixSizeBytes)])
		}
	}
}
