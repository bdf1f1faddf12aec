package shard

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// interRegionSendInterval coalesces frames to other regions. It is small next
// to their round trips, and it bounds a node's writes per peer.
const interRegionSendInterval = 8 * time.Millisecond

// A frame of transport.ClassRaft belongs to the replication layer, or is an urgent
// ping if it comes from another region. The last byte of any other frame is its kind: a suffix, because a prefix needs a copy.
// The transport's handshake carries the version of this format.
const (
	frameReplication byte = iota + 1
	frameRecords
)

// recordKind is the first byte of each record of a frameRecords frame.
type recordKind byte

const (
	recordCall recordKind = iota + 1
	recordResult
	recordSegment
	recordAcknowledgement
	recordLeader
	recordPing
	recordWorld
	recordTimestamp
	// These are a checksum and then the fields of the plain record, which is sent if the checksum is zero.
	recordChecksumSegment
	recordChecksumAcknowledgement
	// Only format.Version2 sent these two kinds.
	_
	_
	// recordStableRegions is sent inside a cell.
	recordStableRegions
	recordReceiptRequest
	recordReceipts
	recordDateRequest
	recordDate
)

// peer is another node of the world.
type peer struct {
	id   topology.NodeID
	cell *topology.Cell
	// live and bulk are the records that wait to be sent.
	live, bulk []byte
	// calls are the forwarded calls with IDs from firstCallID; nil if answered.
	// IDs start at a random value, so that a result that was meant for this
	// node's previous process matches nothing.
	calls       deque.Deque[*Call]
	firstCallID uint64
	// The times of the last live frame to the peer, and of the last frame from it.
	sentAt, receivedAt time.Duration
	// needsAcknowledgementsUntil suspends acknowledgementDelay after a probe or a large segment.
	needsAcknowledgementsUntil time.Duration
	// sendAt is the time of the next frame, if hasUnsent.
	sendAt time.Duration
	// Whether the peer is in Engine.unsentPeers and Engine.forwardPeers.
	hasUnsent, hasCalls bool
	// isAwaited is set while the peer is in Engine.awaitedPeers. hasAnswered is about the time since the last tick.
	isAwaited, hasAnswered bool
	unansweredTickCount    int
	// hasRefused is set from a refused connection until the peer's next frame.
	hasRefused bool
}

// beginRecord returns the peer's live buffer with a record's first byte. The
// caller appends the fields and assigns the result to peer.live.
func (e *Engine) beginRecord(to *peer, kind recordKind) []byte {
	e.scheduleFrame(to, e.now)
	return append(to.live, byte(kind))
}

// scheduleFrame makes the peer's records leave by sendAt. A record that is
// appended without it waits for the next frame.
func (e *Engine) scheduleFrame(to *peer, sendAt time.Duration) {
	if !to.hasUnsent {
		to.hasUnsent, to.sendAt = true, sendAt
		e.unsentPeers = append(e.unsentPeers, to)
	}
	to.sendAt = min(to.sendAt, sendAt)
	const targetFrameSizeBytes = 256 << 10
	if len(to.live)+len(to.bulk) >= targetFrameSizeBytes {
		e.sendBuffers(to)
	}
}

func (e *Engine) sendFrames() {
	interRegionSendingAt := e.nextInterRegionSendingAt
	e.nextSendAt = maxDuration
	e.unsentPeers = slices.DeleteFunc(e.unsentPeers, func(to *peer) bool {
		isInterRegion := to.cell.Region != e.region
		if isInterRegion {
			to.sendAt = max(to.sendAt, interRegionSendingAt)
		}
		if e.now < to.sendAt {
			e.nextSendAt = min(e.nextSendAt, to.sendAt)
			return false
		}
		if isInterRegion {
			e.nextInterRegionSendingAt = e.now + interRegionSendInterval
		}
		e.sendBuffers(to)
		to.hasUnsent = false
		return true
	})
}

func (e *Engine) sendBuffers(to *peer) {
	if len(to.live) > 0 {
		to.sentAt = e.now
	}
	to.live = e.sendRecords(to.id, transport.ClassLive, to.live)
	to.bulk = e.sendRecords(to.id, transport.ClassBulk, to.bulk)
}

// sendRecords sends a copy of records and returns the buffer for reuse.
func (e *Engine) sendRecords(to topology.NodeID, class transport.Class, records []byte) []byte {
	if len(records) > 0 {
		e.config.Send(to, class, slices.Concat(records, []byte{frameRecords}))
	}
	return records[:0]
}

func (e *Engine) sendReplicationFrame(to topology.NodeID, isBulk bool, frame []byte) {
	if isBulk {
		e.config.Send(to, transport.ClassBulk, append(frame, frameReplication))
	} else {
		e.config.Send(to, transport.ClassRaft, frame)
	}
}

// Receive handles a frame from another node, and takes ownership of it.
func (e *Engine) Receive(from topology.NodeID, class transport.Class, frame []byte) {
	sender := e.peers[from]
	if sender == nil && from > e.world.LastNodeID && class == transport.ClassLive {
		e.receiveFromLaterNode(from, frame)
	}
	if sender == nil || len(frame) == 0 {
		return
	}
	sender.receivedAt, sender.hasRefused = e.now, false
	body, kind := frame[:len(frame)-1], frame[len(frame)-1]
	switch {
	case class == transport.ClassRaft && sender.cell.Region != e.region:
		e.receiveUrgentPing(sender, frame)
	case class == transport.ClassRaft:
		e.host.Receive(from, frame)
	case kind == frameReplication:
		e.host.Receive(from, body)
	default:
		decoder := wire.NewDecoder(body)
		for decoder.Len() > 0 {
			e.receiveRecord(sender, &decoder)
		}
		if err := decoder.Err(); err != nil {
			e.logger.Error("dropped the rest of a frame", "from", from, "error", err)
		}
	}
}

func (e *Engine) receiveRecord(from *peer, decoder *wire.Decoder) {
	switch recordKind(decoder.ReadUint8()) {
	case recordCall:
		e.receiveCall(from, decoder)
	case recordResult:
		e.receiveResult(from, decoder)
	case recordSegment:
		e.receiveSegment(from, 0, decoder)
	case recordChecksumSegment:
		e.receiveSegment(from, decoder.ReadUint64(), decoder)
	case recordAcknowledgement:
		e.receiveAcknowledgement(from, 0, decoder)
	case recordChecksumAcknowledgement:
		e.receiveAcknowledgement(from, decoder.ReadUint64(), decoder)
	case recordReceiptRequest:
		e.receiveReceiptRequest(from, decoder)
	case recordReceipts:
		e.receiveReceipts(decoder)
	case recordDateRequest:
		e.answerDateRequest(from)
	case recordDate:
		e.receiveDate(from, decoder)
	case recordLeader:
		e.receiveLeader(decoder)
	case recordPing:
		e.receivePing(from, decoder)
	case recordStableRegions:
		e.health.ReceiveStableRegions(from.id, topology.RegionSet(decoder.ReadUvarint()))
	case recordWorld:
		e.receiveWorld(decoder)
	case recordTimestamp:
		e.receiveTimestamp(decoder)
	default:
		decoder.Fail()
	}
}

func (e *Engine) readShard(decoder *wire.Decoder) topology.ShardID {
	shard := topology.ShardID(decoder.ReadUvarint())
	e.checkShard(shard, decoder)
	return shard
}

// checkShard fails decoder if shard does not exist.
func (e *Engine) checkShard(shard topology.ShardID, decoder *wire.Decoder) {
	if !e.world.Regions.HasShard(shard) {
		decoder.Fail()
	}
}
