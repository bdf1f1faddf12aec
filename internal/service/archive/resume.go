package archive

import (
	"context"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/hlc"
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
	records *replicastore.Reader
	store   storage.Store
	cut     hlc.Timestamp
	index   uint64
	skipped manifest
}

// Resume replays chain up to cut into store, which must be empty. It downloads no sealed history, so its time does not grow with the world's age.
// visitState is Replay.BeforeEntry, and also gets the last state, with Latest.
func (a *Archive) Resume(ctx context.Context, chain *Chain, cut hlc.Timestamp, store storage.Store, visitState func(*economy.State, hlc.Timestamp)) (*ResumedShard, error) {
	replay := Replay{Chain: chain, Limit: cut, BeforeEntry: visitState, SealedRanges: kv.Ranges{}, KeepsNewHistory: true, Store: store, Prefix: replicastore.GetPrefix(chain.Shard, 1)}
	metadata, err := replay.Run(ctx, a)
	if err != nil {
		return nil, err
	}
	visitState(replay.state, Latest)
	return &ResumedShard{
		State: replay.state, records: &replicastore.Reader{Source: store, Prefix: replay.Prefix}, store: store, cut: cut,
		index: replicastore.GetNextLifeIndex(metadata.Applied.Index), skipped: replay.skipped,
	}, nil
}

// Mark makes the records those of the shard's next life. It precedes PutResumed and WriteReplica; see economy.MarkResumed.
func (s *ResumedShard) Mark(lastDropIDs []uint64) error {
	mark, err := economy.MarkResumed(s.State.GetShard(), s.records, s.cut, lastDropIDs)
	if err != nil {
		return err
	}
	return s.store.Write(s.records.Prefix, mark, replicastore.Metadata{Applied: replicastore.Position{Term: 1, Index: s.index}}.ToBatch())
}

// WriteReplica is a replication.ShardSource for the shard. The replica gets its sealed history from the archive while it serves.
func (s *ResumedShard) WriteReplica(write func(*kv.Batch) error) (index uint64, err error) {
	if s.cut == 0 { // A genesis has no history, and no replay that could supply any.
		return s.index, replicastore.CopyRanges(s.records, kv.Ranges{kv.NewPrefixRange(replicastore.ChecksumsKey...), replicastore.MachineKeys}, write)
	}
	return s.index, replicastore.CopyLiveState(s.records, historyLayout, s.index, write)
}

// PutResumed stores the first checkpoint of a shard's next life. From then on nothing that the lost cell uploads is read.
func (a *Archive) PutResumed(ctx context.Context, resumed *ResumedShard) error {
	shard := resumed.State.GetShard()
	writer := checkpointWriter{archive: a, shard: shard, source: resumed.records, manifest: resumed.skipped, pace: func(ctx context.Context, _ int) error { return ctx.Err() }}
	err := writer.write(ctx)
	if err == nil {
		err = a.copyFromPredecessors(ctx, shard, writer.position)
		if IsObjectLost(err) {
			return nil // The live state must not depend on a lost chunk of history.
		}
	}
	if err != nil {
		return fmt.Errorf("store the checkpoint of shard %s: %w", resumed.State.GetLayout().FormatShard(shard), err)
	}
	return nil
}
