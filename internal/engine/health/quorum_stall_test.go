package health

import (
	"testing"
	"time"
)

func TestOnlyTheStallOfANeededNodeLeavesABacklog(t *testing.T) {
	t.Parallel()
	c := newDetectorCell(3)
	requireBacklog := func(after time.Duration, index int, expected bool) {
		t.Helper()
		if c.runFor(after); c.nodes[index].HasStallBacklog() != expected {
			t.Errorf("time=%v: node %d has has_stall_backlog=%t; expected %t", c.now, index+1, !expected, expected)
		}
	}
	c.nodes[2].pausedUntil = time.Hour
	requireBacklog(300*time.Millisecond, 1, false)
	requireBacklog(3*time.Second, 1, false)
	c.nodes[0].pausedUntil = c.now + time.Second
	requireBacklog(200*time.Millisecond, 1, true)
	requireBacklog(1200*time.Millisecond, 1, true)
	requireBacklog(0, 0, true)
	requireBacklog(300*time.Millisecond, 1, false)
	requireBacklog(0, 0, false)
	c.nodes[0].pausedUntil = time.Hour
	requireBacklog(2*MaxNeededPeerSilence, 1, false)
}
