package router

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// An outage of a shard starts when traffic fails to reach its leader, whatever the cause, and ends with any sign of a leader.
// Meanwhile the node probes the shard, with or without traffic. Once an outage has lasted as long as a call would wait,
// calls are refused at once. Time is counted in ticks, which keeps a stall of this node out of it.
const (
	ticksPerOutageProbe    = int(probeInterval / health.TickInterval)
	refusedOutageTickCount = 1 + int(routingTimeout/health.TickInterval)
)

// outage is part of a route.
type outage struct {
	// tickCount is zero without an outage, and starts at one.
	tickCount int
	// isListed says that the shard is in Router.failingShards.
	isListed bool
	// hasRefusedCall is about the time since the last search.
	hasRefusedCall bool
}

// beginOutage does nothing during an outage.
func (r *Router) beginOutage(shard topology.ShardID) {
	state := &r.getRoute(shard).outage
	if state.tickCount = max(state.tickCount, 1); !state.isListed {
		state.isListed = true
		r.failingShards = append(r.failingShards, shard)
	}
}

func (r *Router) endOutage(shard topology.ShardID) { r.getRoute(shard).outage.tickCount = 0 }

// endCellOutages follows the return of a silent node of cell, so that the next call does not wait for a probe.
func (r *Router) endCellOutages(cell *topology.Cell) {
	for _, shard := range cell.Shards {
		r.endOutage(shard)
	}
}

// hasNoRoute reports whether the calls of shard are refused at once.
func (r *Router) hasNoRoute(shard topology.ShardID) bool {
	return r.getRoute(shard).outage.tickCount > refusedOutageTickCount
}

func (r *Router) refuseUnroutableCall(call *rpc.Call) {
	r.getRoute(call.Shard).outage.hasRefusedCall, call.Result = true, command.NewNoRouteResult()
	r.CompleteCall(call)
}

// tracksOutage is false if shard is led here, or its calls are refused for another reason.
func (r *Router) tracksOutage(shard topology.ShardID) bool {
	return r.getRoute(shard).sequencer == nil && r.node.Cell != nil && !r.health.IsIsolated() && !r.node.Unreachable.Contains(shard.Region())
}

func (r *Router) advanceOutages() {
	r.failingShards = slices.DeleteFunc(r.failingShards, func(shard topology.ShardID) bool {
		state := &r.getRoute(shard).outage
		if state.tickCount == 0 || !r.tracksOutage(shard) {
			*state = outage{}
			return true
		}
		if state.tickCount++; state.tickCount%ticksPerOutageProbe == 0 {
			r.probeFailingShard(shard)
		}
		return false
	})
}

// probeFailingShard also probes the nodes that have refused a connection, because no call will show that they are back.
func (r *Router) probeFailingShard(shard topology.ShardID) {
	route := r.getRoute(shard)
	hopCount := min(route.search.hopCount, 1)
	if path := &r.regions[shard.Region()]; path.gateway != nil || path.alternateRoute != 0 {
		if to := r.getNextHop(shard, hopCount == 0); to != nil {
			r.forwardProbe(shard, to, hopCount)
		}
	}
	// A search opens connections to a large region, so there it needs traffic.
	if r.regions[shard.Region()].gateway != nil && !route.outage.hasRefusedCall {
		return
	}
	route.outage.hasRefusedCall = false
	route.search.isRunning = false // The round is due.
	r.searchBypass(shard, hopCount)
	for _, candidate := range route.candidates {
		if to := r.links[candidate]; r.isUsable(to) && to.HasRefused {
			r.forwardProbe(shard, to, hopCount)
		}
	}
}
