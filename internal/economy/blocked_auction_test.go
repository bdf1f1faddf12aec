package economy_test

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
)

func (w *world) requireRemainingTime(id uint64, expected time.Duration) {
	w.t.Helper()
	listing := w.getListing(id)
	requireEqual(w.t, "state", listing.GetState(), sunreachv1.ListingState_LISTING_STATE_OPEN)
	requireEqual(w.t, "remaining time", time.Duration(hlc.Timestamp(listing.GetClosesAt())-w.now)*time.Microsecond, expected)
}

func TestTradingOutageIsAddedToAuction(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{5 * time.Second, time.Hour} {
		t.Run(outage.String(), func(t *testing.T) {
			runPlacements(t, func(_ *testing.T, w *world, seller, bidder string) {
				leader := w.addPlayer(2, 1000)
				id := w.listOre(seller, 1, "auction {starting_bid: 10 extension_ms: 10000 max_extension_ms: 3000}")
				w.requireWrite("ok", leader, bidFormat, id, 10)
				for range 2 {
					w.advanceTime(20 * time.Second)
					w.requireWrite("ok", operator, tradingSwitchFormat, false)
					for range 2 {
						w.advanceTime(outage / 2)
						w.requireWrite("feature_disabled", bidder, bidFormat, id, 900)
						w.requireWrite("ok", operator, tradingSwitchFormat, false)
						w.restartLeaders()
					}
					w.requireWrite("ok", operator, tradingSwitchFormat, true)
				}
				w.requireRemainingTime(id, 20*time.Second)
				w.advanceTime(19 * time.Second)
				w.requireWrite("ok", bidder, bidFormat, id, 900)
				w.requireRemainingTime(id, 4*time.Second)
				w.advanceTime(4 * time.Second)
				w.requireAssets(bidder, "gold=100 ore=1")
				w.requireAssets(leader, "gold=1000")
				later := w.listOre(seller, 1, "auction {starting_bid: 10}")
				w.requireWrite("ok", leader, bidFormat, later, 10)
				w.requireRemainingTime(later, time.Minute)
			})
		})
	}
}

func TestSweepReachesEveryAuction(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller := w.addPlayer(0, 1000)
	var ids []uint64
	for range 150 {
		ids = append(ids, w.listOre(seller, 1, "auction {starting_bid: 10}"))
	}
	fixedPrice := w.listOre(seller, 1, "unit_price: 10")
	w.requireWrite("ok", operator, tradingSwitchFormat, false)
	w.advanceTime(time.Minute)
	w.queueWrite(operator, w.newKey(), tradingSwitchFormat, true)
	for w.runCycle() {
		w.restartLeaders()
	}
	for _, id := range ids {
		w.requireRemainingTime(id, time.Minute)
	}
	w.requireRemainingTime(fixedPrice, time.Minute)
	w.advanceTime(time.Minute)
	requireEqual(t, "open listing count", w.shards[0].leader.state.GetCounts().Listings, 0)
}

func TestOutageThatSpansUpgradeIsAddedFromThen(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version1)
	seller := w.addPlayer(0, 1000)
	id := w.listOre(seller, 1, "auction {starting_bid: 10}")
	w.requireWrite("ok", operator, tradingSwitchFormat, false)
	w.advanceTime(20 * time.Second)
	w.mintAsset(seller, "gold", 1)
	w.setVersion(format.Version2)
	w.advanceTime(time.Hour)
	w.requireWrite("ok", operator, tradingSwitchFormat, true)
	w.requireRemainingTime(id, 40*time.Second)
}

func TestOverlappingPauseAndOutageAreAddedOnce(t *testing.T) {
	t.Parallel()
	for _, order := range [][4]int{{0, 1, 2, 3}, {0, 1, 3, 2}, {1, 0, 2, 3}, {1, 0, 3, 2}} {
		w := newCheckedWorld(t)
		dropID := w.requireWrite("ok", operator,
			"create_drop {item: 'sword' currency: 'gold' auction_count: 4 auction {starting_bid: 5} auction_duration_ms: 60000}").Reference
		steps := []string{
			fmt.Sprintf(tradingSwitchFormat, false), fmt.Sprintf("control_drop {drop_id: %d action: DROP_ACTION_PAUSE}", dropID),
			fmt.Sprintf(tradingSwitchFormat, true), fmt.Sprintf("control_drop {drop_id: %d action: DROP_ACTION_RESUME}", dropID),
		}
		for _, index := range order {
			w.advanceTime(50 * time.Second)
			w.requireWrite("ok", operator, "%s", steps[index])
			w.restartLeaders()
		}
		for _, id := range w.sendQuery("get_drop {drop_id: %d}", dropID).GetDrop().GetAuctionListingIds() {
			w.requireRemainingTime(id, 10*time.Second)
		}
	}
}
