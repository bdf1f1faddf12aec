package replication

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// ErrHistoryMissing means that a replica is still copying its history from its peers.
var ErrHistoryMissing = errors.New("the replica is still copying its history")

// HistoryLayout describes the records that a Machine only keeps for readers. Its
// methods are called on any goroutine.
type HistoryLayout interface {
	// ListSealedRanges returns the parts of kv.SpaceHistory that loading neither this
	// checkpoint nor a later one reads. A record in them never changes, only
	// DeleteRange removes it, and it is equal on all replicas unless it is in a unit.
	ListSealedRanges(checkpoint kv.Reader) (kv.Ranges, error)
	// GetUnitPrefix returns the prefix of the unit that key is in, or nil. A unit is
	// records that replicas divide differently, so all must come from one replica.
	// No sealed range or deletion divides a unit, and a sealed unit gets no new record.
	GetUnitPrefix(key []byte) []byte
	// ListCountedRanges returns sealed ranges without units in which no checkpoint up to this one has
	// deleted a record, and that ListCompleteRanges can verify. Their records may come from partial copies.
	ListCountedRanges(shard topology.ShardID, checkpoint kv.Reader) (kv.Ranges, error)
	// ListCompleteRanges returns the part of missing in which checkpoint provably has every
	// record. checkpoint has no record of a later entry than its own.
	ListCompleteRanges(shard topology.ShardID, checkpoint kv.Reader, missing kv.Ranges) (kv.Ranges, error)
}

var (
	missingHistoryKey = []byte{kv.SpaceReplica, 'M'}
	allHistory        = kv.Ranges{kv.NewPrefixRange(kv.SpaceHistory)}
)

// missingHistory is stored atomically with each change to the ranges that it describes.
type missingHistory struct {
	// ranges may lack records of the entries up to index. The replica writes those of later entries itself.
	ranges kv.Ranges
	index  uint64
	// sourceIndex is the latest checkpoint that records were copied from. The history
	// is that of the replica's own checkpoint only once this has reached it.
	sourceIndex uint64
}

func (m missingHistory) encode() []byte {
	return m.ranges.AppendTo(appendUvarints(nil, m.index, m.sourceIndex))
}

func (m missingHistory) toBatch() *kv.Batch {
	batch := &kv.Batch{}
	batch.Set(missingHistoryKey, m.encode())
	return batch
}

// loadMissingHistory returns nil if the history is complete.
func loadMissingHistory(reader kv.Reader) (*missingHistory, error) {
	value, err := reader.Get(missingHistoryKey)
	if value == nil {
		return nil, err
	}
	decoder := wire.NewDecoder(value)
	missing := &missingHistory{index: decoder.ReadUvarint(), sourceIndex: decoder.ReadUvarint(), ranges: kv.ReadRanges(&decoder)}
	return missing, decoder.Err()
}

// partialReader fails the reads that touch missing, instead of reporting that a record does not exist.
type partialReader struct {
	source  kv.Reader
	missing kv.Ranges
}

// Get implements kv.Reader.
func (r partialReader) Get(key []byte) ([]byte, error) {
	if r.missing.Contains(key) {
		return nil, ErrHistoryMissing
	}
	return r.source.Get(key)
}

// Scan implements kv.Reader.
func (r partialReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	scanned := kv.Range{Lower: lower, Upper: upper}
	if upper == nil {
		scanned.Upper = machineKeys.Upper
	}
	if slices.ContainsFunc(r.missing, scanned.Overlaps) {
		return ErrHistoryMissing
	}
	return r.source.Scan(lower, upper, visit)
}

func (g *group) lacksHistory() bool { return g.data.historyReceiver != nil }

// reportHistory completes a heartbeat response.
func (g *group) reportHistory(response *raftpb.Message) {
	if g.host.hasVersion2() {
		response.Index = new(g.data.applied.index)
	}
	// Until a reset is durable, a restart would use the previous generation.
	if g.lacksHistory() || g.host.hasVersion2() && g.pendingResetCount > 0 {
		response.RejectHint = new(uint64(1))
	}
}

// receiveHistoryReport reads a heartbeat response. Responses may be reordered, and
// one without an index is of use only before any snapshot of the term omits history.
func (g *group) receiveHistoryReport(from *follower, response *raftpb.Message) {
	switch from.appliedIndex = response.GetIndex(); {
	case response.GetRejectHint() != 0:
		from.completeIndex = 0
	case g.host.hasVersion2():
		from.completeIndex = from.appliedIndex
	default:
		from.completeIndex = from.match
	}
}

// hasAllHistory reports whether this leader knows that replica has all that any member
// may be missing. A majority of the voters has, unless a disk is damaged: each step that
// takes a full copy out of that majority checks the rest.
func (g *group) hasAllHistory(replica replicaID) bool {
	if replica == g.replica {
		return !g.lacksHistory() && g.data.applied.index >= g.leadership.historyIndex
	}
	follower := g.findFollower(replica)
	return follower != nil && follower.completeIndex >= g.leadership.historyIndex
}

// canOmitHistory reports whether recipient may give up its history for a snapshot without any.
func (g *group) canOmitHistory(recipient replicaID) bool {
	current := g.data.configuration
	// A change in progress may count on the recipient's history.
	return g.lastChangeIndex <= g.data.applied.index && (!current.isVoter(recipient) ||
		current.hasQuorum(func(voter replicaID) bool { return voter != recipient && g.hasAllHistory(voter) }))
}
