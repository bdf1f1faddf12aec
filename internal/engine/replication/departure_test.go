package replication_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestClockOfDepartingNodeCountsUntilItsSuccessorStarts(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	right, wrong, departing, successor := c.getNode(1), c.getNode(2), c.getNode(3), c.addNode()
	wrong.clockOffset = -2 * time.Second
	c.changeWorld(func(world *topology.World) {
		world.Cells[0].Nodes[2].ID, world.Cells[0].DepartingNodes = successor.id, []topology.Node{{ID: departing.id}}
	})
	for _, restarted := range []*node{wrong, right} {
		c.runFor(3 * time.Second)
		restarted.kill()
		restarted.start()
	}
	c.runFor(3 * time.Second)
	for _, n := range c.nodes[:3] {
		if isSkewed := n.process.host.GetStatus().IsClockSkewed; isSkewed != (n == wrong) {
			c.failf("node=%d reports is_clock_skewed=%v; expected %v", n.id, isSkewed, n == wrong)
		}
	}
	departing.kill()
	c.runFor(time.Second)
	c.waitUntilWritable()
}
