package shard

import (
	"encoding/binary"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// keepaliveInterval is how often each direct peer is told this node's topology
// rank and the shards that it leads. That repairs lost announcements, and it
// keeps the connection, and the state of tunnels and firewalls on its path,
// ready for a request: no direct peer goes two intervals without a frame.
const keepaliveInterval = 10 * time.Second

// ticksPerUnreachableFrame keeps a frame queued for each direct peer across a cut.
const ticksPerUnreachableFrame = 3

// checkHealth runs once per tick.
func (e *Engine) checkHealth() {
	e.health.Tick(e.now, func(node topology.NodeID, ping health.Ping) {
		e.scheduleFrame(e.peers[node], e.now)
		e.appendPing(e.peers[node], ping)
		e.appendTimestamp(e.peers[node])
		e.appendStableRegions(e.peers[node])
	}, e.sendUrgentPing)
	e.unreachable = e.health.GetUnreachableRegions(e.now)
	e.updateGateways()
	e.updateDetours()
	e.sendKeepalives()
	e.probeSilentPeers()
	e.checkRoutes()
}

// sendUrgentPing uses the connection of transport.ClassRaft, which has no other frames between regions.
func (e *Engine) sendUrgentPing(node topology.NodeID, ping health.Ping) {
	e.config.Send(node, transport.ClassRaft, ping.Append(nil))
}

func (e *Engine) receiveUrgentPing(from *peer, frame []byte) {
	var ping health.Ping
	decoder := wire.NewDecoder(frame)
	switch ping.Decode(&decoder); {
	case decoder.Err() != nil:
	case ping.SentAt != 0 && e.isUnfitGateway(from):
	case ping.SentAt != 0:
		e.sendUrgentPing(from.id, health.Ping{EchoedSentAt: ping.SentAt})
	default:
		from.confirmRoute()
		e.health.ReceivePing(from.id, from.cell.Region, ping, e.now)
	}
}

func (e *Engine) appendStableRegions(to *peer) {
	if to.cell == e.cell {
		to.live = binary.AppendUvarint(append(to.live, byte(recordStableRegions)), uint64(e.health.GetStableRegions(e.now)))
	}
}

// updateDetours moves the traffic of each region that only this node has lost to a peer, and back.
func (e *Engine) updateDetours() {
	for region := range topology.RegionID(len(e.world.Regions)) {
		detour := e.health.FindDetour(region, e.now)
		if detour == e.detours[region] {
			continue
		}
		e.detours[region] = detour
		for _, to := range e.forwardPeers {
			e.redirectForwardedCalls(to, func(call *Call) bool { return call.Shard.Region() == region })
		}
		e.rewindChannels(func(destination topology.ShardID, _ outbox.Lane) bool { return destination.Region() == region })
	}
	e.host.Comparison().SetDisconnected(e.detours != [topology.MaxRegionCount]topology.NodeID{})
}

// probeSilentPeers makes the transport redial every direct peer of a
// silent region. A connection with little traffic would otherwise stay open,
// and be in TCP's backoff when the heal has made its region reachable.
func (e *Engine) probeSilentPeers() {
	silent := e.health.GetSilentRegions(e.now)
	if silent == 0 || e.tickCount%ticksPerUnreachableFrame != 0 {
		return
	}
	for _, to := range e.directPeers {
		if silent.Contains(to.cell.Region) {
			e.scheduleFrame(to, e.now)
			e.appendPing(to, health.Ping{})
		}
	}
}

// sendKeepalives visits a tick's share of the direct peers. The records wait for
// the next frame if the peer has had one lately.
func (e *Engine) sendKeepalives() {
	const phaseCount = int(keepaliveInterval / tickInterval)
	peerCount := len(e.directPeers)
	// The offset keeps nodes that start together from all visiting the same peer.
	phase := (e.tickCount + int(e.self)) % phaseCount
	for _, to := range e.directPeers[peerCount*phase/phaseCount : peerCount*(phase+1)/phaseCount] {
		if to.sentAt == 0 || e.now-to.sentAt >= keepaliveInterval {
			e.scheduleFrame(to, e.now)
		}
		if e.appendKeepalive(to); e.now-to.receivedAt > maxIdleSilence {
			e.awaitAnswer(to)
		}
	}
}

func (e *Engine) appendKeepalive(to *peer) {
	e.appendPing(to, health.Ping{})
	for _, replica := range e.replicas {
		if replica.leader != nil {
			to.appendLeader(replica.shard, e.self, replica.leader.term)
		}
	}
}

func (e *Engine) appendPing(to *peer, ping health.Ping) {
	to.live = binary.AppendUvarint(ping.Append(append(to.live, byte(recordPing))), e.worldRank)
}

func (e *Engine) receivePing(from *peer, decoder *wire.Decoder) {
	var ping health.Ping
	ping.Decode(decoder)
	worldRank := decoder.ReadUvarint()
	if decoder.Err() != nil {
		return
	}
	e.isWorldConfirmed = e.isWorldConfirmed || worldRank <= e.worldRank
	if worldRank < e.worldRank {
		e.sendWorld(from, e.encodedWorld)
	}
	if e.isUnfitGateway(from) {
		ping.SentAt = 0
	}
	if ping.EchoedSentAt != 0 {
		from.confirmRoute()
	}
	e.health.ReceivePing(from.id, from.cell.Region, ping, e.now)
	e.clearUnreachableRegions()
}

// OnConnectionReset reports that node refused a connection.
func (e *Engine) OnConnectionReset(node topology.NodeID) {
	e.host.OnConnectionReset(node)
	peer := e.peers[node]
	if peer == nil {
		return
	}
	for _, shard := range peer.cell.Shards {
		e.rotateLeader(shard, node)
	}
	// A refusal shows that the route works.
	peer.confirmRoute()
	peer.hasRefused = true
	e.health.ReportRefusal(node, peer.cell.Region, e.now)
	e.updateGateways()
	e.recallForwardedCalls(peer, func(*Call) bool { return true })
}

// OnPathRestored reports that node has answered a connection attempt after it
// left earlier ones unanswered. What is sent now uses the new connection, two round
// trips before a ping and a probe could have shown that the path works.
func (e *Engine) OnPathRestored(node topology.NodeID, class transport.Class) {
	peer := e.peers[node]
	if peer == nil || class == transport.ClassRaft {
		return
	}
	if class == transport.ClassLive {
		peer.confirmRoute()
		e.health.ConfirmPath(node, peer.cell.Region, e.now, e.now)
		e.clearUnreachableRegions()
		e.updateGateways()
		e.scheduleFrame(peer, e.now)
		e.appendKeepalive(peer)
		// Earlier calls may have been lost with a silent connection or a rejected spare session.
		e.redirectForwardedCalls(peer, func(*Call) bool { return true })
	}
	e.rewindChannels(func(destination topology.ShardID, lane outbox.Lane) bool {
		return getLaneClass(lane) == class && e.getNextHop(destination, true) == peer
	})
}

// clearUnreachableRegions follows an answer. Only a tick adds a region, or starts a detour.
func (e *Engine) clearUnreachableRegions() { e.unreachable &= e.health.GetSilentRegions(e.now) }
