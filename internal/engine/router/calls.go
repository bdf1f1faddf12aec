package router

import (
	"cmp"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const (
	// maxCallCount bounds the calls that a node holds, in all states.
	maxCallCount = 1 << 20
	// unreachableHotKeyRetryDelay bounds the retries of a hot key behind a partition. The clients' retry budget does not
	// cover region_unreachable, and with the default delay a call of 10 s makes 27 attempts.
	unreachableHotKeyRetryDelay = 4 * time.Second
)

// Submit starts calls. It does not retain the slice.
func (r *Router) Submit(calls []*rpc.Call) {
	for _, call := range rpc.IterateCalls(calls, false) {
		call.Attempt = rpc.Attempt{}
		r.startCall(call)
	}
}

// SubmitInternal starts a call of the event loop itself. Its Receiver runs as soon as it completes.
func (r *Router) SubmitInternal(call *rpc.Call) {
	call.Attempt = rpc.Attempt{Origin: r.node.ID}
	r.startCall(call)
}

func (r *Router) startCall(call *rpc.Call) {
	call.SubmittedAt, call.Leader = r.node.Now, 0
	call.SetResponse(nil)
	if call.Command != nil && call.Header.Operation == 0 {
		call.SetCommand(call.Command)
	}
	r.callCount++
	r.startedCallCount++
	switch {
	case !r.node.World.Regions.HasShard(call.Shard):
		r.FailCall(call, command.CodeUnavailable) // The caller may know of an added region before this node does.
	case r.callCount > maxCallCount:
		r.FailCall(call, command.CodeOverloaded)
	case !r.config.PrepareCall(call):
		r.CompleteCall(call)
	default:
		r.RouteCall(call)
	}
}

// RouteCall passes a started call to the local leader or the next hop, holds it for an election, or fails it.
func (r *Router) RouteCall(call *rpc.Call) {
	if sequencer := r.getRoute(call.Shard).sequencer; sequencer != nil {
		sequencer.AcceptCall(call)
		return
	}
	nextHop := r.selectNextHop(call.Shard, cmp.Or(call.Origin, r.node.ID), call.HopCount)
	switch {
	case r.health.IsIsolated():
		// Failing at once makes the clients move to another node.
		r.FailCall(call, command.CodeUnavailable)
	case r.node.Unreachable.Contains(call.Shard.Region()):
		r.FailCall(call, command.CodeRegionUnreachable)
	case r.node.Now >= getRoutingDeadline(call) || call.HopCount >= maxHopCount:
		r.FailCall(call, command.CodeUnavailable)
	case r.hasNoRoute(call.Shard):
		r.refuseUnroutableCall(call)
	case nextHop == nil:
		r.DeferCall(call)
	default:
		r.forwardCall(call, nextHop)
	}
}

// getRoutingDeadline returns the time from which call fails instead of being forwarded.
// A redirected call may have spent routingTimeout on the previous route, so it gets
// as long as its first copy had for a result. That also bounds the repeats on a flapping path.
func getRoutingDeadline(call *rpc.Call) time.Duration {
	if call.IsRedirected {
		return max(call.SubmittedAt+call.Wait, call.ResumedAt) + rpc.ForwardingTimeout
	}
	return max(call.SubmittedAt, call.ResumedAt) + routingTimeout
}

// DeferCall routes call again after the next route change or tick.
func (r *Router) DeferCall(call *rpc.Call) {
	call.EnterStage(rpc.StageLeaderWait, r.node.Now)
	r.unroutedCalls = append(r.unroutedCalls, call)
}

// RepeatCall routes call again at the end of a cycle.
func (r *Router) RepeatCall(call *rpc.Call) {
	r.DeferCall(call)
	r.ScheduleRetry()
}

// ResumeCall repeats a call that Config.SuspendCall has taken, with a new routing timeout.
func (r *Router) ResumeCall(call *rpc.Call) {
	call.Result, call.ResumedAt = command.Result{}, r.node.Now
	r.RepeatCall(call)
}

// ScheduleRetry makes the next RetryDeferred route the deferred calls and segments again.
func (r *Router) ScheduleRetry() { r.hasRouteChange = true }

// RetryDeferred runs once per cycle.
func (r *Router) RetryDeferred() {
	if !r.hasRouteChange {
		return
	}
	calls, segments := r.unroutedCalls, r.unroutedSegments
	r.unroutedCalls, r.unroutedSegments, r.hasRouteChange = nil, nil, false
	for _, segment := range segments {
		r.routeSegment(segment)
	}
	for _, call := range calls {
		r.RouteCall(call)
	}
}

// FailCall completes a call that was not executed.
func (r *Router) FailCall(call *rpc.Call, code command.Code) {
	call.SetFailure(code)
	r.CompleteCall(call)
}

// isTransient reports whether a later copy of a write that got result can still execute.
func isTransient(result *command.Result) bool {
	code, outcome := result.Code, result.GetOutcome()
	return outcome == command.OutcomeRefused || outcome == command.OutcomeError && code.IsTemporary() ||
		code == command.CodeStaleLease || code == command.CodeUnknownAsset || code == command.CodeKeyInFuture || code == command.CodeUpgradeNotFinalized
}

// CompleteCall returns call, which has its Result, to its origin, unless that Result asks for a repetition.
func (r *Router) CompleteCall(call *rpc.Call) {
	if call.Origin == 0 && r.config.SuspendCall(call) {
		return
	}
	isRedirect := call.Result.Code == command.CodeKeyRedirect
	if isRedirect {
		call.SetCommand(command.ReplaceKey(call.Command, call.Result.GetRedirectKey()))
	}
	if isRedirect || call.Origin == 0 && r.config.ReviseCall(call) {
		call.Result = command.Result{}
		r.RepeatCall(call)
		return
	}
	r.callCount--
	call.EndStages(r.node.Now)
	if call.MayHaveEffect && isTransient(&call.Result) {
		call.SetFailure(command.CodeUnknown)
	}
	if call.HasHotKey && call.Result.Code == command.CodeRegionUnreachable {
		call.Result.Value = unreachableHotKeyRetryDelay.Milliseconds()
	}
	switch call.Origin {
	case 0:
		r.statistics.recordCall(call, r.node.Now)
		r.completions.add(call)
	case r.node.ID:
		// The end of the cycle would be too late for what the Receiver routes or sends.
		call.Receiver.Complete([]*rpc.Call{call})
	default:
		r.sendResult(call)
		if r.config.OnForwardedCall != nil {
			r.config.OnForwardedCall(call, r.node.Now)
		}
	}
}

// GetOpenCallCount returns the number of calls that have started and not completed.
func (r *Router) GetOpenCallCount() int { return r.callCount }

// TakeStartedCallCount returns the number of calls that have started since its last call.
func (r *Router) TakeStartedCallCount() (count int) {
	count, r.startedCallCount = r.startedCallCount, 0
	return count
}

// DeliverCompletions passes the cycle's completed calls to their receivers.
func (r *Router) DeliverCompletions() { r.completions.deliver() }

// completions groups a cycle's completed calls by Receiver, so that a stream
// wakes once per cycle.
type completions struct {
	indexes   map[rpc.Receiver]int
	receivers []rpc.Receiver
	calls     [][]*rpc.Call
	lastIndex int
}

func (c *completions) add(call *rpc.Call) {
	if len(c.receivers) == 0 || c.receivers[c.lastIndex] != call.Receiver {
		index, exists := c.indexes[call.Receiver]
		if !exists {
			index = len(c.receivers)
			c.indexes[call.Receiver] = index
			c.receivers = append(c.receivers, call.Receiver)
			if index == len(c.calls) {
				c.calls = append(c.calls, nil)
			}
		}
		c.lastIndex = index
	}
	c.calls[c.lastIndex] = append(c.calls[c.lastIndex], call)
}

func (c *completions) deliver() {
	for index, receiver := range c.receivers {
		receiver.Complete(c.calls[index])
		c.calls[index] = rpc.Truncate(c.calls[index])
	}
	clear(c.indexes)
	c.receivers = rpc.Truncate(c.receivers)
}
