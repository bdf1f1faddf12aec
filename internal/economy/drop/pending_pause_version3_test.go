package drop_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// The east pauses with 4 s left, and stays unreachable. The restarted west's auction hears of the pause from the south.
// The west's first shard has no auction, so it asks nobody, and resumes the drop without knowing of the pause.
func TestResumptionAfterResponseWithPauseAcceptsBids(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	var id, auction uint64
	for auction == 0 || w.Layout.GetShardMap().GetObjectShard(auction).Index() == 0 {
		id = w.CreateDrop("regions: 'west' auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000")
		auction = w.GetDrop(id).GetAuctionListingIds()[0]
	}
	bidder, restart := w.AddPlayer(topology.NewShardID(1, 0), 900), w.StopRegion(1)
	w.AdvanceWithEntries(56 * time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
	w.AdvanceWithEntries(14 * time.Second)
	restart()
	reconnectAllButEast(w)
	w.AdvanceWithEntries(2 * time.Second)
	w.RequireReload()
	w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "RESUME")
	economytest.RequireEqual(t, "remaining time", w.GetExtension(auction, w.Now), 4*time.Second)
	w.RequireWrite("ok", bidder, economytest.BidFormat, auction, 900)
}

func reconnectAllButEast(w *economytest.World) {
	w.RestoreLinks()
	w.IsolateRegion(0, true)
	w.RunUntilIdle()
}

// runRestartModel stops the south while the east pauses a drop, and the west may miss the resumption. The south resumes
// at its restart, hears from the west, may be down again, and hears from the east before its request times out.
func runRestartModel(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 11))
	chooseDuration := func(maxSeconds int) time.Duration { return time.Duration(1+random.IntN(maxSeconds)) * time.Second }
	w := economytest.NewUncheckedVersion3World(t, seed)
	isDraw, duration := random.IntN(2) == 0, chooseDuration(100)+10*time.Second
	terms := "auction_count: 1 auction {starting_bid: 10} auction_duration_ms"
	if isDraw {
		terms = "stock_count: 1 mode: DROP_MODE_DRAW entry_duration_ms"
	}
	// Only its creator can reopen a draw, so that is the south.
	id := w.RequireWrite("ok", "south:0", economytest.CreateDropFormat, fmt.Sprintf("regions: 'south' %s: %d", terms, duration.Milliseconds())).Reference
	auctionIDs, initialDeadline := w.GetDrop(id).GetAuctionListingIds(), w.Now.Add(duration)
	getDeadline := func() hlc.Timestamp {
		if isDraw {
			return hlc.Timestamp(w.GetShardView(economytest.SouthShard, id).GetDraw().GetClosesAt())
		}
		return hlc.Timestamp(w.GetListing(auctionIDs[0]).GetClosesAt())
	}
	restart := w.StopRegion(2)
	w.AdvanceWithEntries(chooseDuration(9))
	pausedAt := w.Now
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
	w.AdvanceWithEntries(chooseDuration(5))
	w.IsolateRegion(0, true)
	var resumedAt hlc.Timestamp
	if random.IntN(2) == 0 {
		resumedAt = w.Now
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
	}
	w.AdvanceWithEntries(chooseDuration(30))
	restart()
	w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "RESUME")
	latestDeadline := initialDeadline + w.Now - pausedAt
	expectedDeadline := latestDeadline
	if resumedAt != 0 {
		expectedDeadline = initialDeadline + resumedAt - pausedAt
	}
	isExact := resumedAt == 0
	reconnectAllButEast(w)
	for range 3 {
		if random.IntN(3) == 0 {
			restart = w.StopRegion(2)
			w.AdvanceWithEntries(chooseDuration(15))
			restart()
			reconnectAllButEast(w)
		}
		w.AdvanceWithEntries(chooseDuration(2))
		if w.RequireReload(); w.Now < expectedDeadline && getDeadline() <= w.Now {
			t.Fatalf("closes_at has passed with remaining_time=%v; is_draw=%t duration=%v", expectedDeadline.Sub(w.Now), isDraw, duration)
		}
	}
	// Without a deadline before the timeout, the south had no reason to add the pause before the east's response.
	isExact = isExact || initialDeadline > w.Now.Add(market.SyncTimeout)
	w.HealNetwork()
	actual := getDeadline().Sub(expectedDeadline).Round(10 * time.Millisecond)
	if w.Now < expectedDeadline && (actual < 0 || actual > latestDeadline.Sub(expectedDeadline) || isExact && actual != 0) {
		t.Fatalf("closes_at is late by %v; is_exact=%t is_draw=%t", actual, isExact, isDraw)
	}
	w.CheckInvariants()
}

func TestPendingPauseAwaitsResponsesUntilDeadlineIsNear(t *testing.T) {
	t.Parallel()
	for seed := range economytest.GetSeedCount() * 10 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRestartModel(t, seed)
		})
	}
}
