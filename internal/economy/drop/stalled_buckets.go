package drop

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/escrow"
)

// A request to a bucket whose cell has stopped would stay pending, with its funds held. So a shard's leader
// probes the buckets that it depends on, and logs those that do not answer; see apply.Context.StalledShards.

// watchLead is how long before an opening the probes start. It exceeds the time that they need to detect a stall.
const watchLead = 10 * time.Second

// isSelling reports whether this shard may yet send a purchase of target to its bucket.
func (r *registry) isSelling(target *Drop) bool {
	return target.Phase < PhaseClosed && target.Draw == nil && target.Terms.StockCount > 0 && !target.hint.isSoldOut &&
		int(r.Shard.Region()) < target.CountRegions(r.Layout)
}

// ListWatchedShards returns, in ascending order, the buckets that this shard buys from, those that can donate to its own,
// and the control shard, whose stall must be known before a control is sent to it.
func (r *registry) ListWatchedShards() (shards []topology.ShardID) {
	if len(r.ids) > 0 && !r.Superseded.DecidesPhaseOnControlShard {
		shards = append(shards, topology.GetControlShard(r.Shard.Region()))
	}
	for _, target := range r.byID {
		if !r.isSelling(target) || target.Terms.OpensAt > r.Clock.Now.Add(watchLead) {
			continue
		}
		shards = append(shards, target.getBucketShard(r.Layout, r.Shard))
		for index, bucket := range target.Buckets {
			if target.ownBucket != escrow.NoBucket && target.Stock.HasCopies(index) {
				shards = append(shards, bucket.Shard)
			}
		}
	}
	slices.Sort(shards)
	return slices.DeleteFunc(slices.Compact(shards), func(shard topology.ShardID) bool { return shard == r.Shard })
}

// isStockStalled reports whether a stalled bucket has unsold copies of target, and no bucket that answers has any.
func (r *registry) isStockStalled(target *Drop) (isStalled bool) {
	for index, bucket := range target.Buckets {
		switch {
		case !target.Stock.HasCopies(index), !r.IsReachable(bucket.Shard.Region()):
		case r.IsStalled(bucket.Shard):
			isStalled = true
		default:
			return false
		}
	}
	return isStalled
}

// markStalledStock makes the own buckets send a hint if their drops' remaining copies have become stalled. A timer ends that hint.
func (f *firstComeSale) markStalledStock() {
	if len(f.StalledShards) == 0 {
		return
	}
	for _, id := range f.ListActiveIDs() {
		if target := f.byID[id]; target.ownBucket != escrow.NoBucket && f.isSelling(target) && !target.sentHint.isStockStalled && f.isStockStalled(target) {
			f.markBucketChanged(target)
		}
	}
}
