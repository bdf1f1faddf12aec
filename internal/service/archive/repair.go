package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/repair"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// findLastChain is FindChain for a shard that must have a checkpoint.
func (a *Archive) findLastChain(ctx context.Context, shard topology.ShardID) (*Chain, error) {
	chain, err := a.FindChain(ctx, shard, Latest)
	if err == nil && chain == nil {
		err = errors.New("the archive has no checkpoint of the shard")
	}
	return chain, err
}

// RebuildLiveState writes to store the live state from which the salvaged log of a shard continues.
func (a *Archive) RebuildLiveState(ctx context.Context, shard topology.ShardID, log *replication.SalvagedLog, store storage.Store) (rebuilt replication.RebuiltReplica, err error) {
	chain, err := a.findLastChain(ctx, shard)
	if err != nil {
		return rebuilt, err
	}
	replay := Replay{Chain: chain, Limit: Latest, SealedRanges: kv.Ranges{}, Store: store, Prefix: replicastore.GetPrefix(shard, 1)}
	first := log.Entries[0].GetIndex()
	if offset := chain.End.Index - first; chain.End.Index >= first && offset < uint64(len(log.Entries)) &&
		getEntryPosition(log.Entries[offset]) == chain.End {
		// The log has all that the archive has. The earlier the state, the more of its history the salvage copy can supply.
		replay.SufficientIndex = first
	}
	rebuilt = replication.RebuiltReplica{Log: log, Checkpoint: &replicastore.Reader{Source: store, Prefix: replay.Prefix}}
	if rebuilt.Metadata, err = replay.Run(ctx, a); err != nil {
		return rebuilt, err
	}
	if change := rebuilt.Metadata.Configuration.Position.Index; change > rebuilt.Metadata.Applied.Index {
		return rebuilt, fmt.Errorf("the archive ends at index=%d, and has only the membership from index=%d", rebuilt.Metadata.Applied.Index, change)
	}
	return rebuilt, rebuilt.Check()
}

// RebuildHistory writes to store a checkpoint of the log of node's replica, with all that need names, and returns it with its index.
func (a *Archive) RebuildHistory(ctx context.Context, node Node, need repair.Need, store storage.Store) (checkpoint kv.Reader, index uint64, err error) {
	checkpoints, err := a.listCheckpoints(ctx, need.Shard)
	if err != nil {
		return nil, 0, err
	}
	var chain *Chain
	if count := len(checkpoints); count > 0 && replicastore.IsLifeStart(need.MinIndex) && checkpoints[count-1].Index == need.MinIndex {
		// The replica has begun with this checkpoint, even if that has an unreadable chunk, or the uploaded log has a gap since.
		chain = &Chain{Shard: need.Shard, Checkpoint: checkpoints[count-1], End: checkpoints[count-1]}
	} else if chain, err = a.findLastChain(ctx, need.Shard); err != nil {
		return nil, 0, err
	} else if isOwn, err := hasPosition(ctx, node, need.Shard, chain.End); err != nil {
		return nil, 0, err
	} else if !isOwn || chain.End.Index < need.MinIndex {
		return nil, 0, fmt.Errorf("the archive ends at index=%d, which is before index=%d or not in the replica's log", chain.End.Index, need.MinIndex)
	}
	replay := Replay{Chain: chain, Limit: Latest, SufficientIndex: need.MinIndex, SealedRanges: need.Ranges, Store: store, Prefix: replicastore.GetPrefix(need.Shard, 1)}
	metadata, err := replay.Run(ctx, a)
	return &replicastore.Reader{Source: store, Prefix: replay.Prefix}, metadata.Applied.Index, err
}
