package economy_test

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// The cancellation is from the second downtime, and the first request for the drop's state is still unanswered.
func TestSecondDowntimeKeepsAuctionDeferred(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		id, _, bidder := w.createSouthAuction(operator)
		restart := w.stopRegion(2)
		w.advanceTime(55 * time.Second)
		restart()
		w.advanceWithEntries(2 * time.Second)
		restart = w.stopRegion(2)
		w.requireWrite("ok", operator, controlDropFormat, id, "CANCEL")
		w.advanceTime(9 * time.Second)
		restart()
		w.healNetwork()
		w.requireAssets(bidder, "gold=10")
	})
}

// The responses precede the cancellation, and arrive after the second downtime.
func TestResponseFromBeforeSecondDowntimeDoesNotCloseAuction(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id, _, bidder := w.createSouthAuction(operator)
	restart := w.stopRegion(2)
	w.advanceTime(55 * time.Second)
	restart()
	delay := 7 * time.Second
	w.getDelay = func(source, destination topology.ShardID) time.Duration {
		if source.Region() != 2 && destination.Region() == 2 {
			return delay
		}
		return 0
	}
	w.healNetwork()
	restart = w.stopRegion(2)
	w.advanceTime(time.Second)
	w.requireWrite("ok", operator, controlDropFormat, id, "CANCEL")
	w.now = w.now.Add(6 * time.Second)
	restart()
	delay = time.Second
	w.isolated = 0
	w.advanceWithEntries(500 * time.Millisecond)
	w.healNetwork()
	w.advanceWithEntries(10 * time.Second)
	w.requireAssets(bidder, "gold=10")
}

func TestAuctionClosesOnShardWhoseEntriesAreAlwaysLate(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, isCut := range []bool{false, true} {
			w := newCheckedWorldAt(t, version)
			_, _, bidder := w.createSouthAuction(operator)
			if w.getDelay = func(_, _ topology.ShardID) time.Duration { return time.Second }; isCut {
				w.isolateRegion(2, true)
			}
			for range 80 {
				w.now = w.now.Add(2 * time.Second)
				for _, shard := range w.shards {
					w.commitEntry(shard)
				}
				w.runUntilIdle()
			}
			w.requireAssets(bidder, "sword=1")
			w.getDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
			w.advanceWithEntries(time.Second)
		}
	})
}

// The auction was due during a gap in its shard's entries, after the postponement was decided.
func TestPostponementMovesAuctionThatWasDueDuringDowntime(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	bidder, opensAt := w.addPlayer(westShard, 1000), w.now.Add(3*time.Hour)
	id := w.createDrop(fmt.Sprintf("opens_at: %d %s", w.now.Add(time.Hour), dropAuctionTerms))
	auction := w.getDrop(id).GetAuctionListingIds()[1]
	w.isolateRegion(1, true)
	w.requireWrite("ok", operator, rescheduleFormat, id, opensAt)
	w.advanceTime(time.Hour)
	w.requireWrite("ok", bidder, bidFormat, auction, 10)
	w.advanceTime(time.Hour)
	w.healNetwork()
	requireEqual(t, "closes_at", w.getListing(auction).GetClosesAt(), int64(opensAt.Add(time.Minute)))
	w.advanceTime(opensAt.Add(time.Minute).Sub(w.now))
	w.requireAssets(bidder, "gold=990 sword=1")
}

// The pause is from after the auction's old close, and arrives before the postponement's own broadcast.
func TestPauseAfterMissedPostponementDoesNotCloseAuction(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		opensAt := w.now.Add(3 * time.Hour)
		id := w.createDrop(fmt.Sprintf("opens_at: %d %s", w.now.Add(time.Hour), southAuctionTerms))
		auction, restart := w.getDrop(id).GetAuctionListingIds()[0], w.stopRegion(2)
		w.requireWrite("ok", operator, rescheduleFormat, id, opensAt)
		w.advanceTime(2 * time.Hour)
		w.requireWrite("ok", "west:0", controlDropFormat, id, "PAUSE")
		restart()
		w.isolated = topology.RegionSet(0).With(0)
		clear(w.sent)
		w.runUntilIdle()
		w.healNetwork()
		w.requireWrite("ok", operator, controlDropFormat, id, "RESUME")
		requireEqual(t, "closes_at", w.getListing(auction).GetClosesAt(), int64(opensAt.Add(time.Minute)))
	})
}

// The west has sold a copy when the creator's region restarts behind a cut.
func TestDeferredAnnouncementIsNotReportedAsAbsent(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	terms := fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %[1]d %s", w.now.Add(time.Minute), dropAuctionTerms)
	id := w.requireWrite("ok", "south:0", createDropFormat, terms).Reference
	auction, restart := w.getDrop(id).GetAuctionListingIds()[2], w.stopRegion(2)
	w.advanceWithEntries(time.Minute)
	w.queueWrite(w.addPlayer(westShard, 100), w.newKey(), buyDropFormat, id)
	w.advanceWithEntries(time.Second)
	restart()
	for _, query := range []string{fmt.Sprintf("get_drop {drop_id: %d}", id), fmt.Sprintf("get_listing {listing_id: %d}", auction), fmt.Sprintf("list_draw_entries {drop_id: %d}", id)} {
		requireEqual(t, "error of "+query, w.sendQuery("%s", query).GetError().GetCode(), "unavailable")
	}
	page, _ := w.byID[southShard].leader.reader.Query(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: &sunreachv1.ListDropsRequest{}}})
	requireEqual(t, "error of list_drops", page.GetError().GetCode(), "unavailable")
	w.healNetwork()
	requireEqual(t, "sold_count", w.getDrop(id).GetSoldCount(), 1)
}

func TestRescheduleDuringDeferralDoesNotHideAnnouncedDrop(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	player := w.addPlayer(westShard, 100)
	id := w.requireWrite("ok", "south:0", createDropFormat, fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %d", w.now.Add(time.Minute), w.now.Add(time.Hour))).Reference
	restart := w.stopRegion(2)
	w.advanceWithEntries(time.Minute)
	w.requireWrite("drop_not_open", player, buyDropFormat, id)
	restart()
	w.requireWrite("ok", "south:0", rescheduleFormat, id, w.now.Add(2*time.Hour))
	w.healNetwork()
	requireEqual(t, "unannounced", w.getDrop(id).GetUnannounced(), false)
}

// The south has missed the earlier announcement, so it closes the drop as unannounced.
func TestDropThatItsCreatorAnnouncedIsNotAbsentWhereItWasClosed(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version2, format.Version3} {
		w := newVersion3World(t)
		w.setVersion(version)
		player := w.addPlayer(southShard, 100)
		id := w.createDrop(fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %[1]d", w.now.Add(time.Hour)))
		w.isolateRegion(2, true)
		w.requireWrite("ok", operator, rescheduleFormat, id, w.now)
		w.requireWrite("ok", "south:0", controlDropFormat, id, "CLOSE")
		w.healNetwork()
		w.setVersion(format.Version3)
		w.advanceWithEntries(time.Second)
		requireEqual(t, "unannounced", w.getDrop(id).GetUnannounced(), false)
		w.requireWrite("drop_closed", player, buyDropFormat, id)
	}
}

// The west does not answer, so the deferral is as long as the draw.
func TestDeferredAnnouncementLeavesDrawItsWholeWindow(t *testing.T) {
	t.Parallel()
	for _, hasDrop := range []bool{false, true} {
		t.Run(fmt.Sprint("has_drop=", hasDrop), func(t *testing.T) {
			w := newVersion3World(t)
			if !hasDrop {
				w.isolateRegion(2, true)
			}
			id := w.createDrop(fmt.Sprintf("stock_count: 1 announces_at: %d opens_at: %[1]d %s", w.now.Add(time.Minute), drawTerms))
			restart := w.stopRegion(2)
			w.advanceWithEntries(time.Minute + time.Second)
			restart()
			w.restoreLinks()
			w.isolateRegion(1, true)
			w.runUntilIdle()
			w.advanceWithEntries(20*time.Second - time.Microsecond)
			players := w.enterDraw(id, southShard, 2)
			w.healNetwork()
			w.advanceTime(time.Microsecond)
			w.checkDraw(id, players)
		})
	}
}
