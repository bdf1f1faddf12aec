package replication

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// backgroundApply applies a follower's entries off the event loop. No client
// waits for them, and they are two thirds of what a node of three applies.
//
// The entries stay at the front of group.applier.committed until it ends. Until then the
// event loop must not access the machine; finishBackgroundApply ends it early.
type backgroundApply struct {
	task applyTask
	once sync.Once
}

// run applies the entries, or waits until another goroutine has done so.
func (b *backgroundApply) run() { b.once.Do(b.task.run) }

func (a *applier) canApplyInBackground() bool {
	g := a.group
	return a.canApply() && g.leadership == nil && len(g.checkpointer.captures) == 0 && g.data.checkpointJob == nil &&
		g.data.machine.CanApplyInBackground() &&
		!slices.ContainsFunc(a.committed, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal })
}

func (h *Host) startBackgroundApplies() {
	sizeBytes := 0
	for _, group := range h.groups {
		if group.applier.canApplyInBackground() {
			sizeBytes += replicastore.SumDataBytes(group.applier.committed)
		}
	}
	if sizeBytes < h.config.Tuning.BackgroundApplyBytes {
		return
	}
	var applies []*backgroundApply
	for _, group := range h.groups {
		if group.applier.canApplyInBackground() {
			group.applier.background = &backgroundApply{task: applyTask{group, group.data.machine, slices.Clip(group.applier.committed)}}
			applies = append(applies, group.applier.background)
		}
	}
	countPerTask := len(applies)
	if sizeBytes >= parallelApplyBytes {
		countPerTask = 1
	}
	for chunk := range slices.Chunk(applies, countPerTask) {
		h.submitBackgroundApplies(chunk)
	}
}

func (h *Host) submitBackgroundApplies(applies []*backgroundApply) {
	h.runTask(executor.QueueApply, func() error {
		for _, apply := range applies {
			apply.run()
		}
		return nil
	}, func() {
		for _, apply := range applies {
			group := apply.task.group
			if group.applier.background == apply {
				group.applier.finishBackgroundApply()
			}
			if !group.isRemoved {
				group.election.tryTakeover()
			}
		}
	})
}

// finishBackgroundApply returns the machine to the event loop. It blocks for at
// most the time that applying on the event loop would have taken.
func (a *applier) finishBackgroundApply() {
	apply := a.background
	if apply == nil {
		return
	}
	apply.run()
	a.background, a.committed = nil, a.committed[len(apply.task.entries):]
	a.finishEntries(apply.task.entries)
}

// AcquireMachine lets the event loop access the shard's machine until the next Flush.
func (h *Host) AcquireMachine(shard topology.ShardID) {
	if group := h.groupsByShard[shard]; group != nil {
		group.applier.finishBackgroundApply()
	}
}
