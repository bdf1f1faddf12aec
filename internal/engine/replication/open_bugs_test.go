package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
)

func TestMajorityServesAfterRestartsBeforeTheDemotion(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		c := newSingleShardCluster(t, nodeCount)
		c.getNode(1).kill()
		for _, n := range c.nodes[1 : nodeCount/2+1] {
			n.kill()
			n.start()
		}
		var failure error
		if c.runFor(30 * time.Second); c.findLeader(c.shards[0]) == nil {
			failure = fmt.Errorf("%d of %d nodes run on their current disks, and the shard has no leader", nodeCount-1, nodeCount)
		}
		expectedfailure.Require(t, "K27", failure)
	}
}

func TestOverrideOnOldDiskKeepsAcknowledgedEntries(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	leader, damaged, lagging := c.getNode(1), c.getNode(2), c.getNode(3)
	oldDisk := damaged.disk.copySynced()
	c.isolate(lagging)
	c.runFor(time.Second)
	leader.kill()
	damaged.kill()
	damaged.disk = oldDisk
	damaged.start()
	clear(c.partitionedLinks)
	c.runFor(10 * time.Second)
	// The cluster does not run on, because its comparison of the replicas would fail the test.
	var failure error
	lastIndex, acknowledgedIndex := max(damaged.getReplicaStatus().LastIndex, lagging.getReplicaStatus().LastIndex), c.histories[c.shards[0]].lastIndex
	if damaged.overrideQuarantine() == nil && lastIndex < acknowledgedIndex {
		failure = fmt.Errorf("the override releases a majority with last_index=%d, below acknowledged_index=%d", lastIndex, acknowledgedIndex)
	}
	expectedfailure.Require(t, "K6", failure)
}

func (c *cluster) checkLeaderAfter(duration time.Duration, situation string) error {
	if c.runFor(duration); c.findLeader(c.shards[0]) == nil {
		return fmt.Errorf("the shard has no leader %v after %s", duration, situation)
	}
	return nil
}

func TestDemotedNodeReplacesAFailedVoter(t *testing.T) {
	t.Parallel()
	c := newDemotedCluster(t, 3)
	c.getNode(2).kill()
	c.getNode(1).start()
	expectedfailure.Require(t, "U61", c.checkLeaderAfter(30*time.Second, "the demoted node has returned beside one voter"))
}

func TestRestartedSurvivorContinuesWithoutARemovedVoter(t *testing.T) {
	t.Parallel()
	c := newDemotedCluster(t, 3)
	c.getNode(2).kill()
	c.getNode(3).kill()
	c.replaceNode(1).start()
	c.getNode(3).start()
	expectedfailure.Require(t, "U62", c.checkLeaderAfter(30*time.Second, "the other voter's successor has started"))
}

// The successor's disk stalls while it writes its vote. The limit is the time of three log writes.
func TestFailedHandoverOnSlowDisksStopsWritesOnlyBriefly(t *testing.T) {
	t.Parallel()
	c := startHandoverOnSlowDisks(t)
	successor := c.getNode(2)
	term := successor.getReplicaStatus().Term
	c.stepUntil("the successor campaigns", func() bool { return successor.getReplicaStatus().Term > term })
	successor.stalledUntil = c.now + time.Hour
	var failure error
	if gap := c.measureWriteGap(20 * time.Second); gap > 3*time.Second {
		failure = fmt.Errorf("writes stopped for %v although a quorum ran, expected at most 3s", gap)
	}
	expectedfailure.Require(t, "U72", failure)
}
