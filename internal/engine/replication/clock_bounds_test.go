package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// stepClock sets the node's clock offset, and makes its steady clock follow at once.
func (n *node) stepClock(offset time.Duration) {
	if n.clockOffset = offset; n.process != nil {
		n.process.runCycle(n.process.host.Clock().AcceptStep)
	}
}

// requireMaxTimeLead checks, during duration, that no node with its majority's time is over maxLead ahead of the true time.
func (c *cluster) requireMaxTimeLead(maxLead, duration time.Duration) {
	c.t.Helper()
	for end := c.now + duration; c.now < end; {
		c.runFor(loadInterval)
		for _, n := range c.nodes {
			if n.process == nil || !n.process.host.Clock().IsBounded() {
				continue
			}
			if lead := n.process.host.Clock().Now().Sub(startWall.Add(c.now)); lead > maxLead {
				c.failf("node=%d with clock_offset=%v has lead=%v; expected at most %v", n.id, n.clockOffset, lead, maxLead)
			}
		}
	}
}

func TestSilentPeerDoesNotConfirmFastClock(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{200 * time.Millisecond, 2 * time.Second} {
		c := newClusterWithClockOffset(t, 9*time.Second)
		c.getNode(3).kill()
		for _, offset := range []time.Duration{0, step, 0} {
			c.getNode(1).stepClock(offset)
			c.requireMaxTimeLead(step+100*time.Millisecond, 3*time.Second)
		}
	}
}

func TestDelayedPeerDoesNotConfirmFastClockAfterSmallStep(t *testing.T) {
	t.Parallel()
	c := newClusterWithClockOffset(t, 2*time.Second)
	c.getNode(1).stepClock(-300 * time.Millisecond)
	c.getNode(2).kill()
	c.linkLatencies = map[link]time.Duration{{2, 3}: 2 * time.Second}
	c.getNode(2).start()
	c.requireMaxTimeLead(100*time.Millisecond, 10*time.Second)
}

func TestNodesMeasureTimeDuringReplacement(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		c := newCluster(t, 1, 1, nodeCount)
		departing, successor := c.nodes[nodeCount-1], c.addNode()
		if nodeCount == 5 {
			c.getNode(2).kill()
		}
		c.changeWorld(func(world *topology.World) {
			world.Cells[0].Nodes[nodeCount-1].ID, world.Cells[0].DepartingNodes = successor.id, []topology.Node{{ID: departing.id}}
		})
		c.runFor(2 * time.Second)
		successor.start()
		c.runFor(time.Second)
		c.requireMayLag(successor, false)
		departing.kill()
		departing.start()
		c.runFor(time.Second)
		c.requireMayLag(departing, false)
	}
}

func TestClockNearToleranceDoesNotPreventMeasurement(t *testing.T) {
	t.Parallel()
	for offset := -130 * time.Millisecond; offset <= 130*time.Millisecond; offset += 15 * time.Millisecond {
		c := newClusterWithClockOffset(t, offset)
		restarted := c.getNode(2)
		restarted.kill()
		restarted.extraLatency = 20 * time.Millisecond
		restarted.start()
		c.runFor(time.Second)
		c.requireMayLag(restarted, false)
		c.requireNodesHaveTrueTime(time.Second)
	}
}

func TestStepBackOfOwnClockDuringDelayDoesNotMoveTime(t *testing.T) {
	t.Parallel()
	const step = 450 * time.Millisecond
	c := newClusterWithClockOffset(t, 0)
	c.linkLatencies = map[link]time.Duration{{1, 2}: step, {3, 2}: step}
	c.runFor(3 * time.Second)
	c.getNode(2).stepClock(-step)
	c.requireNodesHaveTrueTime(2 * time.Second)
	c.getNode(3).kill()
	c.requireNodesHaveTrueTime(3 * time.Second)
	clear(c.linkLatencies)
	c.requireNodesHaveTrueTime(3 * time.Second)
	c.requireMayLag(c.getNode(2), false)
}

func (c *cluster) listRunningNodes() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.process == nil })
}

type clockSample struct {
	node   topology.NodeID
	offset time.Duration
}

// clockSampleExpiries has the time until which a sample of a fast clock can count in a median.
type clockSampleExpiries map[clockSample]time.Duration

// recordClocks adds the samples of the next duration. It returns the two highest offsets of different nodes' samples, each at least zero.
func (e clockSampleExpiries) recordClocks(c *cluster, duration time.Duration) (secondHighest, highest time.Duration) {
	const sampleLifetime = 1500 * time.Millisecond
	for _, n := range c.listRunningNodes() {
		// A sample that is delayed by more than its offset is not fast.
		e[clockSample{n.id, n.clockOffset}] = c.now + duration + min(n.clockOffset, maxInjectedDelay) + sampleLifetime
	}
	offsets := make([]time.Duration, len(c.nodes))
	for sample, expiresAt := range e {
		if c.now <= expiresAt {
			offsets[sample.node-1] = max(offsets[sample.node-1], sample.offset)
		}
	}
	slices.Sort(offsets)
	return offsets[len(offsets)-2], offsets[len(offsets)-1]
}

// maxInjectedDelay is the sum of the longest latencies of a link and of its two nodes.
const maxInjectedDelay = 5 * time.Second

// injectClockFault changes a delay, a process or a clock other than node 1's. It leaves a majority running.
func (c *cluster) injectClockFault(step time.Duration) {
	target, peer := c.nodes[c.random.IntN(len(c.nodes))], c.nodes[c.random.IntN(len(c.nodes))]
	switch c.random.IntN(8) {
	case 0:
		target.extraLatency = c.drawDuration(time.Second)
	case 1:
		c.linkLatencies[link{target.id, peer.id}] = c.drawDuration(3 * time.Second)
	case 2:
		c.clearLatencies()
	case 3:
		if target.process != nil && len(c.listRunningNodes())-1 > len(c.nodes)/2 {
			target.kill()
		}
	case 4:
		if target.process != nil {
			target.kill()
		}
		target.start()
	default:
		if target.id != 1 {
			target.stepClock(step - target.clockOffset)
		}
	}
}

func (c *cluster) clearLatencies() {
	clear(c.linkLatencies)
	for _, n := range c.nodes {
		n.extraLatency = 0
	}
}

// A median of a live majority's clocks never exceeds the second latest of them, so neither may the cell's time.
// The exception is a cell of three with a clock that is over 600 ms slow, where either other clock may be right.
// Once the clocks are right and the delays have ended, each running node must date buys, also 1 s after a restart.
func TestCellTimeInvariantsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const seedCount = 60
	wrongOffsets := []time.Duration{0, 85 * time.Millisecond, 300 * time.Millisecond, 900 * time.Millisecond, 2 * time.Second, 9 * time.Second, 3 * time.Minute, time.Hour}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 1, 3+2*int(seed%2))
			c.linkLatencies = map[link]time.Duration{}
			wrong, step := c.getNode(1), c.drawDuration(time.Second)-500*time.Millisecond
			wrong.kill()
			if wrong.clockOffset = wrongOffsets[c.random.IntN(len(wrongOffsets))]; c.random.IntN(3) == 0 {
				wrong.clockOffset = -wrong.clockOffset
			}
			wrong.start()
			maxMedian, samples := time.Duration(0), clockSampleExpiries{}
			for range 25 {
				c.injectClockFault(step)
				duration := c.drawDuration(3 * time.Second)
				secondHighest, highest := samples.recordClocks(c, duration)
				if maxMedian = max(maxMedian, secondHighest); len(c.nodes) == 3 && highest-wrong.clockOffset > 600*time.Millisecond {
					maxMedian = max(maxMedian, highest)
				}
				// A sample is dated up to one cycle before its arrival.
				c.requireMaxTimeLead(maxMedian+100*time.Millisecond+loadInterval, duration)
			}
			c.clearLatencies()
			c.runFor(maxInjectedDelay)
			for _, n := range c.nodes {
				n.stepClock(0)
			}
			// Samples from before the correction count for up to 1 s.
			c.runFor(2 * time.Second)
			running := c.listRunningNodes()
			for _, n := range running {
				c.requireMayLag(n, false)
			}
			for _, n := range running {
				n.kill()
				n.start()
				c.runFor(time.Second)
				c.requireMayLag(n, false)
			}
		})
	}
}

func TestAlternatingClockStepsDoNotPreventMeasurement(t *testing.T) {
	t.Parallel()
	c := newClusterWithClockOffset(t, 0)
	restarted := c.getNode(2)
	restarted.kill()
	c.linkLatencies = map[link]time.Duration{{2, 1}: 250 * time.Millisecond, {2, 3}: 250 * time.Millisecond}
	c.runFor(2 * time.Second)
	restarted.start()
	for stepIndex := range 24 {
		restarted.stepClock(time.Duration(stepIndex%2) * 60 * time.Millisecond)
		c.requireMaxTimeLead(100*time.Millisecond, 250*time.Millisecond)
		if stepIndex == 12 {
			c.requireMayLag(restarted, true)
			clear(c.linkLatencies)
		}
	}
	c.requireMayLag(restarted, false)
}

func TestSmallStepsForwardDoNotPreventMeasurement(t *testing.T) {
	t.Parallel()
	for _, offsetsMilliseconds := range [][]int{{0, 30, 60}, {0, 51, 90}} {
		t.Run(fmt.Sprint(offsetsMilliseconds), func(t *testing.T) {
			t.Parallel()
			c := newClusterWithClockOffset(t, 0)
			restarted := c.getNode(2)
			restarted.kill()
			c.linkLatencies = map[link]time.Duration{{2, 1}: 250 * time.Millisecond, {2, 3}: 250 * time.Millisecond}
			c.runFor(2 * time.Second)
			restarted.start()
			for stepIndex := range 45 {
				restarted.stepClock(time.Duration(offsetsMilliseconds[stepIndex%len(offsetsMilliseconds)]) * time.Millisecond)
				c.requireMaxTimeLead(100*time.Millisecond, 200*time.Millisecond)
				if stepIndex == 30 {
					c.requireMayLag(restarted, true)
					clear(c.linkLatencies)
				}
			}
			c.requireMayLag(restarted, false)
		})
	}
}

func TestSmallStepsWithZeroSumDoNotCancelStepBack(t *testing.T) {
	t.Parallel()
	const delay, smallStep = 900 * time.Millisecond, 40 * time.Millisecond
	c := newClusterWithClockOffset(t, 0)
	delayed := c.getNode(2)
	c.linkLatencies = map[link]time.Duration{{1, 2}: delay, {3, 2}: delay}
	c.runFor(3 * time.Second)
	delayed.stepClock(-450 * time.Millisecond)
	for _, step := range []time.Duration{smallStep, -smallStep} {
		for range 8 {
			c.requireNodesHaveTrueTime(40 * time.Millisecond)
			delayed.stepClock(delayed.clockOffset + step)
		}
	}
	c.requireNodesHaveTrueTime(3 * time.Second)
	c.getNode(3).kill()
	c.requireNodesHaveTrueTime(3 * time.Second)
	clear(c.linkLatencies)
	c.requireNodesHaveTrueTime(3 * time.Second)
}

func TestJitterAfterStepBackDuringDelayDoesNotMoveTime(t *testing.T) {
	t.Parallel()
	const step, jitter = 450 * time.Millisecond, 20 * time.Millisecond
	c := newClusterWithClockOffset(t, 0)
	c.linkLatencies = map[link]time.Duration{{1, 2}: step, {3, 2}: step}
	c.runFor(3 * time.Second)
	for stepIndex := range 100 {
		c.getNode(2).stepClock(-step + time.Duration(stepIndex%2)*jitter)
		c.requireNodesHaveTrueTime(loadInterval)
	}
	c.requireNodesHaveTrueTime(3 * time.Second)
}

func TestPartlyReversedStepBackDuringDelayDoesNotMoveTime(t *testing.T) {
	t.Parallel()
	const step = 450 * time.Millisecond
	c := newClusterWithClockOffset(t, 0)
	c.linkLatencies = map[link]time.Duration{{1, 2}: step, {3, 2}: step}
	c.runFor(3 * time.Second)
	for _, offset := range []time.Duration{-step, -step / 2, -step, 0, -step} {
		c.getNode(2).stepClock(offset)
		c.requireNodesHaveTrueTime(100 * time.Millisecond)
	}
	c.requireNodesHaveTrueTime(3 * time.Second)
}

func TestRestartDuringHeldStepDoesNotFollowFastClock(t *testing.T) {
	t.Parallel()
	c := newClusterWithClockOffset(t, 450*time.Millisecond)
	for _, n := range c.nodes {
		n.clockOffset -= time.Hour
	}
	c.getNode(3).kill()
	c.runFor(2 * time.Second)
	c.linkLatencies = map[link]time.Duration{{3, 1}: 450 * time.Millisecond}
	c.getNode(3).start()
	c.requireMaxTimeLead(100*time.Millisecond, 10*time.Second)
}

func TestMaxLagIncludesTrueTimeAfterStartDuringDelay(t *testing.T) {
	t.Parallel()
	c := newClusterWithClockOffset(t, 0)
	delayed := c.getNode(2)
	delayed.kill()
	delayed.extraLatency = 600 * time.Millisecond
	delayed.start()
	host := delayed.process.host
	c.stepUntil("the node has its majority's time", host.Clock().IsBounded)
	for end := c.now + 5*time.Second; c.now < end; c.runFor(loadInterval) {
		if lag := startWall.Add(c.now).Sub(host.Clock().Now()); lag > host.Clock().GetMaxLag(host.Clock().Now())+100*time.Millisecond {
			c.failf("lag=%v exceeds max_lag=%v", lag, host.Clock().GetMaxLag(host.Clock().Now()))
		}
	}
	c.clearLatencies()
	if c.runFor(3 * time.Second); !host.Clock().IsAccurate() {
		c.failf("max_lag=%v after the delay; expected at most 100ms", host.Clock().GetMaxLag(host.Clock().Now()))
	}
}

func TestSmallStepsBackDuringDelayDoNotMoveTime(t *testing.T) {
	t.Parallel()
	const delay = 900 * time.Millisecond
	c := newClusterWithClockOffset(t, 0)
	delayed := c.getNode(2)
	c.linkLatencies = map[link]time.Duration{{1, 2}: delay, {3, 2}: delay}
	c.runFor(3 * time.Second)
	for range 10 {
		delayed.stepClock(delayed.clockOffset - 45*time.Millisecond)
		c.requireNodesHaveTrueTime(200 * time.Millisecond)
	}
	c.requireNodesHaveTrueTime(3 * time.Second)
}

func TestRandomStepsOfOneClockDuringDelayDoNotMoveTime(t *testing.T) {
	t.Parallel()
	const seedCount = 60
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 1, 3)
			c.runFor(2 * time.Second)
			c.linkLatencies = map[link]time.Duration{}
			for _, delayed := range []link{{1, 2}, {3, 2}, {2, 1}, {2, 3}} {
				c.linkLatencies[delayed] = c.drawDuration(1200 * time.Millisecond)
			}
			c.runFor(4 * time.Second)
			stepping, maxStep, maxInterval := c.getNode(2), time.Millisecond+c.drawDuration(200*time.Millisecond), time.Millisecond+c.drawDuration(400*time.Millisecond)
			for range 40 {
				stepping.stepClock(stepping.clockOffset + maxStep/3 - c.drawDuration(maxStep))
				c.requireNodesHaveTrueTime(c.drawDuration(maxInterval))
			}
			c.requireNodesHaveTrueTime(4 * time.Second)
		})
	}
}

// requireMaxLagIncludesTrueTime checks, during duration, that the time of n is not earlier than its max_lag allows.
func (c *cluster) requireMaxLagIncludesTrueTime(n *node, duration time.Duration) {
	c.t.Helper()
	for host, end := n.process.host, c.now+duration; c.now < end; c.runFor(loadInterval) {
		if lag := startWall.Add(c.now).Sub(host.Clock().Now()); lag > host.Clock().GetMaxLag(host.Clock().Now())+100*time.Millisecond {
			c.failf("node=%d with clock_offset=%v has lag=%v; expected at most max_lag=%v", n.id, n.clockOffset, lag, host.Clock().GetMaxLag(host.Clock().Now()))
		}
	}
}

func TestMaxLagIncludesTrueTimeWithOneDelayedAndOneSilentPeer(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, -2 * time.Second, 2 * time.Second} {
		c := newClusterWithClockOffset(t, 0)
		restarted := c.getNode(3)
		restarted.kill()
		c.linkLatencies, c.partitionedLinks[link{2, 3}] = map[link]time.Duration{{1, 3}: 800 * time.Millisecond}, true
		c.runFor(4 * time.Second)
		restarted.clockOffset = offset
		restarted.start()
		c.stepUntil("the interval is bounded", restarted.process.host.Clock().IsBounded)
		c.requireMaxLagIncludesTrueTime(restarted, 10*time.Second)
	}
}

func TestReportAboutPreviousProcessDoesNotConfirmTime(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 250*time.Millisecond; phase += 25 * time.Millisecond {
		c := newClusterWithClockOffset(t, -time.Hour)
		c.linkLatencies = map[link]time.Duration{{3, 2}: 300 * time.Millisecond, {2, 1}: 20 * time.Millisecond, {1, 2}: 20 * time.Millisecond}
		c.runFor(time.Second + phase)
		restarted := c.getNode(2)
		restarted.kill()
		restarted.start()
		c.stepUntil("the node has its majority's time", restarted.process.host.Clock().IsBounded)
		c.requireMaxLagIncludesTrueTime(restarted, time.Second)
	}
}

func TestMaxLagIncludesTrueTimeAfterStartWithSlowClock(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-900 * time.Millisecond, -time.Hour} {
		c := newClusterWithClockOffset(t, 0)
		restarted := c.restartBehindDelayedLink(offset)
		c.requireMaxLagIncludesTrueTime(restarted, time.Second)
		c.getNode(2).kill()
		clear(c.linkLatencies)
		c.requireMaxLagIncludesTrueTime(restarted, 10*time.Second)
	}
}

// Openings and the expiry of tokens are decided by this bound.
func TestMaxLagIncludesTrueTimeUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const seedCount = 60
	wrongOffsets := []time.Duration{0, 85 * time.Millisecond, 300 * time.Millisecond, 900 * time.Millisecond, 2 * time.Second, 9 * time.Second, 3 * time.Minute, time.Hour}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 1, 3+2*int(seed%2))
			c.linkLatencies = map[link]time.Duration{}
			wrong := c.getNode(1)
			wrong.kill()
			if wrong.clockOffset = wrongOffsets[c.random.IntN(len(wrongOffsets))]; c.random.IntN(3) != 0 {
				wrong.clockOffset = -wrong.clockOffset
			}
			wrong.start()
			for range 25 {
				c.injectClockFault(0)
				for end := c.now + c.drawDuration(3*time.Second); c.now < end; {
					c.runFor(loadInterval)
					for _, n := range c.listRunningNodes() {
						host := n.process.host
						// The wall clock is read in the same cycle as the cell's time.
						trueTime := host.Clock().GetSteadyTime().Add(host.Clock().GetHeldStep() - n.clockOffset)
						if lag := trueTime.Sub(host.Clock().Now()); host.Clock().IsBounded() && lag > host.Clock().GetMaxLag(host.Clock().Now())+100*time.Millisecond {
							c.failf("node=%d has lag=%v with wrong_offset=%v and may_lag=%t; expected at most max_lag=%v", n.id, lag, wrong.clockOffset, !host.Clock().IsAccurate(), host.Clock().GetMaxLag(host.Clock().Now()))
						}
					}
				}
			}
		})
	}
}
