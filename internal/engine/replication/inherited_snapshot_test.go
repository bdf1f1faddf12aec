package replication_test

import (
	"testing"
	"time"
)

const pagedSnapshotSizeBytes = 1000 * historyPageSizeBytes

// startSlowSnapshot returns once node 5 has three quarters of a snapshot that takes 10 s. Only the archive has the log after it.
func startSlowSnapshot(t *testing.T) (c *cluster, sender, recipient *node) {
	c = newSingleShardCluster(t, 5)
	c.addPages(c.shards[0], livePagePrefix, 1000)
	c.tuning.SnapshotChunkBytes, c.tuning.ArchivedLogBytes, c.tuning.RetainedLogBytes = 1<<10, 1<<20, 1
	c.restartNodes()
	recipient = c.getNode(5)
	recipient.bulkBytesPerSecond = pagedSnapshotSizeBytes / 10
	recipient.restartWithEmptyDisk()
	c.stepUntil("most of the snapshot has arrived", func() bool { return recipient.receivedBulkBytes >= pagedSnapshotSizeBytes*3/4 })
	return c, c.findLeader(c.shards[0]), recipient
}

func TestSnapshotContinuesAfterAChangeOfLeader(t *testing.T) {
	t.Parallel()
	for name, changeLeader := range map[string]func(*node){
		"handover": func(sender *node) { sender.process.runCycle(sender.process.host.BeginDrain) },
		"pause":    func(sender *node) { sender.pausedUntil = sender.cluster.now + 800*time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, sender, recipient := startSlowSnapshot(t)
			electionCount := c.countElections()
			changeLeader(sender)
			c.stepUntil("a snapshot is installed", func() bool { return recipient.process.host.GetStatus().SnapshotCount > 0 })
			if recipient.receivedBulkBytes > pagedSnapshotSizeBytes*3/2 || c.countElections() == electionCount {
				c.failf("received_bytes=%d for a snapshot of about %d, after %d elections", recipient.receivedBulkBytes, pagedSnapshotSizeBytes, c.countElections()-electionCount)
			}
			recipient.bulkBytesPerSecond = 0
			c.waitUntilHealthy()
			if count := recipient.process.host.GetStatus().SnapshotCount; count != 1 {
				c.failf("snapshot_count=%d; expected 1", count)
			}
		})
	}
}

func TestNextLeaderSendsASnapshotIfTheSenderHasStopped(t *testing.T) {
	t.Parallel()
	c, sender, recipient := startSlowSnapshot(t)
	sender.cutPower()
	recipient.bulkBytesPerSecond = 0
	if c.runFor(3 * time.Second); recipient.process.host.GetStatus().SnapshotCount == 0 {
		c.failf("node=5 has no snapshot 3s after its sender has stopped")
	}
}
