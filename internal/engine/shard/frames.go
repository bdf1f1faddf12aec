package shard

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// Receive handles a frame from another node, and takes ownership of it.
func (e *Engine) Receive(from topology.NodeID, class transport.Class, frame []byte) {
	sender := e.peers.Find(from)
	if sender == nil && from > e.node.World.LastNodeID && class == transport.ClassLive {
		e.receiveFromLaterNode(from, frame)
	}
	if sender == nil || len(frame) == 0 {
		return
	}
	sender.ReceivedAt, sender.HasRefused = e.node.Now, false
	e.received.CountFrame(class)
	body, kind := frame[:len(frame)-1], frame[len(frame)-1]
	switch {
	case class == transport.ClassRaft && sender.Cell.Region != e.node.Region:
		e.receiveUrgentPing(sender, frame)
	case class == transport.ClassRaft:
		e.host.Receive(from, frame)
	case kind == peer.FrameReplication:
		e.host.Receive(from, body)
	default:
		if sender.RegionCount = 0; kind == peer.FrameRecordsWithRegionCount && len(body) > 0 {
			body, sender.RegionCount = body[:len(body)-1], int(body[len(body)-1])
		}
		decoder := wire.NewDecoder(body)
		for decoder.Len() > 0 {
			e.receiveRecord(sender, &decoder)
		}
		if e.compareWorldRank(sender); e.peers.HasLaterLayout(sender) {
			e.requestWorld(sender)
		}
		if err := decoder.Err(); err != nil {
			e.node.Logger.Error("dropped the rest of a frame", "from", from, "error", err)
		}
	}
}

func (e *Engine) receiveRecord(from *peer.Peer, decoder *wire.Decoder) {
	kind := peer.RecordKind(decoder.ReadUint8())
	e.received.CountRecord(kind)
	switch kind {
	case peer.RecordPositionRequest:
		e.divergence.ReceiveRequest(from, decoder)
	case peer.RecordPositions:
		e.divergence.ReceiveAnswer(decoder)
	case peer.RecordDateRequest:
		e.answerDateRequest(from)
	case peer.RecordDate:
		e.receiveDate(from, decoder)
	case peer.RecordClockRequest:
		e.answerClockRequest(from, decoder)
	case peer.RecordClockReport:
		e.receiveClockReport(from, decoder)
	case peer.RecordTimestamp:
		e.receiveTimestamp(decoder)
	case peer.RecordPing:
		e.receivePing(from, decoder)
	case peer.RecordStableRegions:
		e.health.ReceiveStableRegions(from.ID, topology.RegionSet(decoder.ReadUvarint()))
	case peer.RecordStandby:
		e.standbys.ReceiveRecord(from.ID, decoder)
	case peer.RecordRevocationDigest:
		e.receiveRevocationDigest(from, decoder)
	case peer.RecordRevocations:
		e.receiveRevocations(from, decoder)
	case peer.RecordWorld:
		e.receiveWorld(decoder)
	default:
		e.router.ReceiveRecord(from, kind, decoder)
	}
}
