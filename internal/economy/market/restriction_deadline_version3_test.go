package market_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// restrictedAuction is an auction of 60 s in the south, with a winning bid and one restriction that can cancel it.
type restrictedAuction struct {
	*economytest.World
	id            uint64
	createdAt     hlc.Timestamp
	setRestricted func(isRestricted bool)
}

// runRestrictedAuctions runs test for each kind of restriction. Those of subjects with the prefix "remote" are decided in the east.
func runRestrictedAuctions(t *testing.T, subjects []string, test func(a *restrictedAuction, isImposed bool)) {
	for _, subject := range subjects {
		for _, isImposed := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/imposed=%t", subject, isImposed), func(t *testing.T) {
				t.Parallel()
				w, bidderShard := economytest.NewVersion3World(t), topology.ShardID(0)
				if subject != "remote_bidder" {
					bidderShard = economytest.SouthShard
				}
				seller, bidder := w.AddPlayer(economytest.SouthShard, 1000), w.AddPlayer(bidderShard, 1000)
				a := &restrictedAuction{World: w, createdAt: w.Now}
				if subject == "drop_bidder" {
					_, a.id, bidder = w.CreateSouthAuction(economytest.Operator)
				} else {
					a.id = w.ListOre(seller, 1, "auction {starting_bid: 10}")
					w.RequireWrite("ok", bidder, economytest.BidFormat, a.id, 10)
				}
				a.setRestricted = func(isRestricted bool) {
					switch subject {
					case "seller":
						w.SetFrozen(seller, isRestricted)
					case "remote_item":
						w.UpdateAsset("ore", fmt.Sprint("soulbound = ", isRestricted))
					case "remote_currency":
						w.UpdateAsset("gold", fmt.Sprint("balance_limit = 1000000, soulbound = ", isRestricted))
					default:
						w.SetFrozen(bidder, isRestricted)
					}
				}
				a.setRestricted(!isImposed)
				test(a, isImposed)
			})
		}
	}
}

var (
	remoteRestrictionSubjects = []string{"remote_bidder", "remote_item", "remote_currency"}
	restrictionSubjects       = append([]string{"bidder", "seller", "drop_bidder"}, remoteRestrictionSubjects...)
)

func (a *restrictedAuction) advanceToSecond(second int) {
	a.AdvanceWithEntries(a.createdAt.Add(time.Duration(second) * time.Second).Sub(a.Now))
}

// startDeferral defers closes for 10 s, after 2 s of downtime, because the west is unreachable.
func startDeferral(w *economytest.World) {
	w.IsolateRegion(1, true)
	w.Now = w.Now.Add(1500 * time.Millisecond)
	w.AdvanceWithEntries(500 * time.Millisecond)
}

func requireCloseResult(w *economytest.World, id uint64, isCancelled bool) {
	w.T.Helper()
	expected := map[bool]string{false: "LISTING_STATE_SOLD", true: "LISTING_STATE_CANCELLED"}[isCancelled]
	economytest.RequireEqual(w.T, "state", w.GetListing(id).GetState().String(), expected)
}

func TestRestrictionAfterDeadlineDoesNotAffectDeferredClose(t *testing.T) {
	t.Parallel()
	runRestrictedAuctions(t, restrictionSubjects, func(a *restrictedAuction, isImposed bool) {
		a.advanceToSecond(55)
		startDeferral(a.World)
		for second := 60; second <= 62; second++ {
			a.advanceToSecond(second)
			a.setRestricted(isImposed == (second != 61))
		}
		economytest.RequireEqual(a.T, "state", a.GetListing(a.id).GetState().String(), "LISTING_STATE_OPEN")
		a.RestartLeaders()
		a.advanceToSecond(70)
		requireCloseResult(a.World, a.id, !isImposed)
	})
}

func TestRestrictionBeforeDeadlineAffectsDeferredClose(t *testing.T) {
	t.Parallel()
	runRestrictedAuctions(t, restrictionSubjects, func(a *restrictedAuction, isImposed bool) {
		a.advanceToSecond(55)
		startDeferral(a.World)
		a.AdvanceWithEntries(3*time.Second - time.Microsecond)
		a.setRestricted(isImposed)
		a.advanceToSecond(70)
		requireCloseResult(a.World, a.id, isImposed)
	})
}

func TestRestrictionDuringDowntimeCountsFromItsDecision(t *testing.T) {
	t.Parallel()
	for _, second := range []int{59, 61} {
		runRestrictedAuctions(t, remoteRestrictionSubjects, func(a *restrictedAuction, isImposed bool) {
			restart := a.StopRegion(2)
			a.advanceToSecond(second)
			a.setRestricted(isImposed)
			a.advanceToSecond(70)
			restart()
			a.HealNetwork()
			requireCloseResult(a.World, a.id, isImposed == (second < 60))
		})
	}
}

// changeDuringDowntime changes the restriction at second, while the south is down until 70 s.
func (a *restrictedAuction) changeDuringDowntime(second int, isImposed bool) {
	restart := a.StopRegion(2)
	a.advanceToSecond(second)
	a.setRestricted(isImposed)
	a.advanceToSecond(70)
	restart()
	a.HealNetwork()
}

func TestRestrictionTimeDoesNotDependOnClocksOfThirdRegion(t *testing.T) {
	t.Parallel()
	for _, second := range []int{59, 61} {
		runRestrictedAuctions(t, remoteRestrictionSubjects, func(a *restrictedAuction, isImposed bool) {
			a.CellTimeOffsets[1] = time.Minute
			a.changeDuringDowntime(second, isImposed)
			requireCloseResult(a.World, a.id, isImposed == (second < 60))
		})
	}
}

func TestRestoreKeepsRestrictionHistory(t *testing.T) {
	t.Parallel()
	runRestrictedAuctions(t, restrictionSubjects, func(a *restrictedAuction, isImposed bool) {
		a.advanceToSecond(55)
		startDeferral(a.World)
		a.advanceToSecond(61)
		a.setRestricted(isImposed)
		economytest.RequireEqual(a.T, "state", a.GetListing(a.id).GetState().String(), "LISTING_STATE_OPEN")
		restoreAt := a.BackUpForRestoreAt()
		a.Now = a.Now.Add(time.Minute)
		restoreAt(a.Now)
		a.advanceToSecond(150)
		requireCloseResult(a.World, a.id, !isImposed)
	})
}

func TestRelayedBindingCountsFromItsDecision(t *testing.T) {
	t.Parallel()
	for _, second := range []int{59, 61} {
		runRestrictedAuctions(t, []string{"remote_item"}, func(a *restrictedAuction, isImposed bool) {
			restart := a.StopRegion(2)
			a.advanceToSecond(second)
			a.setRestricted(isImposed)
			a.advanceToSecond(70)
			restart()
			a.RestoreLinks()
			a.IsolateRegion(0, true)
			a.advanceToSecond(81)
			requireCloseResult(a.World, a.id, isImposed == (second < 60))
		})
	}
}

// The missed outage moves the deadline from 60 s to 65 s, which has also passed when the south restarts.
func TestRestrictionIsEvaluatedAtExtendedDeadline(t *testing.T) {
	t.Parallel()
	for _, second := range []int{64, 66} {
		runRestrictedAuctions(t, remoteRestrictionSubjects, func(a *restrictedAuction, isImposed bool) {
			restart := a.StopRegion(2)
			a.advanceToSecond(50)
			a.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			a.advanceToSecond(55)
			a.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
			a.advanceToSecond(second)
			a.setRestricted(isImposed)
			a.advanceToSecond(70)
			restart()
			a.HealNetwork()
			requireCloseResult(a.World, a.id, isImposed == (second < 65))
		})
	}
}

// An outage from 61 s begins when the auction has no time left.
func TestRestrictionDuringOutageAffectsOnlyAuctionWithTimeLeft(t *testing.T) {
	t.Parallel()
	for _, offSecond := range []int{59, 61} {
		runRestrictedAuctions(t, restrictionSubjects, func(a *restrictedAuction, isImposed bool) {
			a.advanceToSecond(55)
			startDeferral(a.World)
			a.advanceToSecond(offSecond)
			a.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
			a.advanceToSecond(62)
			a.setRestricted(isImposed)
			a.advanceToSecond(66)
			a.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
			a.advanceToSecond(70)
			requireCloseResult(a.World, a.id, isImposed == (offSecond < 60))
		})
	}
}

func TestFreezeDuringPauseAffectsOnlyAuctionWithTimeLeft(t *testing.T) {
	t.Parallel()
	for _, pauseSecond := range []int{59, 61} {
		for _, resumeSecond := range []int{66, 75} {
			runRestrictedAuctions(t, []string{"drop_bidder"}, func(a *restrictedAuction, isImposed bool) {
				dropID := a.GetListing(a.id).GetDropId()
				a.advanceToSecond(55)
				startDeferral(a.World)
				a.advanceToSecond(pauseSecond)
				a.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, dropID, "PAUSE")
				a.advanceToSecond(62)
				a.setRestricted(isImposed)
				a.advanceToSecond(resumeSecond)
				a.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, dropID, "RESUME")
				a.advanceToSecond(80)
				requireCloseResult(a.World, a.id, isImposed == (pauseSecond < 60))
			})
		}
	}
}

func TestRestrictionUnderWrongDateCountsAfterCorrection(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		seller, trueTime := w.AddPlayer(economytest.SouthShard, 1000), w.Now
		w.SetFrozen(seller, true)
		w.AdvanceTime(2 * hlc.MaxGap)
		w.SetFrozen(seller, false)
		w.AcceptClocks(trueTime)
		id, bidder := w.ListOre(seller, 1, "auction {starting_bid: 10}"), w.AddPlayer(0, 1000)
		w.RequireWrite("ok", bidder, economytest.BidFormat, id, 10)
		w.AdvanceWithEntries(time.Minute)
		requireCloseResult(w, id, false)
	})
}

// More listings are due than an entry expires, and the freeze is in the first such entry.
func TestFreezeDuringTimerBacklogDoesNotAffectDueListings(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		seller := w.AddPlayer(0, 100_000)
		var ids []uint64
		for range 10 {
			ids = append(ids, w.ListOre(seller, 1, "unit_price: 100"))
		}
		w.AdvanceWithEntries(time.Minute - time.Microsecond)
		w.Now = w.Now.Add(2 * time.Microsecond)
		w.SetFrozen(seller, true)
		for _, id := range ids {
			economytest.RequireEqual(t, "state", w.GetListing(id).GetState().String(), "LISTING_STATE_EXPIRED")
		}
	})
}

func TestRestrictionHistoryKeepsOnlyChangesAfterDeadlineOfOpenListing(t *testing.T) {
	t.Parallel()
	runRestrictedAuctions(t, []string{"bidder"}, func(a *restrictedAuction, isImposed bool) {
		const toggleCount = 600
		other := a.AddPlayer(economytest.SouthShard, 0)
		toggleFreeze := func() {
			for index := range toggleCount {
				a.SetFrozen(other, index%2 == 0)
				a.AdvanceTime(time.Millisecond)
			}
		}
		a.advanceToSecond(55)
		startDeferral(a.World)
		a.advanceToSecond(61)
		a.setRestricted(isImposed)
		toggleFreeze()
		a.advanceToSecond(70)
		requireCloseResult(a.World, a.id, !isImposed)

		// An auction that an outage keeps open past its closes_at needs no history.
		createSouthPlayerAuction(a.World)
		a.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
		a.advanceToSecond(140)
		toggleFreeze()
		if count := a.ByID[economytest.SouthShard].Leader.State.GetView().Holdings.Restrictions.Len(); count >= toggleCount/2 {
			a.T.Fatalf("change count = %d, expected less than %d", count, toggleCount/2)
		}
	})
}

func TestRemovalAfterDeadlineDoesNotCancelDeferredDropAuction(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	_, id, _ := w.CreateSouthAuction(economytest.Operator)
	w.AdvanceWithEntries(55 * time.Second)
	startDeferral(w)
	w.AdvanceWithEntries(5 * time.Second)
	w.RequireWrite("listing_suspended", economytest.Operator, "remove_listing {listing_id: %d}", id)
	w.AdvanceWithEntries(10 * time.Second)
	requireCloseResult(w, id, false)
}
