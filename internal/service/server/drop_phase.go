package server

import (
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// listPhaseShards returns the further shards whose phase the read of drop, the creator's view, compares. Any shard can
// decide a control, which is in force there before the creator hears of it. Once a drop has ended there, only its buckets and
// auctionShards can sell, and the result of a cancellation waits for the other shards. So one shard of each cell suffices then.
func (r *dropReader) listPhaseShards(drop *sunreachv1.Drop, auctionShards []topology.ShardID, hasReadBuckets bool) (shards []topology.ShardID) {
	if drop.GetShardPhase() == 0 || drop.GetState() == "cancelled" {
		return nil
	}
	readShards := append([]topology.ShardID{topology.GetObjectCreator(drop.GetDropId())}, auctionShards...)
	if hasReadBuckets {
		for _, bucket := range drop.GetBuckets() {
			readShards = append(readShards, topology.ShardID(bucket.GetShard()))
		}
	}
	isRead := func(id topology.ShardID) bool { return slices.Contains(readShards, id) }
	for _, cell := range r.getWorld().Cells {
		if !slices.Contains(lateDropStates, drop.GetState()) {
			shards = append(shards, cell.Shards...)
		} else if len(cell.Shards) > 0 && !slices.ContainsFunc(cell.Shards, isRead) {
			shards = append(shards, cell.Shards[0])
		}
	}
	return slices.DeleteFunc(shards, isRead)
}

// hasDifferentPhase reports whether one of responses has another prevailing control than drop, the creator's view.
func hasDifferentPhase(drop *sunreachv1.Drop, responses []*sunreachv1.ReadResponse) bool {
	return drop.GetShardPhase() != 0 && slices.ContainsFunc(responses, func(response *sunreachv1.ReadResponse) bool {
		view := response.GetDrop()
		return view.GetShardPhase() != 0 && (view.GetShardPhase() != drop.GetShardPhase() || view.GetShardPhaseChangedAt() != drop.GetShardPhaseChangedAt())
	})
}
