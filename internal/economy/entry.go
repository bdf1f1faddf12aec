package economy

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// An entry is a format version, a timestamp, the set of unreachable regions,
// and then any number of tagged parts, which apply in order.
const (
	entryFormatVersion   = 1
	entryHeaderSizeBytes = 11
)

const (
	partCommand = iota + 1
	partCommandWithEvidence
	partMessages
	partAcknowledgement
	partCommandWithAbsentTarget
)

// EntryBuilder encodes log entries. The zero value is ready to use.
type EntryBuilder struct {
	parts []byte
}

// Reset discards the parts added so far.
func (b *EntryBuilder) Reset() { b.parts = b.parts[:0] }

// SizeBytes returns the size of the parts added so far.
func (b *EntryBuilder) SizeBytes() int { return len(b.parts) }

// AddCommand adds an encoded command, and the evidence of its lookup if it has any.
func (b *EntryBuilder) AddCommand(encoded, evidence []byte) {
	if len(evidence) == 0 {
		b.parts = wire.AppendBytes(append(b.parts, partCommand), encoded)
		return
	}
	b.parts = wire.AppendBytes(wire.AppendBytes(append(b.parts, partCommandWithEvidence), encoded), evidence)
}

// AddCommandWithAbsentTarget is AddCommand for a command whose DropLookup has
// found, since the command arrived, that its target does not exist.
func (b *EntryBuilder) AddCommandWithAbsentTarget(encoded, evidence []byte) {
	b.parts = wire.AppendBytes(wire.AppendBytes(append(b.parts, partCommandWithAbsentTarget), encoded), evidence)
}

// AddMessages adds messages from another shard.
func (b *EntryBuilder) AddMessages(batch outbox.Batch) {
	b.parts = batch.Append(append(b.parts, partMessages))
}

// AddAcknowledgement discards a channel's messages up to and including sequence.
func (b *EntryBuilder) AddAcknowledgement(destination topology.ShardID, lane outbox.Lane, sequence uint64) {
	b.parts = binary.AppendUvarint(append(b.parts, partAcknowledgement, byte(lane)), uint64(destination))
	b.parts = binary.AppendUvarint(b.parts, sequence)
}

// Finish returns the entry in a new slice. It does not reset the builder.
func (b *EntryBuilder) Finish(timestamp hlc.Timestamp, unreachable topology.RegionSet) []byte {
	header := [entryHeaderSizeBytes]byte{entryFormatVersion}
	binary.LittleEndian.PutUint64(header[1:], uint64(timestamp))
	binary.LittleEndian.PutUint16(header[9:], uint16(unreachable))
	return bytes.Join([][]byte{header[:], b.parts}, nil)
}

// GetEntryTimestamp returns an entry's timestamp, or zero if entry is empty.
func GetEntryTimestamp(entry []byte) hlc.Timestamp {
	if len(entry) < entryHeaderSizeBytes {
		return 0
	}
	return hlc.Timestamp(binary.LittleEndian.Uint64(entry[1:]))
}

// Apply executes the committed entry at index and overwrites output. Due timers
// fire first. An empty entry, such as a Raft configuration change, does nothing.
func (s *State) Apply(index uint64, entry []byte, output *Output) {
	previousTimestamp := s.now
	s.now = max(s.now, GetEntryTimestamp(entry))
	output.reset(s.now)
	if len(entry) == 0 {
		return
	}
	if len(entry) < entryHeaderSizeBytes || entry[0] != entryFormatVersion {
		panic(fmt.Sprintf("economy: shard %s: entry at index=%d has format version=%d, but this release reads %d",
			s.shard, index, entry[0], entryFormatVersion))
	}
	s.output, s.unreachable = output, topology.RegionSet(binary.LittleEndian.Uint16(entry[9:]))
	s.attributeBuffer = s.attributeBuffer[:0]
	s.keys.Advance(s.now)
	s.ledger.Advance(s.now)
	s.outbox.ReleaseStaged(previousTimestamp, s.now, s.unreachable)
	s.pruneArchive()
	s.fireTimers(previousTimestamp)

	if err := s.applyParts(entry[entryHeaderSizeBytes:]); err != nil {
		panic(fmt.Sprintf("economy: shard %s: entry at index=%d: %v", s.shard, index, err))
	}
	s.publishDropChanges()
	s.deliverLocalMessages()
}

func (s *State) applyParts(encoded []byte) error {
	decoder := wire.NewDecoder(encoded)
	for decoder.Len() > 0 {
		switch decoder.ReadUint8() {
		case partCommand:
			s.pushCommand(decoder.ReadBytes(), nil)
		case partCommandWithEvidence:
			s.pushCommand(decoder.ReadBytes(), decoder.ReadBytes())
		case partCommandWithAbsentTarget:
			s.executeWindow()
			s.isTargetAbsent = true
			s.pushCommand(decoder.ReadBytes(), decoder.ReadBytes())
			s.executeWindow()
			s.isTargetAbsent = false
		case partMessages:
			var batch outbox.Batch
			batch.Decode(&decoder)
			s.output.HasBacklogMessages = s.output.HasBacklogMessages || batch.Lane == outbox.LaneBacklog
			s.inbox.Accept(batch, func(message []byte) { s.pushMessage(batch.Source, message) })
		case partAcknowledgement:
			lane, destination, sequence := outbox.Lane(decoder.ReadUint8()), topology.ShardID(decoder.ReadUvarint()), decoder.ReadUvarint()
			s.executeWindow()
			s.outbox.Acknowledge(destination, lane, sequence)
		default:
			decoder.Fail()
		}
	}
	s.executeWindow()
	return decoder.Err()
}
