package drop_test

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

type sizeCountingReader struct {
	kv.Reader
	sizeBytes int
}

func (r *sizeCountingReader) Get(key []byte) ([]byte, error) {
	value, err := r.Reader.Get(key)
	r.sizeBytes += len(value)
	return value, err
}

// A read of the store runs on another goroutine, which takes measurably longer.
func TestHiddenAuctionsAndUnusedIDsAllReadTheStore(t *testing.T) {
	t.Parallel()
	requireEqualHiddenAuctionReads(t, economytest.NewCheckedWorld(t))
}

func TestCancelledHiddenAuctionOfVersion3ReadsLikeUnusedID(t *testing.T) {
	t.Parallel()
	requireEqualHiddenAuctionReads(t, economytest.NewVersion3World(t))
}

// requireEqualHiddenAuctionReads creates two hidden drops under the version of w, and cancels one under the latest.
// The first two calls of get_listing after a start must read as many bytes from the store for their auctions as for an unused ID.
func requireEqualHiddenAuctionReads(t *testing.T, w *economytest.World) {
	createAuction := func() (dropID, listingID uint64) {
		dropID = w.CreateDrop(fmt.Sprintf("announces_at: %d opens_at: %[1]d %s", w.Now.Add(time.Hour), southAuctionTerms))
		return dropID, w.GetDrop(dropID).GetAuctionListingIds()[0]
	}
	_, open := createAuction()
	cancelledDrop, cancelled := createAuction()
	w.SetVersion(format.Latest)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, cancelledDrop, "CANCEL")
	w.AdvanceWithEntries(time.Minute)
	readSizes := map[string][]int{}
	for name, id := range map[string]uint64{"open": open, "cancelled": cancelled, "unused": cancelled + 1} {
		w.RequireReload()
		query := &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: id}}
		leader := &w.ByID[economytest.SouthShard].Leader
		for range 2 {
			_, readDisk := leader.Reader.Query(&sunreachv1.ReadRequest{Query: query})
			economytest.RequireEqual(t, name+" reads the store", readDisk != nil, true)
			store := &sizeCountingReader{Reader: leader.Store}
			_, err := readDisk(store)
			economytest.RequireNoError(t, err)
			readSizes[name] = append(readSizes[name], store.sizeBytes)
		}
		economytest.RequireEqual(t, "code of "+name, w.SendQuery("get_listing {listing_id: %d}", id).GetError().GetCode(), "listing_not_found")
	}
	for _, name := range []string{"open", "cancelled"} {
		economytest.RequireEqual(t, "bytes that the reads of the "+name+" auction decode", fmt.Sprint(readSizes[name]), fmt.Sprint(readSizes["unused"]))
	}
}
