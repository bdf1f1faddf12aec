package replication_test

import (
	"testing"
	"time"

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

func TestReplicasWithDifferentDamageRepairEachOther(t *testing.T) {
	t.Parallel()
	for name, formatBound := range map[string]func(index int) []byte{
		"pages": func(index int) []byte { return []byte{kv.SpaceHistory, 'P', 0, 0, byte(index)} },
		"units": func(index int) []byte { return formatUnitPrefix(uint64(index+1) * rowsPerUnit) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newAgedCluster(t, 3)
			c.retainedUnitCount = 1000 // No unit has been pruned yet. Pruning would end the damage without a repair.
			c.runFor(5 * time.Second)
			// Each range overlaps the next, so neither peer has all that the second replica lacks.
			for index, damaged := range c.nodes {
				damaged.kill()
				damaged.loseKeys(c.shards[0], kv.Range{Lower: formatBound(index), Upper: formatBound(index + 2)})
				damaged.start()
			}
			if c.waitUntilHealthy(); c.countFullCopies() != 3 {
				c.failf("the shard has %d full copies; expected 3", c.countFullCopies())
			}
			c.checkRows()
		})
	}
}

func TestRangeThatEveryReplicaLostStaysMissing(t *testing.T) {
	t.Parallel()
	c := newAgedCluster(t, 3)
	for index, damaged := range c.nodes {
		damaged.kill()
		damaged.loseKeys(c.shards[0], kv.Range{Lower: []byte{kv.SpaceHistory, 'P', 0, 0, byte(index)}, Upper: []byte{kv.SpaceHistory, 'P', 0, 0, byte(index + 3)}})
		damaged.start()
	}
	if c.runFor(20 * time.Second); c.countFullCopies() != 0 {
		c.failf("the shard has %d full copies; expected 0", c.countFullCopies())
	}
}
