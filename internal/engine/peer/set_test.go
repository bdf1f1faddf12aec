package peer

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// newTestSet returns the peers of node 1. Node 2 is in its region, and node 4 in another.
func newTestSet(frames *[]string) *Set {
	set := NewSet(localtest.NewNode(localtest.NewWorld(), 1), func(to topology.NodeID, _ transport.Class, frame []byte) {
		*frames = append(*frames, fmt.Sprintf("%d records to %d", len(frame)-1, to))
	})
	set.InstallWorld()
	return set
}

func TestRecordsShareAFrameAndWaitOnlyBetweenRegions(t *testing.T) {
	t.Parallel()
	var frames []string
	set := newTestSet(&frames)
	for _, step := range []struct {
		now, expectedDeadline time.Duration
		recipients            []topology.NodeID
		expectedFrames        []string
	}{
		{0, math.MaxInt64, []topology.NodeID{2, 4, 2}, []string{"2 records to 2", "1 records to 4"}},
		{1, interRegionSendInterval, []topology.NodeID{4, 2, 4}, []string{"1 records to 2"}},
		{interRegionSendInterval, math.MaxInt64, nil, []string{"2 records to 4"}},
	} {
		set.node.Now, frames = step.now, nil
		for _, id := range step.recipients {
			set.Find(id).Live = set.BeginRecord(set.Find(id), RecordPing)
		}
		set.InstallWorld() // A new topology keeps the buffered records.
		if set.SendFrames(); !slices.Equal(frames, step.expectedFrames) || set.GetNextDeadline() != step.expectedDeadline {
			t.Errorf("frames = %q and deadline = %v, expected %+v", frames, set.GetNextDeadline(), step)
		}
	}
}

func TestDelayedRecordLeavesWithTheNextFrame(t *testing.T) {
	t.Parallel()
	var frames []string
	set := newTestSet(&frames)
	to := set.Find(2)
	set.ScheduleFrame(to, time.Second)
	to.Live = append(to.Live, byte(RecordAcknowledgement))
	set.SendFrames()
	to.Live = set.BeginRecord(to, RecordPing)
	if set.SendFrames(); !slices.Equal(frames, []string{"2 records to 2"}) {
		t.Errorf("frames = %q, expected one with both records", frames)
	}
}

func TestHoldDelaysOnlyFramesThatAreNotUrgent(t *testing.T) {
	t.Parallel()
	var frames []string
	set := newTestSet(&frames)
	appendRecords := func() {
		for _, id := range []topology.NodeID{3, 4} {
			set.ScheduleFrame(set.Find(id), 0)
			set.Find(id).Live = append(set.Find(id).Live, byte(RecordSegment))
		}
	}
	requireFrames := func(expected ...string) {
		t.Helper()
		frames = nil
		set.SendFrames()
		if slices.Sort(frames); !slices.Equal(frames, expected) {
			t.Errorf("frames = %q, expected %q", frames, expected)
		}
	}
	set.HoldFrames(time.Second, true)
	appendRecords()
	if requireFrames(); set.GetNextDeadline() != time.Second {
		t.Errorf("deadline = %v, expected the end of the hold", set.GetNextDeadline())
	}
	for _, id := range []topology.NodeID{3, 4} {
		set.Find(id).Live = set.BeginRecord(set.Find(id), RecordCall)
	}
	requireFrames("2 records to 3")
	appendRecords()
	requireFrames()
	set.ReleaseFrames()
	requireFrames("1 records to 3", "3 records to 4")
	set.HoldFrames(time.Second, false)
	appendRecords()
	requireFrames("1 records to 3")
}

func TestRecordKindsAreThoseOfTheReleasedBinary(t *testing.T) {
	t.Parallel()
	if RecordChecksumAcknowledgement != 10 || RecordStableRegions != 13 || RecordDate != 17 {
		t.Errorf("kinds = %d, %d and %d; expected 10, 13 and 17", RecordChecksumAcknowledgement, RecordStableRegions, RecordDate)
	}
}
