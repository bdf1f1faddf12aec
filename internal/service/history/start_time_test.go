package history

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy"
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

// stepRemoteClock advances the clocks of oceania while its shard has a leader.
func (w *testWorld) stepRemoteClock(size time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.clockLags[1] -= size
	cellTime, shards := w.now.Add(-w.clockLags[1]), w.world.Regions.ListShards()
	var builder economy.EntryBuilder
	builder.AddCellTime(hlc.EntryTime{Timestamp: cellTime, CellTime: cellTime, Step: size})
	w.applyEntry(shards[len(shards)-1], &builder)
}

func TestStreamThatOpensDuringACutAllowsForClockStepsBeforeTheHeal(t *testing.T) {
	// Twenty steps exceed what a ledger stores, so the one from before the opening is merged into a later one.
	for stepCount, expected := range map[int][]int64{1: {2, 3}, 4: {2, 3}, 20: {1, 2, 3}} {
		virtualtime.RunTest(t, func(t *testing.T) {
			w := newFinalizedWorld(t)
			w.clockLags[1] = 90 * time.Second
			w.setUnreachable(oceaniaOnly)
			w.advanceTime(2 * time.Minute)
			w.stepRemoteClock(30 * time.Second)
			w.mintAsset("oceania:1", "gold", 1)
			w.advanceTime(2 * time.Second)
			events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"europe:1", "oceania:1"}})
			w.mintAsset("oceania:1", "gold", 2)
			for range stepCount {
				w.advanceTime(time.Second)
				w.stepRemoteClock(time.Minute / time.Duration(stepCount))
			}
			w.mintAsset("oceania:1", "gold", 3)
			w.restartShards(0)
			w.setUnreachable(0)
			checkQuantities(t, events.receiveEntries(2*time.Second), expected...)
		})
	}
}

// No leader sees this step, as when the cell is restarted to correct its clocks.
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

func TestStreamThatOpensDuringACutOmitsOlderEventsOfACellThatIsBehind(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		w.mintAsset("oceania:1", "gold", 1)
		w.advanceTime(30 * time.Second)
		w.clockLags[1] = time.Minute
		w.setUnreachable(oceaniaOnly)
		events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"europe:1", "oceania:1"}})
		w.mintAsset("oceania:1", "gold", 2)
		w.advanceTime(2 * time.Minute)
		w.setUnreachable(0)
		entries := events.receiveEntries(2 * time.Second)
		var failure error
		if quantities := listQuantities(entries); slices.Equal(quantities, []int64{1, 2}) {
			failure = fmt.Errorf("quantities = %v: the first is from 30 s before the opening", quantities)
		} else {
			checkQuantities(t, entries, 2)
		}
		expectedfailure.Require(t, "stream-starts-early", failure)
	})
}

func TestWallClockOfTheNodeDoesNotMoveTheStartOfAStream(t *testing.T) {
	for _, wallClockLead := range []time.Duration{time.Minute, -time.Minute} {
		virtualtime.RunTest(t, func(t *testing.T) {
			w := newFinalizedWorld(t)
			w.clockLags[0], w.clockLags[1] = wallClockLead, wallClockLead
			w.advanceTime(2 * time.Minute)
			w.mintAsset("oceania:1", "gold", 1)
			w.setUnreachable(oceaniaOnly)
			w.advanceTime(10 * time.Second)
			events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"europe:1", "oceania:1"}})
			w.mintAsset("oceania:1", "gold", 2)
			w.setUnreachable(0)
			checkQuantities(t, events.receiveEntries(2*time.Second), 2)
		})
	}
}

func TestNodeWithUnconfirmedTimeDatesNoStream(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		request := &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}}
		w.isTimeUnconfirmed.Store(true)
		if _, err := newEventStream(t.Context(), w.service.reader, request); err != nil {
			t.Errorf("error = %v for a shard that answers, expected none", err)
		}
		w.setUnreachable(oceaniaOnly)
		if _, err := newEventStream(t.Context(), w.service.reader, request); err == nil {
			t.Error("a stream for a silent shard opened at an unconfirmed time")
		}
		w.isTimeUnconfirmed.Store(false)
		events := openStream(t, w.service.StreamEvents, request)
		w.mintAsset("oceania:1", "gold", 1)
		w.isTimeUnconfirmed.Store(true) // As when the cursor resumes on a started node.
		w.setUnreachable(0)
		checkQuantities(t, events.receiveEntries(2*time.Second))
		w.isTimeUnconfirmed.Store(false)
		checkQuantities(t, events.receiveEntries(2*time.Second), 1)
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

// A shard whose leader's disk stalls applies no entry, but still answers reads.
func TestStallOfAnotherShardDoesNotMoveTheStartOfAStream(t *testing.T) {
	for _, version := range []format.Version{format.Version2, format.Latest} {
		virtualtime.RunTest(t, func(t *testing.T) {
			w := newFinalizedWorld(t)
			w.entryVersion = version
			w.advanceTime(time.Second)
			w.mintAsset("oceania:1", "gold", 1)
			w.setUnreachable(oceaniaOnly)
			time.Sleep(3 * time.Second)
			events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"europe:1", "oceania:1"}})
			w.advanceTime(0)
			w.mintAsset("oceania:1", "gold", 2)
			w.setUnreachable(0)
			entries := events.receiveEntries(2 * time.Second)
			var failure error
			if version == format.Version2 && slices.Equal(listQuantities(entries), []int64{1, 2}) {
				failure = errors.New("the first event is from 3 s before the opening")
			} else {
				checkQuantities(t, entries, 2)
			}
			if version == format.Version2 {
				expectedfailure.Require(t, "stream-starts-early-during-a-stall", failure)
			}
		})
	}
}

func TestStallOfAShardAfterTheHealDoesNotMoveTheStartOfAStream(t *testing.T) {
	for _, lag := range []time.Duration{0, time.Minute} {
		virtualtime.RunTest(t, func(t *testing.T) {
			w := newFinalizedWorld(t)
			w.clockLags[1] = lag
			w.setUnreachable(oceaniaOnly)
			w.advanceTime(2 * time.Minute)
			w.mintAsset("oceania:1", "gold", 1)
			w.advanceTime(2 * time.Second)
			events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}})
			w.mintAsset("oceania:1", "gold", 2)
			time.Sleep(5 * time.Second)
			w.setUnreachable(0)
			checkQuantities(t, events.receiveEntries(2*time.Second), 2)
		})
	}
}

func TestStreamAllowsForAClockStepThatAStalledShardHasNotRecorded(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		w.clockLags[1] = time.Minute
		w.setUnreachable(oceaniaOnly)
		w.advanceTime(2 * time.Minute)
		events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}})
		w.mintAsset("oceania:1", "gold", 1)
		w.mutex.Lock()
		w.clockLags[1], w.recentStep = 0, time.Minute
		w.mutex.Unlock()
		w.setUnreachable(0)
		checkQuantities(t, events.receiveEntries(2*time.Second), 1)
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
