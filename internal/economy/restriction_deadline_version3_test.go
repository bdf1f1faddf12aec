package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// restrictedAuction is an auction of 60 s in the south, with a winning bid and one restriction that can cancel it.
type restrictedAuction struct {
	*world
	id            uint64
	createdAt     hlc.Timestamp
	setRestricted func(isRestricted bool)
}

// runRestrictedAuctions runs test for each kind of restriction. Those of subjects with the prefix "remote" are decided in the east.
func runRestrictedAuctions(t *testing.T, subjects []string, test func(a *restrictedAuction, isImposed bool)) {
	for _, subject := range subjects {
		for _, isImposed := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/imposed=%t", subject, isImposed), func(t *testing.T) {
				w, bidderShard := newVersion3World(t), topology.ShardID(0)
				if subject != "remote_bidder" {
					bidderShard = southShard
				}
				seller, bidder := w.addPlayer(southShard, 1000), w.addPlayer(bidderShard, 1000)
				a := &restrictedAuction{world: w, createdAt: w.now}
				if subject == "drop_bidder" {
					_, a.id, bidder = w.createSouthAuction(operator)
				} else {
					a.id = w.listOre(seller, 1, "auction {starting_bid: 10}")
					w.requireWrite("ok", bidder, bidFormat, a.id, 10)
				}
				a.setRestricted = func(isRestricted bool) {
					switch subject {
					case "seller":
						w.setFrozen(seller, isRestricted)
					case "remote_item":
						w.updateAsset("ore", fmt.Sprint("soulbound = ", isRestricted))
					case "remote_currency":
						w.updateAsset("gold", fmt.Sprint("balance_limit = 1000000, soulbound = ", isRestricted))
					default:
						w.setFrozen(bidder, isRestricted)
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
	a.advanceWithEntries(a.createdAt.Add(time.Duration(second) * time.Second).Sub(a.now))
}

// startDeferral defers closes for 10 s, after 2 s of downtime, because the west is unreachable.
func (w *world) startDeferral() {
	w.isolateRegion(1, true)
	w.now = w.now.Add(1500 * time.Millisecond)
	w.advanceWithEntries(500 * time.Millisecond)
}

func (w *world) requireCloseResult(id uint64, isCancelled bool) {
	w.t.Helper()
	expected := map[bool]string{false: "LISTING_STATE_SOLD", true: "LISTING_STATE_CANCELLED"}[isCancelled]
	requireEqual(w.t, "state", w.getListing(id).GetState().String(), expected)
}

func TestRestrictionAfterDeadlineDoesNotAffectDeferredClose(t *testing.T) {
	t.Parallel()
	runRestrictedAuctions(t, restrictionSubjects, func(a *restrictedAuction, isImposed bool) {
		a.advanceToSecond(55)
		a.startDeferral()
		for second := 60; second <= 62; second++ {
			a.advanceToSecond(second)
			a.setRestricted(isImposed == (second != 61))
		}
		requireEqual(a.t, "state", a.getListing(a.id).GetState().String(), "LISTING_STATE_OPEN")
		a.restartLeaders()
		a.advanceToSecond(70)
		a.requireCloseResult(a.id, !isImposed)
	})
}

func TestRestrictionBeforeDeadlineAffectsDeferredClose(t *testing.T) {
	t.Parallel()
	runRestrictedAuctions(t, restrictionSubjects, func(a *restrictedAuction, isImposed bool) {
		a.advanceToSecond(55)
		a.startDeferral()
		a.advanceWithEntries(3*time.Second - time.Microsecond)
		a.setRestricted(isImposed)
		a.advanceToSecond(70)
		a.requireCloseResult(a.id, isImposed)
	})
}

func TestRestrictionDuringDowntimeCountsFromItsDecision(t *testing.T) {
	t.Parallel()
	for _, second := range []int{59, 61} {
		runRestrictedAuctions(t, remoteRestrictionSubjects, func(a *restrictedAuction, isImposed bool) {
			restart := a.stopRegion(2)
			a.advanceToSecond(second)
			a.setRestricted(isImposed)
			a.advanceToSecond(70)
			restart()
			a.healNetwork()
			a.requireCloseResult(a.id, isImposed == (second < 60))
		})
	}
}

// changeDuringDowntime changes the restriction at second, while the south is down until 70 s.
func (a *restrictedAuction) changeDuringDowntime(second int, isImposed bool) {
	restart := a.stopRegion(2)
	a.advanceToSecond(second)
	a.setRestricted(isImposed)
	a.advanceToSecond(70)
	restart()
	a.healNetwork()
}

func TestRestrictionTimeDoesNotDependOnClocksOfThirdRegion(t *testing.T) {
	t.Parallel()
	for _, second := range []int{59, 61} {
		runRestrictedAuctions(t, remoteRestrictionSubjects, func(a *restrictedAuction, isImposed bool) {
			a.cellTimeOffsets[1] = time.Minute
			a.changeDuringDowntime(second, isImposed)
			a.requireCloseResult(a.id, isImposed == (second < 60))
		})
	}
}

func TestRestoreKeepsRestrictionHistory(t *testing.T) {
	t.Parallel()
	runRestrictedAuctions(t, restrictionSubjects, func(a *restrictedAuction, isImposed bool) {
		a.advanceToSecond(55)
		a.startDeferral()
		a.advanceToSecond(61)
		a.setRestricted(isImposed)
		requireEqual(a.t, "state", a.getListing(a.id).GetState().String(), "LISTING_STATE_OPEN")
		restoreAt := a.backUpForRestoreAt()
		a.now = a.now.Add(time.Minute)
		restoreAt(a.now)
		a.advanceToSecond(150)
		a.requireCloseResult(a.id, !isImposed)
	})
}

func TestRelayedBindingCountsFromItsDecision(t *testing.T) {
	t.Parallel()
	for _, second := range []int{59, 61} {
		runRestrictedAuctions(t, []string{"remote_item"}, func(a *restrictedAuction, isImposed bool) {
			restart := a.stopRegion(2)
			a.advanceToSecond(second)
			a.setRestricted(isImposed)
			a.advanceToSecond(70)
			restart()
			a.restoreLinks()
			a.isolateRegion(0, true)
			a.advanceToSecond(81)
			a.requireCloseResult(a.id, isImposed == (second < 60))
		})
	}
}

// The missed outage moves the deadline from 60 s to 65 s, which has also passed when the south restarts.
func TestRestrictionIsEvaluatedAtExtendedDeadline(t *testing.T) {
	t.Parallel()
	for _, second := range []int{64, 66} {
		runRestrictedAuctions(t, remoteRestrictionSubjects, func(a *restrictedAuction, isImposed bool) {
			restart := a.stopRegion(2)
			a.advanceToSecond(50)
			a.requireWrite("ok", operator, switchFormat, false)
			a.advanceToSecond(55)
			a.requireWrite("ok", operator, switchFormat, true)
			a.advanceToSecond(second)
			a.setRestricted(isImposed)
			a.advanceToSecond(70)
			restart()
			a.healNetwork()
			a.requireCloseResult(a.id, isImposed == (second < 65))
		})
	}
}

// An outage from 61 s begins when the auction has no time left.
func TestRestrictionDuringOutageAffectsOnlyAuctionWithTimeLeft(t *testing.T) {
	t.Parallel()
	for _, offSecond := range []int{59, 61} {
		runRestrictedAuctions(t, restrictionSubjects, func(a *restrictedAuction, isImposed bool) {
			a.advanceToSecond(55)
			a.startDeferral()
			a.advanceToSecond(offSecond)
			a.requireWrite("ok", operator, switchFormat, false)
			a.advanceToSecond(62)
			a.setRestricted(isImposed)
			a.advanceToSecond(66)
			a.requireWrite("ok", operator, switchFormat, true)
			a.advanceToSecond(70)
			a.requireCloseResult(a.id, isImposed == (offSecond < 60))
		})
	}
}

func TestFreezeDuringPauseAffectsOnlyAuctionWithTimeLeft(t *testing.T) {
	t.Parallel()
	for _, pauseSecond := range []int{59, 61} {
		for _, resumeSecond := range []int{66, 75} {
			runRestrictedAuctions(t, []string{"drop_bidder"}, func(a *restrictedAuction, isImposed bool) {
				dropID := a.getListing(a.id).GetDropId()
				a.advanceToSecond(55)
				a.startDeferral()
				a.advanceToSecond(pauseSecond)
				a.requireWrite("ok", operator, controlDropFormat, dropID, "PAUSE")
				a.advanceToSecond(62)
				a.setRestricted(isImposed)
				a.advanceToSecond(resumeSecond)
				a.requireWrite("ok", operator, controlDropFormat, dropID, "RESUME")
				a.advanceToSecond(80)
				a.requireCloseResult(a.id, isImposed == (pauseSecond < 60))
			})
		}
	}
}

func TestRestrictionUnderWrongDateCountsAfterCorrection(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		seller, trueTime := w.addPlayer(southShard, 1000), w.now
		w.setFrozen(seller, true)
		w.advanceTime(2 * hlc.MaxGap)
		w.setFrozen(seller, false)
		w.acceptClocks(trueTime)
		id, bidder := w.listOre(seller, 1, "auction {starting_bid: 10}"), w.addPlayer(0, 1000)
		w.requireWrite("ok", bidder, bidFormat, id, 10)
		w.advanceWithEntries(time.Minute)
		w.requireCloseResult(id, false)
	})
}

// More listings are due than an entry expires, and the freeze is in the first such entry.
func TestFreezeDuringTimerBacklogDoesNotAffectDueListings(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		seller := w.addPlayer(0, 100_000)
		var ids []uint64
		for range 10 {
			ids = append(ids, w.listOre(seller, 1, "unit_price: 100"))
		}
		w.advanceWithEntries(time.Minute - time.Microsecond)
		w.now = w.now.Add(2 * time.Microsecond)
		w.setFrozen(seller, true)
		for _, id := range ids {
			requireEqual(t, "state", w.getListing(id).GetState().String(), "LISTING_STATE_EXPIRED")
		}
	})
}

func TestRestrictionHistoryKeepsOnlyChangesAfterDeadlineOfOpenListing(t *testing.T) {
	t.Parallel()
	runRestrictedAuctions(t, []string{"bidder"}, func(a *restrictedAuction, isImposed bool) {
		const toggleCount = 600
		other := a.addPlayer(southShard, 0)
		toggleFreeze := func() {
			for index := range toggleCount {
				a.setFrozen(other, index%2 == 0)
				a.advanceTime(time.Millisecond)
			}
		}
		a.advanceToSecond(55)
		a.startDeferral()
		a.advanceToSecond(61)
		a.setRestricted(isImposed)
		toggleFreeze()
		a.advanceToSecond(70)
		a.requireCloseResult(a.id, !isImposed)

		// An auction that an outage keeps open past its closes_at needs no history.
		a.createSouthPlayerAuction()
		a.requireWrite("ok", operator, switchFormat, false)
		a.advanceToSecond(140)
		toggleFreeze()
		if count := a.byID[southShard].leader.state.GetView().Holdings.Restrictions.Len(); count >= toggleCount/2 {
			a.t.Fatalf("change count = %d, expected less than %d", count, toggleCount/2)
		}
	})
}

func TestRemovalAfterDeadlineDoesNotCancelDeferredDropAuction(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	_, id, _ := w.createSouthAuction(operator)
	w.advanceWithEntries(55 * time.Second)
	w.startDeferral()
	w.advanceWithEntries(5 * time.Second)
	w.requireWrite("listing_suspended", operator, "remove_listing {listing_id: %d}", id)
	w.advanceWithEntries(10 * time.Second)
	w.requireCloseResult(id, false)
}
