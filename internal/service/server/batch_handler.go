package server

import (
	"context"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// startHandlers runs the handlers of calls without blocking. It does not retain the slice.
func (s *batchStream) startHandlers(calls []*rpc.Call) {
	if len(calls) > 0 {
		copied := slices.Clone(calls)
		s.server.goroutines.startTask(func() { s.runIsolated(func() { s.runHandlers(copied) }) })
	}
}

// runHandlers answers the reads of one message that have a ReadHandler. It reuses calls.
func (s *batchStream) runHandlers(calls []*rpc.Call) {
	ctx, batch := s.call.ctx, calls[:0]
	var batchHandler *ReadHandler
	var starter *readStarter
	for _, call := range calls {
		switch handler := s.server.findReadHandler(call.Query); {
		case handler.Start != nil:
			if starter == nil {
				starter = s.server.newReadStarter(ctx, s.single == nil, s.server.collectSharedAnswer)
			}
			starter.startRead(handler, call)
		case handler.ReadBatch != nil && (batchHandler == nil || batchHandler == handler):
			batch, batchHandler = append(batch, call), handler
		default:
			s.FallBack(ctx, call)
		}
	}
	if batchHandler != nil {
		batchHandler.ReadBatch(ctx, batch, s)
	}
}

// collectSharedAnswer completes a stream's call soon. One refresh answers thousands, and each stream so takes its own together.
func (s *Server) collectSharedAnswer(call *rpc.Call) { s.sharedAnswers.add(0, call) }

func completeByStream(calls []*rpc.Call) { visitByReceiver(calls, scheduledReceiver.Complete) }

// CompleteBatch implements synchronous.BatchReceiver.
func (s *batchStream) CompleteBatch(calls []*rpc.Call, elapsed time.Duration) {
	chargeBatchTime(calls, elapsed)
	s.Complete(calls)
}

// FallBack implements synchronous.BatchReceiver. It runs the call's ReadHandler.Read on another goroutine.
func (s *batchStream) FallBack(ctx context.Context, call *rpc.Call) {
	handler := s.server.findReadHandler(call.Query)
	reservation := s.server.reserveRead(ctx, handler, call)
	if reservation == nil {
		s.Complete([]*rpc.Call{call})
		return
	}
	s.server.goroutines.startTask(func() {
		if panics.Catch(func() { s.server.runReadHandler(ctx, handler, call, reservation) }) != nil {
			failCall(call, errRequestPanic)
		}
		call.IsQueryRetained = true // A handler's hedged request may outlive the call.
		s.Complete([]*rpc.Call{call})
	})
}

// unaryReceiver is the synchronous.BatchReceiver of a lone call. It runs the ReadHandler.Read of that on the caller's goroutine.
type unaryReceiver struct {
	server  *Server
	handler *ReadHandler
}

func (r unaryReceiver) CompleteBatch(calls []*rpc.Call, elapsed time.Duration) {
	chargeBatchTime(calls, elapsed)
}

func (r unaryReceiver) FallBack(ctx context.Context, call *rpc.Call) {
	if reservation := r.server.reserveRead(ctx, r.handler, call); reservation != nil {
		r.server.runReadHandler(ctx, r.handler, call, reservation)
	}
}

// runUnaryHandler answers a lone call whose handler has no Start.
func (s *Server) runUnaryHandler(ctx context.Context, handler *ReadHandler, call *rpc.Call) {
	if receiver := (unaryReceiver{s, handler}); handler.ReadBatch != nil {
		handler.ReadBatch(ctx, []*rpc.Call{call}, receiver)
	} else {
		receiver.FallBack(ctx, call)
	}
}
