package outbox

import (
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// checksumTag is that of the optional checksum in the record of either end of a channel.
const checksumTag = 1

// Position identifies the first Sequence messages of a channel. A shard that has
// lost entries assigns sequence numbers again, so those alone do not.
type Position struct {
	Sequence uint64
	// Checksum covers the channel's bytes from its first message of format.Version2, and is zero before that.
	// It is two CRCs: they do not depend on how the bytes are split into batches, and processors compute both.
	Checksum uint64
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Extend returns the position after batch, which must start right after p.
func (p Position) Extend(batch Batch) Position {
	data := batch.Data
	if p.Checksum == 0 {
		data = skipVersion1Messages(data)
	}
	high, low := crc32.Update(uint32(p.Checksum>>32), castagnoliTable, data), crc32.Update(uint32(p.Checksum), crc32.IEEETable, data)
	return Position{Sequence: p.Sequence + uint64(batch.Count), Checksum: uint64(high)<<32 | uint64(low)}
}

// Seek returns the position of a channel that is nearest to sequence, among those
// that the outbox has and that do not precede start. It takes time proportional
// to the distance from start, which is a position of the channel or zero.
func (o *Outbox) Seek(destination topology.ShardID, lane Lane, start Position, sequence uint64) Position {
	if source := o.channelsByID.findChannel(newChannelID(destination, lane)); source != nil {
		return source.seek(start, sequence)
	}
	return Position{}
}

func (c *channel) seek(position Position, sequence uint64) Position {
	if position.Sequence <= c.acknowledged {
		position = Position{c.acknowledged, c.acknowledgedChecksum}
	}
	for _, page := range c.pages[c.findPage(position.Sequence+1):] {
		if position.Sequence >= sequence {
			break
		}
		head, _ := skipBefore(page, position.Sequence+1).Split(int(min(sequence-position.Sequence, math.MaxInt32)))
		position = position.Extend(head)
	}
	return position
}

// ChannelPosition is what another shard has committed about one channel with this shard.
// Everything in it follows from entries that this shard committed earlier.
type ChannelPosition struct {
	Peer topology.ShardID
	Lane Lane
	// Applied is how far Peer has applied this shard's messages.
	Applied Position
	// Acknowledged is how many of Peer's messages this shard has acknowledged.
	Acknowledged uint64
}

// NewChannelPosition returns what the shard with the given ends has committed about its channels with remote.
func NewChannelPosition(sent *Outbox, received *Inbox, remote topology.ShardID, lane Lane) ChannelPosition {
	acknowledged, _ := sent.GetRange(remote, lane)
	return ChannelPosition{Peer: sent.source, Lane: lane, Applied: received.GetPosition(remote, lane), Acknowledged: acknowledged}
}

// IsAheadOf reports whether the position follows from entries that the shard with the given ends lacks.
func (c ChannelPosition) IsAheadOf(sent *Outbox, received *Inbox) bool {
	return c.Acknowledged > received.GetHighWaterMark(c.Peer, c.Lane) || c.Applied.IsAheadOf(sent.Seek(c.Peer, c.Lane, Position{}, c.Applied.Sequence))
}

// IsAheadOf reports whether p has messages that a channel lacks, given the channel's position nearest to p.
func (p Position) IsAheadOf(nearest Position) bool {
	return p.Sequence > nearest.Sequence || p.Sequence == nearest.Sequence && p.Checksum != nearest.Checksum
}

// Append appends the position's encoding to buffer.
func (c ChannelPosition) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(c.Lane)), uint64(c.Peer))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, c.Acknowledged), c.Applied.Sequence)
	return binary.LittleEndian.AppendUint64(buffer, c.Applied.Checksum)
}

// ReadChannelPosition reads a value written by ChannelPosition.Append.
func ReadChannelPosition(decoder *wire.Decoder) ChannelPosition {
	position := ChannelPosition{
		Lane: Lane(decoder.ReadUint8()), Peer: topology.ShardID(decoder.ReadUvarint()),
		Acknowledged: decoder.ReadUvarint(), Applied: Position{decoder.ReadUvarint(), decoder.ReadUint64()},
	}
	if position.Lane >= laneStagingEven {
		decoder.Fail()
	}
	return position
}
