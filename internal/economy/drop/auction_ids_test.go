package drop_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

const auctionCountFormat = "auction_count: %d auction {starting_bid: 1} auction_duration_ms: 1000 %s"

func TestRestoredWorldWaitsOnlyForTheAuctionsOfOneShard(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.BackUp()()
	w.AdvanceTime(11 * time.Second)
	// The east has three shards, and the west two.
	w.RequireWrite("id_rate_limited", economytest.Operator, economytest.CreateDropFormat, fmt.Sprintf(auctionCountFormat, 48, "regions: ['east', 'west']"))
	w.CreateDrop(fmt.Sprintf(auctionCountFormat, 40, "regions: ['east', 'west']"))
}

func TestAuctionsThatShareSequenceNumbersHaveDifferentIDs(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	dropIDsByListingID := map[uint64]uint64{}
	for _, regions := range []string{"", "regions: 'east'", "regions: ['east', 'west']"} {
		for auctionCount := 1; auctionCount <= 8; auctionCount++ {
			dropID := w.CreateDrop(fmt.Sprintf(auctionCountFormat, auctionCount, regions))
			for _, id := range w.GetDrop(dropID).GetAuctionListingIds() {
				economytest.RequireEqual(t, "earlier drop with the same listing", dropIDsByListingID[id], 0)
				dropIDsByListingID[id] = dropID
			}
		}
	}
	economytest.RequireEqual(t, "listing count", len(dropIDsByListingID), 3*36)
	w.AdvanceWithEntries(5 * time.Second)
	for id, dropID := range dropIDsByListingID {
		economytest.RequireEqual(t, "drop_id", w.GetListing(id).GetDropId(), dropID)
	}
	for id := range dropIDsByListingID {
		w.RestartReplica(w.Shards[0], &w.Shards[0].Leader) // The drops are dormant after a load.
		w.RequireWrite("listing_closed", economytest.Operator, "remove_listing {listing_id: %d}", id)
	}
}
