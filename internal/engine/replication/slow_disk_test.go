package replication_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
)

// setSyncDuration makes each log write of the node take duration before its responses leave.
func (n *node) setSyncDuration(duration time.Duration) {
	n.queueLatencies[executor.QueueLog] = duration
}

func TestEquallySlowDisksChangeNoLeader(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond} {
		// No acknowledgement takes the path between the two followers.
		c := newSingleShardCluster(t, 3)
		expectedCount := c.countElections()
		for _, n := range c.nodes {
			n.setSyncDuration(duration)
		}
		if c.runFor(30 * time.Second); c.countElections() != expectedCount {
			c.failf("%d elections took place with sync_duration=%v; expected none", c.countElections()-expectedCount, duration)
		}
		c.waitUntilWritable()
	}
}

func TestSlowDisksHandOverToTheFastOnesOnce(t *testing.T) {
	t.Parallel()
	for slowCount := 1; slowCount <= 2; slowCount++ {
		c := newBalancedCluster(t, 1)
		for _, n := range c.nodes[:slowCount] {
			n.setSyncDuration(time.Duration(slowCount) * 110 * time.Millisecond)
		}
		c.runFor(20 * time.Second)
		expectedCount := c.countElections()
		c.runFor(30 * time.Second)
		if c.countElections() != expectedCount || c.getNode(1).countLeaderships() > 0 || c.getNode(3).process.host.GetStatus().IsSlow {
			c.failf("slow_count=%d: %d later elections, node 1 leads %d shards, and node 3 has is_slow=%v; expected none of that",
				slowCount, c.countElections()-expectedCount, c.getNode(1).countLeaderships(), c.getNode(3).process.host.GetStatus().IsSlow)
		}
	}
}

func TestMajorityWithVerySlowDisksElectsALeader(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	c.getNode(1).kill()
	for _, n := range c.nodes[1:] {
		n.setSyncDuration(2 * time.Second)
	}
	c.runFor(time.Minute)
	c.waitUntilWritable()
}
