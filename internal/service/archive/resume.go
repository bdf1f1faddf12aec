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
	// State is the state before the first entry.
	State *economy.State
	// records is a checkpoint at index, which begins the shard's next life. It lacks the history in skipped.
	records kv.Reader
	index   uint64
	skipped manifest
}

// Resume replays chain up to the cut into store, which must be empty. It downloads no sealed history, so its time does not grow with the world's age.
func (a *Archive) Resume(ctx context.Context, cut Cut, chain *Chain, store storage.Store) (*ResumedShard, error) {
	replay := Replay{Chain: chain, Limit: cut.Timestamp, SealedRanges: kv.Ranges{}, KeepsNewHistory: true, Store: store, Prefix: replicastore.GetPrefix(chain.Shard, 1)}
	metadata, err := replay.Run(ctx, a)
	if err != nil {
		return nil, err
	}
	resumed := &ResumedShard{
		State: replay.state, records: &replicastore.Reader{Source: store, Prefix: replay.Prefix}, index: replicastore.GetNextLifeIndex(metadata.Applied.Index), skipped: replay.skipped,
	}
	mark, err := economy.MarkResumed(chain.Shard, resumed.records, cut.Timestamp)
	if err != nil {
		return nil, err
	}
	return resumed, store.Write(replay.Prefix, mark, replicastore.Metadata{Applied: replicastore.Position{Term: 1, Index: resumed.index}}.ToBatch())
}

// WriteReplica is a replication.ShardSource for the shard. The replica gets its sealed history from the archive while it serves.
func (s *ResumedShard) WriteReplica(write func(*kv.Batch) error) (index uint64, err error) {
	return s.index, replicastore.CopyLiveState(s.records, historyLayout, s.index, write)
}

// PutResumed stores the first checkpoint of a shard's next life. From then on nothing that the lost cell uploads is read.
func (a *Archive) PutResumed(ctx context.Context, resumed *ResumedShard) error {
	shard := resumed.State.GetShard()
	writer := checkpointWriter{archive: a, shard: shard, source: resumed.records, manifest: resumed.skipped, pace: func(ctx context.Context, _ int) error { return ctx.Err() }}
	if err := writer.write(ctx); err != nil {
		return fmt.Errorf("store the checkpoint of shard %s: %w", resumed.State.GetLayout().FormatShard(shard), err)
	}
	return nil
}
