package drop_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// createUnannouncedDrop creates a drop with an auction in the south. It is announced in 2 s, and opens in an hour.
func createUnannouncedDrop(w *economytest.World) (id uint64, opensAt hlc.Timestamp) {
	opensAt = w.Now.Add(time.Hour)
	return w.CreateDrop(fmt.Sprintf("stock_count: 1 announces_at: %d opens_at: %d %s", w.Now.Add(2*time.Second), opensAt, southAuctionTerms)), opensAt
}

// requireSouthVisibility checks the code of a purchase in the south, and that the auction is hidden only with drop_not_found.
func requireSouthVisibility(w *economytest.World, id uint64, expectedCode string) {
	w.T.Helper()
	drop, isHidden := w.GetDrop(id), expectedCode == "drop_not_found"
	auction, isIndexed := drop.GetAuctionListingIds()[0], !isHidden && drop.GetState() != "cancelled"
	w.RequireReload()
	w.RequireWrite(expectedCode, w.AddPlayer(economytest.SouthShard, 100), economytest.BuyDropFormat, id)
	economytest.RequireEqual(w.T, "unannounced", drop.GetUnannounced(), isHidden)
	economytest.RequireEqual(w.T, "get_listing is listing_not_found", w.SendQuery("get_listing {listing_id: %d}", auction).GetError().GetCode() == "listing_not_found", isHidden)
	economytest.RequireEqual(w.T, "the feed has the auction", w.PublishedListingStates[auction] == market.StateOpen, isIndexed)
	economytest.RequireEqual(w.T, "a snapshot has the auction", countIndexedListings(w) == 1, isIndexed)
}

func TestLatePostponementHidesDropUntilItsAnnouncement(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		id, opensAt := createUnannouncedDrop(w)
		w.IsolateRegion(2, true)
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, opensAt.Add(time.Minute))
		w.AdvanceWithEntries(3 * time.Second)
		w.HealNetwork()
		w.AdvanceWithEntries(59*time.Second - time.Microsecond)
		requireSouthVisibility(w, id, "drop_not_found")
		w.AdvanceWithEntries(time.Microsecond)
		requireSouthVisibility(w, id, "drop_not_open")
	})
}

func TestLateCloseOrCancellationHidesDrop(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, action := range []string{"CLOSE", "CANCEL"} {
			w := economytest.NewCheckedWorldAt(t, version)
			id, _ := createUnannouncedDrop(w)
			w.IsolateRegion(2, true)
			w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, action)
			w.AdvanceWithEntries(3 * time.Second)
			w.HealNetwork()
			requireSouthVisibility(w, id, "drop_not_found")
		}
	})
}

func TestLatePostponementLeavesDueAnnouncement(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		id, opensAt := createUnannouncedDrop(w)
		w.IsolateRegion(2, true)
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, opensAt.Add(time.Second))
		w.AdvanceWithEntries(3 * time.Second)
		w.HealNetwork()
		requireSouthVisibility(w, id, "drop_not_open")
	})
}

// The south hears of the close after its announcement, and before the creator does.
func TestLateCloseDoesNotHideDropThatItsCreatorAnnounced(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		id, _ := createUnannouncedDrop(w)
		w.IsolateRegion(1, true)
		w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "CLOSE")
		w.AdvanceWithEntries(3 * time.Second)
		w.RestoreLinks()
		w.IsolateRegion(0, true)
		w.AdvanceWithEntries(time.Second)
		economytest.RequireEqual(t, "unannounced in the south", w.GetShardView(economytest.SouthShard, id).GetUnannounced(), false)
		w.HealNetwork()
		requireSouthVisibility(w, id, "drop_closed")
	})
}

// The west has missed the earlier announcement, so it closes the drop as unannounced.
func TestCloseUnderOutdatedScheduleDoesNotHideDrop(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		id, _ := createUnannouncedDrop(w)
		w.IsolateRegion(1, true)
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, w.Now)
		w.AdvanceWithEntries(time.Second)
		w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "CLOSE")
		w.RestoreLinks()
		w.IsolateRegion(0, true)
		w.AdvanceWithEntries(time.Second)
		requireSouthVisibility(w, id, "drop_closed")
		w.HealNetwork()
	})
}

func TestBidSurvivesPostponementThatHidesItsAuction(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	bidder, opensAt := w.AddPlayer(economytest.SouthShard, 10), w.Now.Add(2*time.Second)
	id := w.CreateDrop(fmt.Sprintf("announces_at: %d opens_at: %[1]d %s", opensAt, southAuctionTerms))
	auction := w.GetDrop(id).GetAuctionListingIds()[0]
	w.IsolateRegion(2, true)
	w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, opensAt.Add(10*time.Second))
	w.AdvanceWithEntries(3 * time.Second)
	w.RequireWrite("ok", bidder, economytest.BidFormat, auction, 10)
	w.HealNetwork()
	w.RequireWrite("listing_not_found", w.AddPlayer(economytest.SouthShard, 20), economytest.BidFormat, auction, 20)
	w.RequireAssets(bidder, "held:gold=10")
	w.AdvanceWithEntries(69 * time.Second)
	w.RequireAssets(bidder, "sword=1")
}

func TestControlThatArrivesAfterAnnouncementIsUnconfirmed(t *testing.T) {
	t.Parallel()
	for action, lateRegions := range map[string]string{"RESCHEDULE": "[south]", "CLOSE": "[south]", "CANCEL": "[south]", "PAUSE": "[]"} {
		for delay, expected := range map[time.Duration]string{500 * time.Millisecond: "[]", 3 * time.Second: lateRegions} {
			t.Run(fmt.Sprintf("%s/delay=%v", action, delay), func(t *testing.T) {
				w := economytest.NewVersion3World(t)
				id, opensAt := createUnannouncedDrop(w)
				w.GetDelay = func(_, destination topology.ShardID) time.Duration {
					return time.Duration(destination.Region()/2) * delay
				}
				text := fmt.Sprintf(economytest.ControlDropFormat, id, action)
				if action == "RESCHEDULE" {
					text = fmt.Sprintf(economytest.RescheduleFormat, id, opensAt.Add(time.Hour))
				}
				key := w.QueueWrite("west:0", w.NewKey(), "%s", text)
				for range 120 {
					w.AdvanceTime(100 * time.Millisecond)
				}
				w.RequireCode(key, "ok")
				result, response := w.Results[key], &sunreachv1.WriteResponse{}
				protocol.FillWriteResponse(response, &result, w.Layout, nil)
				economytest.RequireEqual(t, "unconfirmed_regions", fmt.Sprint(response.GetUnconfirmedRegions()), expected)
			})
		}
	}
}

func TestControlResultHasConfirmationDeadline(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		version           format.Version
		announcementDelay time.Duration
		hasDeadline       bool
	}{{format.Version3, 2 * time.Second, true}, {format.Version3, time.Minute, true}, {format.Version3, 0, false}, {format.Version2, time.Minute, false}} {
		w := economytest.NewVersion3World(t)
		w.SetVersion(test.version)
		announcesAt := w.Now.Add(test.announcementDelay)
		id := w.CreateDrop(fmt.Sprintf("stock_count: 1 announces_at: %d opens_at: %[1]d", announcesAt))
		w.IsolateRegion(2, false)
		for _, action := range []string{"CLOSE", "CANCEL"} {
			key := w.QueueWrite(economytest.Operator, w.NewKey(), economytest.ControlDropFormat, id, action)
			w.RunUntilIdle()
			w.RequireReload()
			w.RestartLeaders()
			w.AdvanceWithEntries(6 * time.Second)
			w.RequireCode(key, "ok")
			result, expected := w.Results[key], int64(0)
			if test.hasDeadline && action == "CLOSE" {
				expected = int64(announcesAt)
			}
			response := protocol.BuildWriteResponse(&result, w.Layout, nil)
			economytest.RequireEqual(t, fmt.Sprintf("confirmation_deadline of %s with %+v", action, test), response.GetConfirmationDeadline(), expected)
			economytest.RequireEqual(t, "price", response.GetPrice(), 0)
		}
		w.HealNetwork()
	}
}

// The command line repeats a cancellation in each unconfirmed region, which may have announced the drop by then.
func TestRepeatedCancellationDoesNotAnnounceDrop(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		id, _ := createUnannouncedDrop(w)
		w.IsolateRegion(2, true)
		w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "CANCEL")
		w.AdvanceWithEntries(3 * time.Second)
		w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "CANCEL")
		w.RequireReload()
		w.HealNetwork()
		requireSouthVisibility(w, id, "drop_not_found")
	})
}

func TestDrawThatWasClosedUnannouncedIsAnnouncedWithItsWinners(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id := w.CreateDrop(fmt.Sprintf("stock_count: 1 announces_at: %d opens_at: %[1]d %s", w.Now.Add(2*time.Second), economytest.DrawTerms))
	w.IsolateRegion(2, true)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CLOSE")
	w.AdvanceWithEntries(3 * time.Second)
	players := w.EnterDraw(id, economytest.SouthShard, 2)
	w.HealNetwork()
	w.AdvanceWithEntries(time.Second)
	economytest.RequireEqual(t, "unannounced", w.GetDrop(id).GetUnannounced(), false)
	w.CheckDraw(id, players)
}

func TestCancellationAfterMissedPostponementDoesNotAnnounceDrop(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		id, opensAt := createUnannouncedDrop(w)
		w.IsolateRegion(2, true)
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, opensAt.Add(time.Hour))
		w.AdvanceWithEntries(3 * time.Second)
		w.RequireWrite("ok", "south:0", economytest.ControlDropFormat, id, "CANCEL")
		w.HealNetwork()
		requireSouthVisibility(w, id, "drop_not_found")
	})
}

func TestHiddenAuctionWithBidStaysReadable(t *testing.T) {
	t.Parallel()
	for action, expectedAssets := range map[string]string{"CLOSE": "sword=1", "CANCEL": "gold=10"} {
		w := economytest.NewVersion3World(t)
		bidder := w.AddPlayer(economytest.SouthShard, 10)
		id := w.CreateDrop(fmt.Sprintf("announces_at: %d opens_at: %[1]d %s", w.Now.Add(2*time.Second), southAuctionTerms))
		auction := w.GetDrop(id).GetAuctionListingIds()[0]
		w.IsolateRegion(2, true)
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, action)
		w.AdvanceWithEntries(3 * time.Second)
		w.RequireWrite("ok", bidder, economytest.BidFormat, auction, 10)
		w.HealNetwork()
		economytest.RequireEqual(t, "listing_id after "+action, w.GetListing(auction).GetListingId(), auction)
		economytest.RequireEqual(t, "indexed listing count", countIndexedListings(w), 0)
		w.AdvanceWithEntries(time.Minute)
		w.RequireReload()
		w.RequireAssets(bidder, expectedAssets)
		economytest.RequireEqual(t, "listing_id after closes_at", w.GetListing(auction).GetListingId(), auction)
	}
}

// The south sends a bid to the creator's auction, which other shards read to check that its ID exists.
func TestLateBidOnHiddenAuctionOfCreatorLeavesRejectionsFinal(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, func(t *testing.T, version format.Version) {
		w := economytest.NewCheckedWorldAt(t, version)
		id := w.CreateDrop(fmt.Sprintf("announces_at: %d opens_at: %[1]d auction_count: 12 auction {starting_bid: 10} auction_duration_ms: 60000", w.Now.Add(2*time.Second)))
		auctions, shards := w.GetDrop(id).GetAuctionListingIds(), w.Layout.GetShardMap()
		auction := auctions[slices.IndexFunc(auctions, func(auction uint64) bool { return shards.GetObjectShard(auction) == shards.GetObjectShard(id) })]
		bidder := w.AddPlayer(economytest.SouthShard, 10)
		w.IsolateRegion(2, false)
		w.QueueWrite(economytest.Operator, w.NewKey(), economytest.ControlDropFormat, id, "CLOSE")
		w.AdvanceWithEntries(3 * time.Second)
		key := w.QueueWrite(bidder, w.NewKey(), economytest.BidFormat, auction, 10)
		w.RunUntilIdle()
		w.HealNetwork()
		t.Log(w.Results[key].Code)
		w.RequireWrite("listing_not_found", w.AddPlayer(economytest.SouthShard, 20), economytest.BidFormat, auction, 20)
	})
}

// The creator accepts a bid from the south while it defers its announcement, and then learns of the close.
func TestAcceptedBidOnHiddenAuctionOfCreatorLeavesRejectionsFinal(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id := w.CreateDrop(fmt.Sprintf("announces_at: %d opens_at: %[1]d auction_count: 12 auction {starting_bid: 10} auction_duration_ms: 60000", w.Now.Add(2*time.Second)))
	auctions, shards := w.GetDrop(id).GetAuctionListingIds(), w.Layout.GetShardMap()
	auction := auctions[slices.IndexFunc(auctions, func(auction uint64) bool { return shards.GetObjectShard(auction) == shards.GetObjectShard(id) })]
	bidder := w.AddPlayer(economytest.SouthShard, 10)
	w.IsolateRegion(1, true)
	w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "CLOSE")
	restart := w.StopRegion(0)
	w.AdvanceWithEntries(3 * time.Second)
	restart()
	w.RestoreLinks()
	w.IsolateRegion(1, true)
	w.RequireWrite("ok", bidder, economytest.BidFormat, auction, 10)
	w.HealNetwork()
	economytest.RequireEqual(t, "unannounced", w.GetDrop(id).GetUnannounced(), true)
	w.RequireWrite("listing_not_found", w.AddPlayer(economytest.SouthShard, 20), economytest.BidFormat, auction, 20)
	w.AdvanceWithEntries(2 * time.Minute)
	w.RequireAssets(bidder, "sword=1")
	w.RequireWrite("listing_not_found", w.AddPlayer(economytest.SouthShard, 20), economytest.BidFormat, auction, 20)
}

func TestCloseAfterMissedPostponementIsHiddenUntilNewAnnouncement(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	id, opensAt := createUnannouncedDrop(w)
	auction := w.GetDrop(id).GetAuctionListingIds()[0]
	w.IsolateRegion(1, true)
	w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, opensAt.Add(10*time.Second))
	w.AdvanceWithEntries(3 * time.Second)
	w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, "CLOSE")
	w.RestoreLinks()
	w.IsolateRegion(0, true)
	w.AdvanceWithEntries(time.Second)
	economytest.RequireEqual(t, "error of get_listing", w.SendQuery("get_listing {listing_id: %d}", auction).GetError().GetCode(), "listing_not_found")
	w.RequireReload()
	w.AdvanceWithEntries(8 * time.Second) // The creator has not received the close, so it announces the drop.
	economytest.RequireEqual(t, "state in the feed", w.PublishedListingStates[auction], market.StateOpen)
	w.HealNetwork()
	requireSouthVisibility(w, id, "drop_closed")
}

func TestWinnersAnnounceDrawInExcludedRegions(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version2, format.Version3} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			w := economytest.NewVersion3World(t)
			w.SetVersion(version)
			id := w.CreateDrop(fmt.Sprintf("stock_count: 1 regions: 'south' announces_at: %d opens_at: %[1]d %s", w.Now.Add(2*time.Second), economytest.DrawTerms))
			w.IsolateRegion(2, true)
			w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, "CLOSE")
			w.AdvanceWithEntries(3 * time.Second)
			players := w.EnterDraw(id, economytest.SouthShard, 2)
			w.HealNetwork()
			w.AdvanceWithEntries(time.Second)
			w.SetVersion(format.Version3)
			w.AdvanceWithEntries(time.Second)
			w.RequireReload()
			w.RequireWrite("drop_closed", w.AddPlayer(topology.NewShardID(1, 0), 100), economytest.EnterDrawFormat, id)
			w.CheckDraw(id, players)
		})
	}
}
