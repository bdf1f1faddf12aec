package replication_test

import (
	"testing"
	"time"
)

// requireDoubtIsHandedOver checks that n knows that its time is uncertain, and leaves its shard to a node with the true time.
func (c *cluster) requireDoubtIsHandedOver(n *node) {
	c.t.Helper()
	c.requireIntervalsContainTrueTime(10 * time.Second)
	c.requireMayLag(n, true)
	if leader := c.findLeader(c.shards[0]); leader == nil || leader == n {
		c.failf("expected a leader other than node=%d", n.id)
	}
	c.requireLeaderHasTrueTime(5 * time.Second)
}

func TestNodeThatStartsDuringDelayKnowsItsDoubt(t *testing.T) {
	t.Parallel()
	c := newClusterWithClockOffset(t, 0)
	delayed := c.getNode(1)
	delayed.kill()
	delayed.extraLatency = 600 * time.Millisecond
	delayed.start()
	c.requireDoubtIsHandedOver(delayed)
}

// restartBehindDelayedLink restarts node 1, the preferred leader, with clockOffset, while the link from node 2 to it is delayed by 450 ms.
func (c *cluster) restartBehindDelayedLink(clockOffset time.Duration) *node {
	restarted := c.getNode(1)
	restarted.kill()
	c.linkLatencies = map[link]time.Duration{{2, 1}: 450 * time.Millisecond}
	c.runFor(2 * time.Second)
	restarted.clockOffset = clockOffset
	restarted.start()
	c.requireIntervalsContainTrueTime(10 * time.Second)
	return restarted
}

func TestNodeThatStartsWithSlowClockAndDelayedLinkKnowsItsDoubt(t *testing.T) {
	t.Parallel()
	c := newClusterWithClockOffset(t, 0)
	c.requireDoubtIsHandedOver(c.restartBehindDelayedLink(-time.Hour))
}

func TestNodeWithSlowClockKnowsItsDoubtAfterDelayedPeerStops(t *testing.T) {
	t.Parallel()
	c := newClusterWithClockOffset(t, 0)
	restarted := c.restartBehindDelayedLink(-900 * time.Millisecond)
	c.getNode(2).kill()
	clear(c.linkLatencies)
	c.requireDoubtIsHandedOver(restarted)
}
