package economy_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const regionalAuctionTerms = "auction_count: 3 auction {starting_bid: 10} auction_duration_ms: 20000"

func TestPauseByRegionThatMissedEarlierOpeningExtendsAuction(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id := w.createDrop(fmt.Sprintf("opens_at: %d %s", w.now.Add(time.Hour), regionalAuctionTerms))
	w.isolateRegion(2, true)
	opensAt := w.now.Add(time.Second)
	w.requireWrite("ok", operator, rescheduleFormat, id, opensAt)
	w.advanceWithEntries(5 * time.Second)
	w.requireWrite("ok", "south:0", controlDropFormat, id, "PAUSE")
	w.advanceWithEntries(12 * time.Second)
	w.requireWrite("ok", "south:0", controlDropFormat, id, "RESUME")
	w.requireReload()
	w.healNetwork()
	for _, auction := range w.getDrop(id).GetAuctionListingIds()[:2] {
		requireEqual(t, "closes_at", w.getListing(auction).GetClosesAt(), int64(opensAt.Add(32*time.Second)))
	}
}

// Two shards decide the pause and the resumption, so the creator receives them in either order.
func TestPauseByRegionThatMissedEarlierOpeningReopensDraw(t *testing.T) {
	t.Parallel()
	for pauseShardIndex := range 2 {
		t.Run(fmt.Sprintf("pause_shard_index=%d", pauseShardIndex), func(t *testing.T) {
			w := newVersion3World(t)
			id := w.requireWrite("ok", "south:0", createDropFormat, fmt.Sprintf("stock_count: 2 opens_at: %d %s", w.now.Add(time.Hour), drawTerms)).Reference
			pauser, resumer := w.addPlayer(topology.NewShardID(0, pauseShardIndex), 1), w.addPlayer(topology.NewShardID(0, 1-pauseShardIndex), 1)
			w.isolateRegion(0, true)
			w.requireWrite("ok", "south:0", rescheduleFormat, id, w.now.Add(time.Second))
			w.advanceWithEntries(4 * time.Second)
			w.requireWrite("ok", pauser, controlDropFormat, id, "PAUSE")
			w.advanceWithEntries(12 * time.Second)
			w.requireWrite("ok", resumer, controlDropFormat, id, "RESUME")
			w.healNetwork()
			w.advanceWithEntries(7*time.Second - time.Microsecond)
			players := slices.Concat(w.enterDraw(id, southShard, 2), w.enterDraw(id, 0, 2))
			w.advanceWithEntries(4 * time.Second)
			w.checkDraw(id, players)
		})
	}
}

func TestPausedAuctionCountsDelayOfEarlierOpeningOnce(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, openingDelays := range [][]time.Duration{{time.Second}, {time.Second, 3 * time.Second}, {3 * time.Second, time.Second}, {time.Minute, time.Second}} {
			t.Run(fmt.Sprintf("opening_delays=%v", openingDelays), func(t *testing.T) {
				w := newCheckedWorldAt(t, version)
				id := w.createDrop(fmt.Sprintf("opens_at: %d %s", w.now.Add(time.Hour), regionalAuctionTerms))
				w.requireWrite("ok", operator, controlDropFormat, id, "PAUSE")
				w.isolateRegion(2, true)
				for _, delay := range openingDelays {
					w.requireWrite("ok", operator, rescheduleFormat, id, w.now.Add(delay))
				}
				w.advanceWithEntries(12 * time.Second)
				w.healNetwork()
				w.requireReload()
				w.advanceWithEntries(4 * time.Second)
				w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
				for _, auction := range w.getDrop(id).GetAuctionListingIds() {
					requireEqual(t, "closes_at", w.getListing(auction).GetClosesAt(), int64(w.now.Add(20*time.Second)))
				}
			})
		}
	})
}
