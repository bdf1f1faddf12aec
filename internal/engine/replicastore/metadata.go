package replicastore

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

var (
	// MetadataKey maps to a generation's Metadata.
	MetadataKey = []byte{kv.SpaceReplica}
	// OwnerKey is the store's key of the record that names its node and world.
	OwnerKey = GetPrefix(0, 0)
)

// Metadata is stored atomically with each checkpoint.
type Metadata struct {
	Applied       Position
	Configuration Configuration
}

// AppendTo appends the encoding that ReadMetadata reads.
func (m Metadata) AppendTo(buffer []byte) []byte {
	return m.Configuration.AppendTo(m.Applied.AppendTo(buffer))
}

// ReadMetadata decodes a Metadata.
func ReadMetadata(decoder *wire.Decoder) Metadata {
	return Metadata{Applied: ReadPosition(decoder), Configuration: ReadConfiguration(decoder)}
}

// ToBatch returns the write that stores the metadata.
func (m Metadata) ToBatch() *kv.Batch {
	batch := &kv.Batch{}
	batch.Set(MetadataKey, m.AppendTo(nil))
	return batch
}

// ToRaft returns a snapshot without data.
func (m Metadata) ToRaft() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(m.Applied.Index), Term: new(m.Applied.Term), ConfState: m.Configuration.ToRaft(),
	}}
}

// LoadMetadata returns ErrNoReplica if reader holds no checkpoint.
func LoadMetadata(reader kv.Reader) (Metadata, error) {
	value, err := reader.Get(MetadataKey)
	if err != nil {
		return Metadata{}, err
	}
	if value == nil {
		return Metadata{}, ErrNoReplica
	}
	decoder := wire.NewDecoder(value)
	metadata := ReadMetadata(&decoder)
	return metadata, decoder.Err()
}

// ClaimStore marks an unused store as the node's, and refuses one that belongs
// to another node or world.
func ClaimStore(store storage.Store, node topology.NodeID, world *topology.World) error {
	value, err := store.Get(OwnerKey)
	if err != nil {
		return err
	}
	if value == nil {
		batch := &kv.Batch{}
		batch.Set(OwnerKey, wire.AppendUvarints(nil, uint64(node), uint64(world.Epoch)))
		if err := store.Write(nil, batch); err != nil {
			return err
		}
		return store.Flush()
	}
	return CheckOwner(store, node, world)
}

// CheckOwner returns an error if store belongs to another node or world.
func CheckOwner(store kv.Reader, node topology.NodeID, world *topology.World) error {
	value, err := store.Get(OwnerKey)
	if value == nil {
		return err
	}
	decoder := wire.NewDecoder(value)
	storedNode, storedEpoch := topology.NodeID(decoder.ReadUvarint()), int64(decoder.ReadUvarint())
	if storedNode != node || storedEpoch != world.Epoch {
		return fmt.Errorf("the data directory belongs to node=%d of epoch=%d, but this is node=%d of epoch=%d",
			storedNode, storedEpoch, node, world.Epoch)
	}
	return decoder.Err()
}
