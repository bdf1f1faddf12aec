package router

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/relay"
)

// Gate may take a local leader's output for another cell. *standby.Gate documents the methods.
type Gate interface {
	DivertSegment(segment relay.Segment) bool
	DivertAcknowledgement(acknowledgement relay.Acknowledgement) bool
}

// SetGate precedes the first cycle.
func (r *Router) SetGate(gate Gate) { r.gate = gate }

// DeliverSegment takes a segment that this node has held as a standby, as if it had just come from its origin.
func (r *Router) DeliverSegment(segment relay.Segment) {
	if from := r.peers.Find(segment.Origin); from != nil {
		r.acceptSegment(from, segment, 0)
	} else {
		r.routeSegment(r.newUnroutedSegment(segment, r.node.ID))
	}
}

// DeliverAcknowledgement is DeliverSegment for an acknowledgement.
func (r *Router) DeliverAcknowledgement(from topology.NodeID, acknowledgement relay.Acknowledgement) {
	r.forwardAcknowledgement(from, acknowledgement)
}

// RewindRegion makes the local leaders retransmit everything unacknowledged to region.
func (r *Router) RewindRegion(region topology.RegionID) {
	r.rewindChannels(func(destination topology.ShardID, _ outbox.Lane) bool { return destination.Region() == region })
}
