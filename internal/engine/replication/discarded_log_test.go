package replication_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// requiresSalvageCopy recovers what a power loss would leave, beside the logs of copies.
func (n *node) requiresSalvageCopy(copies ...disk) bool {
	copied := n.disk.copySynced()
	log, err := copied.openLog()
	n.cluster.requireNoError(err)
	_, err = replication.NewHost(replication.Config{
		Node: n.id, World: n.world, Log: log, Store: copied.store, Executor: &process{node: n}, Random: rand.New(rand.NewPCG(1, 1)),
		ReadSalvagedLogs: func() (logs [][]wal.Batch, _ error) {
			for _, source := range copies {
				batches, err := wal.ReadBatches(source.fileSystem, logDirectory)
				n.cluster.requireNoError(err)
				logs = append(logs, batches)
			}
			return logs, nil
		},
	})
	if !errors.Is(err, replication.ErrSalvageCopyRequired) {
		n.cluster.requireNoError(err)
	}
	return err != nil
}

func TestReplicaIsDiscardedOnlyAfterItsLogIsCopied(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	damaged := c.getNode(3)
	old := damaged.disk.copySynced()
	c.runFor(10 * time.Second)
	if damaged.kill(); damaged.requiresSalvageCopy() {
		c.failf("an intact disk requires a salvage copy")
	}
	for name, source := range map[string]disk{"old": old, "empty": newDisk()} {
		damaged.disk.store = source.store
		if !damaged.requiresSalvageCopy() || !damaged.requiresSalvageCopy(old) || damaged.requiresSalvageCopy(old, damaged.disk) {
			t.Errorf("store=%s: expected a salvage copy to be required until one has the current log", name)
		}
	}
}

func TestDeletedReplicaRequiresNoSalvageCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3, 3)
	c.waitUntilHealthy()
	c.moveShard(c.shards[0], 1)
	source := c.getNode(1)
	c.waitUntil("the source has deleted its replica", func() bool { return len(source.listGenerations()) == 0 })
	if c.runFor(5 * time.Second); source.requiresSalvageCopy() {
		c.failf("a deleted replica requires a salvage copy")
	}
}
