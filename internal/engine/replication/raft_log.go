package replication

import (
	"fmt"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// recoveryLogBytes replaces Tuning.RetainedLogBytes for a follower that is
// recovering from a snapshot. If the log after that snapshot were dropped
// before the follower has read it, it would need one snapshot after another.
const recoveryLogBytes = 1 << 30

// raftLog is the raft.Storage of one group: its recent entries, in memory.
type raftLog struct {
	*raft.MemoryStorage
	group *group
	// last follows Raft as of the last Ready, but includes the leader's own proposals at once.
	last position
	// lastChangeIndex is at least the index of the last membership change in the log.
	lastChangeIndex uint64
	// replicatedIndex is an index that every replica has, according to a leader.
	replicatedIndex uint64
	// uploadedIndex limits a leader's replicatedIndex while the Host is uploading.
	uploadedIndex uint64
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &l.group.durableState
	hardState := &raftpb.HardState{Term: new(state.term), Vote: new(uint64(state.vote)), Commit: new(state.commit)}
	return hardState, l.group.data.Configuration.ToRaft(), nil
}

// Snapshot implements raft.Storage. It only makes Raft emit MsgSnap; the
// catchUp that this starts picks the checkpoint to send.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) { return l.group.data.checkpoint.ToRaft(), nil }

// reset empties the log, so that it continues after start.
func (l *raftLog) reset(start position) {
	l.MemoryStorage, l.last, l.lastChangeIndex = raft.NewMemoryStorage(), start, 0
	mustSucceed(l.ApplySnapshot(replicastore.Metadata{Applied: start}.ToRaft()))
}

func (l *raftLog) appendEntries(entries []*raftpb.Entry) {
	mustSucceed(l.Append(entries))
	for _, entry := range entries {
		l.last = replicastore.GetPosition(entry)
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			l.lastChangeIndex = entry.GetIndex()
		}
	}
	l.lastChangeIndex = min(l.lastChangeIndex, l.last.Index)
}

func (l *raftLog) getFirstIndex() uint64 {
	index, err := l.FirstIndex()
	mustSucceed(err)
	return index
}

// getTerm returns the term of the entry at index, or zero if it is not held.
func (l *raftLog) getTerm(index uint64) uint64 {
	term, err := l.Term(index)
	if err != nil {
		return 0
	}
	return term
}

// truncate drops the entries that are checkpointed and that every replica has, and those that
// a replica still lacks once a checkpoint has archived them. If the archive has had no space
// for them, the retention limit decides. So it does during an upload, because standbys get their entries only from memory.
func (l *raftLog) truncate() {
	g := l.group
	firstIndex := l.getFirstIndex()
	if g.data.durableIndex < firstIndex {
		return
	}
	droppedIndex := l.findDroppableIndex(max(l.replicatedIndex, firstIndex-1), g.host.config.Tuning.RetainedLogBytes)
	if archive := g.data.archive; archive.SizeBytes > 0 && !g.host.config.IsUploading {
		droppedIndex = min(g.data.durableIndex, max(l.replicatedIndex, archive.LastIndex))
	} else {
		droppedIndex = min(droppedIndex, max(l.replicatedIndex, archive.LastIndex))
	}
	if g.leadership != nil {
		for _, follower := range g.leadership.followers {
			if follower.catchUp.snapshotIndex != 0 {
				droppedIndex = min(droppedIndex, l.findDroppableIndex(max(follower.catchUp.snapshotIndex, follower.match, firstIndex-1), recoveryLogBytes))
			}
		}
	}
	if droppedIndex >= firstIndex {
		mustSucceed(l.Compact(droppedIndex))
	}
}

// findDroppableIndex returns the last checkpointed entry that can go if those after
// index are kept, up to about limitBytes. It reads only the entries after index,
// because Raft computes the size of each, which takes milliseconds for a whole log.
func (l *raftLog) findDroppableIndex(index uint64, limitBytes int) uint64 {
	g := l.group
	if index >= g.data.durableIndex {
		return g.data.durableIndex
	}
	entries, err := l.Entries(index+1, g.data.durableIndex+1, math.MaxUint64)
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
