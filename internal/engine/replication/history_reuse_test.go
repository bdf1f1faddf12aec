package replication_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// scatteredPagePrefix has history that rowLayout does not declare final.
var scatteredPagePrefix = []byte{kv.SpaceHistory, 'S'}

// newClusterWithMissedArchive returns a cluster whose node 3 is down, and needs a snapshot.
func newClusterWithMissedArchive(t *testing.T, pagePrefix []byte) *cluster {
	c := newArchivingCluster(t, 3, 1)
	c.addPages(c.shards[0], pagePrefix, agedPageCount)
	c.addPages(c.shards[0], livePagePrefix, 100)
	c.getNode(3).kill()
	c.runFor(5 * time.Second)
	return c
}

func (n *node) countPages(pagePrefix []byte) (pageCount int) {
	n.cluster.requireNoError(kv.ScanPrefix(n.process.host.GetReader(n.cluster.shards[0]), pagePrefix, func(_, _ []byte) error {
		pageCount++
		return nil
	}))
	return pageCount
}

func TestReplicaThatMissedTheArchiveReceivesOnlyNewHistory(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		pagePrefix  []byte
		missedCount int
	}{{agedPagePrefix, 0}, {scatteredPagePrefix, 0}, {scatteredPagePrefix, 20}} {
		c := newClusterWithMissedArchive(t, test.pagePrefix)
		var missed kv.Batch
		for index := range test.missedCount {
			missed.Set(append(binary.BigEndian.AppendUint32(test.pagePrefix[:2:2], uint32(index*agedPageCount/test.missedCount)), 1), []byte("missed"))
		}
		for _, n := range c.nodes[:2] {
			c.requireNoError(n.disk.store.Write(replicastore.GetPrefix(c.shards[0], 1), &missed))
		}
		restarted, writtenBytes := c.getNode(3), 0
		c.wrapStore = func(n *node) storage.Store { return countingStore{n.disk.store, &writtenBytes} }
		restarted.start()
		c.waitUntilHealthy()
		restarted.requireSnapshotCount(1)
		sentBytes := int(c.getNode(1).process.host.GetStatus().BulkBytes + c.getNode(2).process.host.GetStatus().BulkBytes)
		if historyBytes := agedPageCount * historyPageSizeBytes; max(writtenBytes, sentBytes) > historyBytes/5 {
			t.Errorf("prefix=%q: the replica received sent_bytes=%d and stored written_bytes=%d, although it had history_bytes=%d", test.pagePrefix, sentBytes, writtenBytes, historyBytes)
		}
		if pageCount := restarted.countPages(test.pagePrefix); pageCount != agedPageCount+test.missedCount {
			t.Errorf("prefix=%q: the replica has page_count=%d; expected %d", test.pagePrefix, pageCount, agedPageCount+test.missedCount)
		}
		c.checkRows()
	}
}

// Whichever generation a restart finds, the replica keeps its identity and ends with the whole state, once.
func TestRestartAtEachStepOfHistoryReuse(t *testing.T) {
	t.Parallel()
	for stepCount, isReused := 0, false; !isReused; stepCount += 1 + stepCount/8 {
		c := newClusterWithMissedArchive(t, agedPagePrefix)
		restarted := c.getNode(3)
		restarted.start()
		c.stepUntil("node 3 installs a snapshot", func() bool { return restarted.process.host.GetStatus().SnapshotCount > 0 })
		remainingCount, replica := stepCount, restarted.getReplicaStatus().Replica
		c.stepUntil("the steps have passed", func() bool {
			remainingCount--
			return remainingCount < 0
		})
		if isReused = restarted.process.host.GetStatus().HistoryReuseCount > 0; stepCount%2 == 0 {
			c.requireNoError(restarted.disk.store.Flush())
		}
		restarted.kill()
		restarted.start()
		c.waitUntilHealthy()
		c.checkRows()
		if !restarted.hasAllPages() || restarted.countPages(livePagePrefix) != 100 || restarted.getReplicaStatus().Replica != replica {
			c.failf("after a restart at step_count=%d, node=3 lacks pages or has lost replica=%d", stepCount, replica)
		}
	}
}
