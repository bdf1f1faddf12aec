package dropquery

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

const roundTrip = 100 * time.Millisecond

// remoteDrop has its creator on shard 0, a bucket on shard 1 and two auctions on shard 2. Each read takes roundTrip.
type remoteDrop struct {
	isBucketStopped, isUnconfirmed, hasEndedAuction atomic.Bool
}

func (d *remoteDrop) readShard(ctx context.Context, id topology.ShardID, _ *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	if id == 1 && d.isBucketStopped.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(roundTrip)
	response := newDropResponse(0)
	drop := response.GetDrop()
	drop.Terms.AuctionCount, drop.OpenAuctionCount = 2, 2
	drop.AuctionListingIds = []uint64{topology.NewObjectID(2, 1), topology.NewObjectID(2, 3)}
	if d.hasEndedAuction.Load() {
		if drop.OpenAuctionCount--; id == 2 {
			drop.ShardEndedAuctionCount++
		}
	}
	if d.isUnconfirmed.Load() {
		drop.UnconfirmedRegions = []string{"west"}
	}
	return response, nil
}

// runReads calls body with a function that reads the drop, and compares the duration and stale mark with expected.
func runReads(t *testing.T, body func(drop *remoteDrop, requireRead func(expected string))) {
	virtualtime.RunTest(t, func(t *testing.T) {
		drop := new(remoteDrop)
		reader := newReaderAt(format.Latest, drop.readShard)
		body(drop, func(expected string) {
			t.Helper()
			startedAt := time.Now()
			response, err := reader.ReadDrop(t.Context(), getDropRequest)
			if actual := fmt.Sprint(time.Since(startedAt), " stale=", response.GetDrop().GetStale()); err != nil || actual != expected {
				t.Errorf("the read has %s and error=%v, expected %s", actual, err, expected)
			}
		})
		time.Sleep(bucketTimeout) // Ends the last probe.
	})
}

func TestAuctionsAreReadWithTheCreatorUntilOneHasEnded(t *testing.T) {
	runReads(t, func(drop *remoteDrop, requireRead func(string)) {
		requireRead("300ms stale=false")
		requireRead("100ms stale=false")
		drop.hasEndedAuction.Store(true)
		requireRead("200ms stale=false")
	})
}

func TestOnlyTheFirstReadWaitsForAStoppedCell(t *testing.T) {
	runReads(t, func(drop *remoteDrop, requireRead func(string)) {
		requireRead("300ms stale=false")
		drop.isBucketStopped.Store(true)
		requireRead("750ms stale=true")
		for range 30 {
			requireRead("100ms stale=true")
		}
		drop.isBucketStopped.Store(false)
		time.Sleep(silenceDuration + bucketTimeout)
		requireRead("100ms stale=false")

		drop.isUnconfirmed.Store(true)
		requireRead("820ms stale=true")
		requireRead("100ms stale=true")
	})
}
