package celltime

import (
	"testing"
	"time"
)

// The node has one running peer, and its monotonic clock misses the suspension.
func TestIntervalContainsTrueTimeAfterASuspensionBesideADeadNode(t *testing.T) {
	t.Parallel()
	const suspension = 30 * time.Second
	for _, isWallClockRight := range []bool{false, true} {
		n, missed := newTestNode(2), time.Duration(0)
		n.SetPeersReportSteps(true)
		advance := func() {
			n.elapsed += roundInterval
			if wall := n.getTrueTime(); isWallClockRight {
				n.Advance(n.elapsed-missed, wall)
			} else {
				n.Advance(n.elapsed-missed, wall.Add(-missed))
			}
		}
		runRounds := func() {
			for range 20 {
				n.AddSample(0, n.getTrueTime(), time.Millisecond)
				advance()
				n.requireSound(t, time.Millisecond)
			}
		}
		runRounds()
		n.elapsed, missed = n.elapsed+suspension, suspension
		if advance(); isWallClockRight {
			n.requireSound(t, time.Millisecond)
		}
		if runRounds(); n.IsAccurate() != isWallClockRight {
			t.Errorf("width=%v with is_wall_clock_right=%t, expected an accurate interval only with two right clocks", n.GetWidth(), isWallClockRight)
		}
	}
}

func TestPeerThatFollowsAStepOrRestartsKeepsTheIntervalAccurate(t *testing.T) {
	t.Parallel()
	for name, beforeJump := range map[string]func(*testNode){
		"a reported step": func(n *testNode) { n.AddHeldStep(0, time.Minute) },
		"a restart":       func(n *testNode) { n.ForgetPeer(0) },
	} {
		n, silent := newTestNode(2), peerPath{isSilent: true}
		n.SetPeersReportSteps(true)
		n.runRounds(time.Second, 0, peerPath{}, peerPath{})
		beforeJump(n)
		n.runRounds(8*time.Minute, 0, peerPath{offset: time.Minute}, silent)
		if n.requireSound(t, 0); !n.IsAccurate() {
			t.Errorf("width=%v after %s, expected at most %v", n.GetWidth(), name, MaxAccurateWidth)
		}
	}
}
