package server

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/scheduler"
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

// shedLoad moves the requests for which flow's queues are full from batch to refused, before they are decoded
// (journal/overload.md). Unless all will probably start at once, it appends to hotFlags whether each other one has a hot key.
func (s *Server) shedLoad(flow *scheduler.Flow, isBulk bool, batch *grpccodec.Batch, refused *refusedIDs, hotFlags []bool) []bool {
	if pressure := s.scheduler.GetPressure(flow, batch.Len(), time.Since(s.startedAt)); pressure.MayWait {
		return s.filterBatch(&pressure, isBulk, batch, refused, hotFlags)
	}
	return hotFlags
}

func (s *Server) filterBatch(pressure *scheduler.Pressure, isBulk bool, batch *grpccodec.Batch, refused *refusedIDs, hotFlags []bool) []bool {
	hotKeys := s.keys.sampleBatch(batch, time.Since(s.startedAt))
	for kind, elements := range batch.Elements {
		ids, admittedCount := batch.IDs[kind], 0
		for index, element := range elements {
			class := scheduler.ClassExempt
			if len(hotKeys) > 0 || pressure.HasRefusals() {
				request := peekRequest(grpccodec.Kind(kind), element)
				if class = request.classify(hotKeys); pressure.IsRefused(class, isBulk || request.isBulk) {
					refused[kind] = append(refused[kind], ids[index])
					continue
				}
			}
			ids[admittedCount], elements[admittedCount], hotFlags = ids[index], element, append(hotFlags, class == scheduler.ClassHot)
			admittedCount++
		}
		batch.IDs[kind], batch.Elements[kind] = ids[:admittedCount], elements[:admittedCount]
	}
	s.shedCount.Add(uint64(refused.Len()))
	return hotFlags
}

// GetShedCount returns the number of requests that were refused for lack of capacity.
func (s *Server) GetShedCount() uint64 { return s.shedCount.Load() }
