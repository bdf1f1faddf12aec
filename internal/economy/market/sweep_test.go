package market_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// listManyInSouth creates count listings in one entry, each step shorter than the previous one, and returns their IDs.
func listManyInSouth(w *economytest.World, seller string, count int, terms string, duration, step time.Duration) (ids []uint64) {
	w.MintAsset(seller, "ore", int64(count))
	keys := make([]command.KeyID, count)
	for index := range keys {
		keys[index] = w.QueueWrite(seller, w.NewKey(), "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: %d %s}",
			(duration - time.Duration(index)*step).Milliseconds(), terms)
	}
	w.RunUntilIdle()
	for _, key := range keys {
		w.RequireCode(key, "ok")
		ids = append(ids, w.Results[key].Reference)
	}
	return ids
}

// recordSouthChanges returns the listings that the south publishes from now on.
func recordSouthChanges(w *economytest.World) *[]market.Listing {
	changes := new([]market.Listing)
	w.ObserveEntry = func(shard *economytest.Shard) {
		for _, change := range shard.Leader.Output.ListingChanges {
			*changes = append(*changes, change.Listing)
		}
	}
	return changes
}

// advanceSouthRounds logs an entry of the south every 5 ms.
func advanceSouthRounds(w *economytest.World, duration time.Duration) {
	for range duration / (5 * time.Millisecond) {
		w.Now = w.Now.Add(5 * time.Millisecond)
		w.CommitEntry(w.ByID[economytest.SouthShard])
	}
}

func TestSweepAfterGapPublishes2000AuctionsASecondEarliestFirst(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller := w.AddPlayer(economytest.SouthShard, 1000)
	ids := listManyInSouth(w, seller, 600, "auction {starting_bid: 10}", time.Hour, time.Second)
	listManyInSouth(w, seller, 100, "unit_price: 10", time.Hour, time.Second)
	changes, restart := recordSouthChanges(w), w.StopRegion(2)
	w.AdvanceTime(time.Minute)
	restart()
	advanceSouthRounds(w, 200*time.Millisecond)
	economytest.RequireEqual(t, "changes in the first entry and 200 ms", len(*changes), 8+400)
	advanceSouthRounds(w, 200*time.Millisecond)
	economytest.RequireEqual(t, "changes in all", len(*changes), len(ids))
	for index, change := range *changes {
		economytest.RequireEqual(t, "listing", change.ID, ids[len(ids)-1-index])
		economytest.RequireEqual(t, "closes_at", change.ClosesAt, economytest.StartTime.Add(time.Hour+time.Minute-time.Duration(len(ids)-1-index)*time.Second))
	}
}

// After a long gap every closes_at has passed at once.
func TestSweepPacesFixedPriceListingsAndDelaysNoExpiry(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller := w.AddPlayer(economytest.SouthShard, 1000)
	ids := listManyInSouth(w, seller, 600, "unit_price: 10", time.Minute, 0)
	w.Now = w.Now.Add(time.Minute - time.Millisecond)
	w.CommitEntry(w.ByID[economytest.SouthShard])
	changes, restart := recordSouthChanges(w), w.StopRegion(2)
	w.AdvanceTime(time.Hour)
	restart()
	advanceSouthRounds(w, 100*time.Millisecond)
	economytest.RequireEqual(t, "changes in the first entry and 100 ms", len(*changes), 8+200)
	w.AdvanceWithEntries(9900 * time.Millisecond)
	economytest.RequireEqual(t, "state", w.PublishedListingStates[ids[len(ids)-1]], market.StateExpired)
}

func TestRestrictionDoesNotAffectListingsThatAreDueButUnsettled(t *testing.T) {
	t.Parallel()
	for _, isFrozenLater := range []bool{true, false} {
		t.Run(fmt.Sprint("frozen=", isFrozenLater), func(t *testing.T) {
			t.Parallel()
			w := economytest.NewCheckedWorld(t)
			seller, shard := w.AddPlayer(economytest.SouthShard, 1000), w.ByID[economytest.SouthShard]
			ids := listManyInSouth(w, seller, 1000, "unit_price: 10", time.Minute, 0)
			laterID := listManyInSouth(w, seller, 1, "unit_price: 10", time.Minute+time.Millisecond, 0)[0]
			w.SetFrozen(seller, !isFrozenLater)
			w.Now = w.Now.Add(time.Minute)
			// So many changes start a pruning of the history, which must keep them.
			for index := range 301 {
				w.QueueWrite(seller, w.NewKey(), "freeze_player {frozen: %t}", isFrozenLater == (index%2 == 0))
			}
			w.CommitEntry(shard)
			economytest.RequireEqual(t, "listings are unsettled", shard.Leader.State.GetCounts().Listings > 500, true)
			w.RestartLeaders()
			w.AdvanceTime(time.Millisecond)
			states := map[bool]market.State{true: market.StateCancelled, false: market.StateExpired}
			for _, id := range ids {
				economytest.RequireEqual(t, "state of a listing that was due", w.PublishedListingStates[id], states[!isFrozenLater])
			}
			economytest.RequireEqual(t, "state of a listing that had time left", w.PublishedListingStates[laterID], states[isFrozenLater])

			for index := range 256 {
				w.QueueWrite(seller, w.NewKey(), "freeze_player {frozen: %t}", isFrozenLater != (index%2 == 0))
			}
			w.AdvanceTime(time.Second)
			w.CommitEntry(shard)
			economytest.RequireEqual(t, "retained changes without a due listing", shard.Leader.State.GetView().Holdings.Restrictions.Len(), 0)
		})
	}
}

func TestTradingOnThatIsInterruptedBeforeItsSweepEndsIsSuperseded(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	listManyInSouth(w, w.AddPlayer(economytest.SouthShard, 1000), 200, "auction {starting_bid: 10}", time.Hour, 0)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	w.AdvanceTime(time.Minute)
	key, offVersion := w.QueueWrite("south:0", w.NewKey(), economytest.SwitchFormat, true), w.Now+1
	w.RunCycle()
	w.SetVersionedTrading("south:0", false, offVersion)
	result := w.Results[key]
	economytest.RequireEqual(t, "the south is unconfirmed", result.GetUnconfirmedRegions().Contains(2), true)
	economytest.RequireEqual(t, "superseded_by", result.GetSupersededBy(), offVersion)
}
