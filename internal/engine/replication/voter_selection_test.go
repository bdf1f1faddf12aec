package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

func (c *cluster) waitUntilVotersAre(expected ...topology.NodeID) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the shard has voters=%v", expected), func() bool {
		leader := c.findLeader(c.shards[0])
		return leader != nil && slices.Equal(leader.getReplicaStatus().Voters, expected) && !leader.getReplicaStatus().IsChangingMembership
	})
}

// requireNoCommitFor first lets the entries that a quorum has already stored commit.
func (c *cluster) requireNoCommitFor(duration time.Duration) {
	c.t.Helper()
	c.runFor(time.Second)
	expectedIndex := c.histories[c.shards[0]].lastIndex
	if c.runFor(duration); c.histories[c.shards[0]].lastIndex != expectedIndex {
		c.failf("the shard has committed up to index=%d; expected %d", c.histories[c.shards[0]].lastIndex, expectedIndex)
	}
}

// The node has two members: its lost replica is a voter, and its new one a learner.
func TestNodeThatFailsDuringItsRebuildIsDemoted(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		for _, losesDiskAgain := range []bool{false, true} {
			c := newArchivingCluster(t, nodeCount, archivedLogBytes)
			leader, restarted, failed := c.getNode(1), c.getNode(2), c.getNode(3)
			failed.restartWithEmptyDisk()
			c.stepUntil("the new replica is a learner", func() bool { return len(leader.getReplicaStatus().Learners) == 1 })
			failed.kill()
			c.stepUntil("the status names a demoted node", func() bool { return len(leader.getReplicaStatus().Demoted) > 0 })
			leader.requireVoterCount(nodeCount - 1)
			c.waitUntilDemoted(failed)
			restarted.kill()
			restarted.start()
			restarted.waitUntilReady()
			if losesDiskAgain {
				failed.disk = newDisk()
			}
			failed.start()
			c.waitUntilHealthy()
		}
	}
}

func TestNodeIsNotDemotedDuringASlowRebuild(t *testing.T) {
	t.Parallel()
	c := newArchivingCluster(t, 3, archivedLogBytes)
	rebuilding := c.getNode(3)
	rebuilding.bulkBytesPerSecond = 1
	rebuilding.restartWithEmptyDisk()
	if c.runFor(2 * silentDemotionDelay); rebuilding.getReplicaStatus().State != replication.StateJoining {
		c.failf("the rebuild has ended")
	}
	c.getNode(1).requireVoterCount(3)
}

func TestVoterIsDemotedDuringAnUnfinishedMove(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3, 3)
	c.getNode(6).kill()
	c.moveShard(c.shards[0], 1)
	c.runFor(3 * time.Second)
	c.getNode(3).kill()
	c.runFor(10 * time.Second)
	c.getNode(2).kill()
	c.getNode(2).start()
	c.getNode(2).waitUntilReady()
	c.getNode(3).start()
	c.getNode(6).start()
	c.waitUntilHealthy()
}

// Node 1 is demoted and node 2 is removed. Either node 1 or the successor, node 6, takes the vacant vote.
func TestCellOfFiveKeepsItsQuorumOfThreeAfterARemoval(t *testing.T) {
	t.Parallel()
	for startedID, expectedVoters := range map[topology.NodeID][]topology.NodeID{1: {1, 3, 4, 5}, 6: {3, 4, 5, 6}} {
		c := newDemotedCluster(t, 5)
		c.getNode(2).kill()
		c.replaceNode(1)
		c.runFor(2 * silentDemotionDelay)
		c.waitUntilWritable()
		c.isolate(c.getNode(5))
		c.requireNoCommitFor(3 * time.Second)
		clear(c.partitionedLinks)
		c.getNode(startedID).start()
		c.waitUntilVotersAre(expectedVoters...)
		c.isolate(c.getNode(5))
		c.waitUntilWritable()
		c.isolate(c.getNode(4))
		c.requireNoCommitFor(3 * time.Second)
	}
}

// A stalled disk answers heartbeats. It also has every committed entry if the shard is idle, or if the other follower fails first.
func TestVoterIsNotDemotedInFavorOfAStalledDisk(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isIdle        bool
		stallDuration time.Duration
	}{{false, 5 * time.Second}, {false, 0}, {true, 5 * time.Second}} {
		c := newArchivingCluster(t, 3, archivedLogBytes)
		restarted, stalled := c.getNode(2), c.getNode(3)
		c.isIdle = test.isIdle
		c.runFor(time.Second)
		stalled.stalledUntil = c.now + time.Hour
		c.runFor(test.stallDuration)
		restarted.kill()
		c.runFor(8 * time.Second)
		restarted.start()
		c.runFor(3 * time.Second)
		c.isIdle = false
		c.waitUntilWritable()
		restarted.requireVoterCount(3)
	}
}
