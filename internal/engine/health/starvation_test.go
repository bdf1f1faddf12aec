package health

import (
	"testing"
	"time"
)

// runWithSteal runs the cell while the first node has stealShare, and the second reports peerShare unless that is negative.
func (c *testCell) runWithSteal(duration time.Duration, stealShare, peerShare float64) {
	for end := c.now + duration; c.now < end; c.runFor(50 * time.Millisecond) {
		if c.nodes[0].SampleWithheldTime(WithheldTimeMeter{StealShare: stealShare}, 0, c.now); peerShare >= 0 {
			c.nodes[0].ReceiveWithheldShare(2, peerShare, c.now)
		}
	}
}

func (c *testCell) requirePeerHost(t *testing.T, isFaster, isSlower bool) {
	t.Helper()
	if rank := c.nodes[0].RankPeerHost(2, c.now); (rank >= HostFaster) != isFaster || (rank <= HostSlower) != isSlower {
		t.Errorf("is_faster=%t and is_slower=%t; expected %t and %t", rank >= HostFaster, rank <= HostSlower, isFaster, isSlower)
	}
}

func TestHostIsSlowerAfterTwoPausesButNotAfterLongCycles(t *testing.T) {
	c := newTestCell(3)
	c.runWithSteal(time.Second, 0, 0)
	for range 10 {
		c.nodes[0].SampleWithheldTime(WithheldTimeMeter{}, time.Second, c.now)
	}
	for _, isFaster := range []bool{false, true} {
		c.nodes[0].SampleWithheldTime(WithheldTimeMeter{SleepDuration: time.Second}, time.Second, c.now)
		c.requirePeerHost(t, isFaster, false)
	}
}

func TestHostComparisonNeedsACurrentReportAndOutlastsAGap(t *testing.T) {
	c := newTestCell(3)
	c.runWithSteal(5*time.Second, 0.5, -1)
	c.requirePeerHost(t, false, false)
	c.runWithSteal(5*time.Second, 0.5, 0.4)
	c.runWithSteal(500*time.Millisecond, 0.5, 0)
	c.requirePeerHost(t, false, false)
	c.runWithSteal(3*time.Second, 0.5, 0)
	c.requirePeerHost(t, true, false)
	c.runWithSteal(reportTimeout, 0.5, -1)
	c.requirePeerHost(t, false, false)
	c.runWithSteal(5*time.Second, 0, 0.4)
	c.runWithSteal(3*time.Second, 0, 0)
	c.requirePeerHost(t, false, true)
	c.runWithSteal(10*time.Second, 0, 0)
	c.requirePeerHost(t, false, false)
	c.requireConditions(t, Healthy, Healthy, Healthy)
}

func TestOnlyAStarvedNodeYieldsToAHostThatHadALongEpisode(t *testing.T) {
	c := newTestCell(3)
	c.runWithSteal(20*time.Second, 0, 0.5)
	c.runWithSteal(15*time.Second, 0, 0)
	for _, share := range []float64{0.2, 0.5} {
		c.runWithSteal(2*time.Second, share, 0)
		if c.requirePeerHost(t, true, false); (c.nodes[0].RankPeerHost(2, c.now) == HostPreferred) != (share == 0.5) {
			t.Errorf("should_yield=%t at withheld_share=%v; expected the opposite", share != 0.5, share)
		}
	}
}

func TestWaitForTheNodesOwnBusyProcessorsIsNotWithheldTime(t *testing.T) {
	c := newTestCell(3)
	c.runWithSteal(time.Second, 0, 0)
	sampleLateWakeups := func(busyDuration time.Duration) {
		for range 10 {
			c.nodes[0].SampleWithheldTime(WithheldTimeMeter{SleepDuration: 25 * time.Millisecond, BusyDuration: busyDuration}, 20*time.Millisecond, c.now)
		}
	}
	sampleLateWakeups(19 * time.Millisecond)
	if share := c.nodes[0].GetWithheldShare(); share != 0 {
		t.Errorf("withheld_share=%v after waits for busy processors; expected 0", share)
	}
	// The process ran until a pause began.
	sampleLateWakeups(5 * time.Millisecond)
	c.requirePeerHost(t, true, false)
}
