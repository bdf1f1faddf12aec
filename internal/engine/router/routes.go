package router

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const (
	// routingTimeout is how long a call waits for its shard to have a leader.
	routingTimeout = 1500 * time.Millisecond
	// electionWait is how long a replica that has lost its leader keeps calls before
	// it probes its peers, which may still reach the leader in a partial partition.
	electionWait = 400 * time.Millisecond
	// maxHopCount stops a call or a segment that stale hints send in a circle. It allows an alternate route, a gateway and three bypasses.
	maxHopCount = 6
)

// route is what this node knows about one shard.
type route struct {
	// replica is nil unless the shard is loaded here, and sequencer unless it is led here.
	replica   *localReplica
	sequencer Sequencer
	// candidates are the other nodes of the shard's cell.
	candidates []topology.NodeID
	// leader is a hint. A wrong one costs a hop or a timeout.
	leader topology.NodeID
	term   uint64
	// bypass is the node through which a probe has reached the leader, or zero.
	bypass topology.NodeID
	search bypassSearch
	outage outage
	// As a gateway, the node has relayed segments of remoteOrigins in this term,
	// and a probe at probedAt that has no answer yet.
	remoteOrigins []topology.NodeID
	probedAt      time.Duration
	// returnHops has, by origin, the node that relayed the latest segment to this one, if one did.
	returnHops map[topology.NodeID]returnHop
}

// localReplica is what Raft has told this node's replica.
type localReplica struct {
	knownLeader topology.NodeID
	// electionWaitEndsAt applies while knownLeader is zero.
	electionWaitEndsAt time.Duration
}

func (r *Router) getRoute(shard topology.ShardID) *route {
	return &r.routes[shard.Region()][shard.Index()]
}

// SetReplica says whether shard is loaded on this node. A new replica knows no leader.
func (r *Router) SetReplica(shard topology.ShardID, isLoaded bool) {
	route := r.getRoute(shard)
	if route.replica = nil; isLoaded {
		route.replica = new(localReplica)
	}
}

// HasReplica reports whether shard is loaded on this node.
func (r *Router) HasReplica(shard topology.ShardID) bool { return r.getRoute(shard).replica != nil }

// ObserveLeader records the leader that the local replica of shard knows, or zero.
func (r *Router) ObserveLeader(shard topology.ShardID, leader topology.NodeID, term uint64) {
	if replica := r.getRoute(shard).replica; leader != replica.knownLeader {
		replica.knownLeader, replica.electionWaitEndsAt = leader, r.node.Now+electionWait
		if leader != 0 && leader != r.node.ID {
			r.learnLeader(shard, leader, term)
		}
	}
}

// AddSequencer routes shard to sequencer. It tells every node that sends to this
// one directly, so that none waits for a timeout on the previous leader.
func (r *Router) AddSequencer(shard topology.ShardID, term uint64, sequencer Sequencer) {
	r.getRoute(shard).sequencer, r.sequencers = sequencer, append(r.sequencers, sequencer)
	r.learnLeader(shard, r.node.ID, term)
	r.peers.Visit(func(to *peer.Peer) {
		if to.Cell.Region == r.node.Region || !r.regions[r.node.Region].isLarge {
			r.sendLeader(to, shard, r.node.ID, term)
		}
	})
}

// RemoveSequencer undoes AddSequencer.
func (r *Router) RemoveSequencer(shard topology.ShardID) {
	route := r.getRoute(shard)
	r.sequencers = slices.DeleteFunc(r.sequencers, func(sequencer Sequencer) bool { return sequencer == route.sequencer })
	route.sequencer = nil
	r.ScheduleRetry()
}

// FindNextHop returns the peer to which this node would send its own traffic for shard, or nil while it has none.
func (r *Router) FindNextHop(shard topology.ShardID) *peer.Peer {
	return r.selectNextHop(shard, r.node.ID, 0).getPeer()
}

// GetCandidates returns the presumed leader of shard, which may be zero, and the other nodes of its cell.
func (r *Router) GetCandidates(shard topology.ShardID) (leader topology.NodeID, candidates []topology.NodeID) {
	route := r.getRoute(shard)
	return route.leader, route.candidates
}

// getPeer returns nil for a nil link.
func (l *link) getPeer() *peer.Peer {
	if l == nil {
		return nil
	}
	return l.Peer
}

// isAwaitingElection reports whether the local replica has lost its leader within electionWait, or is about to lead.
func (r *Router) isAwaitingElection(replica *localReplica) bool {
	return replica != nil && (replica.knownLeader == r.node.ID || replica.knownLeader == 0 && r.node.Now < replica.electionWaitEndsAt)
}

// getNextHop returns the peer to send a shard's traffic to, or nil if the traffic should wait for
// an election or a bypass. Only traffic that originates here takes the region's alternate route.
func (r *Router) getNextHop(shard topology.ShardID, isOrigin bool) *link {
	path, route := &r.regions[shard.Region()], r.getRoute(shard)
	if path.alternateRoute != 0 && isOrigin && r.links[path.alternateRoute] != nil {
		return r.links[path.alternateRoute]
	}
	if path.gateway == nil {
		replica := route.replica
		switch {
		case replica != nil && replica.knownLeader != 0:
			r.setLeaderHint(shard, replica.knownLeader)
		case r.links[route.leader] == nil:
			r.rotateLeader(shard, route.leader)
		}
		if leader := r.links[route.leader]; r.isUsable(leader) && (replica == nil || replica.knownLeader != 0) {
			route.bypass, route.search.isRunning = 0, false
			return leader
		}
	}
	if route.bypass != 0 && r.isUsable(r.links[route.bypass]) {
		return r.links[route.bypass]
	}
	return path.gateway
}

func (r *Router) setLeaderHint(shard topology.ShardID, node topology.NodeID) {
	if route := r.getRoute(shard); route.leader != node {
		route.leader = node
		if r.config.OnLeader != nil {
			r.config.OnLeader(shard, node)
		}
	}
}

// rotateLeader moves a shard's hint off a node that has failed to answer.
func (r *Router) rotateLeader(shard topology.ShardID, failedNode topology.NodeID) {
	if route := r.getRoute(shard); route.leader == failedNode && route.sequencer == nil {
		next := (slices.Index(route.candidates, failedNode) + 1) % len(route.candidates)
		r.setLeaderHint(shard, route.candidates[next])
	}
}

// learnLeader redirects a shard's calls and messages to the leader of a new term.
func (r *Router) learnLeader(shard topology.ShardID, node topology.NodeID, term uint64) {
	route := r.getRoute(shard)
	if term < route.term {
		return
	}
	r.setLeaderHint(shard, node)
	r.endOutage(shard)
	r.ScheduleRetry()
	for _, to := range r.openLinks {
		if to.ID != node && to != r.regions[shard.Region()].gateway {
			r.redirectForwardedCalls(to, func(call *rpc.Call) bool { return call.Shard == shard })
		}
	}
	route.term = term
	r.relayAnnouncement(shard, node, term)
	for _, sequencer := range r.sequencers {
		sequencer.Rewind(shard)
	}
}

func (r *Router) sendLeader(to *peer.Peer, shard topology.ShardID, node topology.NodeID, term uint64) {
	r.peers.ScheduleUrgentFrame(to)
	AppendLeader(to, shard, node, term)
}

// AppendLeader adds to the peer's next frame that node leads shard in term.
func AppendLeader(to *peer.Peer, shard topology.ShardID, node topology.NodeID, term uint64) {
	to.Live = append(to.Live, byte(peer.RecordLeader))
	for _, field := range [...]uint64{uint64(shard), uint64(node), term} {
		to.Live = binary.AppendUvarint(to.Live, field)
	}
}

func (r *Router) receiveLeader(decoder *wire.Decoder) {
	shard, node, term := r.node.ReadShard(decoder), topology.NodeID(decoder.ReadUvarint()), decoder.ReadUvarint()
	if decoder.Err() != nil || r.links[node] == nil {
		return
	}
	if route := r.getRoute(shard); term != route.term || node != route.leader {
		r.learnLeader(shard, node, term)
	}
}
