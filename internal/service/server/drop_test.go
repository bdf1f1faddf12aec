package server

import (
	"context"
	"errors"
	"fmt"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func newDropResponse(soldCounts ...uint32) *sunreachv1.ReadResponse {
	drop := &sunreachv1.Drop{Terms: &sunreachv1.CreateDrop{StockCount: 10}}
	for index, soldCount := range soldCounts {
		drop.SoldCount += soldCount
		drop.Buckets = append(drop.Buckets, &sunreachv1.DropBucket{Shard: uint32(index + 1), SoldCount: soldCount})
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: drop}}
}

// Shard 0 created the drop. The bucket on shard 1 has sold two copies, and the
// one on shard 2 is unreachable.
func TestGetDropWaitsForReportsOfEarlierSales(t *testing.T) {
	for laggingReadCount, expected := range map[int]string{0: "2 false true", 3: "2 false true", 1000: "0 true true"} {
		virtualtime.RunTest(t, func(t *testing.T) {
			reader := dropReader{readShard: func(_ context.Context, id topology.ShardID, _ *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
				if id == 2 {
					return nil, errors.New("shard 2 is unreachable")
				}
				if id == 0 && laggingReadCount > 0 {
					laggingReadCount--
					return newDropResponse(0, 0), nil
				}
				return newDropResponse(2, 0), nil
			}}
			response, err := reader.readDrop(t.Context(), &sunreachv1.ReadRequest{
				Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: 1}},
			})
			if err != nil {
				t.Fatal(err)
			}
			drop := response.GetDrop()
			if actual := fmt.Sprint(drop.GetSoldCount(), drop.GetBuckets()[0].GetStale(), drop.GetBuckets()[1].GetStale()); actual != expected {
				t.Errorf("sold count and stale flags = %q, expected %q", actual, expected)
			}
		})
	}
}
