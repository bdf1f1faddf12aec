package replication_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// requireNodesHaveTrueTime checks the cell's time on each running node, during duration.
func (c *cluster) requireNodesHaveTrueTime(duration time.Duration) {
	c.t.Helper()
	for end := c.now + duration; c.now < end; {
		c.runFor(loadInterval)
		for _, n := range c.nodes {
			if n.process == nil {
				continue
			}
			if deviation := n.process.host.Clock().Now().Sub(startWall.Add(c.now)); deviation.Abs() > 100*time.Millisecond {
				c.failf("the time of node=%d with clock_offset=%v is off by %v", n.id, n.clockOffset, deviation)
			}
		}
	}
}

// requireIntervalsContainTrueTime checks each running node, during duration.
func (c *cluster) requireIntervalsContainTrueTime(duration time.Duration) {
	c.t.Helper()
	for end := c.now + duration; c.now < end; c.runFor(loadInterval) {
		for _, n := range c.listRunningNodes() {
			// The wall clock is read in the same cycle as the interval.
			clock := n.process.host.Clock()
			trueTime := clock.GetSteadyTime().Add(clock.GetHeldStep() - n.clockOffset)
			if earliest, latest := clock.GetInterval(); earliest.Sub(trueTime) > time.Millisecond || trueTime.Sub(latest) > time.Millisecond {
				c.failf("node=%d with clock_offset=%v has the interval [%v, %v] around the true time", n.id, n.clockOffset, earliest.Sub(trueTime), latest.Sub(trueTime))
			}
		}
	}
}

// newClusterWithClockOffset returns a cell of three whose node 2 has started with offset.
func newClusterWithClockOffset(t *testing.T, offset time.Duration) *cluster {
	c := newCluster(t, 1, 1, 3)
	c.getNode(2).kill()
	c.getNode(2).clockOffset = offset
	c.getNode(2).start()
	c.runFor(2 * time.Second)
	return c
}

func TestDelayedFramesDoNotMoveTime(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{150 * time.Millisecond, 1200 * time.Millisecond, 4 * time.Second} {
		for _, offset := range []time.Duration{0, -400 * time.Millisecond, -3 * time.Minute, 3 * time.Minute} {
			c := newClusterWithClockOffset(t, offset)
			c.getNode(3).extraLatency = delay
			c.requireNodesHaveTrueTime(2*delay + 2*time.Second)
			c.getNode(3).kill()
			c.requireNodesHaveTrueTime(delay + 2*time.Second)
		}
	}
}

func TestDelayBetweenTwoSurvivorsDoesNotMoveTime(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-3 * time.Minute, 3 * time.Minute} {
		c := newClusterWithClockOffset(t, offset)
		c.getNode(3).kill()
		for _, delay := range []time.Duration{0, 1400 * time.Millisecond, 0} {
			c.getNode(1).extraLatency = delay
			c.requireNodesHaveTrueTime(4 * time.Second)
		}
	}
}

func TestNodeFollowsItsMajoritysStepBack(t *testing.T) {
	t.Parallel()
	for step, timeout := range map[time.Duration]time.Duration{400 * time.Millisecond: 2 * time.Second, time.Minute: 2 * time.Second, time.Hour: 100 * time.Millisecond} {
		c := newClusterWithClockOffset(t, 0)
		for _, n := range c.nodes[1:] {
			n.clockOffset = -step
			n.process.runCycle(n.process.host.Clock().AcceptStep)
		}
		c.runFor(timeout)
		if deviation := c.getNode(1).process.host.Clock().Now().Sub(startWall.Add(c.now - step)); deviation.Abs() > 100*time.Millisecond {
			c.failf("the time is off by %v after step=%v", deviation, step)
		}
	}
}

func TestNodeThatStartsDuringDelayReportsPossibleLag(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, -3 * time.Minute, 3 * time.Minute} {
		c := newClusterWithClockOffset(t, offset)
		delayed := c.getNode(2)
		delayed.kill()
		delayed.extraLatency = 600 * time.Millisecond
		delayed.start()
		host := delayed.process.host
		c.stepUntil("the node has its majority's time", host.Clock().IsBounded)
		for end := c.now + 3*time.Second; c.now < end; c.runFor(loadInterval) {
			if host.Clock().IsAccurate() {
				c.failf("may_lag=false during the delay, with clock_offset=%v", offset)
			}
		}
		delayed.extraLatency = 0
		c.runFor(2 * time.Second)
		if c.requireNodesHaveTrueTime(time.Second); !host.Clock().IsAccurate() {
			c.failf("may_lag=true after the delay, with clock_offset=%v", offset)
		}
	}
}

func (c *cluster) requireMayLag(n *node, expected bool) {
	c.t.Helper()
	if mayLag := !n.process.host.Clock().IsAccurate(); mayLag != expected {
		c.failf("may_lag=%v on node=%d with clock_offset=%v; expected %v", mayLag, n.id, n.clockOffset, expected)
	}
}

func TestMeasuredTimeStaysReliableDuringDelay(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, time.Second, -3 * time.Minute, time.Hour} {
		c := newClusterWithClockOffset(t, offset)
		c.getNode(2).extraLatency = 600 * time.Millisecond
		c.requireNodesHaveTrueTime(4 * time.Second)
		c.requireMayLag(c.getNode(2), false)
	}
}

func TestNodeThatStartsDuringDelayRecoversWithTwoRightClocks(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, -2 * time.Second, 2 * time.Second, -3 * time.Minute, 3 * time.Minute, -time.Hour, time.Hour} {
		c := newClusterWithClockOffset(t, offset)
		delayed := c.getNode(2)
		delayed.kill()
		delayed.extraLatency = 800 * time.Millisecond
		delayed.start()
		c.runFor(8 * time.Second)
		c.getNode(3).kill()
		c.requireLeaderHasTrueTime(5 * time.Second)
		c.requireMayLag(delayed, true)
		delayed.extraLatency = 0
		c.requireIntervalsContainTrueTime(2 * time.Second)
		// One peer cannot outvote the node's own wrong clock.
		c.requireMayLag(delayed, offset != 0)
		c.getNode(3).start()
		c.requireIntervalsContainTrueTime(time.Second)
		c.requireNodesHaveTrueTime(time.Second)
		c.requireMayLag(delayed, false)
	}
}

func TestSlowClockAndDelayedPeerDoNotOutvoteStartingNode(t *testing.T) {
	t.Parallel()
	c := newClusterWithClockOffset(t, -3*time.Minute)
	c.getNode(1).kill()
	c.getNode(3).extraLatency = 450 * time.Millisecond
	c.getNode(1).start()
	c.requireIntervalsContainTrueTime(5 * time.Second)
	c.getNode(3).kill()
	c.requireIntervalsContainTrueTime(4 * time.Second)
	c.requireMayLag(c.getNode(1), true)
}

// The node cannot tell an offset of its clock that is below the round trip from an asymmetric delay.
func TestClockWithinRoundTripIsNotReliable(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-600 * time.Millisecond, -300 * time.Millisecond, 400 * time.Millisecond} {
		c := newClusterWithClockOffset(t, offset)
		delayed := c.getNode(2)
		delayed.kill()
		delayed.extraLatency = 600 * time.Millisecond
		delayed.start()
		c.runFor(5 * time.Second)
		c.requireMayLag(delayed, true)
	}
}

func TestStepOfAllClocksDuringDelayIsMeasuredAgain(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-time.Hour, -time.Minute, time.Minute, time.Hour} {
		c := newClusterWithClockOffset(t, 0)
		delayed := c.getNode(2)
		delayed.extraLatency = 600 * time.Millisecond
		c.runFor(3 * time.Second)
		for _, n := range c.nodes {
			n.clockOffset = step
			n.process.runCycle(n.process.host.Clock().AcceptStep)
		}
		c.runFor(5 * time.Second)
		c.requireMayLag(delayed, true)
		c.requireMayLag(c.getNode(1), false)
		delayed.extraLatency = 0
		c.runFor(2 * time.Second)
		c.requireMayLag(delayed, false)
	}
}

// One node is down, and the other two clocks disagree. Only the node that has not restarted knows which is right.
func TestNodeWithWideIntervalTransfersLeadershipToNarrowerPeer(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-3 * time.Minute, -time.Second, 300 * time.Millisecond, 3 * time.Minute} {
		for _, restartedID := range []topology.NodeID{1, 2} {
			c := newClusterWithClockOffset(t, offset)
			c.waitUntilHealthy()
			c.getNode(3).kill()
			restarted := c.getNode(restartedID)
			restarted.kill()
			restarted.start()
			c.runFor(2 * time.Second)
			c.requireNoError(restarted.process.host.OverrideQuarantine(c.shards[0]))
			c.requireIntervalsContainTrueTime(3 * time.Second)
			c.requireMayLag(restarted, true)
			if leader := c.findLeader(c.shards[0]); leader != c.getNode(3-restartedID) {
				c.failf("with clock_offset=%v, the peer of the restarted node=%d does not lead", offset, restartedID)
			}
			c.requireLeaderHasTrueTime(5 * time.Second)
			c.waitUntilWritable()
		}
	}
}

func TestCellWithoutAccurateTimeKeepsItsLeaderAndCanDrainIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3)
	for _, n := range c.nodes {
		n.kill()
		n.extraLatency = 35 * time.Millisecond
		n.start()
	}
	c.runFor(10 * time.Second)
	leader := c.findLeader(c.shards[0])
	term := leader.process.host.GetGroupStatus(c.shards[0]).Term
	c.requireIntervalsContainTrueTime(10 * time.Second)
	if c.requireMayLag(leader, true); leader.process.host.GetGroupStatus(c.shards[0]).Term != term {
		c.failf("the leadership of term=%d has moved between equally uncertain nodes", term)
	}
	leader.process.runCycle(leader.process.host.BeginDrain)
	if c.runFor(time.Second); leader.countLeaderships() != 0 || c.findLeader(c.shards[0]) == nil {
		c.failf("the draining node=%d has not handed over", leader.id)
	}
}

func TestOnePeerDoesNotConfirmWrongClockWhenDelayEnds(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-300 * time.Millisecond, 300 * time.Millisecond} {
		c := newClusterWithClockOffset(t, offset)
		c.getNode(3).kill()
		delayed := c.getNode(2)
		delayed.kill()
		delayed.start()
		for _, delayed.extraLatency = range []time.Duration{time.Second, 0} {
			c.runFor(6 * time.Second)
			c.requireMayLag(delayed, true)
		}
		c.getNode(3).start()
		c.runFor(2 * time.Second)
		c.requireNodesHaveTrueTime(time.Second)
		c.requireMayLag(delayed, false)
	}
}
