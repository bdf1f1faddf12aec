package relay

import (
	"time"

	"github.com/sulvane/sunreach/internal/topology"
)

const (
	// unreachableTimeout counts from when the last answered ping was sent, so a
	// cut in either direction is detected within it, whatever the round trip.
	unreachableTimeout = 1500 * time.Millisecond
	// PingInterval is the time between calls of Health.Ping.
	PingInterval = 200 * time.Millisecond
	// A node pings a constant number of nodes per region, whatever the world's
	// size. Two keep the region reachable while one of them is replaced.
	pingTargetCount = 2
	// targetTimeout leaves time for a TLS handshake over a 250 ms link.
	targetTimeout = 2 * time.Second
)

type pingTarget struct {
	nodeIndex int
	expiresAt time.Duration
}

type regionHealth struct {
	nodes   []topology.NodeID
	targets [pingTargetCount]pingTarget
	// confirmedAt is the send time of the latest ping that was answered.
	confirmedAt, roundTrip time.Duration
}

// Health decides from pings which regions this node can reach.
type Health struct {
	self      topology.NodeID
	ownRegion topology.RegionID
	regions   []regionHealth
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

// SetWorld replaces the candidate targets.
func (h *Health) SetWorld(world *topology.World, now time.Duration) {
	for index := range h.regions {
		h.regions[index].nodes = nil
	}
	for _, cell := range world.Cells {
		for _, node := range cell.Nodes {
			if node.ID != h.self {
				h.regions[cell.Region].nodes = append(h.regions[cell.Region].nodes, node.ID)
			}
		}
	}
	for index := range h.regions {
		region := &h.regions[index]
		for targetIndex := range region.targets {
			region.targets[targetIndex] = pingTarget{int(h.self) + targetIndex, now + targetTimeout}
		}
	}
}

// Ping calls send for each target.
func (h *Health) Ping(now time.Duration, send func(topology.NodeID)) {
	for index := range h.regions {
		region := &h.regions[index]
		for targetIndex := range min(pingTargetCount, len(region.nodes)) {
			if target := &region.targets[targetIndex]; now >= target.expiresAt {
				region.replaceTarget(target, now)
			}
			send(region.getNode(&region.targets[targetIndex]))
		}
	}
}

func (r *regionHealth) getNode(target *pingTarget) topology.NodeID {
	return r.nodes[target.nodeIndex%len(r.nodes)]
}

// replaceTarget moves target to the next node that is not a target.
func (r *regionHealth) replaceTarget(target *pingTarget, now time.Duration) {
	target.expiresAt = now + targetTimeout
	if len(r.nodes) <= pingTargetCount {
		return
	}
	candidate := *target
	for r.findTarget(r.getNode(&candidate)) != nil {
		candidate.nodeIndex++
	}
	*target = candidate
}

func (r *regionHealth) findTarget(node topology.NodeID) *pingTarget {
	for index := range min(pingTargetCount, len(r.nodes)) {
		if r.getNode(&r.targets[index]) == node {
			return &r.targets[index]
		}
	}
	return nil
}

// ReceivePong records the answer of node, in regionID, to the ping sent at sentAt.
func (h *Health) ReceivePong(node topology.NodeID, regionID topology.RegionID, sentAt, now time.Duration) {
	region := &h.regions[regionID]
	if target := region.findTarget(node); target != nil {
		target.expiresAt = now + targetTimeout
	}
	// A sentAt in the future belongs to this node's previous process.
	if sentAt > region.confirmedAt && sentAt <= now {
		region.confirmedAt, region.roundTrip = sentAt, now-sentAt
	}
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

// GetRoundTrip returns the latest measured round trip to region.
func (h *Health) GetRoundTrip(region topology.RegionID) time.Duration {
	return h.regions[region].roundTrip
}
