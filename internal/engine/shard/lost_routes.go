package shard

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/health"
)

// health.Reachability pings the cell's peers and two nodes of each other region. Any
// other peer is pinged only while it owes an answer. If it stays silent although its
// region answers, the route to it is lost, and its traffic goes through another node.
// Time is counted in ticks, which keeps a stall of this node out of it.
const (
	// ticksPerRoutePing is also the wait before the first ping, which most answers make unnecessary.
	ticksPerRoutePing = 4
	// urgentRoutePingTickCount starts the pings that bypass queued data, so that a backlog does not look like a lost route.
	urgentRoutePingTickCount = 8
	lostRouteTickCount       = 18
	// reportedRouteTickCount keeps a restart or a short pause out of the status.
	reportedRouteTickCount = 50
	// maxIdleSilence exceeds the time between the keepalives of a direct peer.
	maxIdleSilence = 2*keepaliveInterval + time.Second
)

func (p *peer) hasLostRoute() bool { return p.unansweredTickCount >= lostRouteTickCount }

// awaitAnswer starts the check of the route to a peer, unless it is running.
func (e *Engine) awaitAnswer(to *peer) {
	if !to.isAwaited && to.cell != e.cell {
		to.isAwaited = true
		e.awaitedPeers = append(e.awaitedPeers, to)
	}
}

// confirmRoute records that a peer has answered. A frame alone would not show that both directions work.
func (p *peer) confirmRoute() { p.unansweredTickCount, p.hasAnswered = 0, p.isAwaited }

// checkRoutes runs once per tick.
func (e *Engine) checkRoutes() {
	e.awaitedPeers = slices.DeleteFunc(e.awaitedPeers, func(to *peer) bool {
		// While a whole region is silent, a direct route is the best guess for the heal.
		if e.peers[to.id] != to || e.health.GetSilentRegions(e.now).Contains(to.cell.Region) || to.hasAnswered && !to.hasCalls {
			to.isAwaited, to.hasAnswered, to.unansweredTickCount = false, false, 0
			return true
		}
		if to.hasAnswered = false; !e.health.IsAnswering(to.cell.Region, e.now) {
			return false
		}
		if to.unansweredTickCount++; to.unansweredTickCount%ticksPerRoutePing == 0 {
			e.scheduleFrame(to, e.now)
			if e.appendPing(to, health.Ping{SentAt: e.now}); to.unansweredTickCount >= urgentRoutePingTickCount && to.cell.Region != e.region {
				e.sendUrgentPing(to.id, health.Ping{SentAt: e.now})
			}
		}
		if to.unansweredTickCount == lostRouteTickCount {
			e.redirectForwardedCalls(to, func(*Call) bool { return true })
			e.rewindChannels(func(destination topology.ShardID, _ outbox.Lane) bool { return e.getRoute(destination).leader == to.id })
		}
		return false
	})
}

// findBypass returns a node of the shard's cell that this one reaches. Without one, traffic
// that originates here goes through the own cell. It returns nil if no node is better than the leader.
func (e *Engine) findBypass(target *route, isOrigin bool) *peer {
	for _, candidate := range target.candidates {
		if to := e.peers[candidate]; !to.hasLostRoute() && !to.hasRefused {
			return to
		}
	}
	if isOrigin && e.cell != nil {
		for _, node := range e.cell.Nodes {
			if node.ID != e.self && !e.health.IsUnresponsive(node.ID) {
				return e.peers[node.ID]
			}
		}
	}
	return nil
}

// listLostRoutes returns the nodes that have not answered for reportedRouteTickCount.
func (e *Engine) listLostRoutes() (ids []uint32) {
	for _, to := range e.awaitedPeers {
		if to.unansweredTickCount >= reportedRouteTickCount {
			ids = append(ids, uint32(to.id))
		}
	}
	slices.Sort(ids)
	return ids
}

// IsIsolated reports whether no peer of the cell answers, so that the node refuses every call.
func (e *Engine) IsIsolated() bool { return e.health.IsIsolated() }
