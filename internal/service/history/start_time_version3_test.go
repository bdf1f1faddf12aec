package history

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy"
)

// resumeVersion3Stream opens a stream with the cursor that a node of cluster version 3 would issue now, while oceania is silent.
func (w *testWorld) resumeVersion3Stream(t *testing.T) *testStream {
	position := startTimeFlag | uint64(hlc.FromTime(w.GetCellTime().Add(-time.Second)))
	text := formatCursor(cursor{positions: shardPositions{oceaniaShard: position}}, w.world)
	return openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}, Cursor: text})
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

func TestVersion3CursorAllowsForTheRemoteClock(t *testing.T) {
	for _, lag := range []time.Duration{3 * time.Second, time.Minute} {
		virtualtime.RunTest(t, func(t *testing.T) {
			w := newFinalizedWorld(t)
			w.clockLags[1] = lag
			w.setUnreachable(oceaniaOnly)
			w.advanceTime(2 * time.Minute)
			w.mintAsset("oceania:1", "gold", 1)
			w.advanceTime(2 * time.Second)
			events := w.resumeVersion3Stream(t)
			w.mintAsset("oceania:1", "gold", 2)
			w.advanceTime(time.Minute)
			w.mintAsset("oceania:1", "gold", 3)
			w.setUnreachable(0)
			checkQuantities(t, events.receiveEntries(2*time.Second), 2, 3)
		})
	}
}

func TestVersion3CursorAllowsForClockStepsBeforeTheHeal(t *testing.T) {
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
			events := w.resumeVersion3Stream(t)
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

func TestDowntimeOfAShardDoesNotMoveAVersion3Cursor(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		w.mintAsset("oceania:1", "gold", 1)
		w.advanceTime(2 * time.Second)
		w.setUnreachable(oceaniaOnly)
		events := w.resumeVersion3Stream(t)
		time.Sleep(time.Minute)
		w.setUnreachable(0)
		w.advanceTime(200 * time.Millisecond)
		w.mintAsset("oceania:1", "gold", 2)
		checkQuantities(t, events.receiveEntries(2*time.Second), 2)
	})
}

func TestStallOfAShardAfterTheHealDoesNotMoveAVersion3Cursor(t *testing.T) {
	for _, lag := range []time.Duration{0, time.Minute} {
		virtualtime.RunTest(t, func(t *testing.T) {
			w := newFinalizedWorld(t)
			w.clockLags[1] = lag
			w.setUnreachable(oceaniaOnly)
			w.advanceTime(2 * time.Minute)
			w.mintAsset("oceania:1", "gold", 1)
			w.advanceTime(2 * time.Second)
			events := w.resumeVersion3Stream(t)
			w.mintAsset("oceania:1", "gold", 2)
			time.Sleep(5 * time.Second)
			w.setUnreachable(0)
			checkQuantities(t, events.receiveEntries(2*time.Second), 2)
		})
	}
}

func TestVersion3CursorAllowsForAClockStepThatAStalledShardHasNotRecorded(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		w.clockLags[1] = time.Minute
		w.setUnreachable(oceaniaOnly)
		w.advanceTime(2 * time.Minute)
		events := w.resumeVersion3Stream(t)
		w.mintAsset("oceania:1", "gold", 1)
		w.mutex.Lock()
		w.clockLags[1], w.recentStep = 0, time.Minute
		w.mutex.Unlock()
		w.setUnreachable(0)
		checkQuantities(t, events.receiveEntries(2*time.Second), 1)
	})
}

func TestVersion3CursorWaitsForTheNodeToConfirmItsTime(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w := newFinalizedWorld(t)
		w.isTimeUnconfirmed.Store(true)
		events := w.resumeVersion3Stream(t)
		w.mintAsset("oceania:1", "gold", 1)
		checkQuantities(t, events.receiveEntries(2*time.Second))
		w.isTimeUnconfirmed.Store(false)
		checkQuantities(t, events.receiveEntries(2*time.Second), 1)
	})
}
