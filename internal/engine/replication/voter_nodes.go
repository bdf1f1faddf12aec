package replication

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// ListVoterNodes returns the voters of the membership that the shard's replica has applied, or none without one.
// outgoing is empty except in joint consensus, where a quorum is a majority of each.
func (h *Host) ListVoterNodes(shard topology.ShardID) (incoming, outgoing []topology.NodeID) {
	if g := h.groupsByShard[shard]; g != nil {
		return replicastore.ListNodes(g.data.Configuration.Voters), replicastore.ListNodes(g.data.Configuration.Outgoing)
	}
	return nil, nil
}
