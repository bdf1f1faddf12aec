package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// applyReadableChain is applyChain, but replaces an unreadable checkpoint by an earlier one, and
// an unreadable segment by those that overlap it. It never ends at an earlier time than Chain does.
func (r *Replay) applyReadableChain(ctx context.Context, source *Archive) error {
	limit := min(r.Limit, r.Chain.End.Timestamp)
	for chain := r.Chain; ; {
		readErr := r.applyChain(ctx, source, chain)
		if !errors.Is(readErr, ErrUnreadable) {
			return readErr
		}
		var err error
		if chain, err = r.findOtherChain(ctx, source); err != nil {
			return errors.Join(readErr, err)
		} else if chain == nil {
			if isRebuilt, err := r.rebuildInheritedChunks(ctx, source); !isRebuilt {
				return errors.Join(readErr, err)
			}
			chain = r.Chain
		} else if chain.End.Timestamp < limit {
			return fmt.Errorf("%w; the last time before it to which the shard may be restorable is %s", readErr, FormatTime(chain.End.Timestamp))
		}
	}
}

// findOtherChain returns a chain from the current state, or without one from an earlier checkpoint of the same life, or nil.
func (r *Replay) findOtherChain(ctx context.Context, source *Archive) (*Chain, error) {
	shard, limit := r.Chain.Shard, min(r.Limit, r.Chain.End.Timestamp)
	if r.state != nil {
		position := Position{r.state.GetTimestamp(), r.metadata.Applied.Index}
		segments, err := source.listSegments(ctx, shard, position.String())
		return source.buildChain(shard, position, segments, limit), err
	}
	r.skipped = manifest{}
	checkpoints, err := source.listCheckpoints(ctx, shard)
	if err = errors.Join(err, r.deleteRanges(kv.Ranges{replicastore.MachineKeys})); err != nil {
		return nil, err
	}
	chain, err := source.selectChain(ctx, shard, checkpoints[:countThrough(checkpoints, r.Chain.Checkpoint.Timestamp)], limit, nil)
	if chain == nil || replicastore.GetLife(chain.Checkpoint.Index) != replicastore.GetLife(r.Chain.Checkpoint.Index) {
		return nil, err
	}
	return chain, nil
}

// rebuildInheritedChunks writes the records of the unreadable sealed chunks of a checkpoint that begins a shard's later life to the empty
// Store, by a replay of the previous life. Resume has downloaded none of them. It reports false if that replaces no further chunk.
func (r *Replay) rebuildInheritedChunks(ctx context.Context, source *Archive) (isRebuilt bool, err error) {
	shard, start := r.Chain.Shard, r.Chain.Checkpoint
	if !replicastore.IsLifeStart(start.Index) {
		return false, nil
	}
	loaded, manifestErr := source.loadManifest(ctx, shard, start)
	checkpoints, listErr := source.listCheckpoints(ctx, shard)
	if err := errors.Join(manifestErr, listErr); err != nil {
		return false, err
	}
	var ranges kv.Ranges
	for _, part := range loaded.chunks {
		if part.isSealed && source.checkChunk(shard, part.name, nil) != nil {
			isRebuilt = isRebuilt || !slices.Contains(r.rebuiltChunks, part.name)
			r.rebuiltChunks, ranges = append(r.rebuiltChunks, part.name), ranges.Add(part.keys)
		}
	}
	index := slices.Index(checkpoints, start)
	if !isRebuilt || index < 1 {
		return false, nil
	}
	// That replay falls back by itself if the last checkpoint of its life has the same chunks.
	segments, err := source.listSegments(ctx, shard, checkpoints[index-1].String())
	previous := source.buildChain(shard, checkpoints[index-1], segments, start.Timestamp)
	if err != nil || previous.End.Timestamp < start.Timestamp {
		return false, err
	}
	replay := Replay{Chain: previous, Limit: start.Timestamp, SealedRanges: ranges, Store: r.Store, Prefix: r.Prefix}
	if _, err = replay.Run(ctx, source); err == nil {
		err = r.deleteRanges(kv.Ranges{replicastore.MachineKeys}.Subtract(ranges...))
	}
	return err == nil, err
}
