package divergence

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/peer"
)

// A request that has long had no answer follows the router's bypasses, and its answer takes the reverse path.
const (
	// minRoutedAttempt spares the router the requests that only wait for an election.
	minRoutedAttempt = 4
	// A routed request has its hop count above hopCountShift bits of its attempt.
	hopCountShift, maxHopCount = 48, 6
)

// returnPathKey identifies the requests of one replica for one cell.
type returnPathKey struct {
	origin   topology.NodeID
	shard    topology.ShardID
	cellName string
}

func (d *Detector) getReturnPathKey(origin topology.NodeID, shard, source topology.ShardID) returnPathKey {
	return returnPathKey{origin, shard, d.node.World.FindShardCell(source).Name}
}

// isRouted reports whether request takes the router's next hop on every node.
func (d *Detector) isRouted(request positionRequest) bool {
	return request.attempt%2 == 0 && request.attempt >= minRoutedAttempt && routesRequests(d.node.World)
}

// routeRequest sends request to the router's next hop, and lets the router find out if the link to that is lost.
func (d *Detector) routeRequest(request positionRequest) {
	if to := d.config.Router.FindNextHop(request.source); to != nil {
		d.config.Router.CheckRoute(to)
		d.sendRequest(to, request)
	}
}

// relayRequest is routeRequest for another node's request.
func (d *Detector) relayRequest(from *peer.Peer, request positionRequest) {
	if request.attempt += 1 << hopCountShift; request.attempt>>hopCountShift >= maxHopCount {
		return
	}
	if key := d.getReturnPathKey(request.origin, request.shard, request.source); from.ID == request.origin {
		delete(d.returnHops, key)
	} else {
		d.returnHops[key] = from.ID
	}
	d.routeRequest(request)
}

// takeReturnHop returns the next node of an answer for origin. An entry is used once, so stale ones cannot form a loop.
func (d *Detector) takeReturnHop(origin *peer.Peer, shard, source topology.ShardID) *peer.Peer {
	key := d.getReturnPathKey(origin.ID, shard, source)
	hop := d.config.Peers.Find(d.returnHops[key])
	if delete(d.returnHops, key); hop == nil {
		return origin
	}
	return hop
}
