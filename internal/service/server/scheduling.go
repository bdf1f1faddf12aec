package server

import (
	"context"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// dispatchInterval is a fraction of a commit round, and long enough to start calls in batches.
const dispatchInterval = 2 * time.Millisecond

// bulkHeader sets the field bulk of a request over HTTP, or of all of a batch. Unlike that field, it is harmless to an earlier release.
const bulkHeader = "Sunreach-Bulk"

// bulkKey is in the context of a request with bulkHeader.
type bulkKey struct{}

func hasBulkHeader(ctx context.Context) bool { return ctx.Value(bulkKey{}) != nil }

// scheduledReceiver is the rpc.Receiver of a call that may wait in the scheduler.
type scheduledReceiver interface {
	rpc.Receiver
	// startCalls does not retain calls, and may reorder it.
	startCalls(calls []*rpc.Call)
}

func (s *Server) getLoad() scheduler.Load {
	return scheduler.Load{Now: time.Since(s.startedAt), QueueDelay: s.config.Backend.GetQueueDelay(), HasStallBacklog: s.config.HasStallBacklog != nil && s.config.HasStallBacklog()}
}

// openFlow returns the flow of the RPC of ctx. A client that keeps a stream open has one for its
// connection. Others may use a new connection for each request, so those of one host share a flow.
func (s *Server) openFlow(ctx context.Context, isPerConnection bool) *scheduler.Flow {
	return s.scheduler.OpenFlow(s.accounts.Find(ctx), getFlowClient(ctx, isPerConnection))
}

func getFlowClient(ctx context.Context, isPerConnection bool) (client string) {
	if caller, found := peer.FromContext(ctx); found && caller.Addr != nil {
		if client = caller.Addr.String(); !isPerConnection {
			client, _, _ = net.SplitHostPort(client)
		}
	}
	return client
}

// admitCalls returns those of calls that start now. The others are passed to their scheduledReceiver later.
func (s *Server) admitCalls(flow *scheduler.Flow, calls []*rpc.Call) []*rpc.Call {
	if len(calls) == 0 {
		return calls
	}
	started, needsDispatch := s.scheduler.Admit(flow, calls, s.getLoad())
	if needsDispatch {
		go s.dispatchCalls()
	}
	return started
}

// dispatchCalls runs for as long as calls wait. Completions cannot start them, because those run on the event loop.
func (s *Server) dispatchCalls() {
	var dispatched scheduler.Dispatched
	for isComplete := false; !isComplete; {
		time.Sleep(dispatchInterval)
		isComplete = s.scheduler.Dispatch(s.getLoad(), &dispatched)
		for _, call := range dispatched.Refused {
			// No client sees the refusal of a backfill.
			if scheduler.Class(call.Charge.Class) != scheduler.ClassBackfill {
				s.shedCount.Add(1)
				failCall(call, errNodeOverloaded)
			}
		}
		visitByReceiver(dispatched.Started, scheduledReceiver.startCalls)
		visitByReceiver(dispatched.Refused, scheduledReceiver.Complete)
		dispatched.Started, dispatched.Refused = rpc.Truncate(dispatched.Started), rpc.Truncate(dispatched.Refused)
	}
}

func visitByReceiver(calls []*rpc.Call, visit func(scheduledReceiver, []*rpc.Call)) {
	groups := map[rpc.Receiver][]*rpc.Call{}
	for len(calls) > 0 {
		receiver, count := calls[0].Receiver, 1
		for count < len(calls) && calls[count].Receiver == receiver {
			count++
		}
		groups[receiver], calls = append(groups[receiver], calls[:count]...), calls[count:]
	}
	for receiver, group := range groups {
		visit(receiver.(scheduledReceiver), group)
	}
}

// checkQueuedCall returns why a call of the RPC of ctx must not start after its wait in the scheduler, or nil.
func checkQueuedCall(ctx context.Context) *protocol.Error {
	if failure := findOpenCall(ctx).checkToken(); failure != nil {
		return failure
	} else if ctx.Err() != nil {
		return errNodeOverloaded
	}
	return nil
}

func (s *batchStream) startCalls(calls []*rpc.Call) {
	s.runIsolated(func() { s.startQueuedCalls(calls) })
}

func (s *batchStream) startQueuedCalls(calls []*rpc.Call) {
	if failure := checkQueuedCall(s.call.ctx); failure != nil {
		for _, call := range calls {
			failCall(call, failure)
		}
		s.Complete(calls)
		return
	}
	var handlerCalls []*rpc.Call
	calls = slices.DeleteFunc(calls, func(call *rpc.Call) bool {
		if call.Charge.HasHandler {
			handlerCalls = append(handlerCalls, call)
		}
		return call.Charge.HasHandler
	})
	if len(calls) > 0 {
		s.server.config.Backend.Submit(calls)
	}
	s.startHandlers(handlerCalls)
}

// unaryTicket takes the place of a unary RPC's call in the scheduler, because the Backend may keep that call after the RPC.
type unaryTicket struct {
	server *Server
	flow   *scheduler.Flow
	call   rpc.Call
	isHot  bool
	// isStarted gets one value if the ticket has had to wait.
	isStarted chan bool
}

func (t *unaryTicket) startCalls([]*rpc.Call) { t.isStarted <- true }

func (t *unaryTicket) Complete([]*rpc.Call) { t.isStarted <- false }

func (s *Server) newTicket(ctx context.Context) *unaryTicket {
	return &unaryTicket{server: s, flow: s.openFlow(ctx, false), isStarted: make(chan bool, 1)}
}

// paceExport waits until the node has spare capacity for a message that the stream of fullMethod is about to send, if that is an export.
func (s *Server) paceExport(ctx context.Context, fullMethod string, message any) {
	bytesPerUnit, isExport := exportBytesPerUnit[fullMethod]
	if sized, hasSize := message.(interface{ SizeVT() int }); isExport && hasSize {
		ticket := s.newTicket(ctx)
		defer ticket.close()
		ticket.waitForStart(ctx, &rpc.Call{Charge: rpc.Charge{Class: uint8(scheduler.ClassExport), Estimate: uint32(1 + sized.SizeVT()/bytesPerUnit)}})
	}
}

// openFixedCostTicket waits until work of a known cost may start, and counts it against the caller's rate. It returns nil for a refusal. The caller closes a ticket.
func (s *Server) openFixedCostTicket(ctx context.Context, class scheduler.Class, cost int) *unaryTicket {
	ticket, call := s.newTicket(ctx), &rpc.Call{Charge: rpc.Charge{Class: uint8(class), Estimate: uint32(cost)}}
	if !ticket.waitForStart(ctx, call) {
		ticket.close()
		return nil
	}
	s.chargeAccount(ctx, call)
	return ticket
}

// openTicket is shedLoad for a single request. It returns nil for a refusal. The caller closes a ticket.
func (s *Server) openTicket(ctx context.Context, kind grpccodec.Kind, request grpccodec.Message) *unaryTicket {
	ticket := s.newTicket(ctx)
	pressure := s.scheduler.GetPressure(ticket.flow, 1, time.Since(s.startedAt))
	if !pressure.MayWait {
		return ticket
	}
	var batch grpccodec.Batch
	batch.IDs[kind], batch.Elements[kind] = []uint64{0}, [][]byte{grpccodec.AppendMessage(nil, request)}
	hotFlags := s.filterBatch(&pressure, hasBulkHeader(ctx), &batch, new(refusedIDs), nil)
	if len(hotFlags) == 0 {
		ticket.close()
		return nil
	}
	ticket.isHot = hotFlags[0]
	return ticket
}

// waitForStart reports whether call may start. Otherwise it gives call a refusal. The scheduler bounds the wait.
func (t *unaryTicket) waitForStart(ctx context.Context, call *rpc.Call) bool {
	if t.call.Charge, t.call.Receiver = call.Charge, t; t.isHot {
		markHot(&t.call)
	}
	if len(t.server.admitCalls(t.flow, []*rpc.Call{&t.call})) > 0 {
		return true
	}
	failure := errNodeOverloaded
	if <-t.isStarted {
		failure = checkQueuedCall(ctx)
	}
	if failure != nil {
		failCall(call, failure)
	}
	return failure == nil
}

// recordResult takes the cost of a completed call.
func (t *unaryTicket) recordResult(ctx context.Context, call *rpc.Call) {
	chargeScan(call)
	t.server.chargeAccount(ctx, call)
	t.call.Charge.Used, t.call.Result.Code = call.Charge.Used, call.Result.Code
}

func (t *unaryTicket) close() {
	t.server.scheduler.Finish(t.flow, []*rpc.Call{&t.call})
	t.server.scheduler.CloseFlow(t.flow)
}
