package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

// The archive depends on a predecessor until pruning deletes its record. Each leader's checkpoints end that for its shard.
// For a shard that cannot upload one, the operator's commands copy the objects, because no node contacts a predecessor.

const (
	// copiedInfix joins a record's name and a shard to the name of the marker for predecessor.copiedShards.
	copiedInfix = "-copied-"
	// stallTimeout is the time without an upload after which a shard counts as down.
	stallTimeout = 5 * time.Second
)

// CopyDependencies copies from the predecessors of the archive whose settings are at settingsPath what no leader
// will upload: the history that a restored cell has yet to fetch, and the last cut with a cell that is down. It may be repeated.
func CopyDependencies(ctx context.Context, settingsPath string, reportProgress func(message string)) error {
	current, err := OpenFile(settingsPath)
	if err != nil {
		return err
	}
	if current.predecessors, err = current.openPredecessors(ctx, map[string]bool{}, predecessorTimeout); err != nil || len(current.predecessors) == 0 {
		return err
	}
	world, err := current.LoadWorld(ctx)
	if err != nil {
		return err
	}
	var unreadableErr error
	union := current.joinPredecessors(func(message string) { unreadableErr = errors.New(message) })
	if err := union.copyLifeStarts(ctx, world.Regions, reportProgress); err != nil || unreadableErr != nil {
		return errors.Join(err, unreadableErr)
	}
	stalled, err := union.listStalledShards(ctx, world.Regions.ListShards())
	if err != nil || len(stalled) == 0 {
		return err
	}
	reportProgress(fmt.Sprintf("%d shards upload nothing; copying what their restore needs from the previous location", len(stalled)))
	return union.copyLastCut(ctx, world.Regions, stalled)
}

// copyLifeStarts copies each shard's last checkpoint if a restore has stored it: the replicas fetch their history from that.
func (a *Archive) copyLifeStarts(ctx context.Context, layout topology.Layout, reportProgress func(message string)) error {
	for _, shard := range layout.ListShards() {
		positions, err := a.listCheckpoints(ctx, shard)
		if count := len(positions); count > 0 && replicastore.GetLife(positions[count-1].Index) > 0 && replicastore.IsLifeStart(positions[count-1].Index) {
			reportProgress(fmt.Sprintf("copying the history of the restored shard %s from the previous location", layout.FormatShard(shard)))
			err = a.copyFromPredecessors(ctx, shard, positions[count-1])
		}
		if err != nil {
			return err
		}
	}
	return nil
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

// copyLastCut copies the chains of the world's last cut and all later objects, and then marks the records with the stalled shards.
func (a *Archive) copyLastCut(ctx context.Context, layout topology.Layout, stalled []topology.ShardID) error {
	cut, err := a.FindWorldCut(ctx, layout, Latest)
	if err != nil {
		return err
	}
	for _, chain := range cut.Chains {
		if err := a.copyChain(ctx, chain); err != nil {
			return err
		}
	}
	records, err := a.withRetries(retryTimeout, objectstore.IsTransient).listPredecessors(ctx)
	for _, previous := range records {
		for _, shard := range stalled {
			err = errors.Join(err, a.putObject(ctx, previous.recordName+copiedInfix+shard.String(), nil))
		}
	}
	return err
}

// copyChain copies a shard's objects from chain's checkpoint on. The last manifest comes first, so that pruning sees which chunks are shared.
func (a *Archive) copyChain(ctx context.Context, chain *Chain) error {
	segments, segmentErr := a.store.List(ctx, a.getShardPath(chain.Shard, logDirectory), chain.Checkpoint.String())
	positions, checkpointErr := a.listCheckpoints(ctx, chain.Shard)
	if err := errors.Join(segmentErr, checkpointErr); err != nil {
		return err
	}
	if err := a.copyMissingObjects(ctx, a.getShardPath(chain.Shard, logDirectory), segments); err != nil {
		return err
	}
	for _, position := range slices.Backward(positions[countThrough(positions, chain.Checkpoint.Timestamp-1):]) {
		if err := a.copyFromPredecessors(ctx, chain.Shard, position); err != nil && !IsObjectLost(err) {
			return err
		}
	}
	return nil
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
	if err := a.copyMissingObjects(ctx, a.getShardPath(shard, chunkDirectory), names); err != nil {
		return err
	}
	return a.copyMissingObjects(ctx, a.getShardPath(shard, checkpointDirectory), []string{position.String()})
}

// copyMissingObjects copies those of the names in directory that only a predecessor has.
func (a *Archive) copyMissingObjects(ctx context.Context, directory string, names []string) error {
	stored, err := a.withRetries(retryTimeout, objectstore.IsTransient).store.List(ctx, directory, "")
	if err != nil {
		return err
	}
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
				return nil // The live state must not depend on a lost chunk of history.
			} else if err != nil {
				return err
			}
			return a.store.Put(ctx, objectPath, a.encryptObject(objectPath, compressed))
		})
	}
	return copies.Wait()
}

// deletePredecessors deletes the record of each predecessor that no restore to retentionStart or later needs, nor one
// to the last checkpoint of a shard that has not been copied. checkpoints has at least one for each of shards.
func (a *Archive) deletePredecessors(ctx context.Context, shards []topology.ShardID, checkpoints [][]Position, retentionStart hlc.Timestamp) error {
	listed, err := a.listPredecessors(ctx)
	var obsolete []string
	for _, previous := range listed {
		var uncopied [][]Position
		horizon := retentionStart
		for index, positions := range checkpoints {
			if !slices.Contains(previous.copiedShards, shards[index].String()) {
				uncopied, horizon = append(uncopied, positions), min(horizon, positions[len(positions)-1].Timestamp)
			}
		}
		if horizon > previous.replacedAt && !slices.ContainsFunc(uncopied, func(positions []Position) bool {
			return countThrough(positions, horizon) <= countThrough(positions, previous.replacedAt)
		}) {
			obsolete = append(obsolete, previous.recordName)
			for _, shard := range previous.copiedShards {
				obsolete = append(obsolete, previous.recordName+copiedInfix+shard)
			}
		}
	}
	return errors.Join(err, a.store.Delete(ctx, obsolete))
}

// ListPreviousLocations returns the locations of the predecessors that OpenForRestore has found.
func (a *Archive) ListPreviousLocations() (locations []string) {
	for _, previous := range a.predecessors {
		if previous.location != "" {
			locations = append(locations, previous.location)
		}
	}
	return locations
}

// updatePreviousLocations sets previousLocations from the records of the direct predecessors.
func (u *Uploader) updatePreviousLocations(ctx context.Context) error {
	listed, err := u.archive.listPredecessors(ctx)
	if err != nil {
		return err
	}
	var locations []string
	for _, previous := range listed {
		settings, err := u.archive.loadPredecessorSettings(ctx, previous)
		if err != nil {
			return err
		} else if !settings.hasLocationOf(u.archive.settings) {
			locations = append(locations, settings.Location)
		}
	}
	u.previousLocations.Store(&locations)
	return nil
}
