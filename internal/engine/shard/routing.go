package shard

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	// routingTimeout is how long a call waits for its shard to have a leader.
	routingTimeout = 1500 * time.Millisecond
	// detourDelay is how long a replica that has lost its leader keeps calls before
	// it tries a peer, which may still reach the leader in a partial partition.
	detourDelay = 400 * time.Millisecond
	// maxHopCount stops a call that stale hints send in a circle.
	maxHopCount = 3
)

// route is what this node knows about one shard.
type route struct {
	// replica is nil unless the shard is loaded here.
	replica *replica
	// candidates are the other nodes of the shard's cell.
	candidates []topology.NodeID
	// leader is a hint. A wrong one costs a hop or a timeout.
	leader topology.NodeID
	term   uint64
	// As a gateway, the node has relayed segments of remoteOrigins in this term,
	// and a probe at probedAt that has no answer yet.
	remoteOrigins []topology.NodeID
	probedAt      time.Duration
	// returnHops has, by origin, the node outside the cell that relayed the latest segment, if one did.
	returnHops map[topology.NodeID]topology.NodeID
}

func (e *Engine) getRoute(shard topology.ShardID) *route {
	return &e.routes[shard.Region()][shard.Index()]
}

// getLocalLeader returns the shard's sequencer if it runs on this node.
func (e *Engine) getLocalLeader(shard topology.ShardID) *leader {
	if replica := e.getRoute(shard).replica; replica != nil {
		return replica.leader
	}
	return nil
}

// getNextHop returns the peer to send a shard's traffic to, or nil if the traffic
// should wait for an election. Traffic that originates here may take a detour,
// through a peer that is not known to lead, around a partial partition.
func (e *Engine) getNextHop(shard topology.ShardID, isOrigin bool) *peer {
	if detour := e.detours[shard.Region()]; detour != 0 && isOrigin && e.peers[detour] != nil {
		return e.peers[detour]
	}
	if gateway := e.gateways[shard.Region()]; gateway != nil {
		return gateway
	}
	route := e.getRoute(shard)
	replica := route.replica
	switch {
	case replica != nil && replica.knownLeader != 0:
		e.setLeaderHint(shard, replica.knownLeader)
	case e.peers[route.leader] == nil:
		e.rotateLeader(shard, route.leader)
	}
	presumedLeader := e.peers[route.leader]
	if presumedLeader != nil && e.health.IsUnresponsive(route.leader) {
		for _, candidate := range route.candidates {
			if isOrigin && !e.health.IsUnresponsive(candidate) {
				return e.peers[candidate]
			}
		}
		return nil
	}
	if presumedLeader != nil && presumedLeader.hasLostRoute() {
		return cmp.Or(e.findBypass(route, isOrigin), presumedLeader)
	}
	if replica != nil && replica.knownLeader == 0 && (!isOrigin || e.now < replica.detourAt) {
		return nil
	}
	return presumedLeader
}

func (e *Engine) routeCall(call *Call) {
	if leader := e.getLocalLeader(call.Shard); leader != nil {
		leader.acceptCall(call)
		return
	}
	nextHop := e.getNextHop(call.Shard, call.HopCount == 0)
	switch {
	case e.health.IsIsolated():
		// Failing at once makes the clients move to another node.
		e.failCall(call, command.CodeUnavailable)
	case e.unreachable.Contains(call.Shard.Region()):
		e.failCall(call, command.CodeRegionUnreachable)
	case e.now >= getRoutingDeadline(call) || call.HopCount >= maxHopCount:
		e.failCall(call, command.CodeUnavailable)
	case nextHop == nil:
		e.deferCall(call)
	default:
		e.forwardCall(call, nextHop)
	}
}

// getRoutingDeadline returns the time from which call fails instead of being forwarded.
// A redirected call may have spent routingTimeout on the previous route, so it gets
// as long as its first copy had for a result. That also bounds the repeats on a flapping path.
func getRoutingDeadline(call *Call) time.Duration {
	if call.IsRedirected {
		return call.SubmittedAt + call.Wait + forwardingTimeout
	}
	return call.SubmittedAt + routingTimeout
}

// deferCall routes call again after the next route change or tick.
func (e *Engine) deferCall(call *Call) { e.unroutedCalls = append(e.unroutedCalls, call) }

func (e *Engine) retryUnrouted() {
	if !e.hasRouteChange {
		return
	}
	calls, segments := e.unroutedCalls, e.unroutedSegments
	e.unroutedCalls, e.unroutedSegments, e.hasRouteChange = nil, nil, false
	for _, segment := range segments {
		e.routeSegment(segment)
	}
	for _, call := range calls {
		e.routeCall(call)
	}
}

func (e *Engine) setLeaderHint(shard topology.ShardID, node topology.NodeID) {
	if route := e.getRoute(shard); route.leader != node {
		route.leader = node
		if e.config.OnLeader != nil {
			e.config.OnLeader(shard, node)
		}
	}
}

// rotateLeader moves a shard's hint off a node that has failed to answer.
func (e *Engine) rotateLeader(shard topology.ShardID, failedNode topology.NodeID) {
	if route := e.getRoute(shard); route.leader == failedNode && e.getLocalLeader(shard) == nil {
		next := (slices.Index(route.candidates, failedNode) + 1) % len(route.candidates)
		e.setLeaderHint(shard, route.candidates[next])
	}
}

// learnLeader redirects a shard's calls and messages to the leader of a new term.
func (e *Engine) learnLeader(shard topology.ShardID, node topology.NodeID, term uint64) {
	route := e.getRoute(shard)
	if term < route.term {
		return
	}
	e.setLeaderHint(shard, node)
	e.hasRouteChange = true
	for _, peer := range e.forwardPeers {
		if peer.id != node && peer != e.gateways[shard.Region()] {
			e.redirectForwardedCalls(peer, func(call *Call) bool { return call.Shard == shard })
		}
	}
	route.term = term
	e.relayAnnouncement(shard, node, term)
	for _, replica := range e.replicas {
		if replica.leader != nil {
			replica.leader.sender.Rewind(shard)
		}
	}
}

// announceLeadership tells every node that sends to this one directly, so that
// none waits for a timeout on the previous leader.
func (e *Engine) announceLeadership(shard topology.ShardID, term uint64) {
	e.learnLeader(shard, e.self, term)
	e.visitPeers(func(to *peer) {
		if to.cell.Region == e.region || !e.largeRegions.Contains(e.region) {
			e.sendLeader(to, shard, e.self, term)
		}
	})
}

func (e *Engine) sendLeader(to *peer, shard topology.ShardID, node topology.NodeID, term uint64) {
	e.scheduleFrame(to, e.now)
	to.appendLeader(shard, node, term)
}

func (p *peer) appendLeader(shard topology.ShardID, node topology.NodeID, term uint64) {
	p.live = append(p.live, byte(recordLeader))
	for _, field := range [...]uint64{uint64(shard), uint64(node), term} {
		p.live = binary.AppendUvarint(p.live, field)
	}
}

func (e *Engine) receiveLeader(decoder *wire.Decoder) {
	shard, node, term := e.readShard(decoder), topology.NodeID(decoder.ReadUvarint()), decoder.ReadUvarint()
	if decoder.Err() != nil || e.peers[node] == nil {
		return
	}
	if route := e.getRoute(shard); term != route.term || node != route.leader {
		e.learnLeader(shard, node, term)
	}
}
