package drop_test

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

func formatWeights(w *economytest.World, weights ...int) (text string) {
	for index, weight := range weights {
		text += fmt.Sprintf(" region_weights {region: %q weight: %d}", w.Layout[index].Name, weight)
	}
	return text
}

// buyDrop has buyerCount new players of a region request a copy at once.
func buyDrop(w *economytest.World, id uint64, region topology.RegionID, buyerCount int) (keys []command.KeyID) {
	var buyers []string
	for index := range buyerCount {
		buyers = append(buyers, w.AddPlayer(topology.NewShardID(region, index%w.Layout[region].ShardCount), 100))
	}
	for _, buyer := range buyers {
		keys = append(keys, w.QueueWrite(buyer, w.NewKey(), economytest.BuyDropFormat, id))
	}
	w.RunUntilIdle()
	return keys
}

func TestDropMovesUnsoldCopiesToWaiters(t *testing.T) {
	t.Parallel()
	for _, bucketCount := range []int{1, 2, 16} {
		t.Run(fmt.Sprintf("buckets_per_region=%d", bucketCount), func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			if bucketCount > 1 {
				w.SetVersion(format.Version1)
			}
			id := w.CreateDrop(fmt.Sprintf("stock_count: 18 buckets_per_region: %d", bucketCount))
			keys := buyDrop(w, id, 0, 12)
			economytest.RequireEqual(t, "codes in the reservation period", w.CountCodes(keys), "ok:6 pending:6")
			keys = append(keys, buyDrop(w, id, 2, 20)...)
			economytest.RequireEqual(t, "codes once all is claimed", w.CountCodes(keys), "ok:12 pending:6 sold_out:14")
			w.RestartLeaders()
			w.AdvanceTime(2 * time.Second)
			economytest.RequireEqual(t, "final codes", w.CountCodes(keys), "ok:18 sold_out:14")
			economytest.RequireEqual(t, "state", w.GetDrop(id).GetState(), "sold_out")
			for _, key := range buyDrop(w, id, 1, 2) {
				economytest.RequireEqual(t, "late request is rejected by the fact", w.Results[key].IsFromFact, true)
			}
		})
	}
}

func TestDropRefundsWaitersWhenLastCopySells(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 4" + formatWeights(w, 1, 3, 0))
	eastKeys := buyDrop(w, id, 0, 6)
	economytest.RequireEqual(t, "east codes", w.CountCodes(eastKeys), "ok:1 pending:3 sold_out:2")
	economytest.RequireEqual(t, "west codes", w.CountCodes(buyDrop(w, id, 1, 4)), "ok:3 sold_out:1")
	economytest.RequireEqual(t, "east codes", w.CountCodes(eastKeys), "ok:1 sold_out:5")
}

func TestDropDuringPartition(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 6")
	w.IsolateRegion(2, false)
	keys := buyDrop(w, id, 0, 5)
	w.IsolateRegion(2, true)
	w.AdvanceTime(time.Minute)
	economytest.RequireEqual(t, "codes", w.CountCodes(keys), "ok:4 pending:1")
	refused := buyDrop(w, id, 1, 1)[0]
	w.RequireCode(refused, "region_unreachable")
	economytest.RequireEqual(t, "unreachable region", w.Results[refused].Region, 2)
	economytest.RequireEqual(t, "codes in the isolated region", w.CountCodes(buyDrop(w, id, 2, 1)), "ok:1")
	w.HealNetwork()
	w.AdvanceTime(time.Second)
	economytest.RequireEqual(t, "codes after the heal", w.CountCodes(keys), "ok:5")
	economytest.RequireEqual(t, "sold count", w.GetDrop(id).GetSoldCount(), 6)
}

// No request and no report follows the heal, so only the bucket's timer can move the copies.
func TestDropDonatesToWaitersAfterHeal(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 2" + formatWeights(w, 0, 0, 1))
	keys := buyDrop(w, id, 0, 2)
	w.IsolateRegion(2, true)
	w.AdvanceTime(time.Minute)
	economytest.RequireEqual(t, "codes during the cut", w.CountCodes(keys), "pending:2")
	w.HealNetwork()
	w.AdvanceTime(time.Second)
	economytest.RequireEqual(t, "codes after the heal", w.CountCodes(keys), "ok:2")
}

// The south donates its two copies into an undetected cut, and then has buyers of its own.
func TestDropSellsExactlyItsStockWhenCutHoldsDonatedCopies(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 4" + formatWeights(w, 1, 0, 1))
	keys := buyDrop(w, id, 0, 4)
	w.IsolateRegion(2, false)
	w.AdvanceTime(2 * time.Second)
	keys = append(keys, buyDrop(w, id, 2, 3)...)
	w.IsolateRegion(2, true)
	w.AdvanceTime(time.Minute)
	economytest.RequireEqual(t, "codes during the cut", w.CountCodes(keys), "ok:2 pending:2 sold_out:3")
	w.RestartLeaders()
	w.HealNetwork()
	w.AdvanceTime(time.Second)
	economytest.RequireEqual(t, "codes after the heal", w.CountCodes(keys), "ok:4 sold_out:3")
	economytest.RequireEqual(t, "state", w.GetDrop(id).GetState(), "sold_out")
}

// The invalid requests precede the funded ones in the log of a shard that has no bucket.
func TestUnfundedPlayersAndRepeatedClicksNeverReachTheBucket(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 3" + formatWeights(w, 0, 1, 0))
	bucket := topology.ShardID(w.GetDrop(id).GetBuckets()[1].GetShard())
	shard := topology.NewShardID(1, 1-bucket.Index())
	unfunded, clicker := w.AddPlayer(shard, 99), w.AddPlayer(shard, 10_000)
	buyers := []string{w.AddPlayer(shard, 100), w.AddPlayer(shard, 100)}
	_, previousSequence := w.ByID[shard].Leader.State.Outbox().GetRange(bucket, outbox.LaneMarket)
	var invalidKeys, buyerKeys []command.KeyID
	for range 50 {
		invalidKeys = append(invalidKeys, w.QueueWrite(unfunded, w.NewKey(), economytest.BuyDropFormat, id), w.QueueWrite(clicker, w.NewKey(), economytest.BuyDropFormat, id))
	}
	for _, buyer := range buyers {
		buyerKeys = append(buyerKeys, w.QueueWrite(buyer, w.NewKey(), economytest.BuyDropFormat, id))
	}
	w.RunUntilIdle()
	economytest.RequireEqual(t, "codes of the unfunded player and the clicks", w.CountCodes(invalidKeys), "insufficient_funds:50 ok:1 player_limit:49")
	economytest.RequireEqual(t, "codes of the other buyers", w.CountCodes(buyerKeys), "ok:2")
	_, lastSequence := w.ByID[shard].Leader.State.Outbox().GetRange(bucket, outbox.LaneMarket)
	economytest.RequireEqual(t, "messages to the bucket", lastSequence-previousSequence, 3)
}

// The drop is created while the west is isolated. After the heal, its definition
// reaches the requester's shard before the shard that decides the request.
func TestRequestThatOvertakesDropDefinitionIsDecided(t *testing.T) {
	t.Parallel()
	for name, format := range map[string]string{
		"buy_drop": economytest.BuyDropFormat, "bid": "bid {listing_id: %d currency: 'gold' amount: 10}", "remove_listing": "remove_listing {listing_id: %d}",
	} {
		t.Run(name, func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			w.IsolateRegion(1, true)
			target := w.CreateDrop("stock_count: 6 " + economytest.DropAuctionTerms)
			creator, drop := w.Layout.GetShardMap().GetObjectShard(target), w.GetDrop(target)
			decider := topology.ShardID(drop.GetBuckets()[1].GetShard())
			if name != "buy_drop" {
				target = drop.GetAuctionListingIds()[1]
				decider = w.Layout.GetShardMap().GetObjectShard(target)
			}
			w.GetDelay = func(source, destination topology.ShardID) time.Duration {
				if source == creator && destination == decider {
					return 2 * time.Second
				}
				return 0
			}
			w.HealNetwork()
			key := w.QueueWrite(w.AddPlayer(topology.NewShardID(1, 1-decider.Index()), 100), w.NewKey(), format, target)
			if w.RunUntilIdle(); name == "remove_listing" {
				w.AdvanceWithEntries(2 * time.Second) // The removal of an auction takes that long.
			}
			w.RequireCode(key, "ok")
			w.GetDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
			w.AdvanceTime(2 * time.Second)
		})
	}
}

func TestDropLimitCountsCopiesRequestsAndBids(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, otherBidder, buyer string) {
		id := w.CreateDrop("stock_count: 9 player_limit: 2 " + economytest.DropAuctionTerms)
		auctions := w.GetDrop(id).GetAuctionListingIds()
		w.RequireWrite("insufficient_funds", w.AddPlayer(0, 99), economytest.BuyDropFormat, id)
		w.RequireWrite("listing_not_found", buyer, economytest.BidFormat, id, 10)
		w.RequireWrite("ok", buyer, economytest.BuyDropFormat, id)
		w.RequireWrite("bid_too_low", buyer, economytest.BidFormat, auctions[0], 9)
		w.RequireWrite("ok", buyer, economytest.BidFormat, auctions[1], 10)
		w.RequireWrite("ok", buyer, economytest.BidFormat, auctions[1], 20)
		w.RequireWrite("player_limit", buyer, economytest.BidFormat, auctions[2], 10)
		w.RequireWrite("player_limit", buyer, economytest.BuyDropFormat, id)
		w.RequireWrite("ok", otherBidder, economytest.BidFormat, auctions[1], 30)
		w.RequireWrite("ok", buyer, economytest.BidFormat, auctions[2], 10)
		w.RestartLeaders()
		w.AdvanceTime(time.Minute)
		w.RequireWrite("player_limit", buyer, economytest.BuyDropFormat, id)
		w.RequireAssets(buyer, "gold=890 sword=1 sword=1")
		w.RequireAssets(otherBidder, "gold=970 sword=1")
		economytest.RequireEqual(t, "serial", w.GetPlayer(otherBidder).GetAvailable()[1].GetSerial(), w.GetDrop(id).GetFirstSerial()+9+1)
	})
}

func TestDropControls(t *testing.T) {
	t.Parallel()
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, _, buyer string) {
		id := w.CreateDrop(fmt.Sprintf("stock_count: 3 player_limit: 5 opens_at: %d %s", w.Now.Add(time.Hour), economytest.DropAuctionTerms))
		auction := w.GetDrop(id).GetAuctionListingIds()[1]
		w.RequireWrite("drop_not_open", buyer, economytest.BuyDropFormat, id)
		w.RequireWrite("drop_not_open", buyer, economytest.BidFormat, auction, 10)
		w.RequireWrite("ok", "west:9", economytest.RescheduleFormat, id, w.Now.Add(time.Minute))
		w.AdvanceTime(time.Minute)
		w.RequireWrite("drop_already_open", economytest.Operator, economytest.RescheduleFormat, id, w.Now.Add(time.Hour))
		w.RequireWrite("ok", buyer, economytest.BidFormat, auction, 10)

		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
		w.RequireWrite("drop_paused", buyer, economytest.BuyDropFormat, id)
		w.AdvanceTime(time.Minute)
		economytest.RequireEqual(t, "paused auction", w.GetListing(auction).GetState(), sunreachv1.ListingState_LISTING_STATE_OPEN)
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
		w.RequireWrite("ok", buyer, economytest.BuyDropFormat, id)

		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CANCEL")
		w.RequireWrite("drop_closed", buyer, economytest.BuyDropFormat, id)
		w.RequireWrite("drop_closed", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
		w.RequireWrite("drop_not_found", economytest.Operator, economytest.ControlDropFormat, id+1, "RESUME")
		w.RequireAssets(buyer, "gold=900 sword=1")
	})
}

// More auctions close together than one entry's timers, so the control arrives while most wait for theirs.
func TestDropControlDoesNotAffectAuctionsPastTheirClose(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"PAUSE", "CANCEL"} {
		t.Run(action, func(t *testing.T) {
			w := economytest.NewWorld(t, economytest.DefaultLayout[:1], 1)
			id := w.CreateDrop("auction_count: 1000 auction {starting_bid: 10} auction_duration_ms: 60000")
			var auctions []uint64
			for _, auction := range w.GetDrop(id).GetAuctionListingIds() {
				if w.Layout.GetShardMap().GetObjectShard(auction) == w.Layout.GetShardMap().GetObjectShard(id) {
					w.RequireWrite("ok", w.AddPlayer(0, 100), economytest.BidFormat, auction, 10)
					auctions = append(auctions, auction)
				}
			}
			w.Now = w.Now.Add(time.Minute)
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, action)
			for _, auction := range auctions {
				economytest.RequireEqual(t, "state", w.GetListing(auction).GetState(), sunreachv1.ListingState_LISTING_STATE_SOLD)
			}
			w.CheckInvariants()
		})
	}
}

func TestWaitersSurviveCloseButNotCancellation(t *testing.T) {
	t.Parallel()
	for action, expected := range map[string]string{"CLOSE": "ok:3", "CANCEL": "drop_closed:1 ok:2"} {
		t.Run(action, func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			id := w.CreateDrop("stock_count: 6")
			keys := buyDrop(w, id, 1, 3)
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, action)
			w.AdvanceTime(2 * time.Second)
			economytest.RequireEqual(t, "codes", w.CountCodes(keys), expected)
			economytest.RequireEqual(t, "late codes", w.CountCodes(buyDrop(w, id, 0, 1)), "drop_closed:1")
		})
	}
}

// A shard of the fifth region has an ID of more than 14 bits.
func TestAuctionOfDropFromAnyRegionIsNeverReportedMissing(t *testing.T) {
	t.Parallel()
	layout := topology.Layout{
		{Name: "east", ShardCount: 1}, {Name: "west", ShardCount: 1}, {Name: "europe", ShardCount: 1},
		{Name: "asia", ShardCount: 1}, {Name: "oceania", ShardCount: 1},
	}
	for creatorRegion := topology.RegionID(1); int(creatorRegion) < len(layout); creatorRegion++ {
		t.Run("creator="+layout[creatorRegion].Name, func(t *testing.T) {
			w := economytest.NewWorld(t, layout, 1)
			bidder := w.AddPlayer(0, 1000)
			w.IsolateRegion(0, true)
			dropID := w.RequireWrite("ok", layout[creatorRegion].Name+":0", "create_drop {item: 'sword' currency: 'gold' %s}", economytest.DropAuctionTerms).Reference
			w.RequireWrite("region_unreachable", bidder, economytest.BidFormat, w.GetDrop(dropID).GetAuctionListingIds()[0], 10)
		})
	}
}
