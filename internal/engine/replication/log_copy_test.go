package replication_test

import (
	"testing"
	"time"
)

func (c *cluster) restartBesideStalledDisk(stalled *node) {
	for _, n := range c.nodes {
		n.kill()
	}
	clear(c.partitionedLinks)
	stalled.stalledUntil = c.now + 4*time.Second
	c.startAllNodes()
	if c.waitUntilWritable(); c.now >= stalled.stalledUntil {
		c.failf("the shard has committed nothing until the stall of node=%d ended", stalled.id)
	}
	c.waitUntilHealthy()
}

// The leader's last entries are uncommitted, but it no longer knows that after its restart.
func TestMajorityElectsBesideARestartedNodeWithAStalledDisk(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	c.getNode(2).kill()
	c.getNode(3).kill()
	c.runFor(200 * time.Millisecond)
	c.restartBesideStalledDisk(c.getNode(1))
}

// The cluster's comparison of the replicas fails if an applied entry is lost.
func TestAcknowledgedEntriesAreCopiedFromANodeWithAStalledDisk(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	damaged := c.getNode(2)
	oldDisk := damaged.disk.copySynced()
	c.isolate(c.getNode(3))
	c.runFor(300 * time.Millisecond)
	damaged.kill()
	damaged.disk = oldDisk
	c.restartBesideStalledDisk(c.getNode(1))
}

// Node 1 ends with entries of its own term, which the next leader has replaced on the stalled node.
func TestCopiedEntriesReplaceADivergentTail(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	c.isolate(c.getNode(1))
	oldDisk := c.getNode(3).disk.copySynced()
	c.waitUntil("node 2 leads", func() bool { return c.findLeader(c.shards[0]) == c.getNode(2) })
	c.runFor(50 * time.Millisecond)
	c.getNode(3).kill()
	c.getNode(3).disk = oldDisk
	c.restartBesideStalledDisk(c.getNode(2))
}
