package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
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

// installGateways divides the peers of a new topology into direct ones and the rest.
func (e *Engine) installGateways() {
	e.gateways, e.directPeers, e.largeRegions = make([]*peer, len(e.world.Regions)), nil, 0
	for index := range e.gateways {
		region := topology.RegionID(index)
		if len(e.world.ListRegionNodes(region)) <= cmp.Or(e.config.MaxDirectNodeCount, defaultMaxDirectNodeCount) {
			continue
		}
		if e.largeRegions = e.largeRegions.With(region); region != e.region {
			e.gateways[index] = e.peers[e.health.GetGateway(region)]
		}
	}
	e.visitPeers(func(to *peer) {
		if e.gateways[to.cell.Region] == nil {
			e.directPeers = append(e.directPeers, to)
		}
	})
}

// isUnfitGateway reports whether a peer's pings go unanswered, so that it moves to another gateway.
// An isolated node refuses every call, although the other cells of its region may serve.
func (e *Engine) isUnfitGateway(from *peer) bool {
	return from.cell.Region != e.region && e.largeRegions.Contains(e.region) && e.health.IsIsolated() &&
		len(e.cell.Shards) < e.world.Regions[e.region].ShardCount
}

// recordRelay notes whether a shard has answered through its region's gateway. After a failure, a gateway
// through which no other cell has answered lately is given up: its cell may be cut off from its region.
// If the shard is at fault instead, there is no other traffic for the change to disturb.
func (e *Engine) recordRelay(shard topology.ShardID, hasAnswered bool) {
	region := shard.Region()
	switch gateway := e.gateways[region]; {
	case gateway == nil || slices.Contains(gateway.cell.Shards, shard):
	case hasAnswered:
		e.gatewayRelayedAt[region] = e.now
	case e.now-e.gatewayRelayedAt[region] >= gatewayRelayTimeout && e.health.IsAnswering(region, e.now):
		e.gatewayRelayedAt[region] = e.now
		e.health.RejectGateway(gateway.cell, e.now)
	}
}

// updateGateways moves the traffic of each large region to its current gateway.
func (e *Engine) updateGateways() {
	for index, previous := range e.gateways {
		if previous == nil {
			continue
		}
		region := topology.RegionID(index)
		if e.gateways[index] = e.peers[e.health.GetGateway(region)]; e.gateways[index] == previous {
			continue
		}
		e.gatewayRelayedAt[region] = e.now
		e.redirectForwardedCalls(previous, func(*Call) bool { return true })
		e.rewindChannels(func(destination topology.ShardID, _ outbox.Lane) bool { return destination.Region() == region })
	}
}

// trackRelayedSegment does for a segment from another region what its origin
// cannot: it tries another node when the presumed leader answers no probe, and
// it notes whom to tell of the next leader.
func (e *Engine) trackRelayedSegment(segment unroutedSegment) {
	route := e.getRoute(segment.Destination)
	if !slices.Contains(route.remoteOrigins, segment.Origin) {
		route.remoteOrigins = append(route.remoteOrigins, segment.Origin)
	}
	switch {
	case segment.Count > 0:
	case route.probedAt == 0:
		route.probedAt = e.now
	case e.now-route.probedAt >= relayedProbeTimeout:
		route.probedAt = e.now
		e.rotateLeader(segment.Destination, route.leader)
	}
}

// relayAnnouncement passes a new leader on to the nodes of other regions that
// have sent the shard messages through this one, so that they resend at once.
func (e *Engine) relayAnnouncement(shard topology.ShardID, node topology.NodeID, term uint64) {
	route := e.getRoute(shard)
	for _, origin := range route.remoteOrigins {
		if to := e.peers[origin]; to != nil {
			e.sendLeader(to, shard, node, term)
		}
	}
	route.remoteOrigins, route.probedAt = route.remoteOrigins[:0], 0
}

// getReturnHop returns the next node on the way to origin: origin itself, unless
// that would open a connection to a large region.
func (e *Engine) getReturnHop(origin topology.NodeID) topology.NodeID {
	const activeTimeout = 2 * time.Second
	if to := e.peers[origin]; to != nil && (to.receivedAt == 0 || e.now-to.receivedAt > activeTimeout) && e.gateways[to.cell.Region] != nil {
		return e.gateways[to.cell.Region].id
	}
	return origin
}
