package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// A node sends directly to the nodes of its own region and of small regions. Its
// traffic to a large region goes through one node there, its gateway, which it
// pings anyway. So the number of its peers does not grow with the other regions.

const (
	defaultMaxDirectNodeCount = 24
	// relayedProbeTimeout is how long a node of the region may take to answer a
	// relayed probe. The next probe then goes to another node.
	relayedProbeTimeout = 250 * time.Millisecond
	// gatewayRelayTimeout exceeds the delay of an acknowledgement, and the time that a gateway takes to bypass a lost route.
	gatewayRelayTimeout = 2500 * time.Millisecond
)

// regionPath is how this node reaches one region.
type regionPath struct {
	isLarge bool
	// gateway is nil unless the region is large and is not this node's.
	gateway *link
	// relayedAt is when the gateway was chosen, or last relayed another cell's answer.
	relayedAt time.Duration
	// alternateRoute is the peer of the cell that carries this node's traffic to the region, or zero.
	alternateRoute topology.NodeID
}

// installGateways divides the peers of a new topology into direct ones and the rest.
func (r *Router) installGateways() {
	for index := range r.regions {
		region, path := topology.RegionID(index), &r.regions[index]
		path.isLarge = len(r.node.World.ListRegionNodes(region)) > cmp.Or(r.config.MaxDirectNodeCount, defaultMaxDirectNodeCount)
		if path.gateway = nil; path.isLarge && region != r.node.Region {
			path.gateway = r.links[r.health.GetGateway(region)]
		}
	}
	r.directPeers = nil
	r.peers.Visit(func(to *peer.Peer) {
		if r.regions[to.Cell.Region].gateway == nil {
			r.directPeers = append(r.directPeers, to)
		}
	})
}

// FindGateway returns the gateway of region, or nil if this node reaches its nodes directly.
func (r *Router) FindGateway(region topology.RegionID) *peer.Peer {
	return r.regions[region].gateway.getPeer()
}

// IsOwnRegionLarge reports whether other regions reach this node's through gateways.
func (r *Router) IsOwnRegionLarge() bool { return r.regions[r.node.Region].isLarge }

// SelectPeer returns the gateway of the region of cell, or else the nodes of cell in rotation. cell must not be this node's.
func (r *Router) SelectPeer(cell *topology.Cell, attempt uint64) *peer.Peer {
	return cmp.Or(r.FindGateway(cell.Region), r.peers.Find(cell.Nodes[(uint64(r.node.ID)+attempt)%uint64(len(cell.Nodes))].ID))
}

// ListDirectPeers returns the peers that this node reaches without a gateway. The caller must not change the slice.
func (r *Router) ListDirectPeers() []*peer.Peer { return r.directPeers }

// IsIneligibleGateway reports whether the pings of from must go unanswered, so that it moves to another gateway.
// An isolated node refuses every call, although the other cells of its region may serve.
func (r *Router) IsIneligibleGateway(from *peer.Peer) bool {
	region := r.node.Region
	return from.Cell.Region != region && r.regions[region].isLarge && r.health.IsIsolated() &&
		len(r.node.Cell.Shards) < r.node.World.Regions[region].ShardCount
}

// recordRelay notes whether a shard has answered through its region's gateway. After a failure, a gateway
// through which no other cell has answered lately is given up: its cell may be partitioned from its region.
// If the shard is at fault instead, there is no other traffic for the change to disturb.
func (r *Router) recordRelay(shard topology.ShardID, hasAnswered bool) {
	switch path, now := &r.regions[shard.Region()], r.node.Now; {
	case path.gateway == nil || r.getRoute(shard).bypass != 0 || slices.Contains(path.gateway.Cell.Shards, shard):
	case hasAnswered:
		path.relayedAt = now
	case now-path.relayedAt >= gatewayRelayTimeout && r.health.IsAnswering(shard.Region(), now):
		path.relayedAt = now
		r.health.RejectGateway(path.gateway.Cell, now)
	}
}

// UpdateRegionPaths follows the health of the paths to other regions. It reports whether any has an alternate route.
func (r *Router) UpdateRegionPaths() (hasAlternateRoute bool) {
	r.updateGateways()
	for index := range r.regions {
		// The traffic of a region that only this node has lost moves to a peer, and back.
		region, path := topology.RegionID(index), &r.regions[index]
		alternateRoute := r.health.FindAlternateRoute(region, r.node.Now)
		if hasAlternateRoute = hasAlternateRoute || alternateRoute != 0; alternateRoute == path.alternateRoute {
			continue
		}
		path.alternateRoute = alternateRoute
		for _, to := range r.openLinks {
			r.redirectForwardedCalls(to, func(call *rpc.Call) bool { return call.Shard.Region() == region })
		}
		r.rewindRegion(region)
	}
	return hasAlternateRoute
}

// updateGateways moves the traffic of each large region to its current gateway.
func (r *Router) updateGateways() {
	for index := range r.regions {
		region, path := topology.RegionID(index), &r.regions[index]
		previous := path.gateway
		if previous == nil {
			continue
		}
		if path.gateway = r.links[r.health.GetGateway(region)]; path.gateway != previous {
			path.relayedAt = r.node.Now
			r.redirectForwardedCalls(previous, matchAnyCall)
			r.rewindRegion(region)
		}
	}
}

func (r *Router) rewindRegion(region topology.RegionID) {
	r.rewindChannels(func(destination topology.ShardID, _ outbox.Lane) bool { return destination.Region() == region })
}

// trackRelayedSegment does for a segment from another region what its origin
// cannot: it tries another node when the presumed leader answers no probe, and
// it notes whom to tell of the next leader.
func (r *Router) trackRelayedSegment(segment *relay.Segment) {
	route := r.getRoute(segment.Destination)
	if !slices.Contains(route.remoteOrigins, segment.Origin) {
		route.remoteOrigins = append(route.remoteOrigins, segment.Origin)
	}
	switch {
	case segment.Count > 0:
	case route.probedAt == 0:
		route.probedAt = r.node.Now
	case r.node.Now-route.probedAt >= relayedProbeTimeout:
		route.probedAt = r.node.Now
		r.rotateLeader(segment.Destination, route.leader)
		route.bypass = 0
	}
}

// relayAnnouncement passes a new leader on to the nodes of other regions that
// have sent the shard messages through this one, so that they resend at once.
func (r *Router) relayAnnouncement(shard topology.ShardID, node topology.NodeID, term uint64) {
	route := r.getRoute(shard)
	for _, origin := range route.remoteOrigins {
		if to := r.peers.Find(origin); to != nil {
			r.sendLeader(to, shard, node, term)
		}
	}
	route.remoteOrigins, route.probedAt = route.remoteOrigins[:0], 0
}

// getReturnHop returns the next node on the way to origin: origin itself, unless
// that would open a connection to a large region.
func (r *Router) getReturnHop(origin topology.NodeID) topology.NodeID {
	const activeTimeout = 2 * time.Second
	if to := r.peers.Find(origin); to != nil && (to.ReceivedAt == 0 || r.node.Now-to.ReceivedAt > activeTimeout) {
		if gateway := r.FindGateway(to.Cell.Region); gateway != nil {
			return gateway.ID
		}
	}
	return origin
}
