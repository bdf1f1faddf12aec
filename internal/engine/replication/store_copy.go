package replication

import (
	"errors"
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/repair"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// ListCopiedReplicas is repair.ListCopiedReplicas, and takes from the copy's log what damage to its store hides.
// owner is the name that node records in its data directory.
func ListCopiedReplicas(copied storage.StoreCopy, node topology.NodeID, world *topology.World, owner string) ([]repair.CopiedReplica, error) {
	replicas, err := repair.ListCopiedReplicas(copied.Store, node, world)
	logged := listLoggedReplicas(copied, node)
	if errors.Is(err, repair.ErrUnreadableOwner) && len(logged) > 0 && copied.HasOwner(owner) {
		return logged, nil
	}
	for index, stored := range replicas {
		for _, replica := range logged {
			if replica.Shard == stored.Shard && replica.Generation == stored.Generation {
				replicas[index].Term = max(stored.Term, replica.Term)
			}
		}
	}
	return replicas, err
}

// listLoggedReplicas returns none unless the copy's log is readable and belongs to node. A replica's term is that of its last
// entry, which continues its checkpoint. A replica whose entries an override has dropped may know a later term, but has no entry of it.
func listLoggedReplicas(copied storage.StoreCopy, node topology.NodeID) (replicas []repair.CopiedReplica) {
	batches, readError := copied.ReadLog()
	logs, err := replayLog(batches)
	if readError != nil || err != nil {
		return nil
	}
	for _, shard := range slices.Sorted(maps.Keys(logs)) {
		log := logs[shard]
		replica := repair.CopiedReplica{Shard: shard, Generation: log.state.generation}
		if len(log.entries) > 0 {
			replica.Term = log.entries[len(log.entries)-1].GetTerm()
		}
		if log.state.replica.GetNode() != node {
			return nil
		} else if replica.Generation != 0 {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}
