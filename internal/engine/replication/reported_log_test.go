package replication_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
)

// The leader appends entries after both followers have died. Its disk stalls before or after it has stored them.
func TestUncommittedEntriesOfAStalledFormerLeaderSetNoFloor(t *testing.T) {
	t.Parallel()
	for _, stallDelay := range []time.Duration{0, 200 * time.Millisecond} {
		c := newSingleShardCluster(t, 3)
		c.getNode(2).kill()
		c.getNode(3).kill()
		c.runFor(stallDelay)
		c.getNode(1).stalledUntil = c.now + time.Hour
		c.runFor(2 * time.Second)
		c.startAllNodes()
		c.waitUntilWritable()
	}
}

// Only the stalled follower has received the leader's last entries, and the leader has not stored them.
func TestUnwrittenEntriesOfAStalledFollowerSetNoFloor(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	leader, stalled := c.getNode(1), c.getNode(2)
	c.getNode(3).kill()
	leader.stalledUntil, stalled.stalledUntil = c.now+time.Hour, c.now+time.Hour
	c.runFor(3 * loadInterval)
	leader.kill()
	leader.stalledUntil = 0
	c.startAllNodes()
	c.waitUntilWritable()
}

// The promoted node's election would need the vote of the slow disk until the joint consensus has ended.
func TestPromotionBesideASlowDiskKeepsTheLeader(t *testing.T) {
	t.Parallel()
	c := newDemotedCluster(t, 3)
	leader, returning := c.findLeader(c.shards[0]), c.getNode(1)
	c.getNode(5 - leader.id).workLatencies[executor.QueueLog] = time.Second
	c.runFor(10 * time.Second)
	returning.start()
	c.stepUntil("the promotion is complete", func() bool {
		status := leader.getReplicaStatus()
		if !status.IsServing {
			c.failf("node=%d has stopped serving during the promotion", leader.id)
		}
		return status.IsPlaced && !status.IsChangingMembership
	})
	c.waitUntil("the promoted node leads", func() bool { return c.findLeader(c.shards[0]) == returning })
}
