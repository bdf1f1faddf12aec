package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// prune deletes what only a restore to before the retention needs. It keeps every time from the earliest of the
// shards' last checkpoints, so a cell that is down for longer than the retention still has a cut with the others.
func (a *Archive) prune(ctx context.Context, shards []topology.ShardID, now hlc.Timestamp) (err error) {
	if err := a.checkMarker(ctx, a.settings.getRetentionMarker(), errRetentionRetired); err != nil {
		return err
	}
	checkpoints, err := a.listAllCheckpoints(ctx, shards)
	if len(checkpoints) == 0 {
		return err
	}
	horizon := a.getHorizon(checkpoints, now)
	for index, shard := range shards {
		// One shard's failure must not keep the others' objects.
		err = errors.Join(err, a.pruneShard(ctx, shard, checkpoints[index], horizon))
	}
	return errors.Join(err, a.deletePredecessors(ctx, checkpoints, horizon))
}

// listAllCheckpoints returns the checkpoints of each of shards, or nil if one has none.
func (a *Archive) listAllCheckpoints(ctx context.Context, shards []topology.ShardID) ([][]Position, error) {
	checkpoints := make([][]Position, len(shards))
	lists := errorGroup{new(errgroup.Group)}
	lists.SetLimit(maxListCount)
	for index, shard := range shards {
		lists.Go(func() (err error) {
			checkpoints[index], err = a.listCheckpoints(ctx, shard)
			return err
		})
	}
	if err := lists.Wait(); err != nil || slices.ContainsFunc(checkpoints, func(positions []Position) bool { return len(positions) == 0 }) {
		return nil, err
	}
	return checkpoints, nil
}

// getHorizon returns the earliest time that must be restorable at now, for a result of listAllCheckpoints.
func (a *Archive) getHorizon(checkpoints [][]Position, now hlc.Timestamp) hlc.Timestamp {
	horizon := now.Add(-time.Duration(a.settings.RetentionSeconds) * time.Second)
	for _, positions := range checkpoints {
		horizon = min(horizon, positions[len(positions)-1].Timestamp)
	}
	return horizon
}

// pruneShard deletes the manifests first, so that an interruption leaves no checkpoint without its chunks or log.
// A checkpoint in progress names its chunks by its own position, which is later than the retained ones.
// The first retained checkpoint is the last one at or before horizon whose manifest and chunks are readable.
func (a *Archive) pruneShard(ctx context.Context, shard topology.ShardID, checkpoints []Position, horizon hlc.Timestamp) error {
	isShared := map[string]bool{}
	for _, position := range slices.Backward(checkpoints) {
		loaded, err := a.loadManifest(ctx, shard, position)
		if IsObjectLost(err) {
			continue
		} else if err != nil {
			return err
		}
		for _, part := range loaded.chunks {
			isShared[part.name] = true
		}
		if position.Timestamp > horizon {
			continue
		} else if err := a.verifyChunksAfter(ctx, shard, loaded.chunks, checkpoints[0].Timestamp); err == nil {
			return a.deleteBefore(ctx, shard, position.Timestamp, isShared)
		} else if !errors.Is(err, ErrUnreadable) {
			return err
		}
	}
	return nil
}

// verifyChunksAfter downloads the chunks that were written after oldest. Every checkpoint since oldest shares the others, so none could replace them.
func (a *Archive) verifyChunksAfter(ctx context.Context, shard topology.ShardID, chunks []chunk, oldest hlc.Timestamp) error {
	pace := newCheckpointPacer()
	for _, part := range chunks {
		if position, _ := parsePosition(part.name); position.Timestamp <= oldest {
			continue
		}
		compressed, err := a.downloadObject(ctx, a.getShardPath(shard, chunkDirectory, part.name))
		if err = cmp.Or(err, pace(ctx, len(compressed))); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) deleteBefore(ctx context.Context, shard topology.ShardID, limit hlc.Timestamp, isShared map[string]bool) error {
	for _, directory := range [...]string{checkpointDirectory, logDirectory, chunkDirectory, duplicateDirectory} {
		names, err := a.store.List(ctx, a.getShardPath(shard, directory), "")
		if err != nil {
			return err
		}
		var obsolete []string
		for _, name := range names {
			if position, isValid := parsePosition(name); isValid && position.Timestamp < limit && !isShared[name] {
				obsolete = append(obsolete, a.getShardPath(shard, directory, name))
			}
		}
		if err := a.store.Delete(ctx, obsolete); err != nil {
			return err
		}
	}
	return nil
}
