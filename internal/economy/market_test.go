package economy_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

var westShard = topology.NewShardID(1, 1)

func (w *world) requireHistory(id uint64, expected string) {
	w.t.Helper()
	var fields []string
	for _, event := range w.getListing(id).GetHistory() {
		fields = append(fields, fmt.Sprintf("%s:%d@%d", event.GetKind(), event.GetQuantity(), event.GetPrice()))
	}
	requireEqual(w.t, "history", strings.Join(fields, " "), expected)
}

func TestPartialPurchasesPayFeeAndReturnDeposit(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, seller, buyer string) {
		id := w.listOre(seller, 10, "unit_price: 30")
		w.requireAssets(seller, "gold=997")
		w.requireWrite("price_too_high", buyer, buyFormat, id, 1, 29)
		w.requireWrite("insufficient_quantity", buyer, buyFormat, id, 11, 30)
		w.requireWrite("insufficient_funds", buyer, buyFormat, id, 10, 101)
		w.requireWrite("wrong_listing_kind", buyer, bidFormat, id, 300)
		w.requireWrite("own_listing", seller, buyFormat, id, 1, 30)
		w.requireWrite("listing_not_found", buyer, buyFormat, id+1, 1, 30)
		w.requireWrite("not_seller", buyer, cancelFormat, id)
		w.mintAsset(buyer, "gems", 30)
		w.requireWrite("currency_mismatch", buyer, "buy {listing_id: %d quantity: 1 currency: 'gems' max_unit_price: 30}", id)

		requireEqual(t, "price", w.requireWrite("ok", buyer, buyFormat, id, 3, 50).Value, 90)
		w.requireAssets(buyer, "gold=910 gems=30 ore=3")
		w.requireAssets(seller, "gold=1082")
		w.requireWrite("ok", buyer, buyFormat, id, 7, 30)
		w.requireAssets(seller, "gold=1285") // 1000 + 300 - 5 - 10
		w.requireWrite("listing_closed", seller, cancelFormat, id)
		w.requireHistory(id, "sold:7@210 sold:3@90 created:10@30")
		w.restartLeaders()
		w.requireHistory(id, "sold:7@210 sold:3@90 created:10@30")

		w.advanceTime(10 * 24 * time.Hour)
		w.listOre(seller, 1, "unit_price: 1")
		w.advanceTime(10 * 24 * time.Hour)
		w.restartLeaders()
		requireEqual(t, "code after the retention", w.sendQuery("get_listing {listing_id: %d}", id).GetError().GetCode(), "listing_not_found")
	})
}

func TestLargeQuantitiesDoNotOverflow(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, seller, buyer string) {
		w.mintAsset(seller, "ore", 6_000_000_000)
		w.mintAsset(seller, "gems", 60_000_000)
		const format = "create_listing {item {asset: 'ore' quantity: 6000000000} currency: 'gems' unit_price: %d duration_ms: 5000}"
		w.requireWrite("amount_overflow", seller, format, 1<<32)
		id := w.requireWrite("ok", seller, format, 1).Reference
		w.requireWrite("amount_overflow", buyer, buyFormat, id, 1<<32, 1<<32)
		w.requireWrite("amount_overflow", buyer, buyFormat, id, 2, 1<<62)
		w.requireWrite("ok", seller, cancelFormat, id)
		w.requireAssets(seller, "gold=1000 ore=6000000000")
		w.requireAssets(buyer, "gold=1000")
	})
}

func TestBidIncrementDoesNotOverflow(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, seller, bidder string) {
		otherBidder := w.addPlayer(westShard, 0)
		w.mintAsset(seller, "ore", 1)
		w.mintAsset(bidder, "gems", math.MaxInt64)
		w.mintAsset(otherBidder, "gems", math.MaxInt64)
		id := w.requireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gems' auction {starting_bid: 1} duration_ms: 5000}").Reference
		const format = "bid {listing_id: %d currency: 'gems' amount: %d}"
		w.requireWrite("ok", bidder, format, id, math.MaxInt64)
		w.requireWrite("bid_too_low", otherBidder, format, id, math.MaxInt64)
		w.requireWrite("bid_too_low", otherBidder, format, id, 5)
	})
}

func TestProceedsAndRefundsAboveLimitAreClaimable(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, seller, buyer string) {
		fixedID, auctionID := w.listOre(seller, 1, "unit_price: 80"), w.listOre(seller, 1, "auction {starting_bid: 50}")
		w.mintAsset(seller, "gold", 998_995)
		w.requireWrite("ok", buyer, buyFormat, fixedID, 1, 80)
		w.requireAssets(seller, "gold=999995 claimable:gold=76")

		w.requireWrite("ok", buyer, bidFormat, auctionID, 50)
		w.mintAsset(buyer, "gold", 1_000_000-870)
		w.requireWrite("ok", w.addPlayer(westShard, 100), bidFormat, auctionID, 60)
		w.requireAssets(buyer, "gold=1000000 ore=1 claimable:gold=50")
	})
}

func TestConcurrentBuyersGetOneSale(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, seller, buyer string) {
		id := w.listOre(seller, 1, "unit_price: 80")
		buyers := []string{buyer, buyer}
		for index := range 98 {
			buyers = append(buyers, w.addPlayer(w.shards[index%len(w.shards)].id, 80))
		}
		var keys []command.KeyID
		for _, name := range buyers {
			keys = append(keys, w.queueWrite(name, w.newKey(), buyFormat, id, 1, 80))
		}
		w.runUntilIdle()
		requireEqual(t, "codes", w.countCodes(keys), "listing_closed:99 ok:1")
		w.requireAssets(seller, "gold=1076")
	})
}

func TestCancelRacesWithSale(t *testing.T) {
	t.Parallel()
	for leadCycleCount := range 3 {
		runPlacements(t, func(t *testing.T, w *world, seller, buyer string) {
			w.requireWrite("listing_not_found", seller, cancelFormat, 1) // It overtakes the creation, and stays rejected.
			id := w.listOre(seller, 1, "unit_price: 80")
			buyKey := w.queueWrite(buyer, w.newKey(), buyFormat, id, 1, 80)
			if leadCycleCount > 0 {
				w.runCycle()
			}
			if leadCycleCount > 1 {
				w.runCycle()
			}
			cancelKey := w.queueWrite(seller, w.newKey(), cancelFormat, id)
			w.runUntilIdle()
			requireEqual(t, "codes", w.countCodes([]command.KeyID{buyKey, cancelKey}), "listing_closed:1 ok:1")
			if w.results[buyKey].Code == command.CodeOK {
				w.requireAssets(seller, "gold=1076")
				w.requireAssets(buyer, "gold=920 ore=1")
			} else {
				w.requireAssets(seller, "gold=1000 ore=1")
				w.requireAssets(buyer, "gold=1000")
			}
		})
	}
}

func TestAuctionSurvivesRestartAndPaysOnce(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, seller, bidder string) {
		otherBidder := w.addPlayer(westShard, 1000)
		id := w.listOre(seller, 5, "auction {starting_bid: 100 min_increment: 10}")
		w.requireWrite("bid_too_low", otherBidder, bidFormat, id, 99)
		w.requireWrite("ok", otherBidder, bidFormat, id, 100)
		w.requireWrite("bid_too_low", bidder, bidFormat, id, 109)
		w.requireWrite("ok", bidder, bidFormat, id, 110)
		w.requireWrite("ok", bidder, bidFormat, id, 200)
		w.requireWrite("bid_too_low", otherBidder, bidFormat, id, 200)
		w.requireWrite("listing_has_bids", seller, cancelFormat, id)
		w.restartLeaders()
		w.requireAssets(bidder, "gold=800 held:gold=200")
		requireEqual(t, "leading bid", w.sendQuery("list_player_bids {player: %q}", bidder).GetBidPage().GetBids()[0].GetListingId(), id)
		w.advanceTime(time.Minute)
		w.requireAssets(bidder, "gold=800 ore=5")
		w.requireAssets(otherBidder, "gold=1000")
		w.requireAssets(seller, "gold=1190")
		w.requireHistory(id, "sold:5@200 bid:5@200 bid:5@110 bid:5@100 created:5@100")
	})
}

func TestBuyoutPaysBuyoutPrice(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, seller, bidder string) {
		otherBidder := w.addPlayer(westShard, 1000)
		serial := w.requireWrite("ok", seller, "mint {reason: 'r' amounts {asset: 'sword' quantity: 1 attributes: 'keen'}}").Reference
		id := w.requireWrite("ok", seller, `create_listing {item {asset: 'sword' quantity: 1 serial: %d} currency: 'gold' duration_ms: 5000
			auction {starting_bid: 10 min_increment: 50 buyout_price: 100}}`, serial).Reference
		requireEqual(t, "listed attributes", w.getListing(id).GetItem().GetAttributes(), "keen")
		w.requireWrite("ok", otherBidder, bidFormat, id, 90)
		result := w.requireWrite("ok", bidder, bidFormat, id, 120)
		requireEqual(t, "price and serial", [2]uint64{uint64(result.Value), result.Reference}, [2]uint64{100, serial})
		w.requireAssets(bidder, "gold=900 sword=1(keen)")
		w.requireAssets(otherBidder, "gold=1000")
	})
}

func TestCloseBelowReserveRefundsBidder(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, seller, bidder string) {
		id := w.listOre(seller, 1, "auction {starting_bid: 100 reserve_price: 500}")
		w.requireWrite("ok", bidder, bidFormat, id, 499)
		w.advanceTime(time.Minute)
		w.requireAssets(bidder, "gold=1000")
		w.requireAssets(seller, "gold=999 ore=1")
		requireEqual(t, "state", w.getListing(id).GetState(), sunreachv1.ListingState_LISTING_STATE_EXPIRED)
	})
}

func TestExtensionIsCapped(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, seller, bidder string) {
		id := w.listOre(seller, 1, "auction {starting_bid: 1 extension_ms: 10000 max_extension_ms: 15000}")
		for index, step := range []struct{ waitSeconds, closesAtSeconds int }{{10, 60}, {49, 69}, {9, 75}, {6, 75}} {
			w.advanceTime(time.Duration(step.waitSeconds) * time.Second)
			w.requireWrite("ok", bidder, bidFormat, id, index+1)
			requireEqual(t, "closes_at", w.getListing(id).GetClosesAt(), int64(startTime.Add(time.Duration(step.closesAtSeconds)*time.Second)))
			w.restartLeaders()
		}
		w.advanceTime(time.Second)
		w.requireAssets(bidder, "gold=996 ore=1")
	})
}

func TestFullInventoryParksWonItem(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(_ *testing.T, w *world, seller, bidder string) {
		w.requireWrite("ok", bidder, bidFormat, w.listOre(seller, 3, "auction {starting_bid: 50}"), 50)
		w.mintAsset(bidder, "wood", 1)
		w.mintAsset(bidder, "sword", 4)
		w.advanceTime(time.Hour)
		w.requireWrite("ok", bidder, "claim_deliveries {}")
		w.requireAssets(bidder, "gold=950 wood=1 sword=1 sword=1 sword=1 claimable:ore=3 claimable:sword=1")
		w.requireWrite("ok", bidder, "sink {reason: 'r' amounts {asset: 'wood' quantity: 1}}")
		w.restartLeaders()
		w.requireWrite("ok", bidder, "claim_deliveries {}")
		w.requireWrite("ok", bidder, "claim_deliveries {}")
		w.requireAssets(bidder, "gold=950 ore=3 sword=1 sword=1 sword=1 claimable:sword=1")
	})
}

func TestOutbidRefundCrossesPartitionOnce(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, ana, kai := w.addPlayer(0, 100), w.addPlayer(westShard, 100), w.addPlayer(1, 100)
	id := w.listOre(seller, 1, "auction {starting_bid: 50}")
	w.requireWrite("ok", ana, bidFormat, id, 50)
	w.isolateRegion(1, true)
	w.requireWrite("ok", kai, bidFormat, id, 60)
	w.advanceTime(5 * time.Minute)
	w.requireAssets(ana, "gold=50 held:gold=50")
	w.healNetwork()
	w.requireAssets(ana, "gold=100")
}

func TestBidDelayedPastCloseIsRefunded(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, ana, kai := w.addPlayer(0, 100), w.addPlayer(westShard, 100), w.addPlayer(1, 100)
	id, key := w.listOre(seller, 1, "auction {starting_bid: 50}"), w.newKey()
	w.requireWrite("ok", kai, bidFormat, id, 50)
	w.isolateRegion(1, false)
	w.requireKeyedWrite("pending", ana, key, bidFormat, id, 90)
	w.isolateRegion(1, true)
	w.advanceWithEntries(time.Minute)
	w.advanceTime(30 * time.Hour) // A pending key outlives the retention.
	w.restartLeaders()
	w.requireKeyedWrite("key_conflict", ana, key, bidFormat, id, 91)
	w.requireKeyedWrite("pending", ana, key, bidFormat, id, 90)
	requireEqual(t, "queued message count", w.byID[westShard].leader.state.Outbox().Len(), 1)
	requireEqual(t, "owner region", w.getPlayer(ana).GetPendingRequests()[0].GetOwnerRegion(), "east")
	w.healNetwork()
	w.requireKeyedWrite("listing_closed", ana, key, bidFormat, id, 90)
	w.requireAssets(ana, "gold=100")
	w.requireAssets(kai, "gold=50 ore=1")
}

func TestRefusalDoesNotConsumeKey(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, buyer := w.addPlayer(0, 100), w.addPlayer(westShard, 100)
	id, key := w.listOre(seller, 1, "unit_price: 10"), w.newKey()
	w.isolateRegion(1, true)
	requireEqual(t, "region", w.requireKeyedWrite("region_unreachable", buyer, key, buyFormat, id, 1, 10).Region, 0)
	w.healNetwork()
	w.requireAssets(buyer, "gold=100")
	w.requireKeyedWrite("ok", buyer, key, buyFormat, id, 1, 10)
}

func TestFactsRejectWithoutRoundTrip(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, bidder := w.addPlayer(0, 100), w.addPlayer(westShard, 1000)
	id := w.listOre(seller, 1, "auction {starting_bid: 10 min_increment: 5}")
	w.requireWrite("ok", bidder, bidFormat, id, 40)
	w.requireWrite("ok", w.addPlayer(0, 100), bidFormat, id, 50) // A winner's shard would learn of the close.
	w.requireWrite("bid_too_low", bidder, bidFormat, id, 54)
	w.isolateRegion(1, true)
	w.restartLeaders()
	requireEqual(t, "is from fact", w.requireWrite("bid_too_low", bidder, bidFormat, id, 54).IsFromFact, true)
	w.advanceTime(time.Hour)
	w.requireWrite("region_unreachable", bidder, bidFormat, id, 55) // The end time alone is no fact.
	w.healNetwork()
	requireEqual(t, "is from fact", w.requireWrite("listing_closed", bidder, bidFormat, id, 55).IsFromFact, false)
	w.isolateRegion(1, true)
	w.requireWrite("listing_closed", bidder, bidFormat, id, 55)
}

func TestPendingLimitShedsOnlyTheHotTarget(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, bidder := w.addPlayer(westShard, 100), w.addPlayer(0, 1_000_000)
	hotID, coldID := w.listOre(seller, 1, "auction {starting_bid: 1}"), w.listOre(seller, 1, "auction {starting_bid: 1}")
	w.isolateRegion(1, false)
	var keys []command.KeyID
	for range 8200 {
		keys = append(keys, w.queueWrite(bidder, w.newKey(), bidFormat, hotID, 1))
	}
	w.requireWrite("pending", bidder, bidFormat, coldID, 1)
	requireEqual(t, "codes", w.countCodes(keys), "overloaded:8 pending:8192")
	w.healNetwork()
	w.requireWrite("ok", bidder, bidFormat, hotID, 2)
	w.requireAssets(bidder, "gold=999997 held:gold=3")
}

func TestMassExpiryIsSpreadOverEntries(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, buyer := w.addPlayer(0, 0), w.addPlayer(0, 10)
	const listingCount = 1000
	w.mintAsset(seller, "ore", listingCount)
	var lastKey command.KeyID
	for range listingCount {
		lastKey = w.queueWrite(seller, w.newKey(), "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' unit_price: 1 duration_ms: 1000}")
	}
	w.runUntilIdle()
	seenCount := 0
	for pageToken := ""; seenCount == 0 || pageToken != ""; {
		page := w.sendQuery("list_player_listings {player: %q page_size: 300 page_token: %q}", seller, pageToken).GetListingPage()
		seenCount, pageToken = seenCount+len(page.GetListings()), page.GetNextPageToken()
	}
	requireEqual(t, "paged listing count", seenCount, listingCount)

	w.now = w.now.Add(time.Second)
	buyKey := w.queueWrite(buyer, w.newKey(), buyFormat, w.results[lastKey].Reference, 1, 1)
	w.runCycle()
	w.requireCode(buyKey, "listing_closed") // Its timer has not fired yet.
	requireEqual(t, "open listing count", w.shards[0].leader.state.GetCounts().Listings, listingCount-256-1)
	w.runUntilIdle()
	w.requireAssets(seller, "ore=1000")
}

func TestListingKeepsItsLatestEvents(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, bidder := w.addPlayer(0, 0), w.addPlayer(westShard, 1000)
	id, expected := w.listOre(seller, 1, "auction {starting_bid: 1}"), "created:1@1"
	for amount := 1; amount <= 40; amount++ {
		if w.requireWrite("ok", bidder, bidFormat, id, amount); amount > 40-16 {
			expected = fmt.Sprintf("bid:1@%d %s", amount, expected)
		}
	}
	w.requireHistory(id, expected)
	w.restartLeaders()
	w.requireHistory(id, expected)
}

func TestMassExpiryIsPacedByLogTime(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.seedPlayers(10)
	const listingCount = 10_000
	closesAt := c.now.Add(time.Second)
	c.runCommands(listingCount, func(_ int, request *command.Command) {
		request.Operation, request.Currency, request.Price = command.OperationCreateListing, goldID, 200
		request.Debits = append(request.Debits, command.Amount{Asset: firstStackID, Quantity: 1})
		request.DurationMilliseconds = uint64(closesAt-c.now) / 1000
	})
	requireEqual(t, "open listing count", c.states[0].GetCounts().Listings, listingCount)
	// 4,000 in the first second and 2,000 for its delay; the second has the rest.
	for c.now < closesAt.Add(time.Second) {
		c.runCycle()
	}
	if openCount := c.states[0].GetCounts().Listings; openCount < 4000 || openCount > 4500 {
		t.Errorf("open_count=%d after 1 s, expected 4,000 to 4,500", openCount)
	}
	for c.now < closesAt.Add(1600*time.Millisecond) {
		c.runCycle()
	}
	requireEqual(t, "open listing count", c.states[0].GetCounts().Listings, 0)
}
