package router

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/admission"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

const (
	// acknowledgementDelay is how long an acknowledgement of a large region waits
	// for another frame to its peer. There most segments have a single message,
	// and a frame for each acknowledgement would double their cost.
	acknowledgementDelay = time.Second
	// acknowledgementRoundCount is that wait in a small region, during steady rounds.
	acknowledgementRoundCount = 4
	// A segment of busySegmentSizeBytes per commit round could fill its channel's
	// window within that delay.
	busySegmentSizeBytes = 1 << 10
	// maxUnroutedSegmentCount bounds the segments that wait for an election.
	maxUnroutedSegmentCount = 4096
)

// unroutedSegment is a segment on its way to the leader of its destination.
type unroutedSegment struct {
	relay.Segment
	previousHop topology.NodeID
	receivedAt  time.Duration
}

// SendSegment sends a segment of a local leader towards the leader of its destination.
func (r *Router) SendSegment(segment relay.Segment) {
	if segment.Origin = r.node.ID; r.gate == nil || !r.gate.DivertSegment(segment) {
		r.routeSegment(unroutedSegment{segment, r.node.ID, r.node.Now})
	}
}

// ReturnSegment takes back a segment that a local leader had queued at the end of its term.
func (r *Router) ReturnSegment(segment relay.Segment, previousHop topology.NodeID) {
	r.deferSegment(unroutedSegment{segment, previousHop, r.node.Now})
}

// deferSegment keeps segment through a change of leader, which saves its sender
// a round trip. Dropping it is always safe.
func (r *Router) deferSegment(segment unroutedSegment) {
	if r.node.Now-segment.receivedAt < routingTimeout && len(r.unroutedSegments) < maxUnroutedSegmentCount {
		r.unroutedSegments = append(r.unroutedSegments, segment)
	}
}

// routeSegment delivers segment to the local leader, or sends it on.
func (r *Router) routeSegment(segment unroutedSegment) {
	if segment.Origin != r.node.ID && segment.Origin <= r.node.World.LastNodeID && r.links[segment.Origin] == nil {
		return // The origin has left the topology, and its shard may be restored without these messages.
	}
	if sequencer := r.getRoute(segment.Destination).sequencer; sequencer != nil {
		if !sequencer.AcceptSegment(segment.Segment, segment.previousHop) {
			r.deferSegment(segment)
		}
		return
	}
	to := r.getNextHop(segment.Destination, segment.Origin == r.node.ID)
	if to == nil {
		r.deferSegment(segment)
		return
	}
	if segment.Count == 0 {
		r.awaitAnswer(to) // A probe follows a missing acknowledgement.
	}
	if r.mayForward(segment, to) {
		r.peers.ScheduleFrame(to.Peer, r.node.Now)
		buffer := &to.Live
		if getLaneClass(segment.Lane) == transport.ClassBulk {
			buffer = &to.Bulk
		}
		*buffer = segment.Append(appendChecksumKind(*buffer, peer.RecordSegment, peer.RecordChecksumSegment, segment.StartChecksum))
	}
}

// appendChecksumKind starts a record of withChecksum, or of plain if checksum is zero.
func appendChecksumKind(buffer []byte, plain, withChecksum peer.RecordKind, checksum uint64) []byte {
	if checksum == 0 {
		return append(buffer, byte(plain))
	}
	return binary.LittleEndian.AppendUint64(append(buffer, byte(withChecksum)), checksum)
}

// mayForward keeps stale hints from forming a loop. The node after the origin
// forwards a segment anywhere, and a later one only from outside a cell into it.
func (r *Router) mayForward(segment unroutedSegment, to *link) bool {
	if segment.previousHop == segment.Origin {
		return true
	}
	previous := r.peers.Find(segment.previousHop)
	return to.Cell == r.node.Cell && previous != nil && previous.Cell != r.node.Cell
}

func getLaneClass(lane outbox.Lane) transport.Class {
	if lane == outbox.LaneBacklog {
		return transport.ClassBulk
	}
	return transport.ClassLive
}

func (r *Router) rewindChannels(matches func(destination topology.ShardID, lane outbox.Lane) bool) {
	for _, sequencer := range r.sequencers {
		sequencer.RewindMatching(matches)
	}
}

func (r *Router) receiveSegment(from *peer.Peer, checksum uint64, decoder *wire.Decoder) {
	segment := relay.Segment{StartChecksum: checksum}
	segment.Decode(decoder)
	r.node.CheckShard(segment.Source, decoder)
	r.node.CheckShard(segment.Destination, decoder)
	if decoder.Err() == nil {
		r.acceptSegment(from, segment)
	}
}

func (r *Router) acceptSegment(from *peer.Peer, segment relay.Segment) {
	if segment.Count == 0 || len(segment.Data) >= busySegmentSizeBytes {
		if sender := r.links[from.ID]; sender != nil {
			sender.needsAcknowledgementsUntil = r.node.Now + acknowledgementDelay
		}
	}
	route := r.getRoute(segment.Destination)
	if from.Cell.Region != r.node.Region && route.sequencer == nil {
		r.trackRelayedSegment(&segment)
	}
	// The origin of a segment that another node has relayed into this cell may have no route to this node.
	switch {
	case from.ID == segment.Origin:
		delete(route.returnHops, segment.Origin)
	case from.Cell != r.node.Cell:
		if route.returnHops == nil {
			route.returnHops = map[topology.NodeID]topology.NodeID{}
		}
		route.returnHops[segment.Origin] = from.ID
	}
	r.routeSegment(unroutedSegment{segment, from.ID, r.node.Now})
}

// RouteAcknowledgement sends acknowledgement back along its segment's path.
func (r *Router) RouteAcknowledgement(nextHop topology.NodeID, acknowledgement relay.Acknowledgement) {
	switch {
	case r.gate != nil && r.gate.DivertAcknowledgement(acknowledgement):
	case nextHop == r.node.ID:
		r.acceptAcknowledgement(acknowledgement)
	default:
		r.sendAcknowledgement(nextHop, acknowledgement)
	}
}

func (r *Router) sendAcknowledgement(nextHop topology.NodeID, acknowledgement relay.Acknowledgement) {
	to := r.links[nextHop]
	if to == nil {
		return
	}
	sendAt := r.node.Now
	switch {
	case acknowledgement.ResumeSequence != 0:
	case acknowledgement.Congestion != admission.NoCongestion || r.node.Now < to.needsAcknowledgementsUntil:
		sendAt += r.node.SteadyInterval // A busy peer gets the messages of this round within that.
	case r.regions[acknowledgement.Destination.Region()].isLarge:
		sendAt += acknowledgementDelay
	default:
		sendAt += acknowledgementRoundCount * r.node.SteadyInterval
	}
	r.peers.ScheduleFrame(to.Peer, sendAt)
	to.Live = acknowledgement.Append(appendChecksumKind(to.Live, peer.RecordAcknowledgement, peer.RecordChecksumAcknowledgement, acknowledgement.Checksum))
}

func (r *Router) receiveAcknowledgement(from *peer.Peer, checksum uint64, decoder *wire.Decoder) {
	acknowledgement := relay.Acknowledgement{Checksum: checksum}
	acknowledgement.Decode(decoder)
	r.node.CheckShard(acknowledgement.Source, decoder)
	r.node.CheckShard(acknowledgement.Destination, decoder)
	if decoder.Err() == nil {
		r.forwardAcknowledgement(from.Cell == r.node.Cell, acknowledgement)
	}
}

func (r *Router) forwardAcknowledgement(isFromOwnCell bool, acknowledgement relay.Acknowledgement) {
	switch {
	case acknowledgement.Origin != r.node.ID:
		route, target := r.getRoute(acknowledgement.Destination), acknowledgement.Origin
		// Only the hop out of the cell uses returnHops, so stale entries cannot form a loop.
		if route.probedAt = 0; isFromOwnCell {
			target = cmp.Or(route.returnHops[target], target)
		}
		r.sendAcknowledgement(r.getReturnHop(target), acknowledgement)
	default:
		r.acceptAcknowledgement(acknowledgement)
	}
}

func (r *Router) acceptAcknowledgement(acknowledgement relay.Acknowledgement) {
	r.recordRelay(acknowledgement.Destination, true)
	if sequencer := r.getRoute(acknowledgement.Source).sequencer; sequencer != nil {
		sequencer.AcceptAcknowledgement(acknowledgement)
	}
}

// GetAcknowledgementDelay is that of relay.Network. At a gateway an
// acknowledgement waits again, for the answer to a ping at the latest.
func (r *Router) GetAcknowledgementDelay(destination topology.ShardID) time.Duration {
	switch region := destination.Region(); {
	case !r.regions[region].isLarge:
		return acknowledgementRoundCount * r.node.SteadyInterval
	case region == r.node.Region:
		return acknowledgementDelay
	}
	return 3 * acknowledgementDelay / 2
}

// GetPath is that of relay.Network.
func (r *Router) GetPath(destination topology.ShardID) relay.Path {
	return relay.Path{RoundTrip: r.health.GetRoundTrip(destination.Region()), BaseRoundTrip: r.health.GetBaseRoundTrip(destination.Region())}
}

// ReportUnresponsive is that of relay.Network. A partition leaves the hints as they
// are, because they are likely to be right after the heal.
func (r *Router) ReportUnresponsive(destination topology.ShardID) {
	if r.health.IsAnswering(destination.Region(), r.node.Now) {
		r.rotateLeader(destination, r.getRoute(destination).leader)
		r.recordRelay(destination, false)
	}
}
