package dropquery

import (
	"context"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// ReadDropOrRegionView answers a get_drop with allow_stale on a node of region. read answers it without, and its response is not modified.
func (r *Reader) ReadDropOrRegionView(ctx context.Context, region topology.RegionID, id uint64,
	read func(context.Context, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error),
) (*sunreachv1.ReadResponse, error) {
	request := buildGetDropRequest(id)
	creatorContext, cancel := context.WithTimeout(ctx, pageRowTimeout)
	defer cancel()
	response, _ := read(creatorContext, request)
	switch drop := response.GetDrop(); {
	case drop.GetStale(): // A creator that has returned may lack sales that the region's view has shown.
		return r.buildStaleResponse(drop, response.GetConsistencyToken()), nil
	case drop != nil || isDropNotFound(response):
		return response, nil
	}
	for _, shard := range r.listCellShards(region) {
		view := r.readOptionalShard(ctx, shard, request)
		// Only the creator can say that an announcement has not been made, so a hidden drop gets the error of an unused ID.
		if drop := view.GetDrop(); drop != nil && !drop.GetUnannounced() {
			return r.buildStaleResponse(r.readRegionView(ctx, region, request, drop), ""), nil
		}
	}
	if response == nil {
		response = protocol.BuildReadError(command.CodeUnavailable, "the creator of drop_id=%d has not answered within %v", id, pageRowTimeout)
	}
	return response, ctx.Err()
}

func (r *Reader) buildStaleResponse(drop *sunreachv1.Drop, consistencyToken string) *sunreachv1.ReadResponse {
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: r.raiseToProgress(drop)}, ConsistencyToken: consistencyToken}
}

// raiseToProgress returns drop or, if that is stale, a copy with at least what this node has shown before.
func (r *Reader) raiseToProgress(drop *sunreachv1.Drop) *sunreachv1.Drop {
	if !drop.GetStale() {
		return drop
	}
	known := r.recordProgress(drop)
	drop = proto.CloneOf(drop)
	drop.Version, drop.State, drop.SoldCount, drop.SoldAuctionCount = known.version, known.state, known.soldCount, known.soldAuctionCount
	if drop.OpenAuctionCount = drop.GetTerms().GetAuctionCount() - known.endedAuctionCount; known.draw != nil {
		drop.Draw = known.draw
	}
	return drop
}

// readRegionView returns the view of the region's bucket, which hears of every bucket's sales, or else listed. It is marked stale.
func (r *Reader) readRegionView(ctx context.Context, region topology.RegionID, request *sunreachv1.ReadRequest, listed *sunreachv1.Drop) *sunreachv1.Drop {
	for _, bucket := range listed.GetBuckets() {
		if id := topology.ShardID(bucket.GetShard()); id.Region() == region {
			if response := r.readOptionalShard(ctx, id, request); response.GetDrop() != nil {
				listed = response.GetDrop()
			}
			break
		}
	}
	listed.Stale = true
	clearShardFields(listed)
	return listed
}
