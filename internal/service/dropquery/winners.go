package dropquery

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// ReadWinnerPage answers list_drop_winners from every shard, because each has its own players' purchases.
func (r *Reader) ReadWinnerPage(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	query, layout := request.GetListDropWinners(), r.GetWorld().Regions
	shards := layout.ListShards()
	responses := make([]*sunreachv1.ReadResponse, len(shards))
	var group panics.WaitGroup
	for index, id := range shards {
		group.Go(func() { responses[index], _ = r.ReadShard(ctx, id, request) })
	}
	group.Wait()
	merged, hasMore := &sunreachv1.DropWinnerPage{}, false
	for _, region := range layout {
		merged.Demand = append(merged.Demand, &sunreachv1.RegionDemand{Region: region.Name})
	}
	for index, response := range responses {
		demand, page, code := merged.GetDemand()[shards[index].Region()], response.GetDropWinnerPage(), protocol.FindCode(response.GetError().GetCode())
		if code == command.CodeDropNotFound || len(page.GetUncancelledRegions()) > 0 {
			merged.UncancelledRegions = slices.Compact(append(merged.UncancelledRegions, demand.GetRegion()))
		}
		switch {
		case page != nil:
			merged.Winners, hasMore = append(merged.Winners, page.GetWinners()...), hasMore || page.GetNextPageToken() != ""
			demand.RequestCount += page.GetDemand()[0].GetRequestCount()
			demand.SoldCount += page.GetDemand()[0].GetSoldCount()
		case code == command.CodeInvalidArgument, code == command.CodeDropNotFound && shards[index] == topology.GetObjectCreator(query.GetDropId()):
			return response, nil
		case code != command.CodeDropNotFound: // A shard that has not heard of the drop has sold nothing.
			merged.MissingRegions = slices.Compact(append(merged.MissingRegions, demand.GetRegion()))
		}
	}
	slices.SortFunc(merged.GetWinners(), func(a, b *sunreachv1.DropWinner) int { return cmp.Compare(a.GetSerial(), b.GetSerial()) })
	if pageSize := int(cmp.Or(query.GetPageSize(), protocol.MaxPageSize)); hasMore || len(merged.GetWinners()) > pageSize {
		merged.Winners = merged.GetWinners()[:pageSize]
		merged.NextPageToken = strconv.FormatUint(merged.GetWinners()[pageSize-1].GetSerial()+1, 10)
	}
	var covered token.Token
	for _, response := range responses {
		covered.Merge(parseShardToken(response))
	}
	return &sunreachv1.ReadResponse{ConsistencyToken: covered.String(), Result: &sunreachv1.ReadResponse_DropWinnerPage{DropWinnerPage: merged}}, ctx.Err()
}
