package feed

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestUnappliedBacklogLimitsWaitForNearTimestamp(t *testing.T) {
	t.Parallel()
	const entryInterval, entryCount = 100 * time.Millisecond, 100
	// The second shard is never loaded.
	mirror, now := NewMirror(topology.Layout{{ShardCount: 2}}, newConcatenatingView(), 1<<20), time.Now()
	var log committedLog
	for index := range entryCount {
		log.commitEntry(hlc.FromTime(time.Unix(1e9, 0).Add(time.Duration(index)*entryInterval)), []byte{byte(index)})
		if err := log.publishEntry(mirror, 0, index, index == 0); err != nil {
			t.Fatal(err)
		}
		if index == 0 || index == entryCount-1 {
			if err := mirror.applyStep(0, now, mirror.view.ApplyChanges); err != nil {
				t.Fatal(err)
			}
		}
	}
	status := mirror.GetStatus(0)
	if wait := status.GetWaitDeadline(status.regionTimestamp.Add(maxStepDuration), now).Sub(now); wait != maxBacklogWait {
		t.Errorf("wait=%v after the first step of a backlog, expected %v", wait, maxBacklogWait)
	}
}
