package server

import (
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// responseSizeBytes is the size at which a BatchResponse is sent. It is far
// below gRPC's default limit of 4 MiB for a client.
const responseSizeBytes = 120 << 10

// batchWriters are shared between streams, so that their buffers stay in the processor's cache.
var batchWriters = sync.Pool{New: func() any { return &batchWriter{leaders: map[topology.ShardID]topology.NodeID{}} }}

// batchWriter is the temporary memory that turns calls into messages.
type batchWriter struct {
	*batchStream
	builder callBuilder
	frame   grpccodec.Frame
	write   sunreachv1.WriteResponse
	control sunreachv1.BatchResponse
	// sharedResponse is the encoding of a response that consecutive reads share.
	sharedResponse []byte
	// lastRead is the Response of the last read in the current message, or nil.
	lastRead *sunreachv1.ReadResponse
	// leaders are the hints for the current message.
	leaders map[topology.ShardID]topology.NodeID
}

// AnnounceTopology makes every batch stream send the Backend's topology version,
// so that an idle client learns of new nodes before those that it knows are stopped.
func (s *Server) AnnounceTopology() {
	next := make(chan struct{})
	if previous := s.topologySignal.Swap(&next); previous != nil {
		close(*previous)
	}
}

// runWriter sends responses until the reader is done and nothing is outstanding.
func (s *batchStream) runWriter() error {
	var calls []*rpc.Call
	var refused refusedIDs
	// The first message tells the client that the stream is accepted.
	for isFirst := true; ; isFirst = false {
		s.mutex.Lock()
		isMessageDue := isFirst || s.events.isMessageDue
		s.events.isMessageDue = false
		calls, s.completed = s.completed, calls[:0]
		refused.reset()
		refused, s.refused = s.refused, refused
		s.unsentReadCount, s.unsentReadSizeBytes = 0, 0
		if len(calls) > 0 {
			s.sendStartedAt = max(time.Since(s.server.startedAt), 1)
		}
		remainingCount, isReaderDone, readerError := s.outstandingCount, s.isReaderDone, s.readerError
		s.mutex.Unlock()
		if isMessageDue || len(calls)+refused.Len() > 0 {
			isImpaired, err := s.writeResponses(calls, &refused)
			if err == nil && s.single != nil && s.single.flush != nil && remainingCount > len(calls)+refused.Len() {
				err = s.single.flush()
			}
			if s.server.config.Tracer.ObserveRequests(s.traceSource, calls...); err != nil {
				return err
			}
			remainingCount = s.releaseCalls(calls, refused.Len(), isImpaired)
		}
		if remainingCount == 0 && isReaderDone {
			return readerError
		}
		if <-s.writerSignal; s.isCancelled.Load() {
			if s.hasPanicked.Load() {
				return convertError(errRPCPanic)
			}
			return convertError(s.rpc.Context().Err())
		}
	}
}

// writeResponses sends at least one message. isImpaired is what the last has said.
func (s *batchStream) writeResponses(calls []*rpc.Call, refused *refusedIDs) (isImpaired bool, err error) {
	writer := batchWriters.Get().(*batchWriter)
	writer.batchStream, writer.builder.server = s, s.server
	err = writer.sendResponses(calls, refused)
	writer.batchStream, isImpaired = nil, writer.control.Impaired
	batchWriters.Put(writer) // After a panic its frame would have this stream's responses.
	return isImpaired, err
}

func (w *batchWriter) sendResponses(calls []*rpc.Call, refused *refusedIDs) error {
	w.builder.loadConfiguration()
	region := w.server.getRegion()
	var previous, tokenResponse *sunreachv1.ReadResponse
	if failure := w.call.checkToken(); failure != nil {
		if tokenResponse = (&sunreachv1.ReadResponse{Error: failure.BuildDetail()}); failure.Code == command.CodeUnauthenticated {
			w.isDraining.Store(true)
		}
	}
	for _, call := range rpc.IterateAnsweredCalls(calls) {
		if err := w.sendFullMessage(); err != nil {
			return err
		}
		switch {
		case call.Query == nil:
			w.builder.fillWriteResponse(&w.write, call)
			w.frame.Data = grpccodec.AppendElementMessage(w.frame.Data, grpccodec.KindWrite, call.Tag, &w.write)
		case tokenResponse != nil:
			w.frame.Data = grpccodec.AppendElementMessage(w.frame.Data, grpccodec.KindRead, call.Tag, tokenResponse)
		case call.Response == nil && call.HasResponse():
			w.frame.Data = grpccodec.AppendElement(w.frame.Data, grpccodec.KindRead, call.Tag, call.EncodedResponse)
		case call.Response != nil && call.Response == w.lastRead && w.acceptsRepeatedReads.Load():
			w.frame.Data = grpccodec.AppendElement(w.frame.Data, grpccodec.KindRead, call.Tag, nil)
		case call.Response != nil && call.Response == previous:
			if len(w.sharedResponse) == 0 {
				w.sharedResponse = grpccodec.AppendMessage(w.sharedResponse, previous)
			}
			w.frame.Data = grpccodec.AppendElement(w.frame.Data, grpccodec.KindRead, call.Tag, w.sharedResponse)
		default:
			previous, w.sharedResponse = call.Response, w.sharedResponse[:0]
			w.frame.Data = grpccodec.AppendElementMessage(w.frame.Data, grpccodec.KindRead, call.Tag, w.builder.getReadResponse(call))
		}
		if call.Query != nil {
			w.lastRead = call.Response
		}
		// A client sends to nodes of one region only, so it cannot use other hints.
		if call.Leader != 0 && call.Leader != w.server.config.Node && call.Shard.Region() == region {
			w.leaders[call.Shard] = call.Leader
		}
	}
	for kind, ids := range refused {
		for _, id := range ids {
			if err := w.sendFullMessage(); err != nil {
				return err
			}
			w.frame.Data = grpccodec.AppendElement(w.frame.Data, grpccodec.Kind(kind), id, encodedRefusals[kind])
		}
	}
	return w.sendMessage()
}

// sendFullMessage sends the current message if it has reached responseSizeBytes.
func (w *batchWriter) sendFullMessage() error {
	if len(w.frame.Data) < responseSizeBytes {
		return nil
	}
	return w.sendMessage()
}

func (w *batchWriter) sendMessage() error {
	w.control.TopologyVersion, w.control.Leaders = w.server.config.Backend.GetWorld().Version, w.control.GetLeaders()[:0]
	w.control.Draining = w.isDraining.Load() || w.single != nil && w.server.serving.Err() != nil
	w.control.Impaired = w.server.isImpaired()
	w.control.StalledNodeIds = *w.server.stalledNodeIDs.Load()
	delay, interval := w.server.config.Rounds.GetDelay(time.Now())
	w.alignment.describeRounds(&w.control, delay, interval)
	for id, leader := range w.leaders {
		w.control.Leaders = append(w.control.Leaders, newShardRoute(id, leader))
	}
	clear(w.leaders)
	w.frame.Data = grpccodec.AppendMessage(w.frame.Data, &w.control)
	err := w.rpc.SendMsg(&w.frame)
	w.frame.Data, w.lastRead = w.frame.Data[:0], nil
	return err
}
