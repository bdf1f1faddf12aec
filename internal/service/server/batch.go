package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/service/tracing"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// The bounds on one stream's memory. The reader stops reading while either of
// the first two is exceeded, and HTTP/2 flow control then stops the client.
const (
	maxOutstandingCount     = 1 << 16
	maxOutstandingSizeBytes = 32 << 20
	// maxUncountedWatchCount waiting watches do not count against maxOutstandingCount. It exceeds what a node holds, which refuses more.
	maxUncountedWatchCount = 1 << 18
	// maxUnsentReadSizeBytes bounds the read responses that wait for a slow
	// client. Further ones are replaced by refusals.
	maxUnsentReadSizeBytes = 32 << 20
	// A stream is congested once its writer has spent congestionTimeout on one set of
	// responses. maxCongestedReadSizeBytes then applies, because the larger bound is
	// seconds of a saturated link, and the scheduler sees only the wait for the CPU.
	congestionTimeout         = 250 * time.Millisecond
	maxCongestedReadSizeBytes = 1 << 20
	// unmeasuredReadCount is the number of waiting responses whose size is not
	// measured, because measuring takes time on the event loop.
	unmeasuredReadCount = 64

	// callSizeBytes is about what a call occupies without its request and response.
	callSizeBytes = 512
)

// batchStream is one Batch RPC. Its reader goroutine turns requests into calls,
// and its writer goroutine turns completed calls into responses, so the event
// loop never waits for the client.
type batchStream struct {
	server      *Server
	rpc         grpc.ServerStream
	call        *openCall
	traceSource tracing.Source
	flow        *scheduler.Flow
	// reservation has the outstanding calls and their responses. It is nil unless the caller has a limit on those.
	reservation *limits.Reservation
	// single is rpc if that is a SendBatch.
	single *singleBatchStream
	// writerSignal reports completed calls, and readerSignal reports capacity.
	writerSignal, readerSignal chan struct{}
	// isDraining is set when the server stops or the token is no longer valid.
	isDraining atomic.Bool
	// isCancelled is set once the RPC's context has ended. Asking that would visit each of its parents.
	isCancelled atomic.Bool
	// hasPanicked is set before isCancelled, whatever the context.
	hasPanicked atomic.Bool
	// acceptsRepeatedReads is BatchRequest.accepts_repeated_reads.
	acceptsRepeatedReads atomic.Bool
	alignment            roundAlignment

	mutex sync.Mutex
	// completed are the calls that wait for the writer.
	completed []*rpc.Call
	hold      answerHold
	// refused are the shed requests that wait for the writer. They count as outstanding.
	refused refusedIDs
	free    callPool
	// The outstanding calls are those whose response has not been sent.
	outstandingCount, outstandingSizeBytes int
	unsentReadCount, unsentReadSizeBytes   int
	// waitingWatchCount counts the outstanding watches that have not completed.
	waitingWatchCount int
	silentShards      silentShards
	// sendStartedAt is when, since the server's start, the writer took the responses that it is sending, or zero.
	sendStartedAt time.Duration
	// measuredResponse is the last one that was measured, which the next reads may share.
	measuredResponse  *sunreachv1.ReadResponse
	measuredSizeBytes int
	// isReaderDone is set when the client half-closes, or with readerError. The stream ends once nothing is outstanding.
	isReaderDone bool
	readerError  error
	isWriterDone bool
	events       streamEvents
}

func (e *economyService) Batch(rpc grpc.BidiStreamingServer[sunreachv1.BatchRequest, sunreachv1.BatchResponse]) error {
	return e.server.serveBatchStream(rpc)
}

func (s *Server) serveBatchStream(rpc grpc.ServerStream) error {
	stream := &batchStream{server: s, rpc: rpc, call: findOpenCall(rpc.Context()), writerSignal: make(chan struct{}, 1), readerSignal: make(chan struct{}, 1)}
	stream.reservation = s.accounts.Find(rpc.Context()).Charge(limits.Cost{Resource: limits.BatchBytes})
	defer stream.reservation.Release()
	stream.free.dropsBuffers = stream.reservation != nil
	_, isSingleBatch := rpc.(*singleBatchStream)
	stream.flow = s.openFlow(rpc.Context(), !isSingleBatch)
	defer s.scheduler.CloseFlow(stream.flow)
	stream.traceSource = getTraceSource(rpc.Context())
	defer stream.traceUnsentCalls()
	if stream.single, _ = rpc.(*singleBatchStream); stream.single != nil {
		// Its message has arrived, and it ends by itself with the last answer, so it needs no further goroutine.
		stream.runReader()
		defer context.AfterFunc(rpc.Context(), stream.cancelWriter)()
	} else {
		// Returning cancels the RPC's context, which ends the reader.
		go stream.runIsolated(stream.runReader)
		done := make(chan struct{})
		defer close(done)
		go stream.watchEvents(*s.topologySignal.Load(), done)
	}
	return stream.runWriter()
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// Complete implements rpc.Receiver.
func (s *batchStream) Complete(calls []*rpc.Call) {
	now := time.Since(s.server.startedAt)
	for _, call := range calls {
		chargeScan(call)
	}
	s.server.scheduler.Finish(s.flow, calls)
	s.mutex.Lock()
	isHeld := s.hold.holdsAnswers(calls, now)
	s.silentShards.recordAnswers(calls)
	isCongested := s.sendStartedAt != 0 && now-s.sendStartedAt > congestionTimeout
	for _, call := range calls {
		if isWatch(call) {
			s.waitingWatchCount--
		}
		if call.Query == nil || !call.HasResponse() {
			continue
		}
		if s.unsentReadCount++; s.unsentReadSizeBytes > maxUnsentReadSizeBytes {
			s.server.replaceResponse(call, slowClientResponse)
		} else if isCongested && s.unsentReadSizeBytes > maxCongestedReadSizeBytes {
			s.server.replaceResponse(call, congestedStreamResponse)
		} else if s.reservation.IsAtLimit() {
			s.server.replaceResponse(call, exhaustedAccountResponse)
		} else if s.unsentReadCount > unmeasuredReadCount || s.reservation != nil {
			if call.Response == nil || call.Response != s.measuredResponse {
				s.measuredResponse, s.measuredSizeBytes = call.Response, call.GetResponseSize()
			}
			if s.unsentReadSizeBytes += s.measuredSizeBytes; s.reservation != nil {
				call.ReservedSizeBytes += s.measuredSizeBytes
				s.outstandingSizeBytes += s.measuredSizeBytes
				s.reservation.Add(int64(s.measuredSizeBytes))
			}
		}
	}
	if s.isWriterDone {
		s.server.config.Tracer.ObserveRequests(s.traceSource, calls...)
	}
	s.completed = append(s.completed, calls...)
	s.mutex.Unlock()
	if !isHeld {
		notify(s.writerSignal)
	}
}

func isWatch(call *rpc.Call) bool {
	return call.Query.GetWatchListing() != nil || call.Query.GetWatchDrop() != nil
}

// replaceResponse counts the refusal. It also frees the call's buffer, which no bound would count.
func (s *Server) replaceResponse(call *rpc.Call, refusal *sunreachv1.ReadResponse) {
	s.shedCount.Add(1)
	call.Response, call.EncodedResponse = refusal, []byte{}
}

var slowClientResponse = protocol.BuildReadError(command.CodeOverloaded,
	"more than %d bytes of responses are waiting for the client to read them", maxUnsentReadSizeBytes)

var congestedStreamResponse = protocol.BuildReadError(command.CodeOverloaded,
	"the client has not received earlier responses within %v, and more than %d bytes are waiting behind them", congestionTimeout, maxCongestedReadSizeBytes)

var exhaustedAccountResponse = protocol.BuildReadError(command.CodeOverloaded,
	"the streams of the token's subject hold more than %d bytes of requests and unread responses", limits.MaxReadOnlyBatchBytes)

// getWindowShare returns how much of the tighter of its two bounds on outstanding calls the stream uses. The caller holds the mutex.
func (s *batchStream) getWindowShare() float64 {
	count := s.outstandingCount - min(s.waitingWatchCount, maxUncountedWatchCount)
	return max(float64(count)/maxOutstandingCount, float64(s.outstandingSizeBytes)/maxOutstandingSizeBytes)
}

// waitForCapacity blocks while the stream is over its bounds.
func (s *batchStream) waitForCapacity(ctx context.Context) error {
	for {
		s.mutex.Lock()
		hasCapacity := s.getWindowShare() < 1 && (s.outstandingCount == 0 || !s.reservation.IsAtLimit()) // Only the stream's own responses wake its reader.
		s.mutex.Unlock()
		if hasCapacity {
			return nil
		}
		select {
		case <-s.readerSignal:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// acquireCalls appends a cleared call for each element of batch to calls, and
// passes refused to the writer. It counts both as outstanding.
func (s *batchStream) acquireCalls(calls []*rpc.Call, batch *grpccodec.Batch, refused *refusedIDs) []*rpc.Call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.outstandingCount == 0 {
		if s.armHeartbeat(); refused.Len() > 0 {
			notify(s.writerSignal) // Otherwise refusals wait for the next message.
		}
	}
	s.outstandingCount += batch.Len() + refused.Len()
	for kind, elements := range batch.Elements {
		s.refused[kind] = append(s.refused[kind], refused[kind]...)
		for _, element := range elements {
			calls = append(calls, s.free.take(classifyRequest(grpccodec.Kind(kind), element), s))
		}
	}
	return calls
}

// releaseCalls clears calls whose responses have been sent, along with those
// of refusedCount shed requests. It returns the number still outstanding.
// isImpaired is what the message has said.
func (s *batchStream) releaseCalls(calls []*rpc.Call, refusedCount int, isImpaired bool) (remainingCount int) {
	sizeBytes := 0
	for _, call := range calls {
		sizeBytes += call.ReservedSizeBytes
		clearCall(call)
	}
	s.mutex.Lock()
	for _, call := range calls {
		s.free.put(call)
	}
	s.sendStartedAt = 0
	s.outstandingCount -= len(calls) + refusedCount
	s.outstandingSizeBytes -= sizeBytes
	s.reservation.Add(-int64(sizeBytes + len(calls)*callSizeBytes))
	if s.outstandingCount == 0 {
		s.free.trim()
	}
	if s.refused.Len() > 0 {
		// The writer may have found nothing outstanding before these arrived.
		notify(s.writerSignal)
	}
	if remainingCount, s.events.isImpaired = s.outstandingCount, isImpaired; remainingCount > 0 || isImpaired {
		s.armHeartbeat()
	}
	s.mutex.Unlock()
	clear(calls)
	notify(s.readerSignal)
	return remainingCount
}
