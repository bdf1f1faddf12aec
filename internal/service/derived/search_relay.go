package derived

import (
	"bytes"
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// relayedSuffix sets the field in an encoded response, because concatenated messages merge.
var relayedSuffix, _ = (&sunreachv1.ReadResponse{Relayed: true}).MarshalVT()

// encodedOverloadRefusal is the response of a peer that has no free processor for a search.
var encodedOverloadRefusal = grpccodec.AppendMessage(nil, buildFailure(errSearchesOverloaded))

// startRelays sends the relayed searches, a stage in each message.
func (b *searchBatch) startRelays(ctx context.Context) {
	if len(b.relayed) == 0 {
		return
	}
	current := b.role.Load()
	for peer, calls := range b.relayed {
		if b.policy != relayToBetterPeer || current.world != nil && !routing.HasIndexPartitions(current.world) {
			b.fallBack(ctx, calls)
			continue
		}
		if peer != nil {
			b.startRelay(current, peer, calls, func(stage []*rpc.Call) { b.relayToPeer(ctx, current, peer, stage) })
		} else {
			b.relayToIndexNodes(ctx, current, calls, relayRoute{firstIndex: current.selectFirstPeer()})
		}
	}
	clear(b.relayed)
}

// startRelay runs relay on a goroutine for each message to peer. It and the functions below read only the fields of b that stay constant.
func (b *searchBatch) startRelay(current *role, peer *relayPeer, calls []*rpc.Call, relay func(stage []*rpc.Call)) {
	if !streamsSearches(current.world) {
		var waiting []*rpc.Call
		calls, waiting = b.separateWaitingSearches(peer, calls)
		for stage := range slices.Chunk(waiting, 1) {
			b.relays.Go(func() { relay(stage) })
		}
	}
	for stage := range splitStages(calls) {
		b.relays.Go(func() { relay(stage) })
	}
}

// relayToPeer passes calls to a peer that is ahead. The local index answers those that the peer does not.
func (b *searchBatch) relayToPeer(ctx context.Context, current *role, peer *relayPeer, calls []*rpc.Call) {
	answerLocally := func(declined []*rpc.Call) {
		b.answerSearches(ctx, declined, b.receiver, b.findServingCopy(), ignorePeers, b.startedAt)
	}
	message := b.newSearchMessage(current, calls, ignorePeers, func(_ *relayPeer, declined []*rpc.Call) { b.relays.Go(func() { answerLocally(declined) }) })
	message.hasLocalIndex = true
	limited, cancel := current.limitPeerCall(ctx, peer, maxTokenWait+relayHedgeDelay)
	defer cancel()
	message.send(limited, peer)
	if remaining := message.takeRemainingCalls(); len(remaining) > 0 {
		answerLocally(remaining)
	}
}

// relayRoute is how far searches have come on their way through the index nodes.
type relayRoute struct {
	// firstIndex is that of the peer to ask first.
	firstIndex int
	// declineCount peers have declined the searches. Once all have, any index may answer them, however incomplete.
	declineCount int
}

// relayToIndexNodes makes the choices of answerQuery for all of calls at once. It does not block.
func (b *searchBatch) relayToIndexNodes(ctx context.Context, current *role, calls []*rpc.Call, route relayRoute) {
	isLastResort := route.declineCount >= len(current.peers)
	switch {
	case isLastResort && b.hasIndex():
		b.relays.Go(func() { b.answerSearches(ctx, calls, b.receiver, &b.indexCopy, ignorePeers, time.Now()) })
		return
	case len(current.peers) == 0:
		b.refuseSearches(calls, errNoPeerAnswered)
		return
	}
	policy, handleDeclined := ignorePeers, func(_ *relayPeer, declined []*rpc.Call) { b.fallBack(ctx, declined) }
	if !isLastResort {
		policy, handleDeclined = refuseForBetterPeer, func(peer *relayPeer, declined []*rpc.Call) {
			b.relayToIndexNodes(ctx, current, declined, relayRoute{current.findRunningPeer(slices.Index(current.peers, peer) + 1), route.declineCount + 1})
		}
	}
	b.startRelay(current, current.peers[route.firstIndex], calls, func(stage []*rpc.Call) {
		message := b.newSearchMessage(current, stage, policy, handleDeclined)
		current.callPeers(ctx, route.firstIndex, message.send)
		switch remaining := message.takeRemainingCalls(); {
		case len(remaining) == 0:
		case isLastResort:
			b.refuseSearches(remaining, errNoPeerAnswered)
		default:
			b.relayToIndexNodes(ctx, current, remaining, relayRoute{current.selectFirstPeer(), len(current.peers)})
		}
	})
}

// searchMessage is a stage of searches that one or more peers get. The first response to each search completes it.
type searchMessage struct {
	batch      *searchBatch
	request    grpccodec.Frame
	policy     peerPolicy
	isStreamed bool
	// hasLocalIndex makes a refusal of an overloaded peer count as declining.
	hasLocalIndex bool
	// handleDeclined takes the calls that a peer will not answer. It must not block.
	handleDeclined func(*relayPeer, []*rpc.Call)

	mutex sync.Mutex
	// calls are in the order of request. All but remainingCount are nil.
	calls          []*rpc.Call
	remainingCount int
	// askedPeers have a running call, in the order of their starts. Only the first can decline a search: a hedge must not take one from a peer that will answer it.
	askedPeers []*relayPeer
}

// newSearchMessage takes over the slice. policy is that of the peer.
func (b *searchBatch) newSearchMessage(current *role, calls []*rpc.Call, policy peerPolicy, handleDeclined func(*relayPeer, []*rpc.Call)) *searchMessage {
	m := &searchMessage{batch: b, policy: policy, isStreamed: streamsSearches(current.world), handleDeclined: handleDeclined, calls: calls, remainingCount: len(calls)}
	for _, call := range calls {
		m.request.Data = grpccodec.AppendMessage(binary.AppendUvarint(m.request.Data, uint64(call.Query.SizeVT())), call.Query)
	}
	return m
}

var framePool = sync.Pool{New: func() any { return &grpccodec.Frame{} }}

// send reports whether every search has a response, or was declined, by the end of the call to peer. Calls to it may overlap, and outlast takeRemainingCalls.
func (m *searchMessage) send(ctx context.Context, peer *relayPeer) (isComplete bool) {
	m.setAsked(peer, true)
	defer m.setAsked(peer, false)
	if !m.isStreamed {
		return m.sendUnary(ctx, peer)
	}
	stream, err := peer.connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, getMethodPath(searchStreamMethods[m.policy]))
	if err != nil || stream.SendMsg(&m.request) != nil {
		return false
	}
	frame := framePool.Get().(*grpccodec.Frame)
	defer framePool.Put(frame)
	// Reading up to the stream's end, which follows the last response, saves its cancellation.
	for err = stream.RecvMsg(frame); err == nil; err = stream.RecvMsg(frame) {
		peer.recordAnswer()
		decoder := wire.NewDecoder(frame.Data)
		usedTime := time.Duration(decoder.ReadUvarint()) * time.Microsecond
		isComplete = m.completeSearches(peer, usedTime, func(yield func(uint64, []byte) bool) {
			for decoder.Len() > 0 {
				if index, response := decoder.ReadUvarint(), decoder.ReadBytes(); decoder.Err() != nil || !yield(index, response) {
					return
				}
			}
		})
	}
	return isComplete
}

func (m *searchMessage) setAsked(peer *relayPeer, isAsked bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.askedPeers = slices.DeleteFunc(m.askedPeers, func(other *relayPeer) bool { return other == peer }); isAsked {
		m.askedPeers = append(m.askedPeers, peer)
	}
}

// completeSearches takes a peer's responses, each with the index of its search, which have computed for usedTime. It reports whether no search remains.
func (m *searchMessage) completeSearches(peer *relayPeer, usedTime time.Duration, responses iter.Seq2[uint64, []byte]) (isComplete bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.remainingCount == 0 {
		return true // The batch may have been reused.
	}
	answered := make([]*rpc.Call, 0, m.remainingCount)
	var declined []*rpc.Call
	for index, response := range responses {
		if index >= uint64(len(m.calls)) || m.calls[index] == nil {
			continue
		}
		if m.hasLocalIndex && bytes.Equal(response, encodedOverloadRefusal) {
			peer.refusedAt.Store(new(time.Now()))
			response = nil
		}
		if call := m.calls[index]; m.batch.storeRelayedResponse(call, response) {
			answered = append(answered, call)
		} else if peer == m.askedPeers[0] {
			declined = append(declined, call)
		} else {
			continue
		}
		m.calls[index] = nil
		m.remainingCount--
	}
	if len(declined) > 0 {
		m.handleDeclined(peer, declined)
	}
	if len(answered) > 0 {
		m.batch.queryCount.Add(uint64(len(answered)))
		m.batch.receiver.CompleteBatch(answered, usedTime)
	}
	return m.remainingCount == 0
}

// takeRemainingCalls returns those without a response. Later responses are ignored.
func (m *searchMessage) takeRemainingCalls() []*rpc.Call {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.remainingCount = 0
	return slices.DeleteFunc(m.calls, func(call *rpc.Call) bool { return call == nil })
}

// storeRelayedResponse fails if encoded is empty or malformed.
func (s *Service) storeRelayedResponse(call *rpc.Call, encoded []byte) bool {
	if len(encoded) > 0 && call.EncodedResponse != nil && s.backend.GetUnreachableRegions() == 0 {
		call.EncodedResponse = append(append(call.EncodedResponse, encoded...), relayedSuffix...)
		return true
	}
	decoded := &sunreachv1.ReadResponse{Relayed: true}
	if len(encoded) == 0 || decoded.UnmarshalVT(encoded) != nil {
		return false
	}
	s.addUnreachableRegions(decoded, s.findRequirement(call.Query).regions)
	call.Response = decoded
	return true
}
