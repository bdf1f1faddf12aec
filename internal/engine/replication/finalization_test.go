package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// setClusterVersion tells nodes, or all nodes, at once.
func (c *cluster) setClusterVersion(version format.Version, nodes ...*node) {
	c.world = c.world.Clone()
	c.world.Version, c.world.ClusterVersion = c.world.Version+1, version
	if len(nodes) == 0 {
		nodes = c.nodes
	}
	for _, n := range nodes {
		n.setWorld(c.world)
	}
}

// Nodes learn of a finalization at different times, so the senders or the receiver may be the only ones that know.
func TestTransferContinuesAcrossTheFinalization(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		start                 func(*testing.T) *cluster
		expectedSnapshotCount uint64
	}{
		"archive": {func(t *testing.T) *cluster {
			c := newArchivingCluster(t, 3, 1<<20)
			c.getNode(3).kill()
			c.runFor(time.Minute)
			return c
		}, 0},
		"snapshot": {func(t *testing.T) *cluster { return startWithEmptyThirdDisk(t, livePagePrefix) }, 1},
		"history":  {func(t *testing.T) *cluster { return startWithEmptyThirdDisk(t, agedPagePrefix) }, 1},
	} {
		for _, informedIDs := range [][]topology.NodeID{{1, 2}, {3}, {1, 2, 3}} {
			for _, receivedBytes := range []int{0, 20 << 10} {
				t.Run(fmt.Sprintf("%s/%v/%d", name, informedIDs, receivedBytes), func(t *testing.T) {
					t.Parallel()
					c := test.start(t)
					c.setClusterVersion(format.Version3)
					target := c.getNode(3)
					target.bulkBytesPerSecond = 50 << 10
					target.start()
					c.stepUntil("the transfer runs", func() bool { return target.receivedBulkBytes >= receivedBytes })
					for _, id := range informedIDs {
						c.setClusterVersion(format.Version4, c.getNode(id))
					}
					if target.getReplicaStatus().IsReady {
						c.failf("the transfer ended before the finalization")
					}
					c.waitUntil("node 3 is ready", func() bool { return target.getReplicaStatus().IsReady })
					target.requireSnapshotCount(test.expectedSnapshotCount)
					c.setClusterVersion(format.Version4)
					c.waitUntilHealthy()
				})
			}
		}
	}
}
