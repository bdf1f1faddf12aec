package shard

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/admission"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

const (
	// reportInterval coalesces acknowledgements, which no client waits for.
	reportInterval = 20 * time.Millisecond
	// acknowledgementDelay is how long an acknowledgement of a large region waits
	// for another frame to its peer. There most segments have a single message,
	// and a frame for each acknowledgement would double their cost.
	acknowledgementDelay = time.Second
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

// deferSegment keeps segment through a change of leader, which saves its sender
// a round trip. Dropping it is always safe.
func (e *Engine) deferSegment(segment unroutedSegment) {
	if e.now-segment.receivedAt < routingTimeout && len(e.unroutedSegments) < maxUnroutedSegmentCount {
		e.unroutedSegments = append(e.unroutedSegments, segment)
	}
}

// relayMessages sends the acknowledgements and outbox messages of led shards.
func (e *Engine) relayMessages() {
	if e.now >= e.nextReportAt {
		e.nextReportAt = e.now + reportInterval
		for _, replica := range e.replicas {
			if replica.leader != nil {
				replica.leader.receiver.Report(replica.GetTimestamp(), e.routeAcknowledgement)
			}
		}
	}
	for _, replica := range e.replicas {
		if replica.leader != nil {
			if !replica.IsHalted() {
				replica.leader.sender.Transmit(e.now, replica.GetTimestamp())
			}
			replica.leader.startLookups()
		}
	}
}

// routeSegment delivers segment to the local leader, or sends it on.
func (e *Engine) routeSegment(segment unroutedSegment) {
	if leader := e.getLocalLeader(segment.Destination); leader != nil {
		leader.observeTimestamp(segment.Timestamp)
		switch {
		case leader.replica.IsHalted():
		case segment.Count > 0 && !leader.mayExchangeMessages(segment.Source), leader.hasUndecidableBid(segment.Batch):
			e.deferSegment(segment)
		default:
			leader.receiver.Receive(segment.Segment, segment.previousHop)
		}
		return
	}
	to := e.getNextHop(segment.Destination, segment.Origin == e.self)
	if to != nil && segment.Count == 0 {
		e.awaitAnswer(to) // A probe follows a missing acknowledgement.
	}
	switch {
	case to == nil:
		e.deferSegment(segment)
	case !e.mayForward(segment, to):
	case getLaneClass(segment.Lane) == transport.ClassBulk:
		e.scheduleFrame(to, e.now)
		to.bulk = segment.Append(appendChecksumKind(to.bulk, recordSegment, recordChecksumSegment, segment.StartChecksum))
	default:
		e.scheduleFrame(to, e.now)
		to.live = segment.Append(appendChecksumKind(to.live, recordSegment, recordChecksumSegment, segment.StartChecksum))
	}
}

// hasUndecidableBid reports whether batch has a bid whose auction opens within the uncertainty of this node's time.
// The bidder's shard records any result as final, so the bid must wait for the opening or for a measured time.
func (l *leader) hasUndecidableBid(batch outbox.Batch) bool {
	now := l.engine.time.Now()
	maxLag := l.getMaxTimeLag(now)
	return maxLag > 0 && l.replica.HasBidBeforeOpening(batch, now.Add(maxLag))
}

// appendChecksumKind starts a record of withChecksum, or of plain if checksum is zero.
func appendChecksumKind(buffer []byte, plain, withChecksum recordKind, checksum uint64) []byte {
	if checksum == 0 {
		return append(buffer, byte(plain))
	}
	return binary.LittleEndian.AppendUint64(append(buffer, byte(withChecksum)), checksum)
}

// mayForward keeps stale hints from forming a loop. The node after the origin
// forwards a segment anywhere, and a later one only from outside a cell into it.
func (e *Engine) mayForward(segment unroutedSegment, to *peer) bool {
	if segment.previousHop == segment.Origin {
		return true
	}
	previous := e.peers[segment.previousHop]
	return to.cell == e.cell && previous != nil && previous.cell != e.cell
}

func getLaneClass(lane outbox.Lane) transport.Class {
	if lane == outbox.LaneBacklog {
		return transport.ClassBulk
	}
	return transport.ClassLive
}

func (e *Engine) rewindChannels(matches func(destination topology.ShardID, lane outbox.Lane) bool) {
	for _, replica := range e.replicas {
		if replica.leader != nil {
			replica.leader.sender.RewindMatching(matches)
		}
	}
}

func (e *Engine) receiveSegment(from *peer, checksum uint64, decoder *wire.Decoder) {
	segment := relay.Segment{StartChecksum: checksum}
	segment.Decode(decoder)
	e.checkShard(segment.Source, decoder)
	e.checkShard(segment.Destination, decoder)
	if decoder.Err() != nil {
		return
	}
	if segment.Count == 0 || len(segment.Data) >= busySegmentSizeBytes {
		from.needsAcknowledgementsUntil = e.now + acknowledgementDelay
	}
	received := unroutedSegment{segment, from.id, e.now}
	if from.cell.Region != e.region && e.getLocalLeader(segment.Destination) == nil {
		e.trackRelayedSegment(received)
	}
	e.recordReturnHop(from, segment)
	e.routeSegment(received)
}

// recordReturnHop notes the path of a segment that enters its destination's cell, because its origin may have no route to this node.
func (e *Engine) recordReturnHop(from *peer, segment relay.Segment) {
	switch route := e.getRoute(segment.Destination); {
	case from.id == segment.Origin:
		delete(route.returnHops, segment.Origin)
	case from.cell != e.cell:
		if route.returnHops == nil {
			route.returnHops = map[topology.NodeID]topology.NodeID{}
		}
		route.returnHops[segment.Origin] = from.id
	}
}

// routeAcknowledgement sends acknowledgement back along its segment's path.
func (e *Engine) routeAcknowledgement(nextHop topology.NodeID, acknowledgement relay.Acknowledgement) {
	if nextHop == e.self {
		e.acceptAcknowledgement(acknowledgement)
	} else {
		e.sendAcknowledgement(nextHop, acknowledgement)
	}
}

func (e *Engine) sendAcknowledgement(nextHop topology.NodeID, acknowledgement relay.Acknowledgement) {
	to := e.peers[nextHop]
	if to == nil {
		return
	}
	sendAt := e.now
	isUrgent := acknowledgement.ResumeSequence != 0 || acknowledgement.Congestion != admission.NoCongestion || e.now < to.needsAcknowledgementsUntil
	if !isUrgent && e.largeRegions.Contains(acknowledgement.Destination.Region()) {
		sendAt += acknowledgementDelay
	}
	e.scheduleFrame(to, sendAt)
	to.live = acknowledgement.Append(appendChecksumKind(to.live, recordAcknowledgement, recordChecksumAcknowledgement, acknowledgement.Checksum))
}

func (e *Engine) receiveAcknowledgement(from *peer, checksum uint64, decoder *wire.Decoder) {
	acknowledgement := relay.Acknowledgement{Checksum: checksum}
	acknowledgement.Decode(decoder)
	e.checkShard(acknowledgement.Source, decoder)
	e.checkShard(acknowledgement.Destination, decoder)
	switch {
	case decoder.Err() != nil:
	case acknowledgement.Origin != e.self:
		route, target := e.getRoute(acknowledgement.Destination), acknowledgement.Origin
		// Only the hop out of the cell uses returnHops, so stale entries cannot form a loop.
		if route.probedAt = 0; from.cell == e.cell {
			target = cmp.Or(route.returnHops[target], target)
		}
		e.sendAcknowledgement(e.getReturnHop(target), acknowledgement)
	default:
		e.acceptAcknowledgement(acknowledgement)
	}
}

func (e *Engine) acceptAcknowledgement(acknowledgement relay.Acknowledgement) {
	e.recordRelay(acknowledgement.Destination, true)
	if leader := e.getLocalLeader(acknowledgement.Source); leader != nil {
		// The entry that trims the outbox must follow the one that applied the
		// messages, or a cut between them would lose the messages.
		leader.observeTimestamp(acknowledgement.Timestamp)
		if !leader.sender.Acknowledge(acknowledgement, e.now) && acknowledgement.Lane <= outbox.LaneBacklog {
			applied := outbox.Position{Sequence: acknowledgement.Sequence, Checksum: acknowledgement.Checksum}
			leader.suspectReceipt(outbox.Receipt{Peer: acknowledgement.Destination, Lane: acknowledgement.Lane, Applied: applied})
		}
		leader.recordCongestion(acknowledgement.Destination, acknowledgement.Congestion)
	}
}

// relayNetwork is the Engine as its senders see it.
type relayNetwork Engine

// SendSegment implements relay.Network.
func (n *relayNetwork) SendSegment(segment relay.Segment) {
	if sender := (*Engine)(n).getLocalLeader(segment.Source); segment.Count > 0 && !sender.mayExchangeMessages(segment.Destination) {
		if !slices.Contains(sender.withheldDestinations, segment.Destination) {
			sender.withheldDestinations = append(sender.withheldDestinations, segment.Destination)
		}
		return
	}
	segment.Origin = n.self
	(*Engine)(n).routeSegment(unroutedSegment{segment, n.self, n.now})
}

// GetAcknowledgementDelay implements relay.Network. At a gateway an
// acknowledgement waits again, for the answer to a ping at the latest.
func (n *relayNetwork) GetAcknowledgementDelay(destination topology.ShardID) time.Duration {
	switch region := destination.Region(); {
	case !n.largeRegions.Contains(region):
		return 0
	case region == n.region:
		return acknowledgementDelay
	}
	return 3 * acknowledgementDelay / 2
}

// ReportUnresponsive implements relay.Network. A cut leaves the hints as they
// are, because they are likely to be right after the heal.
func (n *relayNetwork) ReportUnresponsive(destination topology.ShardID) {
	if engine := (*Engine)(n); engine.health.IsAnswering(destination.Region(), engine.now) {
		engine.rotateLeader(destination, engine.getRoute(destination).leader)
		engine.recordRelay(destination, false)
	}
}
