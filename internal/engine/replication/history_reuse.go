package replication

import (
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// reuseStepChunkCount is what one step of a historyReuse copies, in units of Tuning.SnapshotChunkBytes.
const reuseStepChunkCount = 32

// historyReuse keeps the history of the generation that a snapshot without history has replaced. That is too large
// to move, so the snapshot's live state is copied into the earlier generation, and a second log record switches back.
// Until that record is durable, a restart uses the snapshot's generation, and copies all history.
//
// The replica follows the log and votes meanwhile. It takes no checkpoint, copies no history and accepts no other snapshot.
type historyReuse struct {
	group *group
	// data is the group's, and spare has the generation that data does not use.
	data, spare *replicaData
	// During a task, these fields belong to it.
	uncopied kv.Ranges
	missing  replicastore.MissingHistory
}

// releaseData takes the data that a snapshot has just replaced. onDurable deletes or reuses it, and must run only once no restart needs it.
func (g *group) releaseData(previous *replicaData) (onDurable func()) {
	data := g.data
	if !g.host.protocol.reusesHistory || previous.generation == 0 || data.initialMissing == nil || !replicastore.ContinuesLog(previous.Applied, data.Applied) {
		return func() { g.host.deleteData(previous) }
	}
	data.isReusingHistory = true
	g.repair.SuspendCopy()
	reuse := &historyReuse{group: g, data: data, spare: previous}
	return func() { reuse.runTask(executor.QueueStore, reuse.deleteOutdatedRecords, reuse.copyLiveState) }
}

// runTask abandons the reuse if the group has been removed.
func (r *historyReuse) runTask(queue executor.Queue, work func() error, done func()) {
	if r.data.isRetired() {
		r.group.host.deleteData(r.spare)
		return
	}
	r.group.host.runTask(queue, work, done)
}

// getSnapshotReader differs from data.reader in that the group's removal does not fail it.
func (r *historyReuse) getSnapshotReader() kv.Reader {
	return &replicastore.Reader{Source: r.group.host.config.Store, Prefix: r.data.reader.Prefix}
}

// deleteOutdatedRecords runs off the event loop. It deletes the earlier generation's metadata too.
func (r *historyReuse) deleteOutdatedRecords() error {
	config, omitted := &r.group.host.config, *r.data.initialMissing
	earlier := &replicastore.Reader{Source: config.Store, Prefix: r.spare.reader.Prefix}
	kept, missing, err := replicastore.PlanHistoryReuse(config.History, r.group.shard, earlier, r.getSnapshotReader(), omitted)
	if err != nil {
		return err
	}
	r.missing, r.uncopied = missing, kv.Ranges{replicastore.MachineKeys}.Subtract(omitted.Ranges...).Add(catchup.BacklogKeys...).Add(kv.NewPrefixRange(replicastore.ChecksumsKey...))
	batch := &kv.Batch{}
	for _, keys := range (kv.Ranges{{Lower: replicastore.MetadataKey, Upper: replicastore.MachineKeys.Upper}}).Subtract(kept...) {
		batch.DeleteRange(keys.Lower, keys.Upper)
	}
	return config.Store.Write(earlier.Prefix, batch)
}

// copyLiveState takes short steps, because the checkpoints of the node's other shards share the queue.
func (r *historyReuse) copyLiveState() {
	config, prefix := &r.group.host.config, r.spare.reader.Prefix
	if len(r.uncopied) > 0 {
		r.runTask(executor.QueueStore, func() error {
			batch, copied, err := replicastore.ReadBatch(r.getSnapshotReader(), r.uncopied[0], reuseStepChunkCount*config.Tuning.SnapshotChunkBytes)
			if err != nil {
				return err
			}
			r.uncopied = r.uncopied.Subtract(copied)
			return config.Store.Write(prefix, batch)
		}, r.copyLiveState)
		return
	}
	missing, metadata := r.missing.ToBatch(), r.data.checkpoint.ToBatch()
	r.runTask(executor.QueueStore, func() error { return config.Store.Write(prefix, missing, metadata) }, func() {
		r.runTask(executor.QueueBulk, config.Store.Flush, r.switchGeneration)
	})
}

func (r *historyReuse) switchGeneration() {
	g, data := r.group, r.data
	if data.isRetired() {
		g.host.deleteData(r.spare)
		return
	}
	reused := g.host.newReplicaData(g.shard, r.spare.generation)
	r.spare = &replicaData{generation: data.generation, reader: data.reader}
	data.generation, data.reader = reused.generation, reused.reader
	g.writeRecord(nil, func() {
		if g.host.deleteData(r.spare); !data.isRetired() {
			data.isReusingHistory = false
			g.repair.SetMissingHistory(&r.missing)
			g.host.counters.historyReuseCount++
			g.logger.Info("kept the history from before the snapshot", "missing_range_count", len(r.missing.Ranges))
		}
	})
}
