package archive

import (
	"context"
	"errors"
	"fmt"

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
			return readErr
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
