package archive

import (
	"context"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// ResumedShard is the state with which a shard of a lost cell continues in the running world.
type ResumedShard struct {
	// Records is a checkpoint at Index, which begins the shard's next life.
	Records kv.Reader
	Index   uint64
	// State is that of Records, before the first entry.
	State *economy.State
}

// Resume replays chain up to the cut into store, which must be empty.
func (a *Archive) Resume(ctx context.Context, cut Cut, chain *Chain, store storage.Store) (*ResumedShard, error) {
	replay := Replay{Chain: chain, Limit: cut.Timestamp, Store: store, Prefix: replicastore.GetPrefix(chain.Shard, 1)}
	metadata, err := replay.Run(ctx, a)
	if err != nil {
		return nil, err
	}
	resumed := &ResumedShard{Records: &replicastore.Reader{Source: store, Prefix: replay.Prefix}, Index: replicastore.GetNextLifeIndex(metadata.Applied.Index), State: replay.state}
	mark, err := economy.MarkResumed(chain.Shard, resumed.Records, cut.Timestamp)
	if err != nil {
		return nil, err
	}
	return resumed, store.Write(replay.Prefix, mark, replicastore.Metadata{Applied: replicastore.Position{Term: 1, Index: resumed.Index}}.ToBatch())
}

// PutResumed stores the first checkpoint of a shard's next life. From then on nothing that the lost cell uploads is read.
func (a *Archive) PutResumed(ctx context.Context, resumed *ResumedShard) error {
	shard := resumed.State.GetShard()
	writer := checkpointWriter{archive: a, shard: shard, source: resumed.Records, pace: func(ctx context.Context, _ int) error { return ctx.Err() }}
	if err := writer.write(ctx); err != nil {
		return fmt.Errorf("store the checkpoint of shard %s: %w", resumed.State.GetLayout().FormatShard(shard), err)
	}
	return nil
}
