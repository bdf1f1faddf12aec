package drop_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

const southAuctionTerms = "regions: 'south' auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000"

// Trading is off from 10 s to 50 s, or to 30 s, and the south hears at 50 s of a pause from 20 s.
func TestMissedPauseDuringTradingOutageCountsOnce(t *testing.T) {
	t.Parallel()
	for _, isOutageOver := range []bool{false, true} {
		t.Run(fmt.Sprint("is_outage_over=", isOutageOver), func(t *testing.T) {
			w := economytest.NewVersion3World(t)
			_, control, requireClosingTime := w.CreateTimedDrops(economytest.Operator)
			w.AdvanceWithEntries(10 * time.Second)
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			w.AdvanceWithEntries(10 * time.Second)
			w.IsolateRegion(2, true)
			control("PAUSE")
			if w.AdvanceWithEntries(10 * time.Second); isOutageOver {
				w.RequireWrite("ok", "south:0", economytest.SwitchFormat, true)
			}
			w.AdvanceWithEntries(20 * time.Second)
			w.RequireReload()
			w.HealNetwork()
			control("RESUME")
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
			w.AdvanceWithEntries(time.Second)
			requireClosingTime(40 * time.Second)
		})
	}
}

func TestPausesThatEndedBeforeTheyArriveAddOnlyTheirDuration(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	_, control, requireClosingTime := w.CreateTimedDrops(economytest.Operator)
	restart := w.StopRegion(2)
	for _, action := range []string{"PAUSE", "RESUME", "PAUSE", "RESUME"} {
		control(action)
		w.AdvanceWithEntries(2 * time.Second)
	}
	w.AdvanceWithEntries(30 * time.Second)
	restart()
	w.HealNetwork()
	requireClosingTime(4 * time.Second)
}

// Trading is off from 10 s to 90 s, or to 120 s, when the south restarts. A pause from 40 s to 100 s may overlap that.
func TestTradingOutageDuringDowntimeStopsDrops(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		creator           string
		isOver, hasPause  bool
		expectedExtension time.Duration
	}{
		{economytest.Operator, false, false, 110 * time.Second}, {"south:0", false, false, 110 * time.Second},
		{economytest.Operator, true, false, 80 * time.Second}, {economytest.Operator, true, true, 90 * time.Second}, {"south:0", false, true, 110 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			w := economytest.NewVersion3World(t)
			drawID, control, requireClosingTime := w.CreateTimedDrops(test.creator)
			restart := w.StopRegion(2)
			w.AdvanceWithEntries(10 * time.Second)
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			if w.AdvanceWithEntries(30 * time.Second); test.hasPause {
				control("PAUSE")
			}
			if w.AdvanceWithEntries(50 * time.Second); test.isOver {
				w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
			}
			if w.AdvanceWithEntries(10 * time.Second); test.hasPause {
				control("RESUME")
			}
			w.AdvanceWithEntries(20 * time.Second)
			restart()
			w.HealNetwork()
			w.RequireReload()
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
			requireClosingTime(test.expectedExtension)
			players := w.EnterDraw(drawID, economytest.SouthShard, 2)
			w.AdvanceWithEntries(time.Minute)
			w.CheckDraw(drawID, players)
		})
	}
}

// The first schedule's close has passed when the south hears of the drop, and then of its postponement.
func TestLateDropWithPostponementKeepsItsAuction(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		w.IsolateRegion(2, true)
		id, opensAt := w.CreateDrop(fmt.Sprintf("opens_at: %d %s", w.Now.Add(time.Minute), southAuctionTerms)), w.Now.Add(time.Hour)
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, opensAt)
		w.AdvanceWithEntries(3 * time.Minute)
		w.HealNetwork()
		w.AdvanceTime(opensAt.Sub(w.Now))
		w.RequireWrite("ok", w.AddPlayer(economytest.SouthShard, 10), economytest.BidFormat, w.GetDrop(id).GetAuctionListingIds()[0], 10)
	})
}

func TestLateDrawWithRescheduleKeepsItsWholeWindow(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		w.IsolateRegion(2, true)
		id := w.CreateDrop(fmt.Sprintf("stock_count: 1 opens_at: %d %s", w.Now.Add(10*time.Second), economytest.DrawTerms))
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, w.Now.Add(12*time.Second))
		w.AdvanceWithEntries(30 * time.Second)
		w.HealNetwork()
		w.AdvanceWithEntries(10*time.Second - time.Microsecond)
		players := w.EnterDraw(id, economytest.SouthShard, 2)
		w.AdvanceTime(time.Microsecond)
		w.CheckDraw(id, players)
	})
}

// Trading is off from before the drop's creation until the drop reaches the south.
func TestOutageBeforeArrivalOfDropIsAdded(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, delay := range []time.Duration{3 * time.Second, 20 * time.Second} {
			for _, isDown := range []bool{false, true} {
				t.Run(fmt.Sprintf("delay=%s/is_down=%t", delay, isDown), func(t *testing.T) {
					w := economytest.NewCheckedWorldAt(t, version)
					w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
					w.AdvanceWithEntries(7 * time.Second)
					restart := func() {}
					if w.IsolateRegion(2, true); isDown {
						restart = w.StopRegion(2)
					}
					id, closesAt := w.CreateDrop(southAuctionTerms), w.Now.Add(time.Minute)
					drawID := w.CreateDrop("stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000")
					w.AdvanceWithEntries(delay)
					restart()
					w.HealNetwork()
					w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
					w.AdvanceWithEntries(time.Second)
					for _, actual := range []int64{w.GetListing(w.GetDrop(id).GetAuctionListingIds()[0]).GetClosesAt(), w.GetShardView(economytest.SouthShard, drawID).GetDraw().GetClosesAt()} {
						economytest.RequireEqual(t, "extension", hlc.Timestamp(actual).Sub(closesAt).Round(time.Millisecond), delay)
					}
				})
			}
		}
	})
}

// The south hears late of the drop and of its earlier opening, so its auction gets the whole duration from then.
func TestOutageBeforeLocalOpeningIsNotAdded(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		w.IsolateRegion(2, true)
		firstOpensAt := w.Now.Add(time.Hour)
		id := w.CreateDrop(fmt.Sprintf("opens_at: %d %s", firstOpensAt, southAuctionTerms))
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, w.Now)
		w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
		w.AdvanceWithEntries(20 * time.Second)
		w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
		w.HealNetwork()
		closesAt := hlc.Timestamp(w.GetListing(w.GetDrop(id).GetAuctionListingIds()[0]).GetClosesAt())
		startsAt := w.Now
		if version >= format.Version5 { // The auction keeps the closes_at of the first schedule.
			startsAt = firstOpensAt
		}
		economytest.RequireEqual(t, "remaining time", closesAt.Sub(startsAt).Round(time.Millisecond), time.Minute)
	})
}
