package replication_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// newArchivingCluster has one shard, which node 1 leads, and keeps no checkpointed log in memory.
func newArchivingCluster(t *testing.T, nodeCount, archivedLogBytes int) *cluster {
	c := newSingleShardCluster(t, nodeCount)
	c.tuning.ArchivedLogBytes, c.tuning.RetainedLogBytes = archivedLogBytes, 1
	c.restartNodes()
	c.waitUntil("node 1 leads", func() bool { return c.findLeader(c.shards[0]) == c.getNode(1) })
	return c
}

// getArchivedBytes returns the size of the archived log in the node's store.
func (n *node) getArchivedBytes() (sizeBytes int) {
	n.cluster.requireNoError(n.disk.store.Scan(nil, nil, func(key, value []byte) bool {
		if suffix := key[kv.ReplicaPrefixSizeBytes:]; len(suffix) > 2 && suffix[0] == kv.SpaceReplica && !bytes.HasPrefix(key, replicastore.OwnerKey) {
			sizeBytes += len(value)
		}
		return true
	}))
	return sizeBytes
}

func (n *node) requireSnapshotCount(expected uint64) {
	n.cluster.t.Helper()
	if count := n.process.host.GetStatus().SnapshotCount; count != expected {
		n.cluster.failf("node=%d installed %d snapshots; expected %d", n.id, count, expected)
	}
}

func TestArchiveExistsOnlyWhileReplicaLags(t *testing.T) {
	t.Parallel()
	c := newArchivingCluster(t, 3, 1<<20)
	leader, lagging := c.getNode(1), c.getNode(3)
	requireEmptyArchive := func() {
		c.runFor(3 * c.tuning.CheckpointInterval)
		for _, n := range c.nodes {
			if sizeBytes := n.getArchivedBytes(); sizeBytes != 0 {
				c.failf("node=%d has archived_bytes=%d while all replicas keep up", n.id, sizeBytes)
			}
		}
	}
	requireEmptyArchive()
	lagging.kill()
	c.runFor(time.Minute)
	archivedBytes := leader.getArchivedBytes()
	if names, err := leader.disk.fileSystem.List(logDirectory); err != nil || len(names) > 6 || archivedBytes == 0 {
		c.failf("node=1 has log files %v, archived_bytes=%d and error=%v; expected at most 6 files and an archive", names, archivedBytes, err)
	}
	lagging.start()
	c.waitUntilHealthy()
	lagging.requireSnapshotCount(0)
	if sentBytes := int(leader.process.host.GetStatus().BulkBytes); sentBytes == 0 || sentBytes > archivedBytes {
		c.failf("node=1 sent bulk_bytes=%d; expected at most archived_bytes=%d", sentBytes, archivedBytes)
	}
	requireEmptyArchive()
}

func TestArchiveSurvivesRestartsAndLeaderChanges(t *testing.T) {
	t.Parallel()
	c := newArchivingCluster(t, 3, 1<<20)
	lagging := c.getNode(3)
	lagging.kill()
	c.runFor(time.Minute)
	c.disorderRate, c.diskLatency = 0.02, 10*time.Millisecond
	lagging.start()
	c.waitUntil("node 3 leaves quarantine", func() bool { return lagging.getReplicaStatus().Leader != 0 })
	for _, id := range []int{0, 1, 2, 0, 1} {
		appliedIndex := lagging.getReplicaStatus().AppliedIndex
		c.stepUntil("node 3 progresses", func() bool { return lagging.getReplicaStatus().AppliedIndex > appliedIndex+100 })
		lagging.requireSnapshotCount(0)
		c.nodes[id].kill()
		c.nodes[id].start()
	}
	c.waitUntilHealthy()
	lagging.requireSnapshotCount(0)
}

func TestArchiveIsBounded(t *testing.T) {
	t.Parallel()
	const limitBytes = 8 << 10
	c := newArchivingCluster(t, 3, limitBytes)
	lagging := c.getNode(3)
	lagging.kill()
	for range 30 {
		if c.runFor(time.Second); c.getNode(1).getArchivedBytes() > limitBytes {
			c.failf("node=1 has archived_bytes=%d; expected at most %d", c.getNode(1).getArchivedBytes(), limitBytes)
		}
	}
	lagging.start()
	c.waitUntilHealthy()
	lagging.requireSnapshotCount(1)
}

func TestArchiveLeavesMostOfTheDiskFree(t *testing.T) {
	t.Parallel()
	// A zero would select the default.
	for availableBytes, expected := range map[uint64]int{0: 1, 4 << 30: 1 << 30, 1 << 40: 16 << 30} {
		if actual := replication.GetArchivedLogBytes(availableBytes); actual != expected {
			t.Errorf("GetArchivedLogBytes(%d) returned %d; expected %d", availableBytes, actual, expected)
		}
	}
}

// The archive begins after what the replica had acknowledged, which is later than the commit index on its disk.
func TestLeaderOfLaterTermSendsArchive(t *testing.T) {
	t.Parallel()
	c := newArchivingCluster(t, 3, 1<<20)
	lagging := c.getNode(3)
	c.runFor(2 * time.Second)
	lagging.kill()
	c.runFor(5 * time.Second)
	c.getNode(2).pausedUntil = c.now + 2*time.Second
	c.runFor(5 * time.Second)
	lagging.start()
	c.waitUntilHealthy()
	lagging.requireSnapshotCount(0)
}

func TestEntriesAreStoredOnlyForAnUploadThatStalls(t *testing.T) {
	t.Parallel()
	c := newArchivingCluster(t, 3, 1<<20)
	c.tuning.RetainedLogBytes, c.tuning.CheckpointInterval = 1<<20, 2*time.Second
	c.restartNodes()
	shard, leader := c.shards[0], c.findLeader(c.shards[0])
	for _, n := range c.nodes {
		n.process.host.SetUploading(true)
	}
	var uploadedIndex uint64
	for secondCount := range 20 {
		uploadedIndex = leader.getReplicaStatus().AppliedIndex
		leader.process.host.SetUploadedIndex(shard, uploadedIndex)
		if c.runFor(time.Second); secondCount > 5 && leader.getArchivedBytes() > 0 {
			c.failf("the leader stores archived_bytes=%d for an upload that lags by 1 s", leader.getArchivedBytes())
		}
	}
	c.runFor(20 * time.Second)
	if _, isComplete := leader.process.host.ReadLogTail(shard, uploadedIndex, 1<<20); !isComplete {
		c.failf("a standby cannot get the entries after uploaded_index=%d", uploadedIndex)
	}
	for _, n := range c.nodes {
		n.kill()
		n.start()
		log, err := n.process.host.ReadAppliedLog(shard, uploadedIndex, 1)
		c.requireNoError(err)
		c.requireNoError(log.LoadStored(n.disk.store, uploadedIndex, 1))
	}
}

// A replica that suspects its leader drops that leader's appends, which is no reason for a snapshot.
func TestStallOfTheLeaderDuringTheCatchUpCausesNoSnapshot(t *testing.T) {
	t.Parallel()
	for duration := 50 * time.Millisecond; duration < 80*time.Millisecond; duration += 2 * time.Millisecond {
		c := newCluster(t, 1, 1, 3)
		c.tuning.ArchivedLogBytes, c.tuning.RetainedLogBytes = 1<<20, 1
		c.restartNodes()
		lagging := c.getNode(3)
		lagging.kill()
		c.runFor(8 * time.Second)
		leader := c.findLeader(c.shards[0])
		lagging.start()
		c.stepUntil("the leader sends the archive", c.newBulkWatcher(leader, 1<<10))
		leader.pausedUntil = c.now + duration
		c.waitUntilHealthy()
		lagging.requireSnapshotCount(0)
	}
}

func TestNewReplicasGetTheEntriesThatAnUploadLacks(t *testing.T) {
	t.Parallel()
	for _, stallDuration := range []time.Duration{0, 20 * time.Second} {
		c := newCluster(t, 1, 1, 3, 3)
		c.tuning.ArchivedLogBytes, c.tuning.RetainedLogBytes = 1<<20, 1
		c.restartNodes()
		c.runFor(time.Second)
		shard, leader := c.shards[0], c.findLeader(c.shards[0])
		for _, n := range c.nodes {
			n.process.host.SetUploading(true)
		}
		uploadedIndex := leader.getReplicaStatus().AppliedIndex
		leader.process.host.SetUploadedIndex(shard, uploadedIndex)
		c.runFor(stallDuration)
		c.moveShard(shard, 1)
		c.waitUntilHealthy()
		for _, n := range c.nodes[3:] {
			n.requireBacklog(uploadedIndex)
			n.process.host.SetUploading(false)
		}
		c.runFor(3 * c.tuning.CheckpointInterval)
		for _, n := range c.nodes[3:] {
			if sizeBytes := n.getArchivedBytes(); sizeBytes != 0 {
				c.failf("node=%d has archived_bytes=%d that no upload needs", n.id, sizeBytes)
			}
		}
	}
}

func TestReplicaThatReusesItsHistoryKeepsTheEntriesThatAnUploadLacks(t *testing.T) {
	t.Parallel()
	c := newArchivingCluster(t, 3, 32<<10)
	leader, lagging := c.getNode(1), c.getNode(3)
	c.addPages(c.shards[0], agedPagePrefix, agedPageCount)
	lagging.kill()
	c.waitUntil("the archive is half full", func() bool { return leader.getArchivedBytes() > 16<<10 })
	c.waitUntil("the archive overflows", func() bool { return leader.getArchivedBytes() < 8<<10 })
	uploadedIndex := leader.getReplicaStatus().AppliedIndex
	leader.process.host.SetUploading(true)
	leader.process.host.SetUploadedIndex(c.shards[0], uploadedIndex)
	c.runFor(2 * time.Second)
	lagging.start()
	lagging.process.host.SetUploading(true)
	c.waitUntilHealthy()
	if count := lagging.process.host.GetStatus().HistoryReuseCount; count != 1 {
		c.failf("node=3 has history_reuse_count=%d; expected 1", count)
	}
	lagging.requireBacklog(uploadedIndex)
}

// requireBacklog checks that the node could upload every applied entry after uploadedIndex, and knows where they start.
func (n *node) requireBacklog(uploadedIndex uint64) {
	c, shard := n.cluster, n.cluster.shards[0]
	c.t.Helper()
	for previousIndex, appliedIndex := uploadedIndex, n.getReplicaStatus().AppliedIndex; previousIndex < appliedIndex; {
		log, err := n.process.host.ReadAppliedLog(shard, previousIndex, 1<<10)
		c.requireNoError(errors.Join(err, log.LoadStored(n.disk.store, previousIndex, 1<<10)))
		previousIndex += uint64(len(log.Entries))
	}
	backlog, err := n.process.host.ReadBacklog(shard)
	entries, loadErr := backlog.LoadEntries(n.disk.store)
	if c.requireNoError(errors.Join(err, loadErr)); entries[0].GetIndex() > uploadedIndex+1 {
		c.failf("node=%d has a backlog from index=%d; expected at most %d", n.id, entries[0].GetIndex(), uploadedIndex+1)
	}
}
