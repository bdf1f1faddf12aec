package replication

import (
	"errors"
	"fmt"
	"math"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// These types of the stored form appear throughout the package.
type (
	replicaID     = replicastore.ReplicaID
	position      = replicastore.Position
	configuration = replicastore.Configuration
)

// replicaData is one generation of a replica's state, in the store and in
// memory. The zero value is the data of an empty replica.
type replicaData struct {
	generation uint16
	reader     *replicastore.Reader
	// machine is nil until it is loaded, and once failure is set.
	machine Machine
	failure error
	// queue has every call of machine.
	queue executor.SerialQueue
	// Metadata describes the machine, and checkpoint the store.
	replicastore.Metadata
	checkpoint replicastore.Metadata
	// These are the indexes of the last two checkpoints that were flushed.
	durableIndex, previousDurableIndex uint64
	checkpointJob                      *checkpointJob
	archive                            catchup.Archive
	// unwrittenBytes is Machine.GetUnwrittenBytes as of the last turn.
	unwrittenBytes int
	// initialMissing is the history that the generation lacked when it was loaded, or nil.
	initialMissing *replicastore.MissingHistory
	// isReusingHistory is set for the duration of a historyReuse.
	isReusingHistory bool
}

func (h *Host) newReplicaData(shard topology.ShardID, generation uint16) *replicaData {
	return &replicaData{generation: generation, reader: &replicastore.Reader{Source: h.config.Store, Prefix: replicastore.GetPrefix(shard, generation)}}
}

// setStoredCheckpoint records the flushed checkpoint that the machine is
// loaded from.
func (d *replicaData) setStoredCheckpoint(metadata replicastore.Metadata) {
	d.Metadata, d.checkpoint, d.durableIndex = metadata, metadata, metadata.Applied.Index
}

// canCheckpoint does not consider a checkpoint in progress.
func (d *replicaData) canCheckpoint() bool { return d.machine != nil && !d.isReusingHistory }

func (d *replicaData) isRetired() bool { return d.reader.IsRetired() }

func (h *Host) allocateGeneration(current uint16) uint16 {
	for {
		h.lastGeneration++
		if generation := uint16(h.lastGeneration); generation != 0 && generation != math.MaxUint16 && generation != current {
			return generation
		}
	}
}

// loadMachine calls done once data.machine or data.failure is set, unless data is retired first.
func (h *Host) loadMachine(shard topology.ShardID, data *replicaData, done func()) {
	var machine Machine
	var failure error
	index, reader := data.Applied.Index, kv.Reader(data.reader)
	if data.initialMissing != nil {
		reader = replicastore.PartialReader{Source: reader, Missing: data.initialMissing.Ranges}
	}
	h.runTask(executor.QueueBulk, func() (err error) {
		if failure = panics.CatchIf(h.config.IsolatesPanics, func() { machine, err = h.config.LoadMachine(shard, reader, index) }); err != nil && !data.isRetired() {
			return fmt.Errorf("load shard=%s at index=%d: %w", shard, index, err)
		}
		return nil
	}, func() {
		if !data.isRetired() {
			if data.machine = machine; failure != nil {
				data.failure = fmt.Errorf("its checkpoint at index=%d failed to load: %w", index, failure)
			}
			done()
		}
	})
}

// retireData takes the group's machine out of service.
func (g *group) retireData() {
	if g.isEmpty() {
		return
	}
	g.data.queue.Close()
	g.data.reader.Retire()
	g.checkpointer.failCaptures(ErrNoReplica)
	if g.data.machine != nil {
		g.host.config.OnMachine(g.shard, nil)
	}
}

// deleteData deletes a generation from the store, after its pending writes.
func (h *Host) deleteData(data *replicaData) {
	if data.generation == 0 {
		return
	}
	data.reader.Retire()
	prefix := data.reader.Prefix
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

// findReplica returns the member of replicas that is on node, or zero.
func findReplica(replicas []replicaID, node topology.NodeID) replicaID {
	for _, replica := range replicas {
		if replica.GetNode() == node {
			return replica
		}
	}
	return 0
}
