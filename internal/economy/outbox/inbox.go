package outbox

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// Inbox holds the high-water mark of each channel that ends at a shard.
type Inbox struct {
	channels channelTable[inboundChannel]
	dirty    []channelID
}

type inboundChannel struct {
	// applied.Sequence is the high-water mark.
	applied Position
	isDirty bool
}

// InboundChannel describes the receiving end of a channel.
type InboundChannel struct {
	Source        topology.ShardID
	Lane          Lane
	HighWaterMark uint64
}

// NewInbox returns an empty inbox.
func NewInbox() *Inbox { return new(Inbox) }

// LoadInbox reads an inbox from its checkpoints. An empty reader gives an empty inbox.
func LoadInbox(reader kv.Reader) (*Inbox, error) {
	loaded := NewInbox()
	err := scanChannelRecords(reader, recordHighWaterMark, func(id channelID, decoder *wire.Decoder) {
		loaded.channels.addChannel(id, &inboundChannel{applied: Position{decoder.ReadUvarint(), decoder.ReadOptional(checksumTag)}})
	})
	if err != nil {
		return nil, fmt.Errorf("load inbox: %w", err)
	}
	return loaded, nil
}

// GetHighWaterMark returns the sequence number of a channel's last accepted message.
func (i *Inbox) GetHighWaterMark(source topology.ShardID, lane Lane) uint64 {
	return i.GetPosition(source, lane).Sequence
}

// GetPosition returns the position after a channel's last accepted message.
func (i *Inbox) GetPosition(source topology.ShardID, lane Lane) Position {
	if target := i.channels.findChannel(newChannelID(source, lane)); target != nil {
		return target.applied
	}
	return Position{}
}

// Accept calls apply for each message of batch above the channel's high-water
// mark, in order, and advances the mark. It ignores a batch that would leave a
// gap; the sender retransmits from the mark.
func (i *Inbox) Accept(batch Batch, apply func(message []byte)) {
	highWaterMark := i.GetHighWaterMark(batch.Source, batch.Lane)
	batch = skipBefore(batch, highWaterMark+1)
	if batch.FirstSequence != highWaterMark+1 || batch.Count == 0 {
		return
	}
	id := newChannelID(batch.Source, batch.Lane)
	target := i.channels.findChannel(id)
	if target == nil {
		target = &inboundChannel{}
		i.channels.addChannel(id, target)
	}
	target.applied = target.applied.Extend(batch)
	if !target.isDirty {
		target.isDirty = true
		i.dirty = append(i.dirty, id)
	}
	for message := range batch.Messages() {
		apply(message)
	}
}

// Channels iterates over the channels, ordered by source and lane.
func (i *Inbox) Channels() iter.Seq[InboundChannel] {
	return func(yield func(InboundChannel) bool) {
		for id, source := range i.channels.iterateChannels() {
			if !yield(InboundChannel{id.getPeer(), id.getLane(), source.applied.Sequence}) {
				return
			}
		}
	}
}

// WriteCheckpoint writes the marks that changed since the previous call to batch.
func (i *Inbox) WriteCheckpoint(batch *kv.Batch) {
	for _, id := range i.dirty {
		source := i.channels.findChannel(id)
		source.isDirty = false
		batch.Set(makeChannelKey(recordHighWaterMark, id), wire.AppendOptional(binary.AppendUvarint(nil, source.applied.Sequence), checksumTag, source.applied.Checksum))
	}
	i.dirty = i.dirty[:0]
}
