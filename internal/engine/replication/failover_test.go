package replication_test

import (
	"errors"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// newBalancedCluster returns one cell of three nodes that each lead two shards.
func newBalancedCluster(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, seed, 6, 3)
	c.waitUntilBalanced()
	c.runFor(time.Second + c.drawDuration(time.Second))
	return c
}

// The times are simulated, so these limits do not depend on the test machine.
func TestFailoverTime(t *testing.T) {
	t.Parallel()
	cases := []struct {
		name   string
		limit  time.Duration
		inject func(*cluster, *node)
	}{
		{"kill", 150 * time.Millisecond, func(_ *cluster, n *node) { n.kill() }},
		{"power loss", 600 * time.Millisecond, func(_ *cluster, n *node) { n.cutPower() }},
		{"pause", 600 * time.Millisecond, func(c *cluster, n *node) { n.pausedUntil = c.now + 2*time.Second }},
		{"isolation", 600 * time.Millisecond, (*cluster).isolate},
		{"inbound loss", 800 * time.Millisecond, func(c *cluster, n *node) {
			c.partitionedLinks[link{2, n.id}], c.partitionedLinks[link{3, n.id}] = true, true
		}},
		{"outbound loss", 600 * time.Millisecond, func(c *cluster, n *node) {
			c.partitionedLinks[link{n.id, 2}], c.partitionedLinks[link{n.id, 3}] = true, true
		}},
		{"stalled disk", 600 * time.Millisecond, func(c *cluster, n *node) { n.stalledUntil = c.now + time.Minute }},
		{"wrong clock", 50 * time.Millisecond, func(c *cluster, n *node) {
			n.clockOffset = time.Hour
			n.process.runCycle(n.process.host.Clock().AcceptStep)
		}},
		{"drain", 50 * time.Millisecond, func(_ *cluster, n *node) { n.process.runCycle(n.process.host.BeginDrain) }},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			longestGap := time.Duration(0)
			for seed := range uint64(2) {
				c := newBalancedCluster(t, seed)
				testCase.inject(c, c.getNode(1))
				longestGap = max(longestGap, c.measureWriteGap(1900*time.Millisecond))
				if count := c.getNode(1).countLeaderships(); count != 0 || longestGap > testCase.limit {
					c.failf("the node leads %d shards and writes stopped for %v; expected 0 and at most %v", count, longestGap, testCase.limit)
				}
			}
			t.Logf("longest write gap: %v", longestGap)
		})
	}
}

func TestNoElectionWithoutLeaderFailure(t *testing.T) {
	t.Parallel()
	cases := map[string]func(*cluster){
		"one link cut": func(c *cluster) { c.partitionBothWays(c.getNode(1), c.getNode(2)) },
		"all nodes paused": func(c *cluster) {
			for _, n := range c.nodes {
				n.pausedUntil = c.now + 2*time.Second + c.drawDuration(200*time.Millisecond)
			}
		},
		"all disks stalled": func(c *cluster) {
			for _, n := range c.nodes {
				n.stalledUntil = c.now + 2*time.Second
			}
		},
		"short pause": func(c *cluster) { c.getNode(1).pausedUntil = c.now + 30*time.Millisecond },
		"pause of an idle node": func(c *cluster) {
			c.isIdle = true
			c.runFor(1100 * time.Millisecond)
			c.getNode(1).pausedUntil = c.now + 300*time.Millisecond
			c.schedule(time.Second, func() { c.isIdle = false })
		},
		"connection reset": func(c *cluster) { c.getNode(2).process.host.OnConnectionReset(1) },
	}
	for name, inject := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newBalancedCluster(t, 1)
			expected := c.countElections()
			inject(c)
			c.runFor(5 * time.Second)
			c.waitUntilWritable()
			if actual := c.countElections(); actual != expected {
				c.failf("%d elections took place; expected none", actual-expected)
			}
		})
	}
}

func TestLeadersSpreadAgainAfterRestart(t *testing.T) {
	t.Parallel()
	c := newBalancedCluster(t, 1)
	c.getNode(1).kill()
	c.runFor(4 * time.Second)
	if second, third := c.getNode(2).countLeaderships(), c.getNode(3).countLeaderships(); second != 3 || third != 3 {
		c.failf("the remaining nodes lead %d and %d shards; expected 3 each", second, third)
	}
	c.getNode(1).start()
	if gap := c.measureWriteGap(5 * time.Second); gap > 50*time.Millisecond {
		c.failf("the restart stopped writes for %v", gap)
	}
	c.waitUntilBalanced()
}

func TestRebuiltNodeLeadsNothingUntilAllShardsAreLoaded(t *testing.T) {
	t.Parallel()
	c := newBalancedCluster(t, 1)
	wiped, unreachable := c.getNode(1), c.getNode(3)
	wiped.kill()
	c.runFor(4 * time.Second)
	c.partitionBothWays(wiped, unreachable)
	wiped.disk = newDisk()
	wiped.start()
	c.runFor(10 * time.Second)
	if count := wiped.process.host.GetStatus().SnapshotCount; count != 3 {
		c.failf("the node installed %d snapshots; expected the 3 of its reachable peer", count)
	}
	if count := wiped.countLeaderships(); count != 0 {
		c.failf("the node leads %d shards while it lacks others; expected none", count)
	}
	clear(c.partitionedLinks)
	c.waitUntilBalanced()
}

func TestSlowNodeGivesUpLeadershipsUntilItIsFastAgain(t *testing.T) {
	t.Parallel()
	c := newBalancedCluster(t, 1)
	slow := c.getNode(2)
	slow.extraLatency = 10 * time.Millisecond
	if gap := c.measureWriteGap(4 * time.Second); gap > 100*time.Millisecond {
		c.failf("the leadership transfers stopped writes for %v", gap)
	}
	if first, third := c.getNode(1).countLeaderships(), c.getNode(3).countLeaderships(); first != 3 || third != 3 {
		c.failf("the fast nodes lead %d and %d shards; expected 3 each", first, third)
	}
	for _, n := range c.nodes {
		if isSlow := n.process.host.GetStatus().IsSlow; isSlow != (n == slow) {
			c.failf("node=%d reports is_slow=%t; expected %t", n.id, isSlow, n == slow)
		}
	}
	expectedCount := c.countElections()
	if c.runFor(time.Minute); c.countElections() != expectedCount {
		c.failf("%d more elections took place while the node stayed slow; expected none", c.countElections()-expectedCount)
	}
	slow.extraLatency = 0
	c.runFor(30 * time.Second)
	c.waitUntilBalanced()
	if slow.process.host.GetStatus().IsSlow {
		c.failf("the recovered node reports is_slow=true; expected false")
	}
}

func TestUniformlySlowCellKeepsItsLeaders(t *testing.T) {
	t.Parallel()
	c := newBalancedCluster(t, 1)
	expectedCount := c.countElections()
	for _, n := range c.nodes {
		n.extraLatency = 10 * time.Millisecond
	}
	if c.runFor(10 * time.Second); c.countElections() != expectedCount {
		c.failf("%d elections took place; expected none", c.countElections()-expectedCount)
	}
}

func TestRollingRestartKeepsWriting(t *testing.T) {
	t.Parallel()
	c := newBalancedCluster(t, 1)
	c.measureWriteGap(0)
	for _, n := range c.nodes {
		n.process.runCycle(n.process.host.BeginDrain)
		c.waitUntil("the node is drained", n.process.host.IsDrained)
		n.kill()
		c.runFor(time.Second)
		n.start()
		c.waitUntilHealthy()
	}
	for shard, h := range c.histories {
		if h.longestGap > 50*time.Millisecond {
			c.failf("shard=%s stopped writing for %v", shard, h.longestGap)
		}
	}
}

func TestWholeCellCanDrain(t *testing.T) {
	t.Parallel()
	c := newBalancedCluster(t, 1)
	for _, n := range c.nodes {
		n.process.runCycle(n.process.host.BeginDrain)
	}
	c.waitUntil("all nodes are drained", func() bool {
		return c.nodes[0].process.host.IsDrained() && c.nodes[1].process.host.IsDrained() && c.nodes[2].process.host.IsDrained()
	})
}

func TestResumedLeaderConfirmsNoRead(t *testing.T) {
	t.Parallel()
	c := newBalancedCluster(t, 1)
	shard := c.shards[0]
	leader := c.findLeader(shard)
	leader.pausedUntil = c.now + 2*time.Second
	c.isolate(leader)
	c.runFor(2 * time.Second)
	host := leader.process.host
	if successor := c.findLeader(shard); successor == leader || !host.GetGroupStatus(shard).IsServing {
		c.failf("expected a successor, and the paused leader to be unaware of it")
	}
	var ticket uint64
	leader.process.runCycle(func() { ticket = host.RequestRead(shard) })
	clear(c.partitionedLinks)
	c.runFor(time.Second)
	if host.GetGroupStatus(shard).ConfirmedReadTicket >= ticket {
		c.failf("the deposed leader confirmed ticket=%d", ticket)
	}
	if _, err := host.Propose(shard, []byte{1}); !errors.Is(err, replication.ErrNotLeader) {
		c.failf("Propose returned %v; expected ErrNotLeader", err)
	}
}

func TestOneWrongClockDoesNotMoveTime(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{time.Hour, -time.Hour, 300 * time.Millisecond} {
		c := newBalancedCluster(t, 1)
		c.getNode(1).clockOffset = offset
		c.getNode(2).pausedUntil = c.now + 2*time.Second
		for range 400 {
			c.runFor(loadInterval)
			for _, n := range c.nodes {
				if deviation := n.process.host.Clock().Now().Time().Sub(startWall.Add(c.now).Time()); c.now > n.pausedUntil && deviation.Abs() > 100*time.Millisecond {
					c.failf("with offset=%v, node=%d is off by %v", offset, n.id, deviation)
				}
			}
		}
	}
}

func TestFramesPerCommit(t *testing.T) {
	t.Parallel()
	c := newBalancedCluster(t, 1)
	c.isIdle = true
	c.runFor(time.Second)
	countFrames := func(action func()) int {
		before := c.frameCount
		action()
		c.runFor(time.Second)
		return c.frameCount - before
	}
	idleCount := countFrames(func() {})
	if expected := 3 * 2 * 20; idleCount > expected {
		c.failf("an idle cell sent %d frames in a second; expected one per peer and tick, %d", idleCount, expected)
	}
	leader := c.findLeader(c.shards[0]).process
	if extraCount := countFrames(func() { leader.runCycle(leader.submitLoad) }) - idleCount; extraCount != 4 {
		c.failf("one cycle of writes and reads took %d frames; expected one to and one from each follower", extraCount)
	}
}

func TestReadsBuildNoBacklogForPausedNode(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	paused := c.getNode(3)
	paused.pausedUntil = c.now + 3*time.Second
	c.runFor(time.Second)
	paused.frameCount = 0
	// Each peer sends a frame per tick, and the leader's heartbeat may take another.
	if c.runFor(time.Second); paused.frameCount > 3*20 {
		c.failf("the paused node was sent %d frames in a second; expected at most 60", paused.frameCount)
	}
	c.waitUntilHealthy()
}

func TestIdleShardConfirmsRead(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	c.isIdle = true
	c.runFor(time.Second)
	leader, ticket := c.getNode(1).process, uint64(0)
	leader.runCycle(func() { ticket = leader.host.RequestRead(c.shards[0]) })
	c.waitUntil("the read is confirmed", func() bool { return leader.host.GetGroupStatus(c.shards[0]).ConfirmedReadTicket >= ticket })
}

func TestProposalsOfOneCycleGetTheirIndexes(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	c.isIdle = true
	c.runFor(time.Second)
	leader, lastIndex := c.getNode(1).process, c.histories[c.shards[0]].lastIndex
	leader.runCycle(func() {
		for expected := lastIndex + 1; expected <= lastIndex+2; expected++ {
			if index, err := leader.host.Propose(c.shards[0], encodeProposal(0)); index != expected {
				c.failf("Propose returned index=%d and error %v; expected index=%d", index, err, expected)
			}
		}
	})
}

// The followers commit the entry before the leader has stored and applied it.
func TestReadIsConfirmedOnceItsIndexIsApplied(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	leader, ticket := c.getNode(1), uint64(0)
	leader.queueLatencies[executor.QueueLog] = 100 * time.Millisecond
	c.runFor(3 * loadInterval)
	c.isIdle = true
	c.runFor(loadInterval)
	host := leader.process.host
	leader.process.runCycle(func() { ticket = host.RequestRead(c.shards[0]) })
	commitIndex := leader.getReplicaStatus().CommitIndex
	c.stepUntil("the index is applied", func() bool { return host.GetGroupStatus(c.shards[0]).AppliedIndex >= commitIndex })
	if confirmed := host.GetGroupStatus(c.shards[0]).ConfirmedReadTicket; confirmed != ticket {
		c.failf("confirmed_read_ticket=%d; expected %d", confirmed, ticket)
	}
}
