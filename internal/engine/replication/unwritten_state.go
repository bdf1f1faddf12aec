package replication

// A few bytes of log can produce kilobytes of history, which stays in memory until a checkpoint has stored it. So that
// memory has bounds of its own, in multiples of Tuning.CheckpointStateBytes over all shards (journal/unwritten-state.md):
//
//   - From 1, the shard with the most has a checkpoint, whatever the round. So has one with half of that alone, because the store copies it.
//   - From 4/3, leaders refuse costly writes.
//   - From 2, replicas stop applying. This also holds for followers, replays and messages, which nothing can refuse.
//     A replica that is catching up keeps no request waiting, and would stay at the limit, so it stops from 1.
//
// Each step affects only the shards that have more than an equal share of its limit.

// getHeldBytes returns the memory that the running and the next checkpoint will release.
func (d *replicaData) getHeldBytes() int {
	if d.checkpointJob == nil {
		return d.unwrittenBytes
	}
	return d.unwrittenBytes + d.checkpointJob.unwrittenBytes
}

func (h *Host) sumUnwrittenBytes() {
	h.unwrittenBytes = 0
	for _, group := range h.groups {
		h.unwrittenBytes += group.data.getHeldBytes()
	}
}

// exceedsShareOf reports whether the node holds limitBytes, and the group at least an equal share of them.
func (g *group) exceedsShareOf(limitBytes int) bool {
	return g.host.unwrittenBytes >= limitBytes && g.data.getHeldBytes()*len(g.host.groups) >= limitBytes
}

// beginLargestCheckpoint requires that none is in progress. It does not wait for captures, which a paused replica could not reach.
func (h *Host) beginLargestCheckpoint() {
	var largest *group
	limitBytes := h.config.Tuning.CheckpointStateBytes
	for _, candidate := range h.groups {
		if (candidate.exceedsShareOf(limitBytes) || candidate.data.unwrittenBytes > limitBytes/2) && candidate.data.canCheckpoint() &&
			(largest == nil || candidate.data.unwrittenBytes > largest.data.unwrittenBytes) {
			largest = candidate
		}
	}
	if largest != nil {
		largest.checkpointer.beginCheckpoint(nil)
	}
}

func (g *group) hasCheckpointBacklog() bool {
	return g.exceedsShareOf(g.host.config.Tuning.CheckpointStateBytes * 4 / 3)
}

func (g *group) mustPauseApply() bool {
	limitBytes := g.host.config.Tuning.CheckpointStateBytes
	return g.exceedsShareOf(limitBytes) && (!g.isCaughtUp() || g.exceedsShareOf(2*limitBytes))
}

// getMaxTurnGrowthBytes returns the new unwritten state after which a turn applies no further entry. The limits are checked only between turns.
func (h *Host) getMaxTurnGrowthBytes() int {
	return max(1, h.config.Tuning.CheckpointStateBytes/4/len(h.groups))
}
