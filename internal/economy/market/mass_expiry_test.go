package market_test

import (
	"errors"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestMassExpiryOfListingsDelaysNoAuction(t *testing.T) {
	t.Parallel()
	const listingCount = 900
	w := economytest.NewCheckedWorld(t)
	seller := w.AddPlayer(0, 100_000)
	w.MintAsset(seller, "ore", listingCount)
	for range listingCount {
		w.QueueWrite(seller, w.NewKey(), "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: 60000 auction {starting_bid: 10}}")
	}
	w.RunUntilIdle()
	w.AdvanceWithEntries(10 * time.Millisecond)
	auction := w.ListOre(seller, 1, "auction {starting_bid: 10}")
	w.RequireWrite("ok", w.AddPlayer(0, 100), "bid {listing_id: %d currency: 'gold' amount: 10}", auction)
	w.AdvanceWithEntries(time.UnixMicro(w.GetListing(auction).GetClosesAt()).Sub(w.Now.Time()) - 200*time.Millisecond)
	w.Now = w.Now.Add(400 * time.Millisecond)
	w.CommitEntry(w.Shards[0])
	var failure error
	if w.Shards[0].Leader.State.GetView().Listings.IsOpen(auction) {
		failure = errors.New("an auction with a bid is settled only after the listings that expire before it")
	}
	expectedfailure.Require(t, "fixes7d-3", failure)
}
