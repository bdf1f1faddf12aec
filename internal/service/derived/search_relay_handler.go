package derived

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// relayedSearches are those of a peer's message. It leaves a search without a response if that needs more than the index.
type relayedSearches struct {
	// calls have their indexes as tags. The slice keeps the buffers of its spare elements.
	calls []*rpc.Call
	// stream is nil in a unary call.
	stream grpc.ServerStream

	mutex sync.Mutex
	frame grpccodec.Frame
}

var relayedSearchPool = sync.Pool{New: func() any { return &relayedSearches{} }}

var _ synchronous.BatchReceiver = (*relayedSearches)(nil)

// CompleteBatch sends the responses at once, so that they wait for no other search of the message.
func (r *relayedSearches) CompleteBatch(calls []*rpc.Call, elapsed time.Duration) {
	if r.stream == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.frame.Data = binary.AppendUvarint(r.frame.Data[:0], uint64(elapsed.Microseconds()))
	for _, call := range calls {
		r.frame.Data = wire.AppendBytes(binary.AppendUvarint(r.frame.Data, call.Tag), call.EncodedResponse)
	}
	_ = r.stream.SendMsg(&r.frame) // A failure cancels the context of the searches.
}

func (r *relayedSearches) FallBack(_ context.Context, call *rpc.Call) {
	r.CompleteBatch([]*rpc.Call{call}, 0)
}

// decodeCalls replaces calls with those of frame.
func (r *relayedSearches) decodeCalls() error {
	r.calls = r.calls[:0]
	for decoder := wire.NewDecoder(r.frame.Data); decoder.Len() > 0; {
		last := len(r.calls)
		if r.calls = slices.Grow(r.calls, 1)[:last+1]; r.calls[last] == nil {
			r.calls[last] = &rpc.Call{Tag: uint64(last), EncodedResponse: []byte{}}
		}
		call := r.calls[last]
		call.Query, call.EncodedResponse = &sunreachv1.ReadRequest{}, call.EncodedResponse[:0]
		if err := call.Query.UnmarshalVT(decoder.ReadBytes()); err != nil {
			return err
		}
	}
	return nil
}

// answerRelayedSearches answers the message that decode returns.
func (s *Service) answerRelayedSearches(ctx context.Context, r *relayedSearches, decode func(any) error, policy peerPolicy) error {
	if err := decode(&r.frame); err != nil {
		return err
	}
	if s.backend.GetCatalog() == nil || !s.hasIndex() || policy == refuseForBetterPeer && !s.isIndexComplete() {
		return errNoIndex
	}
	if err := r.decodeCalls(); err != nil {
		return err
	}
	s.answerSearches(ctx, r.calls, r, &s.indexCopy, policy, time.Now())
	return nil
}

// describeSearchStream returns the method of searchStreamMethods for policy.
func (s *Service) describeSearchStream(policy peerPolicy) grpc.StreamDesc {
	return grpc.StreamDesc{StreamName: searchStreamMethods[policy], ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
		return panics.CatchError(func() error {
			r := relayedSearchPool.Get().(*relayedSearches)
			r.stream = stream
			err := s.answerRelayedSearches(stream.Context(), r, stream.RecvMsg, policy)
			r.stream = nil
			relayedSearchPool.Put(r)
			return err
		})
	}}
}
