package replicastore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// ErrNoReplica means that this node holds no usable replica of a shard.
var ErrNoReplica = errors.New("no replica of the shard on this node")

// MachineKeys are the keys of a generation that belong to the state machine. The replica's own sort before them.
var MachineKeys = kv.Range{Lower: []byte{kv.SpaceReplica + 1}, Upper: []byte{math.MaxUint8}}

// GetPrefix returns the start of a generation's keys. A store key is shard[2] generation[2] key.
// A snapshot is received into a new generation, and one log record switches the replica
// over to it. Generation zero means that a replica has no data.
func GetPrefix(shard topology.ShardID, generation uint16) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, uint16(shard)), generation)
}

// ParsePrefix is the inverse of GetPrefix.
func ParsePrefix(prefix []byte) (shard topology.ShardID, generation uint16) {
	return topology.ShardID(binary.BigEndian.Uint16(prefix)), binary.BigEndian.Uint16(prefix[2:])
}

// AddPrefix returns keys of the generation with prefix as keys of the store.
func AddPrefix(prefix []byte, keys kv.Range) kv.Range {
	return kv.Range{Lower: slices.Concat(prefix, keys.Lower), Upper: slices.Concat(prefix, keys.Upper)}
}

// RemovePrefix is the inverse of AddPrefix.
func RemovePrefix(keys kv.Range) kv.Range {
	return kv.Range{Lower: keys.Lower[kv.ReplicaPrefixSizeBytes:], Upper: keys.Upper[kv.ReplicaPrefixSizeBytes:]}
}

// Reader reads one generation of one shard.
type Reader struct {
	Source kv.Reader
	Prefix []byte

	isRetired atomic.Bool
}

// Retire must precede the generation's deletion, so that a concurrent
// read fails instead of reporting that a record does not exist.
func (r *Reader) Retire() { r.isRetired.Store(true) }

// IsRetired reports whether Retire has been called.
func (r *Reader) IsRetired() bool { return r.isRetired.Load() }

// Get implements kv.Reader.
func (r *Reader) Get(key []byte) ([]byte, error) {
	value, err := r.Source.Get(slices.Concat(r.Prefix, key))
	if r.IsRetired() {
		return nil, ErrNoReplica
	}
	return value, err
}

// Scan implements kv.Reader. An empty lower or nil upper is no bound. It visits the replica's own keys only if the range has no others.
func (r *Reader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if (len(lower) == 0 || lower[0] == 0) && (upper == nil || bytes.Compare(upper, MachineKeys.Lower) > 0) {
		lower = MachineKeys.Lower
	}
	end := kv.GetPrefixEnd(r.Prefix)
	if upper != nil {
		end = slices.Concat(r.Prefix, upper)
	}
	err := r.Source.Scan(slices.Concat(r.Prefix, lower), end, func(key, value []byte) bool {
		return visit(key[kv.ReplicaPrefixSizeBytes:], value)
	})
	if r.IsRetired() {
		return ErrNoReplica
	}
	return err
}

type generationSnapshot struct {
	*Reader
	snapshot kv.Snapshot
}

// NewSnapshot returns an immutable view of the generation with prefix.
func NewSnapshot(store storage.Store, prefix []byte) kv.Snapshot {
	snapshot := store.NewSnapshot()
	return generationSnapshot{&Reader{Source: snapshot, Prefix: prefix}, snapshot}
}

// Close implements kv.Snapshot.
func (s generationSnapshot) Close() error { return s.snapshot.Close() }

// ReadCheckpoint calls read with an immutable view of the generation with prefix, unless that has been deleted.
func ReadCheckpoint(store storage.Store, prefix []byte, read func(checkpoint kv.Reader, metadata Metadata) error) error {
	snapshot := NewSnapshot(store, prefix)
	metadata, err := LoadMetadata(snapshot)
	if errors.Is(err, ErrNoReplica) {
		err = nil
	} else if err == nil {
		err = read(snapshot, metadata)
	}
	return errors.Join(err, snapshot.Close())
}
