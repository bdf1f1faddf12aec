package replication

import (
	"fmt"
	"time"
)

// A machine that has panicked may hold half of an entry, so it is discarded, with any checkpoint that it was encoding.
// Its replica keeps its stored checkpoint and its log, from which the next start loads it again. Until then it votes, but never
// leads. The node's other shards continue (journal/bugs/U64-panic-in-apply.md).

// maxFailedBacklogCount bounds the committed entries that a failed replica stores and cannot apply. It stores some,
// so that the peers can commit the entry, and then either continue or report the same failure.
const maxFailedBacklogCount = 256

// announceMachine puts the machine of the group's data in service, unless its load has failed.
func (g *group) announceMachine() {
	if g.data.failure != nil {
		g.logger.Error("the replica has stopped", "error", g.data.failure)
		return
	}
	if g.host.config.IsolatesPanics {
		g.data.queue.OnPanic = g.discardMachine
	}
	g.host.config.OnMachine(g.shard, g.data.machine)
}

func (g *group) discardMachine(cause error) {
	data := g.data
	data.failure = fmt.Errorf("its state machine failed after index=%d: %w", data.Applied.Index, cause)
	g.logger.Error("the replica has stopped", "error", data.failure)
	g.checkpointer.failCaptures(ErrNoReplica)
	if data.isEncodingCheckpoint() {
		data.checkpointJob = nil // One that is being written has no part of the failed turn.
	}
	data.machine, data.unwrittenBytes = nil, 0
	g.stepDownIfFailed()
	g.host.config.OnMachine(g.shard, nil)
}

// stepDownIfFailed also runs in each tick, because a campaign may succeed after the failure.
func (g *group) stepDownIfFailed() {
	if g.processReady(); g.data.failure != nil && g.leadership != nil {
		g.raiseTerm(g.term + 1)
	}
}

// canStoreEntries is false while a write is stalled, behind which responses would accumulate,
// and for a failed replica whose peers have continued. The leader sends again.
func (g *group) canStoreEntries() bool {
	return !g.isWriteStalled() && (g.data.failure == nil || g.commit <= g.data.Applied.Index+maxFailedBacklogCount)
}

// isWriteStalled allows a longer write while the leader has committed nothing without this replica, because each dropped append then delays a commit.
func (g *group) isWriteStalled() bool {
	// A node waits this long for a forwarded write.
	const maxNeededWriteAge = 4 * time.Second
	age := g.host.getLogWriteAge()
	return age >= stalledDiskTimeout && (age >= maxNeededWriteAge || max(g.commit, g.lag.leaderCommit) > g.getWrittenIndex())
}
