package derived

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// unarySearchMethods are the searchStreamMethods of format.Version4. The one response has a length-prefixed ReadResponse for each search.
var unarySearchMethods = [...]string{refuseForBetterPeer: methodSearchComplete, ignorePeers: methodSearchPartial}

// separateWaitingSearches moves to waiting the calls whose tokens peer is not known to have reached. Each of those needs a
// unary call of its own, because the response to one leaves with that to its last search.
func (s *Service) separateWaitingSearches(peer *relayPeer, calls []*rpc.Call) (ready, waiting []*rpc.Call) {
	var reached watermarks
	if report, _ := peer.getReport(time.Now()); report != nil {
		reached = report.watermarks
	}
	ready = slices.DeleteFunc(calls, func(call *rpc.Call) bool {
		required := s.findRequirement(call.Query)
		for region := range topology.RegionID(len(s.getLayout())) {
			if required.regions.Contains(region) && reached[region] < required.token[region] {
				waiting = append(waiting, call)
				return true
			}
		}
		return false
	})
	return ready, waiting
}

func (m *searchMessage) sendUnary(ctx context.Context, peer *relayPeer) (isComplete bool) {
	response := invokePeer[grpccodec.Frame](ctx, peer, unarySearchMethods[m.policy], &m.request)
	return response != nil && m.completeSearches(peer, 0, func(yield func(uint64, []byte) bool) {
		decoder := wire.NewDecoder(response.Data)
		for index := range uint64(len(m.calls)) {
			if !yield(index, decoder.ReadBytes()) {
				return
			}
		}
	})
}

// newSearchHandler returns that of the method of unarySearchMethods for policy.
func (s *Service) newSearchHandler(policy peerPolicy) grpc.MethodHandler {
	return func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		r := relayedSearchPool.Get().(*relayedSearches)
		defer relayedSearchPool.Put(r)
		if err := s.answerRelayedSearches(ctx, r, decode, policy); err != nil {
			return nil, err
		}
		isAnyDeclined := slices.ContainsFunc(r.calls, func(call *rpc.Call) bool { return len(call.EncodedResponse) == 0 })
		if isAnyDeclined && policy == refuseForBetterPeer && s.hasBetterPeer() {
			return nil, errNoIndex
		}
		r.frame.Data = r.frame.Data[:0]
		for _, call := range r.calls {
			r.frame.Data = wire.AppendBytes(r.frame.Data, call.EncodedResponse)
		}
		return grpccodec.Codec{}.Marshal(&r.frame) // It copies the frame to one of gRPC's reused buffers.
	}
}
