// Package feed copies each shard's derived data to the index nodes of every region.
//
// A replica publishes the changes of each applied entry, versioned by Raft
// index. Applied entries are committed and identical on all replicas, so
// followers publish too and a subscriber can resume from any node. Each node
// keeps a Mirror: a bounded log per shard in front of a View, which holds the
// current contents. A node serves its subscribers from its Mirror, never from
// the state machine, and sends a snapshot of the View to one that is behind
// the log. Payloads are opaque to this package.
//
// Mirror and ComputeRoutes do no I/O. Run connects Mirrors over the network.
package feed

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// Position identifies a prefix of a shard's log. The zero value is the empty prefix.
type Position struct {
	// Index is the Raft index of the prefix's last entry.
	Index uint64
	// Timestamp is a watermark: every change after the prefix has a greater timestamp.
	Timestamp hlc.Timestamp
}

func (p Position) append(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, p.Index), uint64(p.Timestamp))
}

func readPosition(decoder *wire.Decoder) Position {
	position := Position{Index: decoder.ReadUvarint(), Timestamp: hlc.Timestamp(decoder.ReadUvarint())}
	if position.Timestamp < 0 {
		decoder.Fail()
	}
	return position
}

// UpdateKind says what the data of an Update is.
type UpdateKind uint8

// The values are part of the wire format.
const (
	// KindChanges carries one record for each entry in (PreviousIndex, Index]
	// that changed something. Without records it only advances the watermark.
	KindChanges UpdateKind = iota + 1
	// KindSnapshot carries the shard's whole contents as of Index.
	KindSnapshot
	// KindSummary carries a small document that replaces the shard's previous one.
	KindSummary
	// A Mirror sees none of the following. kindSnapshotPart carries a part of a
	// snapshot's Data, and kindSnapshotEnd its last part.
	kindSnapshotPart
	kindSnapshotEnd
	// kindLoading says that the source, or one upstream of it, was receiving a
	// snapshot of the shard's region at Timestamp.
	kindLoading
	// kindImpaired asks the subscriber to use another source too.
	kindImpaired
)

// Update is one message of a shard's feed.
type Update struct {
	Kind          UpdateKind
	Shard         topology.ShardID
	PreviousIndex uint64
	Position
	Data []byte
}

const maxHeaderSizeBytes = 1 + binary.MaxVarintLen16 + 3*binary.MaxVarintLen64

// appendHeader appends the encoding of all fields but Data, which follows it.
func (u *Update) appendHeader(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(u.Kind)), uint64(u.Shard))
	return u.append(binary.AppendUvarint(buffer, u.PreviousIndex))
}

// decodeUpdate parses an encoded Update. Data aliases encoded.
func decodeUpdate(encoded []byte) (Update, error) {
	decoder := wire.NewDecoder(encoded)
	update := Update{
		Kind:          UpdateKind(decoder.ReadUint8()),
		Shard:         readShard(&decoder),
		PreviousIndex: decoder.ReadUvarint(),
		Position:      readPosition(&decoder),
	}
	update.Data = decoder.ReadFixed(decoder.Len())
	return update, decoder.Err()
}

func readShard(decoder *wire.Decoder) topology.ShardID {
	shard := decoder.ReadUvarint()
	if shard > math.MaxUint16 {
		decoder.Fail()
	}
	return topology.ShardID(shard)
}

// Cursor is a subscriber's progress in one shard's feed.
type Cursor struct {
	Shard topology.ShardID
	// Position is the last that the subscriber has.
	Position
	summary Position
	// filter is nil unless the subscriber has a partition. It then gets filtered snapshots, and no summaries.
	filter Filter
	// stepEnd is zero, or the latest timestamp of the changes that the subscriber gets next.
	stepEnd hlc.Timestamp
}

// protocolVersion covers the framing and the payloads of all views.
const protocolVersion = 4

// subscription asks for one or more shards of one region.
type subscription struct {
	// batchInterval is the least time between two batches. It is below heartbeatInterval.
	batchInterval time.Duration
	cursors       []Cursor
	// partition is encoded unless it is zero, which it is before cluster version 4.
	partition routing.IndexPartition
}

func (s subscription) append(buffer []byte) []byte {
	buffer = append(buffer, protocolVersion, byte(s.batchInterval/time.Millisecond))
	buffer = binary.AppendUvarint(buffer, uint64(len(s.cursors)))
	for _, cursor := range s.cursors {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(cursor.Shard)), cursor.Index)
	}
	for _, cursor := range s.cursors {
		buffer = binary.AppendUvarint(buffer, uint64(cursor.Timestamp))
	}
	if s.partition.Count > 0 {
		buffer = append(buffer, byte(s.partition.Index), byte(s.partition.Count))
	}
	return buffer
}

func decodeSubscription(encoded []byte, layout topology.Layout) (subscription, error) {
	decoder := wire.NewDecoder(encoded)
	if version := decoder.ReadUint8(); version != protocolVersion {
		return subscription{}, fmt.Errorf("feed protocol version=%d is not supported; this release uses %d", version, protocolVersion)
	}
	batchInterval := time.Duration(decoder.ReadUint8()) * time.Millisecond
	cursors := make([]Cursor, decoder.ReadCount())
	for index := range cursors {
		cursors[index] = Cursor{Shard: readShard(&decoder), Position: Position{Index: decoder.ReadUvarint()}}
		if shard := cursors[index].Shard; !layout.HasShard(shard) || shard.Region() != cursors[0].Shard.Region() {
			decoder.Fail()
		}
	}
	if len(cursors) == 0 {
		decoder.Fail()
	}
	for index := range cursors {
		cursors[index].Timestamp = hlc.Timestamp(decoder.ReadUvarint())
	}
	var partition routing.IndexPartition
	if decoder.Len() > 0 {
		if partition.Index, partition.Count = int(decoder.ReadUint8()), int(decoder.ReadUint8()); partition.Index >= partition.Count || partition.Count > routing.MaxIndexPartitionCount {
			decoder.Fail()
		}
	}
	return subscription{batchInterval, cursors, partition}, decoder.Err()
}
