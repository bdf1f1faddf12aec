package dropquery

import (
	"context"
	"errors"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// The creator first showed the drop's state at 1 s, and the west, which has an auction, at 2 s.
func TestTokenOfADropCoversTheShardsOfItsAuctions(t *testing.T) {
	t.Parallel()
	runWithServingVersions(t, func(t *testing.T, version format.Version) {
		const second = int64(time.Second / time.Microsecond)
		for _, test := range []struct {
			isCut             bool
			now, expectedWest int64
		}{{false, 60 * second, 2 * second}, {true, 3 * second, 3 * second}, {true, 60 * second, 11 * second}} {
			reader := newReaderAt(version, func(_ context.Context, id topology.ShardID, _ *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
				if id != 0 && test.isCut {
					return nil, errors.New("the shard is unreachable")
				}
				shownAt := second * (1 + int64(id.Region()))
				return &sunreachv1.ReadResponse{ConsistencyToken: (&token.Token{shownAt, shownAt}).String(), Result: &sunreachv1.ReadResponse_Drop{Drop: &sunreachv1.Drop{
					DropId: 1, State: "scheduled", Terms: &sunreachv1.CreateDrop{AuctionCount: 2}, OpenAuctionCount: 2,
					AuctionListingIds: []uint64{objectid.NewDropAuction(0, 0, 0), objectid.NewDropAuction(westShards[0], 0, 1)},
				}}}, nil
			})
			reader.GetCellTime = func() time.Time { return time.UnixMicro(test.now) }
			response, err := reader.ReadDrop(t.Context(), getDropRequest)
			if actual, _ := token.Parse(response.GetConsistencyToken()); err != nil || actual != (token.Token{second, test.expectedWest}) {
				t.Errorf("%+v: token = %v, error = %v", test, actual[:2], err)
			}
		}
	})
}
