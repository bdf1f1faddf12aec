package server

import (
	"errors"
	"io"
	"slices"
	"sync"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// maxSharedReaderFrameSizeBytes is the frame buffer up to which a stream shares batchReaders, which may alias it.
const maxSharedReaderFrameSizeBytes = 16 << 10

// batchReaders are shared between streams of small messages, each of which would otherwise load its own into the processor's cache.
var batchReaders = sync.Pool{New: func() any { return &batchReader{freshnessChecks: map[*rpc.Call]*freshnessCheck{}} }}

// batchReader is the temporary memory that turns one message into calls.
type batchReader struct {
	*batchStream
	deferral readDeferral
	builder  callBuilder
	batch    grpccodec.Batch
	refused  refusedIDs
	writes   writeDecoder
	// hotFlags is empty, or says for each of calls whether its key is hot.
	hotFlags []bool
	// calls are those of the current message, each of which is also in one of
	// the other three lists.
	calls, backendCalls, handlerCalls, failedCalls []*rpc.Call
	// freshnessChecks has those of failedCalls that may be valid if the node is outdated.
	freshnessChecks map[*rpc.Call]*freshnessCheck
	// forwardedCalls and awaitedCalls are the temporary memory of divideCalls.
	forwardedCalls, awaitedCalls []*rpc.Call
}

func (s *batchStream) runReader() {
	err := s.readMessages()
	if errors.Is(err, io.EOF) {
		err = nil
	}
	s.finishReading(err)
}

// finishReading makes err the result of the stream.
func (s *batchStream) finishReading(err error) {
	s.mutex.Lock()
	s.isReaderDone, s.readerError = true, convertError(err)
	s.mutex.Unlock()
	notify(s.writerSignal)
}

func (s *batchStream) readMessages() error {
	ctx := s.rpc.Context()
	principal, isBulk, deferral := auth.FromContext(ctx), hasBulkHeader(ctx), newReadDeferral(ctx, &s.server.config)
	defer deferral.end()
	var frame grpccodec.Frame
	var r *batchReader
	for isFirst := true; isFirst || s.single == nil; isFirst = false {
		if err := s.waitForCapacity(ctx); err != nil {
			return err
		}
		if err := s.rpc.RecvMsg(&frame); err != nil {
			return err
		}
		if r == nil {
			r = batchReaders.Get().(*batchReader)
			r.batchStream, r.deferral, r.builder.server, r.builder.principal, r.builder.isBulk = s, deferral, s.server, principal, isBulk
		}
		if err := r.startMessage(frame.Data); err != nil {
			return err
		}
		if cap(frame.Data) <= maxSharedReaderFrameSizeBytes {
			r.release()
			r = nil
		}
	}
	return nil
}

// release returns r to batchReaders, without keeping its stream reachable.
func (r *batchReader) release() {
	for _, calls := range [...]*[]*rpc.Call{&r.calls, &r.backendCalls, &r.handlerCalls, &r.failedCalls, &r.forwardedCalls, &r.awaitedCalls} {
		*calls = rpc.Truncate(*calls)
	}
	r.batchStream, r.deferral, r.builder.principal = nil, readDeferral{}, nil
	batchReaders.Put(r)
}

// startMessage starts the requests of an encoded BatchRequest.
func (r *batchReader) startMessage(message []byte) error {
	receivedAt := r.server.config.Tracer.GetTime()
	if err := r.batch.Decode(message, grpccodec.MaxBatchRequestCount); err != nil {
		return protocol.NewErrorf(command.CodeInvalidArgument, "%v", err)
	}
	r.builder.beginRequests()
	r.refused.reset()
	r.hotFlags = r.server.shedLoad(r.flow, r.builder.isBulk, &r.batch, &r.refused, r.hotFlags[:0])
	r.calls = r.acquireCalls(r.calls[:0], &r.batch, &r.refused)
	r.backendCalls, r.handlerCalls, r.failedCalls = r.backendCalls[:0], r.handlerCalls[:0], r.failedCalls[:0]
	calls, sizeBytes, bufferSizeBytes, watchCount := r.calls, 0, 0, 0
	for kind, elements := range r.batch.Elements {
		for index, call := range rpc.IterateClearedCalls(calls[:len(elements)]) {
			call.Tag, call.ReceivedAt = r.batch.IDs[kind][index], receivedAt
			bufferSizeBytes += cap(call.EncodedResponse)
			var failure *protocol.Error
			if panics.Catch(func() { failure = r.addCall(call, grpccodec.Kind(kind), elements[index]) }) != nil {
				failure, r.writes = errRequestPanic, writeDecoder{}
				delete(r.builder.retryChecks, call)
			}
			if failure != nil {
				r.addFailedCall(call, failure)
			}
			// The Backend may replace the command, so the size is recorded.
			if call.ReservedSizeBytes = len(call.Command); call.Query != nil {
				call.ReservedSizeBytes = min(len(elements[index]), maxSmallRequestSizeBytes)
			}
			if isWatch(call) {
				watchCount++
			}
			sizeBytes += call.ReservedSizeBytes
		}
		calls = calls[len(elements):]
	}
	r.mutex.Lock()
	r.free.recordUse(bufferSizeBytes)
	r.outstandingSizeBytes += sizeBytes
	r.waitingWatchCount += watchCount
	r.reservation.Add(int64(sizeBytes + len(r.calls)*callSizeBytes))
	r.refuseSilentShards()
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

func (r *batchReader) addFailedCall(call *rpc.Call, failure *protocol.Error) {
	failCall(call, failure)
	r.failedCalls = append(r.failedCalls, call)
	if check := r.server.findFreshnessCheck(failure); check != nil {
		r.freshnessChecks[call] = check
	}
}

// takeChecks removes both checks of a failed call, either of which may be nil, because r and call are reused.
func (r *batchReader) takeChecks(call *rpc.Call) (retryQuery *sunreachv1.GetRequestStatusRequest, check *freshnessCheck) {
	retryQuery, check = r.builder.retryChecks[call], r.freshnessChecks[call]
	delete(r.builder.retryChecks, call)
	delete(r.freshnessChecks, call)
	return retryQuery, check
}

func (r *batchReader) completeFailedCalls() {
	r.Complete(slices.DeleteFunc(r.failedCalls, func(call *rpc.Call) (needsCheck bool) {
		query, check := r.takeChecks(call)
		if query != nil {
			stream := r.batchStream // r is reused.
			go stream.runIsolated(func() { stream.runRetryCheck(call, query) })
			return true
		}
		if check != nil {
			check.startCheck(call, r.builder.getValidationBasis(), r.batchStream)
		}
		return check != nil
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
		failure = r.builder.buildWrite(call, request, element)
	}
	r.writes.releaseRequest(len(element), err == nil && failure == nil)
	return failure, err
}
