package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/router"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

const (
	// keepaliveInterval is how often each direct peer is told this node's topology
	// rank and the shards that it leads. That repairs lost announcements, and it
	// keeps the connection, and the state of tunnels and firewalls on its path,
	// ready for a request: no direct peer goes two intervals without a frame.
	keepaliveInterval = 10 * time.Second
	// maxBusyKeepaliveCount bounds the keepalives of one interval to the peers that get other frames. Those take turns.
	maxBusyKeepaliveCount = 64
	// maxIdleSilence exceeds the time between the keepalives of a direct peer.
	maxIdleSilence = 2*keepaliveInterval + time.Second
	// ticksPerUnreachableFrame keeps a frame queued for each direct peer across a partition.
	ticksPerUnreachableFrame = 3
)

// IsIsolated reports whether no peer of the cell answers, so that the node refuses every call.
func (e *Engine) IsIsolated() bool { return e.health.IsIsolated() }

// GetUnreachableRegions returns the regions that this node cannot reach.
func (e *Engine) GetUnreachableRegions() topology.RegionSet { return e.node.Unreachable }

// ListStalledNodes is that of router.Router, and this node while its replicas and indexes are behind: its disk is stalled, or it is resuming.
func (e *Engine) ListStalledNodes() []topology.NodeID {
	if e.host.StallDetector().IsDiskStalled() || e.host.IsResuming() {
		return append(slices.Clone(e.router.ListStalledNodes()), e.node.ID)
	}
	return e.router.ListStalledNodes()
}

// ShouldBeAvoided reports whether clients and feeds should prefer other nodes.
func (e *Engine) ShouldBeAvoided() bool {
	return e.host.Comparison().ShouldBeAvoided() || e.host.StallDetector().IsDiskStalled() || e.IsIsolated()
}

// checkHealth runs once per tick.
func (e *Engine) checkHealth() {
	now := e.node.Now
	e.health.SelectNeededPeers(e.host.StallDetector().IsPeerNeeded)
	e.health.Tick(now, func(node topology.NodeID, ping health.Ping) {
		to := e.peers.Find(node)
		if e.peers.SendPing(to, ping); to.Cell == e.node.Cell {
			to.Live = binary.AppendUvarint(append(to.Live, byte(peer.RecordStableRegions)), uint64(e.health.GetStableRegions(now)))
		} else {
			e.appendTimestamp(to)
		}
		if ping.SentAt != 0 {
			e.appendDueClockRequest(to)
		}
		e.appendRevocationDigest(to)
	}, e.peers.SendUrgentPing)
	e.node.Unreachable = e.health.GetUnreachableRegions(now)
	e.host.Comparison().SetDisconnected(e.router.UpdateRegionPaths())
	e.sendKeepalives()
	e.probeSilentPeers()
}

// probeSilentPeers makes the transport redial every direct peer of a
// silent region. A connection with little traffic would otherwise stay open,
// and be in TCP's backoff when the heal has made its region reachable.
func (e *Engine) probeSilentPeers() {
	silent := e.health.GetSilentRegions(e.node.Now)
	if silent == 0 || e.tickCount%ticksPerUnreachableFrame != 0 {
		return
	}
	for _, to := range e.router.ListDirectPeers() {
		if silent.Contains(to.Cell.Region) {
			e.peers.SendPing(to, health.Ping{})
		}
	}
}

// sendKeepalives visits a tick's share of the direct peers. The records wait for
// the next frame if the peer has had one lately.
func (e *Engine) sendKeepalives() {
	const phaseCount = int(keepaliveInterval / tickInterval)
	peers, now := e.router.ListDirectPeers(), e.node.Now
	// The offset keeps nodes that start together from all visiting the same peer.
	phase := (e.tickCount + int(e.node.ID)) % phaseCount
	intervalIndex, turnCount := e.tickCount/phaseCount, (len(peers)-1)/maxBusyKeepaliveCount+1
	for _, to := range peers[len(peers)*phase/phaseCount : len(peers)*(phase+1)/phaseCount] {
		isIdle := to.SentAt == 0 || now-to.SentAt >= keepaliveInterval
		if isIdle {
			e.peers.ScheduleFrame(to, now)
		}
		if isIdle || (intervalIndex+int(to.ID))%turnCount == 0 {
			e.appendKeepalive(to)
		}
		if now-to.ReceivedAt > maxIdleSilence {
			e.router.CheckRoute(to)
		}
	}
}

func (e *Engine) appendKeepalive(to *peer.Peer) {
	e.peers.AppendPing(to, health.Ping{})
	e.appendRevocationDigest(to)
	for _, replica := range e.replicas {
		if replica.sequencer != nil {
			router.AppendLeader(to, replica.shard, e.node.ID, replica.sequencer.GetTerm())
		}
	}
}

func (e *Engine) receivePing(from *peer.Peer, decoder *wire.Decoder) {
	var ping health.Ping
	ping.Decode(decoder)
	worldRank := decoder.ReadUvarint()
	if decoder.Err() != nil {
		return
	}
	e.receivedWorldRank = worldRank
	e.revocations.awaitsPing = e.revocations.awaitsPing && from.Cell != e.node.Cell
	if e.router.IsIneligibleGateway(from) {
		ping.SentAt = 0
	}
	if ping.EchoedSentAt != 0 {
		e.router.ConfirmRoute(from)
	}
	e.health.ReceivePing(from.ID, from.Cell.Region, ping, e.node.Now)
	e.clearUnreachableRegions()
}

func (e *Engine) receiveUrgentPing(from *peer.Peer, frame []byte) {
	var ping health.Ping
	decoder := wire.NewDecoder(frame)
	switch ping.Decode(&decoder); {
	case decoder.Err() != nil:
	case ping.SentAt == 0:
		e.router.ConfirmRoute(from)
		e.health.ReceivePing(from.ID, from.Cell.Region, ping, e.node.Now)
	case !e.router.IsIneligibleGateway(from):
		e.peers.SendUrgentPing(from.ID, health.Ping{EchoedSentAt: ping.SentAt})
	}
}

// OnConnectionReset reports that node refused a connection.
func (e *Engine) OnConnectionReset(node topology.NodeID) {
	e.host.OnConnectionReset(node)
	if failed := e.peers.Find(node); failed != nil {
		failed.HasRefused = true
		e.health.AvoidTarget(node, failed.Cell.Region, e.node.Now)
		e.router.AvoidPeer(failed)
	}
}

// OnPathRestored reports that node has answered a connection attempt after it
// left earlier ones unanswered. What is sent now uses the new connection, two round
// trips before a ping and a probe could have shown that the path works.
func (e *Engine) OnPathRestored(node topology.NodeID, class transport.Class) {
	restored, now := e.peers.Find(node), e.node.Now
	if restored == nil || class == transport.ClassRaft {
		return
	}
	if class == transport.ClassLive {
		e.health.ConfirmPath(node, restored.Cell.Region, now, now)
		e.clearUnreachableRegions()
		e.peers.ScheduleFrame(restored, now)
		e.appendKeepalive(restored)
	}
	e.router.ResendToPeer(restored, class)
}

// clearUnreachableRegions follows an answer. Only a tick adds a region, or starts an alternate route.
func (e *Engine) clearUnreachableRegions() {
	e.node.Unreachable &= e.health.GetSilentRegions(e.node.Now)
}
