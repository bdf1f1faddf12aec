package router

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// A node that has traffic for a shard, and no working link to its leader, sends probes through other nodes. A probe is
// an empty read, which only the leader answers. The first node through which one is answered is the shard's bypass.
// A node that gets a probe routes it like any call, so it may search for a bypass of its own.
// journal/route-discovery.md has the alternatives.
const (
	// probeInterval separates the rounds of probes for one shard.
	probeInterval = 300 * time.Millisecond
	// searchExpiry separates the probes that try a gateway again while its shard has a bypass.
	searchExpiry = 2 * time.Second
	// randomProbeCount is the number of nodes that a round probes outside this node's cell and the shard's.
	randomProbeCount = 2
)

// probeQuery identifies this node's probes.
var probeQuery = new(sunreachv1.ReadRequest)

// bypassSearch is the state of one shard's probes.
type bypassSearch struct {
	// isRunning is true from a round until an answer. probedAt and hopCount are those of the latest round.
	isRunning bool
	probedAt  time.Duration
	hopCount  uint8
}

func isProbe(call *rpc.Call) bool { return call.Query == probeQuery }

// isUsable takes a nil link.
func (r *Router) isUsable(to *link) bool {
	return to != nil && !to.hasLostRoute() && !r.health.IsUnresponsive(to.ID)
}

// selectNextHop is getNextHop for traffic that has come from previousHop, after hopCount hops. It sends the probes that are due.
func (r *Router) selectNextHop(shard topology.ShardID, previousHop topology.NodeID, hopCount uint8) *link {
	route := r.getRoute(shard)
	if route.bypass == previousHop {
		route.bypass = 0 // It no longer reaches the leader by itself.
	}
	to, gateway := r.getNextHop(shard, hopCount == 0), r.regions[shard.Region()].gateway
	switch {
	case to == nil:
		if r.beginOutage(shard); !r.isAwaitingElection(route.replica) {
			r.searchBypass(shard, hopCount)
		}
	case to != nil && to.ID == route.bypass && gateway != nil && r.node.Now >= route.search.probedAt+searchExpiry:
		// Its answer ends the bypass.
		route.search.probedAt = r.node.Now
		r.sendProbe(shard, gateway, hopCount)
	}
	return to
}

// searchBypass sends a round of probes if one is due. They continue the hopCount of the traffic
// that needs them, so the searches that they start on other nodes end when that traffic does.
func (r *Router) searchBypass(shard topology.ShardID, hopCount uint8) {
	route, now := r.getRoute(shard), r.node.Now
	search := &route.search
	switch {
	case hopCount >= maxHopCount || r.node.Cell == nil || r.node.Unreachable.Contains(shard.Region()):
		return
	case search.isRunning && now < search.probedAt+probeInterval && hopCount >= search.hopCount:
		return
	}
	search.isRunning, search.probedAt, search.hopCount = true, now, hopCount
	for _, candidate := range route.candidates {
		r.sendProbe(shard, r.links[candidate], hopCount)
	}
	shardCell := r.node.World.FindShardCell(shard)
	// Without a hop count, only the node after its origin forwards a segment to another cell.
	if shardCell != r.node.Cell && (r.countsSegmentHops() || hopCount == 0 && r.regions[shard.Region()].gateway == nil) {
		for _, node := range r.node.Cell.ListPeers() {
			r.sendProbe(shard, r.links[node.ID], hopCount)
		}
	}
	if r.countsSegmentHops() {
		r.probeOtherCells(shard, shardCell, hopCount)
	}
}

// probeOtherCells probes random nodes of this node's region and the shard's, outside this node's cell and shardCell.
func (r *Router) probeOtherCells(shard topology.ShardID, shardCell *topology.Cell, hopCount uint8) {
	var others []*link
	for index := range r.node.World.Cells {
		if cell := &r.node.World.Cells[index]; cell != shardCell && cell != r.node.Cell && (cell.Region == shard.Region() || cell.Region == r.node.Region) {
			others = append(others, r.links[cell.Nodes[r.config.Random.IntN(len(cell.Nodes))].ID])
		}
	}
	r.config.Random.Shuffle(len(others), func(left, right int) { others[left], others[right] = others[right], others[left] })
	for _, to := range others[:min(len(others), randomProbeCount)] {
		r.sendProbe(shard, to, hopCount)
	}
}

func (r *Router) sendProbe(shard topology.ShardID, to *link, hopCount uint8) {
	if r.isUsable(to) && !to.HasRefused {
		r.forwardProbe(shard, to, hopCount)
	}
}

func (r *Router) forwardProbe(shard topology.ShardID, to *link, hopCount uint8) {
	r.forwardCall(&rpc.Call{Shard: shard, Query: probeQuery, Attempt: rpc.Attempt{SubmittedAt: r.node.Now, HopCount: hopCount}}, to)
}

// receiveProbeResult takes a zero leader for a probe that has not reached one.
func (r *Router) receiveProbeResult(shard topology.ShardID, from *link, leader topology.NodeID) {
	route := r.getRoute(shard)
	switch {
	case leader == 0 || route.sequencer != nil:
	case from == r.regions[shard.Region()].gateway:
		route.bypass, route.search.isRunning = 0, false
	case !r.isUsable(r.links[route.bypass]) || from.ID == leader:
		if route.bypass, route.search.isRunning = from.ID, false; r.links[leader] != nil {
			r.setLeaderHint(shard, leader)
		}
		r.ScheduleRetry()
	}
}

// isRoutingFailure reports whether a call that ends with code may have found no way to its shard.
func isRoutingFailure(code command.Code) bool {
	return code == command.CodeUnavailable || code == command.CodeUnknown || code == command.CodeRegionUnreachable
}

// abandonNextHop follows traffic for shard that failedNode has not delivered after hopCount hops.
func (r *Router) abandonNextHop(shard topology.ShardID, failedNode topology.NodeID, hopCount uint8) {
	route, gateway := r.getRoute(shard), r.regions[shard.Region()].gateway
	switch r.beginOutage(shard); {
	case failedNode == route.bypass:
		route.bypass = 0
	case gateway != nil && failedNode == gateway.ID:
		// The gateway keeps the shard's traffic until another node has proved better.
		r.searchBypass(shard, hopCount)
	default:
		r.rotateLeader(shard, failedNode)
	}
}
