package market_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// fastRegion has neither the auction nor the bidder. Reducing its offset slows the timestamps of all regions.
const fastRegion = 2

func newWorldWithFastRegion(t *testing.T) *economytest.World {
	w := economytest.NewCheckedWorld(t)
	w.CellTimeOffsets[fastRegion] = time.Minute
	return w
}

// renewFloorBeforeClose advances the time until the auction has remaining left, and renews the floor on the shard of bidder.
func renewFloorBeforeClose(w *economytest.World, bidder string, id uint64, remaining time.Duration) {
	w.AdvanceWithEntries(hlc.Timestamp(w.GetListing(id).GetClosesAt()).Sub(w.Now) - remaining)
	w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50)
}

// checkLowBidIsRefused takes an auction that has ended, and a bidder in an isolated region.
func checkLowBidIsRefused(w *economytest.World, bidder string, id uint64) error {
	key := w.QueueWrite(bidder, w.NewKey(), economytest.BidFormat, id, 50)
	if w.RunUntilIdle(); w.Results[key].Code != command.CodeRegionUnreachable {
		return fmt.Errorf("a low bid got code=%s after the auction had ended, expected region_unreachable", w.Results[key].Code)
	}
	return nil
}

func TestFloorExpiresBeforeTheAuctionEndsWhileTimestampsRunAtHalfSpeed(t *testing.T) {
	t.Parallel()
	for _, finalState := range []string{"LISTING_STATE_CANCELLED", "LISTING_STATE_SOLD"} {
		t.Run(finalState, func(t *testing.T) {
			w := newWorldWithFastRegion(t)
			bidder, _, id := learnFloor(w, "")
			if finalState == "LISTING_STATE_SOLD" {
				renewFloorBeforeClose(w, bidder, id, 800*time.Millisecond)
			} else {
				beginRemoval(w, id)
			}
			w.IsolateRegion(1, true)
			for w.GetListing(id).GetState().String() == "LISTING_STATE_OPEN" {
				w.CellTimeOffsets[fastRegion] -= 50 * time.Millisecond
				w.AdvanceWithEntries(100 * time.Millisecond)
			}
			economytest.RequireEqual(t, "state", w.GetListing(id).GetState().String(), finalState)
			economytest.RequireNoError(t, checkLowBidIsRefused(w, bidder, id))
		})
	}
}

func TestFloorDoesNotOutlastAGapInWhichTimestampsHaveStopped(t *testing.T) {
	t.Parallel()
	for _, isSettlementDelayed := range []bool{false, true} {
		t.Run(fmt.Sprint("is_settlement_delayed=", isSettlementDelayed), func(t *testing.T) {
			const downtime = 5 * time.Second
			w := newWorldWithFastRegion(t)
			bidder, _, id := learnFloor(w, "")
			if isSettlementDelayed {
				w.IsolateRegion(1, false)
				w.QueueWrite(bidder, w.NewKey(), economytest.BidFormat, id, 50)
				w.RunUntilIdle()
			}
			w.ByID[economytest.WestShard].WasDown = true
			w.Now, w.CellTimeOffsets[fastRegion] = w.Now.Add(downtime), w.CellTimeOffsets[fastRegion]-downtime
			w.AdvanceWithEntries(time.Millisecond)
			w.RequireReload()
			w.HealNetwork()
			w.IsolateRegion(1, true)
			w.RequireWrite("region_unreachable", bidder, economytest.BidFormat, id, 50)

			w.HealNetwork()
			w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50)
			w.IsolateRegion(1, true)
			w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50)
		})
	}
}

func TestFloorLastsLongerThanTwoRoundTrips(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	bidder, _, id := learnFloor(w, "")
	w.IsolateRegion(1, true)
	w.AdvanceWithEntries(950 * time.Millisecond)
	w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50)
}

func TestFloorDoesNotOutlastASaleThatAClockStepHasAdvanced(t *testing.T) {
	t.Parallel()
	w := newWorldWithFastRegion(t)
	bidder, _, id := learnFloor(w, "")
	renewFloorBeforeClose(w, bidder, id, 500*time.Millisecond)
	w.IsolateRegion(1, true)
	w.CellTimeOffsets[0] += hlc.MaxFollowedStep
	w.AdvanceWithEntries(100 * time.Millisecond)
	economytest.RequireEqual(t, "state", w.GetListing(id).GetState().String(), "LISTING_STATE_SOLD")
	expectedfailure.Require(t, "fixes18a-2", checkLowBidIsRefused(w, bidder, id))
}

func TestFloorDoesNotOutlastTheAuctionOfACancelledDrop(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	dropID := w.CreateDrop("auction_count: 1 auction {starting_bid: 100} auction_duration_ms: 60000")
	bidder, id := w.AddPlayer(economytest.WestShard, 1000), w.GetDrop(dropID).GetAuctionListingIds()[0]
	w.RequireWrite("bid_too_low", bidder, economytest.BidFormat, id, 50)
	w.IsolateRegion(1, true)
	w.RequireWrite("ok", economytest.Operator, "control_drop {drop_id: %d action: DROP_ACTION_CANCEL}", dropID)
	economytest.RequireEqual(t, "state", w.GetListing(id).GetState().String(), "LISTING_STATE_CANCELLED")
	expectedfailure.Require(t, "fixes18a-1", checkLowBidIsRefused(w, bidder, id))
}
