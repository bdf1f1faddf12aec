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

// newClusterWithTwoOfFiveVoters returns a cell of five that has lost three machines in turn. No successor has started.
func newClusterWithTwoOfFiveVoters(t *testing.T) *cluster {
	c := newSingleShardCluster(t, 5)
	for index := 4; index >= 2; index-- {
		c.nodes[index].kill()
		successor := c.addNode()
		c.changeWorld(func(world *topology.World) {
			world.Cells[0].Nodes[index].ID, world.LastNodeID = successor.id, successor.id
		})
		c.waitUntil("the removed node is no member", func() bool {
			status := c.getNode(1).getReplicaStatus()
			return len(status.Voters) == index && len(status.Learners) == 0
		})
	}
	return c
}

func (c *cluster) restartInTurn(nodes ...*node) {
	for _, restarted := range nodes {
		restarted.kill()
		restarted.start()
		c.runFor(3 * time.Second)
	}
}

func (c *cluster) requireAccurateClocks(nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		if clock := n.process.host.Clock(); !clock.IsAccurate() {
			c.failf("node=%d has an interval of width=%v; expected an accurate one", n.id, clock.GetWidth())
		}
	}
}

func TestTwoVotersOfCellOfFiveKnowTheTimeAfterRestart(t *testing.T) {
	t.Parallel()
	c := newClusterWithTwoOfFiveVoters(t)
	c.restartInTurn(c.nodes[:2]...)
	c.requireAccurateClocks(c.nodes[:2]...)
	c.waitUntilWritable()
}

func TestWrongClockOfOneOfTwoVotersOnlyWidensTheInterval(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Hour, -2 * time.Second, 2 * time.Second, time.Hour} {
		c := newClusterWithTwoOfFiveVoters(t)
		right, wrong := c.getNode(1), c.getNode(2)
		wrong.clockOffset = offset
		for _, restarted := range []*node{wrong, right, wrong} {
			restarted.kill()
			restarted.start()
			c.requireIntervalsContainTrueTime(3 * time.Second)
		}
		right.kill()
		c.restartInTurn(wrong)
		if wrong.process.host.Clock().IsBounded() {
			c.failf("with offset=%v, node=%d has bounds from its own clock alone", offset, wrong.id)
		}
	}
}

func TestClockOfDepartingVoterCountsAfterItsSuccessorStops(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	departing, successor := c.getNode(3), c.addNode()
	c.changeWorld(func(world *topology.World) {
		world.Cells[0].Nodes[2].ID, world.Cells[0].DepartingNodes = successor.id, []topology.Node{{ID: departing.id}}
	})
	c.runFor(2 * time.Second)
	successor.bulkBytesPerSecond = 1 // It never receives a snapshot, and so never votes.
	successor.start()
	c.runFor(time.Second)
	successor.kill()
	c.getNode(2).kill()
	c.isIdle = true
	c.runFor(5 * time.Minute)
	c.requireAccurateClocks(c.getNode(1), departing)
}
