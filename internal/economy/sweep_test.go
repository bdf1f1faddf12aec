package economy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// listManyInSouth creates count listings in one entry, each step shorter than the previous one, and returns their IDs.
func (w *world) listManyInSouth(seller string, count int, terms string, duration, step time.Duration) (ids []uint64) {
	w.mintAsset(seller, "ore", int64(count))
	keys := make([]command.KeyID, count)
	for index := range keys {
		keys[index] = w.queueWrite(seller, w.newKey(), "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: %d %s}",
			(duration - time.Duration(index)*step).Milliseconds(), terms)
	}
	w.runUntilIdle()
	for _, key := range keys {
		w.requireCode(key, "ok")
		ids = append(ids, w.results[key].Reference)
	}
	return ids
}

// recordSouthChanges returns the listings that the south publishes from now on.
func (w *world) recordSouthChanges() *[]market.Listing {
	changes := new([]market.Listing)
	w.observeEntry = func(shard *testShard) {
		for _, change := range shard.leader.output.ListingChanges {
			*changes = append(*changes, change.Listing)
		}
	}
	return changes
}

// advanceSouthRounds logs an entry of the south every 5 ms.
func (w *world) advanceSouthRounds(duration time.Duration) {
	for range duration / (5 * time.Millisecond) {
		w.now = w.now.Add(5 * time.Millisecond)
		w.commitEntry(w.byID[southShard])
	}
}

func TestSweepAfterGapPublishes2000AuctionsASecondEarliestFirst(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller := w.addPlayer(southShard, 1000)
	ids := w.listManyInSouth(seller, 600, "auction {starting_bid: 10}", time.Hour, time.Second)
	w.listManyInSouth(seller, 100, "unit_price: 10", time.Hour, time.Second)
	changes, restart := w.recordSouthChanges(), w.stopRegion(2)
	w.advanceTime(time.Minute)
	restart()
	w.advanceSouthRounds(200 * time.Millisecond)
	requireEqual(t, "changes in the first entry and 200 ms", len(*changes), 8+400)
	w.advanceSouthRounds(200 * time.Millisecond)
	requireEqual(t, "changes in all", len(*changes), len(ids))
	for index, change := range *changes {
		requireEqual(t, "listing", change.ID, ids[len(ids)-1-index])
		requireEqual(t, "closes_at", change.ClosesAt, startTime.Add(time.Hour+time.Minute-time.Duration(len(ids)-1-index)*time.Second))
	}
}

// After a long gap every closes_at has passed at once.
func TestSweepPacesFixedPriceListingsAndDelaysNoExpiry(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller := w.addPlayer(southShard, 1000)
	ids := w.listManyInSouth(seller, 600, "unit_price: 10", time.Minute, 0)
	w.now = w.now.Add(time.Minute - time.Millisecond)
	w.commitEntry(w.byID[southShard])
	changes, restart := w.recordSouthChanges(), w.stopRegion(2)
	w.advanceTime(time.Hour)
	restart()
	w.advanceSouthRounds(100 * time.Millisecond)
	requireEqual(t, "changes in the first entry and 100 ms", len(*changes), 8+200)
	w.advanceWithEntries(9900 * time.Millisecond)
	requireEqual(t, "state", w.publishedListingStates[ids[len(ids)-1]], market.StateExpired)
}

func TestRestrictionDoesNotAffectListingsThatAreDueButUnsettled(t *testing.T) {
	t.Parallel()
	for _, isFrozenLater := range []bool{true, false} {
		t.Run(fmt.Sprint("frozen=", isFrozenLater), func(t *testing.T) {
			t.Parallel()
			w := newCheckedWorld(t)
			seller, shard := w.addPlayer(southShard, 1000), w.byID[southShard]
			ids := w.listManyInSouth(seller, 1000, "unit_price: 10", time.Minute, 0)
			laterID := w.listManyInSouth(seller, 1, "unit_price: 10", time.Minute+time.Millisecond, 0)[0]
			w.setFrozen(seller, !isFrozenLater)
			w.now = w.now.Add(time.Minute)
			// So many changes start a pruning of the history, which must keep them.
			for index := range 301 {
				w.queueWrite(seller, w.newKey(), "freeze_player {frozen: %t}", isFrozenLater == (index%2 == 0))
			}
			w.commitEntry(shard)
			requireEqual(t, "listings are unsettled", shard.leader.state.GetCounts().Listings > 500, true)
			w.restartLeaders()
			w.advanceTime(time.Millisecond)
			states := map[bool]market.State{true: market.StateCancelled, false: market.StateExpired}
			for _, id := range ids {
				requireEqual(t, "state of a listing that was due", w.publishedListingStates[id], states[!isFrozenLater])
			}
			requireEqual(t, "state of a listing that had time left", w.publishedListingStates[laterID], states[isFrozenLater])

			for index := range 256 {
				w.queueWrite(seller, w.newKey(), "freeze_player {frozen: %t}", isFrozenLater != (index%2 == 0))
			}
			w.advanceTime(time.Second)
			w.commitEntry(shard)
			requireEqual(t, "retained changes without a due listing", shard.leader.state.GetView().Holdings.Restrictions.Len(), 0)
		})
	}
}

func TestTradingOnThatIsInterruptedBeforeItsSweepEndsIsSuperseded(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.listManyInSouth(w.addPlayer(southShard, 1000), 200, "auction {starting_bid: 10}", time.Hour, 0)
	w.requireWrite("ok", operator, switchFormat, false)
	w.advanceTime(time.Minute)
	key, offVersion := w.queueWrite("south:0", w.newKey(), switchFormat, true), w.now+1
	w.runCycle()
	w.setVersionedTrading("south:0", false, offVersion)
	result := w.results[key]
	requireEqual(t, "the south is unconfirmed", result.GetUnconfirmedRegions().Contains(2), true)
	requireEqual(t, "superseded_by", result.GetSupersededBy(), offVersion)
}
