package server

import (
	"context"

	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/service/tracing"
)

func getTraceSource(ctx context.Context) tracing.Source {
	var caller string
	if principal := auth.FromContext(ctx); principal != nil {
		caller = principal.Subject
	}
	return tracing.NewSource(ctx, caller)
}

// traceAbandonedCall charges and reports a unary call whose context has ended, once it completes. A caller's timeout must not hide a costly or slow request.
func (s *Server) traceAbandonedCall(ctx context.Context, call *rpc.Call) {
	go func() {
		select {
		case <-call.Receiver.(synchronous.Signal):
			chargeScan(call)
			s.chargeAccount(ctx, call)
			s.config.Tracer.ObserveRequests(getTraceSource(ctx), call)
		case <-s.serving.Done():
		}
	}()
}

// traceUnsentCalls reports the calls that the writer has left, and makes Complete report later ones.
func (s *batchStream) traceUnsentCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isWriterDone = true
	s.server.config.Tracer.ObserveRequests(s.traceSource, s.completed...)
}
