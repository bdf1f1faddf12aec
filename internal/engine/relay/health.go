package relay

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// TickInterval is the time between calls of Health.Tick.
	TickInterval = 100 * time.Millisecond
	// maxUnansweredPingCount is the number of ticks that a cell peer may stay
	// silent. Counting pings, not time, keeps a stall of this node out of it.
	maxUnansweredPingCount = 3
)

type cellPeer struct {
	node                topology.NodeID
	unansweredPingCount int
}

// addressedPing is a ping that the next tick sends.
type addressedPing struct {
	Ping
	node topology.NodeID
	// receivedAt is the arrival time of the ping that this one echoes.
	receivedAt time.Duration
}

// Health decides from pings which peers of its cell and which regions this node
// can reach. A ping tests both directions of a link, which Raft's heartbeats do
// only on a leader. Answers wait for the next tick, so they cost no wake-up of
// their own, and no frame between nodes that ping each other.
type Health struct {
	self      topology.NodeID
	ownRegion topology.RegionID
	cellPeers []cellPeer
	// regions is indexed by RegionID. The own region has no nodes.
	regions   []regionHealth
	unsent    []addressedPing
	tickCount int
}

// NewHealth returns a Health that presumes every region reachable at time now.
func NewHealth(self topology.NodeID, world *topology.World, now time.Duration) *Health {
	_, cell := world.FindNode(self)
	h := &Health{self: self, ownRegion: cell.Region, regions: make([]regionHealth, len(world.Regions))}
	for index := range h.regions {
		h.regions[index].confirmedAt = now
	}
	h.SetWorld(world, now)
	return h
}

// SetWorld replaces the cell's peers and the candidate targets.
func (h *Health) SetWorld(world *topology.World, now time.Duration) {
	h.cellPeers, h.unsent = nil, nil
	if _, cell := world.FindNode(h.self); cell != nil {
		for _, node := range cell.Nodes {
			if node.ID != h.self {
				h.cellPeers = append(h.cellPeers, cellPeer{node: node.ID})
			}
		}
	}
	for index := range h.regions {
		if region := topology.RegionID(index); region != h.ownRegion {
			h.regions[index].setNodes(world.ListRegionNodes(region), int(h.self), now)
		}
	}
}

// Tick sends the pings that are due and the answers to those received.
func (h *Health) Tick(now time.Duration, send func(topology.NodeID, Ping)) {
	requestAnswer := func(node topology.NodeID) { h.getUnsent(node).SentAt = max(now, 1) }
	for index := range h.cellPeers {
		h.cellPeers[index].unansweredPingCount++
		requestAnswer(h.cellPeers[index].node)
	}
	for index := range h.regions {
		h.regions[index].runTick(h.tickCount, now, requestAnswer)
	}
	h.tickCount++
	for _, ping := range h.unsent {
		if ping.EchoedSentAt != 0 {
			ping.EchoDelay = now - ping.receivedAt
		}
		send(ping.node, ping.Ping)
	}
	h.unsent = h.unsent[:0]
}

func (h *Health) getUnsent(node topology.NodeID) *addressedPing {
	index := slices.IndexFunc(h.unsent, func(ping addressedPing) bool { return ping.node == node })
	if index < 0 {
		index, h.unsent = len(h.unsent), append(h.unsent, addressedPing{node: node})
	}
	return &h.unsent[index]
}

// ReceivePing records a ping of node, which is in region.
func (h *Health) ReceivePing(node topology.NodeID, region topology.RegionID, ping Ping, now time.Duration) {
	if ping.SentAt != 0 {
		answer := h.getUnsent(node)
		answer.EchoedSentAt, answer.receivedAt = ping.SentAt, now
	}
	// An echo from the future belongs to this node's previous process.
	if ping.EchoedSentAt <= 0 || ping.EchoedSentAt > now {
		return
	}
	if peer := h.findCellPeer(node); peer != nil {
		peer.unansweredPingCount = 0
	} else if region != h.ownRegion {
		h.regions[region].roundTrip = max(0, now-ping.EchoedSentAt-ping.EchoDelay)
		h.ConfirmPath(node, region, ping.EchoedSentAt, now)
	}
}

// ConfirmPath records that node, in region, answered something sent at sentAt.
func (h *Health) ConfirmPath(node topology.NodeID, region topology.RegionID, sentAt, now time.Duration) {
	h.regions[region].confirmNode(node, sentAt, now)
}

// ReportRefusal records that node, in region, refuses connections.
func (h *Health) ReportRefusal(node topology.NodeID, region topology.RegionID, now time.Duration) {
	h.regions[region].expireNode(node, now)
}

func (h *Health) findCellPeer(node topology.NodeID) *cellPeer {
	for index := range h.cellPeers {
		if h.cellPeers[index].node == node {
			return &h.cellPeers[index]
		}
	}
	return nil
}

// IsUnresponsive reports whether node is a peer of the cell that has stopped answering.
func (h *Health) IsUnresponsive(node topology.NodeID) bool {
	peer := h.findCellPeer(node)
	return peer != nil && peer.unansweredPingCount > maxUnansweredPingCount
}

// IsIsolated reports whether no peer of the cell answers.
func (h *Health) IsIsolated() bool {
	for _, peer := range h.cellPeers {
		if peer.unansweredPingCount <= maxUnansweredPingCount {
			return false
		}
	}
	return len(h.cellPeers) > 0
}

// GetUnreachableRegions returns the other regions that have not answered in time.
func (h *Health) GetUnreachableRegions(now time.Duration) topology.RegionSet {
	var unreachable topology.RegionSet
	for index := range h.regions {
		if region := topology.RegionID(index); region != h.ownRegion && now-h.regions[index].confirmedAt > unreachableTimeout {
			unreachable = unreachable.With(region)
		}
	}
	return unreachable
}

// IsAnswering reports whether region has missed no pings lately, so that the
// silence of one of its nodes says something about that node.
func (h *Health) IsAnswering(region topology.RegionID, now time.Duration) bool {
	return region == h.ownRegion || now-h.regions[region].confirmedAt <= answeringTimeout
}

// GetGateway returns a node of another region that answers, if any does. It
// changes rarely, and the nodes of one region use different ones.
func (h *Health) GetGateway(region topology.RegionID) topology.NodeID {
	return h.regions[region].getGateway()
}

// GetRoundTrip returns the latest measured round trip to region.
func (h *Health) GetRoundTrip(region topology.RegionID) time.Duration {
	return h.regions[region].roundTrip
}
