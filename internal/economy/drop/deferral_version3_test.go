package drop_test

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// The cancellation is from the second downtime, and the first request for the drop's state is still unanswered.
func TestSecondDowntimeKeepsAuctionDeferred(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		id, _, bidder := w.CreateSouthAuction(economytest.Operator)
		restart := w.StopRegion(2)
		w.AdvanceTime(55 * time.Second)
		restart()
		w.AdvanceWithEntries(2 * time.Second)
		restart = w.StopRegion(2)
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CANCEL")
		w.AdvanceTime(9 * time.Second)
		restart()
		w.HealNetwork()
		w.RequireAssets(bidder, "gold=10")
	})
}

// The responses precede the cancellation, and arrive after the second downtime.
func TestResponseFromBeforeSecondDowntimeDoesNotCloseAuction(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id, _, bidder := w.CreateSouthAuction(economytest.Operator)
	restart := w.StopRegion(2)
	w.AdvanceTime(55 * time.Second)
	restart()
	delay := 7 * time.Second
	w.GetDelay = func(source, destination topology.ShardID) time.Duration {
		if source.Region() != 2 && destination.Region() == 2 {
			return delay
		}
		return 0
	}
	w.HealNetwork()
	restart = w.StopRegion(2)
	w.AdvanceTime(time.Second)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CANCEL")
	w.Now = w.Now.Add(6 * time.Second)
	restart()
	delay = time.Second
	w.Isolated = 0
	w.AdvanceWithEntries(500 * time.Millisecond)
	w.HealNetwork()
	w.AdvanceWithEntries(10 * time.Second)
	w.RequireAssets(bidder, "gold=10")
}

func TestAuctionClosesOnShardWhoseEntriesAreAlwaysLate(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, isCut := range []bool{false, true} {
			w := economytest.NewCheckedWorldAt(t, version)
			_, _, bidder := w.CreateSouthAuction(economytest.Operator)
			if w.GetDelay = func(_, _ topology.ShardID) time.Duration { return time.Second }; isCut {
				w.IsolateRegion(2, true)
			}
			for range 80 {
				w.Now = w.Now.Add(2 * time.Second)
				for _, shard := range w.Shards {
					w.CommitEntry(shard)
				}
				w.RunUntilIdle()
			}
			w.RequireAssets(bidder, "sword=1")
			w.GetDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
			w.AdvanceWithEntries(time.Second)
		}
	})
}

// The auction was due during a gap in its shard's entries, after the postponement was decided.
func TestPostponementMovesAuctionThatWasDueDuringDowntime(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	bidder, opensAt := w.AddPlayer(economytest.WestShard, 1000), w.Now.Add(3*time.Hour)
	id := w.CreateDrop(fmt.Sprintf("opens_at: %d %s", w.Now.Add(time.Hour), economytest.DropAuctionTerms))
	auction := w.GetDrop(id).GetAuctionListingIds()[1]
	w.IsolateRegion(1, true)
	w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, opensAt)
	w.AdvanceTime(time.Hour)
	w.RequireWrite("ok", bidder, economytest.BidFormat, auction, 10)
	w.AdvanceTime(time.Hour)
	w.HealNetwork()
	economytest.RequireEqual(t, "closes_at", w.GetListing(auction).GetClosesAt(), int64(opensAt.Add(time.Minute)))
	w.AdvanceTime(opensAt.Add(time.Minute).Sub(w.Now))
	w.RequireAssets(bidder, "gold=990 sword=1")
}

// The pause is from after the auction's old close, and arrives before the postponement's own broadcast.
func TestPauseAfterMissedPostponementDoesNotCloseAuction(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		opensAt := w.Now.Add(3 * time.Hour)
		id := w.CreateDrop(fmt.Sprintf("opens_at: %d %s", w.Now.Add(time.Hour), southAuctionTerms))
		auction, restart := w.GetDrop(id).GetAuctionListingIds()[0], w.StopRegion(2)
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, opensAt)
		w.AdvanceTime(2 * time.Hour)
		w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "PAUSE")
		restart()
		w.Isolated = topology.RegionSet(0).With(0)
		clear(w.Sent)
		w.RunUntilIdle()
		w.HealNetwork()
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "RESUME")
		economytest.RequireEqual(t, "closes_at", w.GetListing(auction).GetClosesAt(), int64(opensAt.Add(time.Minute)))
	})
}

// The west has sold a copy when the creator's region restarts behind a cut.
func TestDeferredAnnouncementIsNotReportedAsAbsent(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	terms := fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %[1]d %s", w.Now.Add(time.Minute), economytest.DropAuctionTerms)
	id := w.RequireWrite("ok", "south:0", economytest.CreateDropFormat, terms).Reference
	auction, restart := w.GetDrop(id).GetAuctionListingIds()[2], w.StopRegion(2)
	w.AdvanceWithEntries(time.Minute)
	w.QueueWrite(w.AddPlayer(economytest.WestShard, 100), w.NewKey(), economytest.BuyDropFormat, id)
	w.AdvanceWithEntries(time.Second)
	restart()
	for _, query := range []string{fmt.Sprintf("get_drop {drop_id: %d}", id), fmt.Sprintf("get_listing {listing_id: %d}", auction), fmt.Sprintf("list_draw_entries {drop_id: %d}", id)} {
		economytest.RequireEqual(t, "error of "+query, w.SendQuery("%s", query).GetError().GetCode(), "unavailable")
	}
	page, _ := w.ByID[economytest.SouthShard].Leader.Reader.Query(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: &sunreachv1.ListDropsRequest{}}})
	economytest.RequireEqual(t, "error of list_drops", page.GetError().GetCode(), "unavailable")
	w.HealNetwork()
	economytest.RequireEqual(t, "sold_count", w.GetDrop(id).GetSoldCount(), 1)
}

func TestRescheduleDuringDeferralDoesNotHideAnnouncedDrop(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	player := w.AddPlayer(economytest.WestShard, 100)
	id := w.RequireWrite("ok", "south:0", economytest.CreateDropFormat, fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %d", w.Now.Add(time.Minute), w.Now.Add(time.Hour))).Reference
	restart := w.StopRegion(2)
	w.AdvanceWithEntries(time.Minute)
	w.RequireWrite("drop_not_open", player, economytest.BuyDropFormat, id)
	restart()
	w.RequireWrite("ok", "south:0", economytest.RescheduleFormat, id, w.Now.Add(2*time.Hour))
	w.HealNetwork()
	economytest.RequireEqual(t, "unannounced", w.GetDrop(id).GetUnannounced(), false)
}

// The south has missed the earlier announcement, so it closes the drop as unannounced.
func TestDropThatItsCreatorAnnouncedIsNotAbsentWhereItWasClosed(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version2, format.Version3} {
		w := economytest.NewVersion3World(t)
		w.SetVersion(version)
		player := w.AddPlayer(economytest.SouthShard, 100)
		id := w.CreateDrop(fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %[1]d", w.Now.Add(time.Hour)))
		w.IsolateRegion(2, true)
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, w.Now)
		w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "CLOSE")
		w.HealNetwork()
		w.SetVersion(format.Version3)
		w.AdvanceWithEntries(time.Second)
		economytest.RequireEqual(t, "unannounced", w.GetDrop(id).GetUnannounced(), false)
		w.RequireWrite("drop_closed", player, economytest.BuyDropFormat, id)
	}
}

// The west does not answer, so the deferral is as long as the draw.
func TestDeferredAnnouncementLeavesDrawItsWholeWindow(t *testing.T) {
	t.Parallel()
	for _, hasDrop := range []bool{false, true} {
		t.Run(fmt.Sprint("has_drop=", hasDrop), func(t *testing.T) {
			w := economytest.NewVersion3World(t)
			if !hasDrop {
				w.IsolateRegion(2, true)
			}
			id := w.CreateDrop(fmt.Sprintf("stock_count: 1 announces_at: %d opens_at: %[1]d %s", w.Now.Add(time.Minute), economytest.DrawTerms))
			restart := w.StopRegion(2)
			w.AdvanceWithEntries(time.Minute + time.Second)
			restart()
			w.RestoreLinks()
			w.IsolateRegion(1, true)
			w.RunUntilIdle()
			w.AdvanceWithEntries(20*time.Second - time.Microsecond)
			players := w.EnterDraw(id, economytest.SouthShard, 2)
			w.HealNetwork()
			w.AdvanceTime(time.Microsecond)
			w.CheckDraw(id, players)
		})
	}
}
