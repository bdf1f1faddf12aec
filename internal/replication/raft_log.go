package replication

import (
	"fmt"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// snapshotRetentionFactor multiplies Tuning.RetainedLogBytes while a snapshot
// is being sent, so that its receiver can continue from the log.
const snapshotRetentionFactor = 8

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
func (g *group) truncateLog() {
	firstIndex, err := g.log.FirstIndex()
	mustSucceed(err)
	index := g.data.durableIndex
	if index < firstIndex {
		return
	}
	remainingBytes := g.host.config.Tuning.RetainedLogBytes
	if g.isSendingSnapshot() {
		remainingBytes *= snapshotRetentionFactor
	}
	entries, err := g.log.Entries(firstIndex, index+1, math.MaxUint64)
	mustSucceed(err)
	for ; index >= firstIndex && index > g.replicatedIndex && remainingBytes > 0; index-- {
		remainingBytes -= len(entries[index-firstIndex].GetData()) + entryOverheadBytes
	}
	if index >= firstIndex {
		mustSucceed(g.log.Compact(index))
	}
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
