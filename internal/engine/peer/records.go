package peer

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// A frame of transport.ClassRaft belongs to the replication layer, or is an urgent ping if it comes from another
// region. The last byte of any other frame is its kind: a suffix, because a prefix needs a copy.
// The transport's handshake carries the version of this format.
const (
	FrameReplication byte = iota + 1
	FrameRecords
	// FrameRecordsWithRegionCount follows one byte with the sender's number of regions. Only a world with an added region uses it.
	FrameRecordsWithRegionCount
)

// RecordKind is the first byte of each record of a FrameRecords frame.
type RecordKind byte

// The kinds of record.
const (
	RecordCall RecordKind = iota + 1
	RecordResult
	RecordSegment
	RecordAcknowledgement
	RecordLeader
	RecordPing
	RecordWorld
	RecordTimestamp
	// These are a checksum and then the fields of the plain record, which is sent if the checksum is zero.
	RecordChecksumSegment
	RecordChecksumAcknowledgement
	// Only format.Version2 sent these two kinds.
	_
	_
	// RecordStableRegions is sent inside a cell.
	RecordStableRegions
	RecordPositionRequest
	RecordPositions
	RecordDateRequest
	RecordDate
)

// RecordVerdict says that a node of the sender's cell, or of another region, is stalled or has resumed.
const RecordVerdict RecordKind = 20

// The records of the gossip of revoked tokens.
const (
	RecordRevocationDigest RecordKind = iota + 40
	RecordRevocations
)

// RecordStandby belongs to the package standby.
const RecordStandby RecordKind = 42

// RecordRelayedSegment is a hop count and then the fields of RecordChecksumSegment. It needs format.Version5.
const RecordRelayedSegment RecordKind = 50

// The records of the comparison of clocks between cells. They need format.Version5.
const (
	RecordClockRequest RecordKind = iota + 57
	RecordClockReport
)

// AppendPing adds a ping, with the rank of this node's topology, to the peer's next frame.
func (s *Set) AppendPing(to *Peer, ping health.Ping) {
	to.Live = binary.AppendUvarint(ping.Append(append(to.Live, byte(RecordPing))), s.node.WorldRank)
}

// SendPing is AppendPing, and sends the frame in this cycle.
func (s *Set) SendPing(to *Peer, ping health.Ping) {
	s.ScheduleFrame(to, s.node.Now)
	s.AppendPing(to, ping)
}

// SendUrgentPing bypasses queued data: the connection of transport.ClassRaft has no other frames between regions.
func (s *Set) SendUrgentPing(to topology.NodeID, ping health.Ping) {
	s.send(to, transport.ClassRaft, ping.Append(nil))
}

// SendReplicationFrame sends a frame of the replication layer at once. Any goroutine may call it.
func (s *Set) SendReplicationFrame(to topology.NodeID, isBulk bool, frame []byte) {
	if isBulk {
		s.send(to, transport.ClassBulk, append(frame, FrameReplication))
	} else {
		s.send(to, transport.ClassRaft, frame)
	}
}
