package outbox

import (
	"cmp"
	"iter"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Outbox holds a shard's unacknowledged messages. Channels are created lazily.
type Outbox struct {
	source       topology.ShardID
	channelsByID channelTable[channel]
	// channels is sorted by ID.
	channels []*channel
	changed  []*channel
	dirty    []*channel
	// messageCounts is indexed by the destination's region.
	messageCounts [topology.MaxRegionCount]int
	// stagedRegions has the destinations of the staged messages.
	stagedRegions topology.RegionSet

	checkpoint *kv.Batch
	// unwrittenPages are the pages that the running checkpoint has yet to write.
	unwrittenPages []Batch
	// appendedBytes is the size of the messages since BeginCheckpoint.
	appendedBytes int
}

// Channel describes the sending end of a channel. The messages in
// (Acknowledged, Last] are in the outbox.
type Channel struct {
	Destination        topology.ShardID
	Lane               Lane
	Acknowledged, Last uint64
}

// New returns the empty outbox of source.
func New(source topology.ShardID) *Outbox {
	return &Outbox{source: source}
}

// Len returns the number of unacknowledged messages in all channels.
func (o *Outbox) Len() (messageCount int) {
	for _, regionCount := range o.messageCounts {
		messageCount += regionCount
	}
	return messageCount
}

// CountMessages returns the number of unacknowledged messages to region.
func (o *Outbox) CountMessages(region topology.RegionID) int { return o.messageCounts[region] }

func (o *Outbox) getOrCreateChannel(id channelID) *channel {
	target := o.channelsByID.findChannel(id)
	if target == nil {
		target = &channel{id: id}
		o.channelsByID.addChannel(id, target)
		index, _ := slices.BinarySearchFunc(o.channels, id, func(candidate *channel, id channelID) int {
			return cmp.Compare(candidate.id, id)
		})
		o.channels = slices.Insert(o.channels, index, target)
	}
	return target
}

func (o *Outbox) markDirty(target *channel) {
	if !target.isDirty {
		target.isDirty = true
		o.dirty = append(o.dirty, target)
	}
}

// Append copies message to the end of a channel and returns its sequence number.
func (o *Outbox) Append(destination topology.ShardID, lane Lane, message []byte) uint64 {
	target := o.getOrCreateChannel(newChannelID(destination, lane))
	target.appendMessage(o.source, message)
	o.appendedBytes += len(message)
	o.messageCounts[destination.Region()]++
	o.markDirty(target)
	if lane.isTransferStaging() {
		o.stagedRegions = o.stagedRegions.With(destination.Region())
	} else if !target.isChanged && !lane.IsStaging() {
		target.isChanged = true
		o.changed = append(o.changed, target)
	}
	return target.last
}

// Acknowledge discards a channel's messages up to and including sequence. It
// ignores a sequence that is already acknowledged or was never assigned.
func (o *Outbox) Acknowledge(destination topology.ShardID, lane Lane, sequence uint64) {
	target := o.channelsByID.findChannel(newChannelID(destination, lane))
	if target == nil || sequence <= target.acknowledged || sequence > target.last {
		return
	}
	o.messageCounts[destination.Region()] -= int(sequence - target.acknowledged)
	target.discardThrough(sequence)
	o.markDirty(target)
}

// GetRange returns a channel's last acknowledged and last assigned sequence numbers.
func (o *Outbox) GetRange(destination topology.ShardID, lane Lane) (acknowledged, last uint64) {
	if target := o.channelsByID.findChannel(newChannelID(destination, lane)); target != nil {
		return target.acknowledged, target.last
	}
	return 0, 0
}

// GetSizeBytes returns the encoded size of a channel's unacknowledged messages.
func (o *Outbox) GetSizeBytes(destination topology.ShardID, lane Lane) int {
	if target := o.channelsByID.findChannel(newChannelID(destination, lane)); target != nil {
		return target.sizeBytes
	}
	return 0
}

// Read returns the unacknowledged messages of a channel from firstSequence on
// that fit in maxBytes, and at least one if there is any. The batch stays
// valid after the outbox changes.
func (o *Outbox) Read(destination topology.ShardID, lane Lane, firstSequence uint64, maxBytes int) Batch {
	acknowledged, last := o.GetRange(destination, lane)
	firstSequence = max(firstSequence, acknowledged+1)
	if firstSequence > last {
		return Batch{Source: o.source, Destination: destination, Lane: lane, FirstSequence: firstSequence}
	}
	return o.channelsByID.findChannel(newChannelID(destination, lane)).readMessages(firstSequence, maxBytes)
}

// DrainChanged visits each channel with new messages to send since the last call.
// The list holds a channel at most once, so a follower need not drain it.
func (o *Outbox) DrainChanged(visit func(destination topology.ShardID, lane Lane)) {
	for _, target := range o.changed {
		target.isChanged = false
		visit(target.id.getPeer(), target.id.getLane())
	}
	o.changed = o.changed[:0]
}

// Channels iterates over every channel that was ever used, ordered by
// destination and lane.
func (o *Outbox) Channels() iter.Seq[Channel] {
	return func(yield func(Channel) bool) {
		for _, source := range o.channels {
			if !yield(Channel{source.id.getPeer(), source.id.getLane(), source.acknowledged, source.last}) {
				return
			}
		}
	}
}

// NonEmptyChannels is like Channels, but skips those with no unacknowledged message.
func (o *Outbox) NonEmptyChannels() iter.Seq[Channel] {
	return func(yield func(Channel) bool) {
		for candidate := range o.Channels() {
			if candidate.Last > candidate.Acknowledged && !yield(candidate) {
				return
			}
		}
	}
}

// Messages iterates over the sequence numbers and contents of a channel's
// unacknowledged messages.
func (o *Outbox) Messages(destination topology.ShardID, lane Lane) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		source := o.channelsByID.findChannel(newChannelID(destination, lane))
		if source == nil {
			return
		}
		sequence := source.acknowledged
		for _, page := range source.pages {
			for message := range page.Messages() {
				if sequence++; !yield(sequence, message) {
					return
				}
			}
		}
	}
}
