package economy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// The east pauses with 4 s left, and stays unreachable. The restarted west's auction hears of the pause from the south.
// The west's first shard has no auction, so it asks nobody, and resumes the drop without knowing of the pause.
func TestResumptionAfterResponseWithPauseAcceptsBids(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	var id, auction uint64
	for auction == 0 || w.layout.GetShardMap().GetObjectShard(auction).Index() == 0 {
		id = w.createDrop("regions: 'west' auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000")
		auction = w.getDrop(id).GetAuctionListingIds()[0]
	}
	bidder, restart := w.addPlayer(topology.NewShardID(1, 0), 900), w.stopRegion(1)
	w.advanceWithEntries(56 * time.Second)
	w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
	w.advanceWithEntries(14 * time.Second)
	restart()
	w.reconnectAllButEast()
	w.advanceWithEntries(2 * time.Second)
	w.requireReload()
	w.requireWrite("ok", "west:0", controlDropFormat, id, "RESUME")
	requireEqual(t, "remaining time", w.getExtension(auction, w.now), 4*time.Second)
	w.requireWrite("ok", bidder, bidFormat, auction, 900)
}

func (w *world) reconnectAllButEast() {
	w.restoreLinks()
	w.isolateRegion(0, true)
	w.runUntilIdle()
}

// runRestartModel stops the south while the east pauses a drop, and the west may miss the resumption. The south resumes
// at its restart, hears from the west, may be down again, and hears from the east before its request times out.
func runRestartModel(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 11))
	chooseDuration := func(maxSeconds int) time.Duration { return time.Duration(1+random.IntN(maxSeconds)) * time.Second }
	w := newUncheckedVersion3World(t, seed)
	isDraw, duration := random.IntN(2) == 0, chooseDuration(100)+10*time.Second
	terms := "auction_count: 1 auction {starting_bid: 10} auction_duration_ms"
	if isDraw {
		terms = "stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms"
	}
	// Only its creator can reopen a draw, so that is the south.
	id := w.requireWrite("ok", "south:0", createDropFormat, fmt.Sprintf("regions: 'south' %s: %d", terms, duration.Milliseconds())).Reference
	auctionIDs, initialDeadline := w.getDrop(id).GetAuctionListingIds(), w.now.Add(duration)
	getDeadline := func() hlc.Timestamp {
		if isDraw {
			return hlc.Timestamp(w.getShardView(southShard, id).GetDraw().GetClosesAt())
		}
		return hlc.Timestamp(w.getListing(auctionIDs[0]).GetClosesAt())
	}
	restart := w.stopRegion(2)
	w.advanceWithEntries(chooseDuration(9))
	pausedAt := w.now
	w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
	w.advanceWithEntries(chooseDuration(5))
	w.isolateRegion(0, true)
	var resumedAt hlc.Timestamp
	if random.IntN(2) == 0 {
		resumedAt = w.now
		w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
	}
	w.advanceWithEntries(chooseDuration(30))
	restart()
	w.requireWrite("ok", "south:0", controlDropFormat, id, "RESUME")
	latestDeadline := initialDeadline + w.now - pausedAt
	expectedDeadline := latestDeadline
	if resumedAt != 0 {
		expectedDeadline = initialDeadline + resumedAt - pausedAt
	}
	isExact := resumedAt == 0
	w.reconnectAllButEast()
	for range 3 {
		if random.IntN(3) == 0 {
			restart = w.stopRegion(2)
			w.advanceWithEntries(chooseDuration(15))
			restart()
			w.reconnectAllButEast()
		}
		w.advanceWithEntries(chooseDuration(2))
		if w.requireReload(); w.now < expectedDeadline && getDeadline() <= w.now {
			t.Fatalf("closes_at has passed with remaining_time=%v; is_draw=%t duration=%v", expectedDeadline.Sub(w.now), isDraw, duration)
		}
	}
	// Without a deadline before the timeout, the south had no reason to add the pause before the east's response.
	isExact = isExact || initialDeadline > w.now.Add(market.SyncTimeout)
	w.healNetwork()
	actual := getDeadline().Sub(expectedDeadline).Round(10 * time.Millisecond)
	if w.now < expectedDeadline && (actual < 0 || actual > latestDeadline.Sub(expectedDeadline) || isExact && actual != 0) {
		t.Fatalf("closes_at is late by %v; is_exact=%t is_draw=%t", actual, isExact, isDraw)
	}
	w.checkInvariants()
}

func TestPendingPauseAwaitsResponsesUntilDeadlineIsNear(t *testing.T) {
	t.Parallel()
	for seed := range getSeedCount() * 10 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRestartModel(t, seed)
		})
	}
}
