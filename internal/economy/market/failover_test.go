package market_test

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// injectFailover leaves the first shard without a leader for duration.
func injectFailover(w *economytest.World, duration time.Duration) {
	w.Now = w.Now.Add(duration)
	w.Shards[0].Builder.AddCellTime(hlc.EntryTime{FollowsFailover: true})
	w.CommitEntry(w.Shards[0])
	w.RunUntilIdle()
}

func isListingOpen(w *economytest.World, id uint64) bool {
	return w.GetListing(id).GetState() == sunreachv1.ListingState_LISTING_STATE_OPEN
}

func TestBidThatAFailoverDelaysPastTheCloseWins(t *testing.T) {
	t.Parallel()
	for version, expectedCode := range map[format.Version]string{format.Version4: "listing_closed", format.Latest: "ok"} {
		// The failover ends after the close, or so shortly before it that the bid is still being resent.
		for _, sinceClose := range []time.Duration{300 * time.Millisecond, -100 * time.Millisecond} {
			w := economytest.NewCheckedWorldAt(t, version)
			seller, bidder := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
			id, fixedPriceID := w.ListOre(seller, 1, "auction {starting_bid: 10}"), w.ListOre(seller, 1, "unit_price: 10")
			w.AdvanceWithEntries(hlc.Timestamp(w.GetListing(id).GetClosesAt()).Sub(w.Now) - 500*time.Millisecond)
			injectFailover(w, 500*time.Millisecond+sinceClose)
			w.RequireReload()
			w.AdvanceWithEntries(1900 * time.Millisecond)
			w.RequireWrite(expectedCode, bidder, economytest.BidFormat, id, 50)
			economytest.RequireEqual(t, "the fixed-price listing is open", isListingOpen(w, fixedPriceID), false)
			w.AdvanceWithEntries(100 * time.Millisecond)
			economytest.RequireEqual(t, "the auction is open 2 s after the failover", isListingOpen(w, id), false)
		}
	}
}

func TestRepeatedFailoversProlongAnAuctionForABoundedTime(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.ListOre(w.AddPlayer(0, 1000), 1, "auction {starting_bid: 10}")
	closesAt := hlc.Timestamp(w.GetListing(id).GetClosesAt())
	injectFailover(w, 500*time.Millisecond)
	w.AdvanceWithEntries(closesAt.Sub(w.Now) - 500*time.Millisecond)
	economytest.RequireEqual(t, "closes_at after an early failover", w.GetListing(id).GetClosesAt(), int64(closesAt))
	for range 120 {
		injectFailover(w, 500*time.Millisecond)
	}
	economytest.RequireEqual(t, "the auction is open 59.5 s after closes_at", isListingOpen(w, id), true)
	injectFailover(w, 500*time.Millisecond)
	economytest.RequireEqual(t, "the auction is open 60 s after closes_at", isListingOpen(w, id), false)
}

func TestFailoverReopensNoAuctionThatAwaitsItsSettlement(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, bidder := w.AddPlayer(0, 1000), w.AddPlayer(0, 1000)
	var id uint64
	for range 20 {
		id = w.ListOre(seller, 1, "auction {starting_bid: 10}")
	}
	w.AdvanceWithEntries(hlc.Timestamp(w.GetListing(id).GetClosesAt()).Sub(w.Now) - time.Microsecond)
	w.Now++
	w.CommitEntry(w.Shards[0])
	economytest.RequireEqual(t, "the due auction reads as open", isListingOpen(w, id), true)
	injectFailover(w, time.Microsecond)
	w.RequireWrite("listing_closed", bidder, economytest.BidFormat, id, 50)
}
