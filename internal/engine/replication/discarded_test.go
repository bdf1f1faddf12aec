package replication_test

import (
	"errors"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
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

// moveShardAndKeepSalvageCopy moves the first shard to the second cell, and kills all nodes.
// It gives node 1 a salvage copy of its deleted replica, whose metadata it returns.
func (c *cluster) moveShardAndKeepSalvageCopy() replicastore.Metadata {
	shard, source := c.shards[0], c.getNode(1)
	c.runFor(2 * time.Second)
	log, err := wal.ReadBatches(source.disk.fileSystem, logDirectory)
	c.requireNoError(err)
	store := source.disk.store.NewSnapshot()
	metadata, err := replicastore.LoadMetadata(&replicastore.Reader{Source: store, Prefix: formatBootstrapKey(shard, nil)})
	c.requireNoError(err)
	c.moveShard(shard, 1)
	c.waitUntilHealthy()
	c.waitUntil("the source has deleted its replica", func() bool { return len(source.process.host.GetStatus().Replicas) == 0 })
	c.runFor(time.Second)
	c.requireNoError(source.disk.store.Flush()) // Otherwise the crash undoes the deletion.
	for _, n := range c.nodes {
		n.kill()
	}
	source.salvageCopies, source.salvagedLogs = append(source.salvageCopies, damagedCopy{store, kv.Range{}, isAnyKey}), [][]wal.Batch{log}
	return metadata
}

func TestSalvageCopyOfADeletedReplicaIsNotInstalled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3, 3)
	shard, source, metadata := c.shards[0], c.getNode(1), c.moveShardAndKeepSalvageCopy()
	source.start()
	c.runFor(10 * time.Second)
	host := source.process.host
	if replicas, shards := host.GetStatus().Replicas, host.ListStatelessShards(); len(replicas)+len(shards)+len(host.Repair().ListSalvagedStates()) > 0 {
		c.failf("the source has replicas=%v and stateless_shards=%v; expected neither, and no salvaged state", replicas, shards)
	}

	// The state is checked even if the log starts after the tombstone.
	logs, err := replication.DecodeSalvagedLogs(source.id, source.salvagedLogs)
	c.requireNoError(err)
	logs[shard].Entries[0].Term = new(uint64(1000))
	host.SetSalvagedLogs(logs)
	if len(host.ListStatelessShards()) != 1 || host.AdmitRebuiltState(shard, metadata) || len(host.ListStatelessShards()) != 0 {
		c.failf("expected the tombstone to refuse the state of index=%d, and to end its rebuild", metadata.Applied.Index)
	}
}

func TestReturningShardDoesNotInstallADeletedReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3, 3)
	shard, source, metadata := c.shards[0], c.getNode(1), c.moveShardAndKeepSalvageCopy()
	c.moveShard(shard, 0)
	source.start()
	c.runFor(10 * time.Second)
	host := source.process.host
	laterMetadata := metadata
	laterMetadata.Configuration.Position.Term += 1000
	if !host.AdmitRebuiltState(shard, laterMetadata) {
		c.failf("the empty group refused a state whose membership is after the tombstone")
	}
	if host.AdmitRebuiltState(shard, metadata) || len(host.ListSalvagedStates())+len(host.ListStatelessShards()) != 0 {
		c.failf("expected the tombstone to refuse the state of index=%d, and to end its rebuild", metadata.Applied.Index)
	}
	for _, n := range c.nodes[1:] {
		n.start()
	}
	c.waitUntilHealthy()
}

func TestRefusedOldCopyLeavesTheRebuildOfALaterReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3, 3)
	shard, source, metadata := c.shards[0], c.getNode(1), c.moveShardAndKeepSalvageCopy()
	c.moveShard(shard, 0)
	source.start()
	c.runFor(10 * time.Second)
	if source.process.host.AdmitRebuiltState(shard, metadata) {
		c.failf("expected the tombstone to refuse the state of index=%d", metadata.Applied.Index)
	}
	var failure error
	if metadata.Configuration.Position.Term += 1000; !source.process.host.AdmitRebuiltState(shard, metadata) {
		failure = errors.New("the node then refuses a state whose membership is after the tombstone")
	}
	expectedfailure.Require(t, "fixes21a-1", failure)
}

func TestReplicaDeletedInVersion4IsNotInstalled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3, 3) // This seed starts in cluster version 3.
	c.setClusterVersion(format.Version4)
	shard, source, metadata := c.shards[0], c.getNode(1), c.moveShardAndKeepSalvageCopy()
	c.moveShard(shard, 0)
	source.start()
	c.runFor(10 * time.Second)
	var failure error
	if source.process.host.AdmitRebuiltState(shard, metadata) {
		failure = errors.New("the node admits the state of a replica that it deleted without a tombstone")
	}
	expectedfailure.Require(t, "fixes19a-3", failure)
}

func TestTombstoneOfAnEarlierLifeDoesNotPreventARebuild(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3, 3)
	shard, source, metadata := c.shards[0], c.getNode(1), c.moveShardAndKeepSalvageCopy()
	source.start()
	logs, err := replication.DecodeSalvagedLogs(source.id, source.salvagedLogs)
	c.requireNoError(err)
	// A restore restarts the terms, so this position has a lower term than the tombstone.
	start := replicastore.Position{Term: 1, Index: replicastore.GetNextLifeIndex(metadata.Applied.Index) + 1}
	logs[shard].Entries[0].Term, logs[shard].Entries[0].Index, metadata.Configuration.Position = &start.Term, &start.Index, start
	if source.process.host.SetSalvagedLogs(logs); !source.process.host.AdmitRebuiltState(shard, metadata) {
		c.failf("the tombstone of an earlier life refused the state with position=%v", start)
	}
}

func TestSalvagedLogWithoutAGroupIsNeededUntilALeaderConfirmsTheAbsence(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3, 3) // This seed starts in cluster version 3.
	c.setClusterVersion(format.Version4)
	c.moveShardAndKeepSalvageCopy()
	for _, n := range c.nodes {
		n.start()
	}
	for _, version := range []format.Version{format.Version4, format.Version5} {
		c.setClusterVersion(version)
		c.runFor(5 * time.Second)
		if actual, expected := c.getNode(1).process.host.MayNeedSalvagedLogs(), version == format.Version4; actual != expected {
			c.failf("MayNeedSalvagedLogs=%t in cluster_version=%d; expected %t", actual, version, expected)
		}
	}
}
