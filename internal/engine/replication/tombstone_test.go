package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// replaceRunningNode makes a node departing, and returns its successor, which is not started.
func (c *cluster) replaceRunningNode(departing *node) *node {
	successor := c.addNode()
	c.changeWorld(func(world *topology.World) {
		_, cell := world.FindNode(departing.id)
		cell.Nodes[slices.IndexFunc(cell.Nodes, func(member topology.Node) bool { return member.ID == departing.id })].ID = successor.id
		cell.DepartingNodes, world.LastNodeID = append(slices.Clone(cell.DepartingNodes), topology.Node{ID: departing.id}), successor.id
	})
	successor.world = c.world
	return successor
}

func (n *node) restartOnDisk(copied disk) {
	n.kill()
	n.disk = copied.copySynced()
	n.start()
}

// isReady reports whether another disk of the node's cell may fail.
func (n *node) isReady() bool {
	if n.process == nil {
		return false
	}
	status := n.process.host.GetStatus()
	for _, replica := range status.Replicas {
		if !replica.IsReady {
			return false
		}
	}
	return len(status.UnconfirmedShards) == 0
}

func (n *node) waitUntilReadyWithoutReplica() {
	n.cluster.t.Helper()
	n.cluster.waitUntil("the node is ready without a replica", func() bool { return len(n.process.host.GetStatus().Replicas) == 0 && n.isReady() })
}

// replacement is a cell of three in which successor has replaced departing, which has deleted its replica.
// lagging has missed that, and so has oldDisk, an earlier disk of reverted. Only departing runs.
type replacement struct {
	*cluster
	reverted, departing, lagging, successor *node
	oldDisk                                 disk
}

// newReplacement calls beforeOutage while the shard still has a leader.
func newReplacement(t *testing.T, seed uint64, beforeOutage func(*replacement)) *replacement {
	c := newCluster(t, seed, 1, 3)
	r := &replacement{cluster: c, reverted: c.getNode(1), departing: c.getNode(2), lagging: c.getNode(3), oldDisk: c.getNode(1).disk.copySynced()}
	c.changeWorld(func(world *topology.World) { world.ClusterVersion = max(world.ClusterVersion, format.Version4) })
	r.successor = c.replaceRunningNode(r.departing)
	c.runFor(2 * time.Second)
	r.lagging.cutPower()
	r.successor.start()
	r.departing.waitUntilReadyWithoutReplica()
	beforeOutage(r)
	c.runFor(time.Second)
	r.successor.kill()
	r.reverted.kill()
	return r
}

func (r *replacement) requireSuccessorIsAwaited() {
	r.t.Helper()
	r.lagging.start()
	r.requireNoLeaderFor(10 * time.Second)
	r.successor.start()
	r.waitUntilHealthy()
}

// The cluster's comparison of the replicas fails if an applied entry is lost.
func TestDeletedReplicaDoesNotEndQuarantineOfOldDisk(t *testing.T) {
	t.Parallel()
	for name, beforeOutage := range map[string]func(*replacement){
		"running": func(*replacement) {},
		"restarted": func(r *replacement) {
			r.runFor(2 * time.Second)
			r.departing.restartOnDisk(r.departing.disk)
		},
		"emptied": func(r *replacement) {
			r.departing.restartWithEmptyDisk()
			r.departing.waitUntilReadyWithoutReplica()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newReplacement(t, 1, beforeOutage)
			r.reverted.restartOnDisk(r.oldDisk)
			r.requireSuccessorIsAwaited()
		})
	}
}

// Seed 3 starts in cluster version 3, so the replica is deleted in version 4.
func TestFinalizationWritesTheTombstonesOfEarlierDeletions(t *testing.T) {
	t.Parallel()
	r := newReplacement(t, 3, func(r *replacement) {
		if r.runFor(2 * time.Second); r.departing.countStoredRecords() != 1 {
			r.failf("in cluster version 4, the departing node has record_count=%d; expected only its identity", r.departing.countStoredRecords())
		}
		r.finalizeUpgrade()
		r.runFor(time.Second)
		r.departing.waitUntilReadyWithoutReplica()
	})
	r.reverted.restartOnDisk(r.oldDisk)
	r.requireSuccessorIsAwaited()
}

func TestOverrideAwaitsTheSuccessorOfADeletedReplica(t *testing.T) {
	t.Parallel()
	for _, isRemoved := range []bool{false, true} {
		r := newReplacement(t, 1, func(r *replacement) {
			if isRemoved {
				r.departing.kill()
				r.changeWorld(func(world *topology.World) { world.Cells[0].DepartingNodes = nil })
			}
		})
		r.reverted.restartWithEmptyDisk()
		r.lagging.start()
		r.runFor(10 * time.Second)
		if status := r.lagging.getReplicaStatus(); status.HasLostQuorum || isRemoved && !slices.Contains(status.OverrideWaitsFor, r.successor.id) {
			r.failf("with is_removed=%t, the status advises an override, or does not name the successor", isRemoved)
		}
		if err := r.lagging.overrideQuarantine(); isRemoved && err == nil {
			r.failf("the override has not awaited the successor")
		}
		r.requireSuccessorIsAwaited()
	}
}

// The old disk has the two voters 1 and 2. Node 2 leaves them by its demotion, or because all positions are filled.
func TestOldDiskDoesNotSubstituteADeletedReplica(t *testing.T) {
	t.Parallel()
	for _, demotesDeparting := range []bool{true, false} {
		c := newSingleShardCluster(t, 3)
		reverted, departing, demoted := c.getNode(1), c.getNode(2), c.getNode(3)
		successor := c.replaceRunningNode(departing)
		c.runFor(time.Second)
		demoted.kill()
		c.waitUntilDemoted(demoted)
		oldDisk := reverted.disk.copySynced()
		successor.start()
		if c.waitUntilVotersAre(1, 2, successor.id); demotesDeparting {
			departing.kill()
			c.runFor(10 * time.Second)
			departing.start()
			c.runFor(3 * time.Second)
		} else {
			demoted.start()
			departing.waitUntilReadyWithoutReplica()
			demoted.kill()
		}
		successor.kill()
		if reverted.restartOnDisk(oldDisk); demotesDeparting {
			demoted.start()
		}
		c.requireNoLeaderFor(10 * time.Second)
		c.startAllNodes()
		c.waitUntilHealthy()
	}
}

// The harness keeps each node's topology, so the test gives the first cell its earlier one.
func TestOldDiskDoesNotReviveAMovedShardBesideAnUnsavedTopology(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3, 3)
	reverted, unsaved, demoted, oldWorld := c.getNode(1), c.getNode(2), c.getNode(3), c.world
	demoted.kill()
	c.waitUntilDemoted(demoted)
	oldDisk := reverted.disk.copySynced()
	demoted.start()
	c.moveShard(c.shards[0], 1)
	c.waitUntilHealthy()
	c.runFor(2 * time.Second)
	for _, n := range c.nodes[:3] {
		n.kill()
		n.world = oldWorld
		for _, other := range c.nodes[3:] {
			c.partitionBothWays(n, other)
		}
	}
	unsaved.start()
	reverted.restartOnDisk(oldDisk)
	if c.runFor(10 * time.Second); reverted.getReplicaStatus().Leader != 0 {
		c.failf("the old disk has revived the shard")
	}
}

func TestRestartedSurvivorOfTwoVotersNeedsNoOverrideAfterATopologyChange(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3, 3)
	survivor, emptied, demoted := c.getNode(1), c.getNode(2), c.getNode(3)
	demoted.kill()
	c.waitUntilDemoted(demoted)
	c.changeWorld(func(*topology.World) {})
	c.runFor(2 * time.Second)
	survivor.restartOnDisk(survivor.disk)
	emptied.restartWithEmptyDisk()
	c.waitUntilWritable()
}

func TestNodeIsNotReadyUntilALeaderWithAQuorumConfirmsItsAbsence(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3, 3)
	leader, restarted := c.findLeader(c.shards[0]), c.getNode(4)
	for _, n := range c.nodes[:3] {
		c.partitionBothWays(leader, n)
		if n != leader {
			c.partitionBothWays(restarted, n)
		}
	}
	restarted.restartWithEmptyDisk()
	if c.runFor(5 * time.Second); !slices.Equal(restarted.process.host.GetStatus().UnconfirmedShards, c.shards) {
		c.failf("node=%d has accepted the configuration of a leader without a quorum", restarted.id)
	}
	clear(c.partitionedLinks)
	restarted.waitUntilReadyWithoutReplica()
}

func TestEarlierDiskIsNotReadyBesideItsReplacement(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	leader, reverted := c.getNode(1), c.getNode(3)
	oldDisk := reverted.disk.copySynced()
	reverted.restartWithEmptyDisk()
	c.stepUntil("the new replica is a learner", func() bool { return len(leader.getReplicaStatus().Learners) == 1 })
	for _, n := range c.nodes { // No leader acts on an earlier topology, so the learner stays.
		n.kill()
		n.world = n.world.Clone()
		n.world.Version = 0
	}
	reverted.disk = oldDisk
	for _, n := range c.nodes {
		n.start()
	}
	c.waitUntilWritable()
	if c.runFor(5 * time.Second); reverted.isReady() {
		c.failf("node=%d is ready beside a lost member", reverted.id)
	}
	for _, n := range c.nodes {
		n.setWorld(c.world)
	}
	c.waitUntilHealthy()
}
