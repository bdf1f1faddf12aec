package market_test

import (
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestRefusedBidsKeepOnlyTheirAuctionOpenForABoundedTime(t *testing.T) {
	t.Parallel()
	for _, refusingShard := range []topology.ShardID{0, economytest.WestShard} {
		w := economytest.NewCheckedWorld(t)
		seller := w.AddPlayer(0, 1000)
		id, otherID := w.ListOre(seller, 1, "auction {starting_bid: 10}"), w.ListOre(seller, 1, "auction {starting_bid: 10}")
		closesAt := w.GetListing(id).GetClosesAt()
		isOpen := func(id uint64) bool { return w.GetListing(id).GetState() == sunreachv1.ListingState_LISTING_STATE_OPEN }
		refuseBids := func(secondCount int) {
			for range secondCount {
				w.ByID[refusingShard].Builder.AddRefusedBid(id)
				w.RunUntilIdle()
				w.AdvanceWithEntries(time.Second)
			}
		}
		refuseBids(1)
		economytest.RequireEqual(t, "closes_at after an early refusal", w.GetListing(id).GetClosesAt(), closesAt)
		w.AdvanceWithEntries(time.UnixMicro(closesAt).Sub(w.Now.Time()) - time.Second)
		refuseBids(60)
		w.RequireReload()
		economytest.RequireEqual(t, "the auctions are open 59 s after closes_at", [2]bool{isOpen(id), isOpen(otherID)}, [2]bool{true, false})
		refuseBids(2)
		economytest.RequireEqual(t, "the auction is open 61 s after closes_at", isOpen(id), false)
	}
}

func TestRefusedBidIsNotLoggedBeforeVersion5(t *testing.T) {
	t.Parallel()
	builder := &economytest.NewCheckedWorldAt(t, format.Version4).Shards[0].Builder
	builder.Version = format.Version4
	builder.AddRefusedBid(1)
	economytest.RequireEqual(t, "size of the entry's parts", builder.SizeBytes(), 0)
}

func TestBidThatExceedsThePendingLimitKeepsItsAuctionOpen(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, bidder := w.ListOre(w.AddPlayer(0, 1000), 1, "auction {starting_bid: 10}"), w.AddPlayer(economytest.WestShard, 1_000_000)
	closesAt := w.GetListing(id).GetClosesAt()
	w.AdvanceWithEntries(time.UnixMicro(closesAt).Sub(w.Now.Time()) - time.Second)
	var keys []command.KeyID
	for range 25_000 {
		keys = append(keys, w.QueueWrite(bidder, w.NewKey(), "bid {listing_id: %d currency: 'gold' amount: 10}", id))
	}
	w.RunUntilIdle()
	if codes := w.CountCodes(keys); !strings.Contains(codes, "overloaded") {
		t.Fatalf("the bids have codes %s, expected some to be refused", codes)
	}
	if actual := w.GetListing(id).GetClosesAt(); actual <= closesAt {
		t.Errorf("closes_at=%d after the refusals, expected it to exceed %d", actual, closesAt)
	}
}
