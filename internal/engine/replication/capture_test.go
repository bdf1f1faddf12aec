package replication_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
)

func TestOverlappingCapturesDoNotStopCheckpoints(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	host := c.getNode(1).process.host
	var firstIndex uint64
	for round := range 4 {
		host.CaptureBefore(c.shards[0], func([]byte) bool { return false }, func(kv.Snapshot, uint64, error) {})
		if c.runFor(10 * time.Second); round == 0 {
			firstIndex = host.GetStatus().Replicas[0].CheckpointIndex
		}
	}
	if index := host.GetStatus().Replicas[0].CheckpointIndex; index <= firstIndex {
		c.failf("the checkpoint has stayed at index=%d", index)
	}
}
