package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// newStalledMove returns a shard that moves from nodes 1 to 3 to nodes 4 to 6, of which the last stoppedCount are down.
func newStalledMove(t *testing.T, stoppedCount int) *cluster {
	c := newCluster(t, 1, 1, 3, 3)
	for _, n := range c.nodes[len(c.nodes)-stoppedCount:] {
		n.kill()
	}
	c.moveShard(c.shards[0], 1)
	c.runFor(3 * time.Second)
	return c
}

func (c *cluster) startAllNodes() {
	for _, n := range c.nodes {
		n.start()
	}
}

func (n *node) waitUntilReadyWithReplica() {
	n.cluster.t.Helper()
	n.cluster.waitUntil("the node is ready", n.isReady)
	if len(n.process.host.GetStatus().Replicas) == 0 {
		n.cluster.failf("node=%d is ready without its replica", n.id)
	}
}

func TestVacancyIsNotFilledFromAnotherCell(t *testing.T) {
	t.Parallel()
	c := newStalledMove(t, 1)
	c.getNode(3).kill()
	c.runFor(2 * silentDemotionDelay)
	c.waitUntilVotersAre(1, 2)
	c.getNode(2).kill()
	c.requireNoCommitFor(5 * time.Second)
	c.getNode(1).restartWithEmptyDisk()
	c.getNode(4).restartWithEmptyDisk()
	c.startAllNodes()
	c.waitUntilHealthy()
}

func TestOnlyTheDestinationOfAMoveReportsVotersInAnotherCell(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3, 3)
	c.getNode(5).kill()
	c.moveShard(c.shards[0], 1)
	c.runFor(3 * time.Second)
	for _, n := range c.nodes[:3] {
		n.kill()
	}
	c.getNode(1).start()
	c.getNode(5).start() // It has only a tombstone, and node 4 is a learner.
	c.runFor(time.Second)
	for id, expected := range map[topology.NodeID]bool{1: false, 4: true, 5: true} {
		if actual := c.getNode(id).getReplicaStatus().HasVoterInOtherCell; actual != expected {
			c.failf("node=%d reports has_voter_in_other_cell=%t; expected %t", id, actual, expected)
		}
	}
}

func TestSourceNodeIsPromotedDuringAMove(t *testing.T) {
	t.Parallel()
	c := newStalledMove(t, 3)
	c.getNode(3).kill()
	c.waitUntilDemoted(c.getNode(3))
	c.getNode(3).start()
	c.waitUntilVotersAre(1, 2, 3)
	if count := c.getNode(3).process.host.GetStatus().SnapshotCount; count > 1 {
		c.failf("the demoted node has installed snapshot_count=%d", count)
	}
	c.getNode(2).kill()
	c.waitUntilWritable()
}

func TestSourceNodesAreRebuiltDuringAMove(t *testing.T) {
	t.Parallel()
	for _, stoppedCount := range []int{1, 3} {
		c := newStalledMove(t, stoppedCount)
		for _, n := range c.nodes[:3] {
			n.restartWithEmptyDisk()
			n.waitUntilReadyWithReplica()
		}
		c.waitUntilWritable()
		c.startAllNodes()
		c.waitUntilHealthy()
	}
}

func TestOneOfTwoSourceVotersIsRebuiltDuringAMove(t *testing.T) {
	t.Parallel()
	c := newStalledMove(t, 3)
	c.getNode(3).kill()
	c.waitUntilDemoted(c.getNode(3))
	c.getNode(2).restartWithEmptyDisk()
	c.getNode(2).waitUntilReadyWithReplica()
	c.waitUntilWritable()
}

func TestSourceNodeIsReplacedDuringAMove(t *testing.T) {
	t.Parallel()
	c := newStalledMove(t, 3)
	successor := c.replaceRunningNode(c.getNode(2))
	successor.start()
	c.waitUntilVotersAre(1, 3, successor.id)
	c.getNode(2).waitUntilReadyWithoutReplica()
}

func TestStoppedShardMovesToAMajorityOfItsDestination(t *testing.T) {
	t.Parallel()
	c := newStalledMove(t, 1)
	c.getNode(3).kill()
	c.waitUntilDemoted(c.getNode(3))
	c.getNode(2).kill()
	c.replaceNode(1)
	c.waitUntilVotersAre(4, 5)
	c.waitUntilWritable()
}

func TestDepartingNodeIsRebuiltAndPromotedUntilItsSuccessorVotes(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	departing := c.getNode(2)
	successor := c.replaceRunningNode(departing)
	c.runFor(2 * time.Second)
	departing.restartWithEmptyDisk()
	departing.waitUntilReadyWithReplica()
	departing.kill()
	c.waitUntilDemoted(departing)
	departing.start()
	c.waitUntilVotersAre(1, 2, 3)
	successor.start()
	departing.waitUntilReadyWithoutReplica()
	// A departing node that has left fills no vacancy.
	c.getNode(3).kill()
	c.runFor(2 * silentDemotionDelay)
	c.waitUntilVotersAre(1, successor.id)
}

// Unlike TestRandomFaults, this replaces nodes, keeps them down for long, and damages a cell's
// next disk as soon as the previous one's node is ready, whatever the state of moves and other cells.
func TestRandomFaultsDuringMovesAndReplacements(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runCellFaults(newCluster(t, 3*seed+1, 2, [][]int{{3}, {3, 3}, {3, 3}, {3, 5}}[seed%4]...))
		})
	}
}

// In this run, a shard loses its leader in joint consensus while its voters have different topologies.
func TestCandidatesWithDifferentPlacementsDoNotAmplifyPreVotes(t *testing.T) {
	t.Parallel()
	runCellFaults(newCluster(t, 3*3065+1, 2, 3, 3))
}

// limitPendingEvents fails the test once the nodes amplify their messages.
func (c *cluster) limitPendingEvents() {
	if len(c.events) > 20_000 {
		c.failf("event_count=%d are pending", len(c.events))
	}
	c.schedule(2*time.Millisecond, c.limitPendingEvents)
}

func runCellFaults(c *cluster) {
	c.limitPendingEvents()
	c.tuning.DemotionDelay = []time.Duration{100 * time.Millisecond, 500 * time.Millisecond}[c.random.IntN(2)]
	c.restartNodes()
	damagedNodes, diskCopies := map[int]*node{}, map[*node][]disk{}
	for end := c.now + 30*time.Second; c.now < end; c.runFor(c.drawDuration(time.Second)) {
		target := c.nodes[c.random.IntN(len(c.nodes))]
		diskCopies[target] = append(diskCopies[target], newDisk(), target.disk.copySynced())
		cellIndex := slices.IndexFunc(c.world.Cells, func(cell topology.Cell) bool {
			return slices.ContainsFunc(cell.ListPeers(), func(member topology.Node) bool { return member.ID == target.id })
		})
		downtime := c.drawDuration([]time.Duration{time.Second, 8 * time.Second}[c.random.IntN(2)])
		switch choice := c.random.IntN(8); {
		case choice == 0:
			c.moveShard(c.shards[c.random.IntN(len(c.shards))], c.random.IntN(len(c.world.Cells)))
		case choice == 1 && len(c.world.Cells[cellIndex].DepartingNodes) == 0:
			c.schedule(downtime, c.replaceRunningNode(target).start)
		default:
			previous := damagedNodes[cellIndex]
			if target.kill(); choice >= 4 && (previous == nil || previous == target || previous.isReady()) {
				damagedNodes[cellIndex], target.disk = target, diskCopies[target][c.random.IntN(len(diskCopies[target]))].copySynced()
			}
			c.schedule(downtime, target.start)
		}
	}
	c.runFor(8 * time.Second)
	c.waitUntilHealthy()
}

// The disk has a tombstone or a replica from before the voters arrived. /readyz would skip a replica with voters in another cell.
func TestOutdatedDiskReportsNoVoterInTheCellThatAShardHasLeft(t *testing.T) {
	t.Parallel()
	for name, hasReplica := range map[string]bool{"tombstone": false, "learner": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1, 3, 3)
			damaged := c.getNode(4)
			c.getNode(6).kill()
			if hasReplica {
				c.moveShard(c.shards[0], 1)
			}
			c.runFor(3 * time.Second)
			oldDisk := damaged.disk.copySynced()
			c.getNode(6).start()
			c.moveShard(c.shards[0], 1)
			c.waitUntilHealthy()
			damaged.kill()
			damaged.disk, damaged.stalledUntil = oldDisk, c.now+time.Hour
			damaged.start()
			for range 200 {
				if status := damaged.getReplicaStatus(); status.IsReady || status.HasVoterInOtherCell {
					c.failf("node=4 reports is_ready=%t and has_voter_in_other_cell=%t; expected neither", status.IsReady, status.HasVoterInOtherCell)
				}
				c.runFor(loadInterval)
			}
		})
	}
}
