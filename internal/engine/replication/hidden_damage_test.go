package replication_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
)

// Readiness does not wait for the scrub of a large history, so its damage can appear after the next disk fault.
func TestDamagedHistoryFoundDuringAnotherRebuildLosesNothing(t *testing.T) {
	t.Parallel()
	c := newAgedCluster(t, 3)
	damaged, replaced := c.getNode(1), c.getNode(3)
	replaced.replaceDisk()
	replaced.waitUntilCopying()
	damaged.kill()
	damaged.loseKeys(c.shards[0], kv.NewPrefixRange(kv.SpaceHistory, 'P', 0, 0, 3))
	damaged.start()
	c.waitUntilWritable()
	if c.waitUntilHealthy(); c.countFullCopies() != 3 {
		c.failf("the shard has %d full copies; expected 3", c.countFullCopies())
	}
	c.checkRows()
}

func TestReplicaKeepsItsIdentityAfterLosingItsRepairableRanges(t *testing.T) {
	t.Parallel()
	c := newAgedCluster(t, 3)
	damaged := c.getNode(1)
	expected := damaged.getReplicaStatus().Replica
	repairable, err := damaged.process.host.ListRepairableRanges()
	c.requireNoError(err)
	if len(repairable) == 0 {
		c.failf("no range is repairable")
	}
	damaged.kill()
	for _, keys := range repairable {
		damaged.loseKeys(c.shards[0], kv.Range{Lower: keys.Lower[kv.ReplicaPrefixSizeBytes:], Upper: keys.Upper[kv.ReplicaPrefixSizeBytes:]})
	}
	damaged.start()
	if c.waitUntilHealthy(); damaged.getReplicaStatus().Replica != expected || c.countFullCopies() != 3 {
		c.failf("the replica is %v with %d full copies in the cell; expected %v and 3", damaged.getReplicaStatus().Replica, c.countFullCopies(), expected)
	}
}
