package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// parallelApplyBytes is the work above which waking other threads pays off.
const parallelApplyBytes = 12 << 10

// applier passes a group's committed entries to its machine.
type applier struct {
	group *group
	// committed holds the entries that Raft has released for the machine.
	committed  []*raftpb.Entry
	background *backgroundApply
}

// applyTask is the part of a group's committed entries that one cycle applies.
type applyTask struct {
	group   *group
	machine Machine
	entries []*raftpb.Entry
}

func (t applyTask) run() {
	for _, entry := range t.entries {
		t.machine.Apply(entry.GetIndex(), entry.GetTerm(), getCommandData(entry))
	}
}

// getCommandData returns what was passed to Propose, or nil for Raft's entries.
func getCommandData(entry *raftpb.Entry) []byte {
	if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) == 0 {
		return nil
	}
	return entry.GetData()
}

func (a *applier) canApply() bool {
	g := a.group
	if len(a.committed) == 0 || g.data.machine == nil || a.background != nil {
		return false
	}
	// A capture that is due must wait for the checkpoint in progress.
	return g.data.checkpointJob == nil || !g.checkpointer.isCaptureDue(a.committed[0])
}

func (h *Host) applyCommitted() {
	tasks, sizeBytes := h.applyTasks[:0], 0
	for _, group := range h.groups {
		if !group.applier.canApply() {
			continue
		}
		group.checkpointer.beginDueCaptures()
		count := slices.IndexFunc(group.applier.committed, group.checkpointer.isCaptureDue)
		if count < 0 {
			count = len(group.applier.committed)
		}
		tasks = append(tasks, applyTask{group, group.data.machine, group.applier.committed[:count]})
		sizeBytes += replicastore.SumDataBytes(group.applier.committed[:count])
		group.applier.committed = group.applier.committed[count:]
	}
	if len(tasks) > 1 && sizeBytes >= parallelApplyBytes {
		h.config.Executor.RunParallel(len(tasks), func(index int) { tasks[index].run() })
	} else {
		for _, task := range tasks {
			task.run()
		}
	}
	for _, task := range tasks {
		task.group.applier.finishEntries(task.entries)
		task.group.election.tryTakeover()
	}
	clear(tasks)
	h.applyTasks = tasks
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
