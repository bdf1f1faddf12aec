package replication_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// agedPageCount takes about 7 s to copy.
const agedPageCount = 10_000

var agedPagePrefix = []byte{kv.SpaceHistory, 'P'}

func newAgedCluster(t *testing.T, cellSizes ...int) *cluster {
	c := newCluster(t, 1, 1, cellSizes...)
	c.waitUntil("node 1 leads", func() bool { return c.findLeader(c.shards[0]) == c.getNode(1) })
	c.addHistoryPages(c.shards[0], agedPageCount)
	return c
}

func (n *node) replaceDisk() {
	n.kill()
	n.disk = newDisk()
	n.start()
}

func (n *node) waitUntilCopying() {
	n.cluster.t.Helper()
	n.cluster.waitUntil("the replica votes and copies its history", func() bool {
		status := n.getReplicaStatus()
		return status.State == replication.StateCopyingHistory && status.IsPlaced
	})
}

// hasAllPages reports whether the node runs and serves its history, which must then be whole.
func (n *node) hasAllPages() bool {
	c := n.cluster
	if n.process == nil || n.process.host.GetReader(c.shards[0]) == nil {
		return false
	}
	pageCount := 0
	err := kv.ScanPrefix(n.process.host.GetReader(c.shards[0]), agedPagePrefix, func(_, _ []byte) error {
		pageCount++
		return nil
	})
	if !errors.Is(err, replication.ErrHistoryMissing) && (err != nil || pageCount != agedPageCount) {
		c.failf("node=%d served page_count=%d with error=%v; expected %d", n.id, pageCount, err, agedPageCount)
	}
	return err == nil
}

func (c *cluster) countFullCopies() int {
	return len(slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.hasAllPages() }))
}

func TestReplicaVotesBeforeItHasHistory(t *testing.T) {
	t.Parallel()
	c := newAgedCluster(t, 3)
	shard, replaced := c.shards[0], c.getNode(3)
	replaced.replaceDisk()
	replaced.waitUntilCopying()
	c.getNode(1).kill()
	c.waitUntilWritable()

	host := replaced.process.host
	_, getError := host.GetReader(shard).Get(append(agedPagePrefix[:2:2], 0, 0, 0, 0))
	var captureError error
	host.CaptureBefore(shard, func([]byte) bool { return true }, func(_ kv.Snapshot, _ uint64, err error) { captureError = err })
	if !errors.Is(getError, replication.ErrHistoryMissing) || !errors.Is(captureError, replication.ErrHistoryMissing) || replaced.getReplicaStatus().IsReady {
		c.failf("Get returned %v and CaptureBefore %v; expected ErrHistoryMissing from a replica that is not ready", getError, captureError)
	}
	if c.waitUntil("node 3 is ready", replaced.isHealthy); !replaced.hasAllPages() {
		c.failf("node=3 is ready without its history")
	}
	c.checkRows()
}

func TestHistoryResumesAfterRestarts(t *testing.T) {
	t.Parallel()
	c := newAgedCluster(t, 3)
	c.tuning.ArchivedLogBytes = 1 << 20
	c.restartNodes()
	replaced, sentBytes := c.getNode(3), 0
	replaced.replaceDisk()
	replaced.waitUntilCopying()
	for _, id := range []topology.NodeID{3, 1, 2, 3} {
		if c.runFor(time.Second); replaced.hasAllPages() {
			c.failf("the copy ended before the restart of node=%d", id)
		}
		restarted := c.getNode(id)
		sentBytes += int(restarted.process.host.GetStatus().BulkBytes)
		c.requireNoError(restarted.disk.store.Flush())
		restarted.kill()
		restarted.start()
	}
	c.waitUntilHealthy()
	for _, n := range c.nodes {
		sentBytes += int(n.process.host.GetStatus().BulkBytes)
	}
	const recordSizeBytes = historyPageSizeBytes + 8
	if historyBytes := agedPageCount * recordSizeBytes; !replaced.hasAllPages() || sentBytes > historyBytes*21/20 {
		c.failf("the peers sent bulk_bytes=%d; expected all of history_bytes=%d, once", sentBytes, historyBytes)
	}
}

// Only the replica without history has the last entries, so it must be able to win an election.
func TestReplicaWithoutHistoryLeadsOnlyUntilLeadershipTransfer(t *testing.T) {
	t.Parallel()
	c := newAgedCluster(t, 3)
	replaced, lagging := c.getNode(3), c.getNode(2)
	replaced.replaceDisk()
	replaced.waitUntilCopying()
	c.isolate(lagging)
	c.runFor(200 * time.Millisecond)
	c.getNode(1).kill()
	clear(c.partitionedLinks)
	c.stepUntil("node 3 leads", func() bool { return c.findLeader(c.shards[0]) == replaced })
	if replaced.getReplicaStatus().IsReady {
		c.failf("node=3 is ready without its history")
	}
	if c.runFor(time.Second); c.findLeader(c.shards[0]) != lagging || replaced.hasAllPages() {
		c.failf("expected node=2 to lead while node=3 copies its history")
	}
}

func TestMoveKeepsTwoFullCopies(t *testing.T) {
	t.Parallel()
	c := newAgedCluster(t, 3, 3)
	c.moveShard(c.shards[0], 1)
	for _, slow := range c.nodes[4:] {
		slow.queueLatencies[executor.QueueStore] = 5 * time.Millisecond
		c.schedule(15*time.Second, func() { slow.queueLatencies[executor.QueueStore] = 0 })
	}
	c.repeatUntil(func() { c.runFor(200 * time.Millisecond) }, "the shard has moved", func() bool {
		if count := c.countFullCopies(); count < 2 {
			c.failf("the shard has %d full copies; expected at least 2", count)
		}
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.isHealthy() })
	})
}

// The second one gets its history with the snapshot, or waits for the first to have it.
func TestTwoLaggingVotersDoNotBothGiveUpHistory(t *testing.T) {
	t.Parallel()
	c := newAgedCluster(t, 3)
	first, second := c.getNode(2), c.getNode(3)
	c.isolate(first)
	c.runFor(5 * time.Second)
	clear(c.partitionedLinks)
	first.waitUntilCopying()
	first.queueLatencies[executor.QueueStore] = 20 * time.Millisecond
	c.isolate(second)
	c.runFor(5 * time.Second)
	clear(c.partitionedLinks)
	c.repeatUntil(func() { c.runFor(200 * time.Millisecond) }, "node 3 is ready", func() bool {
		if count := c.countFullCopies(); count < 2 {
			c.failf("the shard has %d full copies; expected at least 2", count)
		}
		return second.process.host.GetStatus().SnapshotCount > 0 && second.isHealthy()
	})
}

// Each source has other pages, and loses its connection in the middle of a unit.
func TestUnitsComeFromOneSource(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	c.tuning.SnapshotChunkBytes = 8
	c.restartNodes()
	c.runFor(10 * time.Second)
	replaced := c.getNode(3)
	replaced.replaceDisk()
	c.stepUntil("a snapshot is installed", func() bool { return replaced.process.host.GetStatus().SnapshotCount > 0 })
	for round := range 6 {
		c.partitionedLinks[link{topology.NodeID(1 + round%2), replaced.id}] = true
		c.stepUntil("the other source answers", c.newBulkWatcher(c.nodes[1-round%2], 200))
		clear(c.partitionedLinks)
	}
	c.waitUntilHealthy()
}

// The sources' checkpoints still have units that the receiver prunes while it waits for them.
func TestCopyDoesNotRestorePrunedHistory(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	shortInterval := c.tuning.CheckpointInterval
	c.tuning.CheckpointInterval = time.Minute
	c.restartNodes()
	c.runFor(10 * time.Second)
	c.tuning.CheckpointInterval = shortInterval
	replaced := c.getNode(3)
	replaced.replaceDisk()
	c.stepUntil("a snapshot is installed", func() bool { return replaced.process.host.GetStatus().SnapshotCount > 0 })
	for _, source := range c.nodes[:2] {
		source.queueLatencies[executor.QueueBulk] = 10 * time.Second
		c.schedule(3*time.Second, func() { source.queueLatencies[executor.QueueBulk] = 0 })
	}
	c.waitUntilHealthy()
}

// newBulkWatcher returns a function that reports whether sender has since sent sizeBytes.
func (*cluster) newBulkWatcher(sender *node, sizeBytes uint64) func() bool {
	initialBytes := sender.process.host.GetStatus().BulkBytes
	return func() bool { return sender.process.host.GetStatus().BulkBytes >= initialBytes+sizeBytes }
}

// loseKeys does to a stopped node what storage.Open does about a damaged file of the shard's replica.
func (n *node) loseKeys(shard topology.ShardID, keys kv.Range) {
	shardPrefix := binary.BigEndian.AppendUint16(nil, uint16(shard))
	var batch kv.Batch
	lost, err := storage.LoadLostRanges(n.disk.store)
	n.cluster.requireNoError(errors.Join(err, n.disk.store.Scan(append(shardPrefix, 0, 1), nil, func(key, _ []byte) bool {
		prefix := key[:kv.ReplicaPrefixSizeBytes]
		keys = kv.Range{Lower: slices.Concat(prefix, keys.Lower), Upper: slices.Concat(prefix, keys.Upper)}
		batch.DeleteRange(keys.Lower, keys.Upper)
		batch.Set(storage.LostRangesKey, lost.Add(keys).AppendTo(nil))
		return false
	})))
	n.cluster.requireNoError(errors.Join(n.disk.store.Write(nil, &batch), n.disk.store.Flush()))
}

func TestLostKeysAreCopiedOrRebuildTheReplica(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		keys                  kv.Range
		expectedSnapshotCount uint64
	}{
		"old pages":         {kv.NewPrefixRange(kv.SpaceHistory, 'P', 0, 0, 3), 0},
		"parts of units":    {kv.Range{Lower: append(formatUnitPrefix(rowsPerUnit), 20), Upper: append(formatUnitPrefix(3*rowsPerUnit), 20)}, 0},
		"an unsealed unit":  {kv.NewPrefixRange(rowPrefix...), 1},
		"part of the state": {kv.NewPrefixRange(kv.SpaceState, 3), 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newAgedCluster(t, 3)
			c.runFor(5 * time.Second)
			damaged := c.getNode(3)
			damaged.kill()
			damaged.loseKeys(c.shards[0], test.keys)
			damaged.start()
			damaged.kill()
			damaged.start()
			c.waitUntilHealthy()
			damaged.requireSnapshotCount(test.expectedSnapshotCount)
			sentBytes := c.getNode(1).process.host.GetStatus().BulkBytes + c.getNode(2).process.host.GetStatus().BulkBytes
			if isRepair := sentBytes < agedPageCount*historyPageSizeBytes/10; !damaged.hasAllPages() || isRepair != (test.expectedSnapshotCount == 0) {
				c.failf("the peers sent bulk_bytes=%d; expected node=3 to have all pages, and a full copy only with a snapshot", sentBytes)
			}
		})
	}
}
