package replication_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// The cluster's comparison of the replicas fails if an entry that only the discarded logs have is lost.
func TestDiscardedMajorityOutsideThePlacementIsSalvaged(t *testing.T) {
	t.Parallel()
	for name, changePlacement := range map[string]func(*cluster){
		"move":                func(c *cluster) { c.moveShard(c.shards[0], 1) },
		"intact node departs": func(c *cluster) { c.replaceRunningNode(c.getNode(1)) },
		"damaged nodes depart": func(c *cluster) {
			c.replaceRunningNode(c.getNode(2))
			c.replaceRunningNode(c.getNode(3))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, liveState := newCluster(t, 1, 1, 3, 3), kv.NewPrefixRange(kv.SpaceState)
			c.retainedUnitCount = 1000
			for _, n := range c.nodes[3:] {
				n.kill()
			}
			changePlacement(c)
			c.runFor(3 * time.Second)
			c.getNode(1).kill()
			c.runFor(20 * time.Millisecond)
			for _, n := range c.nodes[1:3] {
				n.kill()
				n.damageTable(liveState, liveState, isAnyKey)
			}
			for _, n := range c.nodes {
				n.start()
			}
			c.runStateSalvage(20 * time.Second)
			c.waitUntilHealthy()
		})
	}
}

func TestSalvageCopyOfADeletedReplicaIsNotInstalled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3, 3)
	shard, source := c.shards[0], c.getNode(1)
	c.runFor(2 * time.Second)
	log, err := wal.ReadBatches(source.disk.fileSystem, logDirectory)
	c.requireNoError(err)
	store := source.disk.store.NewSnapshot()
	metadata, err := replicastore.LoadMetadata(&replicastore.Reader{Source: store, Prefix: formatBootstrapKey(shard, nil)})
	c.requireNoError(err)
	c.moveShard(shard, 1)
	c.waitUntilHealthy()
	for _, n := range c.nodes {
		n.kill()
	}
	source.salvageCopies, source.salvagedLogs = append(source.salvageCopies, damagedCopy{store, kv.Range{}, isAnyKey}), [][]wal.Batch{log}
	source.start()
	c.runFor(10 * time.Second)
	host := source.process.host
	if replicas, shards := host.GetStatus().Replicas, host.ListStatelessShards(); len(replicas)+len(shards)+len(host.Repair().ListSalvagedStates()) > 0 {
		c.failf("the source has replicas=%v and stateless_shards=%v; expected neither, and no salvaged state", replicas, shards)
	}

	// The log of a life before a restore may have a higher term than the tombstone.
	logs, err := replication.DecodeSalvagedLogs(source.id, source.salvagedLogs)
	c.requireNoError(err)
	logs[shard].Entries[0].Term = new(uint64(1000))
	host.SetSalvagedLogs(logs)
	if len(host.ListStatelessShards()) != 1 || host.AdmitRebuiltState(shard, metadata) || len(host.ListStatelessShards()) != 0 {
		c.failf("expected the tombstone to refuse the state of index=%d, and to end its rebuild", metadata.Applied.Index)
	}
}
