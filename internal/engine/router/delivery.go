package router

import (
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
	// returnHopLifetime exceeds the time between the probes of a sender that awaits an acknowledgement. It ends a loop of stale entries.
	returnHopLifetime = 5 * time.Second
	// maxImpliedHopCount is the greatest hop count that follows from a segment's origin and previous hop.
	maxImpliedHopCount = 2
)

// unroutedSegment is a segment on its way to the leader of its destination.
type unroutedSegment struct {
	relay.Segment
	previousHop topology.NodeID
	receivedAt  time.Duration
	hopCount    uint8
}

// returnHop is the node to which the acknowledgements for one origin go.
type returnHop struct {
	node      topology.NodeID
	expiresAt time.Duration
}

// newUnroutedSegment presumes the least hop count with which segment can have arrived from previousHop.
func (r *Router) newUnroutedSegment(segment relay.Segment, previousHop topology.NodeID) unroutedSegment {
	created := unroutedSegment{segment, previousHop, r.node.Now, maxImpliedHopCount}
	switch previousHop {
	case r.node.ID:
		created.hopCount = 0
	case segment.Origin:
		created.hopCount = 1
	}
	return created
}

// SendSegment sends a segment of a local leader towards the leader of its destination.
func (r *Router) SendSegment(segment relay.Segment) {
	if segment.Origin = r.node.ID; r.gate == nil || !r.gate.DivertSegment(segment) {
		r.routeSegment(r.newUnroutedSegment(segment, r.node.ID))
	}
}

// ReturnSegment takes back a segment that a local leader had queued at the end of its term.
func (r *Router) ReturnSegment(segment relay.Segment, previousHop topology.NodeID) {
	r.deferSegment(r.newUnroutedSegment(segment, previousHop))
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
	to := r.selectNextHop(segment.Destination, segment.previousHop, segment.hopCount)
	if to == nil {
		r.deferSegment(segment)
		return
	}
	if segment.Count == 0 {
		r.awaitAnswer(to) // A probe follows a missing acknowledgement.
	}
	if !r.mayForward(segment, to) {
		return
	}
	r.peers.ScheduleFrame(to.Peer, r.node.Now)
	buffer := &to.Live
	if getLaneClass(segment.Lane) == transport.ClassBulk {
		buffer = &to.Bulk
	}
	if segment.hopCount >= maxImpliedHopCount && r.countsSegmentHops() {
		*buffer = binary.LittleEndian.AppendUint64(append(*buffer, byte(peer.RecordRelayedSegment), segment.hopCount+1), segment.StartChecksum)
	} else {
		*buffer = appendChecksumKind(*buffer, peer.RecordSegment, peer.RecordChecksumSegment, segment.StartChecksum)
	}
	*buffer = segment.Append(*buffer)
}

// appendChecksumKind starts a record of withChecksum, or of plain if checksum is zero.
func appendChecksumKind(buffer []byte, plain, withChecksum peer.RecordKind, checksum uint64) []byte {
	if checksum == 0 {
		return append(buffer, byte(plain))
	}
	return binary.LittleEndian.AppendUint64(append(buffer, byte(withChecksum)), checksum)
}

// mayForward keeps stale hints from forming a loop.
func (r *Router) mayForward(segment unroutedSegment, to *link) bool {
	if !r.countsSegmentHops() {
		return r.mayForwardWithoutHopCount(segment, to)
	}
	return segment.hopCount < maxHopCount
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

// receiveSegment takes a zero hopCount for a record without one.
func (r *Router) receiveSegment(from *peer.Peer, hopCount uint8, checksum uint64, decoder *wire.Decoder) {
	segment := relay.Segment{StartChecksum: checksum}
	segment.Decode(decoder)
	r.node.CheckShard(segment.Source, decoder)
	r.node.CheckShard(segment.Destination, decoder)
	if decoder.Err() == nil {
		r.acceptSegment(from, segment, hopCount)
	}
}

func (r *Router) acceptSegment(from *peer.Peer, segment relay.Segment, hopCount uint8) {
	if segment.Count == 0 || len(segment.Data) >= busySegmentSizeBytes {
		if sender := r.links[from.ID]; sender != nil {
			sender.needsAcknowledgementsUntil = r.node.Now + acknowledgementDelay
		}
	}
	route := r.getRoute(segment.Destination)
	if from.Cell.Region != r.node.Region && route.sequencer == nil {
		r.trackRelayedSegment(&segment)
	}
	// The origin of a segment that another node has relayed may have no route to this node.
	if from.ID == segment.Origin {
		delete(route.returnHops, segment.Origin)
	} else {
		if route.returnHops == nil {
			route.returnHops = map[topology.NodeID]returnHop{}
		}
		route.returnHops[segment.Origin] = returnHop{from.ID, r.node.Now + returnHopLifetime}
	}
	received := r.newUnroutedSegment(segment, from.ID)
	received.hopCount = max(received.hopCount, hopCount)
	r.routeSegment(received)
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
	case acknowledgement.Congestion != admission.NoCongestion || acknowledgement.LacksDiskSpace || r.node.Now < to.needsAcknowledgementsUntil:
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
		r.forwardAcknowledgement(from.ID, acknowledgement)
	}
}

func (r *Router) forwardAcknowledgement(previousHop topology.NodeID, acknowledgement relay.Acknowledgement) {
	switch {
	case acknowledgement.Origin != r.node.ID:
		route, target := r.getRoute(acknowledgement.Destination), acknowledgement.Origin
		route.probedAt = 0
		if hop := route.returnHops[target]; r.node.Now < hop.expiresAt && hop.node != previousHop {
			target = hop.node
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
		if to := r.getNextHop(destination, true); to != nil {
			r.abandonNextHop(destination, to.ID, 0)
		}
		r.recordRelay(destination, false)
	}
}
