package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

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
	if err := replicastore.ClaimStore(store, node, world); err != nil {
		return err
	}
	var voters []replicaID
	for _, member := range cell.Nodes {
		voters = append(voters, replicastore.NewReplicaID(member.ID, 0))
	}
	slices.Sort(voters)
	var payload []byte
	for _, shard := range cell.Shards {
		record := logRecord{durableState: durableState{shard: shard, replica: replicastore.NewReplicaID(node, 0), generation: 1, term: 1}, isReset: true}
		initial := configuration{WorldVersion: world.Version, Voters: voters}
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
	prefix := replicastore.GetPrefix(state.shard, state.generation)
	if err := deleteRange(store, prefix, kv.GetPrefixEnd(prefix)); err != nil {
		return err
	}
	index, err := source(state.shard, func(batch *kv.Batch) error { return store.Write(prefix, batch) })
	if err != nil {
		return err
	}
	// The log never starts at zero, so an empty replica always gets a snapshot.
	initial.Position = position{Term: state.term, Index: max(index, 1)}
	return store.Write(prefix, replicastore.Metadata{Applied: initial.Position, Configuration: initial}.ToBatch())
}
