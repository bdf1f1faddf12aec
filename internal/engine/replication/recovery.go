package replication

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// recoveredLog is one shard's part of the shared log.
type recoveredLog struct {
	state   durableState
	entries []*raftpb.Entry
	usage   logUsage
}

func (l *recoveredLog) addRecord(record *logRecord, segment uint64) {
	l.state = record.durableState
	l.usage.addRecord(record, segment)
	if record.isReset {
		l.entries = nil
	}
	if len(record.entries) == 0 {
		return
	}
	keptCount := uint64(0)
	if len(l.entries) > 0 {
		keptCount = record.entries[0].GetIndex() - l.entries[0].GetIndex()
	}
	if keptCount > uint64(len(l.entries)) {
		keptCount = 0 // The record starts before the first recovered entry.
	}
	l.entries = append(l.entries[:keptCount], record.entries...)
}

func replayLog(batches []wal.Batch) (map[topology.ShardID]*recoveredLog, error) {
	logs := map[topology.ShardID]*recoveredLog{}
	for _, batch := range batches {
		records, err := decodeLogBatch(batch.Payload)
		if err != nil {
			return nil, fmt.Errorf("segment=%d: %w", batch.Segment, err)
		}
		for index := range records {
			record := &records[index]
			if logs[record.shard] == nil {
				logs[record.shard] = &recoveredLog{}
			}
			logs[record.shard].addRecord(record, batch.Segment)
		}
	}
	return logs, nil
}

// recoverGroups creates a group for each replica whose log and checkpoint fit
// together, and deletes everything else from the store.
func (h *Host) recoverGroups() error {
	if err := replicastore.ClaimStore(h.config.Store, h.config.Node, h.world); err != nil {
		return err
	}
	batches := h.config.Log.TakeRecovered()
	logs, err := replayLog(batches)
	if err != nil {
		return err
	}
	lost, err := storage.LoadLostRanges(h.config.Store)
	if err != nil {
		return err
	}
	if len(batches) > 0 {
		h.logWriter.segment = batches[len(batches)-1].Segment
	}
	for _, shard := range slices.Sorted(maps.Keys(logs)) {
		// A log record must never name a generation that is in use for other data.
		h.lastGeneration = max(h.lastGeneration, uint64(logs[shard].state.generation))
		if err := h.recoverGroup(logs[shard], lost); err != nil {
			return fmt.Errorf("recover shard=%s: %w", shard, err)
		}
	}
	if err := h.checkDiscardedLogs(logs); err != nil {
		return err
	}
	for _, rebuilt := range h.config.RebuiltReplicas {
		if shard := rebuilt.Log.state.shard; h.groupsByShard[shard] == nil {
			log, err := h.installRebuiltReplica(rebuilt)
			if err == nil {
				err = h.recoverGroup(log, nil)
			}
			if err != nil {
				return fmt.Errorf("install the rebuilt replica of shard=%s: %w", shard, err)
			}
		}
	}
	h.config.RebuiltReplicas = nil
	deleteKeys := deleteGenerations
	if len(lost) > 0 {
		deleteKeys = exciseRange
	}
	if err := h.deleteUnusedGenerations(deleteKeys); err != nil {
		return err
	}
	// A crash loses a suffix of the store's writes, so the record outlives what it has caused.
	if err := deleteRange(h.config.Store, storage.LostRangesKey, kv.GetPrefixEnd(storage.LostRangesKey)); err != nil {
		return err
	}
	for _, group := range h.groups {
		h.loadMachine(group.shard, group.data, group.announceMachine)
	}
	h.rewriteOldStates()
	h.recycleLog()
	return nil
}

func (h *Host) recoverGroup(log *recoveredLog, lost kv.Ranges) error {
	state, entries := log.state, log.entries
	if state.generation == 0 {
		return nil
	}
	data := h.newReplicaData(state.shard, state.generation)
	metadata, err := replicastore.LoadMetadata(data.reader)
	if errors.Is(err, ErrNoReplica) {
		return nil
	} else if err != nil {
		return err
	}
	data.setStoredCheckpoint(metadata)
	if isRepairable, err := h.repair.MarkLostRanges(data.reader, metadata.Applied, lost); err != nil {
		return err
	} else if !isRepairable {
		h.logger.Error("discarding a replica that has lost part of its live state", "shard", state.shard.String())
		return nil
	}
	if data.archive, err = catchup.LoadArchive(data.reader); err != nil {
		return err
	}
	if data.initialMissing, err = replicastore.LoadMissingHistory(data.reader); err != nil {
		return err
	}

	// The log continues from start, which is the checkpoint or an earlier entry.
	start, mustResetLog := metadata.Applied, false
	if len(entries) > 0 && entries[0].GetIndex() <= start.Index {
		if offset := start.Index - entries[0].GetIndex(); offset < uint64(len(entries)) && replicastore.GetPosition(entries[offset]) == start {
			start, entries = replicastore.GetPosition(entries[0]), entries[1:]
		} else {
			entries, mustResetLog = nil, true // The log is older than the store.
		}
	}
	if len(entries) > 0 && entries[0].GetIndex() != start.Index+1 || state.commit > start.Index+uint64(len(entries)) {
		h.logger.Error("discarding a replica whose store is older than its log",
			"shard", state.shard.String(), "checkpoint_index", metadata.Applied.Index, "commit_index", state.commit)
		return nil
	}
	state.commit = max(state.commit, metadata.Applied.Index)
	if state.term < metadata.Applied.Term {
		state.term, state.vote = metadata.Applied.Term, 0
	}
	group := newGroup(h, state, data, start, entries)
	group.logUsage = log.usage
	group.logUsage.mustReset = mustResetLog
	group.quarantine.isActive, group.quarantine.hasCurrentLog = true, !mustResetLog && group.quarantine.isLogCurrent()
	h.addGroup(group)
	return nil
}

func (h *Host) deleteUnusedGenerations(deleteKeys func(store storage.Store, lower, upper []byte) error) error {
	lower := kv.GetPrefixEnd(replicastore.OwnerKey)
	for _, group := range h.groups {
		if err := deleteKeys(h.config.Store, lower, group.data.reader.Prefix); err != nil {
			return err
		}
		lower = kv.GetPrefixEnd(group.data.reader.Prefix)
	}
	return deleteKeys(h.config.Store, lower, replicastore.GetPrefix(math.MaxUint16, math.MaxUint16))
}

// deleteGenerations deletes each generation that has a key in [lower, upper), whose bounds are prefixes. One deletion of
// the whole range would make the next flush write a table for each span of every possible generation in it.
func deleteGenerations(store storage.Store, lower, upper []byte) error {
	for {
		var prefix []byte
		err := store.Scan(lower, upper, func(key, _ []byte) bool {
			prefix = slices.Clone(key[:kv.ReplicaPrefixSizeBytes])
			return false
		})
		if err != nil || prefix == nil {
			return err
		}
		lower = kv.GetPrefixEnd(prefix)
		if err := deleteRange(store, prefix, lower); err != nil {
			return err
		}
	}
}

// exciseRange frees a discarded replica's disk space before its replacement needs it.
func exciseRange(store storage.Store, lower, upper []byte) error {
	if exciser, canExcise := store.(storage.Exciser); canExcise && bytes.Compare(lower, upper) < 0 {
		return exciser.ExciseRange(kv.Range{Lower: lower, Upper: upper})
	}
	return deleteRange(store, lower, upper)
}
