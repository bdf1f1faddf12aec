package economytest

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// rowChecksumInterval selects the checkpoints of a follower whose rows are all read.
const rowChecksumInterval = 8

// RequireReload checks that every shard's checkpoint loads to the state that wrote it.
func (w *World) RequireReload() {
	w.T.Helper()
	var hashes []uint64
	for _, shard := range w.Shards {
		hashes = append(hashes, shard.Leader.State.GetHash())
	}
	w.RestartLeaders()
	for index, shard := range w.Shards {
		RequireEqual(w.T, "hash of shard "+shard.ID.String()+" after a reload", shard.Leader.State.GetHash(), hashes[index])
	}
}

// RestartReplica loads the last finished checkpoint and replays the log after it.
func (w *World) RestartReplica(shard *Shard, target *Replica) {
	state, err := economy.Load(shard.ID, target.Store)
	RequireNoError(w.T, err)
	target.State, target.Reader, target.isCheckpointing = state, queries.NewReader(state), false
	for index := target.CheckpointIndex; index < len(shard.Log); index++ {
		state.Apply(uint64(index+1), shard.Log[index], &target.Output)
	}
}

// FinishCheckpoint completes a checkpoint that has begun, applies it to store, and returns its batch.
func FinishCheckpoint(state *economy.State, store *kv.Memory) *kv.Batch {
	for {
		if batch := state.ContinueCheckpoint(); batch != nil {
			store.Apply(batch)
			state.FinishCheckpoint()
			return batch
		}
	}
}

// requireRowChecksum follows FinishCheckpoint.
func (w *World) requireRowChecksum(shard *Shard, replica *Replica) {
	layout, storedSum := economy.HistoryLayout{}, uint64(0)
	for _, keys := range layout.ListRowRanges(shard.ID) {
		RequireNoError(w.T, replica.Store.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
			storedSum += layout.HashRow(key, value)
			return true
		}))
	}
	RequireEqual(w.T, "row checksum of shard "+shard.ID.String(), replica.State.GetRowChecksum(), storedSum)
}

// RestartLeaders checkpoints and reloads every leader. Unacknowledged messages are sent again.
func (w *World) RestartLeaders() {
	for _, shard := range w.Shards {
		shard.Leader.State.BeginCheckpoint()
		FinishCheckpoint(shard.Leader.State, shard.Leader.Store)
		w.requireRowChecksum(shard, &shard.Leader)
		shard.Leader.CheckpointIndex = len(shard.Log)
		w.RestartReplica(shard, &shard.Leader)
	}
	clear(w.Sent)
}

// applyToFollower leaves a checkpoint running across entries, so that
// copy-on-write must supply the rows that change meanwhile.
func (w *World) applyToFollower(shard *Shard, entry []byte) {
	follower := &shard.follower
	follower.State.Apply(uint64(len(shard.Log)), entry, &follower.Output)
	RequireEqual(w.T, "follower's output", fmt.Sprint(follower.Output), fmt.Sprint(shard.Leader.Output))
	switch {
	case w.Random.IntN(4) != 0:
	case !follower.isCheckpointing:
		follower.State.BeginCheckpoint()
		follower.isCheckpointing, follower.CheckpointIndex = true, len(shard.Log)
	default:
		FinishCheckpoint(follower.State, follower.Store)
		if follower.CheckpointIndex%rowChecksumInterval == 0 {
			w.requireRowChecksum(shard, follower)
		}
		if follower.isCheckpointing = false; w.Random.IntN(2) == 0 {
			w.RestartReplica(shard, follower)
			RequireEqual(w.T, "hash after restart", follower.State.GetHash(), shard.Leader.State.GetHash())
		}
	}
}

// applyIdleEntryToFollower omits the checkpoints of applyToFollower, which would dominate the time of most tests.
func (w *World) applyIdleEntryToFollower(shard *Shard, entry []byte) {
	follower := &shard.follower
	follower.State.Apply(uint64(len(shard.Log)), entry, &follower.Output)
	if len(follower.Output.ListingChanges)+len(shard.Leader.Output.ListingChanges) > 0 {
		RequireEqual(w.T, "follower's output", fmt.Sprint(follower.Output), fmt.Sprint(shard.Leader.Output))
	}
}
