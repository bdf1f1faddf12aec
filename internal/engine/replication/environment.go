package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/repair"
)

// This file adapts a Host and its groups to the packages catchup and repair.

// ConfirmPeerHistory is repair.Node.ConfirmPeerHistory.
func (h *Host) ConfirmPeerHistory() bool { return h.repair.ConfirmPeerHistory() }

// CanVerifyReplicas is repair.Node.CanVerifyReplicas.
func (h *Host) CanVerifyReplicas(replicas []repair.CopiedReplica) bool {
	return h.repair.CanVerifyReplicas(replicas)
}

// ListRepairableRanges is repair.Node.ListRepairableRanges.
func (h *Host) ListRepairableRanges() (kv.Ranges, error) { return h.repair.ListRepairableRanges() }

func (h *Host) createStateTransfers() {
	config := &h.config
	h.transfers = catchup.NewTransfers(catchup.Config{
		Environment: environment{h}, Store: config.Store, History: config.History, ChunkBytes: config.Tuning.SnapshotChunkBytes,
	})
	h.repair = repair.NewNode(repair.Config{
		Environment: environment{h}, Transfers: h.transfers, Node: config.Node, Incarnation: h.incarnation,
		Store: config.Store, History: config.History, SalvageCopies: config.SalvageCopies, ChunkBytes: config.Tuning.SnapshotChunkBytes,
	})
}

// environment implements repair.Environment.
type environment struct{ host *Host }

func (e environment) GetTime() time.Duration    { return e.host.now }
func (e environment) GetWorld() *topology.World { return e.host.world }
func (e environment) IsDiskNearlyFull() bool    { return e.host.IsDiskNearlyFull() }
func (e environment) RecordStoreWrite()         { e.host.checkpoints.hasUnflushedWrites = true }

func (e environment) IsDiskCriticallyFull() bool {
	return e.host.IsDiskCriticallyFull()
}

func (e environment) RunTask(queue executor.Queue, work func() error, done func()) {
	e.host.runTask(queue, work, done)
}

func (e environment) Send(to topology.NodeID, shard topology.ShardID, body catchup.Message) {
	e.host.getPeer(to).send(stateMessage{shard, body})
}

func (e environment) SendBulk(to topology.NodeID, shard topology.ShardID, dataBytes int, body catchup.Message) {
	e.host.sendBulk(to, dataBytes, stateMessage{shard, body})
}

// repairedGroup implements repair.Group.
type repairedGroup struct{ group *group }

func (r repairedGroup) EnsureCheckpoint(index uint64) bool {
	return r.group.checkpointer.ensureCheckpoint(index)
}

func (r repairedGroup) GetState() repair.ReplicaState {
	g := r.group
	state := repair.ReplicaState{
		ID: g.replica, Metadata: g.data.Metadata, Term: g.term, Leader: g.leader.GetNode(), Placement: g.placement, IsReceivingSnapshot: g.incomingSnapshot != nil,
	}
	if !g.isEmpty() {
		state.Prefix = g.data.reader.Prefix
	}
	return state
}

// logFollower implements catchup.Follower.
type logFollower struct{ group *group }

func (f logFollower) GetAppliedIndex() uint64 { return f.group.data.Applied.Index }

func (f logFollower) CanAppend() bool {
	g := f.group
	return !g.isRemoved && g.canStoreEntries() && !g.election.isLeaderRejected(g.term)
}

func (f logFollower) Append(message *raftpb.Message) { f.group.receive(message) }

func (f logFollower) GetCommitIndex() uint64 {
	f.group.processReady()
	return f.group.commit
}
