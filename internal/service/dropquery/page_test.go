package dropquery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

var (
	dropTestLayout = topology.Layout{{Name: "east", ShardCount: 1}, {Name: "west", ShardCount: 2}}
	westShards     = []topology.ShardID{topology.NewShardID(1, 0), topology.NewShardID(1, 1)}
	getDropRequest = &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: 1}}}
)

// newDropReader returns a reader of drop 1, which shard 0 created. A shard whose view is nil does not answer.
func newDropReader(version format.Version, getView func(topology.ShardID) *sunreachv1.Drop) *Reader {
	return newReaderAt(version, func(_ context.Context, id topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		switch view := proto.CloneOf(getView(id)); {
		case view == nil:
			return nil, errors.New("the shard is unreachable")
		case request.GetListDrops() != nil:
			return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_DropPage{DropPage: &sunreachv1.DropPage{Drops: []*sunreachv1.Drop{view}}}}, nil
		default:
			return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: view}}, nil
		}
	})
}

// The creator has sold its own auction, and the west one that the creator hears of after laggingReadCount reads.
func TestGetDropWaitsForReportsOfAuctionedCopies(t *testing.T) {
	runWithServingVersions(t, func(t *testing.T, version format.Version) {
		for _, test := range []struct {
			laggingReadCount int
			isCut            bool
			expected         string
		}{{0, false, "2 false"}, {3, false, "2 false"}, {1000, false, "1 true"}, {1000, true, "1 true"}} {
			virtualtime.RunTest(t, func(t *testing.T) {
				reader := newDropReader(version, func(id topology.ShardID) *sunreachv1.Drop {
					view := &sunreachv1.Drop{
						DropId: 1, State: "open", Terms: &sunreachv1.CreateDrop{AuctionCount: 3}, ShardEndedAuctionCount: 1, OpenAuctionCount: 1, SoldAuctionCount: 2,
						AuctionListingIds: []uint64{objectid.NewDropAuction(0, 0, 0), objectid.NewDropAuction(westShards[0], 0, 1), objectid.NewDropAuction(0, 0, 2)},
					}
					if id != 0 && test.isCut {
						return nil
					}
					if id == 0 && test.laggingReadCount > 0 {
						test.laggingReadCount--
						view.OpenAuctionCount, view.SoldAuctionCount = 2, 1
					}
					return view
				})
				response, err := reader.ReadDrop(t.Context(), getDropRequest)
				if actual := fmt.Sprint(response.GetDrop().GetSoldAuctionCount(), response.GetDrop().GetStale()); err != nil || actual != test.expected {
					t.Errorf("sold_auction_count and stale = %q with error=%v, expected %q", actual, err, test.expected)
				}
			})
		}
	})
}

// The west's bucket shows laggingView for laggingReadCount reads. It then has heard of the end and sold one more copy, which the creator knows.
func TestEndedDropWaitsForTheLastSaleOfEachBucket(t *testing.T) {
	runWithServingVersions(t, func(t *testing.T, version format.Version) {
		newView := func(state string, soldCount, waitingCount uint32) *sunreachv1.Drop {
			return &sunreachv1.Drop{
				DropId: 1, State: state, SoldCount: soldCount, Terms: &sunreachv1.CreateDrop{StockCount: 10},
				Buckets: []*sunreachv1.DropBucket{{Shard: uint32(westShards[0]), SoldCount: soldCount, WaitingCount: waitingCount}},
			}
		}
		for _, state := range []string{"closed", "cancelled"} {
			for _, laggingView := range []*sunreachv1.Drop{newView("open", 1, 0), newView("paused", 1, 0), newView("closed", 1, 1)} {
				for laggingReadCount, expected := range map[int]string{3: "2 false false", 1000: "1 true true"} {
					virtualtime.RunTest(t, func(t *testing.T) {
						var bucketReadCount atomic.Int64
						reader := newDropReader(version, func(id topology.ShardID) *sunreachv1.Drop {
							switch {
							case id != 0 && bucketReadCount.Add(1) <= int64(laggingReadCount):
								return laggingView
							case bucketReadCount.Load() <= int64(laggingReadCount):
								return newView(state, 1, 0)
							}
							return newView(state, 2, 0)
						})
						response, err := reader.ReadDrop(t.Context(), getDropRequest)
						drop := response.GetDrop()
						if actual := fmt.Sprint(drop.GetSoldCount(), drop.GetStale(), drop.GetBuckets()[0].GetStale()); err != nil || actual != expected {
							t.Errorf("state=%s, bucket %v: sold_count and stale flags = %q with error=%v, expected %q", state, laggingView, actual, err, expected)
						}
					})
				}
			}
		}
	})
}

// The west has missed a postponement, and may have sold its auction.
func TestScheduledDropIsStaleIfShardOfAuctionDoesNotAnswer(t *testing.T) {
	t.Parallel()
	runWithServingVersions(t, func(t *testing.T, version format.Version) {
		reader := newDropReader(version, func(id topology.ShardID) *sunreachv1.Drop {
			if id != 0 {
				return nil
			}
			return &sunreachv1.Drop{
				DropId: 1, State: "scheduled", Terms: &sunreachv1.CreateDrop{AuctionCount: 1}, OpenAuctionCount: 1,
				AuctionListingIds: []uint64{objectid.NewDropAuction(westShards[0], 0, 0)},
			}
		})
		if response, err := reader.ReadDrop(t.Context(), getDropRequest); err != nil || !response.GetDrop().GetStale() {
			t.Errorf("stale = %t with error=%v, expected true", response.GetDrop().GetStale(), err)
		}
	})
}

// The creator has sold two copies, and the west's bucket has heard of one. Each read is that of another node.
func TestListOfDropsShowsCountsOnlyFromTheCreator(t *testing.T) {
	runWithServingVersions(t, func(t *testing.T, version format.Version) {
		for isCut, expected := range map[bool]string{false: "[sold_out 2] [] []", true: "[] [unknown 0] [east]"} {
			virtualtime.RunTest(t, func(t *testing.T) {
				reader := newDropReader(version, func(id topology.ShardID) *sunreachv1.Drop {
					view := &sunreachv1.Drop{DropId: 1, State: "open", SoldCount: 1, Terms: &sunreachv1.CreateDrop{StockCount: 2}, Buckets: []*sunreachv1.DropBucket{{Shard: 0}, {Shard: uint32(westShards[1])}}}
					switch {
					case id == 0 && isCut:
						return nil
					case id == 0:
						view.State, view.SoldCount = "sold_out", 2
					}
					return view
				})
				listProgress := func(drops []*sunreachv1.Drop) (fields []any) {
					for _, drop := range drops {
						fields = append(fields, drop.GetState(), drop.GetSoldCount())
					}
					return fields
				}
				response, _ := reader.ReadPage(t.Context(), dropTestLayout, 1, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: &sunreachv1.ListDropsRequest{}}})
				page := response.GetDropPage()
				if actual := fmt.Sprint(listProgress(page.GetDrops()), listProgress(page.GetUnavailableDrops()), page.GetMissingRegions()); actual != expected {
					t.Errorf("drops, unavailable_drops and missing_regions = %q, expected %q", actual, expected)
				}
			})
		}
	})
}

// The west has not heard of drops 5 and 2, nor the east of drop 4.
func TestListOfDropsHasEveryRegionsDropsOrNamesRegion(t *testing.T) {
	t.Parallel()
	runWithServingVersions(t, func(t *testing.T, version format.Version) {
		for isCut, expected := range map[bool]string{false: "[[5 4] [3 2] [1]] []", true: "[[4 3] [1]] [east]"} {
			reader := newReaderAt(version, func(_ context.Context, shard topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
				if shard == 0 && isCut {
					return nil, errors.New("the shard is unreachable")
				}
				if query := request.GetGetDrop(); query != nil {
					return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: &sunreachv1.Drop{DropId: query.GetDropId()}}}, nil
				}
				firstID, _ := strconv.ParseUint(request.GetListDrops().GetPageToken(), 10, 64)
				ids, page := slices.DeleteFunc([][]uint64{{5, 3, 2, 1}, {4, 3, 1}}[shard.Region()], func(id uint64) bool { return firstID != 0 && id > firstID }), &sunreachv1.DropPage{}
				for _, id := range ids[:min(len(ids), 2)] {
					page.Drops = append(page.Drops, &sunreachv1.Drop{DropId: id})
				}
				if len(ids) > 2 {
					page.NextPageToken = fmt.Sprint(ids[2])
				}
				return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_DropPage{DropPage: page}}, nil
			})
			var pages [][]uint64
			var page *sunreachv1.DropPage
			for page == nil || page.GetNextPageToken() != "" {
				query := &sunreachv1.ListDropsRequest{PageSize: 2, PageToken: page.GetNextPageToken()}
				response, err := reader.ReadPage(t.Context(), dropTestLayout, 1, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: query}})
				if err != nil {
					t.Fatal(err)
				}
				page, pages = response.GetDropPage(), append(pages, nil)
				for _, drop := range slices.Concat(page.GetDrops(), page.GetUnavailableDrops()) {
					pages[len(pages)-1] = append(pages[len(pages)-1], drop.GetDropId())
				}
			}
			if actual := fmt.Sprint(pages, page.GetMissingRegions()); actual != expected {
				t.Errorf("pages and missing_regions = %q, expected %q", actual, expected)
			}
		}
	})
}

// Only the cell that has created the drop has heard of it.
func TestListOfDropsHasEveryCellsDropsOrNamesRegion(t *testing.T) {
	for _, creator := range westShards {
		for _, isCut := range []bool{false, true} {
			for region := range topology.RegionID(len(dropTestLayout)) {
				virtualtime.RunTest(t, func(t *testing.T) {
					id := topology.NewObjectID(creator, 1)
					reader := newReaderAt(format.Latest, func(_ context.Context, shard topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
						page := &sunreachv1.DropPage{}
						switch {
						case shard == creator && isCut:
							return nil, errors.New("the shard is unreachable")
						case shard == creator && request.GetGetDrop() != nil:
							return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: &sunreachv1.Drop{DropId: id}}}, nil
						case shard == creator:
							page.Drops = []*sunreachv1.Drop{{DropId: id}}
						}
						return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_DropPage{DropPage: page}}, nil
					})
					splitWestCells(reader)
					response, err := reader.ReadPage(t.Context(), dropTestLayout, region, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: &sunreachv1.ListDropsRequest{}}})
					expected := map[bool]string{false: "1 []", true: "0 [west]"}[isCut]
					if actual := fmt.Sprint(len(response.GetDropPage().GetDrops()), response.GetDropPage().GetMissingRegions()); err != nil || actual != expected {
						t.Errorf("creator=%s region=%d: drop count and missing_regions = %q with error=%v, expected %q", creator, region, actual, err, expected)
					}
				})
			}
		}
	}
}
