package history

import (
	"encoding/base64"
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// checkMarks compares the quantities of the entries with and without may_precede_start.
func checkMarks(t *testing.T, entries []*sunreachv1.LedgerEntry, expectedMarked, expectedUnmarked []int64) {
	t.Helper()
	quantities := map[bool][]int64{}
	for _, entry := range entries {
		quantities[entry.GetMayPrecedeStart()] = append(quantities[entry.GetMayPrecedeStart()], entry.GetQuantity())
	}
	if !slices.Equal(quantities[true], expectedMarked) || !slices.Equal(quantities[false], expectedUnmarked) {
		t.Errorf("quantities are %v with may_precede_start and %v without, expected %v and %v", quantities[true], quantities[false], expectedMarked, expectedUnmarked)
	}
}

func (w *testWorld) setClockLag(region topology.RegionID, lag time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.clockLags[region] = lag
}

// Mint 1 precedes the cut, 2 the opening and 3 the heal. Mint 4 follows the shard's first answer.
func TestStreamThatOpensDuringACutSkipsNothingAndMarksEarlierEntries(t *testing.T) {
	for name, test := range map[string]struct {
		localLag, remoteLag, remoteLagAtHeal time.Duration
		isStalled, isTimeUnconfirmed         bool
	}{
		"right clocks": {},
		"remote clock is corrected before the heal": {remoteLag: time.Minute},
		"remote clock stays behind":                 {remoteLag: time.Minute, remoteLagAtHeal: time.Minute},
		"remote clock is ahead":                     {remoteLag: -time.Minute, remoteLagAtHeal: -time.Minute},
		"local clock is ahead":                      {localLag: -time.Minute},
		"local clock is behind":                     {localLag: time.Minute},
		"local time is unconfirmed":                 {isTimeUnconfirmed: true},
		"all shards stall before the opening":       {isStalled: true},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				w := newFinalizedWorld(t)
				w.isTimeUnconfirmed.Store(test.isTimeUnconfirmed)
				w.mintAsset("oceania:1", "gold", 1)
				w.advanceTime(time.Second)
				w.setUnreachable(oceaniaOnly)
				w.setClockLag(0, test.localLag)
				w.setClockLag(1, test.remoteLag)
				w.mintAsset("oceania:1", "gold", 2)
				if test.isStalled {
					time.Sleep(3 * time.Second)
				} else {
					w.advanceTime(2 * time.Minute)
				}
				events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: []string{"europe:1", "oceania:1"}})
				w.mintAsset("oceania:1", "gold", 3)
				w.setClockLag(1, test.remoteLagAtHeal)
				w.advanceTime(time.Minute)
				events.receiveEntries(time.Second)
				w.setUnreachable(0)
				entries := events.receiveEntries(2 * time.Second)
				w.mintAsset("oceania:1", "gold", 4)
				checkMarks(t, append(entries, events.receiveEntries(time.Second)...), []int64{2, 3}, []int64{4})
			})
		})
	}
}

// parseAsVersion3 returns the positions that a node of cluster version 3 reads from a cursor, or nil if it rejects the format.
func parseAsVersion3(text string) shardPositions {
	data, _ := base64.RawURLEncoding.DecodeString(text)
	if data[0] != 1 {
		return nil
	}
	positions := shardPositions{}
	for data = data[9:]; len(data) > 0; {
		shard, shardSizeBytes := binary.Uvarint(data)
		sequence, sequenceSizeBytes := binary.Uvarint(data[shardSizeBytes:])
		positions[topology.ShardID(shard)], data = sequence, data[shardSizeBytes+sequenceSizeBytes:]
	}
	return positions
}

func TestMarksSurviveAResumptionAfterEveryBatch(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const markedCount = 2*maxBatchEntryCount + 10
		w, request := newFinalizedWorld(t), &sunreachv1.StreamEventsRequest{Players: []string{"oceania:1"}}
		w.setUnreachable(oceaniaOnly)
		w.mintRepeatedly("oceania:1", markedCount)
		events := openStream(t, w.service.StreamEvents, request)
		w.setUnreachable(0)
		var entries []*sunreachv1.LedgerEntry
		for len(entries) <= markedCount {
			batch := <-events.batches
			events.cancel()
			if len(entries) == 0 && len(batch.GetEntries()) > 0 {
				w.mintAsset("oceania:1", "gold", 1)
			}
			entries, request = append(entries, batch.GetEntries()...), &sunreachv1.StreamEventsRequest{Players: request.GetPlayers(), Cursor: batch.GetCursor()}
			if parsed, err := parseCursor("cursor", batch.GetCursor(), w.world); err != nil || !maps.Equal(parseAsVersion3(batch.GetCursor()), parsed.positions) {
				t.Fatalf("a node of version 3 reads positions=%v, expected %v; error=%v", parseAsVersion3(batch.GetCursor()), parsed.positions, err)
			}
			events = openStream(t, w.service.StreamEvents, request)
		}
		checkMarks(t, entries, slices.Repeat([]int64{1000}, markedCount), []int64{1})
	})
}

func TestSilentShardWithoutAWatermarkNeedsAfterVersions(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		w, players := newFinalizedWorld(t), []string{"europe:1", "oceania:1"}
		w.setUnreachable(oceaniaOnly)
		clear(w.watermarks)
		checkErrorCode(t, openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: players}).err, command.CodeUnavailable, "oceania/0")

		version := w.mintAsset("oceania:1", "gold", 1).Version
		w.mintAsset("oceania:1", "gold", 2)
		events := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: players, AfterVersions: map[string]uint64{"oceania:1": version}})
		w.mintAsset("europe:1", "gold", 3)
		checkMarks(t, events.receiveEntries(2*time.Second), nil, []int64{3})
		if missing := events.last.GetMissingRegions(); !slices.Equal(missing, []string{"oceania"}) {
			t.Errorf("missing_regions = %v, expected oceania", missing)
		}
		w.setUnreachable(0)
		checkMarks(t, events.receiveEntries(2*time.Second), nil, []int64{2})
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
