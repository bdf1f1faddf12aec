package server

import (
	"context"
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/shard"
)

const (
	// bucketTimeout bounds the read of a bucket, and then the wait for its report.
	bucketTimeout = 750 * time.Millisecond
	// reportPollInterval separates the reads that wait for a report.
	reportPollInterval = 20 * time.Millisecond
	// maxKnownDropCount bounds dropReader.bucketShards.
	maxKnownDropCount = 1024
)

// dropReader answers get_drop, and through it watch_drop and list_drops.
//
// Sales are decided by the buckets and the auctions' shards, and reach the drop's creator
// as reports. The answer is always the creator's view, so that it is monotonic, but from a
// time when that view has every sale that they had made before the read. If that cannot
// be confirmed, the drop is marked stale, and so is a bucket that is the cause.
type dropReader struct {
	readShard   func(ctx context.Context, id topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)
	getShardMap func() topology.ShardMap

	mutex sync.Mutex
	// bucketShards has, by ID, the buckets of drops that were not sold out when last read. They
	// never change, so they are read together with the creator, in one round trip.
	bucketShards map[uint64][]topology.ShardID
	// progress has, by ID, the most that this node has shown of each drop.
	progress map[uint64]dropProgress
}

func (s *Server) readShard(ctx context.Context, id topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	builder, call := callBuilder{server: s}, &shard.Call{Shard: id, Query: request}
	if err := s.executeCall(ctx, call); err != nil {
		return nil, err
	}
	builder.loadConfiguration()
	return builder.getReadResponse(call), nil
}

func (r *dropReader) readDrop(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	for deadline := time.Now().Add(bucketTimeout); ; time.Sleep(reportPollInterval) {
		response, err := r.readFixedPriceSales(ctx, request)
		drop := response.GetDrop()
		if drop == nil {
			return response, err
		}
		isBehind, isUnconfirmed := r.checkAuctionEnds(ctx, request, drop)
		if !isBehind || time.Now().After(deadline) {
			drop.Stale = isBehind || isUnconfirmed || slices.ContainsFunc(drop.GetBuckets(), (*sunreachv1.DropBucket).GetStale)
			drop.ShardEndedAuctionCount = 0
			r.recordProgress(drop)
			return response, err
		}
	}
}

// checkAuctionEnds reports whether drop, the creator's view, lacks the end of an auction, and whether a shard did not answer.
// It reads the shards after the creator, so that an equal count means the same auctions.
func (r *dropReader) checkAuctionEnds(ctx context.Context, request *sunreachv1.ReadRequest, drop *sunreachv1.Drop) (isBehind, isUnconfirmed bool) {
	if drop.GetOpenAuctionCount() == 0 {
		return false, false
	}
	var shards []topology.ShardID
	for _, id := range drop.GetAuctionListingIds() {
		if owner := r.getShardMap().GetObjectShard(id); owner != topology.GetObjectCreator(drop.GetDropId()) && !slices.Contains(shards, owner) {
			shards = append(shards, owner)
		}
	}
	endedCount := int64(drop.GetShardEndedAuctionCount())
	for _, count := range r.startCountReads(ctx, request, shards, func(_ int, view *sunreachv1.Drop) uint32 { return view.GetShardEndedAuctionCount() })() {
		endedCount, isUnconfirmed = endedCount+max(count, 0), isUnconfirmed || count < 0
	}
	return endedCount > int64(drop.GetTerms().GetAuctionCount()-drop.GetOpenAuctionCount()), isUnconfirmed
}

// readFixedPriceSales returns the creator's view, with the buckets marked of which it may lack a sale.
func (r *dropReader) readFixedPriceSales(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	id := request.GetGetDrop().GetDropId()
	r.mutex.Lock()
	knownShards := r.bucketShards[id]
	r.mutex.Unlock()
	waitForSoldCounts := r.startBucketReads(ctx, request, knownShards)
	creator := topology.GetObjectCreator(id)
	response, err := r.readShard(ctx, creator, request)
	shards := r.rememberBuckets(id, response.GetDrop())
	if shards == nil {
		return response, err // The read failed, or no further sale is possible.
	}
	if knownShards == nil {
		waitForSoldCounts = r.startBucketReads(ctx, request, shards)
	}
	soldCounts := waitForSoldCounts()
	for deadline := time.Now().Add(bucketTimeout); markStaleBuckets(response.GetDrop(), soldCounts) && time.Now().Before(deadline); {
		time.Sleep(reportPollInterval)
		if response, err = r.readShard(ctx, creator, request); response.GetDrop() == nil {
			break
		}
	}
	return response, err
}

// rememberBuckets returns the shards of drop's buckets, or nil if drop is nil or sold out.
func (r *dropReader) rememberBuckets(id uint64, drop *sunreachv1.Drop) (shards []topology.ShardID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if drop.GetSoldCount() == drop.GetTerms().GetStockCount() {
		delete(r.bucketShards, id)
		return nil
	}
	for _, bucket := range drop.GetBuckets() {
		shards = append(shards, topology.ShardID(bucket.GetShard()))
	}
	if r.bucketShards == nil || len(r.bucketShards) >= maxKnownDropCount {
		r.bucketShards = map[uint64][]topology.ShardID{}
	}
	r.bucketShards[id] = shards
	return shards
}

// startBucketReads asks each bucket for its own sales.
func (r *dropReader) startBucketReads(ctx context.Context, request *sunreachv1.ReadRequest, shards []topology.ShardID) (wait func() []int64) {
	return r.startCountReads(ctx, request, shards, func(index int, view *sunreachv1.Drop) uint32 { return view.GetBuckets()[index].GetSoldCount() })
}

// startCountReads takes a count from each shard's view of a drop. That of a shard that does not answer is -1.
func (r *dropReader) startCountReads(ctx context.Context, request *sunreachv1.ReadRequest, shards []topology.ShardID,
	getCount func(shardIndex int, view *sunreachv1.Drop) uint32,
) (wait func() []int64) {
	counts := make([]int64, len(shards))
	var group sync.WaitGroup
	for index, id := range shards {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
			defer cancel()
			counts[index] = -1
			if response, err := r.readShard(ctx, id, request); err == nil && response.GetDrop() != nil {
				counts[index] = int64(getCount(index, response.GetDrop()))
			}
		})
	}
	return func() []int64 {
		group.Wait()
		return counts
	}
}

// markStaleBuckets reports whether drop lacks a sale that soldCounts has.
func markStaleBuckets(drop *sunreachv1.Drop, soldCounts []int64) (isBehind bool) {
	for index, bucket := range drop.GetBuckets() {
		lacksSale := int64(bucket.GetSoldCount()) < soldCounts[index]
		bucket.Stale, isBehind = lacksSale || soldCounts[index] < 0, isBehind || lacksSale
	}
	return isBehind
}
