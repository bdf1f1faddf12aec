package server

import (
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// listPhaseShards returns a shard of each region that the read of drop, the creator's view, has not asked yet.
// Any region can decide a control, and it is in force there before the creator hears of it.
func (r *dropReader) listPhaseShards(drop *sunreachv1.Drop, hasReadBuckets bool) (shards []topology.ShardID) {
	if drop.GetShardPhase() == 0 || drop.GetState() == "cancelled" {
		return nil
	}
	regions := topology.RegionSet(0).With(topology.GetObjectCreator(drop.GetDropId()).Region())
	if hasReadBuckets {
		for _, bucket := range drop.GetBuckets() {
			regions = regions.With(topology.ShardID(bucket.GetShard()).Region())
		}
	}
	for region := range topology.RegionID(len(r.getLayout())) {
		if !regions.Contains(region) {
			shards = append(shards, topology.NewShardID(region, 0))
		}
	}
	return shards
}

// hasDifferentPhase reports whether one of responses has another phase than drop, the creator's view.
func hasDifferentPhase(drop *sunreachv1.Drop, responses []*sunreachv1.ReadResponse) bool {
	return drop.GetShardPhase() != 0 && slices.ContainsFunc(responses, func(response *sunreachv1.ReadResponse) bool {
		phase := response.GetDrop().GetShardPhase()
		return phase != 0 && phase != drop.GetShardPhase()
	})
}
