package worker

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

func TestDrainingShardCountFollowsTheCell(t *testing.T) {
	t.Parallel()
	set := Set{workers: []*Worker{{}, {}, {}, {}, {}, {}}}
	now := hlc.FromTime(time.Unix(1_800_000_000, 0))
	for index, step := range []struct {
		duration                          time.Duration
		drainingShardCount, expectedCount int
	}{
		{time.Second, 0, 6},
		{400 * time.Millisecond, 1, 6}, // The other shards' channels may still resume.
		{200 * time.Millisecond, 1, 1},
		{10 * time.Millisecond, 4, 4},
		{400 * time.Millisecond, 2, 4}, // A pause of one round trip does not end a drain.
		{200 * time.Millisecond, 2, 2},
		{time.Second, 0, 6},
		{400 * time.Millisecond, 1, 6},
	} {
		for end := now.Add(step.duration); now < end; now = now.Add(5 * time.Millisecond) {
			for _, replica := range set.workers[:step.drainingShardCount] {
				replica.progress.recordDrainEntry(now)
			}
		}
		if count := set.CountDrainingShards(set.workers[0], now); count != step.expectedCount {
			t.Errorf("step %d: count=%d, expected %d", index, count, step.expectedCount)
		}
	}
}
