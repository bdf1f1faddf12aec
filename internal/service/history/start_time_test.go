package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestStreamThatOpensDuringACutAllowsForTheRemoteClock(t *testing.T) {
	for _, lag := range []time.Duration{3 * time.Second, time.Minute} {
		virtualtime.RunTest(t, func(t *testing.T) {
			w := newFinalizedWorld(t)
			w.clockLags[1] = lag
			w.setUnreachable(oceaniaOnly)
			w.advanceTime(2 * time.Minute)
			w.mintAsset("oceania:1", "gold", 1)
			w.advanceTime(2 * time.Second)
			events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"europe:1", "oceania:1"}})
			w.mintAsset("oceania:1", "gold", 2)
			w.advanceTime(time.Minute)
			w.mintAsset("oceania:1", "gold", 3)
			w.setUnreachable(0)
			checkQuantities(t, events.receiveEntries(2*time.Second), 2, 3)
		})
	}
}

func TestStreamThatOpensDuringACutAllowsForAClockThatIsCorrectedBeforeTheHeal(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		w.clockLags[1] = time.Minute
		w.setUnreachable(oceaniaOnly)
		w.advanceTime(2 * time.Minute)
		events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"europe:1", "oceania:1"}})
		w.mintAsset("oceania:1", "gold", 1)
		w.mutex.Lock()
		w.clockLags[1] = 0
		w.mutex.Unlock()
		w.advanceTime(time.Minute)
		w.mintAsset("oceania:1", "gold", 2)
		w.setUnreachable(0)
		entries := events.receiveEntries(2 * time.Second)
		var failure error
		if quantities := listQuantities(entries); slices.Equal(quantities, []int64{2}) {
			failure = fmt.Errorf("quantities = %v: the first event after the opening was skipped", quantities)
		} else {
			checkQuantities(t, entries, 1, 2)
		}
		expectedfailure.Require(t, "K7", failure)
	})
}

func TestDowntimeOfAShardDoesNotMoveTheStartOfAStream(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		w.mintAsset("oceania:1", "gold", 1)
		w.advanceTime(2 * time.Second)
		w.setUnreachable(oceaniaOnly)
		events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}})
		time.Sleep(time.Minute)
		w.setUnreachable(0)
		w.advanceTime(200 * time.Millisecond)
		w.mintAsset("oceania:1", "gold", 2)
		checkQuantities(t, events.receiveEntries(2*time.Second), 2)
	})
}

func TestEntriesPrunedFromBeforeTheOpeningDoNotExpireAStream(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		w.mintAsset("oceania:1", "gold", 1)
		w.advanceTime(pruningAge)
		w.setUnreachable(oceaniaOnly)
		events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}})
		w.mintAsset("oceania:1", "gold", 2)
		w.advanceTime(time.Second)
		w.setUnreachable(0)
		if checkQuantities(t, events.receiveEntries(2*time.Second), 2); events.last.GetMissingRegions() != nil {
			t.Errorf("the stream still has missing_regions=%v", events.last.GetMissingRegions())
		}
	})
}
