package market_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func requireHistory(w *economytest.World, id uint64, expected string) {
	w.T.Helper()
	var fields []string
	for _, event := range w.GetListing(id).GetHistory() {
		fields = append(fields, fmt.Sprintf("%s:%d@%d", event.GetKind(), event.GetQuantity(), event.GetPrice()))
	}
	economytest.RequireEqual(w.T, "history", strings.Join(fields, " "), expected)
}

func TestPartialPurchasesPayFeeAndReturnDeposit(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, seller, buyer string) {
		id := w.ListOre(seller, 10, "unit_price: 30")
		w.RequireAssets(seller, "gold=997")
		w.RequireWrite("price_too_high", buyer, economytest.BuyFormat, id, 1, 29)
		w.RequireWrite("insufficient_quantity", buyer, economytest.BuyFormat, id, 11, 30)
		w.RequireWrite("insufficient_funds", buyer, economytest.BuyFormat, id, 10, 101)
		w.RequireWrite("wrong_listing_kind", buyer, economytest.BidFormat, id, 300)
		w.RequireWrite("own_listing", seller, economytest.BuyFormat, id, 1, 30)
		w.RequireWrite("listing_not_found", buyer, economytest.BuyFormat, id+1, 1, 30)
		w.RequireWrite("not_seller", buyer, economytest.CancelFormat, id)
		w.MintAsset(buyer, "gems", 30)
		w.RequireWrite("currency_mismatch", buyer, "buy {listing_id: %d quantity: 1 currency: 'gems' max_unit_price: 30}", id)

		economytest.RequireEqual(t, "price", w.RequireWrite("ok", buyer, economytest.BuyFormat, id, 3, 50).Value, 90)
		w.RequireAssets(buyer, "gold=910 gems=30 ore=3")
		w.RequireAssets(seller, "gold=1082")
		w.RequireWrite("ok", buyer, economytest.BuyFormat, id, 7, 30)
		w.RequireAssets(seller, "gold=1285") // 1000 + 300 - 5 - 10
		w.RequireWrite("listing_closed", seller, economytest.CancelFormat, id)
		requireHistory(w, id, "sold:7@210 sold:3@90 created:10@30")
		w.RestartLeaders()
		requireHistory(w, id, "sold:7@210 sold:3@90 created:10@30")

		w.AdvanceTime(10 * 24 * time.Hour)
		w.ListOre(seller, 1, "unit_price: 1")
		w.AdvanceTime(10 * 24 * time.Hour)
		w.RestartLeaders()
		economytest.RequireEqual(t, "code after the retention", w.SendQuery("get_listing {listing_id: %d}", id).GetError().GetCode(), "listing_not_found")
	})
}

func TestLargeQuantitiesDoNotOverflow(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, seller, buyer string) {
		w.MintAsset(seller, "ore", 6_000_000_000)
		w.MintAsset(seller, "gems", 60_000_000)
		const format = "create_listing {item {asset: 'ore' quantity: 6000000000} currency: 'gems' unit_price: %d duration_ms: 5000}"
		w.RequireWrite("amount_overflow", seller, format, 1<<32)
		id := w.RequireWrite("ok", seller, format, 1).Reference
		w.RequireWrite("amount_overflow", buyer, economytest.BuyFormat, id, 1<<32, 1<<32)
		w.RequireWrite("amount_overflow", buyer, economytest.BuyFormat, id, 2, 1<<62)
		w.RequireWrite("ok", seller, economytest.CancelFormat, id)
		w.RequireAssets(seller, "gold=1000 ore=6000000000")
		w.RequireAssets(buyer, "gold=1000")
	})
}

func TestBidIncrementDoesNotOverflow(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, seller, bidder string) {
		otherBidder := w.AddPlayer(economytest.WestShard, 0)
		w.MintAsset(seller, "ore", 1)
		w.MintAsset(bidder, "gems", math.MaxInt64)
		w.MintAsset(otherBidder, "gems", math.MaxInt64)
		id := w.RequireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gems' auction {starting_bid: 1} duration_ms: 5000}").Reference
		const format = "bid {listing_id: %d currency: 'gems' amount: %d}"
		w.RequireWrite("ok", bidder, format, id, math.MaxInt64)
		w.RequireWrite("bid_too_low", otherBidder, format, id, math.MaxInt64)
		w.RequireWrite("bid_too_low", otherBidder, format, id, 5)
	})
}

func TestProceedsAndRefundsAboveLimitAreClaimable(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, seller, buyer string) {
		fixedID, auctionID := w.ListOre(seller, 1, "unit_price: 80"), w.ListOre(seller, 1, "auction {starting_bid: 50}")
		w.MintAsset(seller, "gold", 998_995)
		w.RequireWrite("ok", buyer, economytest.BuyFormat, fixedID, 1, 80)
		w.RequireAssets(seller, "gold=999995 claimable:gold=76")

		w.RequireWrite("ok", buyer, economytest.BidFormat, auctionID, 50)
		w.MintAsset(buyer, "gold", 1_000_000-870)
		w.RequireWrite("ok", w.AddPlayer(economytest.WestShard, 100), economytest.BidFormat, auctionID, 60)
		w.RequireAssets(buyer, "gold=1000000 ore=1 claimable:gold=50")
	})
}

func TestConcurrentBuyersGetOneSale(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, seller, buyer string) {
		id := w.ListOre(seller, 1, "unit_price: 80")
		buyers := []string{buyer, buyer}
		for index := range 98 {
			buyers = append(buyers, w.AddPlayer(w.Shards[index%len(w.Shards)].ID, 80))
		}
		var keys []command.KeyID
		for _, name := range buyers {
			keys = append(keys, w.QueueWrite(name, w.NewKey(), economytest.BuyFormat, id, 1, 80))
		}
		w.RunUntilIdle()
		economytest.RequireEqual(t, "codes", w.CountCodes(keys), "listing_closed:99 ok:1")
		w.RequireAssets(seller, "gold=1076")
	})
}

func TestCancelRacesWithSale(t *testing.T) {
	t.Parallel()
	for leadCycleCount := range 3 {
		economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, seller, buyer string) {
			w.RequireWrite("listing_not_found", seller, economytest.CancelFormat, 1) // It overtakes the creation, and stays rejected.
			id := w.ListOre(seller, 1, "unit_price: 80")
			buyKey := w.QueueWrite(buyer, w.NewKey(), economytest.BuyFormat, id, 1, 80)
			if leadCycleCount > 0 {
				w.RunCycle()
			}
			if leadCycleCount > 1 {
				w.RunCycle()
			}
			cancelKey := w.QueueWrite(seller, w.NewKey(), economytest.CancelFormat, id)
			w.RunUntilIdle()
			economytest.RequireEqual(t, "codes", w.CountCodes([]command.KeyID{buyKey, cancelKey}), "listing_closed:1 ok:1")
			if w.Results[buyKey].Code == command.CodeOK {
				w.RequireAssets(seller, "gold=1076")
				w.RequireAssets(buyer, "gold=920 ore=1")
			} else {
				w.RequireAssets(seller, "gold=1000 ore=1")
				w.RequireAssets(buyer, "gold=1000")
			}
		})
	}
}

func TestAuctionSurvivesRestartAndPaysOnce(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, seller, bidder string) {
		otherBidder := w.AddPlayer(economytest.WestShard, 1000)
		id := w.ListOre(seller, 5, "auction {starting_bid: 100 min_increment: 10}")
		w.RequireWrite("bid_too_low", otherBidder, economytest.BidFormat, id, 99)
		w.RequireWrite("ok", otherBidder, economytest.BidFormat, id, 100)
		w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 109)
		w.RequireWrite("ok", bidder, economytest.BidFormat, id, 110)
		w.RequireWrite("ok", bidder, economytest.BidFormat, id, 200)
		w.RequireWrite("bid_too_low", otherBidder, economytest.BidFormat, id, 200)
		w.RequireWrite("listing_has_bids", seller, economytest.CancelFormat, id)
		w.RestartLeaders()
		w.RequireAssets(bidder, "gold=800 held:gold=200")
		economytest.RequireEqual(t, "leading bid", w.SendQuery("list_player_bids {player: %q}", bidder).GetBidPage().GetBids()[0].GetListingId(), id)
		w.AdvanceTime(time.Minute)
		w.RequireAssets(bidder, "gold=800 ore=5")
		w.RequireAssets(otherBidder, "gold=1000")
		w.RequireAssets(seller, "gold=1190")
		requireHistory(w, id, "sold:5@200 bid:5@200 bid:5@110 bid:5@100 created:5@100")
	})
}

func TestBuyoutPaysBuyoutPrice(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, seller, bidder string) {
		otherBidder := w.AddPlayer(economytest.WestShard, 1000)
		serial := w.RequireWrite("ok", seller, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1 attributes: 'keen'}}").Reference
		id := w.RequireWrite("ok", seller, `create_listing {item {asset: 'sword' quantity: 1 serial: %d} currency: 'gold' duration_ms: 5000
			auction {starting_bid: 10 min_increment: 50 buyout_price: 100}}`, serial).Reference
		economytest.RequireEqual(t, "listed attributes", w.GetListing(id).GetItem().GetAttributes(), "keen")
		w.RequireWrite("ok", otherBidder, economytest.BidFormat, id, 90)
		result := w.RequireWrite("ok", bidder, economytest.BidFormat, id, 120)
		economytest.RequireEqual(t, "price and serial", [2]uint64{uint64(result.Value), result.Reference}, [2]uint64{100, serial})
		w.RequireAssets(bidder, "gold=900 sword=1(keen)")
		w.RequireAssets(otherBidder, "gold=1000")
	})
}

func TestCloseBelowReserveRefundsBidder(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, seller, bidder string) {
		id := w.ListOre(seller, 1, "auction {starting_bid: 100 reserve_price: 500}")
		w.RequireWrite("ok", bidder, economytest.BidFormat, id, 499)
		w.AdvanceTime(time.Minute)
		w.RequireAssets(bidder, "gold=1000")
		w.RequireAssets(seller, "gold=999 ore=1")
		economytest.RequireEqual(t, "state", w.GetListing(id).GetState(), sunreachv1.ListingState_LISTING_STATE_EXPIRED)
	})
}

func TestExtensionIsCapped(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, seller, bidder string) {
		id := w.ListOre(seller, 1, "auction {starting_bid: 1 extension_ms: 10000 max_extension_ms: 15000}")
		for index, step := range []struct{ waitSeconds, closesAtSeconds int }{{10, 60}, {49, 69}, {9, 75}, {6, 75}} {
			w.AdvanceTime(time.Duration(step.waitSeconds) * time.Second)
			w.RequireWrite("ok", bidder, economytest.BidFormat, id, index+1)
			economytest.RequireEqual(t, "closes_at", w.GetListing(id).GetClosesAt(), int64(economytest.StartTime.Add(time.Duration(step.closesAtSeconds)*time.Second)))
			w.RestartLeaders()
		}
		w.AdvanceTime(time.Second)
		w.RequireAssets(bidder, "gold=996 ore=1")
	})
}

func TestFullInventoryParksWonItem(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, seller, bidder string) {
		w.RequireWrite("ok", bidder, economytest.BidFormat, w.ListOre(seller, 3, "auction {starting_bid: 50}"), 50)
		w.MintAsset(bidder, "wood", 1)
		w.MintAsset(bidder, "sword", 4)
		w.AdvanceTime(time.Hour)
		w.RequireWrite("ok", bidder, "claim_deliveries {}")
		w.RequireAssets(bidder, "gold=950 wood=1 sword=1 sword=1 sword=1 claimable:ore=3 claimable:sword=1")
		w.RequireWrite("ok", bidder, "sink {reason: 'r' amounts {asset: 'wood' quantity: 1}}")
		w.RestartLeaders()
		w.RequireWrite("ok", bidder, "claim_deliveries {}")
		w.RequireWrite("ok", bidder, "claim_deliveries {}")
		w.RequireAssets(bidder, "gold=950 ore=3 sword=1 sword=1 sword=1 claimable:sword=1")
	})
}

func TestOutbidRefundCrossesPartitionOnce(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, ana, kai := w.AddPlayer(0, 100), w.AddPlayer(economytest.WestShard, 100), w.AddPlayer(1, 100)
	id := w.ListOre(seller, 1, "auction {starting_bid: 50}")
	w.RequireWrite("ok", ana, economytest.BidFormat, id, 50)
	w.IsolateRegion(1, true)
	w.RequireWrite("ok", kai, economytest.BidFormat, id, 60)
	w.AdvanceTime(5 * time.Minute)
	w.RequireAssets(ana, "gold=50 held:gold=50")
	w.HealNetwork()
	w.RequireAssets(ana, "gold=100")
}

func TestBidDelayedPastCloseIsRefunded(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, ana, kai := w.AddPlayer(0, 100), w.AddPlayer(economytest.WestShard, 100), w.AddPlayer(1, 100)
	id, key := w.ListOre(seller, 1, "auction {starting_bid: 50}"), w.NewKey()
	w.RequireWrite("ok", kai, economytest.BidFormat, id, 50)
	w.IsolateRegion(1, false)
	w.RequireKeyedWrite("pending", ana, key, economytest.BidFormat, id, 90)
	w.IsolateRegion(1, true)
	w.AdvanceWithEntries(time.Minute)
	w.AdvanceTime(30 * time.Hour) // A pending key outlives the retention.
	w.RestartLeaders()
	w.RequireKeyedWrite("key_conflict", ana, key, economytest.BidFormat, id, 91)
	w.RequireKeyedWrite("pending", ana, key, economytest.BidFormat, id, 90)
	economytest.RequireEqual(t, "queued message count", w.ByID[economytest.WestShard].Leader.State.Outbox().Len(), 1)
	economytest.RequireEqual(t, "owner region", w.GetPlayer(ana).GetPendingRequests()[0].GetOwnerRegion(), "east")
	w.HealNetwork()
	w.RequireKeyedWrite("listing_closed", ana, key, economytest.BidFormat, id, 90)
	w.RequireAssets(ana, "gold=100")
	w.RequireAssets(kai, "gold=50 ore=1")
}

func TestFactsRejectWithoutRoundTrip(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, bidder := w.AddPlayer(0, 100), w.AddPlayer(economytest.WestShard, 1000)
	id := w.ListOre(seller, 1, "auction {starting_bid: 10 min_increment: 5}")
	w.RequireWrite("ok", bidder, economytest.BidFormat, id, 40)
	w.RequireWrite("ok", w.AddPlayer(0, 100), economytest.BidFormat, id, 50) // A winner's shard would learn of the close.
	w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 54)
	w.IsolateRegion(1, true)
	w.RestartLeaders()
	economytest.RequireEqual(t, "is from fact", w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 54).IsFromFact, true)
	w.AdvanceTime(time.Hour)
	w.RequireWrite("region_unreachable", bidder, economytest.BidFormat, id, 55) // The end time alone is no fact.
	w.HealNetwork()
	economytest.RequireEqual(t, "is from fact", w.RequireWrite("listing_closed", bidder, economytest.BidFormat, id, 55).IsFromFact, false)
	w.IsolateRegion(1, true)
	w.RequireWrite("listing_closed", bidder, economytest.BidFormat, id, 55)
}

func TestPendingLimitShedsOnlyTheHotTarget(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, bidder := w.AddPlayer(economytest.WestShard, 100), w.AddPlayer(0, 1_000_000)
	hotID, coldID := w.ListOre(seller, 1, "auction {starting_bid: 1}"), w.ListOre(seller, 1, "auction {starting_bid: 1}")
	w.IsolateRegion(1, false)
	var keys []command.KeyID
	for range 8200 {
		keys = append(keys, w.QueueWrite(bidder, w.NewKey(), economytest.BidFormat, hotID, 1))
	}
	w.RequireWrite("pending", bidder, economytest.BidFormat, coldID, 1)
	economytest.RequireEqual(t, "codes", w.CountCodes(keys), "overloaded:8 pending:8192")
	w.HealNetwork()
	w.RequireWrite("ok", bidder, economytest.BidFormat, hotID, 2)
	w.RequireAssets(bidder, "gold=999997 held:gold=3")
}

func TestMassExpiryIsSpreadOverEntries(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, buyer := w.AddPlayer(0, 0), w.AddPlayer(0, 10)
	const listingCount = 1000
	w.MintAsset(seller, "ore", listingCount)
	var lastKey command.KeyID
	for range listingCount {
		lastKey = w.QueueWrite(seller, w.NewKey(), "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' unit_price: 1 duration_ms: 1000}")
	}
	w.RunUntilIdle()
	seenCount := 0
	for pageToken := ""; seenCount == 0 || pageToken != ""; {
		page := w.SendQuery("list_player_listings {player: %q page_size: 300 page_token: %q}", seller, pageToken).GetListingPage()
		seenCount, pageToken = seenCount+len(page.GetListings()), page.GetNextPageToken()
	}
	economytest.RequireEqual(t, "paged listing count", seenCount, listingCount)

	w.Now = w.Now.Add(time.Second)
	buyKey := w.QueueWrite(buyer, w.NewKey(), economytest.BuyFormat, w.Results[lastKey].Reference, 1, 1)
	w.RunCycle()
	w.RequireCode(buyKey, "listing_closed") // Its timer has not fired yet.
	economytest.RequireEqual(t, "open listing count", w.Shards[0].Leader.State.GetCounts().Listings, listingCount-256-1)
	w.RunUntilIdle()
	w.RequireAssets(seller, "ore=1000")
}

func TestListingKeepsItsLatestEvents(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, bidder := w.AddPlayer(0, 0), w.AddPlayer(economytest.WestShard, 1000)
	id, expected := w.ListOre(seller, 1, "auction {starting_bid: 1}"), "created:1@1"
	for amount := 1; amount <= 40; amount++ {
		if w.RequireWrite("ok", bidder, economytest.BidFormat, id, amount); amount > 40-16 {
			expected = fmt.Sprintf("bid:1@%d %s", amount, expected)
		}
	}
	requireHistory(w, id, expected)
	w.RestartLeaders()
	requireHistory(w, id, expected)
}
