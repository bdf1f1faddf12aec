package shard

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

func (e *Engine) installReplica(shard topology.ShardID, machine replication.Machine) {
	route := e.getRoute(shard)
	if previous := route.replica; previous != nil {
		previous.expireWaiters(maxDuration)
		e.drainCalls(previous)
		e.resign(previous)
		e.replicas = slices.DeleteFunc(e.replicas, func(replica *replica) bool { return replica == previous })
		route.replica = nil
		for _, observer := range e.config.Observers {
			observer.OnReset(shard)
		}
	}
	if machine != nil {
		route.replica = machine.(*replica)
		for _, onInstall := range route.replica.installCallbacks {
			onInstall()
		}
		route.replica.installCallbacks, route.replica.receipts = nil, newReceiptCheck(e.now)
		e.replicas = append(e.replicas, route.replica)
		slices.SortFunc(e.replicas, func(left, right *replica) int { return int(left.shard) - int(right.shard) })
	}
}

// collectOutputs handles what applying did to replica, and its leadership changes.
func (e *Engine) collectOutputs(replica *replica) {
	e.drainCalls(replica)
	if current := replica.appliedCatalog.Load(); current != replica.reportedCatalog && e.config.OnCatalog != nil {
		replica.reportedCatalog = current
		e.config.OnCatalog(current)
	}
	status := e.host.GetGroupStatus(replica.shard)
	e.observeService(replica, status)
	e.observeReceivedEntry(replica, status)
	replica.needsNearlyFullFollower = status.NeedsNearlyFullFollower
	if replica.leader != nil && (status.Leader != e.self || status.Term != replica.leader.term) {
		e.resign(replica)
	}
	if replica.leader == nil && status.IsServing {
		replica.leader = newLeader(e, replica, status.Term)
		replica.leader.updateCatalogRevision()
		e.announceLeadership(replica.shard, status.Term)
		replica.leader.restartReceiptCheck()
	}
	if status.Leader != replica.knownLeader {
		replica.knownLeader, replica.detourAt = status.Leader, e.now+detourDelay
		if status.Leader != 0 && status.Leader != e.self {
			e.learnLeader(replica.shard, status.Leader, status.Term)
		}
	}
	if leader := replica.leader; leader != nil {
		leader.isServing = status.IsServing
		leader.admitReads(status.ConfirmedReadTicket)
	}
}

func (e *Engine) drainCalls(replica *replica) {
	for _, call := range rpc.IterateCalls(replica.completedCalls, false) {
		call.Leader = e.self
		e.completeCall(call)
	}
	replica.completedCalls = rpc.Truncate(replica.completedCalls)
	for _, call := range replica.repeatedCalls {
		if lookup := replica.reader.PrepareDropLookup(call.Result.GetLookupTarget()); lookup != nil {
			e.startDropLookup(call, lookup)
		} else {
			e.repeatCall(call)
		}
	}
	replica.repeatedCalls = rpc.Truncate(replica.repeatedCalls)
}

// repeatCall routes call again at the end of a cycle.
func (e *Engine) repeatCall(call *Call) {
	e.deferCall(call)
	e.hasRouteChange = true
}

func (e *Engine) resign(replica *replica) {
	if replica.leader != nil {
		replica.leader.drainCalls(e.deferCall)
		replica.leader.receiver.Drain(func(segment relay.Segment, previousHop topology.NodeID) {
			e.deferSegment(unroutedSegment{segment, previousHop, e.now})
		})
		replica.leader, e.hasRouteChange = nil, true
	}
}
