package replication

import (
	"fmt"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// recoveryLogBytes replaces Tuning.RetainedLogBytes for a follower that is
// recovering from a snapshot. If the log after that snapshot were dropped
// before the follower has read it, it would need one snapshot after another.
const recoveryLogBytes = 1 << 30

// raftLog is the raft.Storage of one group: its recent entries, in memory.
type raftLog struct {
	*raft.MemoryStorage
	group *group
}

// InitialState implements raft.Storage.
func (l raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &l.group.durableState
	hardState := &raftpb.HardState{Term: new(state.term), Vote: new(uint64(state.vote)), Commit: new(state.commit)}
	return hardState, l.group.data.configuration.toRaft(), nil
}

// Snapshot implements raft.Storage. It only makes Raft emit MsgSnap; the
// snapshotSender that this starts picks the checkpoint to send.
func (l raftLog) Snapshot() (*raftpb.Snapshot, error) { return l.group.data.checkpoint.toRaft(), nil }

// reset empties the log, so that it continues after start.
func (l *raftLog) reset(start position) {
	l.MemoryStorage = raft.NewMemoryStorage()
	mustSucceed(l.ApplySnapshot(checkpointMetadata{applied: start}.toRaft()))
}

// getTerm returns the term of the entry at index, or zero if it is not held.
func (l raftLog) getTerm(index uint64) uint64 {
	term, err := l.Term(index)
	if err != nil {
		return 0
	}
	return term
}

// truncateLog drops the entries that are checkpointed and that every replica
// has, and beyond the retention limit also those that a replica still lacks.
// From format.Version2 the latter go once a checkpoint has archived them.
func (g *group) truncateLog() {
	firstIndex, err := g.log.FirstIndex()
	mustSucceed(err)
	if g.data.durableIndex < firstIndex {
		return
	}
	droppedIndex := g.findDroppableIndex(max(g.replicatedIndex, firstIndex-1), g.host.config.Tuning.RetainedLogBytes)
	if archive := g.data.archive; archive.sizeBytes > 0 {
		droppedIndex = min(g.data.durableIndex, max(g.replicatedIndex, archive.lastIndex))
	} else if g.host.hasVersion2() {
		droppedIndex = min(droppedIndex, max(g.replicatedIndex, archive.lastIndex))
	}
	if g.leadership != nil {
		for _, follower := range g.leadership.followers {
			if follower.snapshotIndex != 0 {
				droppedIndex = min(droppedIndex, g.findDroppableIndex(max(follower.snapshotIndex, follower.match, firstIndex-1), recoveryLogBytes))
			}
		}
	}
	if droppedIndex >= firstIndex {
		mustSucceed(g.log.Compact(droppedIndex))
	}
}

// findDroppableIndex returns the last checkpointed entry that can go if those after
// index are kept, up to about limitBytes. It reads only the entries after index,
// because Raft computes the size of each, which takes milliseconds for a whole log.
func (g *group) findDroppableIndex(index uint64, limitBytes int) uint64 {
	if index >= g.data.durableIndex {
		return g.data.durableIndex
	}
	entries, err := g.log.Entries(index+1, g.data.durableIndex+1, math.MaxUint64)
	mustSucceed(err)
	count := len(entries)
	for ; count > 0 && limitBytes > 0; count-- {
		limitBytes -= len(entries[count-1].GetData()) + entryOverheadBytes
	}
	return index + uint64(count)
}

// entryOverheadBytes is the memory that an entry takes besides its data.
const entryOverheadBytes = 128

// mustSucceed is for calls into Raft that fail only if an invariant of this
// package is broken.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Sprintf("replication invariant violated: %v", err))
	}
}

// raftLogger passes Raft's warnings on. The Host logs state changes itself.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}

func (l raftLogger) Warning(values ...any) {
	l.logger.Warn("raft warning", "detail", fmt.Sprint(values...))
}
func (l raftLogger) Warningf(format string, values ...any) { l.Warning(fmt.Sprintf(format, values...)) }
func (l raftLogger) Error(values ...any)                   { l.Warning(values...) }
func (l raftLogger) Errorf(format string, values ...any)   { l.Warningf(format, values...) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (raftLogger) Panic(values ...any)                     { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, values ...any)     { panic(fmt.Sprintf(format, values...)) }
