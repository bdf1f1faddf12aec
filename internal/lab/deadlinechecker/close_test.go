package deadlinechecker

import (
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/market"
)

func requireViolation(t *testing.T, name string, observer *Observer, expected string) {
	t.Helper()
	if actual, _, _ := strings.Cut(strings.Join(observer.report.Violations, "\n"), ":"); actual != expected {
		t.Errorf("%s: violations=%q, expected %q", name, observer.report.Violations, expected)
	}
}

func buildAuction(highestBid, buyoutPrice int64) market.Listing {
	return market.Listing{
		ID: testListingID, Version: 1, State: market.StateOpen, HighestBid: highestBid,
		Auction: command.AuctionTerms{StartingBid: 1, BuyoutPrice: buyoutPrice},
	}
}

// The listing is due, and cancelled, in second 5.
func TestOnlyADeferredRemovalCancelsADueListing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		listing           market.Listing
		invocationSecond  int
		isVersion5        bool
		expectedViolation string
	}{
		"deferred removal":      {buildAuction(10, 0), 4, true, ""},
		"removal in that entry": {buildAuction(10, 0), 5, true, "wrong-refund"},
		"version 4":             {buildAuction(10, 0), 4, false, "wrong-refund"},
		"buyout price":          {buildAuction(10, 20), 4, true, "wrong-refund"},
		"no bid":                {buildAuction(0, 0), 4, true, "wrong-refund"},
		"fixed price":           {market.Listing{ID: testListingID, State: market.StateOpen}, 4, true, "wrong-refund"},
	} {
		observer, log, cancelled := NewObserver(nil), buildTimeline(func(int) int { return 0 }), test.listing
		log.entries[4].keepsShownClose, cancelled.State = test.isVersion5, market.StateCancelled
		removal := &sunreachv1.WriteRequest_RemoveListing{RemoveListing: &sunreachv1.RemoveListing{ListingId: testListingID}}
		observer.RecordInvocation(&sunreachv1.WriteRequest{Operation: removal}, toTimestamp(test.invocationSecond))
		observer.checkClose(log, 5, test.listing, cancelled)
		requireViolation(t, name, observer, test.expectedViolation)
	}
}

func TestFailoversProlongAnUpgradedAuctionForAtMostAMinute(t *testing.T) {
	t.Parallel()
	for closeSecond, expectedViolation := range map[int]string{64: "", 65: "long-auction"} {
		observer, log := NewObserver(nil), &timeline{entries: []entry{{}}}
		for second := 1; second <= closeSecond; second++ {
			next := entry{cellTime: toTimestamp(second), hasOpenTime: true, failoverEnd: time.Hour}
			next.advanceOpenTime(log.getLast())
			log.entries = append(log.entries, next)
		}
		timer := newCountdown(0, testDuration)
		timer.changes = []listingChange{{buildAuction(10, 0), 1}}
		observer.checkUpgradedDeadline(log, lifetime{"listing", 1, closeSecond, true}, timer, 0)
		requireViolation(t, formatTime(toTimestamp(closeSecond)), observer, expectedViolation)
	}
}
