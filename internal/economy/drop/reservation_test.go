package drop_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// createScheduledSale creates a drop with one copy in each region, which opens in 10 s.
func createScheduledSale(w *economytest.World) uint64 {
	return w.CreateDrop(fmt.Sprintf("stock_count: 3 opens_at: %d", w.Now.Add(10*time.Second)))
}

// queueSouthBuys claims all copies of createScheduledSale for the south.
func queueSouthBuys(w *economytest.World, id uint64) (keys []command.KeyID) {
	for range 3 {
		keys = append(keys, w.QueueWrite(w.AddPlayer(economytest.SouthShard, 100), w.NewKey(), economytest.BuyDropFormat, id))
	}
	w.RunUntilIdle()
	return keys
}

func countPending(w *economytest.World, keys []command.KeyID) (count int) {
	for _, key := range keys {
		if w.Results[key].Code == command.CodePending {
			count++
		}
	}
	return count
}

func TestRegionKeepsItsShareForTwoSecondsOfOpenTime(t *testing.T) {
	t.Parallel()
	setTrading := func(w *economytest.World, isEnabled bool) {
		w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, isEnabled)
	}
	for name, delayOpening := range map[string]func(w *economytest.World, id uint64){
		"trading is off over the opening": func(w *economytest.World, _ uint64) {
			setTrading(w, false)
			w.AdvanceWithEntries(15 * time.Second)
			setTrading(w, true)
		},
		"trading is off over a resumption": func(w *economytest.World, id uint64) {
			w.AdvanceWithEntries(15 * time.Second)
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
			setTrading(w, false)
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
			w.AdvanceWithEntries(5 * time.Second)
			setTrading(w, true)
		},
		"the west hears late of an earlier opening": func(w *economytest.World, id uint64) {
			w.IsolateRegion(1, false)
			w.QueueWrite(economytest.Operator, w.NewKey(), economytest.RescheduleFormat, id, w.Now.Add(time.Second))
			w.AdvanceWithEntries(6 * time.Second)
			w.HealNetwork()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			id := createScheduledSale(w)
			delayOpening(w, id)
			keys := queueSouthBuys(w, id)
			w.AdvanceWithEntries(1500 * time.Millisecond)
			w.RequireReload()
			economytest.RequireEqual(t, "available_count of the west after 1.5 s", w.GetDrop(id).GetBuckets()[1].GetAvailableCount(), 1)
			w.AdvanceWithEntries(time.Second)
			economytest.RequireEqual(t, "pending purchases after 2.5 s", countPending(w, keys), 0)
		})
	}
}

// missPostponement lets the south open a drop that the other regions have postponed by a week, and get two waiters.
func missPostponement(w *economytest.World) (id uint64, keys []command.KeyID) {
	id = createScheduledSale(w)
	w.IsolateRegion(economytest.SouthShard.Region(), false)
	w.QueueWrite(economytest.Operator, w.NewKey(), economytest.RescheduleFormat, id, w.Now.Add(7*24*time.Hour))
	w.AdvanceWithEntries(11 * time.Second)
	keys = queueSouthBuys(w, id)
	w.AdvanceWithEntries(time.Second)
	w.HealNetwork()
	w.AdvanceWithEntries(3 * time.Second)
	return id, keys
}

func TestCloseServesTheWaitersOfAMissedPostponement(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, keys := missPostponement(w)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CLOSE")
	w.AdvanceWithEntries(time.Second)
	for _, key := range keys {
		w.RequireCode(key, "ok")
	}
}

func TestCutOffRegionTakesNoPurchaseOfAPostponedDrop(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, keys := missPostponement(w)
	var failure error
	if soldCount, pendingCount := w.GetDrop(id).GetSoldCount(), countPending(w, keys); soldCount > 0 || pendingCount > 0 {
		failure = fmt.Errorf("sold_count=%d and pending_count=%d a week before the opening", soldCount, pendingCount)
	}
	expectedfailure.Require(t, "U25", failure)
}
