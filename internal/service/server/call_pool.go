package server

import (
	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	maxCallSlabSize = 16
	// maxIdleCallCount and maxIdleBufferSizeBytes bound what a stream keeps after a burst.
	maxIdleCallCount       = 8192
	maxIdleBufferSizeBytes = 8 << 20
	// These hold a typical command and encoded query. Neither is reused above maxCommandCapacityBytes.
	queryCapacityBytes      = 64
	commandCapacityBytes    = 96
	maxCommandCapacityBytes = 1024
	// maxKeptNameCount bounds the capacity of a reused list of asset names.
	maxKeptNameCount = 16
)

// callClass says what memory a cleared call keeps. That of a write has a buffer for its command. That of a read has one
// for its response, and a Query with the emptied message of a frequent kind of query, into which decoding merges.
type callClass uint8

const (
	classWrite callClass = iota
	classGetPlayer
	classGetListing
	classListPlayerListings
	classSearch
	classOtherRead
	callClassCount
)

var (
	getPlayerField          = grpccodec.GetFieldNumber[*sunreachv1.ReadRequest]("get_player")
	getListingField         = grpccodec.GetFieldNumber[*sunreachv1.ReadRequest]("get_listing")
	listPlayerListingsField = grpccodec.GetFieldNumber[*sunreachv1.ReadRequest]("list_player_listings")
	searchListingsField     = grpccodec.GetFieldNumber[*sunreachv1.ReadRequest]("search_listings")
)

// classifyRequest takes a read's class from its first field, which would create the message that the class keeps.
func classifyRequest(kind grpccodec.Kind, element []byte) callClass {
	if kind == grpccodec.KindWrite {
		return classWrite
	}
	switch field, _, _ := protowire.ConsumeTag(element); field {
	case getPlayerField:
		return classGetPlayer
	case getListingField:
		return classGetListing
	case listPlayerListingsField:
		return classListPlayerListings
	case searchListingsField:
		return classSearch
	default:
		return classOtherRead
	}
}

// queryStorage keeps a query and its strings in the consecutive cache lines that rpc.IterateCalls loads.
type queryStorage[Wrapper, Message any] struct {
	request sunreachv1.ReadRequest
	wrapper Wrapper
	message Message
	encoded [queryCapacityBytes]byte
}

// allocateQuery gives call a new, empty Query of its class.
func allocateQuery(call *rpc.Call) {
	switch callClass(call.PoolClass) {
	case classGetPlayer:
		storage := new(queryStorage[sunreachv1.ReadRequest_GetPlayer, sunreachv1.GetPlayerRequest])
		storage.request.Query, storage.wrapper.GetPlayer = &storage.wrapper, &storage.message
		call.Query, call.EncodedQuery = &storage.request, storage.encoded[:0]
	case classGetListing:
		storage := new(queryStorage[sunreachv1.ReadRequest_GetListing, sunreachv1.GetListingRequest])
		call.Query, storage.request.Query, storage.wrapper.GetListing = &storage.request, &storage.wrapper, &storage.message
	case classListPlayerListings:
		storage := new(queryStorage[sunreachv1.ReadRequest_ListPlayerListings, sunreachv1.ListPlayerListingsRequest])
		storage.request.Query, storage.wrapper.ListPlayerListings = &storage.wrapper, &storage.message
		call.Query, call.EncodedQuery = &storage.request, storage.encoded[:0]
	case classSearch:
		storage := new(queryStorage[sunreachv1.ReadRequest_SearchListings, sunreachv1.SearchListingsRequest])
		call.Query, storage.request.Query, storage.wrapper.SearchListings = &storage.request, &storage.wrapper, &storage.message
	default:
		call.Query = new(sunreachv1.ReadRequest)
	}
}

// decodeQuery replaces the Query of a call from the pool. The strings of a query that only a shard answers
// alias a buffer of the call. No other query's do, because its handler may keep them.
func decodeQuery(call *rpc.Call, element []byte) error {
	class := callClass(call.PoolClass)
	if !clearQuery(call.Query, class) {
		allocateQuery(call)
	}
	if class == classGetPlayer || class == classListPlayerListings {
		kept := call.Query.GetQuery()
		call.EncodedQuery = append(call.EncodedQuery[:0], element...)
		if err := call.Query.UnmarshalVTUnsafe(call.EncodedQuery); err != nil || call.Query.GetQuery() == kept {
			return err
		}
		call.Query.Reset() // A later field has replaced the first.
	}
	return call.Query.UnmarshalVT(element)
}

// clearQuery reports whether request has the message of class. It runs when a call is taken, because
// the query is in the processor's cache then, and not when the call is released.
func clearQuery(request *sunreachv1.ReadRequest, class callClass) bool {
	kept, keptClass := request.GetQuery(), classOtherRead
	switch query := kept.(type) {
	case *sunreachv1.ReadRequest_GetPlayer:
		keptClass, *query.GetPlayer = classGetPlayer, sunreachv1.GetPlayerRequest{Assets: clearNames(query.GetPlayer.GetAssets())}
	case *sunreachv1.ReadRequest_GetListing:
		keptClass, *query.GetListing = classGetListing, sunreachv1.GetListingRequest{}
	case *sunreachv1.ReadRequest_ListPlayerListings:
		keptClass, *query.ListPlayerListings = classListPlayerListings, sunreachv1.ListPlayerListingsRequest{}
	case *sunreachv1.ReadRequest_SearchListings:
		keptClass, *query.SearchListings = classSearch, sunreachv1.SearchListingsRequest{Assets: clearNames(query.SearchListings.GetAssets())}
	default:
		kept = nil
	}
	*request = sunreachv1.ReadRequest{Query: kept}
	return keptClass == class
}

// clearCall prepares an answered call for callPool.put.
func clearCall(call *rpc.Call) {
	isQueryDropped := call.Query != nil && (call.IsQueryRetained || call.ReservedSizeBytes > maxCommandCapacityBytes+len(call.EncodedResponse))
	if cap(call.Command) > maxCommandCapacityBytes {
		call.Command = []byte{}
	}
	*call = rpc.Call{
		Receiver: call.Receiver, PoolClass: call.PoolClass, Command: call.Command[:0], Query: call.Query,
		EncodedQuery: call.EncodedQuery[:0], EncodedResponse: call.EncodedResponse[:0], IdempotencyKey: call.IdempotencyKey[:0],
	}
	if isQueryDropped {
		allocateQuery(call)
	}
}

func clearNames(names []string) []string {
	if cap(names) > maxKeptNameCount {
		return nil
	}
	clear(names)
	return names[:0]
}

// callPool holds a stream's cleared calls. Every call of a pool has the same Receiver.
type callPool struct {
	calls     [callClassCount][]*rpc.Call
	slabSizes [callClassCount]int
	callCount int
	// bufferSizeBytes is the capacity of the calls' response buffers.
	bufferSizeBytes int
	// dropsBuffers is set for a caller whose memory is limited, because its account does not count idle buffers.
	dropsBuffers bool
}

func (p *callPool) take(class callClass, receiver rpc.Receiver) *rpc.Call {
	if len(p.calls[class]) == 0 {
		p.allocateSlab(class, receiver)
	}
	lastIndex := len(p.calls[class]) - 1
	call := p.calls[class][lastIndex]
	p.calls[class], p.callCount = p.calls[class][:lastIndex], p.callCount-1
	return call
}

// recordUse takes the capacity of the response buffers of calls that take has returned. It is separate so that those can be prefetched first.
func (p *callPool) recordUse(bufferSizeBytes int) { p.bufferSizeBytes -= bufferSizeBytes }

func (p *callPool) allocateSlab(class callClass, receiver rpc.Receiver) {
	// The slabs grow, because a stream over HTTP has only one batch, which is often small.
	p.slabSizes[class] = min(maxCallSlabSize, max(1, 2*p.slabSizes[class]))
	slab := make([]rpc.Call, p.slabSizes[class])
	var commands []byte
	if class == classWrite {
		commands = make([]byte, len(slab)*commandCapacityBytes)
	}
	for index := range slab {
		call := &slab[index]
		if call.Receiver, call.PoolClass = receiver, uint8(class); class == classWrite {
			call.Command = commands[index*commandCapacityBytes:][:0:commandCapacityBytes]
		} else {
			call.EncodedResponse = []byte{}
			allocateQuery(call)
		}
		p.put(call)
	}
}

func (p *callPool) put(call *rpc.Call) {
	if call.Query != nil && (p.dropsBuffers || p.bufferSizeBytes+cap(call.EncodedResponse) > maxIdleBufferSizeBytes) {
		call.EncodedResponse = []byte{}
	}
	p.bufferSizeBytes += cap(call.EncodedResponse)
	p.calls[call.PoolClass], p.callCount = append(p.calls[call.PoolClass], call), p.callCount+1
}

// trim drops the calls of a burst. No call may be outstanding.
func (p *callPool) trim() {
	if p.callCount > maxIdleCallCount {
		*p = callPool{dropsBuffers: p.dropsBuffers}
	}
}
