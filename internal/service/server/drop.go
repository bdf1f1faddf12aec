package server

import (
	"context"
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
)

// dropReader answers get_drop.
//
// Sales are decided by the buckets, and reach the drop's creator as reports.
// The answer is always the creator's view, so that it is monotonic, but from a
// time when that view has every sale that the buckets had made before the read.
// A bucket for which that cannot be confirmed is marked stale.
type dropReader struct {
	readShard func(ctx context.Context, id topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)
}

func (s *Server) readShard(ctx context.Context, id topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	builder, call := callBuilder{server: s}, &shard.Call{Shard: id, Query: request}
	if err := s.executeCall(ctx, call); err != nil {
		return nil, err
	}
	builder.loadConfiguration()
	return builder.getReadResponse(call), nil
}

func (r dropReader) readDrop(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	creator := topology.GetObjectShard(request.GetGetDrop().GetDropId())
	response, err := r.readShard(ctx, creator, request)
	if drop := response.GetDrop(); drop.GetSoldCount() == drop.GetTerms().GetStockCount() {
		return response, err // The read failed, or no further sale is possible.
	}
	soldCounts := r.readSoldCounts(ctx, request, response.GetDrop().GetBuckets())
	for deadline := time.Now().Add(bucketTimeout); markStaleBuckets(response.GetDrop(), soldCounts) && time.Now().Before(deadline); {
		time.Sleep(reportPollInterval)
		if response, err = r.readShard(ctx, creator, request); response.GetDrop() == nil {
			break
		}
	}
	return response, err
}

// readSoldCounts asks each bucket for its own sales. The count of one that does not answer is -1.
func (r dropReader) readSoldCounts(ctx context.Context, request *sunreachv1.ReadRequest, buckets []*sunreachv1.DropBucket) []int64 {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	soldCounts := make([]int64, len(buckets))
	var group sync.WaitGroup
	for index, bucket := range buckets {
		group.Go(func() {
			soldCounts[index] = -1
			if response, err := r.readShard(ctx, topology.ShardID(bucket.GetShard()), request); err == nil && response.GetDrop() != nil {
				soldCounts[index] = int64(response.GetDrop().GetBuckets()[index].GetSoldCount())
			}
		})
	}
	group.Wait()
	return soldCounts
}

// markStaleBuckets reports whether drop lacks a sale that soldCounts has.
func markStaleBuckets(drop *sunreachv1.Drop, soldCounts []int64) (isBehind bool) {
	for index, bucket := range drop.GetBuckets() {
		lacksSale := int64(bucket.GetSoldCount()) < soldCounts[index]
		bucket.Stale, isBehind = lacksSale || soldCounts[index] < 0, isBehind || lacksSale
	}
	return isBehind
}
