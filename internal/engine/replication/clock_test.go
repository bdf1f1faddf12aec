package replication_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// requireLeaderHasTrueTime checks the time of whichever node leads, during duration.
func (c *cluster) requireLeaderHasTrueTime(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.runFor(loadInterval) {
		if leader := c.findLeader(c.shards[0]); leader != nil {
			if deviation := leader.process.host.Clock().Now().Sub(startWall.Add(c.now)); deviation.Abs() > 100*time.Millisecond {
				c.failf("node=%d leads with a time that is off by %v", leader.id, deviation)
			}
		}
	}
}

// startWithSlowClock restarts the node, so that its steady clock is wrong too.
func (n *node) startWithSlowClock(c *cluster) {
	n.kill()
	n.clockOffset = -200 * time.Second
	n.start()
	c.waitUntilHealthy()
}

func TestReplacementThatHasNotStartedVotesForNoChangeOfTime(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	c.getNode(2).startWithSlowClock(c)
	c.getNode(3).kill()
	c.runFor(2 * time.Second)
	replacement := c.addNode()
	c.changeWorld(func(world *topology.World) { world.Cells[0].Nodes[2].ID = replacement.id })
	c.requireLeaderHasTrueTime(5 * time.Second)
	c.waitUntilWritable()
}
