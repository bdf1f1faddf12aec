package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
)

const southAuctionTerms = "regions: 'south' auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000"

// createTimedDrops creates an auction in the south and a draw, which both close in a minute.
// control applies an action to both, and requireClosingTime checks both in the south.
func (w *world) createTimedDrops(creator string) (drawID uint64, control func(action string), requireClosingTime func(extension time.Duration)) {
	auctionDropID, auction, _ := w.createSouthAuction(creator)
	drawID = w.requireWrite("ok", creator, createDropFormat, "stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000").Reference
	closesAt := w.now.Add(time.Minute)
	control = func(action string) {
		for _, id := range []uint64{auctionDropID, drawID} {
			w.requireWrite("ok", operator, controlDropFormat, id, action)
		}
	}
	return drawID, control, func(extension time.Duration) {
		w.t.Helper()
		// An outage that starts and ends within one entry counts as a microsecond.
		getExtension := func(actual int64) time.Duration {
			return hlc.Timestamp(actual).Sub(closesAt).Truncate(10 * time.Microsecond)
		}
		requireEqual(w.t, "extension of the auction", getExtension(w.getListing(auction).GetClosesAt()), extension)
		requireEqual(w.t, "extension of the draw", getExtension(w.getShardView(southShard, drawID).GetDraw().GetClosesAt()), extension)
	}
}

// Trading is off from 10 s to 50 s, or to 30 s, and the south hears at 50 s of a pause from 20 s.
func TestMissedPauseDuringTradingOutageCountsOnce(t *testing.T) {
	t.Parallel()
	for _, isOutageOver := range []bool{false, true} {
		t.Run(fmt.Sprint("is_outage_over=", isOutageOver), func(t *testing.T) {
			w := newVersion3World(t)
			_, control, requireClosingTime := w.createTimedDrops(operator)
			w.advanceWithEntries(10 * time.Second)
			w.requireWrite("ok", operator, switchFormat, false)
			w.advanceWithEntries(10 * time.Second)
			w.isolateRegion(2, true)
			control("PAUSE")
			if w.advanceWithEntries(10 * time.Second); isOutageOver {
				w.requireWrite("ok", "south:0", switchFormat, true)
			}
			w.advanceWithEntries(20 * time.Second)
			w.requireReload()
			w.healNetwork()
			control("RESUME")
			w.requireWrite("ok", operator, switchFormat, true)
			w.advanceWithEntries(time.Second)
			requireClosingTime(40 * time.Second)
		})
	}
}

func TestPausesThatEndedBeforeTheyArriveAddOnlyTheirDuration(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	_, control, requireClosingTime := w.createTimedDrops(operator)
	restart := w.stopRegion(2)
	for _, action := range []string{"PAUSE", "RESUME", "PAUSE", "RESUME"} {
		control(action)
		w.advanceWithEntries(2 * time.Second)
	}
	w.advanceWithEntries(30 * time.Second)
	restart()
	w.healNetwork()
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
		{operator, false, false, 110 * time.Second}, {"south:0", false, false, 110 * time.Second},
		{operator, true, false, 80 * time.Second}, {operator, true, true, 90 * time.Second}, {"south:0", false, true, 110 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			w := newVersion3World(t)
			drawID, control, requireClosingTime := w.createTimedDrops(test.creator)
			restart := w.stopRegion(2)
			w.advanceWithEntries(10 * time.Second)
			w.requireWrite("ok", operator, switchFormat, false)
			if w.advanceWithEntries(30 * time.Second); test.hasPause {
				control("PAUSE")
			}
			if w.advanceWithEntries(50 * time.Second); test.isOver {
				w.requireWrite("ok", operator, switchFormat, true)
			}
			if w.advanceWithEntries(10 * time.Second); test.hasPause {
				control("RESUME")
			}
			w.advanceWithEntries(20 * time.Second)
			restart()
			w.healNetwork()
			w.requireReload()
			w.requireWrite("ok", operator, switchFormat, true)
			requireClosingTime(test.expectedExtension)
			players := w.enterDraw(drawID, southShard, 2)
			w.advanceWithEntries(time.Minute)
			w.checkDraw(drawID, players)
		})
	}
}

// The first schedule's close has passed when the south hears of the drop, and then of its postponement.
func TestLateDropWithPostponementKeepsItsAuction(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		w.isolateRegion(2, true)
		id, opensAt := w.createDrop(fmt.Sprintf("opens_at: %d %s", w.now.Add(time.Minute), southAuctionTerms)), w.now.Add(time.Hour)
		w.requireWrite("ok", operator, rescheduleFormat, id, opensAt)
		w.advanceWithEntries(3 * time.Minute)
		w.healNetwork()
		w.advanceTime(opensAt.Sub(w.now))
		w.requireWrite("ok", w.addPlayer(southShard, 10), bidFormat, w.getDrop(id).GetAuctionListingIds()[0], 10)
	})
}

func TestLateDrawWithRescheduleKeepsItsWholeWindow(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		w.isolateRegion(2, true)
		id := w.createDrop(fmt.Sprintf("stock_count: 1 opens_at: %d %s", w.now.Add(10*time.Second), drawTerms))
		w.requireWrite("ok", operator, rescheduleFormat, id, w.now.Add(12*time.Second))
		w.advanceWithEntries(30 * time.Second)
		w.healNetwork()
		w.advanceWithEntries(10*time.Second - time.Microsecond)
		players := w.enterDraw(id, southShard, 2)
		w.advanceTime(time.Microsecond)
		w.checkDraw(id, players)
	})
}

// Trading is off from before the drop's creation until the drop reaches the south.
func TestOutageBeforeArrivalOfDropIsAdded(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, delay := range []time.Duration{3 * time.Second, 20 * time.Second} {
			for _, isDown := range []bool{false, true} {
				t.Run(fmt.Sprintf("delay=%s/is_down=%t", delay, isDown), func(t *testing.T) {
					w := newCheckedWorldAt(t, version)
					w.requireWrite("ok", operator, switchFormat, false)
					w.advanceWithEntries(7 * time.Second)
					restart := func() {}
					if w.isolateRegion(2, true); isDown {
						restart = w.stopRegion(2)
					}
					id, closesAt := w.createDrop(southAuctionTerms), w.now.Add(time.Minute)
					drawID := w.createDrop("stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: 60000")
					w.advanceWithEntries(delay)
					restart()
					w.healNetwork()
					w.requireWrite("ok", operator, switchFormat, true)
					w.advanceWithEntries(time.Second)
					for _, actual := range []int64{w.getListing(w.getDrop(id).GetAuctionListingIds()[0]).GetClosesAt(), w.getShardView(southShard, drawID).GetDraw().GetClosesAt()} {
						requireEqual(t, "extension", hlc.Timestamp(actual).Sub(closesAt).Round(time.Millisecond), delay)
					}
				})
			}
		}
	})
}

// The south hears late of the drop and of its earlier opening, so its auction gets the whole duration from then.
func TestOutageBeforeLocalOpeningIsNotAdded(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		w.isolateRegion(2, true)
		id := w.createDrop(fmt.Sprintf("opens_at: %d %s", w.now.Add(time.Hour), southAuctionTerms))
		w.requireWrite("ok", operator, rescheduleFormat, id, w.now)
		w.requireWrite("ok", operator, switchFormat, false)
		w.advanceWithEntries(20 * time.Second)
		w.requireWrite("ok", operator, switchFormat, true)
		w.healNetwork()
		closesAt := hlc.Timestamp(w.getListing(w.getDrop(id).GetAuctionListingIds()[0]).GetClosesAt())
		requireEqual(t, "remaining time", closesAt.Sub(w.now).Round(time.Millisecond), time.Minute)
	})
}
