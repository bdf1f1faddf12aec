package economy_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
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
	for _, isOutageOver := range []bool{false, true} {
		t.Run(fmt.Sprint("is_outage_over=", isOutageOver), func(t *testing.T) {
			w := newCheckedWorld(t)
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
	w := newCheckedWorld(t)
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
	w := newCheckedWorld(t)
	w.isolateRegion(2, true)
	id, opensAt := w.createDrop(fmt.Sprintf("opens_at: %d %s", w.now.Add(time.Minute), southAuctionTerms)), w.now.Add(time.Hour)
	w.requireWrite("ok", operator, rescheduleFormat, id, opensAt)
	w.advanceWithEntries(3 * time.Minute)
	w.healNetwork()
	w.advanceTime(opensAt.Sub(w.now))
	w.requireWrite("ok", w.addPlayer(southShard, 10), bidFormat, w.getDrop(id).GetAuctionListingIds()[0], 10)
}

func TestLateDrawWithRescheduleKeepsItsWholeWindow(t *testing.T) {
	w := newCheckedWorld(t)
	w.isolateRegion(2, true)
	id := w.createDrop(fmt.Sprintf("stock_count: 1 opens_at: %d %s", w.now.Add(10*time.Second), drawTerms))
	w.requireWrite("ok", operator, rescheduleFormat, id, w.now.Add(12*time.Second))
	w.advanceWithEntries(30 * time.Second)
	w.healNetwork()
	w.advanceWithEntries(10*time.Second - time.Microsecond)
	players := w.enterDraw(id, southShard, 2)
	w.advanceTime(time.Microsecond)
	w.checkDraw(id, players)
}

// TestRandomOutagesLeaveNoDropUnfinished overlaps controls and the trading switch with downtime, cuts and an upgrade.
// Once nothing is blocked, no deadline is further away than the duration.
func TestRandomOutagesLeaveNoDropUnfinished(t *testing.T) {
	const duration = 3 * time.Second
	seeds := []uint64{153, 1181} // These have blocked time from before the upgrade, and a pause that spans it.
	for seed := range getSeedCount() * 5 {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, w := rand.New(rand.NewPCG(seed, 6)), newWorld(t, testLayout, seed)
			w.setVersion(choose(random, format.Version2, format.Latest))
			chooseOperator := func() string { return choose(random, w.layout...).Name + ":0" }
			chooseRegion := func() topology.RegionID { return topology.RegionID(random.IntN(len(w.layout))) }
			if random.IntN(2) == 0 {
				w.isolateRegion(chooseRegion(), true)
			}
			var ids []uint64
			for _, terms := range []string{"stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms: %d", "auction_count: 3 auction {starting_bid: 1} auction_duration_ms: %d"} {
				opensAt := w.now.Add(2 * time.Second)
				terms = fmt.Sprintf(terms+" opens_at: %d announces_at: %d", duration.Milliseconds(), opensAt, choose(random, 0, opensAt))
				key := w.queueWrite(chooseOperator(), w.newKey(), createDropFormat, terms)
				w.advanceWithEntries(time.Millisecond)
				if result := w.results[key]; result.Code == command.CodeOK {
					ids = append(ids, result.Reference)
				}
			}
			restart, upgradeStep := func() {}, random.IntN(60)
			for step := range 60 {
				if step == upgradeStep {
					w.setVersion(format.Latest)
				}
				actor := chooseOperator()
				switch roll := random.IntN(20); {
				case roll < 2:
					restart()
					restart = w.stopRegion(chooseRegion())
				case roll < 3:
					w.isolateRegion(chooseRegion(), true)
				case roll < 6:
					restart()
					restart = func() {}
					w.restoreLinks()
				case len(ids) == 0 || !slices.ContainsFunc(w.shards, func(shard *testShard) bool { return w.layout[shard.id.Region()].Name+":0" == actor }):
				case roll < 9:
					w.queueWrite(actor, w.newKey(), switchFormat, random.IntN(2) == 0)
				case roll < 11:
					w.queueWrite(actor, w.newKey(), rescheduleFormat, choose(random, ids...), w.now.Add(time.Duration(random.IntN(3000))*time.Millisecond))
				default:
					w.queueWrite(actor, w.newKey(), controlDropFormat, choose(random, ids...), choose(random, "PAUSE", "PAUSE", "RESUME"))
				}
				w.advanceWithEntries(time.Duration(1+random.IntN(1500)) * time.Millisecond)
			}
			restart()
			w.healNetwork()
			w.requireReload()
			w.advanceWithEntries(3 * time.Second) // Every opening has passed.
			w.requireWrite("ok", operator, switchFormat, true)
			for _, id := range ids {
				w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
			}
			w.advanceWithEntries(duration + 200*time.Millisecond)
			for _, id := range ids {
				requireEqual(t, fmt.Sprint("state of ", w.getDrop(id)), w.getDrop(id).GetState(), "closed")
			}
			w.checkInvariants()
			w.checkDrained()
		})
	}
}

// Trading is off from before the drop's creation until the drop reaches the south.
func TestOutageBeforeArrivalOfDropIsAdded(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, 20 * time.Second} {
		for _, isDown := range []bool{false, true} {
			t.Run(fmt.Sprintf("delay=%s/is_down=%t", delay, isDown), func(t *testing.T) {
				w := newVersion3World(t)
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
}

// The south hears late of the drop and of its earlier opening, so its auction gets the whole duration from then.
func TestOutageBeforeLocalOpeningIsNotAdded(t *testing.T) {
	w := newCheckedWorld(t)
	w.isolateRegion(2, true)
	id := w.createDrop(fmt.Sprintf("opens_at: %d %s", w.now.Add(time.Hour), southAuctionTerms))
	w.requireWrite("ok", operator, rescheduleFormat, id, w.now)
	w.requireWrite("ok", operator, switchFormat, false)
	w.advanceWithEntries(20 * time.Second)
	w.requireWrite("ok", operator, switchFormat, true)
	w.healNetwork()
	closesAt := hlc.Timestamp(w.getListing(w.getDrop(id).GetAuctionListingIds()[0]).GetClosesAt())
	requireEqual(t, "remaining time", closesAt.Sub(w.now).Round(time.Millisecond), time.Minute)
}
