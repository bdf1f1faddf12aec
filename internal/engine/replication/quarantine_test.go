package replication_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

func (n *node) getReplicaStatus() replication.ReplicaStatus {
	return n.process.host.GetStatus().Replicas[0]
}

// newSingleShardCluster returns a cell whose only shard node 1 leads.
func newSingleShardCluster(t *testing.T, nodeCount int) *cluster {
	c := newCluster(t, 1, 1, nodeCount)
	c.waitUntil("node 1 leads", func() bool { return c.findLeader(c.shards[0]) == c.getNode(1) })
	return c
}

func (c *cluster) requireNoLeaderFor(duration time.Duration) {
	c.t.Helper()
	expected := c.countElections()
	if c.runFor(duration); c.countElections() != expected {
		c.failf("a leader was elected without the acknowledged entries")
	}
}

// Nodes 1 and 2 commit without node 3. Node 2 then forgets those entries and
// can reach only node 3.
func TestDamagedDiskCannotElectLaggingReplica(t *testing.T) {
	t.Parallel()
	cases := map[string]func(current, old disk) disk{
		"empty disk": func(_, _ disk) disk { return newDisk() },
		"old disk":   func(_, old disk) disk { return old },
		"old log":    func(current, old disk) disk { return disk{old.fileSystem, current.store} },
		"old store":  func(current, old disk) disk { return disk{current.fileSystem, old.store} },
	}
	for name, damage := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSingleShardCluster(t, 3)
			leader, damaged, lagging := c.getNode(1), c.getNode(2), c.getNode(3)
			oldDisk := damaged.disk.copySynced()
			c.isolate(lagging)
			c.runFor(3 * time.Second)
			leader.kill()
			damaged.kill()
			damaged.disk = damage(damaged.disk, oldDisk)
			damaged.start()
			clear(c.partitionedLinks)
			c.requireNoLeaderFor(10 * time.Second)
			leader.start()
			c.waitUntilHealthy()
		})
	}
}

// The leader answers the probe and fails before it can repair the old disk.
func TestFloorKeepsOldDiskFromVoting(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	leader, damaged, lagging := c.getNode(1), c.getNode(2), c.getNode(3)
	oldDisk := damaged.disk.copySynced()
	c.isolate(lagging)
	c.runFor(time.Second)
	leader.kill()
	damaged.kill()
	damaged.disk = oldDisk
	clear(c.partitionedLinks)
	leader.stalledUntil = c.now + time.Minute // It answers probes, but cannot campaign.
	leader.start()
	damaged.start()
	c.waitUntil("the quarantine ends", func() bool { return damaged.getReplicaStatus().State != replication.StateQuarantined })
	leader.kill()
	c.requireNoLeaderFor(10 * time.Second)
	if status := damaged.getReplicaStatus(); !status.IsBlocked || !slices.Equal(status.WaitingFor, []topology.NodeID{leader.id}) {
		c.failf("expected node=%d to report that it waits for node=%d", damaged.id, leader.id)
	}
	leader.stalledUntil = 0
	leader.start()
	c.waitUntilHealthy()
}

func TestOldDiskUnderLiveLeaderCatchesUp(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	damaged := c.getNode(2)
	oldDisk := damaged.disk.copySynced()
	c.runFor(time.Second)
	damaged.kill()
	damaged.disk = oldDisk
	damaged.start()
	if gap := c.measureWriteGap(2 * time.Second); gap > 500*time.Millisecond {
		c.failf("the forced election stopped writes for %v", gap)
	}
	c.waitUntilHealthy()
}

func TestPowerLossWithOneEmptyDisk(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	wiped := c.getNode(1)
	previousID := wiped.getReplicaStatus().Replica
	for _, n := range c.nodes {
		n.cutPower()
	}
	wiped.disk = newDisk()
	for _, n := range c.nodes {
		n.start()
	}
	c.waitUntilHealthy()
	if wiped.getReplicaStatus().Replica == previousID {
		c.failf("the node rejoined under its previous replica=%d", previousID)
	}
}

func TestOverrideUnblocksRestartedReplica(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	restarted, dead := c.getNode(2), c.getNode(3)
	dead.kill()
	restarted.kill()
	restarted.start()
	c.requireNoLeaderFor(10 * time.Second)
	status := restarted.getReplicaStatus()
	if status.State != replication.StateQuarantined || !status.IsBlocked || !slices.Equal(status.WaitingFor, []topology.NodeID{dead.id}) {
		c.failf("expected node=%d to report that it waits for node=%d", restarted.id, dead.id)
	}
	c.requireNoError(restarted.process.host.OverrideQuarantine(c.shards[0]))
	c.waitUntilWritable()
	if err := restarted.process.host.OverrideQuarantine(99); !errors.Is(err, replication.ErrNoReplica) {
		c.failf("overriding an absent shard returned %v; expected ErrNoReplica", err)
	}
}

// The silent node may be a leader or candidate that counts on what a restarted
// replica has forgotten, however long it has been silent.
func TestCellOfFiveAwaitsFifthNodeAfterPowerLoss(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 5)
	for _, n := range c.nodes {
		n.cutPower()
	}
	for _, n := range c.nodes[1:] {
		n.start()
	}
	c.requireNoLeaderFor(10 * time.Second)
	if status := c.getNode(2).getReplicaStatus(); !status.IsBlocked || !slices.Equal(status.WaitingFor, []topology.NodeID{1}) {
		c.failf("expected node=2 to report that it waits for node=1")
	}
	c.getNode(1).start()
	c.waitUntilHealthy()
}

func TestCellOfFiveServesWithOneNodeDownAndOneRestarted(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 5)
	c.getNode(1).kill()
	c.getNode(2).kill()
	c.getNode(2).start()
	c.runFor(time.Second)
	c.waitUntilWritable()
}

// The cluster's comparison of the replicas fails if the leader commits.
func TestPausedLeaderCannotCommitWithForgottenAcknowledgement(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 5)
	leader, damaged, fifth := c.getNode(1), c.getNode(2), c.getNode(5)
	oldDisk := damaged.disk.copySynced()
	c.isolate(fifth)
	c.partitionBothWays(leader, c.getNode(3))
	c.partitionBothWays(leader, c.getNode(4))
	c.runFor(3 * loadInterval)
	leader.pausedUntil = c.now + 5*time.Second
	c.isolate(leader)
	damaged.kill()
	damaged.disk = oldDisk
	damaged.start()
	// The fifth node reports, but never learns of a later term.
	delete(c.partitionedLinks, link{damaged.id, fifth.id})
	delete(c.partitionedLinks, link{fifth.id, damaged.id})
	c.stepUntil("the pause or the quarantine ends", func() bool {
		return c.now >= leader.pausedUntil || damaged.getReplicaStatus().State != replication.StateQuarantined
	})
	c.isolate(fifth)
	delete(c.partitionedLinks, link{leader.id, fifth.id})
	delete(c.partitionedLinks, link{fifth.id, leader.id})
	c.runFor(6 * time.Second)
	clear(c.partitionedLinks)
	c.waitUntilHealthy()
}

// A second disk fault may follow as soon as the first node is ready. The group
// must then still have a majority in each half of a joint configuration, also
// after a power loss has discarded the commit indexes that were not stored.
func TestSecondDiskLossAtMomentOfReadiness(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	first, second := c.getNode(2), c.getNode(3)
	c.isIdle, c.diskLatency = true, 50*time.Millisecond
	first.kill()
	first.disk = newDisk()
	first.start()
	c.stepUntil("the first node is ready", func() bool { return first.getReplicaStatus().IsReady })
	for _, n := range c.nodes {
		n.cutPower()
	}
	second.disk = newDisk()
	for _, n := range c.nodes {
		n.start()
	}
	c.isIdle = false
	c.waitUntilHealthy()
}

func TestNothingCommitsBeforeMajorityHasSynced(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	c.getNode(3).pausedUntil = c.now + time.Minute
	c.getNode(2).stalledUntil = c.now + time.Minute
	c.runFor(2 * loadInterval)
	expected := c.histories[c.shards[0]].lastIndex
	if c.runFor(3 * time.Second); c.histories[c.shards[0]].lastIndex != expected {
		c.failf("entries after index=%d committed with one synced copy", expected)
	}
}

type failingStore struct {
	storage.Store
	err *error
}

func (s failingStore) Flush() error {
	if *s.err != nil {
		return *s.err
	}
	return s.Store.Flush()
}

func TestStoreFailureStopsNodeWithoutLosingLog(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	var flushError error
	c.isFatalExpected = true
	c.wrapStore = func(n *node) storage.Store { return failingStore{n.disk.store, &flushError} }
	failing := c.getNode(1)
	previousID := failing.getReplicaStatus().Replica
	failing.kill()
	failing.start()
	c.waitUntilHealthy()
	flushError = errors.New("no space left on device")
	c.waitUntil("the node reports the failure", func() bool { return errors.Is(failing.process.fatal, flushError) })
	c.runFor(time.Second)
	c.waitUntilWritable()
	flushError = nil
	failing.kill()
	failing.start()
	c.waitUntilHealthy()
	if failing.getReplicaStatus().Replica != previousID {
		c.failf("the node lost replica=%d", previousID)
	}
}

// With the log's term, the replica would report that it has voted in no later one.
func TestOldLogTakesTheTermOfItsCheckpoint(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	damaged := c.getNode(3)
	oldDisk := damaged.disk.copySynced()
	c.getNode(1).kill()
	c.runFor(5 * time.Second)
	expectedTerm := damaged.getReplicaStatus().Term
	damaged.kill()
	damaged.disk.fileSystem = oldDisk.fileSystem
	if damaged.start(); damaged.getReplicaStatus().Term != expectedTerm {
		c.failf("node=%d has restarted in another term than the term=%d of its checkpoint", damaged.id, expectedTerm)
	}
}
