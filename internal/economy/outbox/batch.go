// Package outbox implements exactly-once, ordered messaging between shards.
//
// A channel is a (source shard, destination shard, lane) triple. The source's
// Outbox numbers a channel's messages from 1 and keeps them until they are
// acknowledged. The destination's Inbox keeps the channel's high-water mark,
// which it never expires, so a redelivered message has no effect.
//
// Messages are opaque bytes. The types are not safe for concurrent use.
package outbox

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// Lane separates the traffic between two shards, to prevent head-of-line blocking.
type Lane uint8

const (
	// LaneMarket carries requests, results, refunds and settlements.
	LaneMarket Lane = iota
	// LaneTransfer carries transfers made while the destination was reachable,
	// and those that are still staged when it becomes reachable again.
	LaneTransfer
	// LaneBacklog carries the other transfers made while the destination was unreachable.
	LaneBacklog
	// The staging lanes hold such a transfer until its lane is known; see staging.go.
	laneStagingEven
	laneStagingOdd
	// LaneDeferred holds the large messages of trades until LaneMarket has room. It needs format.Version5.
	LaneDeferred
	// LaneCount is the number of lanes.
	LaneCount
)

// String returns the lane's name.
func (l Lane) String() string {
	if l >= LaneCount {
		return fmt.Sprintf("lane(%d)", uint8(l))
	}
	return [LaneCount]string{"market", "transfer", "backlog", "staging_even", "staging_odd", "deferred"}[l]
}

// Batch is a range of consecutive messages of one channel.
type Batch struct {
	Source, Destination topology.ShardID
	Lane                Lane
	FirstSequence       uint64
	Count               int
	// Data is Count length-prefixed messages. It is immutable.
	Data []byte
}

// GetLastSequence returns the sequence number of the last message.
func (b Batch) GetLastSequence() uint64 { return b.FirstSequence + uint64(b.Count) - 1 }

// Append appends the encoding of the batch to buffer.
func (b Batch) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(b.Source))
	buffer = binary.AppendUvarint(buffer, uint64(b.Destination))
	buffer = append(buffer, byte(b.Lane))
	buffer = binary.AppendUvarint(buffer, b.FirstSequence)
	buffer = binary.AppendUvarint(buffer, uint64(b.Count))
	return wire.AppendBytes(buffer, b.Data)
}

// Decode reads a batch that Append wrote, and fails decoder if it is
// malformed. Data aliases the decoder's input.
func (b *Batch) Decode(decoder *wire.Decoder) {
	source, destination := decoder.ReadUvarint(), decoder.ReadUvarint()
	*b = Batch{
		Source:        topology.ShardID(source),
		Destination:   topology.ShardID(destination),
		Lane:          Lane(decoder.ReadUint8()),
		FirstSequence: decoder.ReadUvarint(),
		Count:         decoder.ReadCount(),
		Data:          decoder.ReadBytes(),
	}
	if max(source, destination) > math.MaxUint16 || b.Lane >= LaneCount ||
		b.FirstSequence == 0 || b.FirstSequence > math.MaxInt64 || measureMessages(b.Data, b.Count) != len(b.Data) {
		decoder.Fail()
	}
	if decoder.Err() != nil {
		*b = Batch{}
	}
}

// Split returns the first maxCount messages and the remaining ones.
func (b Batch) Split(maxCount int) (head, tail Batch) {
	head, tail = b, b
	if maxCount < b.Count {
		head.Count, head.Data = maxCount, b.Data[:measureMessages(b.Data, maxCount)]
	}
	tail.FirstSequence += uint64(head.Count)
	tail.Count -= head.Count
	tail.Data = b.Data[len(head.Data):]
	return head, tail
}

// Messages iterates over the messages in order. They alias Data.
func (b Batch) Messages() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		decoder := wire.NewDecoder(b.Data)
		for range b.Count {
			if !yield(decoder.ReadBytes()) {
				return
			}
		}
	}
}

// measureMessages returns the size of the first count messages of data, or -1
// if data has fewer.
func measureMessages(data []byte, count int) int {
	decoder := wire.NewDecoder(data)
	for range count {
		decoder.ReadBytes()
	}
	if decoder.Err() != nil {
		return -1
	}
	return len(data) - decoder.Len()
}
