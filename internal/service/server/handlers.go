package server

import (
	"cmp"
	"context"
	"errors"
	"reflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// ReadHandler answers one kind of query without the Backend, for example from
// a search index. It reports a failure in ReadResponse.Error, or as an error
// (a *protocol.Error keeps its code).
type ReadHandler struct {
	// FullMethod, if set, is the RPC whose permission the query needs, in a batch too.
	FullMethod string
	// Accepts, if set, is called once for each query, and returns false to leave it to the Backend.
	Accepts func(request *sunreachv1.ReadRequest) bool
	// Read runs on a goroutine of its own and may block until ctx ends.
	Read func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)
	// Resource, if set, replaces limits.Queries as what a call of Read reserves. Every role that may send the query needs a limit on it.
	Resource limits.Resource
	// ReadBatch, if set, runs first, for all such queries of one message. They so share a goroutine, their
	// cache misses and their response messages. It returns once receiver has every call, and waits for tens of milliseconds at most.
	ReadBatch func(ctx context.Context, calls []*rpc.Call, receiver synchronous.BatchReceiver)
	// Start replaces Read for a query that waits without a goroutine, and bounds
	// the number of those itself. Its reads of shards go through admitter. It must not block. It calls answer once: with a
	// response, or with nil soon after isCancelled has become true. Calls may
	// share a response, so whoever adapts it to a caller's rights copies it first.
	Start func(request *sunreachv1.ReadRequest, admitter scheduler.Admitter, isCancelled func() bool, answer func(*sunreachv1.ReadResponse))
	// playerHandler, if set, replaces the handler for a player token, which cannot send a batch.
	playerHandler *ReadHandler
}

// RegisterReadHandler routes the reads whose Query has the type of query, such
// as (*sunreachv1.ReadRequest_GetDrop)(nil), to handler on every interface.
func (s *Server) RegisterReadHandler(query any, handler ReadHandler) {
	s.readHandlers[reflect.TypeOf(query)] = &handler
}

func (s *Server) findReadHandler(request *sunreachv1.ReadRequest) *ReadHandler {
	return s.readHandlers[reflect.TypeOf(request.GetQuery())]
}

// readStarter calls ReadHandler.Start for the reads of one RPC.
type readStarter struct {
	ctx         context.Context
	account     *limits.Account
	admitter    scheduler.Admitter
	isCancelled func() bool
	// complete takes an answered call, and must not block.
	complete func(*rpc.Call)
}

func (s *Server) newReadStarter(ctx context.Context, isPerConnection bool, complete func(*rpc.Call)) *readStarter {
	done := ctx.Done()
	return &readStarter{ctx: ctx, account: s.accounts.Find(ctx), admitter: s.newAdmitter(ctx, isPerConnection), complete: complete, isCancelled: func() bool {
		select {
		case <-done: // ctx.Err would visit each of its parents.
			return true
		default:
			return s.serving.Err() != nil
		}
	}}
}

func (r *readStarter) startRead(handler *ReadHandler, call *rpc.Call) {
	reservation, err := r.account.Reserve(r.ctx, limits.Cost{Resource: limits.WaitingReads, Amount: 1})
	if refusal, isRefused := errors.AsType[*protocol.Error](err); isRefused {
		failCall(call, refusal)
		r.complete(call)
		return
	}
	handler.Start(call.Query, r.admitter, r.isCancelled, func(response *sunreachv1.ReadResponse) {
		reservation.Release()
		// A client that can still receive the answer was cancelled by a drain.
		if call.Response = response; response == nil {
			call.Response = &sunreachv1.ReadResponse{Error: describeError(errDraining)}
		}
		r.complete(call)
	})
}

// reserveRead returns the reservation for runReadHandler, or nil if it has refused call.
func (s *Server) reserveRead(ctx context.Context, handler *ReadHandler, call *rpc.Call) *limits.Reservation {
	// Every role has this limit, so only a refusal has no reservation.
	reservation, err := s.accounts.Find(ctx).Reserve(ctx, limits.Cost{Resource: cmp.Or(handler.Resource, limits.Queries), Amount: 1})
	if refusal, isRefused := errors.AsType[*protocol.Error](err); isRefused {
		if failCall(call, refusal); refusal.Code == command.CodeOverloaded {
			s.shedCount.Add(1)
		}
	}
	return reservation
}

// runReadHandler answers call and releases reservation.
func (s *Server) runReadHandler(ctx context.Context, handler *ReadHandler, call *rpc.Call, reservation *limits.Reservation) {
	defer reservation.Release()
	ctx, cancel := s.cancelOnDrain(ctx)
	defer cancel()
	used := s.getValidationBasis()
	var timer scheduler.CPUTimer
	response, err := s.readWithCurrentLayout(scheduler.WithCPUTimer(ctx, &timer), handler.Read, call.Query)
	if elapsed := timer.GetDuration(); elapsed > 0 {
		chargeTime(call, elapsed)
	}
	if err != nil {
		if s.serving.Err() != nil {
			err = errDraining
		}
		response = &sunreachv1.ReadResponse{Error: describeError(err)}
	} else if failure := response.GetError(); failure != nil && protocol.FindCode(failure.GetCode()).Outcome() == command.OutcomeError {
		err = &protocol.Error{Code: protocol.FindCode(failure.GetCode())}
		if invalid := used.validateIndexQuery(call.Query); invalid != nil {
			response, err = &sunreachv1.ReadResponse{Error: invalid.BuildDetail()}, invalid
		}
	}
	call.Response = response
	if refusal := s.refuseIfOutdated(ctx, err, used); refusal != nil {
		failCall(call, refusal)
	}
}
