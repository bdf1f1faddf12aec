package server

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

var errNodeOverloaded = protocol.NewErrorf(command.CodeOverloaded, "the node is over capacity")

func newWriteRefusal() *sunreachv1.WriteResponse {
	return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_REFUSED, Error: errNodeOverloaded.BuildDetail()}
}

// encodedRefusals holds the response to a shed request by grpccodec.Kind.
var encodedRefusals = [...][]byte{
	grpccodec.KindWrite: grpccodec.AppendMessage(nil, newWriteRefusal()),
	grpccodec.KindRead:  grpccodec.AppendMessage(nil, &sunreachv1.ReadResponse{Error: errNodeOverloaded.BuildDetail()}),
}

// refusedIDs holds the IDs of shed requests by grpccodec.Kind. They have no rpc.Call.
type refusedIDs [len(encodedRefusals)][]uint64

func (r *refusedIDs) Len() int { return len(r[grpccodec.KindWrite]) + len(r[grpccodec.KindRead]) }

func (r *refusedIDs) reset() {
	for kind := range r {
		r[kind] = r[kind][:0]
	}
}

func (s *Server) admitUnlessBusy(count int) (isAdmitted bool) {
	return s.shedder.admitUnlessBusy(count, time.Since(s.startedAt), s.config.Backend.GetQueueDelay())
}

// shedLoad moves the requests that the node has no capacity for from batch to refused.
func (s *Server) shedLoad(batch *grpccodec.Batch, refused *refusedIDs) {
	if !s.admitUnlessBusy(batch.Len()) {
		s.shedder.filterBatch(batch, refused)
	}
}

// admitUnary is shedLoad for a single request. The caller finishes an admitted one.
func (s *Server) admitUnary(kind grpccodec.Kind, request grpccodec.Message) (isAdmitted bool) {
	if s.admitUnlessBusy(1) {
		return true
	}
	var batch grpccodec.Batch
	batch.IDs[kind], batch.Elements[kind] = []uint64{0}, [][]byte{grpccodec.AppendMessage(nil, request)}
	s.shedder.filterBatch(&batch, new(refusedIDs))
	return batch.Len() > 0
}

// GetShedCount returns the number of requests that were refused before decoding.
func (s *Server) GetShedCount() uint64 { return s.shedder.refusedCount.Load() }

// finishCalls tells the shedder that the admitted calls have a result.
func (s *Server) finishCalls(calls []*rpc.Call) {
	overloadedCount := 0
	for _, call := range calls {
		if call.Result.Code == command.CodeOverloaded {
			overloadedCount++
		}
	}
	s.shedder.finishRequests(len(calls), overloadedCount)
}
