package apply

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

func TestEntryFollowsGapByEitherClock(t *testing.T) {
	t.Parallel()
	start := hlc.FromTime(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	for _, test := range []struct {
		advance            time.Duration
		isMarked, expected bool
	}{
		{time.Second, false, false},
		{time.Second + time.Microsecond, false, true},
		{0, true, true},
		{-time.Hour, true, true},
		{-time.Hour, false, false},
	} {
		var context Context
		if context.AdvanceClock(hlc.EntryTime{CellTime: start}); context.FollowsGap {
			t.Error("an unmarked first entry follows a gap")
		}
		context.AdvanceClock(hlc.EntryTime{CellTime: start.Add(test.advance), FollowsGap: test.isMarked, MaxLag: hlc.UnboundedLag})
		if context.FollowsGap != test.expected || context.PreviousTime != start || context.LatestTime.Time().Year() < 2300 {
			t.Errorf("follows_gap=%t, previous_time=%d and latest_time=%d with %+v", context.FollowsGap, context.PreviousTime, context.LatestTime, test)
		}
	}
}
