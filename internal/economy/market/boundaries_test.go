package market_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestFeesSoFarAreTheRateOfTheSalesSoFar(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, buyer := w.AddPlayer(0, 1000), w.AddPlayer(1, 1000)
	listingID := w.ListOre(seller, 14, "unit_price: 7") // Its deposit rounds to zero.
	for sales := int64(7); sales <= 98; sales += 7 {
		w.RequireWrite("ok", buyer, economytest.BuyFormat, listingID, 1, 7)
		w.RequireAssets(seller, fmt.Sprint("gold=", 1000+sales-(sales+19)/20))
	}
}

func TestRescheduleThatArrivesAfterAnAuctionClosedLeavesItClosed(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	bidder := w.AddPlayer(economytest.WestShard, 1000)
	dropID := w.CreateDrop(fmt.Sprintf("opens_at: %d %s", w.Now.Add(time.Hour), economytest.DropAuctionTerms))
	auctionID := w.GetDrop(dropID).GetAuctionListingIds()[1]
	w.IsolateRegion(1, true)
	w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, dropID, w.Now.Add(3*time.Hour))
	w.AdvanceTime(time.Hour)
	w.RequireWrite("ok", bidder, economytest.BidFormat, auctionID, 10)
	w.AdvanceWithEntries(time.Minute)
	w.AdvanceTime(time.Hour)
	w.HealNetwork()
	economytest.RequireEqual(t, "state", w.GetListing(auctionID).GetState().String(), "LISTING_STATE_SOLD")
}

func TestOutageDuringTheSweepOfAnotherReachesEveryAuction(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller := w.AddPlayer(0, 1000)
	const switchFormat = "set_switch {feature: FEATURE_TRADING enabled: %t}"
	firstID := w.ListOre(seller, 1, "auction {starting_bid: 1}")
	closesAt := w.GetListing(firstID).GetClosesAt()
	w.MintAsset(seller, "ore", 100)
	for range 100 {
		w.QueueWrite(seller, w.NewKey(), "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 60000 auction {starting_bid: 1}}")
	}
	w.RunUntilIdle()
	// The entry that starts the second outage sweeps only the first auctions.
	for _, isEnabled := range []bool{false, true, false, true} {
		if isEnabled {
			w.Now = w.Now.Add(time.Second)
		}
		w.QueueWrite(seller, w.NewKey(), switchFormat, isEnabled)
		w.CommitEntry(w.Shards[0])
	}
	w.RunUntilIdle()
	economytest.RequireEqual(t, "closes_at", w.GetListing(firstID).GetClosesAt(), closesAt+(2*time.Second).Microseconds())
}

func TestOutbidPlayerListsNoBid(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		auctionID := w.ListOre(w.AddPlayer(0, 1000), 1, "auction {starting_bid: 10}")
		w.RequireWrite("ok", ana, economytest.BidFormat, auctionID, 10)
		w.RequireWrite("ok", kai, economytest.BidFormat, auctionID, 20)
		for player, expectedCount := range map[string]int{ana: 0, kai: 1} {
			economytest.RequireEqual(t, "bid count of "+player, len(w.SendQuery("list_player_bids {player: %q}", player).GetBidPage().GetBids()), expectedCount)
		}
	})
}
