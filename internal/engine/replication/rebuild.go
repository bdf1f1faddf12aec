package replication

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/repair"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// A replica that was discarded for its damaged store returns if its log is intact, and its live state is
// rebuilt elsewhere. It has forgotten no vote or entry, and passes the quarantine like any old disk.

// SalvagedLog is the log of one discarded replica.
type SalvagedLog struct {
	state durableState
	// Entries are consecutive, and not empty.
	Entries []*raftpb.Entry
}

func (l *SalvagedLog) getLast() position {
	return replicastore.GetPosition(l.Entries[len(l.Entries)-1])
}

// isBetterThan prefers the later log, and of two copies of one the less recycled.
func (l *SalvagedLog) isBetterThan(other *SalvagedLog) bool {
	switch {
	case other == nil:
		return true
	case l.state.term != other.state.term:
		return l.state.term > other.state.term
	case l.getLast() != other.getLast():
		return other.getLast().IsBefore(l.getLast())
	default:
		return len(l.Entries) > len(other.Entries)
	}
}

// DecodeSalvagedLogs returns node's latest log of each shard in copies of the shared log.
func DecodeSalvagedLogs(node topology.NodeID, copies [][]wal.Batch) (map[topology.ShardID]*SalvagedLog, error) {
	latest := map[topology.ShardID]*SalvagedLog{}
	for _, batches := range copies {
		logs, err := replayLog(batches)
		if err != nil {
			return nil, err
		}
		for shard, log := range logs {
			if salvaged := (&SalvagedLog{log.state, log.entries}); len(log.entries) > 0 && log.state.replica.GetNode() == node && salvaged.isBetterThan(latest[shard]) {
				latest[shard] = salvaged
			}
		}
	}
	return latest, nil
}

// ErrSalvageCopyRequired means that NewHost has deleted nothing, and needs a salvage copy of the store and the log first.
var ErrSalvageCopyRequired = errors.New("no salvage copy has the log of a replica that must be discarded")

// checkDiscardedLogs keeps recovery from destroying a log that a rebuild needs. The store can lose a checkpoint without
// reporting damage: an invalid last record of its manifest is taken for a torn write, which only the log can refute.
func (h *Host) checkDiscardedLogs(logs map[topology.ShardID]*recoveredLog) error {
	discarded := slices.DeleteFunc(slices.Sorted(maps.Keys(logs)), func(shard topology.ShardID) bool {
		return h.groupsByShard[shard] != nil || logs[shard].state.generation == 0 || len(logs[shard].entries) == 0 || h.isDeletedReplica(logs[shard].state)
	})
	if len(discarded) == 0 || h.config.ReadSalvagedLogs == nil {
		return nil
	}
	var salvaged map[topology.ShardID]*SalvagedLog
	if copies, err := h.config.ReadSalvagedLogs(); err == nil { // Unreadable copies count as none.
		salvaged, _ = DecodeSalvagedLogs(h.config.Node, copies)
	}
	for _, shard := range discarded {
		if log := (&SalvagedLog{logs[shard].state, logs[shard].entries}); log.isBetterThan(salvaged[shard]) {
			return fmt.Errorf("shard=%s: %w", shard, ErrSalvageCopyRequired)
		}
	}
	return nil
}

// isDeletedReplica reports whether the log only has the remaining records of a replica that has left this node.
func (h *Host) isDeletedReplica(state durableState) bool {
	_, err := replicastore.LoadMetadata(&replicastore.Reader{Source: h.config.Store, Prefix: replicastore.GetPrefix(state.shard, state.generation)})
	return errors.Is(err, ErrNoReplica) && !slices.Contains(listPreferredLeaders(h.world, state.shard), h.config.Node)
}

// RebuiltReplica is a discarded replica's log, and the live state after a committed entry.
type RebuiltReplica struct {
	Log      *SalvagedLog
	Metadata replicastore.Metadata
	// Checkpoint may lack its sealed history.
	Checkpoint kv.Reader
}

// AttachSalvagedLogs returns a replica for each of states that node's log in copies continues, and an error about the others.
func AttachSalvagedLogs(node topology.NodeID, states []repair.SalvagedState, copies [][]wal.Batch) (replicas []RebuiltReplica, err error) {
	logs, err := DecodeSalvagedLogs(node, copies)
	for _, state := range states {
		rebuilt, checkError := RebuiltReplica{logs[state.Shard], state.Metadata, state.Checkpoint}, errors.New("no salvage copy has its log")
		if log := rebuilt.Log; log != nil && log.state.generation == state.Generation && log.Entries[0].GetIndex() == state.Metadata.Applied.Index+1 {
			checkError = nil // The log has been recycled up to its own checkpoint.
		} else if log != nil {
			checkError = rebuilt.Check()
		}
		if checkError != nil {
			err = errors.Join(err, fmt.Errorf("shard=%s: %w", state.Shard, checkError))
		} else {
			replicas = append(replicas, rebuilt)
		}
	}
	return replicas, err
}

// Check returns an error unless the log continues the checkpoint, or ends before it.
func (r RebuiltReplica) Check() error {
	applied, first := r.Metadata.Applied, r.Log.Entries[0].GetIndex()
	switch {
	case !r.Metadata.Configuration.IsMember(r.Log.state.replica):
		return fmt.Errorf("the salvaged replica=%d is no member at index=%d", r.Log.state.replica, applied.Index)
	case r.Log.getLast().IsBefore(applied):
		return nil
	case applied.Index < first || applied.Index > r.Log.getLast().Index || replicastore.GetPosition(r.Log.Entries[applied.Index-first]) != applied:
		return fmt.Errorf("the salvaged log from index=%d to %d lacks the rebuilt state's last entry, of index=%d and term=%d", first, r.Log.getLast().Index, applied.Index, applied.Term)
	}
	return nil
}

// installRebuiltReplica stores a replica as a snapshot without history, and its log, which it returns.
// The metadata is written last, so that an interruption leaves no replica.
func (h *Host) installRebuiltReplica(rebuilt RebuiltReplica) (*recoveredLog, error) {
	const maxRecordEntryCount = 64
	log, state, store := &recoveredLog{}, rebuilt.Log.state, h.config.Store
	state.generation = h.allocateGeneration(state.generation)
	prefix := replicastore.GetPrefix(state.shard, state.generation)
	if err := deleteRange(store, prefix, kv.GetPrefixEnd(prefix)); err != nil {
		return nil, err
	}
	err := replicastore.CopyLiveState(rebuilt.Checkpoint, h.config.History, rebuilt.Metadata.Applied.Index, func(batch *kv.Batch) error { return store.Write(prefix, batch) })
	if err != nil {
		return nil, err
	}
	for entries := range slices.Chunk(rebuilt.Log.Entries, maxRecordEntryCount) {
		record := &logRecord{durableState: state, isReset: len(log.entries) == 0, entries: entries}
		if h.logWriter.segment, err = h.config.Log.Append(record.appendTo(nil)); err != nil {
			return nil, err
		}
		log.addRecord(record, h.logWriter.segment)
	}
	if err := store.Write(prefix, rebuilt.Metadata.ToBatch()); err != nil {
		return nil, err
	}
	h.logger.Info("installed a rebuilt replica", "shard", state.shard.String(), "index", rebuilt.Metadata.Applied.Index)
	return log, store.Flush()
}

// ListStatelessShards returns the shards of which the node has no state, and knows no leader that could send it.
// It omits those whose rebuild AdmitRebuiltState has ended.
func (h *Host) ListStatelessShards() (shards []topology.ShardID) {
	for _, g := range h.groups {
		if g.isEmpty() && g.leader == 0 && g.incomingSnapshot == nil && !slices.Contains(h.refusedRebuilds, g.shard) {
			shards = append(shards, g.shard)
		}
	}
	return append(shards, h.listDiscardedShards()...)
}

// Repair returns the part that restores missing history.
func (h *Host) Repair() *repair.Node { return h.repair }
