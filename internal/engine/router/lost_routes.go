package router

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/peer"
)

// health.Reachability pings the cell's peers and two nodes of each other region. Any
// other peer is pinged only while it owes an answer. If it stays silent although its
// region answers, the route to it is lost, and its traffic goes through a bypass.
// Time is counted in ticks, which keeps a stall of this node out of it.
const (
	// ticksPerRoutePing is also the wait before the first ping, which most answers make unnecessary.
	ticksPerRoutePing = 4
	// urgentRoutePingTickCount starts the pings that bypass queued data, so that a backlog does not look like a lost route.
	urgentRoutePingTickCount = 8
	lostRouteTickCount       = 18
	// reportedRouteTickCount keeps a restart or a short pause out of the status.
	reportedRouteTickCount = 50
)

func (l *link) hasLostRoute() bool { return l.unansweredTickCount >= lostRouteTickCount }

// CheckRoute starts the check of the route to a peer, unless it is running.
func (r *Router) CheckRoute(to *peer.Peer) { r.awaitAnswer(r.links[to.ID]) }

func (r *Router) awaitAnswer(to *link) {
	if !to.isAwaited && to.Cell != r.node.Cell {
		to.isAwaited = true
		r.awaitedLinks = append(r.awaitedLinks, to)
	}
}

// ConfirmRoute records that a peer has answered. A frame alone would not show that both directions work.
func (r *Router) ConfirmRoute(from *peer.Peer) {
	if sender := r.links[from.ID]; sender != nil {
		if sender.hasLostRoute() {
			r.endCellOutages(sender.Cell)
		}
		sender.confirmRoute()
	}
}

func (l *link) confirmRoute() { l.unansweredTickCount, l.hasAnswered = 0, l.isAwaited }

func (r *Router) checkAwaitedLinks() {
	now := r.node.Now
	r.awaitedLinks = slices.DeleteFunc(r.awaitedLinks, func(to *link) bool {
		// While a whole region is silent, a direct route is the best guess for the heal.
		if r.links[to.ID] != to || r.health.GetSilentRegions(now).Contains(to.Cell.Region) || to.hasAnswered && !to.isOpen {
			to.isAwaited, to.hasAnswered, to.unansweredTickCount = false, false, 0
			return true
		}
		if to.hasAnswered = false; !r.health.IsAnswering(to.Cell.Region, now) {
			return false
		}
		if to.unansweredTickCount++; to.unansweredTickCount%ticksPerRoutePing == 0 {
			if r.peers.SendPing(to.Peer, health.Ping{SentAt: now}); to.unansweredTickCount >= urgentRoutePingTickCount && to.Cell.Region != r.node.Region {
				r.peers.SendUrgentPing(to.ID, health.Ping{SentAt: now})
			}
		}
		if to.unansweredTickCount == lostRouteTickCount {
			r.redirectForwardedCalls(to, matchAnyCall)
			r.rewindChannels(func(destination topology.ShardID, _ outbox.Lane) bool {
				route := r.getRoute(destination)
				return route.leader == to.ID || route.bypass == to.ID
			})
		}
		return false
	})
}
