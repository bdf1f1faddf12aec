package economy_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// createUnannouncedDrop creates a drop with an auction in the south. It is announced in 2 s, and opens in an hour.
func (w *world) createUnannouncedDrop() (id uint64, opensAt hlc.Timestamp) {
	opensAt = w.now.Add(time.Hour)
	return w.createDrop(fmt.Sprintf("stock_count: 1 announces_at: %d opens_at: %d %s", w.now.Add(2*time.Second), opensAt, southAuctionTerms)), opensAt
}

// requireSouthVisibility checks the code of a purchase in the south, and that the auction is hidden only with drop_not_found.
func (w *world) requireSouthVisibility(id uint64, expectedCode string) {
	w.t.Helper()
	drop, isHidden := w.getDrop(id), expectedCode == "drop_not_found"
	auction, isIndexed := drop.GetAuctionListingIds()[0], !isHidden && drop.GetState() != "cancelled"
	w.requireReload()
	w.requireWrite(expectedCode, w.addPlayer(southShard, 100), buyDropFormat, id)
	requireEqual(w.t, "unannounced", drop.GetUnannounced(), isHidden)
	requireEqual(w.t, "get_listing is listing_not_found", w.sendQuery("get_listing {listing_id: %d}", auction).GetError().GetCode() == "listing_not_found", isHidden)
	requireEqual(w.t, "the feed has the auction", w.publishedListingStates[auction] == market.StateOpen, isIndexed)
	requireEqual(w.t, "a snapshot has the auction", w.countIndexedListings() == 1, isIndexed)
}

func TestLatePostponementHidesDropUntilItsAnnouncement(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		id, opensAt := w.createUnannouncedDrop()
		w.isolateRegion(2, true)
		w.requireWrite("ok", operator, rescheduleFormat, id, opensAt.Add(time.Minute))
		w.advanceWithEntries(3 * time.Second)
		w.healNetwork()
		w.advanceWithEntries(59*time.Second - time.Microsecond)
		w.requireSouthVisibility(id, "drop_not_found")
		w.advanceWithEntries(time.Microsecond)
		w.requireSouthVisibility(id, "drop_not_open")
	})
}

func TestLateCloseOrCancellationHidesDrop(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		for _, action := range []string{"CLOSE", "CANCEL"} {
			w := newCheckedWorldAt(t, version)
			id, _ := w.createUnannouncedDrop()
			w.isolateRegion(2, true)
			w.requireWrite("ok", "west:0", controlDropFormat, id, action)
			w.advanceWithEntries(3 * time.Second)
			w.healNetwork()
			w.requireSouthVisibility(id, "drop_not_found")
		}
	})
}

func TestLatePostponementLeavesDueAnnouncement(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		id, opensAt := w.createUnannouncedDrop()
		w.isolateRegion(2, true)
		w.requireWrite("ok", operator, rescheduleFormat, id, opensAt.Add(time.Second))
		w.advanceWithEntries(3 * time.Second)
		w.healNetwork()
		w.requireSouthVisibility(id, "drop_not_open")
	})
}

// The south hears of the close after its announcement, and before the creator does.
func TestLateCloseDoesNotHideDropThatItsCreatorAnnounced(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		id, _ := w.createUnannouncedDrop()
		w.isolateRegion(1, true)
		w.requireWrite("ok", "west:0", controlDropFormat, id, "CLOSE")
		w.advanceWithEntries(3 * time.Second)
		w.restoreLinks()
		w.isolateRegion(0, true)
		w.advanceWithEntries(time.Second)
		requireEqual(t, "unannounced in the south", w.getShardView(southShard, id).GetUnannounced(), false)
		w.healNetwork()
		w.requireSouthVisibility(id, "drop_closed")
	})
}

// The west has missed the earlier announcement, so it closes the drop as unannounced.
func TestCloseUnderOutdatedScheduleDoesNotHideDrop(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		id, _ := w.createUnannouncedDrop()
		w.isolateRegion(1, true)
		w.requireWrite("ok", operator, rescheduleFormat, id, w.now)
		w.advanceWithEntries(time.Second)
		w.requireWrite("ok", "west:0", controlDropFormat, id, "CLOSE")
		w.restoreLinks()
		w.isolateRegion(0, true)
		w.advanceWithEntries(time.Second)
		w.requireSouthVisibility(id, "drop_closed")
		w.healNetwork()
	})
}

func TestBidSurvivesPostponementThatHidesItsAuction(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	bidder, opensAt := w.addPlayer(southShard, 10), w.now.Add(2*time.Second)
	id := w.createDrop(fmt.Sprintf("announces_at: %d opens_at: %[1]d %s", opensAt, southAuctionTerms))
	auction := w.getDrop(id).GetAuctionListingIds()[0]
	w.isolateRegion(2, true)
	w.requireWrite("ok", operator, rescheduleFormat, id, opensAt.Add(10*time.Second))
	w.advanceWithEntries(3 * time.Second)
	w.requireWrite("ok", bidder, bidFormat, auction, 10)
	w.healNetwork()
	w.requireWrite("listing_not_found", w.addPlayer(southShard, 20), bidFormat, auction, 20)
	w.requireAssets(bidder, "held:gold=10")
	w.advanceWithEntries(69 * time.Second)
	w.requireAssets(bidder, "sword=1")
}

func TestControlThatArrivesAfterAnnouncementIsUnconfirmed(t *testing.T) {
	t.Parallel()
	for action, lateRegions := range map[string]string{"RESCHEDULE": "[south]", "CLOSE": "[south]", "CANCEL": "[south]", "PAUSE": "[]"} {
		for delay, expected := range map[time.Duration]string{500 * time.Millisecond: "[]", 3 * time.Second: lateRegions} {
			t.Run(fmt.Sprintf("%s/delay=%v", action, delay), func(t *testing.T) {
				w := newVersion3World(t)
				id, opensAt := w.createUnannouncedDrop()
				w.getDelay = func(_, destination topology.ShardID) time.Duration {
					return time.Duration(destination.Region()/2) * delay
				}
				text := fmt.Sprintf(controlDropFormat, id, action)
				if action == "RESCHEDULE" {
					text = fmt.Sprintf(rescheduleFormat, id, opensAt.Add(time.Hour))
				}
				key := w.queueWrite("west:0", w.newKey(), "%s", text)
				for range 120 {
					w.advanceTime(100 * time.Millisecond)
				}
				w.requireCode(key, "ok")
				result, response := w.results[key], &sunreachv1.WriteResponse{}
				protocol.FillWriteResponse(response, &result, w.layout, nil)
				requireEqual(t, "unconfirmed_regions", fmt.Sprint(response.GetUnconfirmedRegions()), expected)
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
		w := newVersion3World(t)
		w.setVersion(test.version)
		announcesAt := w.now.Add(test.announcementDelay)
		id := w.createDrop(fmt.Sprintf("stock_count: 1 announces_at: %d opens_at: %[1]d", announcesAt))
		w.isolateRegion(2, false)
		for _, action := range []string{"CLOSE", "CANCEL"} {
			key := w.queueWrite(operator, w.newKey(), controlDropFormat, id, action)
			w.runUntilIdle()
			w.requireReload()
			w.restartLeaders()
			w.advanceWithEntries(6 * time.Second)
			w.requireCode(key, "ok")
			result, expected := w.results[key], int64(0)
			if test.hasDeadline && action == "CLOSE" {
				expected = int64(announcesAt)
			}
			response := protocol.BuildWriteResponse(&result, w.layout, nil)
			requireEqual(t, fmt.Sprintf("confirmation_deadline of %s with %+v", action, test), response.GetConfirmationDeadline(), expected)
			requireEqual(t, "price", response.GetPrice(), 0)
		}
		w.healNetwork()
	}
}

// The command line repeats a cancellation in each unconfirmed region, which may have announced the drop by then.
func TestRepeatedCancellationDoesNotAnnounceDrop(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		id, _ := w.createUnannouncedDrop()
		w.isolateRegion(2, true)
		w.requireWrite("ok", "west:0", controlDropFormat, id, "CANCEL")
		w.advanceWithEntries(3 * time.Second)
		w.requireWrite("ok", "south:0", controlDropFormat, id, "CANCEL")
		w.requireReload()
		w.healNetwork()
		w.requireSouthVisibility(id, "drop_not_found")
	})
}

func TestDrawThatWasClosedUnannouncedIsAnnouncedWithItsWinners(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id := w.createDrop(fmt.Sprintf("stock_count: 1 announces_at: %d opens_at: %[1]d %s", w.now.Add(2*time.Second), drawTerms))
	w.isolateRegion(2, true)
	w.requireWrite("ok", operator, controlDropFormat, id, "CLOSE")
	w.advanceWithEntries(3 * time.Second)
	players := w.enterDraw(id, southShard, 2)
	w.healNetwork()
	w.advanceWithEntries(time.Second)
	requireEqual(t, "unannounced", w.getDrop(id).GetUnannounced(), false)
	w.checkDraw(id, players)
}

func TestCancellationAfterMissedPostponementDoesNotAnnounceDrop(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		id, opensAt := w.createUnannouncedDrop()
		w.isolateRegion(2, true)
		w.requireWrite("ok", operator, rescheduleFormat, id, opensAt.Add(time.Hour))
		w.advanceWithEntries(3 * time.Second)
		w.requireWrite("ok", "south:0", controlDropFormat, id, "CANCEL")
		w.healNetwork()
		w.requireSouthVisibility(id, "drop_not_found")
	})
}

func TestHiddenAuctionWithBidStaysReadable(t *testing.T) {
	t.Parallel()
	for action, expectedAssets := range map[string]string{"CLOSE": "sword=1", "CANCEL": "gold=10"} {
		w := newVersion3World(t)
		bidder := w.addPlayer(southShard, 10)
		id := w.createDrop(fmt.Sprintf("announces_at: %d opens_at: %[1]d %s", w.now.Add(2*time.Second), southAuctionTerms))
		auction := w.getDrop(id).GetAuctionListingIds()[0]
		w.isolateRegion(2, true)
		w.requireWrite("ok", operator, controlDropFormat, id, action)
		w.advanceWithEntries(3 * time.Second)
		w.requireWrite("ok", bidder, bidFormat, auction, 10)
		w.healNetwork()
		requireEqual(t, "listing_id after "+action, w.getListing(auction).GetListingId(), auction)
		requireEqual(t, "indexed listing count", w.countIndexedListings(), 0)
		w.advanceWithEntries(time.Minute)
		w.requireReload()
		w.requireAssets(bidder, expectedAssets)
		requireEqual(t, "listing_id after closes_at", w.getListing(auction).GetListingId(), auction)
	}
}

// The south sends a bid to the creator's auction, which other shards read to check that its ID exists.
func TestLateBidOnHiddenAuctionOfCreatorLeavesRejectionsFinal(t *testing.T) {
	t.Parallel()
	runInServingVersions(t, func(t *testing.T, version format.Version) {
		w := newCheckedWorldAt(t, version)
		id := w.createDrop(fmt.Sprintf("announces_at: %d opens_at: %[1]d auction_count: 12 auction {starting_bid: 10} auction_duration_ms: 60000", w.now.Add(2*time.Second)))
		auctions, shards := w.getDrop(id).GetAuctionListingIds(), w.layout.GetShardMap()
		auction := auctions[slices.IndexFunc(auctions, func(auction uint64) bool { return shards.GetObjectShard(auction) == shards.GetObjectShard(id) })]
		bidder := w.addPlayer(southShard, 10)
		w.isolateRegion(2, false)
		w.queueWrite(operator, w.newKey(), controlDropFormat, id, "CLOSE")
		w.advanceWithEntries(3 * time.Second)
		key := w.queueWrite(bidder, w.newKey(), bidFormat, auction, 10)
		w.runUntilIdle()
		w.healNetwork()
		t.Log(w.results[key].Code)
		w.requireWrite("listing_not_found", w.addPlayer(southShard, 20), bidFormat, auction, 20)
	})
}

// The creator accepts a bid from the south while it defers its announcement, and then learns of the close.
func TestAcceptedBidOnHiddenAuctionOfCreatorLeavesRejectionsFinal(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id := w.createDrop(fmt.Sprintf("announces_at: %d opens_at: %[1]d auction_count: 12 auction {starting_bid: 10} auction_duration_ms: 60000", w.now.Add(2*time.Second)))
	auctions, shards := w.getDrop(id).GetAuctionListingIds(), w.layout.GetShardMap()
	auction := auctions[slices.IndexFunc(auctions, func(auction uint64) bool { return shards.GetObjectShard(auction) == shards.GetObjectShard(id) })]
	bidder := w.addPlayer(southShard, 10)
	w.isolateRegion(1, true)
	w.requireWrite("ok", "west:0", controlDropFormat, id, "CLOSE")
	restart := w.stopRegion(0)
	w.advanceWithEntries(3 * time.Second)
	restart()
	w.restoreLinks()
	w.isolateRegion(1, true)
	w.requireWrite("ok", bidder, bidFormat, auction, 10)
	w.healNetwork()
	requireEqual(t, "unannounced", w.getDrop(id).GetUnannounced(), true)
	w.requireWrite("listing_not_found", w.addPlayer(southShard, 20), bidFormat, auction, 20)
	w.advanceWithEntries(2 * time.Minute)
	w.requireAssets(bidder, "sword=1")
	w.requireWrite("listing_not_found", w.addPlayer(southShard, 20), bidFormat, auction, 20)
}

func TestCloseAfterMissedPostponementIsHiddenUntilNewAnnouncement(t *testing.T) {
	t.Parallel()
	w := newVersion3World(t)
	id, opensAt := w.createUnannouncedDrop()
	auction := w.getDrop(id).GetAuctionListingIds()[0]
	w.isolateRegion(1, true)
	w.requireWrite("ok", operator, rescheduleFormat, id, opensAt.Add(10*time.Second))
	w.advanceWithEntries(3 * time.Second)
	w.requireWrite("ok", "west:0", controlDropFormat, id, "CLOSE")
	w.restoreLinks()
	w.isolateRegion(0, true)
	w.advanceWithEntries(time.Second)
	requireEqual(t, "error of get_listing", w.sendQuery("get_listing {listing_id: %d}", auction).GetError().GetCode(), "listing_not_found")
	w.requireReload()
	w.advanceWithEntries(8 * time.Second) // The creator has not received the close, so it announces the drop.
	requireEqual(t, "state in the feed", w.publishedListingStates[auction], market.StateOpen)
	w.healNetwork()
	w.requireSouthVisibility(id, "drop_closed")
}

func TestWinnersAnnounceDrawInExcludedRegions(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version2, format.Version3} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			w := newVersion3World(t)
			w.setVersion(version)
			id := w.createDrop(fmt.Sprintf("stock_count: 1 regions: 'south' announces_at: %d opens_at: %[1]d %s", w.now.Add(2*time.Second), drawTerms))
			w.isolateRegion(2, true)
			w.requireWrite("ok", operator, controlDropFormat, id, "CLOSE")
			w.advanceWithEntries(3 * time.Second)
			players := w.enterDraw(id, southShard, 2)
			w.healNetwork()
			w.advanceWithEntries(time.Second)
			w.setVersion(format.Version3)
			w.advanceWithEntries(time.Second)
			w.requireReload()
			w.requireWrite("drop_closed", w.addPlayer(topology.NewShardID(1, 0), 100), enterDrawFormat, id)
			w.checkDraw(id, players)
		})
	}
}
