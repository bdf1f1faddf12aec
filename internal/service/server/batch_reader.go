package server

import (
	"errors"
	"io"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// batchReader is the state of a stream's reader goroutine. It is reused for
// every message.
type batchReader struct {
	*batchStream
	deferral readDeferral
	builder  callBuilder
	frame    grpccodec.Frame
	batch    grpccodec.Batch
	refused  refusedIDs
	writes   writeDecoder
	// hotFlags is empty, or says for each of calls whether its key is hot.
	hotFlags []bool
	// calls are those of the current message, each of which is also in one of
	// the other three lists.
	calls, backendCalls, handlerCalls, failedCalls []*rpc.Call
	// forwardedCalls and awaitedCalls are the temporary memory of divideCalls.
	forwardedCalls, awaitedCalls []*rpc.Call
}

func (s *batchStream) runReader() {
	reader := &batchReader{batchStream: s, builder: s.server.newCallBuilder(s.rpc.Context())}
	reader.deferral = newReadDeferral(s.rpc.Context(), &s.server.config)
	defer reader.deferral.end()
	var err error
	for isFirst := true; err == nil && (isFirst || s.single == nil); isFirst = false {
		err = reader.readMessage()
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	s.mutex.Lock()
	s.isReaderDone, s.readerError = true, convertError(err)
	s.mutex.Unlock()
	notify(s.writerSignal)
}

func (r *batchReader) readMessage() error {
	if err := r.waitForCapacity(r.rpc.Context()); err != nil {
		return err
	}
	if err := r.rpc.RecvMsg(&r.frame); err != nil {
		return err
	}
	receivedAt := r.server.config.Tracer.GetTime()
	if err := r.batch.Decode(r.frame.Data, grpccodec.MaxBatchRequestCount); err != nil {
		return protocol.NewErrorf(command.CodeInvalidArgument, "%v", err)
	}
	if r.builder.beginRequests(); r.builder.failure != nil && r.builder.failure.Code == command.CodeUnauthenticated {
		r.isDraining.Store(true)
	}
	r.refused.reset()
	r.hotFlags = r.server.shedLoad(r.flow, r.builder.isBulk, &r.batch, &r.refused, r.hotFlags[:0])
	r.calls = r.acquireCalls(r.calls[:0], &r.batch, &r.refused)
	r.backendCalls, r.handlerCalls, r.failedCalls = r.backendCalls[:0], r.handlerCalls[:0], r.failedCalls[:0]
	calls, sizeBytes, bufferSizeBytes := r.calls, 0, 0
	for kind, elements := range r.batch.Elements {
		for index, call := range rpc.IterateClearedCalls(calls[:len(elements)]) {
			call.Tag, call.ReceivedAt = r.batch.IDs[kind][index], receivedAt
			bufferSizeBytes += cap(call.EncodedResponse)
			if failure := r.addCall(call, grpccodec.Kind(kind), elements[index]); failure != nil {
				failCall(call, failure)
				r.failedCalls = append(r.failedCalls, call)
			}
			// The Backend may replace the command, so the size is recorded.
			if call.ReservedSizeBytes = len(call.Command); call.Query != nil {
				call.ReservedSizeBytes = min(len(elements[index]), maxSmallRequestSizeBytes)
			}
			sizeBytes += call.ReservedSizeBytes
		}
		calls = calls[len(elements):]
	}
	r.mutex.Lock()
	r.free.recordUse(bufferSizeBytes)
	r.outstandingSizeBytes += sizeBytes
	r.reservation.Add(int64(sizeBytes + len(r.calls)*callSizeBytes))
	r.mutex.Unlock()

	var control sunreachv1.BatchRequest
	if control.UnmarshalVT(r.batch.OtherFields) == nil && control.GetAcceptsRepeatedReads() {
		r.acceptsRepeatedReads.Store(true)
	}
	for index, isHot := range r.hotFlags {
		if isHot {
			markHot(r.calls[index])
		}
	}
	r.startBackendCalls(r.server.admitCalls(r.flow, r.backendCalls), control.GetAligned())
	r.startHandlers(r.server.admitCalls(r.flow, r.handlerCalls))
	if len(r.failedCalls) > 0 {
		r.completeFailedCalls()
	}
	return nil
}

func (r *batchReader) completeFailedCalls() {
	r.Complete(slices.DeleteFunc(r.failedCalls, func(call *rpc.Call) (needsCheck bool) {
		if query := r.builder.retryChecks[call]; query != nil {
			delete(r.builder.retryChecks, call)
			go r.runRetryCheck(call, query)
			return true
		}
		if needsCheck = hasUnknownAsset(call); needsCheck {
			r.server.startCatalogCheck(call, r.builder.translator.Catalog, r.batchStream)
		} else if needsCheck = hasUnknownRegion(call.Response.GetError()); needsCheck {
			r.server.startLayoutCheck(call, r.builder.translator.Layout, r.batchStream)
		}
		return needsCheck
	}))
}

// addCall decodes one request into call, and adds it to the list that executes it.
func (r *batchReader) addCall(call *rpc.Call, kind grpccodec.Kind, element []byte) *protocol.Error {
	var handler *ReadHandler
	var failure *protocol.Error
	var err error
	if kind == grpccodec.KindWrite {
		err = r.server.runWithRequest(r.rpc.Context(), limits.DecodingBytes, len(element), func() (err error) {
			failure, err = r.buildWrite(call, element)
			return err
		})
	} else if failure = checkReadSize(len(element)); failure != nil {
		call.Query.Reset()
	} else if err = decodeQuery(call, element); err == nil {
		handler, failure = r.builder.buildRead(call)
	}
	switch {
	case err != nil:
		return protocol.NewErrorf(command.CodeInvalidArgument, "the request is not a valid protobuf message: %v", err)
	case failure != nil:
		return failure
	case handler != nil:
		r.handlerCalls = append(r.handlerCalls, call)
	default:
		r.backendCalls = append(r.backendCalls, call)
	}
	return nil
}

// buildWrite decodes a write into call. The error is for malformed protobuf.
func (r *batchReader) buildWrite(call *rpc.Call, element []byte) (failure *protocol.Error, err error) {
	// The request's strings alias the frame. The command copies what it needs.
	request, err := r.writes.decodeRequest(element)
	if err == nil {
		failure = r.builder.buildWrite(call, request)
	}
	r.writes.releaseRequest(len(element), err == nil && failure == nil)
	return failure, err
}
