package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// TickInterval is the time between calls of Reachability.Tick.
	TickInterval = 100 * time.Millisecond
	// maxUnansweredPingCount is the number of ticks that a cell peer may stay
	// silent. Counting pings, not time, keeps a stall of this node out of it.
	maxUnansweredPingCount = 3
)

type cellPeer struct {
	node                topology.NodeID
	unansweredPingCount int
	// isNeeded is the latest StallDetector.IsPeerNeeded.
	isNeeded bool
	// stableRegions is the peer's latest GetStableRegions.
	stableRegions topology.RegionSet
}

// addressedPing is a ping that the next tick sends.
type addressedPing struct {
	Ping
	node topology.NodeID
	// receivedAt is the arrival time of the ping that this one echoes.
	receivedAt time.Duration
}

// Reachability decides from pings which peers of its cell and which regions this node
// can reach. A ping tests both directions of a link, which Raft's heartbeats do
// only on a leader. Answers wait for the next tick, so they cost no wake-up of
// their own, and no frame between nodes that ping each other.
type Reachability struct {
	self      topology.NodeID
	ownRegion topology.RegionID
	cellPeers []cellPeer
	// regions is indexed by RegionID. The own region has no nodes.
	regions   []regionHealth
	unsent    []addressedPing
	tickCount int
}

// NewReachability returns a Reachability that presumes every region reachable at time now.
func NewReachability(self topology.NodeID, world *topology.World, now time.Duration) *Reachability {
	_, cell := world.FindNode(self)
	r := &Reachability{self: self, ownRegion: cell.Region, regions: make([]regionHealth, len(world.Regions))}
	for index := range r.regions {
		r.regions[index].confirmedAt, r.regions[index].silentAt = now, now
	}
	r.SetWorld(world, now)
	return r
}

// SetWorld replaces the cell's peers and the candidate targets, and keeps what is known of those that remain.
func (r *Reachability) SetWorld(world *topology.World, now time.Duration) {
	var cellPeers []cellPeer
	if _, cell := world.FindNode(r.self); cell != nil {
		for _, node := range cell.ListPeers() {
			if node.ID != r.self {
				cellPeers = append(cellPeers, *cmp.Or(r.findCellPeer(node.ID), &cellPeer{node: node.ID}))
			}
		}
	}
	r.cellPeers, r.unsent = cellPeers, nil
	for len(r.regions) < len(world.Regions) {
		// An added region is silent until its nodes have started.
		r.regions = append(r.regions, regionHealth{confirmedAt: now - unreachableTimeout - 1, silentAt: now})
	}
	for index := range r.regions {
		if region := topology.RegionID(index); region != r.ownRegion {
			nodes, preferredCount := listTargetNodes(world, region)
			r.regions[index].setNodes(nodes, preferredCount, int(r.self), now)
		}
	}
}

// Tick sends the pings that are due and the answers to those received. An urgent ping
// should bypass queued data, and its receiver should answer at once.
func (r *Reachability) Tick(now time.Duration, send, sendUrgent func(topology.NodeID, Ping)) {
	requestAnswer := func(node topology.NodeID) { r.getUnsent(node).SentAt = max(now, 1) }
	for index := range r.cellPeers {
		r.cellPeers[index].unansweredPingCount++
		requestAnswer(r.cellPeers[index].node)
	}
	for index := range r.regions {
		region := &r.regions[index]
		region.runTick(r.tickCount, now, requestAnswer)
		if region.isOverdue(now) || r.tickCount%ticksPerUrgentKeepalive == 0 {
			for _, target := range region.targets {
				sendUrgent(region.nodes[target.current], Ping{SentAt: max(now, 1)})
			}
		}
	}
	r.tickCount++
	for _, ping := range r.unsent {
		if ping.EchoedSentAt != 0 {
			ping.EchoDelay = now - ping.receivedAt
		}
		send(ping.node, ping.Ping)
	}
	r.unsent = r.unsent[:0]
}

func (r *Reachability) getUnsent(node topology.NodeID) *addressedPing {
	index := slices.IndexFunc(r.unsent, func(ping addressedPing) bool { return ping.node == node })
	if index < 0 {
		index, r.unsent = len(r.unsent), append(r.unsent, addressedPing{node: node})
	}
	return &r.unsent[index]
}

// ReceivePing records a ping of node, which is in region.
func (r *Reachability) ReceivePing(node topology.NodeID, region topology.RegionID, ping Ping, now time.Duration) {
	if ping.SentAt != 0 {
		answer := r.getUnsent(node)
		answer.EchoedSentAt, answer.receivedAt = ping.SentAt, now
	}
	// An echo from the future belongs to this node's previous process.
	if ping.EchoedSentAt <= 0 || ping.EchoedSentAt > now {
		return
	}
	if peer := r.findCellPeer(node); peer != nil {
		peer.unansweredPingCount = 0
	} else if region != r.ownRegion {
		r.regions[region].recordRoundTrip(max(0, now-ping.EchoedSentAt-ping.EchoDelay), now)
		r.ConfirmPath(node, region, ping.EchoedSentAt, now)
	}
}

// ConfirmPath records that node, in region, answered something sent at sentAt.
func (r *Reachability) ConfirmPath(node topology.NodeID, region topology.RegionID, sentAt, now time.Duration) {
	r.regions[region].confirmNode(node, sentAt, now)
}

// AvoidTarget stops using node, in region, as a ping target and gateway until it answers: it refuses connections, or is stalled.
func (r *Reachability) AvoidTarget(node topology.NodeID, region topology.RegionID, now time.Duration) {
	r.regions[region].expireNode(node, now)
}

func (r *Reachability) findCellPeer(node topology.NodeID) *cellPeer {
	for index := range r.cellPeers {
		if r.cellPeers[index].node == node {
			return &r.cellPeers[index]
		}
	}
	return nil
}

// IsUnresponsive reports whether node is a peer of the cell that has stopped answering.
func (r *Reachability) IsUnresponsive(node topology.NodeID) bool {
	peer := r.findCellPeer(node)
	return peer != nil && !peer.isResponsive()
}

// SelectNeededPeers lengthens the wait for the peers that match to MaxNeededPeerSilence.
func (r *Reachability) SelectNeededPeers(isNeeded func(topology.NodeID) bool) {
	for index := range r.cellPeers {
		r.cellPeers[index].isNeeded = isNeeded(r.cellPeers[index].node)
	}
}

func (peer cellPeer) isResponsive() bool {
	return peer.unansweredPingCount <= maxUnansweredPingCount || peer.isNeeded && peer.unansweredPingCount <= int(MaxNeededPeerSilence/TickInterval)
}

// IsIsolated reports whether no peer of the cell answers.
func (r *Reachability) IsIsolated() bool {
	return len(r.cellPeers) > 0 && !slices.ContainsFunc(r.cellPeers, cellPeer.isResponsive)
}

func (r *Reachability) selectRegions(matches func(topology.RegionID) bool) (selected topology.RegionSet) {
	for region := range topology.RegionID(len(r.regions)) {
		if region != r.ownRegion && matches(region) {
			selected = selected.With(region)
		}
	}
	return selected
}

// GetSilentRegions returns the other regions that have not answered this node in time.
func (r *Reachability) GetSilentRegions(now time.Duration) topology.RegionSet {
	return r.selectRegions(func(region topology.RegionID) bool { return r.regions[region].isSilent(now) })
}

// GetUnreachableRegions returns the silent regions that have no alternate route.
func (r *Reachability) GetUnreachableRegions(now time.Duration) topology.RegionSet {
	return r.selectRegions(func(region topology.RegionID) bool {
		return r.regions[region].isSilent(now) && r.FindAlternateRoute(region, now) == 0
	})
}

// GetStableRegions returns the regions to which this node offers its cell an alternate route.
func (r *Reachability) GetStableRegions(now time.Duration) topology.RegionSet {
	return r.selectRegions(func(region topology.RegionID) bool {
		return r.IsAnswering(region, now) && now-r.regions[region].silentAt >= stableDuration
	})
}

// ReceiveStableRegions records the GetStableRegions of a peer of the cell.
func (r *Reachability) ReceiveStableRegions(node topology.NodeID, regions topology.RegionSet) {
	if peer := r.findCellPeer(node); peer != nil {
		peer.stableRegions = regions
	}
}

// FindAlternateRoute returns a peer of the cell that reaches region while this node does not, or zero.
func (r *Reachability) FindAlternateRoute(region topology.RegionID, now time.Duration) topology.NodeID {
	if region == r.ownRegion || !r.regions[region].isSilent(now) {
		return 0
	}
	for _, peer := range r.cellPeers {
		if peer.unansweredPingCount <= maxUnansweredPingCount && peer.stableRegions.Contains(region) {
			return peer.node
		}
	}
	return 0
}

// IsAnswering reports whether region has missed no pings lately, so that the
// silence of one of its nodes says something about that node.
func (r *Reachability) IsAnswering(region topology.RegionID, now time.Duration) bool {
	return region == r.ownRegion || now-r.regions[region].confirmedAt <= answeringTimeout
}

// GetGateway returns a node of another region that answers, if any does. It
// changes rarely, and the nodes of one region use different ones.
func (r *Reachability) GetGateway(region topology.RegionID) topology.NodeID {
	return r.regions[region].getGateway()
}

// RejectGateway records that a gateway in cell answers pings, but does not reach the other cells of its region.
func (r *Reachability) RejectGateway(cell *topology.Cell, now time.Duration) {
	r.regions[cell.Region].rejectCell(cell, now)
}

// GetBaseRoundTrip returns the least round trip to region of the last one or two baseRoundTripPeriod, which is that without a queue.
func (r *Reachability) GetBaseRoundTrip(region topology.RegionID) time.Duration {
	return slices.Min(r.regions[region].leastRoundTrips[:])
}

// GetRoundTrip returns the latest measured round trip to region.
func (r *Reachability) GetRoundTrip(region topology.RegionID) time.Duration {
	return r.regions[region].roundTrip
}
