package replication

import (
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/repair"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// A move's source and a departing node get an empty group only from a leader's invitation. Without a leader, their discarded
// replicas are rebuilt without a group, so the node's reports and its readiness do not change until one is installed.

// SetSalvagedLogs tells the Host of which shards it may have discarded a replica. It keeps no entry of logs.
func (h *Host) SetSalvagedLogs(logs map[topology.ShardID]*SalvagedLog) {
	h.salvagedLogStarts = map[topology.ShardID]position{}
	for shard, log := range logs {
		h.salvagedLogStarts[shard] = replicastore.GetPosition(log.Entries[0])
	}
}

// listDiscardedShards returns the shards that have a salvaged log and no group, unless a leader has confirmed the absence.
// A replica's log starts after its addition, so a tombstone that is not before that start may record its deletion.
func (h *Host) listDiscardedShards() []topology.ShardID {
	if len(h.salvagedLogStarts) == 0 || !h.protocol.hasTombstones {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.salvagedLogStarts)), func(shard topology.ShardID) bool {
		_, isAbsenceConfirmed := h.absence.answers[shard]
		return h.groupsByShard[shard] != nil || isAbsenceConfirmed || !h.tombstones.durable[shard].IsBefore(configuration{Position: h.salvagedLogStarts[shard]})
	})
}

// MayNeedSalvagedLogs reports whether a salvage copy may have the only log of acknowledged writes of a shard without a group.
// It is true until SetSalvagedLogs is called. No leader confirms an absence before cluster version 5.
func (h *Host) MayNeedSalvagedLogs() bool {
	for shard := range h.salvagedLogStarts {
		if _, isAbsenceConfirmed := h.absence.answers[shard]; h.groupsByShard[shard] == nil && !isAbsenceConfirmed {
			return true
		}
	}
	return h.salvagedLogStarts == nil
}

// AdmitRebuiltState reports whether the node should install a state of the shard with metadata.
// If the shard's tombstone is not before that state, its rebuild ends for this run, even if a move back has created an empty group.
func (h *Host) AdmitRebuiltState(shard topology.ShardID, metadata replicastore.Metadata) bool {
	if tombstone, hasTombstone := h.tombstones.durable[shard]; hasTombstone && !tombstone.IsBefore(metadata.Configuration) {
		delete(h.salvagedLogStarts, shard)
		if !slices.Contains(h.refusedRebuilds, shard) {
			h.refusedRebuilds = append(h.refusedRebuilds, shard)
		}
		return false
	}
	return slices.Contains(h.ListStatelessShards(), shard)
}

// ListSalvagedStates returns those of repair.Node.ListSalvagedStates that the node should install.
func (h *Host) ListSalvagedStates() []repair.SalvagedState {
	return slices.DeleteFunc(h.repair.ListSalvagedStates(), func(state repair.SalvagedState) bool { return !h.AdmitRebuiltState(state.Shard, state.Metadata) })
}
