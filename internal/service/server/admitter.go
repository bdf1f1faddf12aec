package server

import (
	"context"

	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/service/scheduler"
)

// flowAdmitter is the scheduler.Admitter of one flow, which it outlives.
type flowAdmitter struct {
	server  *Server
	account *limits.Account
	client  string
}

func (s *Server) newAdmitter(ctx context.Context, isPerConnection bool) scheduler.Admitter {
	return flowAdmitter{s, s.accounts.Find(ctx), getFlowClient(ctx, isPerConnection)}
}

// Admit implements scheduler.Admitter.
func (a flowAdmitter) Admit(class scheduler.Class, estimate uint32, start func(scheduler.Release)) (isImmediate bool) {
	work := &admittedWork{server: a.server, flow: a.server.scheduler.OpenFlow(a.account, a.client), start: start}
	work.call.Charge, work.call.Receiver = rpc.Charge{Class: uint8(class), Estimate: estimate}, work
	if isImmediate = len(a.server.admitCalls(work.flow, []*rpc.Call{&work.call})) > 0; isImmediate {
		start(work.release)
	}
	return isImmediate
}

// admittedWork is the scheduledReceiver of one Admit.
type admittedWork struct {
	server *Server
	flow   *scheduler.Flow
	call   rpc.Call
	start  func(scheduler.Release)
}

func (w *admittedWork) startCalls([]*rpc.Call) { w.start(w.release) }

func (w *admittedWork) Complete([]*rpc.Call) {
	w.release(0)
	w.start(nil)
}

func (w *admittedWork) release(usedCost uint32) {
	w.call.Charge.Used = usedCost
	w.server.scheduler.Finish(w.flow, []*rpc.Call{&w.call})
	w.server.scheduler.CloseFlow(w.flow)
}
