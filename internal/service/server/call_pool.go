package server

import (
	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	callSlabSize = 16
	// maxIdleCallCount and maxIdleBufferSizeBytes bound what a stream keeps after a burst.
	maxIdleCallCount       = 8192
	maxIdleBufferSizeBytes = 8 << 20
	// commandCapacityBytes holds a typical command or encoded query. A buffer above maxCommandCapacityBytes is not reused.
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

// decodeQuery decodes element into the Query of a cleared call. The strings of the most frequent query alias a buffer
// of the call. No other query's do, because its handler may keep them.
func decodeQuery(call *rpc.Call, element []byte) error {
	if classifyRequest(grpccodec.KindRead, element) == classGetPlayer {
		call.EncodedQuery = append(call.EncodedQuery[:0], element...)
		if err := call.Query.UnmarshalVTUnsafe(call.EncodedQuery); err != nil || call.Query.GetGetPlayer() != nil {
			return err
		}
		call.Query.Reset() // A later field has replaced get_player.
	}
	return call.Query.UnmarshalVT(element)
}

// clearCall prepares an answered call for callPool.put, with its class as its Tag.
func clearCall(call *rpc.Call) {
	class := classWrite
	if call.Query != nil {
		class = clearQuery(call.Query)
	}
	*call = rpc.Call{
		Receiver: call.Receiver, Tag: uint64(class), Command: clearBuffer(call.Command), Query: call.Query,
		EncodedQuery: clearBuffer(call.EncodedQuery), EncodedResponse: call.EncodedResponse[:0],
	}
}

// clearBuffer returns nil only for nil.
func clearBuffer(buffer []byte) []byte {
	if cap(buffer) > maxCommandCapacityBytes {
		return []byte{}
	}
	return buffer[:0]
}

func clearQuery(request *sunreachv1.ReadRequest) (class callClass) {
	kept := request.GetQuery()
	switch query := kept.(type) {
	case *sunreachv1.ReadRequest_GetPlayer:
		class, *query.GetPlayer = classGetPlayer, sunreachv1.GetPlayerRequest{Assets: clearNames(query.GetPlayer.GetAssets())}
	case *sunreachv1.ReadRequest_GetListing:
		class, *query.GetListing = classGetListing, sunreachv1.GetListingRequest{}
	case *sunreachv1.ReadRequest_ListPlayerListings:
		class, *query.ListPlayerListings = classListPlayerListings, sunreachv1.ListPlayerListingsRequest{}
	case *sunreachv1.ReadRequest_SearchListings:
		class, *query.SearchListings = classSearch, sunreachv1.SearchListingsRequest{Assets: clearNames(query.SearchListings.GetAssets())}
	default:
		class, kept = classOtherRead, nil
	}
	*request = sunreachv1.ReadRequest{Query: kept}
	return class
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
	callCount int
	// bufferSizeBytes is the capacity of the calls' response buffers.
	bufferSizeBytes int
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
	slab := make([]rpc.Call, callSlabSize)
	buffers := make([]byte, callSlabSize*commandCapacityBytes)
	for index := range slab {
		call, buffer := &slab[index], buffers[index*commandCapacityBytes:][:0:commandCapacityBytes]
		if call.Receiver, call.Tag = receiver, uint64(class); class == classWrite {
			call.Command = buffer
		} else {
			call.Query, call.EncodedQuery, call.EncodedResponse = new(sunreachv1.ReadRequest), buffer, []byte{}
		}
		p.put(call)
	}
}

func (p *callPool) put(call *rpc.Call) {
	if p.bufferSizeBytes+cap(call.EncodedResponse) > maxIdleBufferSizeBytes && call.Query != nil {
		call.EncodedResponse = []byte{}
	}
	p.bufferSizeBytes += cap(call.EncodedResponse)
	p.calls[call.Tag], p.callCount = append(p.calls[call.Tag], call), p.callCount+1
}

// trim drops the calls of a burst. No call may be outstanding.
func (p *callPool) trim() {
	if p.callCount > maxIdleCallCount {
		*p = callPool{}
	}
}
