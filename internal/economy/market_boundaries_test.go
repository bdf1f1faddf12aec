package economy_test

import (
	"fmt"
	"testing"
	"time"
)

func TestFeesSoFarAreTheRateOfTheSalesSoFar(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, buyer := w.addPlayer(0, 1000), w.addPlayer(1, 1000)
	listingID := w.listOre(seller, 14, "unit_price: 7") // Its deposit rounds to zero.
	for sales := int64(7); sales <= 98; sales += 7 {
		w.requireWrite("ok", buyer, buyFormat, listingID, 1, 7)
		w.requireAssets(seller, fmt.Sprint("gold=", 1000+sales-(sales+19)/20))
	}
}

func TestRescheduleThatArrivesAfterAnAuctionClosedLeavesItClosed(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	bidder := w.addPlayer(westShard, 1000)
	dropID := w.createDrop(fmt.Sprintf("opens_at: %d %s", w.now.Add(time.Hour), dropAuctionTerms))
	auctionID := w.getDrop(dropID).GetAuctionListingIds()[1]
	w.isolateRegion(1, true)
	w.requireWrite("ok", operator, rescheduleFormat, dropID, w.now.Add(3*time.Hour))
	w.advanceTime(time.Hour)
	w.requireWrite("ok", bidder, bidFormat, auctionID, 10)
	w.advanceWithEntries(time.Minute)
	w.advanceTime(time.Hour)
	w.healNetwork()
	requireEqual(t, "state", w.getListing(auctionID).GetState().String(), "LISTING_STATE_SOLD")
}

func TestOutageDuringTheSweepOfAnotherReachesEveryAuction(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller := w.addPlayer(0, 1000)
	const switchFormat = "set_switch {feature: FEATURE_TRADING enabled: %t}"
	firstID := w.listOre(seller, 1, "auction {starting_bid: 1}")
	closesAt := w.getListing(firstID).GetClosesAt()
	w.mintAsset(seller, "ore", 100)
	for range 100 {
		w.queueWrite(seller, w.newKey(), "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 60000 auction {starting_bid: 1}}")
	}
	w.runUntilIdle()
	// The entry that starts the second outage sweeps only the first auctions.
	for _, isEnabled := range []bool{false, true, false, true} {
		if isEnabled {
			w.now = w.now.Add(time.Second)
		}
		w.queueWrite(seller, w.newKey(), switchFormat, isEnabled)
		w.commitEntry(w.shards[0])
	}
	w.runUntilIdle()
	requireEqual(t, "closes_at", w.getListing(firstID).GetClosesAt(), closesAt+(2*time.Second).Microseconds())
}

func TestOutbidPlayerListsNoBid(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, ana, kai string) {
		auctionID := w.listOre(w.addPlayer(0, 1000), 1, "auction {starting_bid: 10}")
		w.requireWrite("ok", ana, bidFormat, auctionID, 10)
		w.requireWrite("ok", kai, bidFormat, auctionID, 20)
		for player, expectedCount := range map[string]int{ana: 0, kai: 1} {
			requireEqual(t, "bid count of "+player, len(w.sendQuery("list_player_bids {player: %q}", player).GetBidPage().GetBids()), expectedCount)
		}
	})
}
