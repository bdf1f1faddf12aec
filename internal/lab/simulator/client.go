package simulator

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// attempt is one call from a client to one node. Partitions do not affect
// clients, so they reach both sides of one.
type attempt struct {
	process *process
	// done gets nil after a timeout. It is nil once it has been called.
	done func(*rpc.Call)
}

func (a *attempt) finish(call *rpc.Call) {
	if done := a.done; done != nil {
		a.done = nil
		done(call)
	}
}

// Complete implements rpc.Receiver.
func (a *attempt) Complete(calls []*rpc.Call) {
	if call := calls[0]; a.process.isAlive() && !a.process.isLost && !slices.Contains(a.process.unansweredShards, call.Shard) {
		a.process.scheduleAfter(50*time.Microsecond, func() { a.finish(call) })
	}
}

// sendCall sends call to entry, and waits 3 s for it. If entry is nil, it picks a
// node, usually of the shard's region, and a timeout that may be too short.
func (s *simulation) sendCall(entry *machine, call *rpc.Call, done func(*rpc.Call)) {
	entry, timeout := s.selectEntry(entry, call.Shard)
	s.submitCall(entry, timeout, call, done)
}

func (s *simulation) selectEntry(entry *machine, owner topology.ShardID) (*machine, time.Duration) {
	timeout := 3 * time.Second
	if entry == nil {
		timeout = drawElement(s.random, []time.Duration{20 * time.Millisecond, time.Second, time.Second, timeout, timeout})
	}
	for isRoaming := s.random.drawBool(0.15); entry == nil; {
		if candidate := drawElement(s.random, s.machines); isRoaming || candidate.region == owner.Region() {
			entry = candidate
		}
	}
	return entry, timeout
}

func (s *simulation) submitCall(entry *machine, timeout time.Duration, call *rpc.Call, done func(*rpc.Call)) {
	sent := &attempt{process: entry.process, done: done}
	if entry.process == nil {
		timeout = time.Millisecond
	} else {
		call.Receiver = sent
		entry.process.submit(call)
	}
	s.scheduleAfter(timeout, func() { sent.finish(nil) })
}

// write is one logical request, which its client retries with the same key.
type write struct {
	request *sunreachv1.WriteRequest
	// entry, if set, receives every attempt.
	entry *machine
	// isRepeat says that a call of the key is already recorded, or will be.
	isRepeat bool
	// acceptsRefusal makes the client give up if the first attempt is refused.
	acceptsRefusal bool
	// wait, if set, replaces the random wait for a pending result.
	wait time.Duration
	// isUnrecorded keeps the write out of the history, because the workload checks its result itself.
	isUnrecorded bool
	// onAttempt, if set, gets each attempt's response, which is nil after a timeout.
	onAttempt func(*sunreachv1.WriteResponse)
	// done, if set, gets the last response.
	done func(*sunreachv1.WriteResponse)
}

func (s *simulation) startWrite(pending write) {
	s.unfinishedCount++
	if s.observer != nil {
		s.observer.RecordInvocation(pending.request, s.getWallTime())
	}
	owner, encoded := s.encodeWrite(pending.request)
	s.attemptWrite(&pending, owner, encoded, 10*time.Millisecond)
}

func (s *simulation) encodeWrite(request *sunreachv1.WriteRequest) (owner topology.ShardID, encoded []byte) {
	return s.encodeWriteAt(s.world.GetClusterVersion(), request)
}

// encodeWriteAt is encodeWrite for a node that knows of version.
func (s *simulation) encodeWriteAt(version format.Version, request *sunreachv1.WriteRequest) (owner topology.ShardID, encoded []byte) {
	translator := protocol.Translator{Layout: s.world.Regions, Catalog: s.catalog, Version: version, GetCellTime: s.getWallTime().Time, HasOperatorToken: true}
	translator.FillSeed = func(seed []byte) { binary.LittleEndian.PutUint64(seed, s.random.Uint64()) }
	translated, failure := translator.TranslateWrite(request)
	if failure != nil {
		s.failRun("the workload made an invalid request {%v}: %v", request, failure)
	}
	return s.world.GetShardMap().GetPlayerShard(translated.Player), translated.Append(nil)
}

func (s *simulation) attemptWrite(pending *write, owner topology.ShardID, encoded []byte, backoff time.Duration) {
	invoked := s.getWallTime()
	if pending.isRepeat && pending.request.GetBuyDrop() != nil {
		_, encoded = s.encodeWrite(pending.request) // Each attempt has its own time of arrival.
	}
	wait := cmp.Or(pending.wait, drawElement(s.random, []time.Duration{0, 300 * time.Millisecond, 2 * time.Second}))
	call := &rpc.Call{Shard: owner, Command: encoded, IdempotencyKey: []byte(pending.request.IdempotencyKey), Wait: wait}
	entry, timeout := s.selectEntry(pending.entry, owner)
	if entry.process != nil && entry.process.engine.GetWorld().GetClusterVersion() > s.world.GetClusterVersion() {
		// Each node translates for the version that it knows of.
		_, call.Command = s.encodeWriteAt(entry.process.engine.GetWorld().GetClusterVersion(), pending.request)
	}
	s.submitCall(entry, timeout, call, func(call *rpc.Call) {
		var response *sunreachv1.WriteResponse
		if call != nil {
			response = protocol.BuildWriteResponse(&call.Result, s.world.Regions, s.catalog)
			s.traceEvent(0, call.Result.Append(nil))
			s.result.EventCounts["write_"+call.Result.Code.String()]++
		}
		s.logger.Debug("write", "invoked", invoked-startTime, "shard", owner, "request", pending.request, "response", response)
		if !pending.isUnrecorded {
			s.writer.RecordWrite(pending.request, response, history.Call{Invoked: invoked, Completed: s.getWallTime(), IsRepeat: pending.isRepeat})
		}
		if s.observer != nil && !pending.isUnrecorded {
			s.observer.RecordResponse(pending.request, response, s.getWallTime())
		}
		if bid := pending.request.GetBid(); s.observer != nil && bid != nil {
			s.observer.RecordBidAttempt(bid.ListingId, response, invoked)
		}
		if pending.onAttempt != nil {
			pending.onAttempt(response)
		}
		switch outcome := response.GetOutcome(); {
		case outcome == sunreachv1.Outcome_OUTCOME_OK, outcome == sunreachv1.Outcome_OUTCOME_REJECTED,
			outcome == sunreachv1.Outcome_OUTCOME_ERROR && call.Result.Code != command.CodeUpgradeNotFinalized, // Another node knows of the finalization.
			outcome == sunreachv1.Outcome_OUTCOME_REFUSED && pending.acceptsRefusal:
			if s.unfinishedCount--; pending.done != nil {
				pending.done(response)
			}
		default:
			pending.isRepeat, pending.acceptsRefusal = true, false
			s.scheduleAfter(s.random.drawDuration(0, backoff), func() { s.attemptWrite(pending, owner, encoded, min(4*backoff, time.Second)) })
		}
	})
}

// startRead makes one attempt, and calls done, if it is set, with the answer or nil.
func (s *simulation) startRead(entry *machine, request *sunreachv1.ReadRequest, done func(*sunreachv1.ReadResponse)) {
	translator := protocol.Translator{Layout: s.world.Regions, Catalog: s.catalog, Version: s.world.GetClusterVersion()}
	owner, _, failure := translator.ValidateRead(request)
	if failure != nil {
		s.failRun("the workload made an invalid read {%v}: %v", request, failure)
	}
	invoked := s.getWallTime()
	s.sendCall(entry, &rpc.Call{Shard: owner, Query: request, EncodedResponse: []byte{}}, func(call *rpc.Call) {
		var response *sunreachv1.ReadResponse
		if call != nil && call.HasResponse() {
			response = new(sunreachv1.ReadResponse)
			s.requireNoError(response.UnmarshalVT(grpccodec.AppendMessage(call.EncodedResponse, call.Response)))
			s.result.EventCounts["read_answered"]++
			s.logger.Debug("read", "invoked", invoked-startTime, "leader", call.Leader, "request", request, "response", response)
			s.writer.RecordRead(request, response, invoked, s.getWallTime())
		}
		if done != nil {
			done(response)
		}
	})
}
