package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// identityPrefix is the key of the record that names a store's node and world.
var identityPrefix = getPrefix(0, 0)

// ErrAlreadyBootstrapped means that a data directory already holds replicas.
var ErrAlreadyBootstrapped = errors.New("the data directory already holds replicas")

// ShardSource passes a shard's initial records to write, in any number of
// batches, and returns the index of the last entry that they include: zero for
// a new shard. It must produce the same result for every node of the cell.
type ShardSource func(shard topology.ShardID, write func(*kv.Batch) error) (index uint64, err error)

// Bootstrap writes the first replicas of the node's shards to a newly opened,
// empty log and store, which must be opened again before NewHost uses them. It
// is for the nodes of a new world only: a node that is added or replaced later
// starts empty. An interrupted call can be repeated.
func Bootstrap(log *wal.Log, store storage.Store, node topology.NodeID, world *topology.World, source ShardSource) error {
	_, cell := world.FindNode(node)
	if cell == nil {
		return fmt.Errorf("node=%d is not in the topology", node)
	}
	if len(log.TakeRecovered()) > 0 {
		return ErrAlreadyBootstrapped
	}
	if err := claimStore(store, node, world); err != nil {
		return err
	}
	var voters []replicaID
	for _, member := range cell.Nodes {
		voters = append(voters, newReplicaID(member.ID, 0))
	}
	slices.Sort(voters)
	var payload []byte
	for _, shard := range cell.Shards {
		record := logRecord{durableState: durableState{shard: shard, replica: newReplicaID(node, 0), generation: 1, term: 1}, isReset: true}
		initial := configuration{worldVersion: world.Version, voters: voters}
		if err := writeInitialCheckpoint(store, record.durableState, initial, source); err != nil {
			return fmt.Errorf("bootstrap shard=%s: %w", shard, err)
		}
		payload = record.appendTo(payload)
	}
	if err := store.Flush(); err != nil {
		return err
	}
	_, err := log.Append(payload)
	return err
}

func writeInitialCheckpoint(store storage.Store, state durableState, initial configuration, source ShardSource) error {
	prefix := getPrefix(state.shard, state.generation)
	if err := deleteRange(store, prefix, kv.GetPrefixEnd(prefix)); err != nil {
		return err
	}
	index, err := source(state.shard, func(batch *kv.Batch) error { return store.Write(prefix, batch) })
	if err != nil {
		return err
	}
	// The log never starts at zero, so an empty replica always gets a snapshot.
	initial.position = position{term: state.term, index: max(index, 1)}
	return store.Write(prefix, checkpointMetadata{applied: initial.position, configuration: initial}.toBatch())
}

// claimStore marks an unused store as the node's, and refuses one that belongs
// to another node or world.
func claimStore(store storage.Store, node topology.NodeID, world *topology.World) error {
	value, err := store.Get(identityPrefix)
	if err != nil {
		return err
	}
	if value == nil {
		batch := &kv.Batch{}
		batch.Set(identityPrefix, appendUvarints(nil, uint64(node), uint64(world.Epoch)))
		if err := store.Write(nil, batch); err != nil {
			return err
		}
		return store.Flush()
	}
	return CheckOwner(store, node, world)
}

// CheckOwner returns an error if store belongs to another node or world.
func CheckOwner(store kv.Reader, node topology.NodeID, world *topology.World) error {
	value, err := store.Get(identityPrefix)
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
