package replication_test

import (
	"fmt"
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

func TestEquallyStalledWritesCauseNoLeadershipTransfer(t *testing.T) {
	t.Parallel()
	c := newBalancedCluster(t, 0)
	expectedCount := c.countElections()
	for _, n := range c.nodes {
		n.setSyncDuration(250 * time.Millisecond) // The delay applies before and after each write.
	}
	if c.runFor(30 * time.Second); c.countElections() != expectedCount {
		c.failf("%d elections took place; expected none", c.countElections()-expectedCount)
	}
}

func TestSlowDisksTransferLeadershipToTheFastOnesOnce(t *testing.T) {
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

// runWithImpairedDisks runs body with each disk fault that still lets a node lead.
func runWithImpairedDisks(t *testing.T, body func(t *testing.T, impairDisk func(*node))) {
	for name, impairDisk := range map[string]func(*node){
		"slow":        func(n *node) { n.setSyncDuration(60 * time.Millisecond) },
		"slower":      func(n *node) { n.setSyncDuration(150 * time.Millisecond) },
		"slowest":     func(n *node) { n.setSyncDuration(300 * time.Millisecond) },
		"nearly full": func(n *node) { n.isDiskNearlyFull = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			body(t, impairDisk)
		})
	}
}

func TestLeaderWithStalledDiskTransfersLeadershipToImpairedDisks(t *testing.T) {
	t.Parallel()
	runWithImpairedDisks(t, func(t *testing.T, impairDisk func(*node)) {
		c := newBalancedCluster(t, 1)
		stalled := c.getNode(1)
		impairDisk(c.getNode(2))
		impairDisk(c.getNode(3))
		c.runFor(5 * time.Second)
		stalled.stalledUntil = c.now + time.Hour
		if c.runFor(5 * time.Second); stalled.countLeaderships() != 0 {
			c.failf("the stalled node leads %d shards; expected none", stalled.countLeaderships())
		}
		c.waitUntilWritable()
	})
}

func TestShardMovesBetweenCellsWithImpairedDisks(t *testing.T) {
	t.Parallel()
	runWithImpairedDisks(t, func(t *testing.T, impairDisk func(*node)) {
		c := newCluster(t, 1, 1, 3, 3)
		for _, n := range c.nodes {
			impairDisk(n)
		}
		c.moveShard(c.shards[0], 1)
		c.runFor(30 * time.Second)
		c.waitUntilHealthy()
	})
}

func TestIneligibleLeaderTransfersLeadershipToEquallySlowDisks(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*node){
		"drain":       func(n *node) { n.process.runCycle(n.process.host.BeginDrain) },
		"nearly full": func(n *node) { n.isDiskNearlyFull = true },
	} {
		for _, duration := range []time.Duration{60 * time.Millisecond, 150 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", duration), func(t *testing.T) {
				t.Parallel()
				c := newSingleShardCluster(t, 3)
				for _, n := range c.nodes {
					n.setSyncDuration(duration)
				}
				c.runFor(5 * time.Second)
				leader := c.findLeader(c.shards[0])
				inject(leader)
				if c.runFor(3 * time.Second); leader.countLeaderships() != 0 {
					c.failf("node=%d still leads; expected a leadership transfer", leader.id)
				}
				c.waitUntilWritable()
			})
		}
	}
}

func TestStalledDiskCountsAgainstItsNodeOnly(t *testing.T) {
	t.Parallel()
	c := newBalancedCluster(t, 1)
	stalled := c.getNode(1)
	stalled.stalledUntil = c.now + time.Hour
	for _, n := range c.nodes[1:] {
		n.workLatencies[executor.QueueLog] = 250 * time.Millisecond
	}
	c.runFor(20 * time.Second)
	for _, n := range c.nodes {
		if condition := n.process.host.Comparison().GetCondition(); condition.IsImpaired() != (n == stalled) {
			c.failf("node=%d has condition=%v; expected only node=%d to be impaired", n.id, condition, stalled.id)
		}
	}
}

// startHandoverOnSlowDisks returns once node 1 has stopped proposing for node 2. A log write takes 1 s.
func startHandoverOnSlowDisks(t *testing.T) *cluster {
	c := newSingleShardCluster(t, 3)
	for _, n := range c.nodes {
		n.setSyncDuration(500 * time.Millisecond)
	}
	c.runFor(20 * time.Second)
	leader := c.getNode(1).process
	leader.runCycle(leader.host.BeginDrain)
	c.stepUntil("the leadership transfer begins", func() bool { return !leader.host.GetGroupStatus(c.shards[0]).IsServing })
	return c
}

func TestHandoverToAStalledSuccessorStopsWritesNoLongerThanOneThatSucceeds(t *testing.T) {
	t.Parallel()
	succeeding, failing := startHandoverOnSlowDisks(t), startHandoverOnSlowDisks(t)
	failing.getNode(2).stalledUntil = failing.now + time.Hour
	if gap, limit := failing.measureWriteGap(10*time.Second), succeeding.measureWriteGap(10*time.Second)+100*time.Millisecond; gap > limit {
		failing.failf("writes stopped for %v; expected at most %v", gap, limit)
	}
}
