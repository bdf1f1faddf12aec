package economy_test

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

const (
	buyDropFormat     = "buy_drop {drop_id: %d}"
	controlDropFormat = "control_drop {drop_id: %d action: DROP_ACTION_%s}"
	dropAuctionTerms  = "auction_count: 4 auction {starting_bid: 10} auction_duration_ms: 60000"
)

func (w *world) createDrop(terms string) uint64 {
	w.t.Helper()
	return w.requireWrite("ok", operator, createDropFormat, terms).Reference
}

func (w *world) formatWeights(weights ...int) (text string) {
	for index, weight := range weights {
		text += fmt.Sprintf(" region_weights {region: %q weight: %d}", w.layout[index].Name, weight)
	}
	return text
}

func (w *world) getDrop(id uint64) *sunreachv1.Drop {
	return w.sendQuery("get_drop {drop_id: %d}", id).GetDrop()
}

// buyDrop has buyerCount new players of a region request a copy at once.
func (w *world) buyDrop(id uint64, region topology.RegionID, buyerCount int) (keys []command.KeyID) {
	var buyers []string
	for index := range buyerCount {
		buyers = append(buyers, w.addPlayer(topology.NewShardID(region, index%w.layout[region].ShardCount), 100))
	}
	for _, buyer := range buyers {
		keys = append(keys, w.queueWrite(buyer, w.newKey(), buyDropFormat, id))
	}
	w.runUntilIdle()
	return keys
}

func TestDropMovesUnsoldCopiesToWaiters(t *testing.T) {
	t.Parallel()
	for _, bucketCount := range []int{1, 2, 16} {
		t.Run(fmt.Sprintf("buckets_per_region=%d", bucketCount), func(t *testing.T) {
			w := newCheckedWorld(t)
			if bucketCount > 1 {
				w.setVersion(format.Version1)
			}
			id := w.createDrop(fmt.Sprintf("stock_count: 18 buckets_per_region: %d", bucketCount))
			keys := w.buyDrop(id, 0, 12)
			requireEqual(t, "codes in the reservation period", w.countCodes(keys), "ok:6 pending:6")
			keys = append(keys, w.buyDrop(id, 2, 20)...)
			requireEqual(t, "codes once all is claimed", w.countCodes(keys), "ok:12 pending:6 sold_out:14")
			w.restartLeaders()
			w.advanceTime(2 * time.Second)
			requireEqual(t, "final codes", w.countCodes(keys), "ok:18 sold_out:14")
			requireEqual(t, "state", w.getDrop(id).GetState(), "sold_out")
			for _, key := range w.buyDrop(id, 1, 2) {
				requireEqual(t, "late request is rejected by the fact", w.results[key].IsFromFact, true)
			}
		})
	}
}

func TestDropRefundsWaitersWhenLastCopySells(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 4" + w.formatWeights(1, 3, 0))
	eastKeys := w.buyDrop(id, 0, 6)
	requireEqual(t, "east codes", w.countCodes(eastKeys), "ok:1 pending:3 sold_out:2")
	requireEqual(t, "west codes", w.countCodes(w.buyDrop(id, 1, 4)), "ok:3 sold_out:1")
	requireEqual(t, "east codes", w.countCodes(eastKeys), "ok:1 sold_out:5")
}

func TestDropDuringPartition(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 6")
	w.isolateRegion(2, false)
	keys := w.buyDrop(id, 0, 5)
	w.isolateRegion(2, true)
	w.advanceTime(time.Minute)
	requireEqual(t, "codes", w.countCodes(keys), "ok:4 pending:1")
	refused := w.buyDrop(id, 1, 1)[0]
	w.requireCode(refused, "region_unreachable")
	requireEqual(t, "unreachable region", w.results[refused].Region, 2)
	requireEqual(t, "codes in the isolated region", w.countCodes(w.buyDrop(id, 2, 1)), "ok:1")
	w.healNetwork()
	w.advanceTime(time.Second)
	requireEqual(t, "codes after the heal", w.countCodes(keys), "ok:5")
	requireEqual(t, "sold count", w.getDrop(id).GetSoldCount(), 6)
}

// No request and no report follows the heal, so only the bucket's timer can move the copies.
func TestDropDonatesToWaitersAfterHeal(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 2" + w.formatWeights(0, 0, 1))
	keys := w.buyDrop(id, 0, 2)
	w.isolateRegion(2, true)
	w.advanceTime(time.Minute)
	requireEqual(t, "codes during the cut", w.countCodes(keys), "pending:2")
	w.healNetwork()
	w.advanceTime(time.Second)
	requireEqual(t, "codes after the heal", w.countCodes(keys), "ok:2")
}

// The south donates its two copies into an undetected cut, and then has buyers of its own.
func TestDropSellsExactlyItsStockWhenCutHoldsDonatedCopies(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 4" + w.formatWeights(1, 0, 1))
	keys := w.buyDrop(id, 0, 4)
	w.isolateRegion(2, false)
	w.advanceTime(2 * time.Second)
	keys = append(keys, w.buyDrop(id, 2, 3)...)
	w.isolateRegion(2, true)
	w.advanceTime(time.Minute)
	requireEqual(t, "codes during the cut", w.countCodes(keys), "ok:2 pending:2 sold_out:3")
	w.restartLeaders()
	w.healNetwork()
	w.advanceTime(time.Second)
	requireEqual(t, "codes after the heal", w.countCodes(keys), "ok:4 sold_out:3")
	requireEqual(t, "state", w.getDrop(id).GetState(), "sold_out")
}

// The invalid requests precede the funded ones in the log of a shard that has no bucket.
func TestUnfundedPlayersAndRepeatedClicksNeverReachTheBucket(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 3" + w.formatWeights(0, 1, 0))
	bucket := topology.ShardID(w.getDrop(id).GetBuckets()[1].GetShard())
	shard := topology.NewShardID(1, 1-bucket.Index())
	unfunded, clicker := w.addPlayer(shard, 99), w.addPlayer(shard, 10_000)
	buyers := []string{w.addPlayer(shard, 100), w.addPlayer(shard, 100)}
	_, previousSequence := w.byID[shard].leader.state.Outbox().GetRange(bucket, outbox.LaneMarket)
	var invalidKeys, buyerKeys []command.KeyID
	for range 50 {
		invalidKeys = append(invalidKeys, w.queueWrite(unfunded, w.newKey(), buyDropFormat, id), w.queueWrite(clicker, w.newKey(), buyDropFormat, id))
	}
	for _, buyer := range buyers {
		buyerKeys = append(buyerKeys, w.queueWrite(buyer, w.newKey(), buyDropFormat, id))
	}
	w.runUntilIdle()
	requireEqual(t, "codes of the unfunded player and the clicks", w.countCodes(invalidKeys), "insufficient_funds:50 ok:1 player_limit:49")
	requireEqual(t, "codes of the other buyers", w.countCodes(buyerKeys), "ok:2")
	_, lastSequence := w.byID[shard].leader.state.Outbox().GetRange(bucket, outbox.LaneMarket)
	requireEqual(t, "messages to the bucket", lastSequence-previousSequence, 3)
}

// The drop is created while the west is isolated. After the heal, its definition
// reaches the requester's shard before the shard that decides the request.
func TestRequestThatOvertakesDropDefinitionIsDecided(t *testing.T) {
	t.Parallel()
	for name, format := range map[string]string{
		"buy_drop": buyDropFormat, "bid": "bid {listing_id: %d currency: 'gold' amount: 10}", "remove_listing": "remove_listing {listing_id: %d}",
	} {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t)
			w.isolateRegion(1, true)
			target := w.createDrop("stock_count: 6 " + dropAuctionTerms)
			creator, drop := w.layout.GetShardMap().GetObjectShard(target), w.getDrop(target)
			decider := topology.ShardID(drop.GetBuckets()[1].GetShard())
			if name != "buy_drop" {
				target = drop.GetAuctionListingIds()[1]
				decider = w.layout.GetShardMap().GetObjectShard(target)
			}
			w.getDelay = func(source, destination topology.ShardID) time.Duration {
				if source == creator && destination == decider {
					return time.Second
				}
				return 0
			}
			w.healNetwork()
			w.requireWrite("ok", w.addPlayer(topology.NewShardID(1, 1-decider.Index()), 100), format, target)
			w.getDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
			w.advanceTime(time.Second)
		})
	}
}

func TestDropLimitCountsCopiesRequestsAndBids(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, otherBidder, buyer string) {
		id := w.createDrop("stock_count: 9 player_limit: 2 " + dropAuctionTerms)
		auctions := w.getDrop(id).GetAuctionListingIds()
		w.requireWrite("insufficient_funds", w.addPlayer(0, 99), buyDropFormat, id)
		w.requireWrite("listing_not_found", buyer, bidFormat, id, 10)
		w.requireWrite("ok", buyer, buyDropFormat, id)
		w.requireWrite("bid_too_low", buyer, bidFormat, auctions[0], 9)
		w.requireWrite("ok", buyer, bidFormat, auctions[1], 10)
		w.requireWrite("ok", buyer, bidFormat, auctions[1], 20)
		w.requireWrite("player_limit", buyer, bidFormat, auctions[2], 10)
		w.requireWrite("player_limit", buyer, buyDropFormat, id)
		w.requireWrite("ok", otherBidder, bidFormat, auctions[1], 30)
		w.requireWrite("ok", buyer, bidFormat, auctions[2], 10)
		w.restartLeaders()
		w.advanceTime(time.Minute)
		w.requireWrite("player_limit", buyer, buyDropFormat, id)
		w.requireAssets(buyer, "gold=890 sword=1 sword=1")
		w.requireAssets(otherBidder, "gold=970 sword=1")
		requireEqual(t, "serial", w.getPlayer(otherBidder).GetAvailable()[1].GetSerial(), w.getDrop(id).GetFirstSerial()+9+1)
	})
}

func TestDropControls(t *testing.T) {
	t.Parallel()
	runPlacements(t, func(t *testing.T, w *world, _, buyer string) {
		id := w.createDrop(fmt.Sprintf("stock_count: 3 player_limit: 5 opens_at: %d %s", w.now.Add(time.Hour), dropAuctionTerms))
		auction := w.getDrop(id).GetAuctionListingIds()[1]
		w.requireWrite("drop_not_open", buyer, buyDropFormat, id)
		w.requireWrite("drop_not_open", buyer, bidFormat, auction, 10)
		w.requireWrite("ok", "west:9", rescheduleFormat, id, w.now.Add(time.Minute))
		w.advanceTime(time.Minute)
		w.requireWrite("drop_already_open", operator, rescheduleFormat, id, w.now.Add(time.Hour))
		w.requireWrite("ok", buyer, bidFormat, auction, 10)

		w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
		w.requireWrite("drop_paused", buyer, buyDropFormat, id)
		w.advanceTime(time.Minute)
		requireEqual(t, "paused auction", w.getListing(auction).GetState(), sunreachv1.ListingState_LISTING_STATE_OPEN)
		w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
		w.requireWrite("ok", buyer, buyDropFormat, id)

		w.requireWrite("ok", operator, controlDropFormat, id, "CANCEL")
		w.requireWrite("drop_closed", buyer, buyDropFormat, id)
		w.requireWrite("drop_closed", operator, controlDropFormat, id, "RESUME")
		w.requireWrite("drop_not_found", operator, controlDropFormat, id+1, "RESUME")
		w.requireAssets(buyer, "gold=900 sword=1")
	})
}

// More auctions close together than one entry's timers, so the control arrives while most wait for theirs.
func TestDropControlDoesNotAffectAuctionsPastTheirClose(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"PAUSE", "CANCEL"} {
		t.Run(action, func(t *testing.T) {
			w := newWorld(t, testLayout[:1], 1)
			id := w.createDrop("auction_count: 1000 auction {starting_bid: 10} auction_duration_ms: 60000")
			var auctions []uint64
			for _, auction := range w.getDrop(id).GetAuctionListingIds() {
				if w.layout.GetShardMap().GetObjectShard(auction) == w.layout.GetShardMap().GetObjectShard(id) {
					w.requireWrite("ok", w.addPlayer(0, 100), bidFormat, auction, 10)
					auctions = append(auctions, auction)
				}
			}
			w.now = w.now.Add(time.Minute)
			w.requireWrite("ok", operator, controlDropFormat, id, action)
			for _, auction := range auctions {
				requireEqual(t, "state", w.getListing(auction).GetState(), sunreachv1.ListingState_LISTING_STATE_SOLD)
			}
			w.checkInvariants()
		})
	}
}

func TestWaitersSurviveCloseButNotCancellation(t *testing.T) {
	t.Parallel()
	for action, expected := range map[string]string{"CLOSE": "ok:3", "CANCEL": "drop_closed:1 ok:2"} {
		t.Run(action, func(t *testing.T) {
			w := newCheckedWorld(t)
			id := w.createDrop("stock_count: 6")
			keys := w.buyDrop(id, 1, 3)
			w.requireWrite("ok", operator, controlDropFormat, id, action)
			w.advanceTime(2 * time.Second)
			requireEqual(t, "codes", w.countCodes(keys), expected)
			requireEqual(t, "late codes", w.countCodes(w.buyDrop(id, 0, 1)), "drop_closed:1")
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
			w := newWorld(t, layout, 1)
			bidder := w.addPlayer(0, 1000)
			w.isolateRegion(0, true)
			dropID := w.requireWrite("ok", layout[creatorRegion].Name+":0", "create_drop {item: 'sword' currency: 'gold' %s}", dropAuctionTerms).Reference
			w.requireWrite("region_unreachable", bidder, bidFormat, w.getDrop(dropID).GetAuctionListingIds()[0], 10)
		})
	}
}
