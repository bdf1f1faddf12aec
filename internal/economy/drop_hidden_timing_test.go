package economy_test

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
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
	readSizes := measureHiddenAuctionReads(t, newCheckedWorld(t))
	for _, name := range []string{"open", "cancelled"} {
		requireEqual(t, "bytes that the read of the "+name+" auction decodes", readSizes[name], readSizes["unused"])
	}
}

func TestCancelledHiddenAuctionOfVersion3ReadsLikeUnusedID(t *testing.T) {
	t.Parallel()
	var failure error
	if readSizes := measureHiddenAuctionReads(t, newVersion3World(t)); readSizes["cancelled"] != readSizes["unused"] {
		failure = fmt.Errorf("the reads decode different numbers of bytes: %v", readSizes)
	}
	expectedfailure.Require(t, "followup-5", failure)
}

// measureHiddenAuctionReads creates two hidden drops under the version of w, and cancels one under the latest.
// It returns the bytes that get_listing reads from the store for their auctions and for an unused ID.
func measureHiddenAuctionReads(t *testing.T, w *world) map[string]int {
	createAuction := func() (dropID, listingID uint64) {
		dropID = w.createDrop(fmt.Sprintf("announces_at: %d opens_at: %[1]d %s", w.now.Add(time.Hour), southAuctionTerms))
		return dropID, w.getDrop(dropID).GetAuctionListingIds()[0]
	}
	_, open := createAuction()
	cancelledDrop, cancelled := createAuction()
	w.setVersion(format.Latest)
	w.requireWrite("ok", operator, controlDropFormat, cancelledDrop, "CANCEL")
	w.advanceWithEntries(time.Minute)
	w.requireReload()
	readSizes := map[string]int{}
	for name, id := range map[string]uint64{"open": open, "cancelled": cancelled, "unused": cancelled + 1} {
		query := &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: id}}
		leader := &w.byID[southShard].leader
		_, readDisk := leader.reader.Query(&sunreachv1.ReadRequest{Query: query})
		requireEqual(t, name+" reads the store", readDisk != nil, true)
		store := &sizeCountingReader{Reader: leader.store}
		_, err := readDisk(store)
		requireNoError(t, err)
		readSizes[name] = store.sizeBytes
		requireEqual(t, "code of "+name, w.sendQuery("get_listing {listing_id: %d}", id).GetError().GetCode(), "listing_not_found")
	}
	return readSizes
}
