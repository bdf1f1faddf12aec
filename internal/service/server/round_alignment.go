package server

import (
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/scheduler"
)

// journal/aligned-rounds.md has the measurements behind these constants.
const (
	// A stream's lead is how long before a round its client is asked to send. It has to cover the round trip,
	// the client's timer and the decoding. A batch that misses its round adds leadIncrease, and any other
	// takes leadDecrease off, so about one batch in fifty is late.
	initialLead  = 3 * time.Millisecond
	minLead      = time.Millisecond
	leadIncrease = 500 * time.Microsecond
	leadDecrease = 10 * time.Microsecond
	// maxClientError is how much earlier than asked a client may send.
	maxClientError = 1500 * time.Microsecond

	// minForwardingLead covers a late timer and a cycle of the event loop.
	minForwardingLead = 1500 * time.Microsecond
)

// roundAlignment makes a stream's client send one message per commit round, just before it.
type roundAlignment struct {
	// leadChange is a time.Duration, relative to initialLead. Only the reader changes it.
	leadChange atomic.Int64
}

func (a *roundAlignment) getLead() time.Duration {
	return initialLead + time.Duration(a.leadChange.Load())
}

// observeArrival adapts the lead to an aligned message that is ready delay before its calls are due.
func (a *roundAlignment) observeArrival(delay, interval time.Duration) {
	lead := a.getLead()
	if delay > lead+maxClientError {
		lead += leadIncrease
	} else {
		lead -= leadDecrease
	}
	a.leadChange.Store(int64(max(min(lead, interval*2/3), minLead) - initialLead))
}

// describeRounds sets the fields of a response that is sent delay before the next round.
func (a *roundAlignment) describeRounds(response *sunreachv1.BatchResponse, delay, interval time.Duration) {
	if response.RoundIntervalUs, response.SendDelayUs = uint32(interval.Microseconds()), 0; interval != 0 {
		response.SendDelayUs = uint32(((delay + interval - a.getLead()%interval) % interval).Microseconds())
	}
}

// startBackendCalls starts those of a message's calls that the scheduler has admitted. It precedes the start of the message's handlers.
func (r *batchReader) startBackendCalls(calls []*rpc.Call, isAligned bool) {
	server, now := r.server, time.Now()
	delay, interval := server.config.Rounds.GetDelay(now)
	if interval == 0 || !isAligned {
		r.deferral.observeMessage(calls, len(r.handlerCalls))
	} else {
		r.deferral.end()
	}
	if interval == 0 {
		server.submitCalls(calls)
		return
	}
	local, forwarded, awaited := r.divideCalls(calls)
	dueDelay := delay
	if len(forwarded) > 0 {
		dueDelay -= server.getForwardingLead(interval)
	}
	if isAligned {
		r.alignment.observeArrival((dueDelay+interval)%interval, interval)
	}
	// A SendBatch cannot say that it is aligned.
	if elapsed := now.Sub(server.startedAt); len(awaited) > 0 && (isAligned || r.single != nil) {
		expiresAt := elapsed + delay + interval
		r.mutex.Lock()
		r.hold.awaitCalls(awaited, elapsed+dueDelay, expiresAt)
		r.mutex.Unlock()
		server.heldStreams.add(expiresAt-elapsed, heldStream{r.batchStream, expiresAt})
	}
	server.submitCalls(local)
	server.forwardCalls(forwarded, dueDelay)
}

// getForwardingLead returns how long before a round the calls for the region's other nodes leave. A call that
// misses its leader's round waits for a whole one, so the lead has twice the mean delay of a frame.
func (s *Server) getForwardingLead(interval time.Duration) time.Duration {
	return min(minForwardingLead+s.config.Rounds.GetRoundTrip(), interval*2/3)
}

// forwardCalls submits calls for the region's other nodes after delay, with those of all callers, in one frame for each node.
func (s *Server) forwardCalls(calls []*rpc.Call, delay time.Duration) {
	if delay <= 0 {
		s.submitCalls(calls)
	} else if len(calls) > 0 {
		s.forwarding.add(delay, calls...)
	}
}

// findRegionLeader returns the leader of call's shard if that is known and in region, and otherwise zero.
func (s *Server) findRegionLeader(call *rpc.Call, region topology.RegionID) topology.NodeID {
	if call.Shard.Region() != region {
		return 0
	}
	return s.config.Backend.GetLeader(call.Shard)
}

// unarySubmitter submits a lone call. Forwarding it alone would wake the event loop, and take a frame.
type unarySubmitter struct{ server *Server }

func (u unarySubmitter) Submit(calls []*rpc.Call) {
	s := u.server
	if delay, interval := s.config.Rounds.GetDelay(time.Now()); interval != 0 {
		if leader := s.findRegionLeader(calls[0], s.getRegion()); leader != 0 && leader != s.config.Node {
			s.forwardCalls(calls, delay-s.getForwardingLead(interval))
			return
		}
	}
	s.submitCalls(calls)
}

// divideCalls overwrites calls. The forwarded ones are for another node of the region. The awaited
// ones, of both lists, need one round of a node of the region, unlike those that a shard passes on to another.
func (r *batchReader) divideCalls(calls []*rpc.Call) (local, forwarded, awaited []*rpc.Call) {
	config, region := &r.server.config, r.server.getRegion()
	local, forwarded, awaited = calls[:0], r.forwardedCalls[:0], r.awaitedCalls[:0]
	for _, call := range calls {
		leader := r.server.findRegionLeader(call, region)
		if leader != 0 && (call.Query != nil || call.Header.Target == 0) && scheduler.Class(call.Charge.Class) != scheduler.ClassScan {
			awaited = append(awaited, call)
		}
		if leader == 0 || leader == config.Node {
			local = append(local, call)
		} else {
			forwarded = append(forwarded, call)
		}
	}
	r.forwardedCalls, r.awaitedCalls = forwarded, awaited
	return local, forwarded, awaited
}

func (s *Server) submitCalls(calls []*rpc.Call) {
	if len(calls) > 0 {
		s.config.Backend.Submit(calls)
	}
}
