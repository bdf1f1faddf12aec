package archive

import (
	"context"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// HasStarted reports whether the archive proves that shard has applied an entry, even if it cannot restore that.
func (a *Archive) HasStarted(ctx context.Context, shard topology.ShardID) (bool, error) {
	return a.hasObjectBy(ctx, shard, Latest)
}

// ResumeFromGenesis is Resume for a shard without HasStarted. Its life follows that of each archived genesis, so nothing that its earlier nodes upload is read.
func (a *Archive) ResumeFromGenesis(ctx context.Context, shard topology.ShardID, genesis *kv.Batch, store storage.Store) (*ResumedShard, error) {
	checkpoints, err := a.listCheckpoints(ctx, shard)
	if err != nil {
		return nil, err
	}
	var lastIndex uint64
	for _, checkpoint := range checkpoints {
		lastIndex = max(lastIndex, checkpoint.Index)
	}
	resumed := &ResumedShard{records: &replicastore.Reader{Source: store, Prefix: replicastore.GetPrefix(shard, 1)}, store: store, index: replicastore.GetNextLifeIndex(lastIndex)}
	if err := store.Write(resumed.records.Prefix, genesis); err != nil {
		return nil, err
	}
	resumed.State, err = economy.Load(shard, resumed.records)
	return resumed, err
}
