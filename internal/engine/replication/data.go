package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// A store key is shard[2] generation[2] key. A snapshot is received into a new
// generation, and one log record switches the replica over to it. Generation
// zero means that a replica has no data.
const prefixSizeBytes = kv.ReplicaPrefixSizeBytes

var (
	// metadataKey sorts before machineKeys.
	metadataKey = []byte{kv.SpaceReplica}
	machineKeys = kv.Range{Lower: []byte{kv.SpaceReplica + 1}, Upper: []byte{math.MaxUint8}}
)

func getPrefix(shard topology.ShardID, generation uint16) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, uint16(shard)), generation)
}

// checkpointMetadata is stored atomically with each checkpoint.
type checkpointMetadata struct {
	applied       position
	configuration configuration
}

func (m checkpointMetadata) appendTo(buffer []byte) []byte {
	return m.configuration.appendTo(m.applied.appendTo(buffer))
}

func readCheckpointMetadata(decoder *wire.Decoder) checkpointMetadata {
	return checkpointMetadata{applied: readPosition(decoder), configuration: readConfiguration(decoder)}
}

func (m checkpointMetadata) toBatch() *kv.Batch {
	batch := &kv.Batch{}
	batch.Set(metadataKey, m.appendTo(nil))
	return batch
}

func (m checkpointMetadata) toRaft() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(m.applied.index), Term: new(m.applied.term), ConfState: m.configuration.toRaft(),
	}}
}

// loadCheckpointMetadata returns ErrNoReplica if reader holds no checkpoint.
func loadCheckpointMetadata(reader kv.Reader) (checkpointMetadata, error) {
	value, err := reader.Get(metadataKey)
	if err != nil {
		return checkpointMetadata{}, err
	}
	if value == nil {
		return checkpointMetadata{}, ErrNoReplica
	}
	decoder := wire.NewDecoder(value)
	metadata := readCheckpointMetadata(&decoder)
	return metadata, decoder.Err()
}

// prefixReader reads one generation of one shard.
type prefixReader struct {
	source kv.Reader
	prefix []byte
	// isRetired is set before the generation is deleted, so that a concurrent
	// read fails instead of reporting that a record does not exist.
	isRetired atomic.Bool
}

// Get implements kv.Reader.
func (r *prefixReader) Get(key []byte) ([]byte, error) {
	value, err := r.source.Get(slices.Concat(r.prefix, key))
	if r.isRetired.Load() {
		return nil, ErrNoReplica
	}
	return value, err
}

// Scan implements kv.Reader. An empty lower or nil upper is no bound.
func (r *prefixReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if len(lower) == 0 || lower[0] == 0 {
		lower = machineKeys.Lower
	}
	end := kv.GetPrefixEnd(r.prefix)
	if upper != nil {
		end = slices.Concat(r.prefix, upper)
	}
	err := r.source.Scan(slices.Concat(r.prefix, lower), end, func(key, value []byte) bool {
		return visit(key[prefixSizeBytes:], value)
	})
	if r.isRetired.Load() {
		return ErrNoReplica
	}
	return err
}

// prefixSnapshot is an immutable view of one generation.
type prefixSnapshot struct {
	*prefixReader
	snapshot kv.Snapshot
}

func newPrefixSnapshot(store storage.Store, prefix []byte) kv.Snapshot {
	snapshot := store.NewSnapshot()
	return prefixSnapshot{&prefixReader{source: snapshot, prefix: prefix}, snapshot}
}

// Close implements kv.Snapshot.
func (s prefixSnapshot) Close() error { return s.snapshot.Close() }

// replicaData is one generation of a replica's state, in the store and in
// memory. The zero value is the data of an empty replica.
type replicaData struct {
	generation uint16
	reader     *prefixReader
	// machine is nil until it is loaded.
	machine Machine
	// checkpointMetadata describes the machine, and checkpoint the store.
	checkpointMetadata
	checkpoint checkpointMetadata
	// durableIndex is the index of the last checkpoint that was flushed.
	durableIndex  uint64
	checkpointJob *checkpointJob
	archive       logArchive
	// historyReceiver is nil once the history is complete.
	historyReceiver *historyReceiver
}

func (h *Host) newReplicaData(shard topology.ShardID, generation uint16) *replicaData {
	return &replicaData{generation: generation, reader: &prefixReader{source: h.config.Store, prefix: getPrefix(shard, generation)}}
}

// setStoredCheckpoint records the flushed checkpoint that the machine is
// loaded from.
func (d *replicaData) setStoredCheckpoint(metadata checkpointMetadata) {
	d.checkpointMetadata, d.checkpoint, d.durableIndex = metadata, metadata, metadata.applied.index
}

func (d *replicaData) isRetired() bool { return d.reader.isRetired.Load() }

func (h *Host) allocateGeneration(current uint16) uint16 {
	for {
		h.lastGeneration++
		if generation := uint16(h.lastGeneration); generation != 0 && generation != math.MaxUint16 && generation != current {
			return generation
		}
	}
}

// loadMachine calls done once data.machine is set, unless data is retired first.
func (h *Host) loadMachine(shard topology.ShardID, data *replicaData, done func()) {
	var machine Machine
	index, reader := data.applied.index, kv.Reader(data.reader)
	if data.historyReceiver != nil {
		reader = partialReader{reader, data.historyReceiver.ranges}
	}
	h.runTask(executor.QueueBulk, func() (err error) {
		if machine, err = h.config.LoadMachine(shard, reader, index); err != nil && !data.isRetired() {
			return fmt.Errorf("load shard=%s at index=%d: %w", shard, index, err)
		}
		return nil
	}, func() {
		if !data.isRetired() {
			data.machine = machine
			done()
		}
	})
}

// retireData takes the group's machine out of service.
func (g *group) retireData() {
	if g.isEmpty() {
		return
	}
	g.finishBackgroundApply()
	g.data.reader.isRetired.Store(true)
	g.failCaptures(ErrNoReplica)
	if g.data.machine != nil {
		g.host.config.OnMachine(g.shard, nil)
	}
}

// deleteData deletes a generation from the store, after its pending writes.
func (h *Host) deleteData(data *replicaData) {
	if data.generation == 0 {
		return
	}
	data.reader.isRetired.Store(true)
	prefix := data.reader.prefix
	h.runTask(executor.QueueStore, func() error { return deleteRange(h.config.Store, prefix, kv.GetPrefixEnd(prefix)) }, func() {
		h.checkpoints.hasUnflushedWrites = true
	})
}

// deleteRange deletes the keys in [lower, upper), if there are any.
func deleteRange(store storage.Store, lower, upper []byte) error {
	hasKey := false
	err := store.Scan(lower, upper, func(_, _ []byte) bool {
		hasKey = true
		return false
	})
	if !hasKey {
		return err
	}
	batch := &kv.Batch{}
	batch.DeleteRange(lower, upper)
	return errors.Join(err, store.Write(nil, batch))
}
