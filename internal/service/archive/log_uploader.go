package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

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
	errHalted     = errors.New("the shard has halted, so the archive keeps only its earlier states")
)

// logUploader uploads the log of one shard, during one term of this node's leadership.
type logUploader struct {
	archive *Archive
	node    Node
	shard   topology.ShardID
	// shardName is for messages.
	shardName string
	losses    *lossLog
	// startedAt is the start of the term.
	startedAt         hlc.Timestamp
	isVerificationDue atomic.Bool

	mutex sync.Mutex
	// cursor is the end of the uploaded log, unless isResumed is false.
	cursor    Position
	isResumed bool
	hasFailed bool
	// restorableAt is the latest timestamp to which the shard is known to be restorable, or zero.
	// backlogAt estimates it without the archive, and verifiedAt is the last time at which the archive was read.
	restorableAt, backlogAt, verifiedAt hlc.Timestamp
	// retiredAt, if not zero, is the last timestamp that counts, because the archive has moved.
	retiredAt hlc.Timestamp
	// checkpoint is the last one that the archive is known to have, and checkpointAt its date.
	checkpoint   Position
	checkpointAt hlc.Timestamp
	// postponedUntil follows a checkpoint that could not be read back.
	postponedUntil hlc.Timestamp
	// gapEnd is set while no checkpoint precedes the uploaded log, which starts there.
	gapEnd *Position
	// repairIndex is set while a checkpoint at that index or later is due, because an earlier object is lost.
	repairIndex uint64
}

func (u *logUploader) getCursor() (cursor Position, isResumed bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.cursor, u.isResumed
}

// uploadAll uploads the applied entries.
func (u *logUploader) uploadAll(ctx context.Context) (err error) {
	for hasMore := true; hasMore && err == nil; {
		if cursor, isResumed := u.getCursor(); isResumed {
			hasMore, err = u.uploadSegment(ctx, cursor)
		} else if err = u.resume(ctx); err != nil {
			err = errors.Join(err, u.estimateArchivedTime(ctx)) // The term's first estimate may have failed.
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.hasFailed = u.hasFailed || err != nil
	return err
}

// resume continues the archive's last chain if this replica's log has its end, and otherwise begins another.
func (u *logUploader) resume(ctx context.Context) error {
	startedAt := u.node.GetCellTime()
	if _, err := u.updateRetirement(ctx); err != nil {
		return err
	}
	chain, err := u.archive.FindChain(ctx, u.shard, Latest)
	if err != nil {
		return err
	}
	stored, isHalted, err := u.readStoredPosition(ctx)
	if err != nil {
		return err
	}
	var isOwn bool
	if chain != nil {
		if isOwn, err = hasPosition(ctx, u.node, u.shard, chain.End); err != nil {
			return err
		}
	}
	start := stored
	if !isOwn {
		if start, err = u.findUploadStart(ctx, chain, stored); err != nil {
			return err
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.verifiedAt = startedAt; chain != nil {
		u.restorableAt = chain.End.Timestamp
		u.setCheckpoint(chain.Checkpoint)
	}
	switch {
	case chain != nil && replicastore.GetLife(chain.End.Index) > replicastore.GetLife(stored.Index):
		return errSuperseded
	case isHalted:
		return errHalted
	case chain == nil:
		u.startChain(start)
	case isOwn || stored == chain.End:
		u.gapEnd, u.isResumed = nil, true
		u.setCursor(chain.End)
	case stored.Timestamp > chain.End.Timestamp:
		u.startChain(start)
	default:
		return fmt.Errorf("%w: archived_index=%d, checkpoint_index=%d", errAhead, chain.End.Index, stored.Index)
	}
	// FindChain does not list the chunks.
	u.requestVerification()
	return nil
}

// findUploadStart returns the position after which to upload a log that does not continue chain, which may be nil.
// That is stored, the replica's checkpoint, unless the backlog before it may continue a predecessor's chain.
func (u *logUploader) findUploadStart(ctx context.Context, chain *Chain, stored Position) (Position, error) {
	if cursor, _ := u.getCursor(); cursor != (Position{}) {
		return stored, nil // The term has uploaded its backlog, up to a dropped entry.
	}
	if predecessors, err := u.archive.listPredecessors(ctx); len(predecessors) == 0 {
		return stored, err
	}
	start, err := u.readBacklogStart(ctx)
	// A log that began by the chain's end could be mistaken for the continuation of entries that the shard has lost.
	if start.Timestamp == 0 || start.Index >= stored.Index || chain != nil && start.Timestamp <= chain.End.Timestamp {
		return stored, err
	}
	return start, err
}

// readBacklogStart returns the position of the first entry with a timestamp that the replicas have kept for the upload, or zero.
func (u *logUploader) readBacklogStart(ctx context.Context) (Position, error) {
	entries, err := u.node.ReadBacklog(ctx, u.shard)
	for _, entry := range entries {
		if len(replicastore.GetCommandData(entry)) > 0 {
			return getEntryPosition(entry), nil
		}
	}
	return Position{}, err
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

func (u *logUploader) readStoredPosition(ctx context.Context) (position Position, isHalted bool, err error) {
	snapshot, err := u.node.OpenCheckpoint(ctx, u.shard)
	if err != nil {
		return Position{}, false, err
	}
	position, _, err = readPosition(u.shard, snapshot)
	isHalted, haltErr := economy.ReadIsHalted(u.shard, snapshot)
	return position, isHalted, errors.Join(err, haltErr, snapshot.Close())
}

// startChain, setCursor and setCheckpoint need the mutex.

func (u *logUploader) startChain(start Position) {
	u.gapEnd, u.isResumed = &start, true
	u.setCursor(start)
}

func (u *logUploader) setCursor(cursor Position) {
	if u.retiredAt == 0 {
		// The next leader compares the last uploaded entry with its own.
		u.node.SetUploadedIndex(u.shard, cursor.Index-1)
	}
	if u.cursor = cursor; u.gapEnd == nil {
		u.restorableAt = cursor.Timestamp
	}
}

func (u *logUploader) setCheckpoint(checkpoint Position) {
	u.checkpoint, u.checkpointAt = checkpoint, checkpoint.Timestamp
}

func (u *logUploader) uploadSegment(ctx context.Context, cursor Position) (hasMore bool, err error) {
	log, err := u.node.ReadAppliedLog(ctx, u.shard, cursor.Index, u.archive.objectSizeBytes)
	last := cursor
	if err == nil {
		last, err = u.archive.putSegment(ctx, u.shard, cursor, log.Applied.Configuration, log.Entries)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if errors.Is(err, replication.ErrEntriesDropped) {
		u.isResumed = false
	}
	if err != nil || last == cursor || !u.isResumed {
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

// needsCheckpoint reports whether a checkpoint at storedIndex is due.
func (u *logUploader) needsCheckpoint(now hlc.Timestamp, storedIndex uint64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.isResumed && now >= u.postponedUntil && (u.gapEnd != nil || u.repairIndex != 0 && storedIndex >= u.repairIndex ||
		u.cursor.Timestamp != 0 && now.Sub(u.checkpointAt) >= u.archive.settings.getCheckpointInterval())
}

// recordCheckpoint dates the checkpoint by its upload, because a stored one can be older than the interval.
func (u *logUploader) recordCheckpoint(position Position, now hlc.Timestamp) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.checkpoint, u.checkpointAt = position, now; u.gapEnd != nil && position.Index >= u.gapEnd.Index {
		u.gapEnd = nil
	}
	if position.Index >= u.repairIndex {
		u.repairIndex = 0
	}
	u.requestVerification()
}

func (u *logUploader) postponeCheckpoint(until hlc.Timestamp) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.postponedUntil = until
}
