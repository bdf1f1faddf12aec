package replication_test

import (
	"testing"
	"time"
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
			if deviation := n.process.host.GetCellTime().Sub(startWall.Add(c.now)); deviation.Abs() > 100*time.Millisecond {
				c.failf("the time of node=%d with clock_offset=%v is off by %v", n.id, n.clockOffset, deviation)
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
			n.process.runCycle(n.process.host.GetSteadyClock().AcceptStep)
		}
		c.runFor(timeout)
		if deviation := c.getNode(1).process.host.GetCellTime().Sub(startWall.Add(c.now - step)); deviation.Abs() > 100*time.Millisecond {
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
		c.stepUntil("the node has its majority's time", host.HasMajorityTime)
		for end := c.now + 3*time.Second; c.now < end; c.runFor(loadInterval) {
			if !host.MayCellTimeLag() {
				c.failf("may_lag=false during the delay, with clock_offset=%v", offset)
			}
		}
		delayed.extraLatency = 0
		c.runFor(2 * time.Second)
		if c.requireNodesHaveTrueTime(time.Second); host.MayCellTimeLag() {
			c.failf("may_lag=true after the delay, with clock_offset=%v", offset)
		}
	}
}
