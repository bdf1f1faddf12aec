package shard

import (
	"time"

	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/relay"
	"github.com/sulvane/sunreach/internal/topology"
	"github.com/sulvane/sunreach/internal/wire"
)

const (
	// reportInterval coalesces acknowledgements, which no client waits for.
	reportInterval = 20 * time.Millisecond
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
			replica.leader.sender.Transmit(e.now, replica.GetTimestamp())
			replica.leader.startLookups()
		}
	}
}

// routeSegment delivers segment to the local leader, or sends it on. Only the
// node after the origin forwards it, so that stale hints cannot form a loop.
func (e *Engine) routeSegment(segment unroutedSegment) {
	if leader := e.getLocalLeader(segment.Destination); leader != nil {
		leader.observeTimestamp(segment.Timestamp)
		leader.receiver.Receive(segment.Segment, segment.previousHop)
		return
	}
	to := e.getNextHop(segment.Destination, segment.Origin == e.self)
	switch {
	case to == nil:
		e.deferSegment(segment)
	case segment.previousHop != segment.Origin:
	case segment.Lane == outbox.LaneBacklog:
		e.markUnsent(to)
		to.bulk = segment.Append(append(to.bulk, byte(recordSegment)))
	default:
		to.live = segment.Append(e.beginRecord(to, recordSegment))
	}
}

func (e *Engine) receiveSegment(from *peer, decoder *wire.Decoder) {
	var segment relay.Segment
	segment.Decode(decoder)
	e.checkShard(segment.Source, decoder)
	e.checkShard(segment.Destination, decoder)
	if decoder.Err() == nil {
		e.routeSegment(unroutedSegment{segment, from.id, e.now})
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
	if to := e.peers[nextHop]; to != nil {
		to.live = acknowledgement.Append(e.beginRecord(to, recordAcknowledgement))
	}
}

func (e *Engine) receiveAcknowledgement(decoder *wire.Decoder) {
	var acknowledgement relay.Acknowledgement
	acknowledgement.Decode(decoder)
	e.checkShard(acknowledgement.Source, decoder)
	e.checkShard(acknowledgement.Destination, decoder)
	switch {
	case decoder.Err() != nil:
	case acknowledgement.Origin != e.self:
		e.sendAcknowledgement(acknowledgement.Origin, acknowledgement)
	default:
		e.acceptAcknowledgement(acknowledgement)
	}
}

func (e *Engine) acceptAcknowledgement(acknowledgement relay.Acknowledgement) {
	if leader := e.getLocalLeader(acknowledgement.Source); leader != nil {
		// The entry that trims the outbox must follow the one that applied the
		// messages, or a cut between them would lose the messages.
		leader.observeTimestamp(acknowledgement.Timestamp)
		leader.sender.Acknowledge(acknowledgement, e.now)
		if acknowledgement.IsCongested {
			leader.observeCongestion(acknowledgement.Destination)
		}
	}
}
