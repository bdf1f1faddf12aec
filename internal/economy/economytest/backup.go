package economytest

import (
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy"
)

// CopyRecords checkpoints a shard and copies its store. A copy for a restore is marked.
func (w *World) CopyRecords(shard *Shard, isRestore bool) *kv.Batch {
	w.RestartLeaders()
	batch := new(kv.Batch)
	RequireNoError(w.T, kv.ScanRange(shard.Leader.Store, []byte{0}, []byte{math.MaxUint8}, func(key, value []byte) (err error) {
		if isRestore {
			value, err = economy.MarkRestored(shard.ID, w.Now, key, economy.RedactRecord(key, value))
		}
		batch.Set(key, value)
		return err
	}))
	return batch
}

// InstallRecords replaces all disks of a shard.
func (w *World) InstallRecords(shard *Shard, batches ...*kv.Batch) {
	shard.Log = nil
	for _, target := range []*Replica{&shard.Leader, &shard.follower} {
		target.Store, target.CheckpointIndex = kv.NewMemory(), 0
		for _, batch := range batches {
			target.Store.Apply(batch)
		}
		w.RestartReplica(shard, target)
	}
	clear(w.Sent)
}

// BackUp returns a function that restores the whole world, a second later.
func (w *World) BackUp() (restore func()) {
	var backups []*kv.Batch
	for _, shard := range w.Shards {
		backups = append(backups, w.CopyRecords(shard, true))
	}
	return func() {
		w.Now = w.Now.Add(time.Second)
		for index, shard := range w.Shards {
			w.InstallRecords(shard, backups[index])
			RequireEqual(w.T, "is initial", shard.Leader.State.IsInitial(), true)
			w.CommitEntry(shard)
		}
		w.Now = w.Now.Add(time.Millisecond)
	}
}

// BackUpForRestoreAt returns a function that restores the whole world on a machine whose clock reads restoredAt.
func (w *World) BackUpForRestoreAt() func(restoredAt hlc.Timestamp) {
	var backups []*kv.Memory
	for index, shard := range w.Shards {
		backups = append(backups, kv.NewMemory())
		backups[index].Apply(w.CopyRecords(shard, false))
	}
	return func(restoredAt hlc.Timestamp) {
		for index, shard := range w.Shards {
			batch := new(kv.Batch)
			RequireNoError(w.T, kv.ScanRange(backups[index], []byte{0}, []byte{math.MaxUint8}, func(key, value []byte) error {
				value, err := economy.MarkRestored(shard.ID, restoredAt, key, value)
				batch.Set(key, value)
				return err
			}))
			w.InstallRecords(shard, batch)
			w.CommitEntry(shard)
		}
		w.Now = w.Now.Add(time.Millisecond)
	}
}

// LoseSouthEntries runs write on the isolated south shard, and then resumes that shard from before write.
func (w *World) LoseSouthEntries(write func()) {
	south, checkpoint := w.ByID[SouthShard], kv.NewMemory()
	w.HealNetwork()
	records := w.CopyRecords(south, false)
	checkpoint.Apply(records)
	cut, lastDropIDs := south.Leader.State.GetTimestamp(), []uint64{south.Leader.State.GetLastDropID()}
	w.IsolateRegion(2, true)
	write()
	for _, shard := range w.Shards {
		if shard != south {
			lastDropIDs = append(lastDropIDs, shard.Leader.State.GetLastDropID())
		}
	}
	if south.Leader.State.GetVersion() < format.Version5 {
		lastDropIDs = nil
	}
	mark, err := economy.MarkResumed(south.ID, checkpoint, cut, lastDropIDs)
	RequireNoError(w.T, err)
	w.Now, w.Packets = w.Now.Add(time.Second), nil
	w.InstallRecords(south, records, mark)
	w.CommitEntry(south)
	w.HealNetwork()
	w.AdvanceWithEntries(3 * time.Second)
	w.RequireReload()
}
