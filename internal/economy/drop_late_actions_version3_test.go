package economy_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func TestPauseDuringDowntimeStopsAuction(t *testing.T) {
	t.Parallel()
	for _, creator := range []string{operator, "south:0"} {
		for _, resumesFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("creator=%s/resumes_first=%t", creator, resumesFirst), func(t *testing.T) {
				w := newVersion3World(t)
				id, auction, firstBidder := w.createSouthAuction(creator)
				bidder, restart := w.addPlayer(southShard, 900), w.stopRegion(2)
				w.advanceTime(20 * time.Second)
				w.requireWrite("ok", "west:0", controlDropFormat, id, "PAUSE")
				if w.advanceTime(time.Hour); resumesFirst {
					w.requireWrite("ok", "west:0", controlDropFormat, id, "RESUME")
				}
				restart()
				w.requireWrite("drop_paused", bidder, bidFormat, auction, 900)
				if w.healNetwork(); !resumesFirst {
					w.requireWrite("ok", "west:0", controlDropFormat, id, "RESUME")
				}
				requireEqual(t, "closes_at", w.getListing(auction).GetClosesAt(), int64(w.now.Add(40*time.Second)))
				w.requireWrite("ok", bidder, bidFormat, auction, 900)
				w.advanceTime(40 * time.Second)
				w.requireAssets(bidder, "sword=1")
				w.requireAssets(firstBidder, "gold=10")
			})
		}
	}
}

func TestActionDuringDowntimeAffectsAuctionOnlyBeforeItsClose(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		action         string
		delay          time.Duration
		expectedAssets string
	}{{"CANCEL", 59 * time.Second, "gold=10"}, {"CANCEL", 61 * time.Second, "sword=1"}, {"PAUSE", 61 * time.Second, "sword=1"}, {"CLOSE", time.Second, "sword=1"}} {
		w := newVersion3World(t)
		id, _, bidder := w.createSouthAuction(operator)
		restart := w.stopRegion(2)
		w.advanceTime(test.delay)
		w.requireWrite("ok", operator, controlDropFormat, id, test.action)
		w.advanceTime(time.Hour)
		restart()
		w.healNetwork()
		w.requireAssets(bidder, test.expectedAssets)
	}
}

func TestAuctionClosesAfterDowntimeThoughRegionsDoNotAnswer(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	_, _, bidder := w.createSouthAuction(operator)
	restart := w.stopRegion(2)
	w.advanceTime(time.Hour)
	restart()
	w.advanceWithEntries(10*time.Second - time.Microsecond)
	w.requireAssets(bidder, "held:gold=10")
	w.advanceTime(time.Microsecond)
	w.requireAssets(bidder, "sword=1")
}

func TestDrawReopensWhereItsPauseWasMissed(t *testing.T) {
	t.Parallel()
	for _, creator := range []string{operator, "south:0"} {
		for _, isDown := range []bool{false, true} {
			t.Run(fmt.Sprintf("creator=%s/is_down=%t", creator, isDown), func(t *testing.T) {
				w := newVersion3World(t)
				id := w.requireWrite("ok", creator, createDropFormat, "stock_count: 2 "+drawTerms).Reference
				players, restart := w.enterDraw(id, southShard, 2), func() {}
				if w.isolateRegion(2, true); isDown {
					restart = w.stopRegion(2)
				}
				w.advanceTime(3 * time.Second)
				w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
				w.advanceTime(time.Hour)
				restart()
				version := w.getDrop(id).GetVersion()
				w.healNetwork()
				w.requireReload()
				w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
				requireEqual(t, "version has increased", w.getDrop(id).GetVersion() > version, true)
				w.advanceTime(7*time.Second - time.Microsecond)
				players = slices.Concat(players, w.enterDraw(id, southShard, 2), w.enterDraw(id, 0, 2))
				w.advanceTime(time.Microsecond)
				w.checkDraw(id, players)
			})
		}
	}
}

func TestDrawReopensWhereItsPostponementWasMissed(t *testing.T) {
	t.Parallel()
	for _, creationVersion := range []format.Version{format.Version2, format.Version3} {
		w := newVersion3World(t)
		w.setVersion(creationVersion)
		id := w.createDrop(fmt.Sprintf("stock_count: 2 opens_at: %d %s", w.now.Add(time.Minute), drawTerms))
		w.setVersion(format.Version3)
		w.isolateRegion(2, true)
		opensAt := w.now.Add(time.Hour)
		w.requireWrite("ok", operator, rescheduleFormat, id, opensAt)
		w.advanceTime(time.Minute)
		players := w.enterDraw(id, southShard, 2)
		w.advanceTime(time.Minute)
		w.healNetwork()
		w.requireReload()
		w.advanceTime(opensAt.Sub(w.now))
		players = slices.Concat(players, w.enterDraw(id, southShard, 2), w.enterDraw(id, 0, 2))
		w.advanceTime(10 * time.Second)
		w.checkDraw(id, players)
	}
}

func TestRegionThatHearsOfDrawLateGetsWholeWindow(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, cutDuration := range []time.Duration{9 * time.Second, time.Hour} {
			w := newCheckedWorldAt(t, version)
			w.isolateRegion(2, true)
			id := w.createDrop("stock_count: 2 " + drawTerms)
			players := w.enterDraw(id, 0, 2)
			w.advanceTime(cutDuration)
			w.healNetwork()
			w.advanceTime(10*time.Second - time.Microsecond)
			players = append(players, w.enterDraw(id, southShard, 2)...)
			w.advanceTime(time.Microsecond)
			w.checkDraw(id, players)
		}
	})
}

// The entry is refused between the arrival of the missed resumption and that of the next round.
func TestEntryBeforeReopeningIsRefusedRetryably(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id, player := w.createDrop("stock_count: 1 "+drawTerms), w.addPlayer(southShard, 100)
	w.isolateRegion(2, true)
	w.requireWrite("ok", "west:0", controlDropFormat, id, "PAUSE")
	w.advanceTime(time.Minute)
	w.requireWrite("ok", "west:0", controlDropFormat, id, "RESUME")
	w.getDelay = func(source, _ topology.ShardID) time.Duration { return time.Duration(source.Region()/2) * time.Second }
	w.healNetwork()
	w.requireKeyedWrite("unavailable", player, "entry", enterDrawFormat, id)
	w.getDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
	w.advanceTime(time.Second)
	w.requireKeyedWrite("ok", player, "entry", enterDrawFormat, id)
	w.advanceTime(10 * time.Second)
	w.checkDraw(id, []string{player})
}

func TestPostponementJustBeforeOpeningIsRejected(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		opensAt := w.now.Add(time.Minute)
		id := w.createDrop(fmt.Sprintf("stock_count: 3 opens_at: %d", opensAt))
		w.advanceTime(59*time.Second + time.Microsecond)
		w.requireWrite("drop_already_open", operator, rescheduleFormat, id, opensAt.Add(time.Hour))
		w.requireWrite("ok", operator, rescheduleFormat, id, w.now)
	})
}

func TestPostponementThatArrivesAfterOpeningIsUnconfirmed(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		for delay, expected := range map[time.Duration]string{500 * time.Millisecond: "[]", 3 * time.Second: "[south]"} {
			w := newCheckedWorldAt(t, version)
			id := w.createDrop(fmt.Sprintf("stock_count: 3 opens_at: %d", w.now.Add(2*time.Second)))
			w.getDelay = func(_, destination topology.ShardID) time.Duration {
				return time.Duration(destination.Region()/2) * delay
			}
			key := w.queueWrite("west:0", w.newKey(), rescheduleFormat, id, w.now.Add(time.Hour))
			for range 80 {
				w.advanceTime(100 * time.Millisecond)
			}
			w.requireCode(key, "ok")
			result, response := w.results[key], &sunreachv1.WriteResponse{}
			protocol.FillWriteResponse(response, &result, w.layout, nil)
			requireEqual(t, "unconfirmed_regions", fmt.Sprint(response.GetUnconfirmedRegions()), expected)
		}
	})
}

// The south hears of the close before its own announcement.
func TestDrawThatWasAnnouncedIsAnnouncedEverywhere(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version2, format.Version3} {
		for _, closer := range []string{"west:0", "south:0"} {
			w := newVersion3World(t)
			w.setVersion(version)
			opensAt := w.now.Add(time.Hour)
			id := w.createDrop(fmt.Sprintf("stock_count: 1 announces_at: %d opens_at: %[1]d %s", opensAt, drawTerms))
			w.isolateRegion(2, true)
			w.requireWrite("ok", operator, rescheduleFormat, id, w.now)
			players := w.enterDraw(id, 0, 3)
			w.requireWrite("ok", closer, controlDropFormat, id, "CLOSE")
			w.getDelay = func(source, _ topology.ShardID) time.Duration {
				return time.Duration(1-min(source.Region(), 1)) * time.Second
			}
			w.healNetwork()
			w.getDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
			w.advanceTime(time.Second)
			w.requireReload()
			if w.checkDraw(id, players); version >= format.Version3 {
				w.requireWrite("drop_closed", w.addPlayer(southShard, 100), enterDrawFormat, id)
			}
		}
	}
}

func TestDropThatWasAnnouncedBeforeItsCloseIsAnnouncedWhereItArrivesLater(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		buyer := w.addPlayer(southShard, 100)
		w.getDelay = func(source, destination topology.ShardID) time.Duration {
			return time.Duration(destination.Region()/2*(1-min(source.Region(), 1))) * time.Minute
		}
		w.queueWrite(operator, w.newKey(), createDropFormat, fmt.Sprintf("stock_count: 1 announces_at: %d", w.now))
		w.runUntilIdle()
		id, _ := w.byID[w.layout.GetShardMap().GetPlayerShard(topology.PlayerID{})].leader.state.FindLatestDrop(w.now)
		w.requireWrite("ok", "west:0", controlDropFormat, id, "CLOSE")
		w.requireWrite("drop_closed", buyer, buyDropFormat, id)
		w.getDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
		w.advanceTime(time.Minute)
	})
}
