package replication_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

func TestLaggingReplicaCatchesUp(t *testing.T) {
	t.Parallel()
	for downtime, expectedSnapshotCount := range map[time.Duration]uint64{300 * time.Millisecond: 0, 5 * time.Second: 1} {
		c := newSingleShardCluster(t, 3)
		lagging := c.getNode(3)
		c.runFor(2 * time.Second)
		lagging.kill()
		c.runFor(downtime)
		c.disorderRate = 0.02
		lagging.start()
		expectedIndex := c.histories[c.shards[0]].lastIndex
		c.waitUntil("the replica catches up", func() bool { return lagging.getReplicaStatus().AppliedIndex >= expectedIndex })
		if count := lagging.process.host.GetStatus().SnapshotCount; count != expectedSnapshotCount {
			c.failf("after downtime=%v the replica installed %d snapshots; expected %d", downtime, count, expectedSnapshotCount)
		}
	}
}

func TestSlowReplicaNeedsOnlyOneSnapshot(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	c.tuning.CheckpointInterval, c.tuning.RetainedLogBytes = 20*time.Millisecond, 1
	c.restartNodes()
	c.diskLatency = 30 * time.Millisecond
	wiped := c.getNode(3)
	wiped.kill()
	wiped.disk = newDisk()
	wiped.start()
	c.waitUntilHealthy()
	if count := wiped.process.host.GetStatus().SnapshotCount; count != 1 {
		c.failf("the replica installed %d snapshots; expected 1", count)
	}
}

func TestReplicaThatAwaitsSnapshotIsNotReady(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	lagging := c.getNode(3)
	c.isolate(lagging)
	c.runFor(5 * time.Second)
	clear(c.partitionedLinks)
	lagging.stalledUntil = c.now + 8*time.Second
	end := c.now + time.Second
	c.stepUntil("a second has passed", func() bool { return c.now >= end || lagging.getReplicaStatus().IsReady })
	if lagging.getReplicaStatus().State != replication.StateCatchingUp {
		c.failf("expected node=%d to be catching up", lagging.id)
	}
	c.waitUntilHealthy()
}

// The data is deleted, so without an error the records would seem not to exist.
func TestReaderFailsAfterSnapshotReplacesItsData(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	lagging := c.getNode(3)
	reader := lagging.process.host.GetReader(c.shards[0])
	c.isolate(lagging)
	c.runFor(5 * time.Second)
	clear(c.partitionedLinks)
	interruptedError := reader.Scan(nil, nil, func(_, _ []byte) bool {
		c.stepUntil("a snapshot is installed", func() bool { return lagging.process.host.GetStatus().SnapshotCount > 0 })
		return false
	})
	c.runFor(time.Second)
	_, getError := reader.Get([]byte{kv.SpaceState, 1})
	_, scanError := loadRegisters(reader)
	for call, err := range map[string]error{"a Scan in progress": interruptedError, "Get": getError, "Scan": scanError} {
		if !errors.Is(err, replication.ErrNoReplica) {
			t.Errorf("%s returned %v; expected ErrNoReplica", call, err)
		}
	}
}

func TestLogStaysBoundedWithIdleShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2, 3)
	c.shards = c.shards[:1]
	c.runFor(20 * time.Second)
	for _, n := range c.nodes {
		names, err := n.disk.fileSystem.List(logDirectory)
		c.requireNoError(err)
		if writtenBytes := n.process.host.GetStatus().LogBytes; len(names) > 5 || writtenBytes < 10*4096 {
			c.failf("node=%d has files %v after writing %d bytes; expected at most 5 for more than 10 segments", n.id, names, writtenBytes)
		}
		n.cutPower()
		n.start()
	}
	c.shards = c.world.Regions.ListShards()
	c.waitUntilHealthy()
}

// restartNodes applies a change of c.tuning.
func (c *cluster) restartNodes() {
	for _, n := range c.nodes {
		n.kill()
		n.start()
	}
	c.waitUntilHealthy()
}

// measureCheckpoints runs for duration. It returns the most shards of node 1 whose durable
// checkpoints advanced at the same instant, and the longest time for which one did not advance.
func (c *cluster) measureCheckpoints(duration time.Duration) (maxShardCount int, longestGap time.Duration) {
	indexes, advancedAt := map[topology.ShardID]uint64{}, map[topology.ShardID]time.Duration{}
	for end := c.now + duration; c.now < end; c.runFor(c.events[0].at - c.now) {
		shardCount := 0
		for _, status := range c.getNode(1).process.host.GetStatus().Replicas {
			if previous, isKnown := indexes[status.Shard]; !isKnown || status.CheckpointIndex > previous {
				if indexes[status.Shard], advancedAt[status.Shard] = status.CheckpointIndex, c.now; isKnown {
					shardCount++
				}
			}
			longestGap = max(longestGap, c.now-advancedAt[status.Shard])
		}
		maxShardCount = max(maxShardCount, shardCount)
	}
	return maxShardCount, longestGap
}

func TestShardsCheckpointInTurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 6, 3)
	// These checkpoints are too small for a flush each, so they become durable together.
	if _, gap := c.measureCheckpoints(5 * time.Second); gap > c.tuning.CheckpointInterval {
		c.failf("a checkpoint did not advance for %v; expected at most CheckpointInterval=%v", gap, c.tuning.CheckpointInterval)
	}
	c.tuning.CheckpointLogBytes = 512
	c.restartNodes()
	if shardCount, gap := c.measureCheckpoints(5 * time.Second); shardCount != 1 || gap > c.tuning.CheckpointInterval/2 {
		c.failf("%d checkpoints advanced at once, and one not for %v; expected 1, and at most %v", shardCount, gap, c.tuning.CheckpointInterval/2)
	}
}

func TestLargeCheckpointsAreRarerWithinTheLimitOnTheLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 6, 3)
	interval := c.tuning.CheckpointInterval
	c.tuning.CheckpointBytesPerSecond = 1
	c.restartNodes()
	if _, gap := c.measureCheckpoints(10 * time.Second); gap < 2*interval || gap > 5*interval {
		c.failf("a checkpoint did not advance for %v; expected 2 to 5 times CheckpointInterval=%v", gap, interval)
	}
	c.tuning.CheckpointLogBytes = 512
	c.restartNodes()
	if _, gap := c.measureCheckpoints(5 * time.Second); gap > interval/2 {
		c.failf("a checkpoint did not advance for %v; expected at most %v", gap, interval/2)
	}
}

func TestRoundsDoNotReadRetainedLogOfUnchangedShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 2, 3)
	c.getNode(3).kill()
	c.runFor(10 * time.Second) // The node's demotion changes every shard.
	host, idleShard := c.getNode(1).process.host, c.shards[1]
	c.shards = c.shards[:1]
	c.runFor(3 * c.tuning.CheckpointInterval)
	initialCount := host.GetLogReadCount(idleShard)
	c.runFor(10 * c.tuning.CheckpointInterval)
	if count := host.GetLogReadCount(idleShard); initialCount == 0 || count != initialCount {
		c.failf("the log read count of idle shard=%s went from %d to %d; expected a positive constant", idleShard, initialCount, count)
	}
}

func TestCaptureStopsAtCutOnEveryReplica(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	shard := c.shards[0]
	for range 20 {
		var indexes []uint64
		cut := encodeProposal(c.proposalCount + 1 + c.random.IntN(3))
		for _, n := range c.nodes {
			n.process.host.CaptureBefore(shard, func(data []byte) bool { return bytes.Compare(data, cut) > 0 },
				func(snapshot kv.Snapshot, index uint64, err error) {
					c.requireNoError(err)
					c.schedule(time.Second, func() {
						registers, err := loadRegisters(snapshot)
						c.requireNoError(errors.Join(err, snapshot.Close()))
						c.recordApply(shard, index, computeDigest(registers), false)
						indexes = append(indexes, index)
					})
				})
		}
		c.waitUntil("the captures finish", func() bool { return len(indexes) == len(c.nodes) })
		if indexes[0] != indexes[1] || indexes[0] != indexes[2] {
			c.failf("one cut gave indexes %v", indexes)
		}
	}
}

// The snapshot skips entries, which may include the cut.
func TestSnapshotFailsWaitingCapture(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	lagging := c.getNode(3)
	c.isolate(lagging)
	c.runFor(5 * time.Second)
	var captureError error
	lagging.process.host.CaptureBefore(c.shards[0], func([]byte) bool { return false }, func(_ kv.Snapshot, _ uint64, err error) { captureError = err })
	clear(c.partitionedLinks)
	if c.waitUntilHealthy(); !errors.Is(captureError, replication.ErrNoReplica) {
		c.failf("the capture ended with %v; expected ErrNoReplica", captureError)
	}
}

func TestCaptureExpires(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	var captureError error
	c.getNode(1).process.host.CaptureBefore(c.shards[0], func([]byte) bool { return false },
		func(_ kv.Snapshot, _ uint64, err error) { captureError = err })
	if c.runFor(31 * time.Second); !errors.Is(captureError, replication.ErrCaptureTimeout) {
		c.failf("the capture ended with %v; expected ErrCaptureTimeout", captureError)
	}
}

func TestDataDirectoryIsNotReused(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	owner := c.getNode(1)
	owner.kill()
	restoredWorld := c.world.Clone()
	restoredWorld.Epoch++
	for id, world := range map[topology.NodeID]*topology.World{2: c.world, owner.id: restoredWorld} {
		log, err := owner.disk.openLog()
		c.requireNoError(err)
		_, err = replication.NewHost(replication.Config{Node: id, World: world, Log: log, Store: owner.disk.store, Random: rand.New(rand.NewPCG(1, 1))})
		if err == nil || !strings.Contains(err.Error(), "belongs to node=1 of epoch=7") {
			t.Errorf("NewHost for node=%d of epoch=%d returned %v", id, world.Epoch, err)
		}
	}
	log, err := owner.disk.openLog()
	c.requireNoError(err)
	if err := replication.Bootstrap(log, owner.disk.store, owner.id, c.world, writeNoRecords); !errors.Is(err, replication.ErrAlreadyBootstrapped) {
		t.Errorf("Bootstrap returned %v; expected ErrAlreadyBootstrapped", err)
	}
}

func TestPendingCaptureDoesNotDelayASnapshot(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 3)
	c.runFor(2 * c.tuning.CheckpointInterval)
	for _, n := range c.nodes[:2] {
		n.process.host.CaptureBefore(c.shards[0], func([]byte) bool { return false }, func(kv.Snapshot, uint64, error) {})
	}
	rebuilt := c.getNode(3)
	rebuilt.restartWithEmptyDisk()
	if c.runFor(10 * time.Second); !rebuilt.getReplicaStatus().IsReady {
		c.failf("node=%d has state=%s after 10 s; expected it to be ready", rebuilt.id, rebuilt.getReplicaStatus().State)
	}
}
