package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/format"
)

// maxStallGap is the timeout of 55 ms, an election, and the load's interval on both sides.
const maxStallGap = 85 * time.Millisecond

// runWithFastFailover runs body for the seeds whose cluster has the latest version.
func runWithFastFailover(t *testing.T, body func(t *testing.T, seed uint64)) {
	for _, seed := range []uint64{1, 2} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			body(t, seed)
		})
	}
}

// measureStall pauses the node, and returns the longest write gap until its leaderships are back.
func (n *node) measureStall(duration time.Duration) time.Duration {
	n.pausedUntil = n.cluster.now + duration
	return n.cluster.measureWriteGap(duration + 3*time.Second + n.cluster.drawDuration(loadInterval))
}

func TestSuccessiveStallsEachCostOneTimeout(t *testing.T) {
	t.Parallel()
	runWithFastFailover(t, func(t *testing.T, seed uint64) {
		c := newBalancedCluster(t, seed)
		for index, duration := range []time.Duration{1000, 100, 600, 350, 200, 1000} {
			stalled := c.nodes[index%3]
			if gap := stalled.measureStall(duration * time.Millisecond); gap > maxStallGap || stalled.countLeaderships() != 2 {
				c.failf("a stall of %d ms stopped writes for %v and left the node %d shards; expected at most %v and 2", duration, gap, stalled.countLeaderships(), maxStallGap)
			}
		}
	})
}

func TestLeaderThatResumesDuringTheElectionDoesNotProlongIt(t *testing.T) {
	t.Parallel()
	runWithFastFailover(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 3, 3)
		c.runFor(3 * time.Second)
		for index := range 16 {
			duration := 45*time.Millisecond + time.Duration(index)*time.Millisecond
			if gap := c.nodes[index%3].measureStall(duration); gap > maxStallGap {
				c.failf("a stall of %v stopped writes for %v; expected at most %v", duration, gap, maxStallGap)
			}
		}
	})
}

func TestCellOfFiveHidesAStallWhileOneNodeIsDown(t *testing.T) {
	t.Parallel()
	runWithFastFailover(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 4, 5)
		c.getNode(5).kill()
		c.runFor(4 * time.Second)
		for _, stalled := range c.nodes[:4] {
			// The first candidate may lack the last entries.
			if gap, limit := stalled.measureStall(500*time.Millisecond), maxStallGap+30*time.Millisecond; gap > limit {
				c.failf("a stall of node=%d stopped writes for %v; expected at most %v", stalled.id, gap, limit)
			}
		}
	})
}

func TestNodeIsResumingUntilItAppliesPromptly(t *testing.T) {
	t.Parallel()
	runWithFastFailover(t, func(t *testing.T, seed uint64) {
		c := newBalancedCluster(t, seed)
		stalled := c.getNode(1)
		// It applies only what it has stored.
		c.schedule(100*time.Millisecond, func() { stalled.workLatencies[executor.QueueLog] = 200 * time.Millisecond })
		if stalled.measureStall(200 * time.Millisecond); stalled.countLeaderships() != 0 || !stalled.process.host.IsResuming() {
			c.failf("the node leads %d shards and has is_resuming=%t; expected 0 and true", stalled.countLeaderships(), stalled.process.host.IsResuming())
		}
		stalled.workLatencies[executor.QueueLog] = 0
		if c.runFor(time.Second); stalled.process.host.IsResuming() {
			c.failf("is_resuming=true after the catch-up; expected false")
		}
		c.waitUntilBalanced()
	})
}

func TestStalledDiskCostsOneTimeout(t *testing.T) {
	t.Parallel()
	runWithFastFailover(t, func(t *testing.T, seed uint64) {
		c := newBalancedCluster(t, seed)
		c.getNode(1).stalledUntil = c.now + 300*time.Millisecond
		if gap := c.measureWriteGap(3 * time.Second); gap > maxStallGap+loadInterval {
			c.failf("a stalled disk stopped writes for %v; expected at most %v", gap, maxStallGap+loadInterval)
		}
		c.waitUntilBalanced()
	})
}

func TestVersion3HasNoEarlyElectionUntilItIsFinalized(t *testing.T) {
	t.Parallel()
	c := newBalancedCluster(t, 0)
	if expectedCount := c.countElections(); c.world.ClusterVersion != format.Version3 || c.getNode(1).measureStall(200*time.Millisecond) < 200*time.Millisecond || c.countElections() != expectedCount {
		c.failf("cluster_version=%d had %d elections; expected version 3 and none", c.world.ClusterVersion, c.countElections()-expectedCount)
	}
	c.finalizeUpgrade()
	c.runFor(2 * time.Second)
	if gap := c.getNode(2).measureStall(200 * time.Millisecond); gap > maxStallGap {
		c.failf("after the finalization, a stall stopped writes for %v; expected at most %v", gap, maxStallGap)
	}
}
