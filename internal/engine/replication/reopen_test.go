package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/engine/replication"
)

func TestReopenedReplicaVotesWhileAPeerIsDown(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	reopened := c.getNode(2)
	reopened.reopensInProcess = true
	c.getNode(3).kill()
	for range 2 {
		reopened.kill()
		reopened.start()
		c.runFor(100 * time.Millisecond)
	}
	c.waitUntilWritable()
}

func TestReopenedReplicaWithAnOldLogStaysQuarantined(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	reopened := c.getNode(2)
	reopened.reopensInProcess = true
	oldDisk := reopened.disk.copySynced()
	c.getNode(3).kill()
	c.runFor(time.Second)
	reopened.kill()
	reopened.disk = oldDisk
	// In the second run the log is the one that the first left, but the replica has not recovered.
	for run := range 2 {
		reopened.start()
		if c.requireNoLeaderFor(5 * time.Second); reopened.getReplicaStatus().State != replication.StateQuarantined {
			c.failf("the replica has left its quarantine in run=%d", run)
		}
		reopened.kill()
	}
}

func TestReopenUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, func(c *cluster) {
				for _, n := range c.nodes {
					n.reopensInProcess = true
				}
			})
		})
	}
}
