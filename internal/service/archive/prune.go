package archive

import (
	"context"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// prune deletes what only a restore to before the retention needs. It keeps every time from the earliest of the
// shards' last checkpoints, so a cell that is down for longer than the retention still has a cut with the others.
func (a *Archive) prune(ctx context.Context, shards []topology.ShardID, now hlc.Timestamp) (err error) {
	horizon := now.Add(-time.Duration(a.settings.RetentionSeconds) * time.Second)
	checkpoints := make([][]Position, len(shards))
	for index, shard := range shards {
		if checkpoints[index], err = a.listCheckpoints(ctx, shard); err != nil || len(checkpoints[index]) == 0 {
			return err
		}
		horizon = min(horizon, checkpoints[index][len(checkpoints[index])-1].Timestamp)
	}
	for index, shard := range shards {
		if count := countThrough(checkpoints[index], horizon); count > 0 {
			if err := a.pruneShard(ctx, shard, checkpoints[index][count-1:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// pruneShard deletes the manifests first, so that an interruption leaves no checkpoint without its chunks or log.
// A checkpoint in progress names its chunks by its own position, which is later than the retained ones.
func (a *Archive) pruneShard(ctx context.Context, shard topology.ShardID, retained []Position) error {
	isShared := map[string]bool{}
	for _, position := range retained {
		loaded, err := a.loadManifest(ctx, shard, position)
		if err != nil {
			return err
		}
		for _, part := range loaded.chunks {
			isShared[part.name] = true
		}
	}
	for _, directory := range [...]string{checkpointDirectory, logDirectory, chunkDirectory} {
		var obsolete []string
		err := a.store.List(ctx, a.getShardPath(shard, directory), "", func(name string) bool {
			position, isValid := parsePosition(name)
			if isValid && position.Timestamp < retained[0].Timestamp && !isShared[name] {
				obsolete = append(obsolete, a.getShardPath(shard, directory, name))
			}
			return position.Timestamp < retained[0].Timestamp
		})
		if err == nil {
			err = a.store.Delete(ctx, obsolete)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
