package feed

import (
	"errors"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestSlowOrUnloadedShardDoesNotProlongWaits(t *testing.T) {
	const busy, slow, stalled = 10 * time.Millisecond, 100 * time.Millisecond, time.Hour
	mirror, now := NewMirror(topology.Layout{{ShardCount: 2}}, newConcatenatingView(), 0), time.Unix(1e9, 0)
	var indexes [2]uint64
	for _, phase := range []struct {
		name                   string
		duration, expectedWait time.Duration
		entryIntervals         [2]time.Duration
	}{
		{"busy", 5 * time.Second, busyRegionTolerance, [2]time.Duration{busy, busy}},
		{"all_slow", 10 * time.Second, busyRegionTolerance, [2]time.Duration{slow, slow}},
		{"one_slow", time.Minute, busyRegionTolerance, [2]time.Duration{busy, slow}},
		{"one_stalled", time.Minute, busyRegionTolerance / lateFeedDivisor, [2]time.Duration{busy, stalled}},
		{"quiet", time.Minute, quietRegionTolerance, [2]time.Duration{slow, slow}},
	} {
		for elapsed := busy; elapsed <= phase.duration; elapsed += busy {
			now = now.Add(busy)
			var err error
			for shard, interval := range phase.entryIntervals {
				if elapsed%interval == 0 {
					indexes[shard]++
					err = errors.Join(err, mirror.Receive(Update{Kind: KindSnapshot, Shard: topology.ShardID(shard), Position: Position{indexes[shard], hlc.FromTime(now)}}))
				}
			}
			if err = errors.Join(err, mirror.ApplyRegion(t.Context(), 0, now)); err != nil {
				t.Fatal(err)
			}
		}
		if wait := mirror.GetStatus(0).GetWaitDeadline(hlc.FromTime(now)+1, now).Sub(now); wait != phase.expectedWait {
			t.Errorf("%s: a reader waits up to %v, expected %v", phase.name, wait, phase.expectedWait)
		}
	}
}
