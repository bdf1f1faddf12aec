package dropquery

import (
	"context"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// readFixedPriceSales returns the creator's view, with the buckets marked of which it may lack a sale, and the buckets' own views.
func (r *Reader) readFixedPriceSales(ctx context.Context, request *sunreachv1.ReadRequest, knownShards []topology.ShardID) (*sunreachv1.ReadResponse, []*sunreachv1.ReadResponse, error) {
	waitForBuckets := r.startShardReads(ctx, request, knownShards)
	creator := topology.GetObjectCreator(request.GetGetDrop().GetDropId())
	response, err := r.ReadShard(ctx, creator, request)
	shards := listSellingBuckets(response.GetDrop())
	if shards == nil {
		return response, nil, err // The read failed, or no further sale is possible.
	}
	if knownShards == nil {
		waitForBuckets = r.startShardReads(ctx, request, shards)
	}
	bucketResponses := waitForBuckets()
	for deadline := time.Now().Add(bucketTimeout); markStaleBuckets(response.GetDrop(), bucketResponses) && !isExpired(ctx, deadline); {
		time.Sleep(reportPollInterval)
		if response, err = r.ReadShard(ctx, creator, request); response.GetDrop() == nil {
			break
		}
	}
	return response, bucketResponses, err
}

// listSellingBuckets returns the shards of drop's buckets, or nil if drop is nil or sold out.
func listSellingBuckets(drop *sunreachv1.Drop) (shards []topology.ShardID) {
	if drop.GetSoldCount() == drop.GetTerms().GetStockCount() {
		return nil
	}
	for _, bucket := range drop.GetBuckets() {
		shards = append(shards, topology.ShardID(bucket.GetShard()))
	}
	return shards
}

// markStaleBuckets reports whether drop lacks a sale that a bucket's own view has.
func markStaleBuckets(drop *sunreachv1.Drop, bucketResponses []*sunreachv1.ReadResponse) (isBehind bool) {
	for index, bucket := range drop.GetBuckets() {
		view := bucketResponses[index].GetDrop()
		lacksSale := view != nil && bucket.GetSoldCount() < view.GetBuckets()[index].GetSoldCount()
		bucket.Stale, isBehind = lacksSale || view == nil, isBehind || lacksSale
	}
	return isBehind
}

// markSellingBuckets reports whether drop shows the end of a sale although a bucket
// has not heard of it, or has waiters of which drop shows none. It marks those as stale.
func markSellingBuckets(drop *sunreachv1.Drop, bucketResponses []*sunreachv1.ReadResponse) (isSelling bool) {
	if drop.GetDraw() != nil || drop.GetState() != "closed" && drop.GetState() != "cancelled" {
		return false
	}
	for index, response := range bucketResponses {
		view, bucket := response.GetDrop(), drop.GetBuckets()[index]
		if view != nil && (!slices.Contains(lateDropStates, view.GetState()) || view.GetBuckets()[index].GetWaitingCount() > 0 && bucket.GetWaitingCount() == 0) {
			bucket.Stale, isSelling = true, true
		}
	}
	return isSelling
}
