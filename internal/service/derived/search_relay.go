package derived

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// relayedSuffix sets the field in an encoded response, because concatenated messages merge.
var relayedSuffix, _ = (&sunreachv1.ReadResponse{Relayed: true}).MarshalVT()

// startRelays sends the relayed searches, a stage in each message.
func (b *searchBatch) startRelays(ctx context.Context) {
	if len(b.relayed) == 0 {
		return
	}
	for peer, calls := range b.relayed {
		for stage := range splitStages(calls) {
			if b.policy == relayToBetterPeer {
				b.relays.Go(func() { b.relaySearches(ctx, peer, stage) })
				continue
			}
			b.fallBack(ctx, stage)
		}
	}
	clear(b.relayed)
}

// relaySearches passes calls to a peer that is ahead, or to any index node if that is nil. It makes the choices of
// answerQuery for all of them at once. It reads only the fields of b that stay constant.
func (b *searchBatch) relaySearches(ctx context.Context, peer *relayPeer, calls []*rpc.Call) {
	current := b.role.Load()
	if current.world != nil && !routing.HasIndexPartitions(current.world) {
		b.fallBack(ctx, calls)
		return
	}
	if peer != nil {
		limited, cancel := context.WithTimeout(ctx, maxTokenWait+relayHedgeDelay)
		defer cancel()
		if calls = b.completeRelayedSearches(calls, invokePeer[grpccodec.Frame](limited, peer, methodSearchPartial, encodeSearches(calls))); len(calls) > 0 {
			b.answerSearches(ctx, calls, b.receiver, b.findServingCopy(), ignorePeers, b.startedAt)
		}
		return
	}
	for range current.peers {
		response := invokePeers[grpccodec.Frame](ctx, current, methodSearchComplete, encodeSearches(calls))
		if calls = b.completeRelayedSearches(calls, response); len(calls) == 0 {
			return
		} else if response == nil {
			break
		}
		current.preferNextPeer() // This one may know a better peer for the remaining tokens.
	}
	if b.hasIndex() {
		b.answerSearches(ctx, calls, b.receiver, &b.indexCopy, ignorePeers, time.Now())
	} else if response := invokePeers[grpccodec.Frame](ctx, current, methodSearchPartial, encodeSearches(calls)); response != nil {
		b.fallBack(ctx, b.completeRelayedSearches(calls, response))
	} else {
		b.refuseSearches(calls, errNoPeerAnswered)
	}
}

func encodeSearches(calls []*rpc.Call) *grpccodec.Frame {
	request := &grpccodec.Frame{}
	for _, call := range calls {
		request.Data = grpccodec.AppendMessage(binary.AppendUvarint(request.Data, uint64(call.Query.SizeVT())), call.Query)
	}
	return request
}

// completeRelayedSearches takes a peer's response, which may be nil. It returns the calls that it has no answer for.
func (b *searchBatch) completeRelayedSearches(calls []*rpc.Call, response *grpccodec.Frame) (remaining []*rpc.Call) {
	if response == nil {
		return calls
	}
	decoder, answered, isAnyUnreachable := wire.NewDecoder(response.Data), calls[:0], b.backend.GetUnreachableRegions() != 0
	for _, call := range calls {
		encoded := decoder.ReadBytes()
		if len(encoded) > 0 && call.EncodedResponse != nil && !isAnyUnreachable {
			call.EncodedResponse, answered = append(append(call.EncodedResponse, encoded...), relayedSuffix...), append(answered, call)
			continue
		}
		decoded := &sunreachv1.ReadResponse{Relayed: true}
		if len(encoded) == 0 || decoded.UnmarshalVT(encoded) != nil {
			remaining = append(remaining, call)
			continue
		}
		b.addUnreachableRegions(decoded, b.findRequirement(call.Query).regions)
		call.Response, answered = decoded, append(answered, call)
	}
	if len(answered) > 0 {
		b.queryCount.Add(uint64(len(answered)))
		var usedTime time.Duration
		if decoder.Len() > 0 {
			usedTime = time.Duration(decoder.ReadUvarint()) * time.Microsecond
		}
		b.receiver.CompleteBatch(answered, usedTime)
	}
	return remaining
}

// relayedSearches are those of a peer's message. It leaves a search without a response if that needs more than the index.
type relayedSearches struct {
	frame grpccodec.Frame
	// calls keeps the buffers of its spare elements.
	calls         []*rpc.Call
	hasFallenBack atomic.Bool
	// usedTime is the time.Duration for which the searches have had a slot.
	usedTime atomic.Int64
}

var relayedSearchPool = sync.Pool{New: func() any { return &relayedSearches{} }}

var _ synchronous.BatchReceiver = (*relayedSearches)(nil)

func (r *relayedSearches) CompleteBatch(_ []*rpc.Call, elapsed time.Duration) {
	r.usedTime.Add(int64(elapsed))
}

func (r *relayedSearches) FallBack(context.Context, *rpc.Call) { r.hasFallenBack.Store(true) }

// decodeCalls replaces calls with those of frame.
func (r *relayedSearches) decodeCalls() error {
	r.calls = r.calls[:0]
	r.hasFallenBack.Store(false)
	r.usedTime.Store(0)
	for decoder := wire.NewDecoder(r.frame.Data); decoder.Len() > 0; {
		last := len(r.calls)
		if r.calls = slices.Grow(r.calls, 1)[:last+1]; r.calls[last] == nil {
			r.calls[last] = &rpc.Call{EncodedResponse: []byte{}}
		}
		call := r.calls[last]
		call.Query, call.EncodedResponse = &sunreachv1.ReadRequest{}, call.EncodedResponse[:0]
		if err := call.Query.UnmarshalVT(decoder.ReadBytes()); err != nil {
			return err
		}
	}
	return nil
}

// newSearchHandler returns that of methodSearchComplete or methodSearchPartial.
func (s *Service) newSearchHandler(policy peerPolicy) grpc.MethodHandler {
	return func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		r := relayedSearchPool.Get().(*relayedSearches)
		defer relayedSearchPool.Put(r)
		if err := decode(&r.frame); err != nil {
			return nil, err
		}
		if s.backend.GetCatalog() == nil || !s.hasIndex() || policy == refuseForBetterPeer && !s.isIndexComplete() {
			return nil, errNoIndex
		}
		if err := r.decodeCalls(); err != nil {
			return nil, err
		}
		s.answerSearches(ctx, r.calls, r, &s.indexCopy, policy, time.Now())
		if r.hasFallenBack.Load() && policy == refuseForBetterPeer && s.hasBetterPeer() {
			return nil, errNoIndex
		}
		r.frame.Data = r.frame.Data[:0]
		for _, call := range r.calls {
			r.frame.Data = wire.AppendBytes(r.frame.Data, call.EncodedResponse)
		}
		if reportsSearchTime(s.role.Load().world) {
			r.frame.Data = binary.AppendUvarint(r.frame.Data, uint64(time.Duration(r.usedTime.Load()).Microseconds()))
		}
		return grpccodec.Codec{}.Marshal(&r.frame) // It copies the frame to one of gRPC's reused buffers.
	}
}
