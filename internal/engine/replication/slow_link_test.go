package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
)

// measureCatchUp starts target behind a link of bytesPerSecond, and returns what the other nodes send until it is healthy.
func (c *cluster) measureCatchUp(target *node, bytesPerSecond int) (sentBytes int) {
	c.isIdle, target.bulkBytesPerSecond = true, bytesPerSecond
	target.start()
	for deadline := c.now + 10*time.Minute; !target.isHealthy() && c.now < deadline; {
		c.runFor(time.Second)
	}
	if !target.isHealthy() {
		c.failf("node=%d has not caught up at bytes_per_second=%d", target.id, bytesPerSecond)
	}
	return target.receivedBulkBytes
}

// A page, a window of chunks or a pair of history chunks takes longer than the shortest timeout.
func TestSlowLinkCarriesFewDuplicates(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		bytesPerSecond int
		start          func(*testing.T) *cluster
	}{
		"archive": {2 << 10, func(t *testing.T) *cluster {
			c := newArchivingCluster(t, 3, 1<<20)
			c.getNode(3).kill()
			c.runFor(time.Minute)
			return c
		}},
		"snapshot": {2 << 10, func(t *testing.T) *cluster { return startWithEmptyThirdDisk(t, livePagePrefix) }},
		"history":  {4 << 10, func(t *testing.T) *cluster { return startWithEmptyThirdDisk(t, agedPagePrefix) }},
	} {
		for _, version := range []format.Version{format.Version3, format.Version4} {
			t.Run(fmt.Sprintf("%s in version %d", name, version), func(t *testing.T) {
				t.Parallel()
				fast, slow := test.start(t), test.start(t)
				fast.setClusterVersion(version)
				slow.setClusterVersion(version)
				neededBytes, sentBytes := fast.measureCatchUp(fast.getNode(3), 1<<30), slow.measureCatchUp(slow.getNode(3), test.bytesPerSecond)
				if t.Logf("needed_bytes=%d sent_bytes=%d", neededBytes, sentBytes); sentBytes > neededBytes*3/2 {
					t.Errorf("the slow link was given sent_bytes=%d; expected at most 1.5 times the %d of a fast one", sentBytes, neededBytes)
				}
			})
		}
	}
}

func startWithEmptyThirdDisk(t *testing.T, pagePrefix []byte) *cluster {
	c := newCluster(t, 1, 1, 3)
	c.addPages(c.shards[0], pagePrefix, 1000)
	c.tuning.SnapshotChunkBytes = 1 << 10
	c.restartNodes()
	c.getNode(3).kill()
	c.getNode(3).disk = newDisk()
	return c
}
