package market_test

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func requireRemainingTime(w *economytest.World, id uint64, expected time.Duration) {
	w.T.Helper()
	listing := w.GetListing(id)
	economytest.RequireEqual(w.T, "state", listing.GetState(), sunreachv1.ListingState_LISTING_STATE_OPEN)
	economytest.RequireEqual(w.T, "remaining time", time.Duration(hlc.Timestamp(listing.GetClosesAt())-w.Now)*time.Microsecond, expected)
}

func TestTradingOutageIsAddedToAuction(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{5 * time.Second, time.Hour} {
		t.Run(outage.String(), func(t *testing.T) {
			economytest.RunPlacements(t, func(_ *testing.T, w *economytest.World, seller, bidder string) {
				leader := w.AddPlayer(2, 1000)
				id := w.ListOre(seller, 1, "auction {starting_bid: 10 extension_ms: 10000 max_extension_ms: 3000}")
				w.RequireWrite("ok", leader, economytest.BidFormat, id, 10)
				for range 2 {
					w.AdvanceTime(20 * time.Second)
					w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
					for range 2 {
						w.AdvanceTime(outage / 2)
						w.RequireWrite("feature_disabled", bidder, economytest.BidFormat, id, 900)
						w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
						w.RestartLeaders()
					}
					w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
				}
				requireRemainingTime(w, id, 20*time.Second)
				w.AdvanceTime(19 * time.Second)
				w.RequireWrite("ok", bidder, economytest.BidFormat, id, 900)
				requireRemainingTime(w, id, 4*time.Second)
				w.AdvanceTime(4 * time.Second)
				w.RequireAssets(bidder, "gold=100 ore=1")
				w.RequireAssets(leader, "gold=1000")
				later := w.ListOre(seller, 1, "auction {starting_bid: 10}")
				w.RequireWrite("ok", leader, economytest.BidFormat, later, 10)
				requireRemainingTime(w, later, time.Minute)
			})
		})
	}
}

func TestSweepReachesEveryAuction(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller := w.AddPlayer(0, 1000)
	var ids []uint64
	for range 150 {
		ids = append(ids, w.ListOre(seller, 1, "auction {starting_bid: 10}"))
	}
	fixedPrice := w.ListOre(seller, 1, "unit_price: 10")
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	w.AdvanceTime(time.Minute)
	w.QueueWrite(economytest.Operator, w.NewKey(), economytest.SwitchFormat, true)
	for w.RunCycle() {
		w.RestartLeaders()
	}
	for _, id := range ids {
		requireRemainingTime(w, id, time.Minute)
	}
	requireRemainingTime(w, fixedPrice, time.Minute)
	w.AdvanceTime(time.Minute)
	economytest.RequireEqual(t, "open listing count", w.Shards[0].Leader.State.GetCounts().Listings, 0)
}

func TestOutageThatSpansUpgradeIsAddedFromThen(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version1)
	seller := w.AddPlayer(0, 1000)
	id := w.ListOre(seller, 1, "auction {starting_bid: 10}")
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	w.AdvanceTime(20 * time.Second)
	w.MintAsset(seller, "gold", 1)
	w.SetVersion(format.Version2)
	w.AdvanceTime(time.Hour)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
	requireRemainingTime(w, id, 40*time.Second)
}

func TestOverlappingPauseAndOutageAreAddedOnce(t *testing.T) {
	t.Parallel()
	for _, order := range [][4]int{{0, 1, 2, 3}, {0, 1, 3, 2}, {1, 0, 2, 3}, {1, 0, 3, 2}} {
		w := economytest.NewCheckedWorld(t)
		dropID := w.RequireWrite("ok", economytest.Operator,
			"create_drop {item: 'sword' currency: 'gold' auction_count: 4 auction {starting_bid: 5} auction_duration_ms: 60000}").Reference
		steps := []string{
			fmt.Sprintf(economytest.SwitchFormat, false), fmt.Sprintf("control_drop {drop_id: %d action: DROP_ACTION_PAUSE}", dropID),
			fmt.Sprintf(economytest.SwitchFormat, true), fmt.Sprintf("control_drop {drop_id: %d action: DROP_ACTION_RESUME}", dropID),
		}
		for _, index := range order {
			w.AdvanceTime(50 * time.Second)
			w.RequireWrite("ok", economytest.Operator, "%s", steps[index])
			w.RestartLeaders()
		}
		for _, id := range w.SendQuery("get_drop {drop_id: %d}", dropID).GetDrop().GetAuctionListingIds() {
			requireRemainingTime(w, id, 10*time.Second)
		}
	}
}
