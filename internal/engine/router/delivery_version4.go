package router

import "github.com/sulvane/sunreach/internal/base/format"

// countsSegmentHops reports whether every node reads peer.RecordRelayedSegment.
func (r *Router) countsSegmentHops() bool { return r.node.World.GetClusterVersion() >= format.Version5 }

// mayForwardWithoutHopCount lets the node after the origin forward a segment anywhere, and a later one only from outside a cell into it.
func (r *Router) mayForwardWithoutHopCount(segment unroutedSegment, to *link) bool {
	if segment.previousHop == segment.Origin {
		return true
	}
	previous := r.peers.Find(segment.previousHop)
	return to.Cell == r.node.Cell && previous != nil && previous.Cell != r.node.Cell
}
