// Package replication runs all of a node's Raft groups, one per shard, on the
// node's event loop.
//
// A Host performs no I/O, starts no goroutine and reads no clock. Frames and
// time are passed in, blocking work goes through an executor, and every random
// choice comes from Config.Random, so a seeded run is reproducible. Frames may
// be lost, duplicated or reordered.
//
// Raft's own timers are never ticked, because they draw from an unseeded
// source and cannot tell a stalled event loop from a silent peer. The Host
// decides when to send heartbeats, campaign and step down.
//
// docs/replication.md describes the protocols that surround Raft: quarantine,
// membership reconciliation and checkpoints. Package catchup transfers state to a
// replica that the log cannot serve, and package repair restores missing history.
package replication

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// Machine is one shard's replicated state machine. Its store keys must not
// start with 0x00 or 0xff. Its methods run in the turns of Host.GetQueue, possibly
// off the event loop, so they must not call the Host.
type Machine interface {
	// Apply receives every committed entry in order. data is nil for Raft's own
	// entries, and otherwise stays valid and immutable.
	Apply(index, term uint64, data []byte)
	// GetUnwrittenBytes estimates the memory that the changes since the last BeginCheckpoint need until they are stored.
	GetUnwrittenBytes() int
	// BeginCheckpoint starts a checkpoint of the current state.
	BeginCheckpoint()
	// ContinueCheckpoint does a bounded amount of work; Apply calls may come in
	// between. It returns nil until the checkpoint is complete, and then the
	// changes from the previous checkpoint to the state as of BeginCheckpoint.
	ContinueCheckpoint() *kv.Batch
	// GetRowChecksum follows the last ContinueCheckpoint. It returns the sum of HistoryLayout.HashRow over that checkpoint.
	GetRowChecksum() uint64
	// FinishCheckpoint reports that the batch is readable in the store.
	FinishCheckpoint()
}

// Config holds a Host's dependencies. Callbacks run on the event loop unless
// stated otherwise.
type Config struct {
	Node     topology.NodeID
	World    *topology.World
	Log      *wal.Log
	Store    storage.Store
	Executor executor.Executor
	// Random must be seeded differently at each start of the node.
	Random *rand.Rand
	Logger *slog.Logger
	Tuning Tuning
	// SalvageCopies has the store as it was before each removal of damaged files, from the oldest.
	SalvageCopies []storage.SalvageReader
	// ReadSalvagedLogs, if set, returns the logs of those copies. NewHost then returns ErrSalvageCopyRequired
	// instead of discarding a replica whose log they lack.
	ReadSalvagedLogs func() ([][]wal.Batch, error)
	// PreviousRun is set if this process has closed the same data directory.
	PreviousRun RunSummary
	// RebuiltReplicas have passed their Check. Each is installed unless the disk has a replica of its shard.
	RebuiltReplicas []RebuiltReplica
	// IsUploading is the initial value of SetUploading.
	IsUploading bool
	// IsolatesPanics makes a machine's panic stop only its replica. A node sets it; a test or a simulation should end instead.
	IsolatesPanics bool

	// Send takes ownership of frame. isBulk marks snapshot data, which must not
	// delay other frames. It is also called off the event loop, after a log write.
	Send func(to topology.NodeID, isBulk bool, frame []byte)
	// LoadMachine builds a machine from a checkpoint, off the event loop. The
	// machine may be discarded without a call to OnMachine.
	LoadMachine func(shard topology.ShardID, reader kv.Reader, appliedIndex uint64) (Machine, error)
	History     replicastore.HistoryLayout
	// OnMachine announces the machine that receives a shard's entries from now
	// on. It is nil when the previous one is removed, about to be replaced, or has panicked.
	OnMachine func(shard topology.ShardID, machine Machine)
	// BeforeTurns, if set, runs in each Flush before the turns begin, so between any two turns of a machine.
	// GetGroupStatus is current then, and the tasks that it submits are part of those turns.
	BeforeTurns func()
	// Fatal reports a storage failure. The Host does nothing afterwards.
	Fatal func(error)
	// IsDiskNearlyFull, if set, reports that only the disk's reserve is free.
	IsDiskNearlyFull func() bool
	// IsDiskCriticallyFull, if set, reports that more history would take the space that the log and the checkpoints need.
	IsDiskCriticallyFull func() bool
	// IsCPUBusy, if set, reports that twice the node's recent load might saturate it.
	IsCPUBusy func() bool
	// HasSpareCPU, if set, reports that the node could still save CPU time with longer commit rounds.
	HasSpareCPU func() bool
	// WithheldTime, if set, is filled by the event loop.
	WithheldTime *health.WithheldTimeMeter
}

// Tuning holds the sizes and intervals that trade memory against restart and
// catch-up time. A zero field selects its default.
type Tuning struct {
	// CheckpointInterval is the time between small checkpoints of a changed
	// shard. The shards take turns, so one is due every CheckpointInterval divided
	// by the node's shard count. The default is 10 s.
	CheckpointInterval time.Duration
	// CheckpointBytesPerSecond is the rate of checkpoints beyond which their interval
	// grows, up to maxCheckpointIntervalFactor times. The default is 128 KiB.
	CheckpointBytesPerSecond int
	// CheckpointLogBytes is the amount of new log, over all shards, within which
	// each shard has a turn: the next one is due early after CheckpointLogBytes
	// divided by the node's shard count. The default is 256 MiB.
	CheckpointLogBytes int
	// CheckpointStateBytes is the sum of Machine.GetUnwrittenBytes, over all shards, from
	// which the largest has a checkpoint at once. The default is 192 MiB.
	CheckpointStateBytes int
	// RetainedLogBytes is how much checkpointed log a shard keeps in memory for
	// a lagging replica, if it is not archived. The default is 32 MiB.
	RetainedLogBytes int
	// ArchivedLogBytes is how much log the node keeps in its store for lagging
	// replicas before they need a snapshot. Its shards have equal shares. The default is 16 GiB.
	ArchivedLogBytes int
	// ArchivePageBytes is the unit in which that log is stored. The default is 512 KiB.
	ArchivePageBytes int
	// SnapshotChunkBytes is the size of a transfer's chunk, of a snapshot, archived log or history. The default is 64 KiB.
	SnapshotChunkBytes int
	// MinOffloadCost is the estimated CPU time of a cycle's turns from which they run
	// off the event loop. Less is not worth two wake-ups. The default is 1 ms.
	MinOffloadCost time.Duration
	// DemotionDelay is the silence after which a leader demotes a voter whose process has ended. The default is 5 s.
	DemotionDelay time.Duration
}

const maxArchivedLogBytes = 16 << 30

// GetArchivedLogBytes returns a Tuning.ArchivedLogBytes with which the absence of one
// node does not fill the disks of the others, if those have availableBytes free.
func GetArchivedLogBytes(availableBytes uint64) int {
	return int(min(max(availableBytes/4, 1), maxArchivedLogBytes))
}

func (t Tuning) withDefaults() Tuning {
	return Tuning{
		CheckpointInterval:       cmp.Or(t.CheckpointInterval, 10*time.Second),
		CheckpointBytesPerSecond: cmp.Or(t.CheckpointBytesPerSecond, 128<<10),
		CheckpointLogBytes:       cmp.Or(t.CheckpointLogBytes, 256<<20),
		CheckpointStateBytes:     cmp.Or(t.CheckpointStateBytes, 192<<20),
		RetainedLogBytes:         cmp.Or(t.RetainedLogBytes, 32<<20),
		ArchivedLogBytes:         cmp.Or(t.ArchivedLogBytes, maxArchivedLogBytes),
		ArchivePageBytes:         cmp.Or(t.ArchivePageBytes, maxInflightBytes),
		MinOffloadCost:           cmp.Or(t.MinOffloadCost, time.Millisecond),
		SnapshotChunkBytes:       cmp.Or(t.SnapshotChunkBytes, 64<<10),
		DemotionDelay:            cmp.Or(t.DemotionDelay, 5*time.Second),
	}
}
