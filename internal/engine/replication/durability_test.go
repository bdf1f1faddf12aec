package replication_test

import (
	"math/rand/v2"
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
	clear(c.cutLinks)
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
