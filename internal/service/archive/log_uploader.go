package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

var (
	errAhead      = errors.New("the archive is ahead of this replica's checkpoint, and not part of its log")
	errSuperseded = errors.New("the shard has been restored on other nodes; stop this one")
)

// logUploader uploads the log of one shard, during one term of this node's leadership.
type logUploader struct {
	archive *Archive
	node    Node
	shard   topology.ShardID
	// cursor is the end of the uploaded log, unless isResumed is false.
	cursor    Position
	isResumed bool

	mutex sync.Mutex
	// restorableAt is the latest timestamp to which the shard is known to be restorable, or else the start of the term.
	// uploadedAt is that of cursor, and checkpointAt that of the last checkpoint.
	restorableAt, uploadedAt, checkpointAt hlc.Timestamp
	// gapEnd is set while no checkpoint precedes the uploaded log, which starts there.
	gapEnd *Position
}

// uploadAll uploads the applied entries.
func (u *logUploader) uploadAll(ctx context.Context) (err error) {
	if !u.isResumed {
		err = u.resume(ctx)
	}
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = u.uploadSegment(ctx)
	}
	return err
}

// resume continues the archive's last chain if this replica's log has its end, and otherwise begins another.
func (u *logUploader) resume(ctx context.Context) error {
	chain, err := u.archive.FindChain(ctx, u.shard, Latest)
	if err != nil {
		return err
	}
	stored, err := u.readStoredPosition(ctx)
	if err != nil {
		return err
	}
	if chain == nil {
		u.startChain(stored)
		return nil
	}
	isOwn, err := hasPosition(ctx, u.node, u.shard, chain.End)
	if err != nil {
		return err
	}
	u.mutex.Lock()
	if u.checkpointAt = chain.Checkpoint.Timestamp; chain.End.Timestamp != 0 {
		u.restorableAt = chain.End.Timestamp
	}
	u.mutex.Unlock()
	switch {
	case replicastore.GetLife(chain.End.Index) > replicastore.GetLife(stored.Index):
		return errSuperseded
	case isOwn || stored == chain.End:
		u.setCursor(chain.End)
	case stored.Timestamp > chain.End.Timestamp:
		// A chain that began earlier could be mistaken for the continuation of entries that the shard has lost.
		u.startChain(stored)
	default:
		return fmt.Errorf("%w: archived_index=%d, checkpoint_index=%d", errAhead, chain.End.Index, stored.Index)
	}
	return nil
}

// hasPosition reports whether node's replica has applied and still has the entry at position, or for the start of a life the next one.
func hasPosition(ctx context.Context, node Node, shard topology.ShardID, position Position) (bool, error) {
	previousIndex := position.Index - 1
	if replicastore.IsLifeStart(position.Index) {
		previousIndex++
	}
	log, err := node.ReadAppliedLog(ctx, shard, previousIndex, 1)
	if errors.Is(err, replication.ErrEntriesDropped) {
		return false, nil
	}
	return len(log.Entries) > 0 && (previousIndex == position.Index || getEntryPosition(log.Entries[0]) == position), err
}

func (u *logUploader) readStoredPosition(ctx context.Context) (Position, error) {
	snapshot, err := u.node.OpenCheckpoint(ctx, u.shard)
	if err != nil {
		return Position{}, err
	}
	position, _, err := readPosition(u.shard, snapshot)
	return position, errors.Join(err, snapshot.Close())
}

func (u *logUploader) startChain(start Position) {
	u.mutex.Lock()
	u.gapEnd = &start
	u.mutex.Unlock()
	u.setCursor(start)
}

func (u *logUploader) setCursor(cursor Position) {
	u.cursor, u.isResumed = cursor, true
	// The next leader compares the last uploaded entry with its own.
	u.node.SetUploadedIndex(u.shard, cursor.Index-1)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.uploadedAt = cursor.Timestamp; u.gapEnd == nil && u.uploadedAt != 0 {
		u.restorableAt = u.uploadedAt
	}
}

func (u *logUploader) uploadSegment(ctx context.Context) (hasMore bool, err error) {
	log, err := u.node.ReadAppliedLog(ctx, u.shard, u.cursor.Index, u.archive.objectSizeBytes)
	if err != nil {
		u.isResumed = !errors.Is(err, replication.ErrEntriesDropped)
		return false, err
	}
	last, err := u.archive.putSegment(ctx, u.shard, u.cursor, log.Applied.Configuration, log.Entries)
	if err != nil || last == u.cursor {
		return false, err
	}
	u.setCursor(last)
	return log.Entries[len(log.Entries)-1].GetIndex() < log.Applied.Applied.Index, nil
}

func getEntryPosition(entry *raftpb.Entry) Position {
	return Position{economy.GetEntryTimestamp(replicastore.GetCommandData(entry)), entry.GetIndex()}
}

// putSegment stores the entries after previous up to the last with a timestamp, by which resume recognizes it, and returns its position.
func (a *Archive) putSegment(ctx context.Context, shard topology.ShardID, previous Position, configuration replicastore.Configuration, entries []*raftpb.Entry) (Position, error) {
	for len(entries) > 0 && getEntryPosition(entries[len(entries)-1]).Timestamp == 0 {
		entries = entries[:len(entries)-1]
	}
	if len(entries) == 0 {
		return previous, nil
	}
	stored := segment{previous: previous, last: getEntryPosition(entries[len(entries)-1])}
	return stored.last, a.putObject(ctx, a.getShardPath(shard, logDirectory, stored.formatName()), encodeSegment(configuration, entries))
}

func (u *logUploader) needsCheckpoint(now hlc.Timestamp) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.gapEnd != nil || u.uploadedAt != 0 && now.Sub(u.checkpointAt) >= u.archive.settings.getCheckpointInterval()
}

// recordCheckpoint dates the checkpoint by its upload, because a stored one can be older than the interval.
func (u *logUploader) recordCheckpoint(position Position, now hlc.Timestamp) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.checkpointAt = now; u.gapEnd != nil && position.Index >= u.gapEnd.Index {
		u.gapEnd = nil
	}
}

func (u *logUploader) getRestorableTime() hlc.Timestamp {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.restorableAt
}

func (u *logUploader) lacksCheckpoint() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.gapEnd != nil || u.uploadedAt == 0
}
