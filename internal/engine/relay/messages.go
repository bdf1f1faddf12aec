// Package relay moves committed outbox messages between shard leaders.
//
// Exactly-once delivery rests on the replicated outbox and inbox alone. The
// state here is volatile and belongs to one leadership term: losing it, or any
// frame, causes a retransmission and nothing else.
package relay

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/admission"
)

// Segment carries consecutive messages of one channel. A segment without
// messages is a probe: it asks whether everything before FirstSequence arrived.
type Segment struct {
	outbox.Batch
	// Origin is the node that leads the source shard.
	Origin topology.NodeID
	// Generation counts the sender's rewinds of this channel.
	Generation uint64
	// Timestamp is not before that of any entry that created a message.
	Timestamp hlc.Timestamp
	// StartChecksum is that of the channel's position before FirstSequence.
	// Append and Decode leave it to the frame.
	StartChecksum uint64
	// CatalogRevision is the least that the destination needs before it applies the messages.
	CatalogRevision uint64
}

// originBitCount is the width of Origin, which shares its field with CatalogRevision.
const originBitCount = 16

func (s *Segment) getStart() outbox.Position {
	return outbox.Position{Sequence: s.FirstSequence - 1, Checksum: s.StartChecksum}
}

// Append appends the segment's encoding to buffer.
func (s *Segment) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, s.CatalogRevision<<originBitCount|uint64(s.Origin)), s.Generation)
	return s.Batch.Append(binary.LittleEndian.AppendUint64(buffer, uint64(s.Timestamp)))
}

// Decode reads a value written by Append.
func (s *Segment) Decode(decoder *wire.Decoder) {
	field := decoder.ReadUvarint()
	s.Origin, s.CatalogRevision, s.Generation = topology.NodeID(field), field>>originBitCount, decoder.ReadUvarint()
	s.Timestamp = hlc.Timestamp(decoder.ReadUint64())
	if s.Batch.Decode(decoder); s.Lane.IsStaging() {
		decoder.Fail()
	}
}

// Acknowledgement reports a channel's committed high-water mark.
type Acknowledgement struct {
	Source, Destination topology.ShardID
	Lane                outbox.Lane
	// Origin and Generation are those of the channel's latest segment.
	Origin     topology.NodeID
	Generation uint64
	Sequence   uint64
	// Checksum is that of the channel's position at Sequence. Append and Decode leave it to the frame.
	Checksum uint64
	// ResumeSequence, if not zero, is the first message of a gap.
	ResumeSequence uint64
	// Timestamp is not before that of the entry that applied Sequence.
	Timestamp hlc.Timestamp
	// Congestion limits the writes that the source admits to the destination's hot keys.
	Congestion admission.Congestion
	// LacksDiskSpace makes the source refuse the requests that the destination would decide. It needs format.Version5.
	LacksDiskSpace bool
}

// lacksDiskSpaceFlag is set in the byte of Congestion, which is a percentage.
const lacksDiskSpaceFlag = 1 << 7

// Append appends the acknowledgement's encoding to buffer.
func (a *Acknowledgement) Append(buffer []byte) []byte {
	for _, field := range [...]uint64{uint64(a.Source), uint64(a.Destination), uint64(a.Lane), uint64(a.Origin), a.Generation, a.Sequence, a.ResumeSequence} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	loadField := byte(a.Congestion)
	if a.LacksDiskSpace {
		loadField |= lacksDiskSpaceFlag
	}
	return binary.LittleEndian.AppendUint64(append(buffer, loadField), uint64(a.Timestamp))
}

// Decode reads a value written by Append.
func (a *Acknowledgement) Decode(decoder *wire.Decoder) {
	a.Source, a.Destination = topology.ShardID(decoder.ReadUvarint()), topology.ShardID(decoder.ReadUvarint())
	a.Lane, a.Origin = outbox.Lane(decoder.ReadUvarint()), topology.NodeID(decoder.ReadUvarint())
	a.Generation, a.Sequence, a.ResumeSequence = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	loadField := decoder.ReadUint8()
	a.Congestion, a.LacksDiskSpace = admission.Congestion(loadField&^lacksDiskSpaceFlag), loadField&lacksDiskSpaceFlag != 0
	a.Timestamp = hlc.Timestamp(decoder.ReadUint64())
}

// channelKey identifies a channel at one of its ends.
type channelKey struct {
	remote topology.ShardID
	lane   outbox.Lane
}
