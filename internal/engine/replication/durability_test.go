package replication_test

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// recoverAfterPowerLoss returns the replica that the node would start with if it lost power now.
func (n *node) recoverAfterPowerLoss() replication.ReplicaStatus {
	copied := n.disk.copySynced()
	log, err := copied.openLog()
	n.cluster.requireNoError(err)
	// The executor belongs to a process that is not the node's, so it runs nothing.
	host, err := replication.NewHost(replication.Config{
		Node: n.id, World: n.world, Log: log, Store: copied.store, Executor: &process{node: n}, Random: rand.New(rand.NewPCG(1, 1)),
	})
	n.cluster.requireNoError(err)
	return host.GetStatus().Replicas[0]
}

// deferCheckpoints keeps the node from checkpointing its current data for 30 s.
func (n *node) deferCheckpoints() {
	n.process.host.CaptureBefore(n.cluster.shards[0], func([]byte) bool { return false }, func(kv.Snapshot, uint64, error) {})
}

// eagerStore flushes after every write, as Pebble may.
type eagerStore struct{ storage.Store }

func (s eagerStore) Write(prefix []byte, batches ...*kv.Batch) error {
	if err := s.Store.Write(prefix, batches...); err != nil {
		return err
	}
	return s.Flush()
}

// The log is recycled up to CheckpointIndex. Captures write checkpoints while a
// flush that does not cover them is in progress.
func TestCheckpointIndexIsDurable(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	follower := c.getNode(3)
	follower.queueLatencies[executor.QueueBulk] = 200 * time.Millisecond
	initialIndex := follower.getReplicaStatus().CheckpointIndex
	for range 50 {
		follower.process.host.CaptureBefore(c.shards[0], func([]byte) bool { return true }, func(_ kv.Snapshot, _ uint64, err error) { c.requireNoError(err) })
		c.runFor(70 * time.Millisecond)
		if reported, stored := follower.getReplicaStatus().CheckpointIndex, follower.recoverAfterPowerLoss().CheckpointIndex; reported > stored {
			c.failf("checkpoint_index=%d counts as durable, but a power loss leaves checkpoint_index=%d", reported, stored)
		}
	}
	if follower.getReplicaStatus().CheckpointIndex == initialIndex {
		c.failf("no checkpoint after index=%d became durable", initialIndex)
	}
}

// Until the record that switches to a snapshot is durable, a restart needs the
// previous generation and the log that follows its checkpoint.
func TestPowerLossDuringSnapshotSwitchKeepsAcknowledgedEntries(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	c.wrapStore = func(n *node) storage.Store { return eagerStore{n.disk.store} }
	c.restartNodes()
	lagging := c.getNode(3)
	lagging.deferCheckpoints()
	c.runFor(5 * time.Second)
	c.isolate(lagging)
	c.runFor(5 * time.Second)
	acknowledged := lagging.getReplicaStatus()
	lagging.queueLatencies[executor.QueueLog] = 2 * c.tuning.CheckpointInterval
	clear(c.partitionedLinks)
	c.stepUntil("a snapshot is installed", func() bool { return lagging.process.host.GetStatus().SnapshotCount > 0 })
	snapshotIndex := lagging.getReplicaStatus().AppliedIndex
	c.waitUntil("the switch is durable", func() bool {
		recovered := lagging.recoverAfterPowerLoss()
		if recovered.Replica != acknowledged.Replica || recovered.LastIndex < acknowledged.LastIndex {
			c.failf("a power loss leaves replica=%d with last_index=%d; expected replica=%d with at least %d",
				recovered.Replica, recovered.LastIndex, acknowledged.Replica, acknowledged.LastIndex)
		}
		return recovered.CheckpointIndex >= snapshotIndex
	})
}

// listGenerations returns the distinct prefixes in the node's store, after that of its identity.
func (n *node) listGenerations() (prefixes []string) {
	n.cluster.requireNoError(n.disk.store.Scan(nil, nil, func(key, _ []byte) bool {
		prefixes = append(prefixes, hex.EncodeToString(key[:kv.ReplicaPrefixSizeBytes]))
		return true
	}))
	return slices.Compact(prefixes)[1:]
}

// A later snapshot may be received into such a generation, and would inherit its records.
func TestStartDeletesUnusedGenerations(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2, 3)
	restarted := c.getNode(3)
	restarted.kill()
	expected, batch := restarted.listGenerations(), &kv.Batch{}
	for shard := range byte(2) {
		batch.Set([]byte{0, shard, 0, 2, kv.SpaceState}, []byte("part of a snapshot"))
	}
	c.requireNoError(restarted.disk.store.Write(nil, batch))
	if restarted.start(); !slices.Equal(restarted.listGenerations(), expected) {
		c.failf("the store has generations %v; expected %v", restarted.listGenerations(), expected)
	}
}

func TestInterruptedAndReplacedGenerationsAreDeleted(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	lagging := c.getNode(3)
	c.isolate(lagging)
	c.runFor(5 * time.Second)
	clear(c.partitionedLinks)
	c.stepUntil("a transfer has begun", func() bool { return len(lagging.listGenerations()) == 2 })
	c.isolate(lagging)
	if c.runFor(6 * time.Second); len(lagging.listGenerations()) != 1 {
		c.failf("after an interrupted transfer, the store has generations %v; expected one", lagging.listGenerations())
	}
	clear(c.partitionedLinks)
	if c.waitUntilHealthy(); len(lagging.listGenerations()) != 1 {
		c.failf("after a snapshot, the store has generations %v; expected one", lagging.listGenerations())
	}
}

// The log still names the lost replica and its generation. A snapshot in that
// generation would revive it, after the node has reported it as lost.
func TestSnapshotDoesNotReviveReplicaOfLostStore(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	damaged := c.getNode(3)
	lostID := damaged.getReplicaStatus().Replica
	damaged.kill()
	damaged.disk.store = newDisk().store
	damaged.queueLatencies[executor.QueueLog] = 5 * time.Second
	damaged.start()
	c.waitUntil("a snapshot is installed", func() bool { return damaged.process.host.GetStatus().SnapshotCount > 0 })
	if damaged.recoverAfterPowerLoss().Replica == lostID {
		c.failf("a power loss revives replica=%d", lostID)
	}
}

func TestReplicaWhoseLogIsOlderThanItsStoreStartsFromCheckpoint(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	damaged := c.getNode(3)
	oldLog := damaged.disk.copySynced().fileSystem
	c.runFor(2 * time.Second)
	expected := damaged.recoverAfterPowerLoss()
	damaged.kill()
	damaged.disk.fileSystem = oldLog
	if status := damaged.recoverAfterPowerLoss(); status.Replica != expected.Replica || status.LastIndex != expected.CheckpointIndex {
		c.failf("replica=%d starts at last_index=%d; expected replica=%d at %d", status.Replica, status.LastIndex, expected.Replica, expected.CheckpointIndex)
	}
	damaged.start()
	c.waitUntilHealthy()
}

// Only the commit index shows it, once the idle shard's entries have been recycled.
func TestIdleReplicaWhoseStoreIsOlderThanItsLogIsDiscarded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2, 3)
	damaged := c.getNode(3)
	oldStore := damaged.disk.copySynced().store
	c.runFor(time.Second)
	c.shards = c.shards[1:]
	c.runFor(10 * time.Second)
	damaged.kill()
	damaged.disk.store = oldStore
	if state := damaged.recoverAfterPowerLoss().State; state != replication.StateJoining {
		c.failf("the replica starts with state=%s; expected %s", state, replication.StateJoining)
	}
}

// snapshotCountingStore counts its open snapshots, each of which keeps Pebble from reclaiming space.
type snapshotCountingStore struct {
	storage.Store
	openCount *int
}

type countedSnapshot struct {
	kv.Snapshot
	openCount *int
}

func (s snapshotCountingStore) NewSnapshot() kv.Snapshot {
	*s.openCount++
	return countedSnapshot{s.Store.NewSnapshot(), s.openCount}
}

func (s countedSnapshot) Close() error {
	*s.openCount--
	return s.Snapshot.Close()
}

func TestSenderClosesItsStoreSnapshot(t *testing.T) {
	t.Parallel()
	c, openCount := newSingleShardCluster(t, 3), 0
	c.wrapStore = func(n *node) storage.Store { return snapshotCountingStore{n.disk.store, &openCount} }
	c.restartNodes()
	wiped := c.getNode(3)
	wiped.kill()
	wiped.disk = newDisk()
	wiped.start()
	c.stepUntil("a snapshot is open", func() bool { return openCount > 0 })
	c.waitUntil("the snapshot is closed", func() bool { return openCount == 0 })
}
