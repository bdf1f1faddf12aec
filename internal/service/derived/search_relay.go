package derived

import (
	"context"
	"encoding/binary"
	"slices"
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
		for stage := range slices.Chunk(calls, maxStageSize) {
			if b.policy == relayToBetterPeer {
				b.relays.Go(func() { b.relaySearches(ctx, peer, stage) })
				continue
			}
			for _, call := range stage {
				b.receiver.FallBack(ctx, call)
			}
		}
	}
	clear(b.relayed)
}

// relaySearches passes calls to a peer that is ahead, or to any index node if that is nil.
// If a peer that was ahead fails, the node's own copy answers. It reads only the fields of b that stay constant.
func (b *searchBatch) relaySearches(ctx context.Context, peer *relayPeer, calls []*rpc.Call) {
	current := b.role.Load()
	if current.world != nil && !routing.HasIndexPartitions(current.world) {
		b.completeRelayedSearches(ctx, calls, nil)
		return
	}
	request := &grpccodec.Frame{}
	for _, call := range calls {
		request.Data = grpccodec.AppendMessage(binary.AppendUvarint(request.Data, uint64(call.Query.SizeVT())), call.Query)
	}
	var response *grpccodec.Frame
	if peer == nil {
		response = invokePeers[grpccodec.Frame](ctx, current, methodSearchComplete, request)
	} else {
		limited, cancel := context.WithTimeout(ctx, maxTokenWait+relayHedgeDelay)
		defer cancel()
		if response = invokePeer[grpccodec.Frame](limited, peer, methodSearchPartial, request); response == nil {
			b.answerSearches(ctx, calls, b.receiver, b.findServingCopy(), ignorePeers, b.startedAt)
			return
		}
	}
	b.completeRelayedSearches(ctx, calls, response)
}

// completeRelayedSearches takes a peer's response, which may be nil. A call that it has no page for is executed alone, which finds the reason.
func (b *searchBatch) completeRelayedSearches(ctx context.Context, calls []*rpc.Call, response *grpccodec.Frame) {
	var decoder wire.Decoder
	if response != nil {
		decoder = wire.NewDecoder(response.Data)
	}
	answered, isAnyUnreachable := calls[:0], b.backend.GetUnreachableRegions() != 0
	for _, call := range calls {
		encoded := decoder.ReadBytes()
		if len(encoded) > 0 && call.EncodedResponse != nil && !isAnyUnreachable {
			call.EncodedResponse, answered = append(append(call.EncodedResponse, encoded...), relayedSuffix...), append(answered, call)
			continue
		}
		decoded := &sunreachv1.ReadResponse{Relayed: true}
		if len(encoded) == 0 || decoded.UnmarshalVT(encoded) != nil {
			b.receiver.FallBack(ctx, call)
			continue
		}
		b.addUnreachableRegions(decoded, b.findRequirement(call.Query).regions)
		call.Response, answered = decoded, append(answered, call)
	}
	if len(answered) > 0 {
		b.queryCount.Add(uint64(len(answered)))
		b.receiver.CompleteBatch(answered, 0)
	}
}

// relayedReceiver takes the searches that a peer has relayed. It leaves a search without a response if that needs more than the index.
type relayedReceiver struct{ hasFallenBack atomic.Bool }

var _ synchronous.BatchReceiver = (*relayedReceiver)(nil)

func (*relayedReceiver) CompleteBatch([]*rpc.Call, time.Duration) {}

func (r *relayedReceiver) FallBack(context.Context, *rpc.Call) { r.hasFallenBack.Store(true) }

// newSearchHandler returns that of methodSearchComplete or methodSearchPartial.
func (s *Service) newSearchHandler(policy peerPolicy) grpc.MethodHandler {
	return func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		frame := &grpccodec.Frame{}
		if err := decode(frame); err != nil {
			return nil, err
		}
		var calls []*rpc.Call
		for decoder := wire.NewDecoder(frame.Data); decoder.Len() > 0; {
			call := &rpc.Call{Query: &sunreachv1.ReadRequest{}, EncodedResponse: []byte{}}
			if err := call.Query.UnmarshalVT(decoder.ReadBytes()); err != nil {
				return nil, err
			}
			calls = append(calls, call)
		}
		if s.backend.GetCatalog() == nil || !s.hasIndex() || policy == refuseForBetterPeer && !s.isIndexComplete() {
			return nil, errNoIndex
		}
		receiver := &relayedReceiver{}
		s.answerSearches(ctx, calls, receiver, &s.indexCopy, policy, time.Now())
		if receiver.hasFallenBack.Load() && policy == refuseForBetterPeer && s.hasBetterPeer() {
			return nil, errNoIndex
		}
		frame.Data = frame.Data[:0]
		for _, call := range calls {
			frame.Data = wire.AppendBytes(frame.Data, call.EncodedResponse)
		}
		return frame, nil
	}
}
