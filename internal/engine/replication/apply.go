package replication

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// parallelApplyBytes is the work above which waking other threads pays off.
const parallelApplyBytes = 12 << 10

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

func (g *group) canApply() bool {
	if len(g.committed) == 0 || g.data.machine == nil || g.backgroundApply != nil {
		return false
	}
	// A capture that is due must wait for the checkpoint in progress.
	return g.data.checkpointJob == nil || !g.isCaptureDue(g.committed[0])
}

func (h *Host) applyCommitted() {
	tasks, sizeBytes := h.applyTasks[:0], 0
	for _, group := range h.groups {
		if !group.canApply() {
			continue
		}
		group.beginDueCaptures()
		count := slices.IndexFunc(group.committed, group.isCaptureDue)
		if count < 0 {
			count = len(group.committed)
		}
		tasks = append(tasks, applyTask{group, group.data.machine, group.committed[:count]})
		sizeBytes += sumDataBytes(group.committed[:count])
		group.committed = group.committed[count:]
	}
	if len(tasks) > 1 && sizeBytes >= parallelApplyBytes {
		h.config.Executor.RunParallel(len(tasks), func(index int) { tasks[index].run() })
	} else {
		for _, task := range tasks {
			task.run()
		}
	}
	for _, task := range tasks {
		task.group.finishApply(task.entries)
		task.group.tryTakeover()
	}
	clear(tasks)
	h.applyTasks = tasks
}

func (g *group) finishApply(entries []*raftpb.Entry) {
	for _, entry := range entries {
		g.data.applied = getPosition(entry)
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			g.applyMembershipChange(entry)
		}
	}
	g.acknowledgeApplied(entries)
	g.releaseReads()
}

// acknowledgeApplied lets Raft release further committed entries.
func (g *group) acknowledgeApplied(entries []*raftpb.Entry) {
	g.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
}

// confirmedRead is a ticket whose leadership check has passed, and which waits
// for the machine to reach index.
type confirmedRead struct{ ticket, index uint64 }

// issueRead starts one leadership check for all of the cycle's reads. Raft
// repeats it with each heartbeat until a quorum has answered.
func (g *group) issueRead() {
	if g.requestedReadTicket == 0 {
		return
	}
	// A follower would forward the request, so the role must be current.
	if g.processReady(); g.leadership != nil {
		g.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, g.requestedReadTicket))
		g.hasInput = true
	}
	g.requestedReadTicket = 0
}

func (g *group) addConfirmedReads(states []raft.ReadState) {
	for _, state := range states {
		g.confirmedReads = append(g.confirmedReads, confirmedRead{binary.LittleEndian.Uint64(state.RequestCtx), state.Index})
	}
	g.releaseReads()
}

func (g *group) releaseReads() {
	for len(g.confirmedReads) > 0 && g.confirmedReads[0].index <= g.data.applied.index {
		g.confirmedReadTicket = max(g.confirmedReadTicket, g.confirmedReads[0].ticket)
		g.confirmedReads = g.confirmedReads[1:]
	}
}
