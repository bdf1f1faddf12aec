package deadlinechecker

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/drop"
	"github.com/sulvane/sunreach/internal/economy/market"
)

const (
	testDropID, testListingID = 1, 2
	testDuration              = 2 * time.Second
)

func toTimestamp(second int) hlc.Timestamp {
	return hlc.Timestamp(0).Add(time.Duration(second) * time.Second)
}

// buildTimeline returns a log with an entry in each second, which is also its index. getOpening returns the drop's opening in one, or zero if the drop is unknown.
func buildTimeline(getOpening func(second int) int) *timeline {
	log := &timeline{entries: []entry{{}}}
	for second := 1; second <= 20; second++ {
		next := entry{appliedAt: toTimestamp(second), cellTime: toTimestamp(second), hasOpenTime: true, keepsShownClose: true}
		if opening := getOpening(second); opening != 0 {
			next.drops = map[uint64]dropState{testDropID: {isKnown: true, isAnnounced: true, opensAt: toTimestamp(opening), auctionDuration: testDuration}}
		}
		next.advanceOpenTime(log.getLast())
		log.entries = append(log.entries, next)
	}
	return log
}

// The creator advances the opening from second 10 to 5 in second 2. Another shard creates its auction in second 3.
func TestAuctionThatIsCreatedAndAdvancedInOneEntryHasAnExactDeadline(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		arrivalSecond, shownCloseSecond, closeSecond int
		expectedViolation                            string
		// A nonzero announcementSecond is the announces_at of a drop that is hidden until the reschedule.
		announcementSecond int
		// receivedOpeningSecond is the opening that the shard has replaced in the auction's first entry.
		receivedOpeningSecond int
	}{
		"kept close":                  {3, 12, 12, "", 0, 10},
		"only the new opening":        {3, 7, 7, "", 0, 5},
		"late close":                  {3, 12, 13, "long-auction", 0, 10},
		"early close":                 {3, 12, 11, "short-auction", 0, 10},
		"opening that no shard had":   {3, 11, 11, "long-auction", 0, 9},
		"advance in an earlier entry": {2, 12, 12, "long-auction", 0, 10},
		"announced in the same entry": {3, 12, 12, "", 2, 10},
		"opening that it never had":   {3, 12, 12, "long-auction", 0, 9},
		"opening that was hidden":     {3, 12, 12, "long-auction", 7, 10},
	} {
		creatorLog := buildTimeline(func(second int) int {
			if second < 2 {
				return 10
			}
			return 5
		})
		if test.announcementSecond != 0 {
			creatorLog.entries[1].drops[testDropID] = dropState{isKnown: true, opensAt: toTimestamp(10), announcesAt: toTimestamp(test.announcementSecond)}
		}
		log := buildTimeline(func(second int) int {
			if second < test.arrivalSecond {
				return 0
			}
			return 5
		})
		log.entries[3].replacedOpenings = []drop.Opening{{DropID: testDropID, OpensAt: toTimestamp(test.receivedOpeningSecond)}}
		open := market.Listing{ID: testListingID, Version: 1, DropID: testDropID, State: market.StateOpen, ClosesAt: toTimestamp(test.shownCloseSecond)}
		expired := open
		expired.Version, expired.State = 2, market.StateExpired
		log.listings = map[uint64][]listingChange{testListingID: {{open, 3}, {expired, test.closeSecond}}}

		observer := NewObserver(nil)
		observer.timelines[topology.NewShardID(0, 0)], observer.timelines[topology.NewShardID(1, 0)] = creatorLog, log
		observer.checkListing(log, testListingID, 0)
		requireViolation(t, name, observer, test.expectedViolation)
	}
}
