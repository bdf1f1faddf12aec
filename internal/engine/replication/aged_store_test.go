package replication_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

const historyPageSizeBytes = 64

// livePagePrefix is in the live state, which every snapshot includes.
var livePagePrefix = []byte{kv.SpaceState, 0xf0}

// addHistoryPages gives every replica of shard the same immutable records, as days of ledger
// and idempotency keys would. With the cluster's SnapshotChunkBytes, each is one chunk.
func (c *cluster) addHistoryPages(shard topology.ShardID, pageCount int) {
	c.addPages(shard, agedPagePrefix, pageCount)
}

func (c *cluster) addPages(shard topology.ShardID, pagePrefix []byte, pageCount int) {
	var batch kv.Batch
	for index := range pageCount {
		batch.Set(binary.BigEndian.AppendUint32(pagePrefix[:2:2], uint32(index)), make([]byte, historyPageSizeBytes))
	}
	// The next checkpoint reads the pages for its checksums, as the first one after an upgrade does.
	batch.Delete(replicastore.ChecksumsKey)
	const bootstrapGeneration = 1
	prefix := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, uint16(shard)), bootstrapGeneration)
	for _, n := range c.nodes[:len(c.world.Cells[0].Nodes)] {
		c.requireNoError(n.disk.store.Write(prefix, &batch))
		c.requireNoError(n.disk.store.Flush())
	}
}

// countingStore counts the bytes of the batches that it is given.
type countingStore struct {
	storage.Store
	writtenBytes *int
}

func (s countingStore) Write(prefix []byte, batches ...*kv.Batch) error {
	for _, batch := range batches {
		*s.writtenBytes += batch.SizeBytes()
	}
	return s.Store.Write(prefix, batches...)
}

// At full scale a shard writes RetainedLogBytes in 50 s, and has 300 GB of history after a week.
func TestRestartedReplicaDoesNotReceiveHistoryThatItHas(t *testing.T) {
	t.Parallel()
	const pageCount = 5000
	c := newArchivingCluster(t, 3, 1<<20)
	c.addHistoryPages(c.shards[0], pageCount)
	restarted, writtenBytes := c.getNode(3), 0
	restarted.kill()
	c.runFor(5 * time.Second)
	c.wrapStore = func(n *node) storage.Store { return countingStore{n.disk.store, &writtenBytes} }
	restarted.start()
	c.waitUntilHealthy()
	if historyBytes := pageCount * historyPageSizeBytes; writtenBytes > historyBytes/2 {
		t.Errorf("after 5 s of downtime the replica stored written_bytes=%d; expected far less than history_bytes=%d, which it already had", writtenBytes, historyBytes)
	}
}

// One snapshot with the history would take 25 s, in which the shard writes more than the log that is kept for it.
func TestReplicaRejoinsWhileShardKeepsWriting(t *testing.T) {
	t.Parallel()
	const pageCount, entrySizeBytes, entryInterval = 25_000, 1 << 10, 10 * time.Millisecond
	c := newArchivingCluster(t, 3, 1<<20)
	shard, leader, restarted := c.shards[0], c.getNode(1).process, c.getNode(3)
	c.addHistoryPages(shard, pageCount)
	restarted.kill()
	c.runFor(5 * time.Second)
	restarted.start()
	for deadline := c.now + 5*time.Second; !restarted.isHealthy(); c.runFor(entryInterval) {
		if c.now > deadline {
			c.failf("node=3 is not ready 5 s after its start")
		}
		leader.runCycle(func() {
			if leader.host.GetGroupStatus(shard).IsServing {
				_, err := leader.host.Propose(shard, make([]byte, entrySizeBytes))
				c.requireNoError(err)
			}
		})
	}
}

// A node that led a shard when it stopped has entries that it does not know to be committed.
// They must not keep the other shards' log on disk: wal.Open reads all of it into memory.
func TestLogIsRecycledWhileOneShardAwaitsItsSnapshot(t *testing.T) {
	t.Parallel()
	const pageCount, maxFileCount = 100_000, 10
	c := newCluster(t, 1, 2, 3)
	c.waitUntil("node 1 leads", func() bool { return c.findLeader(c.shards[0]) == c.getNode(1) })
	c.addPages(c.shards[0], livePagePrefix, pageCount)
	restarted := c.getNode(1)
	c.runFor(time.Second)
	restarted.kill()
	c.runFor(5 * time.Second)
	restarted.start()
	c.runFor(time.Minute)
	if replicas := restarted.process.host.GetStatus().Replicas; replicas[0].State != replication.StateCatchingUp || !replicas[1].IsReady {
		c.failf("expected shard index 0 to wait for a snapshot, and shard index 1 to be ready")
	}
	names, err := restarted.disk.fileSystem.List(logDirectory)
	c.requireNoError(err)
	if len(names) > maxFileCount {
		t.Errorf("the log has file_count=%d for log_bytes=%d written since the restart; expected at most %d",
			len(names), restarted.process.host.GetStatus().LogBytes, maxFileCount)
	}
	lastIndex := restarted.getReplicaStatus().LastIndex
	restarted.kill()
	if restarted.start(); restarted.getReplicaStatus().LastIndex != lastIndex {
		c.failf("after a restart node=1 has lost entries; expected last_index=%d", lastIndex)
	}
}
