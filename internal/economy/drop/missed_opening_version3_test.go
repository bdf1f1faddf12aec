package drop_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

const regionalAuctionTerms = "auction_count: 3 auction {starting_bid: 10} auction_duration_ms: 20000"

func TestPauseByRegionThatMissedEarlierOpeningExtendsAuction(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id := w.CreateDrop(fmt.Sprintf("opens_at: %d %s", w.Now.Add(time.Hour), regionalAuctionTerms))
	w.IsolateRegion(2, true)
	opensAt := w.Now.Add(time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, opensAt)
	w.AdvanceWithEntries(5 * time.Second)
	w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "PAUSE")
	w.AdvanceWithEntries(12 * time.Second)
	w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "RESUME")
	w.RequireReload()
	w.HealNetwork()
	for _, auction := range w.GetDrop(id).GetAuctionListingIds()[:2] {
		economytest.RequireEqual(t, "closes_at", w.GetListing(auction).GetClosesAt(), int64(opensAt.Add(32*time.Second)))
	}
}

// Two shards decide the pause and the resumption, so the creator receives them in either order.
func TestPauseByRegionThatMissedEarlierOpeningReopensDraw(t *testing.T) {
	t.Parallel()
	for pauseShardIndex := range 2 {
		t.Run(fmt.Sprintf("pause_shard_index=%d", pauseShardIndex), func(t *testing.T) {
			w := economytest.NewVersion3World(t)
			id := w.RequireWrite("ok", "south:0", economytest.CreateDropFormat, fmt.Sprintf("stock_count: 2 opens_at: %d %s", w.Now.Add(time.Hour), economytest.DrawTerms)).Reference
			pauser, resumer := w.AddPlayer(topology.NewShardID(0, pauseShardIndex), 1), w.AddPlayer(topology.NewShardID(0, 1-pauseShardIndex), 1)
			w.IsolateRegion(0, true)
			w.RequireWrite("ok", "south:0", economytest.RescheduleFormat, id, w.Now.Add(time.Second))
			w.AdvanceWithEntries(4 * time.Second)
			w.RequireWrite("ok", pauser, economytest.ControlDropFormat, id, "PAUSE")
			w.AdvanceWithEntries(12 * time.Second)
			w.RequireWrite("ok", resumer, economytest.ControlDropFormat, id, "RESUME")
			w.HealNetwork()
			w.AdvanceWithEntries(7*time.Second - time.Microsecond)
			players := slices.Concat(w.EnterDraw(id, economytest.SouthShard, 2), w.EnterDraw(id, 0, 2))
			w.AdvanceWithEntries(4 * time.Second)
			w.CheckDraw(id, players)
		})
	}
}

func TestPausedAuctionCountsDelayOfEarlierOpeningOnce(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, openingDelays := range [][]time.Duration{{time.Second}, {time.Second, 3 * time.Second}, {3 * time.Second, time.Second}, {time.Minute, time.Second}} {
			t.Run(fmt.Sprintf("opening_delays=%v", openingDelays), func(t *testing.T) {
				w := economytest.NewCheckedWorldAt(t, version)
				id := w.CreateDrop(fmt.Sprintf("opens_at: %d %s", w.Now.Add(time.Hour), regionalAuctionTerms))
				shownClosesAt := w.Now.Add(time.Hour + 20*time.Second)
				w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "PAUSE")
				w.IsolateRegion(2, true)
				for _, delay := range openingDelays {
					w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, w.Now.Add(delay))
				}
				w.AdvanceWithEntries(12 * time.Second)
				w.HealNetwork()
				w.RequireReload()
				w.AdvanceWithEntries(4 * time.Second)
				w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
				for _, auction := range w.GetDrop(id).GetAuctionListingIds() {
					expected := w.Now.Add(20 * time.Second)
					if version >= format.Version5 { // The shown close moves by the time for which the auction's shard has had the opening and the pause.
						expected = shownClosesAt.Add(16*time.Second - min(openingDelays[len(openingDelays)-1], 12*time.Second))
						if topology.GetObjectRegion(auction) == 2 {
							expected = shownClosesAt.Add(4 * time.Second)
						}
					}
					economytest.RequireEqual(t, "closes_at", w.GetListing(auction).GetClosesAt(), int64(expected))
				}
			})
		}
	})
}
