package dropquery

import (
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// listAuctionShards returns the shards of the auctions of drop, except its creator, while one is open.
func (r *Reader) listAuctionShards(drop *sunreachv1.Drop) (shards []topology.ShardID) {
	if drop.GetOpenAuctionCount() == 0 {
		return nil
	}
	for _, id := range drop.GetAuctionListingIds() {
		if owner := r.GetWorld().GetShardMap().GetObjectShard(id); owner != topology.GetObjectCreator(drop.GetDropId()) && !slices.Contains(shards, owner) {
			shards = append(shards, owner)
		}
	}
	return shards
}

// checkAuctionEnds reports whether response, the creator's view, lacks the end of an auction. The auctions'
// shards must be read after the creator, so that an equal count means the same auctions. It extends response's token to them.
func (r *Reader) checkAuctionEnds(response *sunreachv1.ReadResponse, shards []topology.ShardID, shardResponses []*sunreachv1.ReadResponse) (isBehind bool) {
	drop := response.GetDrop()
	if drop.GetOpenAuctionCount() == 0 {
		return false
	}
	endedCount := int64(drop.GetShardEndedAuctionCount())
	for _, shardResponse := range shardResponses {
		endedCount += int64(shardResponse.GetDrop().GetShardEndedAuctionCount())
	}
	response.ConsistencyToken = r.formatAuctionToken(parseShardToken(response), shards, shardResponses)
	return endedCount > int64(drop.GetTerms().GetAuctionCount()-drop.GetOpenAuctionCount())
}

// formatAuctionToken adds to creatorToken the time by which each of shards has applied the drop's
// confirmed controls. The creator may have shown a control before they did.
func (r *Reader) formatAuctionToken(creatorToken token.Token, shards []topology.ShardID, responses []*sunreachv1.ReadResponse) string {
	covered := creatorToken
	for index, id := range shards {
		if region := uint8(id.Region()); responses[index] != nil {
			covered.Observe(region, parseShardToken(responses[index])[region])
		} else if shownAt := creatorToken[region]; shownAt != 0 {
			covered.Observe(region, min(shownAt+maxConfirmationDelay.Microseconds(), r.GetCellTime().UnixMicro()))
		}
	}
	return covered.String()
}
