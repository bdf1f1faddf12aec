package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

// For a shard that cannot upload a checkpoint, the operator's commands copy the objects, because no node contacts a predecessor.

// stallTimeout is the time without an upload after which a shard counts as down.
const stallTimeout = 5 * time.Second

// CopyDependencies copies from the predecessors of the archive whose settings are at settingsPath what no leader
// will upload: the history that a restored cell has yet to fetch, and the last cut with a cell that is down. It may be repeated.
func CopyDependencies(ctx context.Context, settingsPath string, reportProgress func(message string)) error {
	current, err := OpenFile(settingsPath)
	if err != nil {
		return err
	}
	if current.predecessors, err = current.openPredecessors(ctx, predecessorTimeout); err != nil || len(current.predecessors) == 0 {
		return err
	}
	world, err := current.LoadWorld(ctx)
	if err != nil {
		return err
	}
	var unreadableErr error
	for _, previous := range current.predecessors {
		if !previous.isObsolete {
			unreadableErr = errors.Join(unreadableErr, previous.err)
		}
	}
	union := current.joinPredecessors(func(string) {})
	copyErr := union.copyLifeStarts(ctx, world.Regions, reportProgress)
	if unreadableErr != nil || copyErr != nil && !IsObjectLost(copyErr) {
		return errors.Join(copyErr, unreadableErr)
	}
	stalled, err := union.listStalledShards(ctx, world.Regions.ListShards())
	if err != nil || union.hasCopies(stalled) {
		return errors.Join(copyErr, err)
	}
	reportProgress(fmt.Sprintf("%d shards upload nothing; copying what their restore needs from the previous location", len(stalled)))
	return errors.Join(copyErr, union.copyLastCut(ctx, world.Regions, stalled))
}

// copyLifeStarts copies each shard's last checkpoint if a restore has stored it: the replicas fetch their history from that.
func (a *Archive) copyLifeStarts(ctx context.Context, layout topology.Layout, reportProgress func(message string)) (lostErr error) {
	for _, shard := range layout.ListShards() {
		positions, err := a.listCheckpoints(ctx, shard)
		if count := len(positions); count > 0 && replicastore.GetLife(positions[count-1].Index) > 0 && replicastore.IsLifeStart(positions[count-1].Index) {
			reportProgress(fmt.Sprintf("copying the history of the restored shard %s from the previous location", layout.FormatShard(shard)))
			err = a.copyFromPredecessors(ctx, shard, positions[count-1])
		}
		if IsObjectLost(err) {
			lostErr = err
		} else if err != nil {
			return err
		}
	}
	return lostErr
}

// listStalledShards returns the shards whose log ends over stallTimeout before another's. It waits long enough to find one that has just been lost.
func (a *Archive) listStalledShards(ctx context.Context, shards []topology.ShardID) (stalled []topology.ShardID, err error) {
	ends, err := a.FindStoredEnds(ctx, shards)
	if err != nil {
		return nil, err
	}
	// A standby may yet upload a lost shard's last entries.
	liveEnd := slices.Max(ends).Add(2 * uploadInterval)
	for range stallTimeout/uploadInterval + 3 {
		if err := waitForDelay(ctx, uploadInterval); err != nil {
			return nil, err
		}
		if ends, err = a.FindStoredEnds(ctx, shards); err != nil || slices.Min(ends) > liveEnd {
			return nil, err
		}
	}
	for index, shard := range shards {
		if ends[index] != 0 && slices.Max(ends).Sub(ends[index]) > stallTimeout {
			stalled = append(stalled, shard)
		}
	}
	return stalled, nil
}

// hasCopies reports whether each predecessor is obsolete, or has a current copy of all of shards.
func (a *Archive) hasCopies(shards []topology.ShardID) bool {
	return !slices.ContainsFunc(a.predecessors, func(previous predecessor) bool {
		return !previous.isObsolete && slices.ContainsFunc(shards, func(shard topology.ShardID) bool { return !previous.Copies.hasShard(shard) })
	})
}

// copyLastCut copies the chains of the world's last cut and all later objects. If none is lost, it records the copies of stalled.
func (a *Archive) copyLastCut(ctx context.Context, layout topology.Layout, stalled []topology.ShardID) error {
	cut, err := a.FindWorldCut(ctx, layout, Latest)
	if err != nil {
		return err
	}
	// The first renewal covers an interruption, and the second what a leader uploads to a predecessor during the copy.
	if err := a.renewPredecessors(ctx, layout.ListShards(), nil); err != nil {
		return err
	}
	var copies shardCopies
	for _, chain := range cut.Chains {
		if err = errors.Join(err, a.copyChain(ctx, chain)); slices.Contains(stalled, chain.Shard) {
			copies = append(copies, shardCopy{chain.Shard, chain.StoredThrough})
		}
	}
	if err != nil {
		copies = nil
	}
	return errors.Join(err, a.renewPredecessors(ctx, layout.ListShards(), copies))
}

// renewPredecessors gives every predecessor a direct record, so that none depends on another's location, as replaced after every stored object.
// The obsolete ones keep their own copies. The others, which must be readable, get copies.
// Pruning then takes no copied checkpoint for a leader's, and the scrub reports no gap that begins at the end of a copy.
func (a *Archive) renewPredecessors(ctx context.Context, shards []topology.ShardID, copies shardCopies) error {
	ends, err := a.FindStoredEnds(ctx, shards)
	if err != nil {
		return err
	}
	copies = slices.DeleteFunc(copies, func(copied shardCopy) bool { return ends[slices.Index(shards, copied.Shard)] > copied.StoredThrough })
	lastTime := slices.Max(ends)
	for _, previous := range a.predecessors {
		lastTime = max(lastTime, previous.replacedAt)
	}
	for index, previous := range a.predecessors {
		// Each record needs its own name, which no earlier renewal has used.
		replacedAt := lastTime + hlc.Timestamp(len(a.predecessors)-index)
		record := previous.predecessorRecord
		if record.WasObsolete = previous.isObsolete; !previous.isObsolete {
			record.Copies = copies
		}
		if record.Location == "" || record.HasLocationOf(a.settings) {
			continue
		} else if err := a.putRecord(ctx, record, replacedAt); err != nil {
			return err
		} else if err := a.store.Delete(ctx, []string{previous.recordName}); err != nil {
			return err
		}
		a.predecessors[index].recordName, a.predecessors[index].replacedAt = a.getRecordName(replacedAt), replacedAt
	}
	return nil
}

// copyChain copies a shard's objects from chain's checkpoint on. The last manifest comes first, so that pruning sees which chunks are shared.
func (a *Archive) copyChain(ctx context.Context, chain *Chain) error {
	segments, segmentErr := a.store.List(ctx, a.getShardPath(chain.Shard, logDirectory), chain.Checkpoint.String())
	positions, checkpointErr := a.listCheckpoints(ctx, chain.Shard)
	if err := errors.Join(segmentErr, checkpointErr); err != nil {
		return err
	}
	err := a.copyMissingObjects(ctx, a.getShardPath(chain.Shard, logDirectory), segments)
	for _, position := range slices.Backward(positions[countThrough(positions, chain.Checkpoint.Timestamp-1):]) {
		if err != nil && !IsObjectLost(err) {
			break
		}
		err = cmp.Or(a.copyFromPredecessors(ctx, chain.Shard, position), err)
	}
	return err
}

// copyFromPredecessors gives the current location the objects of a checkpoint that it lacks, because the nodes read no other.
func (a *Archive) copyFromPredecessors(ctx context.Context, shard topology.ShardID, position Position) error {
	if len(a.predecessors) == 0 {
		return nil
	}
	loaded, err := a.loadManifest(ctx, shard, position)
	if err != nil {
		return err
	}
	var names []string
	for _, part := range loaded.chunks {
		names = append(names, part.name)
	}
	// The live state must not depend on a lost chunk of history.
	if err = a.copyMissingObjects(ctx, a.getShardPath(shard, chunkDirectory), names); err != nil && !IsObjectLost(err) {
		return err
	}
	if duplicateErr := a.copyDuplicates(ctx, shard, loaded); duplicateErr != nil && !IsObjectLost(duplicateErr) {
		return duplicateErr
	}
	return cmp.Or(a.copyMissingObjects(ctx, a.getShardPath(shard, checkpointDirectory), []string{position.String()}), err)
}

// copyDuplicates copies those of the duplicates of a checkpoint's chunks that a predecessor has.
func (a *Archive) copyDuplicates(ctx context.Context, shard topology.ShardID, loaded *manifest) error {
	directory := a.getShardPath(shard, duplicateDirectory)
	stored, err := a.store.List(ctx, directory, "")
	if err != nil {
		return err
	}
	return a.copyMissingObjects(ctx, directory, slices.DeleteFunc(loaded.listAppendOnlyChunks(), func(name string) bool {
		_, isStored := slices.BinarySearch(stored, name)
		return !isStored
	}))
}

// copyMissingObjects copies those of the names in directory that only a predecessor has. If one is lost, it copies the others and returns that error.
func (a *Archive) copyMissingObjects(ctx context.Context, directory string, names []string) error {
	stored, err := a.withRetries(retryTimeout, objectstore.IsTransient).store.List(ctx, directory, "")
	if err != nil {
		return err
	}
	var lostErr atomic.Pointer[error]
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(maxPrefetchCount)
	for _, name := range names {
		if _, isStored := slices.BinarySearch(stored, name); isStored {
			continue
		}
		copies.Go(func() error {
			objectPath := path.Join(directory, name)
			compressed, err := a.getCompressedObject(ctx, objectPath)
			if IsObjectLost(err) {
				lostErr.Store(new(fmt.Errorf("cannot copy object=%q: %w", objectPath, err)))
				return nil
			} else if err != nil {
				return err
			}
			return a.putCompressedObject(ctx, objectPath, compressed)
		})
	}
	if err := copies.Wait(); err != nil || lostErr.Load() == nil {
		return err
	}
	return *lostErr.Load()
}
