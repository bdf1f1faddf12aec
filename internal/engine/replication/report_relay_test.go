package replication_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestRestartedCellElectsALeaderAcrossLostLinks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodeCount int
		lostLinks []link
	}{
		"both directions":     {3, []link{{1, 2}, {2, 1}}},
		"one direction":       {3, []link{{1, 2}}},
		"one common neighbor": {5, []link{{1, 2}, {2, 1}, {2, 3}, {3, 2}, {2, 4}, {4, 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSingleShardCluster(t, test.nodeCount)
			for _, lost := range test.lostLinks {
				c.partitionedLinks[lost] = true
			}
			for _, n := range c.nodes {
				n.cutPower()
			}
			c.startAllNodes()
			c.runFor(3 * time.Second)
			if c.findLeader(c.shards[0]) == nil {
				c.failf("the shard has no leader 3s after the restart")
			}
			c.waitUntilWritable()
			clear(c.partitionedLinks)
			c.waitUntilHealthy()
		})
	}
}

// Nodes 1 and 2 commit without node 3. Node 2 forgets those entries, and gets the report of node 1 only through node 3.
// The cluster's comparison of the replicas fails if an applied entry is lost.
func TestRelayedReportSetsTheFloorOfAnOldDisk(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	leader, damaged, lagging := c.getNode(1), c.getNode(2), c.getNode(3)
	oldDisk := damaged.disk.copySynced()
	c.isolate(lagging)
	c.runFor(time.Second)
	for _, n := range c.nodes {
		n.cutPower()
	}
	clear(c.partitionedLinks)
	c.partitionBothWays(leader, damaged)
	damaged.disk = oldDisk
	c.startAllNodes()
	c.waitUntilWritable()
	clear(c.partitionedLinks)
	c.waitUntilHealthy()
}

// Node 3 still has the earlier topology, so it forwards the frames of the removed node.
func TestRemovedNodeIsNotHeardThroughARelay(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	for _, n := range c.nodes {
		n.cutPower()
	}
	c.partitionBothWays(c.getNode(1), c.getNode(2))
	world := c.world.Clone()
	world.Version, world.LastNodeID, world.Cells[0].Nodes[1] = world.Version+1, 4, topology.Node{ID: c.addNode().id}
	c.getNode(1).setWorld(world)
	for _, n := range c.nodes[:3] {
		n.start()
	}
	c.runFor(3 * time.Second)
	if awaited := c.getNode(2).getReplicaStatus().WaitingFor; len(awaited) != 1 || awaited[0] != 1 {
		c.failf("the removed node awaits nodes %v; expected [1]", awaited)
	}
}
