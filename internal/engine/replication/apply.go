package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// applyCostPerByte is about what an entry of mixed commands takes to apply.
const applyCostPerByte = 100 * time.Nanosecond

// applier passes a group's committed entries to its machine.
type applier struct {
	group *group
	// committed holds the entries that Raft has released for the machine, until their turn has ended.
	committed []*raftpb.Entry
}

func (a *applier) canApply() bool {
	g := a.group
	if len(a.committed) == 0 || g.data.machine == nil || g.data.queue.IsRunning() || g.mustPauseApply() {
		return false
	}
	// A capture that is due must wait for the checkpoint in progress.
	return g.data.checkpointJob == nil || !g.checkpointer.isCaptureDue(a.committed[0])
}

// submitEntries queues the committed entries, up to the next capture, for the machine's next turn.
func (a *applier) submitEntries() {
	g := a.group
	g.checkpointer.beginDueCaptures()
	count := slices.IndexFunc(a.committed, g.checkpointer.isCaptureDue)
	if count < 0 {
		count = len(a.committed)
	}
	machine, entries := g.data.machine, a.committed[:count:count]
	maxGrowthBytes, unwrittenBytes := g.host.getMaxTurnGrowthBytes(), 0
	g.data.queue.Submit(executor.Task{
		Cost: time.Duration(count+replicastore.SumDataBytes(entries)) * applyCostPerByte,
		Work: func() {
			limitBytes := machine.GetUnwrittenBytes() + maxGrowthBytes
			for index, entry := range entries {
				machine.Apply(entry.GetIndex(), entry.GetTerm(), replicastore.GetCommandData(entry))
				if unwrittenBytes = machine.GetUnwrittenBytes(); unwrittenBytes >= limitBytes {
					entries = entries[: index+1 : index+1]
					return
				}
			}
		},
		Done: func() {
			a.committed, g.data.unwrittenBytes = a.committed[len(entries):], unwrittenBytes
			a.finishEntries(entries)
			g.election.tryTakeover()
		},
	})
}

// startTurns begins a turn of each idle machine that has committed entries or other tasks.
func (h *Host) startTurns() {
	if h.config.BeforeTurns != nil {
		h.config.BeforeTurns()
	}
	for _, group := range h.groups {
		if group.applier.canApply() {
			group.applier.submitEntries()
		}
		h.queues = append(h.queues, &group.data.queue)
	}
	executor.StartTurns(h.queues, h.config.Tuning.MinOffloadCost, func(work, done func()) {
		h.runTask(executor.QueueApply, func() error {
			work()
			return nil
		}, done)
	})
	clear(h.queues)
	h.queues = h.queues[:0]
}

// GetQueue returns the queue that serializes access to the machine that OnMachine has
// last announced for shard. Flush starts its turns. It is closed before the next OnMachine.
func (h *Host) GetQueue(shard topology.ShardID) *executor.SerialQueue {
	return &h.groupsByShard[shard].data.queue
}

func (a *applier) finishEntries(entries []*raftpb.Entry) {
	g := a.group
	for _, entry := range entries {
		g.data.Applied = replicastore.GetPosition(entry)
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			g.applyMembershipChange(entry)
		}
	}
	a.acknowledgeApplied(entries)
	g.reads.confirmReads(g.data.Applied.Index)
}

// acknowledgeApplied lets Raft release further committed entries.
func (a *applier) acknowledgeApplied(entries []*raftpb.Entry) {
	a.group.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
}
