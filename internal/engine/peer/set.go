// Package peer buffers the records that a node sends to other nodes, and combines
// them into one frame per peer and cycle.
package peer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/local"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

const (
	// interRegionSendInterval coalesces frames to other regions. It is small next
	// to their round trips, and it bounds a node's writes per peer.
	interRegionSendInterval = 8 * time.Millisecond
	targetFrameSizeBytes    = 256 << 10
)

// Peer is another node of the world.
type Peer struct {
	ID   topology.NodeID
	Cell *topology.Cell
	// Live and Bulk are the records that wait to be sent.
	Live, Bulk []byte
	// The times of the last live frame to the peer, and of the last frame from it.
	SentAt, ReceivedAt time.Duration
	// HasRefused is set from a refused connection until the peer's next frame.
	HasRefused bool
	// RegionCount is that of the frame that is being read, or zero if the frame has none.
	RegionCount int
	// sendAt is the time of the next frame, if hasUnsent.
	sendAt time.Duration
	// hasUnsent says that the peer is in Set.unsentPeers.
	hasUnsent bool
	// hasUrgentRecord is set from ScheduleUrgentFrame until the next frame.
	hasUrgentRecord bool
}

// Set has all other nodes of the world.
type Set struct {
	node  *local.Node
	send  func(to topology.NodeID, class transport.Class, frame []byte)
	peers map[topology.NodeID]*Peer
	// frameSuffix ends each frame of records.
	frameSuffix []byte
	// unsentPeers have buffered records.
	unsentPeers                          []*Peer
	nextSendAt, nextInterRegionSendingAt time.Duration
	// These are the arguments of HoldFrames.
	heldUntil       time.Duration
	isOwnRegionHeld bool
}

// NewSet returns a Set that is empty until InstallWorld. send takes ownership of frame.
func NewSet(node *local.Node, send func(to topology.NodeID, class transport.Class, frame []byte)) *Set {
	return &Set{node: node, send: send}
}

// InstallWorld follows a change of the node's World. A node that remains keeps its Peer.
func (s *Set) InstallWorld() {
	previous, cells := s.peers, s.node.World.Cells
	s.peers, s.frameSuffix = map[topology.NodeID]*Peer{}, getFrameSuffix(s.node.World)
	for cellIndex := range cells {
		for _, node := range cells[cellIndex].ListPeers() {
			if node.ID != s.node.ID {
				s.peers[node.ID] = cmp.Or(previous[node.ID], &Peer{ID: node.ID})
				s.peers[node.ID].Cell = &cells[cellIndex]
			}
		}
	}
}

// Find returns the peer with the given ID, or nil.
func (s *Set) Find(id topology.NodeID) *Peer { return s.peers[id] }

// HasLaterLayout reports whether the frame that is being read is from a node with a region that this node lacks.
func (s *Set) HasLaterLayout(from *Peer) bool { return from.RegionCount > len(s.node.World.Regions) }

// Visit visits the peers in the topology's order.
func (s *Set) Visit(visit func(*Peer)) {
	for _, cell := range s.node.World.Cells {
		for _, node := range cell.ListPeers() {
			if node.ID != s.node.ID {
				visit(s.peers[node.ID])
			}
		}
	}
}

// GetNextDeadline returns when SendFrames has a frame to send, as of its last call.
func (s *Set) GetNextDeadline() time.Duration {
	if len(s.unsentPeers) == 0 {
		return math.MaxInt64
	}
	return s.nextSendAt
}

// BeginRecord returns the peer's live buffer with a record's first byte. The
// caller appends the fields and assigns the result to Peer.Live. The frame is urgent.
func (s *Set) BeginRecord(to *Peer, kind RecordKind) []byte {
	s.ScheduleUrgentFrame(to)
	return append(to.Live, byte(kind))
}

// ScheduleUrgentFrame makes the peer's records leave in this cycle if it is in this region, even during HoldFrames.
func (s *Set) ScheduleUrgentFrame(to *Peer) {
	s.ScheduleFrame(to, s.node.Now)
	to.hasUrgentRecord = true
}

// ScheduleFrame makes the peer's records leave by sendAt. A record that is
// appended without it waits for the next frame.
func (s *Set) ScheduleFrame(to *Peer, sendAt time.Duration) {
	if !to.hasUnsent {
		to.hasUnsent, to.sendAt = true, sendAt
		s.unsentPeers = append(s.unsentPeers, to)
	}
	if to.sendAt = min(to.sendAt, sendAt); len(to.Live)+len(to.Bulk) >= targetFrameSizeBytes {
		s.SendBuffers(to)
	}
}

// HoldFrames delays the frames to other regions until the monotonic time until, or until ReleaseFrames.
// With includesOwnRegion it also delays the other frames that are not urgent.
func (s *Set) HoldFrames(until time.Duration, includesOwnRegion bool) {
	s.heldUntil, s.isOwnRegionHeld = until, includesOwnRegion
}

// ReleaseFrames undoes HoldFrames.
func (s *Set) ReleaseFrames() { s.heldUntil = 0 }

// SendFrames sends the records that are due.
func (s *Set) SendFrames() {
	interRegionSendingAt := s.nextInterRegionSendingAt
	s.nextSendAt = math.MaxInt64
	s.unsentPeers = slices.DeleteFunc(s.unsentPeers, func(to *Peer) bool {
		isInterRegion := to.Cell.Region != s.node.Region
		sendAt := to.sendAt
		if isInterRegion {
			sendAt = max(sendAt, interRegionSendingAt, s.heldUntil)
		} else if s.isOwnRegionHeld && !to.hasUrgentRecord {
			sendAt = max(sendAt, s.heldUntil)
		}
		if s.node.Now < sendAt {
			s.nextSendAt = min(s.nextSendAt, sendAt)
			return false
		}
		if isInterRegion {
			s.nextInterRegionSendingAt = s.node.Now + interRegionSendInterval
		}
		s.SendBuffers(to)
		to.hasUnsent, to.hasUrgentRecord = false, false
		return true
	})
}

// SendBuffers sends the peer's records at once. The peer need not be in the Set.
func (s *Set) SendBuffers(to *Peer) {
	if len(to.Live) > 0 {
		to.SentAt = s.node.Now
	}
	to.Live = s.sendRecords(to.ID, transport.ClassLive, to.Live)
	to.Bulk = s.sendRecords(to.ID, transport.ClassBulk, to.Bulk)
}

// sendRecords sends a copy of records and returns the buffer for reuse.
func (s *Set) sendRecords(to topology.NodeID, class transport.Class, records []byte) []byte {
	if len(records) > 0 {
		s.send(to, class, slices.Concat(records, s.frameSuffix))
	}
	return records[:0]
}
