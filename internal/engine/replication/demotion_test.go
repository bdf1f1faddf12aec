package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	archivedLogBytes = 16 << 20
	// silentDemotionDelay is the default delay for a node that refuses no connection.
	silentDemotionDelay = 20 * time.Second
)

// waitUntilDemoted waits until the leader has settled a membership in which exactly demoted is suspended.
func (c *cluster) waitUntilDemoted(demoted *node) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node=%d is demoted", demoted.id), func() bool {
		leader := c.findLeader(c.shards[0])
		return leader != nil && slices.Equal(leader.getReplicaStatus().Demoted, []topology.NodeID{demoted.id}) && !leader.getReplicaStatus().IsChangingMembership
	})
}

// newDemotedCluster returns a cell whose node 1 has led, has been killed and is demoted.
func newDemotedCluster(t *testing.T, nodeCount int) *cluster {
	c := newArchivingCluster(t, nodeCount, archivedLogBytes)
	c.getNode(1).kill()
	c.waitUntilDemoted(c.getNode(1))
	return c
}

func (n *node) waitUntilReady() {
	n.cluster.t.Helper()
	n.cluster.waitUntil(fmt.Sprintf("node=%d is ready", n.id), func() bool { return n.getReplicaStatus().IsReady })
	n.cluster.waitUntilWritable()
}

func (n *node) requireVoterCount(expected int) {
	n.cluster.t.Helper()
	if voters := n.getReplicaStatus().Voters; len(voters) != expected {
		n.cluster.failf("node=%d has voters=%v; expected %d of them", n.id, voters, expected)
	}
}

// The cluster's comparison of the replicas fails if an applied entry is lost.
func TestMajorityServesAfterRestartsWhileOneNodeIsDown(t *testing.T) {
	t.Parallel()
	restarts := map[string]func(*node){
		"current disk": (*node).kill,
		"empty disk":   (*node).restartWithEmptyDisk,
		"old disk": func(n *node) {
			oldDisk := n.disk.copySynced()
			n.cluster.runFor(time.Second)
			n.kill()
			n.disk = oldDisk
		},
	}
	for _, nodeCount := range []int{3, 5} {
		for name, stop := range restarts {
			t.Run(fmt.Sprint(nodeCount, " nodes, ", name), func(t *testing.T) {
				t.Parallel()
				c := newDemotedCluster(t, nodeCount)
				for _, n := range c.nodes[1:] {
					stop(n)
					n.start()
					n.waitUntilReady()
					c.waitUntilDemoted(c.getNode(1))
				}
				c.getNode(1).start()
				c.waitUntilHealthy()
			})
		}
	}
}

func TestCellRecoversFromPowerLossWithoutDemotedNode(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		c := newDemotedCluster(t, nodeCount)
		// The second power loss follows checkpoints, so the suspension is read from the store instead of the log.
		for range 2 {
			for _, n := range c.nodes[1:] {
				n.cutPower()
				n.start()
			}
			c.waitUntilWritable()
			c.runFor(3 * time.Second)
		}
		c.getNode(1).start()
		c.waitUntilHealthy()
		c.getNode(1).requireSnapshotCount(0)
	}
}

func TestCellRecoversFromPowerLossAsSoonAsItReportsADemotion(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		c := newArchivingCluster(t, nodeCount, archivedLogBytes)
		c.getNode(1).kill()
		c.stepUntil("a replica reports a demoted node", func() bool {
			return slices.ContainsFunc(c.nodes[1:], func(n *node) bool { return len(n.getReplicaStatus().Demoted) > 0 })
		})
		for _, n := range c.nodes[1:] {
			n.cutPower()
			n.start()
		}
		c.waitUntilWritable()
	}
}

func TestVotersOnDisksFromBeforeTheDemotionLearnOfIt(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		c := newArchivingCluster(t, nodeCount, archivedLogBytes)
		restarted := c.getNode(2)
		oldDisk := restarted.disk.copySynced()
		c.getNode(1).kill()
		c.waitUntilDemoted(c.getNode(1))
		restarted.kill()
		restarted.disk = oldDisk
		restarted.start()
		restarted.waitUntilReady()
	}
}

// The voters of an old membership, in which node 1 was demoted, lack what nodes 1 and 2 have committed since its return.
func TestDiskFromTheTimeOfADemotionAwaitsThePromotedNode(t *testing.T) {
	t.Parallel()
	c := newDemotedCluster(t, 3)
	returned, damaged, lagging := c.getNode(1), c.getNode(2), c.getNode(3)
	oldDisk := damaged.disk.copySynced()
	returned.start()
	c.waitUntilHealthy()
	c.isolate(lagging)
	c.runFor(2 * time.Second)
	returned.kill()
	damaged.kill()
	damaged.disk = oldDisk
	damaged.start()
	clear(c.partitionedLinks)
	c.requireNoLeaderFor(30 * time.Second)
	returned.start()
	c.waitUntilHealthy()
}

func TestCellOfFiveServesThroughRestartsRightAfterANodeFails(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 5)
	c.getNode(1).cutPower()
	for _, n := range c.nodes[1:] {
		n.kill()
		n.start()
		if c.runFor(3 * time.Second); !n.getReplicaStatus().IsReady {
			c.failf("node=%d is not ready 3 s after its restart", n.id)
		}
	}
	c.waitUntilWritable()
}

func TestUnreachableNodeIsDemotedLaterThanOneThatHasEnded(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	leader, isolated := c.getNode(1), c.getNode(3)
	c.isolate(isolated)
	c.runFor(silentDemotionDelay - time.Second)
	leader.requireVoterCount(3)
	if gap := c.measureWriteGap(3 * time.Second); gap > 5*loadInterval {
		c.failf("the demotion stopped the writes for %v", gap)
	}
	leader.requireVoterCount(2)
	clear(c.partitionedLinks)
	c.waitUntilHealthy()
}

func TestChangesOfLeaderDoNotPostponeADemotion(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 5)
	c.getNode(5).cutPower()
	for range 3 {
		c.runFor(silentDemotionDelay/3 - time.Second)
		c.findLeader(c.shards[0]).pausedUntil = c.now + time.Second
		c.runFor(time.Second)
	}
	c.runFor(4 * time.Second)
	c.findLeader(c.shards[0]).requireVoterCount(4)
}

// Three voters would commit on two of the five disks.
func TestCellOfFiveKeepsItsQuorumOfThree(t *testing.T) {
	t.Parallel()
	c := newDemotedCluster(t, 5)
	c.getNode(2).kill()
	c.runFor(2 * silentDemotionDelay)
	c.getNode(3).requireVoterCount(4)
	c.getNode(1).start()
	c.waitUntilDemoted(c.getNode(2))
	c.getNode(3).requireVoterCount(4)
}

func TestSurvivorDoesNotSubstituteASilentVoter(t *testing.T) {
	t.Parallel()
	c := newDemotedCluster(t, 3)
	c.getNode(2).kill()
	c.getNode(1).start()
	c.requireNoLeaderFor(30 * time.Second)
	c.replaceNode(1)
	c.getNode(1).waitUntilReady()
}

func TestSurvivorServesNothingUntilLostVoterIsReplaced(t *testing.T) {
	t.Parallel()
	c := newDemotedCluster(t, 3)
	wiped, survivor := c.getNode(2), c.getNode(3)
	survivor.kill()
	survivor.start()
	wiped.restartWithEmptyDisk()
	wiped.stalledUntil = c.now + 10*time.Second
	for c.now < wiped.stalledUntil {
		if c.runFor(loadInterval); c.findLeader(c.shards[0]) != nil {
			c.failf("the shard serves with one disk")
		}
	}
	if leader := survivor.getReplicaStatus().Leader; leader != survivor.id {
		c.failf("the survivor has leader=%d; expected itself", leader)
	}
	wiped.waitUntilReady()
}

// The second loss comes during joint consensus, each of whose two sets then has a lost voter.
func TestSurvivorSubstitutesReplacementThatLosesItsDiskToo(t *testing.T) {
	t.Parallel()
	c := newDemotedCluster(t, 3)
	wiped, survivor := c.getNode(2), c.getNode(3)
	wiped.restartWithEmptyDisk()
	c.stepUntil("the survivor has applied the joint configuration", func() bool { return survivor.process.host.IsJoint(c.shards[0]) })
	wiped.restartWithEmptyDisk()
	wiped.waitUntilReady()
}

func TestRestartedSurvivorOfAnOnlyCellSubstitutesAfterATopologyChange(t *testing.T) {
	t.Parallel()
	c := newDemotedCluster(t, 3)
	c.changeWorld(func(*topology.World) {})
	c.getNode(3).kill()
	c.getNode(3).start()
	c.getNode(2).restartWithEmptyDisk()
	c.getNode(2).waitUntilReady()
}

func TestOverrideOfRestartedSurvivorDoesNotAwaitDemotedNode(t *testing.T) {
	t.Parallel()
	c := newDemotedCluster(t, 3)
	survivor := c.getNode(3)
	c.getNode(2).kill()
	survivor.kill()
	survivor.start()
	successor := c.replaceNode(1)
	successor.start()
	c.continueFrom(survivor)
	successor.waitUntilReady()
	c.waitUntilDemoted(c.getNode(1))
}

// A readiness probe permits the next restart. The leader's term is the one in which the node has stopped.
func TestReturningNodeIsNotReadyBeforeItsPromotion(t *testing.T) {
	t.Parallel()
	c := newArchivingCluster(t, 3, archivedLogBytes)
	returning := c.getNode(3)
	c.runFor(2 * time.Second)
	returning.kill()
	c.waitUntilDemoted(returning)
	returning.bulkBytesPerSecond = 20 << 10
	returning.start()
	c.stepUntil("the node is ready", func() bool { return returning.getReplicaStatus().IsReady })
	c.getNode(1).requireVoterCount(3)
}

// Node 3 is empty because the shard has left it, not because its disk is lost.
func TestOldDiskDoesNotSubstituteVoterOfAShardThatHasMoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3, 3)
	demoted, damaged := c.getNode(1), c.getNode(2)
	demoted.kill()
	c.waitUntilDemoted(demoted)
	oldDisk := damaged.disk.copySynced()
	c.moveShard(c.shards[0], 1)
	c.waitUntil("the shard has left its cell", func() bool { return damaged.isHealthy() && c.getNode(3).isHealthy() })
	for _, source := range c.nodes[:3] {
		for _, destination := range c.nodes[3:] {
			c.partitionBothWays(source, destination)
		}
	}
	c.moveShard(c.shards[0], 0)
	c.runFor(time.Second)
	damaged.kill()
	damaged.disk = oldDisk
	damaged.start()
	c.requireNoLeaderFor(30 * time.Second)
	clear(c.partitionedLinks)
	demoted.start()
	c.waitUntilHealthy()
}

func TestNoVoterIsDemotedBeforeVersion4IsFinalized(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	if version := c.world.GetClusterVersion(); version != format.Version3 {
		c.failf("the cluster has version=%d; expected 3", version)
	}
	c.getNode(1).kill()
	c.runFor(2 * silentDemotionDelay)
	c.getNode(2).requireVoterCount(3)
	c.finalizeUpgrade()
	c.waitUntilDemoted(c.getNode(1))
}

func TestRestartedSurvivorContinuesOnceAllOtherNodesAnswer(t *testing.T) {
	t.Parallel()
	for name, startDemoted := range map[string]func(*cluster){
		"demoted node returns":     func(c *cluster) { c.getNode(1).start() },
		"demoted node is replaced": func(c *cluster) { c.replaceNode(0).start() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newDemotedCluster(t, 3)
			c.getNode(2).kill()
			c.getNode(3).kill()
			c.replaceNode(1).start()
			c.getNode(3).start()
			c.requireNoLeaderFor(10 * time.Second)
			startDemoted(c)
			c.waitUntilHealthy()
		})
	}
}

// Node 3 returns to a disk on which node 2 is the other voter, although node 4 has replaced that one since.
func TestOldDiskDoesNotSubstituteAVoterThatWasReplacedLater(t *testing.T) {
	t.Parallel()
	c := newDemotedCluster(t, 3)
	reverted := c.getNode(3)
	oldDisk := reverted.disk.copySynced()
	c.getNode(1).start()
	c.waitUntilHealthy()
	c.getNode(2).kill()
	successor := c.replaceNode(1)
	successor.start()
	c.waitUntilHealthy()
	c.getNode(1).kill()
	successor.kill()
	reverted.restartOnDisk(oldDisk)
	c.requireNoLeaderFor(10 * time.Second)
	successor.start()
	c.requireNoLeaderFor(10 * time.Second)
	c.getNode(1).start()
	c.waitUntilHealthy()
}
