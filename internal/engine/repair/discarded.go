package repair

import (
	"log/slog"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// absentGroup is the Group of a discarded replica that has no empty successor. It is always stateless.
type absentGroup struct{}

func (absentGroup) GetState() ReplicaState       { return ReplicaState{} }
func (absentGroup) EnsureCheckpoint(uint64) bool { return false }

// SetDiscardedShards selects the shards without a Replica that take part in the salvage of state, and in nothing else.
func (n *Node) SetDiscardedShards(shards []topology.ShardID, logger *slog.Logger) {
	n.discarded = slices.DeleteFunc(n.discarded, func(replica *Replica) bool {
		isRemoved := !slices.Contains(shards, replica.shard)
		if isRemoved {
			replica.stateSalvage = nil
		}
		return isRemoved
	})
	for _, shard := range shards {
		if n.findSalvagingReplica(shard) == nil {
			n.discarded = append(n.discarded, &Replica{node: n, shard: shard, group: absentGroup{}, logger: logger.With("shard", shard.String())})
		}
	}
}

// findSalvagingReplica returns the replica that handles the shard's messages of ModeSalvaged, or nil.
func (n *Node) findSalvagingReplica(shard topology.ShardID) *Replica {
	if index := slices.IndexFunc(n.discarded, func(replica *Replica) bool { return replica.shard == shard }); index >= 0 {
		return n.discarded[index]
	}
	return n.findReplica(shard)
}
