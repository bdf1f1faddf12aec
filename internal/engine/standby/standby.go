// Package standby implements output commit: a message or acknowledgement reaches another cell only once
// the log that created it is stored outside its own. Apply is deterministic, so a lost cell's replayed log
// then recreates everything that the other cells have applied. journal/standbys.md has the alternatives.
//
// A standby is a role of an ordinary node. Each leader ships its applied entries to one standby in every
// other region, and to one in another cell of its own. It sends its messages through that standby too.
//
// A standby's scope is the sender's region, or its cell if both are in one region. Its watermark is the
// timestamp up to which it or the archive has the log of every shard of that scope. An entry is later than
// all that it depends on, so the entries up to the watermark are a consistent cut. The standby forwards
// a message once the watermark has reached the message's timestamp.
//
// The topology names a shard's destination from the start of its move, but a shard is lost with the cells of its voters.
// So all messages to and from a moving shard pass a standby, that of the sending node's cell, and its log goes to those of both cells.
//
// Gate is the sending side, and Store the standby. Both run on the event loop, and are volatile.
package standby

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/local"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// Log is the replication layer. *replication.Host documents the methods.
type Log interface {
	ListVoterNodes(shard topology.ShardID) (incoming, outgoing []topology.NodeID)
	ReadLogTail(shard topology.ShardID, previousIndex uint64, limitBytes int) (replication.LogTail, bool)
}

// Router delivers what has passed a standby. *router.Router documents the methods.
type Router interface {
	DeliverSegment(segment relay.Segment)
	DeliverAcknowledgement(from topology.NodeID, acknowledgement relay.Acknowledgement)
	RewindRegion(region topology.RegionID)
}

// Config holds the dependencies of a Gate and a Store.
type Config struct {
	Node   *local.Node
	Peers  *peer.Set
	Log    Log
	Router Router
	// Upload adds consecutive entries to the archive, off the event loop, and then calls done on it.
	// The archive has the log through the first of them that has a timestamp.
	Upload func(shard topology.ShardID, entries []*raftpb.Entry, done func(isStored bool))
}

// Service is the Gate and the Store of one node.
type Service struct {
	Gate  Gate
	Store Store
}

// NewService returns a Service that is disabled.
func NewService(config Config) *Service {
	s := &Service{}
	link := &link{Config: config, service: s}
	s.Gate = Gate{link: link, targets: map[scope]*target{}}
	s.Store = Store{link: link, streams: map[topology.ShardID]*stream{}}
	return s
}

// A record of peer.RecordStandby starts with its kind and a shard of the sending cell.
const (
	recordEntries = iota + 1
	recordGap
	recordProbe
	recordReport
	recordSegment
	recordAcknowledgement
)

// ReceiveRecord handles a record of peer.RecordStandby.
func (s *Service) ReceiveRecord(from topology.NodeID, decoder *wire.Decoder) {
	switch kind, shard := decoder.ReadUint8(), s.Gate.Node.ReadShard(decoder); kind {
	case recordEntries:
		s.Store.receiveEntries(from, shard, decoder)
	case recordGap:
		s.Gate.receiveGap(from, shard, decoder)
	case recordProbe:
		s.Store.receiveProbe(from, shard, decoder)
	case recordReport:
		s.Gate.receiveReport(from, shard, decoder)
	case recordSegment:
		s.Store.receiveSegment(shard, decoder)
	case recordAcknowledgement:
		s.Store.receiveAcknowledgement(from, shard, decoder)
	default:
		decoder.Fail()
	}
}

// link sends records to other nodes, and to this one: a shard that is moving can be led by its new cell's standby.
type link struct {
	Config
	service *Service
	// ownRecords are those for this node, which Flush delivers.
	ownRecords []byte
}

// sendRecord calls appendFields with the start of a record.
func (l *link) sendRecord(to topology.NodeID, isBulk bool, kind byte, shard topology.ShardID, appendFields func([]byte) []byte) {
	buffer, recipient := &l.ownRecords, l.Peers.Find(to)
	switch {
	case to == l.Node.ID:
	case recipient == nil:
		return
	default:
		if l.Peers.ScheduleFrame(recipient, l.Node.Now); isBulk {
			buffer = &recipient.Bulk
		} else {
			buffer = &recipient.Live
		}
		*buffer = append(*buffer, byte(peer.RecordStandby))
	}
	*buffer = appendFields(binary.AppendUvarint(append(*buffer, kind), uint64(shard)))
}

// Flush ships the entries that the cycle has applied, and forwards the messages that the watermarks have reached.
func (s *Service) Flush() {
	s.Gate.shipEntries()
	decoder := wire.NewDecoder(s.Gate.ownRecords)
	for s.Gate.ownRecords = nil; decoder.Len() > 0; {
		s.ReceiveRecord(s.Gate.Node.ID, &decoder)
	}
	s.Store.releaseMessages()
}

// Tick fires the timeouts.
func (s *Service) Tick() {
	s.Gate.tick()
	s.Store.tick()
}

// SetEnabled starts or ends both roles. The node must be uploading to an archive while they are enabled.
func (s *Service) SetEnabled(isEnabled bool) {
	s.Store.isEnabled = isEnabled
	s.Gate.setEnabled(isEnabled)
}

// findLastTimestamp returns the timestamp of the last of entries that has one, or zero.
func findLastTimestamp(entries []*raftpb.Entry) hlc.Timestamp {
	for _, entry := range slices.Backward(entries) {
		if timestamp := economy.GetEntryTimestamp(replicastore.GetCommandData(entry)); timestamp != 0 {
			return timestamp
		}
	}
	return 0
}
