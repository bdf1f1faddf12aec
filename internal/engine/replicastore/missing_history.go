package replicastore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// ErrHistoryMissing means that a replica is still copying its history from its peers.
var ErrHistoryMissing = errors.New("the replica is still copying its history")

// HistoryLayout describes the records that a state machine only keeps for readers. Its
// methods are called on any goroutine.
type HistoryLayout interface {
	ChecksumLayout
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
	// CompareCheckpoints reads the live state of two checkpoints of one log. pruned includes every record of earlier
	// that later has deleted. final has gained no record since earlier, and includes each unit that was sealed then.
	CompareCheckpoints(shard topology.ShardID, earlier, later kv.Reader) (pruned, final kv.Ranges, err error)
}

var (
	// MissingHistoryKey maps to a generation's MissingHistory.
	MissingHistoryKey = []byte{kv.SpaceReplica, 'M'}
	// AllHistory has every key of a generation's history.
	AllHistory = kv.Ranges{kv.NewPrefixRange(kv.SpaceHistory)}
)

// MissingHistory is stored atomically with each change to the ranges that it describes.
type MissingHistory struct {
	// Ranges may lack records of the entries up to Index. The replica writes those of later entries itself.
	Ranges kv.Ranges
	Index  uint64
	// SourceIndex is the latest checkpoint that records were copied from. The history
	// is that of the replica's own checkpoint only once this has reached it.
	SourceIndex uint64
	// HasEarlierRecords means that the replica probably has most records in Ranges. It is false before cluster version 4.
	HasEarlierRecords bool
}

const hasEarlierRecordsTag = 1

// Encode returns the value of MissingHistoryKey.
func (m MissingHistory) Encode() []byte {
	value := m.Ranges.AppendTo(wire.AppendUvarints(nil, m.Index, m.SourceIndex))
	if m.HasEarlierRecords {
		value = append(value, hasEarlierRecordsTag)
	}
	return value
}

// ToBatch returns the write that stores m.
func (m MissingHistory) ToBatch() *kv.Batch {
	batch := &kv.Batch{}
	batch.Set(MissingHistoryKey, m.Encode())
	return batch
}

// LoadMissingHistory returns nil if the history is complete.
func LoadMissingHistory(reader kv.Reader) (*MissingHistory, error) {
	value, err := reader.Get(MissingHistoryKey)
	if value == nil {
		return nil, err
	}
	decoder := wire.NewDecoder(value)
	missing := &MissingHistory{Index: decoder.ReadUvarint(), SourceIndex: decoder.ReadUvarint(), Ranges: kv.ReadRanges(&decoder)}
	missing.HasEarlierRecords = decoder.SkipTag(hasEarlierRecordsTag)
	return missing, decoder.Err()
}

// StartsAt reports whether key is the first missing one.
func (m MissingHistory) StartsAt(key []byte) bool {
	return len(m.Ranges) > 0 && bytes.Equal(m.Ranges[0].Lower, key)
}

// RestartUnits returns m with the whole of each unit that one source has begun, because another cannot continue it.
func (m MissingHistory) RestartUnits(layout HistoryLayout) MissingHistory {
	for _, part := range m.Ranges {
		if unit := layout.GetUnitPrefix(part.Lower); unit != nil {
			m.Ranges = m.Ranges.Add(kv.Range{Lower: unit, Upper: part.Lower})
		}
	}
	return m
}

// TrimToStored returns the leading part of keys in which the replica equals a complete one with
// the checkpoint at checkpointIndex, or false if there is none.
func (m MissingHistory) TrimToStored(layout HistoryLayout, keys kv.Range, checkpointIndex uint64) (kv.Range, bool) {
	stored := kv.Ranges{keys}.Subtract(m.RestartUnits(layout).Ranges...)
	if checkpointIndex < m.SourceIndex || len(stored) == 0 || !slices.Equal(stored[0].Lower, keys.Lower) {
		return kv.Range{}, false
	}
	return stored[0], true
}

// ExtendToUnits returns the least range around keys that divides no unit.
func ExtendToUnits(layout HistoryLayout, keys kv.Range) kv.Range {
	if unit := layout.GetUnitPrefix(keys.Lower); unit != nil {
		keys.Lower = unit
	}
	if unit := layout.GetUnitPrefix(keys.Upper); unit != nil && !slices.Equal(unit, keys.Upper) {
		keys.Upper = kv.GetPrefixEnd(unit)
	}
	return keys
}

// PartialReader fails the reads that touch Missing, instead of reporting that a record does not exist.
type PartialReader struct {
	Source  kv.Reader
	Missing kv.Ranges
}

// Get implements kv.Reader.
func (r PartialReader) Get(key []byte) ([]byte, error) {
	if r.Missing.Contains(key) {
		return nil, ErrHistoryMissing
	}
	return r.Source.Get(key)
}

// Scan implements kv.Reader.
func (r PartialReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	scanned := kv.Range{Lower: lower, Upper: upper}
	if upper == nil {
		scanned.Upper = MachineKeys.Upper
	}
	if slices.ContainsFunc(r.Missing, scanned.Overlaps) {
		return ErrHistoryMissing
	}
	return r.Source.Scan(lower, upper, visit)
}
