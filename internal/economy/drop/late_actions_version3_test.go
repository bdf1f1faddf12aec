package drop_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func TestPauseDuringDowntimeStopsAuction(t *testing.T) {
	t.Parallel()
	for _, creator := range []string{economytest.Operator, "south:0"} {
		for _, resumesFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("creator=%s/resumes_first=%t", creator, resumesFirst), func(t *testing.T) {
				w := economytest.NewVersion3World(t)
				id, auction, firstBidder := w.CreateSouthAuction(creator)
				bidder, restart := w.AddPlayer(economytest.SouthShard, 900), w.StopRegion(2)
				w.AdvanceTime(20 * time.Second)
				w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "PAUSE")
				if w.AdvanceTime(time.Hour); resumesFirst {
					w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "RESUME")
				}
				restart()
				w.RequireWrite("drop_paused", bidder, economytest.BidFormat, auction, 900)
				if w.HealNetwork(); !resumesFirst {
					w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "RESUME")
				}
				economytest.RequireEqual(t, "closes_at", w.GetListing(auction).GetClosesAt(), int64(w.Now.Add(40*time.Second)))
				w.RequireWrite("ok", bidder, economytest.BidFormat, auction, 900)
				w.AdvanceTime(40 * time.Second)
				w.RequireAssets(bidder, "sword=1")
				w.RequireAssets(firstBidder, "gold=10")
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
		w := economytest.NewVersion3World(t)
		id, _, bidder := w.CreateSouthAuction(economytest.Operator)
		restart := w.StopRegion(2)
		w.AdvanceTime(test.delay)
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, test.action)
		w.AdvanceTime(time.Hour)
		restart()
		w.HealNetwork()
		w.RequireAssets(bidder, test.expectedAssets)
	}
}

func TestAuctionClosesAfterDowntimeThoughRegionsDoNotAnswer(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	_, _, bidder := w.CreateSouthAuction(economytest.Operator)
	restart := w.StopRegion(2)
	w.AdvanceTime(time.Hour)
	restart()
	w.AdvanceWithEntries(10*time.Second - time.Microsecond)
	w.RequireAssets(bidder, "held:gold=10")
	w.AdvanceTime(time.Microsecond)
	w.RequireAssets(bidder, "sword=1")
}

func TestDrawReopensWhereItsPauseWasMissed(t *testing.T) {
	t.Parallel()
	for _, creator := range []string{economytest.Operator, "south:0"} {
		for _, isDown := range []bool{false, true} {
			t.Run(fmt.Sprintf("creator=%s/is_down=%t", creator, isDown), func(t *testing.T) {
				w := economytest.NewVersion3World(t)
				id := w.RequireWrite("ok", creator, economytest.CreateDropFormat, "stock_count: 2 "+economytest.DrawTerms).Reference
				players, restart := w.EnterDraw(id, economytest.SouthShard, 2), func() {}
				if w.IsolateRegion(2, true); isDown {
					restart = w.StopRegion(2)
				}
				w.AdvanceTime(3 * time.Second)
				w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
				w.AdvanceTime(time.Hour)
				restart()
				version := w.GetDrop(id).GetVersion()
				w.HealNetwork()
				w.RequireReload()
				w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
				economytest.RequireEqual(t, "version has increased", w.GetDrop(id).GetVersion() > version, true)
				w.AdvanceTime(7*time.Second - time.Microsecond)
				players = slices.Concat(players, w.EnterDraw(id, economytest.SouthShard, 2), w.EnterDraw(id, 0, 2))
				w.AdvanceTime(time.Microsecond)
				w.CheckDraw(id, players)
			})
		}
	}
}

func TestDrawReopensWhereItsPostponementWasMissed(t *testing.T) {
	t.Parallel()
	for _, creationVersion := range []format.Version{format.Version2, format.Version3} {
		w := economytest.NewVersion3World(t)
		w.SetVersion(creationVersion)
		id := w.CreateDrop(fmt.Sprintf("stock_count: 2 opens_at: %d %s", w.Now.Add(time.Minute), economytest.DrawTerms))
		w.SetVersion(format.Version3)
		w.IsolateRegion(2, true)
		opensAt := w.Now.Add(time.Hour)
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, opensAt)
		w.AdvanceTime(time.Minute)
		players := w.EnterDraw(id, economytest.SouthShard, 2)
		w.AdvanceTime(time.Minute)
		w.HealNetwork()
		w.RequireReload()
		w.AdvanceTime(opensAt.Sub(w.Now))
		players = slices.Concat(players, w.EnterDraw(id, economytest.SouthShard, 2), w.EnterDraw(id, 0, 2))
		w.AdvanceTime(10 * time.Second)
		w.CheckDraw(id, players)
	}
}

func TestRegionThatHearsOfDrawLateGetsWholeWindow(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, cutDuration := range []time.Duration{9 * time.Second, time.Hour} {
			w := economytest.NewCheckedWorldAt(t, version)
			w.IsolateRegion(2, true)
			id := w.CreateDrop("stock_count: 2 " + economytest.DrawTerms)
			players := w.EnterDraw(id, 0, 2)
			w.AdvanceTime(cutDuration)
			w.HealNetwork()
			w.AdvanceTime(10*time.Second - time.Microsecond)
			players = append(players, w.EnterDraw(id, economytest.SouthShard, 2)...)
			w.AdvanceTime(time.Microsecond)
			w.CheckDraw(id, players)
		}
	})
}

// The entry is refused between the arrival of the missed resumption and that of the next round.
func TestEntryBeforeReopeningIsRefusedRetryably(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id, player := w.CreateDrop("stock_count: 1 "+economytest.DrawTerms), w.AddPlayer(economytest.SouthShard, 100)
	w.IsolateRegion(2, true)
	w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "PAUSE")
	w.AdvanceTime(time.Minute)
	w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "RESUME")
	w.GetDelay = func(source, _ topology.ShardID) time.Duration { return time.Duration(source.Region()/2) * time.Second }
	w.HealNetwork()
	w.RequireKeyedWrite("unavailable", player, "entry", economytest.EnterDrawFormat, id)
	w.GetDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
	w.AdvanceTime(time.Second)
	w.RequireKeyedWrite("ok", player, "entry", economytest.EnterDrawFormat, id)
	w.AdvanceTime(10 * time.Second)
	w.CheckDraw(id, []string{player})
}

func TestPostponementJustBeforeOpeningIsRejected(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		opensAt := w.Now.Add(time.Minute)
		id := w.CreateDrop(fmt.Sprintf("stock_count: 3 opens_at: %d", opensAt))
		w.AdvanceTime(59*time.Second + time.Microsecond)
		w.RequireWrite("drop_already_open", economytest.Operator, economytest.RescheduleFormat, id, opensAt.Add(time.Hour))
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, w.Now)
	})
}

func TestPostponementThatArrivesAfterOpeningIsUnconfirmed(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		for delay, expected := range map[time.Duration]string{500 * time.Millisecond: "[]", 3 * time.Second: "[south]"} {
			w := economytest.NewCheckedWorldAt(t, version)
			id := w.CreateDrop(fmt.Sprintf("stock_count: 3 opens_at: %d", w.Now.Add(2*time.Second)))
			w.GetDelay = func(_, destination topology.ShardID) time.Duration {
				return time.Duration(destination.Region()/2) * delay
			}
			key := w.QueueWrite("west:0", w.NewKey(), economytest.RescheduleFormat, id, w.Now.Add(time.Hour))
			for range 80 {
				w.AdvanceTime(100 * time.Millisecond)
			}
			w.RequireCode(key, "ok")
			result, response := w.Results[key], &sunreachv1.WriteResponse{}
			protocol.FillWriteResponse(response, &result, w.Layout, nil)
			economytest.RequireEqual(t, "unconfirmed_regions", fmt.Sprint(response.GetUnconfirmedRegions()), expected)
		}
	})
}

// The south hears of the close before its own announcement.
func TestDrawThatWasAnnouncedIsAnnouncedEverywhere(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version2, format.Version3} {
		for _, closer := range []string{"west:0", "south:0"} {
			w := economytest.NewVersion3World(t)
			w.SetVersion(version)
			opensAt := w.Now.Add(time.Hour)
			id := w.CreateDrop(fmt.Sprintf("stock_count: 1 announces_at: %d opens_at: %[1]d %s", opensAt, economytest.DrawTerms))
			w.IsolateRegion(2, true)
			w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, w.Now)
			players := w.EnterDraw(id, 0, 3)
			w.RequireWrite("ok", closer, economytest.ControlDropFormat, id, "CLOSE")
			w.GetDelay = func(source, _ topology.ShardID) time.Duration {
				return time.Duration(1-min(source.Region(), 1)) * time.Second
			}
			w.HealNetwork()
			w.GetDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
			w.AdvanceTime(time.Second)
			w.RequireReload()
			if w.CheckDraw(id, players); version >= format.Version3 {
				w.RequireWrite("drop_closed", w.AddPlayer(economytest.SouthShard, 100), economytest.EnterDrawFormat, id)
			}
		}
	}
}

func TestDropThatWasAnnouncedBeforeItsCloseIsAnnouncedWhereItArrivesLater(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		buyer := w.AddPlayer(economytest.SouthShard, 100)
		w.GetDelay = func(source, destination topology.ShardID) time.Duration {
			return time.Duration(destination.Region()/2*(1-min(source.Region(), 1))) * time.Minute
		}
		w.QueueWrite(economytest.Operator, w.NewKey(), economytest.CreateDropFormat, fmt.Sprintf("stock_count: 1 announces_at: %d", w.Now))
		w.RunUntilIdle()
		id, _ := w.ByID[w.Layout.GetShardMap().GetPlayerShard(topology.PlayerID{})].Leader.State.FindLatestDrop(w.Now)
		w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "CLOSE")
		w.RequireWrite("drop_closed", buyer, economytest.BuyDropFormat, id)
		w.GetDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
		w.AdvanceTime(time.Minute)
	})
}
