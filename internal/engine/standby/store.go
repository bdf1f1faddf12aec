package standby

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

const (
	// uploadDelay is the silence of a shard after which its standby uploads what the leader has not.
	uploadDelay = 2 * time.Second
	// gapInterval separates two requests for missing entries. It exceeds the longest round trip.
	gapInterval = 400 * time.Millisecond
	// holdTimeout exceeds the time after which the sender's gate opens.
	holdTimeout = 10 * time.Second
	// maxStoreBytes bounds the entries and messages in memory. Only an outage of the archive reaches it.
	maxStoreBytes = 512 << 20
	// recordOverheadBytes is the memory that an entry or a message takes besides its data.
	recordOverheadBytes = 160
)

// stream has the entries of one shard that follow those in the archive.
type stream struct {
	entries []*raftpb.Entry
	// last and timestamp describe the end of the stream. They are zero until it has begun.
	last      replicastore.Position
	timestamp hlc.Timestamp
	// held has the shard's messages, in the order of their arrival.
	held                       deque.Deque[heldMessage]
	receivedAt, gapRequestedAt time.Duration
	isUploading                bool
}

// heldMessage is a segment, or an acknowledgement if that is not nil.
type heldMessage struct {
	from topology.NodeID
	// life is that of the log that has created the message.
	life            uint64
	timestamp       hlc.Timestamp
	receivedAt      time.Duration
	segment         relay.Segment
	acknowledgement *relay.Acknowledgement
}

// sender is a shard and the node that leads it.
type sender struct {
	shard topology.ShardID
	node  topology.NodeID
}

// Store is a node's role as a standby. It keeps entries only in memory: a
// shard that falls silent has them uploaded, so they are at risk for uploadDelay.
type Store struct {
	*link
	isEnabled bool
	streams   map[topology.ShardID]*stream
	// shards has the keys of streams in ascending order.
	shards    []topology.ShardID
	sizeBytes int
	// hasChanged means that a held message may be releasable.
	hasChanged bool
	// scopeShards caches the shards of each sender's scope, for world.
	scopeShards map[sender][]topology.ShardID
	world       *topology.World
}

func (s *Store) getStream(shard topology.ShardID) *stream {
	if s.streams[shard] == nil {
		s.streams[shard] = &stream{gapRequestedAt: -gapInterval}
		s.shards = slices.Sorted(maps.Keys(s.streams))
	}
	return s.streams[shard]
}

func getMemoryBytes(entries []*raftpb.Entry) int {
	return replicastore.SumDataBytes(entries) + len(entries)*recordOverheadBytes
}

func (s *Store) dropEntries(from *stream, count int) {
	s.sizeBytes -= getMemoryBytes(from.entries[:count])
	from.entries = from.entries[count:]
}

func (s *Store) receiveEntries(from topology.NodeID, shard topology.ShardID, decoder *wire.Decoder) {
	uploadedIndex, previous := decoder.ReadUvarint(), replicastore.ReadPosition(decoder)
	entries := replicastore.ReadEntries(decoder, previous.Index+1)
	if decoder.Err() != nil || len(entries) == 0 || !s.isEnabled {
		return
	}
	to := s.getStream(shard)
	if uploadedCount := slices.IndexFunc(to.entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() > uploadedIndex }); uploadedCount >= 0 {
		s.dropEntries(to, uploadedCount)
	} else {
		s.dropEntries(to, len(to.entries))
	}
	to.receivedAt = s.Node.Now
	switch overlap := to.last.Index - previous.Index; {
	case s.sizeBytes >= maxStoreBytes:
		return
	case to.last.Index >= previous.Index && overlap > uint64(len(entries)) && entries[len(entries)-1].GetTerm() <= to.last.Term:
		return // The stream has these entries.
	case to.last == previous && previous.Index != 0:
	case to.last.Index > previous.Index && overlap <= uint64(len(entries)) && replicastore.GetPosition(entries[overlap-1]) == to.last:
		entries = entries[overlap:]
	case previous.Index <= uploadedIndex:
		s.dropEntries(to, len(to.entries))
		to.timestamp = 0
	default:
		s.requestEntries(from, shard, to, previous.Index)
		return
	}
	for _, entry := range entries {
		entry.Data, to.last = bytes.Clone(entry.Data), replicastore.GetPosition(entry) // The frame has other records too.
	}
	to.entries, to.timestamp = append(to.entries, entries...), max(to.timestamp, findLastTimestamp(entries))
	s.sizeBytes, s.hasChanged = s.sizeBytes+getMemoryBytes(entries), true
}

// requestEntries follows entries after previousIndex that do not continue the stream.
func (s *Store) requestEntries(from topology.NodeID, shard topology.ShardID, to *stream, previousIndex uint64) {
	if s.Node.Now-to.gapRequestedAt < gapInterval {
		return
	}
	storedIndex := to.last.Index
	if to.gapRequestedAt = s.Node.Now; storedIndex >= previousIndex {
		storedIndex = 0 // The shard has lost entries of the stream.
	}
	s.sendRecord(from, false, recordGap, shard, func(buffer []byte) []byte { return binary.AppendUvarint(buffer, storedIndex) })
}

// getWatermark returns that of the sender's scope. It includes the sender's shard, which may be moving out of that.
func (s *Store) getWatermark(from sender) hlc.Timestamp {
	if s.world != s.Node.World {
		s.world, s.scopeShards = s.Node.World, map[sender][]topology.ShardID{}
	}
	if s.scopeShards[from] == nil {
		members := findScope(findSendingCell(s.world, from.shard, from.node), s.Node.Region).listShards(s.world)
		s.scopeShards[from] = append(slices.Clone(members), from.shard)
	}
	watermark := hlc.Timestamp(math.MaxInt64)
	for _, member := range s.scopeShards[from] {
		if s.streams[member] == nil {
			return 0
		}
		watermark = min(watermark, s.streams[member].timestamp)
	}
	return watermark
}

func (s *Store) receiveProbe(from topology.NodeID, shard topology.ShardID, decoder *wire.Decoder) {
	if probedAt := decoder.ReadUvarint(); decoder.Err() == nil && s.isEnabled {
		s.sendRecord(from, false, recordReport, shard, func(buffer []byte) []byte {
			return wire.AppendUvarints(buffer, probedAt, uint64(s.getWatermark(sender{shard, from})))
		})
	}
}

func (s *Store) receiveSegment(shard topology.ShardID, decoder *wire.Decoder) {
	life, segment := decoder.ReadUvarint(), relay.Segment{StartChecksum: decoder.ReadUint64()}
	segment.Decode(decoder)
	if s.Node.CheckShard(segment.Destination, decoder); segment.Source != shard {
		decoder.Fail()
	}
	if decoder.Err() == nil {
		s.holdMessage(shard, heldMessage{from: segment.Origin, life: life, timestamp: segment.Timestamp, segment: segment})
	}
}

func (s *Store) receiveAcknowledgement(from topology.NodeID, shard topology.ShardID, decoder *wire.Decoder) {
	life, acknowledgement := decoder.ReadUvarint(), &relay.Acknowledgement{Checksum: decoder.ReadUint64()}
	acknowledgement.Decode(decoder)
	if s.Node.CheckShard(acknowledgement.Source, decoder); acknowledgement.Destination != shard {
		decoder.Fail()
	}
	if decoder.Err() == nil {
		s.holdMessage(shard, heldMessage{from: from, life: life, timestamp: acknowledgement.Timestamp, acknowledgement: acknowledgement})
	}
}

// holdMessage may drop message, which its channel then repeats.
func (s *Store) holdMessage(shard topology.ShardID, message heldMessage) {
	if s.isEnabled && s.sizeBytes < maxStoreBytes {
		message.receivedAt = s.Node.Now
		s.getStream(shard).held.PushBack(message)
		s.sizeBytes, s.hasChanged = s.sizeBytes+len(message.segment.Data)+recordOverheadBytes, true
	}
}

func (s *Store) popMessage(from *stream) heldMessage {
	message := from.held.PopFront()
	s.sizeBytes -= len(message.segment.Data) + recordOverheadBytes
	return message
}

// releaseMessages forwards nothing of a node that has left the topology, or of a log that a restore has
// replaced: a moving shard can be lost although its leader's node survives. That is the fence of a restore.
func (s *Store) releaseMessages() {
	if !s.hasChanged {
		return
	}
	s.hasChanged = false
	for _, shard := range s.shards {
		from := s.streams[shard]
		var leader topology.NodeID
		var watermark hlc.Timestamp
		for from.held.Len() > 0 {
			if origin := from.held.At(0).from; origin != leader {
				leader, watermark = origin, s.getWatermark(sender{shard, origin})
			}
			if from.held.At(0).timestamp > watermark {
				break
			}
			switch message := s.popMessage(from); {
			case message.from != s.Node.ID && s.Peers.Find(message.from) == nil, message.life != replicastore.GetLife(from.last.Index):
			case message.acknowledgement != nil:
				s.Router.DeliverAcknowledgement(message.from, *message.acknowledgement)
			default:
				s.Router.DeliverSegment(message.segment)
			}
		}
	}
}

func (s *Store) tick() {
	for _, shard := range s.shards {
		current := s.streams[shard]
		for current.held.Len() > 0 && s.Node.Now-current.held.At(0).receivedAt > holdTimeout {
			s.popMessage(current)
		}
		if current.last.Index != 0 && !current.isUploading && s.Node.Now-current.receivedAt >= uploadDelay {
			s.uploadStream(shard, current)
		}
	}
}

// uploadStream ends a stream that stays silent until its entries are in the archive.
// A disabled Store keeps them too, because they may be the only copy of a lost shard's log.
func (s *Store) uploadStream(shard topology.ShardID, current *stream) {
	receivedAt := current.receivedAt
	finish := func(isStored bool) {
		switch current.isUploading = false; {
		case current.receivedAt != receivedAt:
		case isStored:
			s.dropEntries(current, len(current.entries))
			current.entries, current.last, current.timestamp = nil, replicastore.Position{}, 0
		default:
			current.receivedAt = s.Node.Now
		}
	}
	current.isUploading = true
	s.Upload(shard, slices.Clone(current.entries), finish)
}

// ListShards returns the shards of which the node may have entries that the archive lacks.
func (s *Store) ListShards() []topology.ShardID {
	return slices.DeleteFunc(slices.Clone(s.shards), func(shard topology.ShardID) bool { return s.streams[shard].last.Index == 0 })
}

// GetSizeBytes returns the memory that the entries and messages take.
func (s *Store) GetSizeBytes() int { return s.sizeBytes }
