package replication_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/repair"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

const verifiedPageCount = 600

// latentDamageStore fails each scan of a snapshot that reaches damagedKey, which has no replica prefix.
type latentDamageStore struct {
	storage.Store
	damagedKey []byte
}

type latentDamageSnapshot struct {
	kv.Snapshot
	damagedKey []byte
}

func (s latentDamageStore) NewSnapshot() kv.Snapshot {
	return latentDamageSnapshot{s.Store.NewSnapshot(), s.damagedKey}
}

func (s latentDamageSnapshot) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	isDamaged := false
	err := s.Snapshot.Scan(lower, upper, func(key, value []byte) bool {
		isDamaged = slices.Equal(key[kv.ReplicaPrefixSizeBytes:], s.damagedKey)
		return !isDamaged && visit(key, value)
	})
	if isDamaged {
		return storage.ErrCorrupt
	}
	return err
}

func formatAgedPageKey(index int) []byte {
	return binary.BigEndian.AppendUint32(agedPagePrefix[:2:2], uint32(index))
}

func newVerificationCluster(t *testing.T, seed uint64, shardCount int, version format.Version) *cluster {
	c := newCluster(t, 3*seed, shardCount, 3)
	c.changeWorld(func(world *topology.World) { world.ClusterVersion = version })
	for _, shard := range c.shards {
		c.addHistoryPages(shard, verifiedPageCount)
	}
	c.runFor(2 * time.Second)
	return c
}

func runVerificationCases(t *testing.T, run func(t *testing.T, version format.Version, lost kv.Range)) {
	for _, version := range []format.Version{format.Version3, format.Version4} {
		for name, lost := range map[string]kv.Range{"state": kv.NewPrefixRange(kv.SpaceState, 0), "history": kv.NewPrefixRange(agedPagePrefix...)} {
			t.Run(fmt.Sprintf("%s in version %d", name, version), func(t *testing.T) {
				t.Parallel()
				run(t, version, lost)
			})
		}
	}
}

func TestPeersWithLatentDamageConfirmNoHistory(t *testing.T) {
	t.Parallel()
	runVerificationCases(t, func(t *testing.T, version format.Version, lost kv.Range) {
		for _, pageIndex := range []int{0, verifiedPageCount / 2, verifiedPageCount - 1} {
			c := newVerificationCluster(t, 1, 1, version)
			c.isFatalExpected = true
			c.wrapStore = func(n *node) storage.Store {
				if n.id == 1 {
					return n.disk.store
				}
				return latentDamageStore{n.disk.store, formatAgedPageKey(pageIndex)}
			}
			c.restartAllWith(func(index int, n *node) {
				if index == 0 {
					n.loseKeys(c.shards[0], lost)
				}
			})
			if c.nodes[0].pollPeerHistory(20 * time.Second) {
				t.Errorf("ConfirmPeerHistory=true, although no peer can read page_index=%d", pageIndex)
			}
		}
	})
}

// The peer that has read the first pages stops, and the other cannot read them.
func TestVerificationDoesNotCombinePeers(t *testing.T) {
	t.Parallel()
	c := newVerificationCluster(t, 1, 1, format.Version3)
	c.isFatalExpected = true
	damaged, stopped, latent := c.nodes[0], c.nodes[1], c.nodes[2]
	c.wrapStore = func(n *node) storage.Store {
		if n != latent {
			return n.disk.store
		}
		return latentDamageStore{n.disk.store, formatAgedPageKey(verifiedPageCount - 1)}
	}
	c.restartAllWith(func(index int, n *node) {
		if n == damaged {
			n.loseKeys(c.shards[0], kv.NewPrefixRange(agedPagePrefix...))
		}
	})
	damaged.bulkBytesPerSecond = 2000
	c.partitionBothWays(damaged, latent)
	if !damaged.pollPeerHistory(20 * time.Second) {
		c.failf("ConfirmPeerHistory=false; expected node=%d to confirm", stopped.id)
	}
	stopped.kill()
	clear(c.partitionedLinks)
	damaged.pollPeerHistory(100 * time.Millisecond)
	if c.runFor(1100 * time.Millisecond); damaged.pollPeerHistory(20 * time.Second) {
		c.failf("ConfirmPeerHistory=true, although the only running peer cannot read the last page")
	}
}

func TestVerificationStoresNoHistoryAndTheRepairFollows(t *testing.T) {
	t.Parallel()
	runVerificationCases(t, func(t *testing.T, version format.Version, lost kv.Range) {
		for seed := range uint64(8) {
			c := newVerificationCluster(t, seed, 3, version)
			damaged := c.nodes[0]
			damaged.kill()
			for _, shard := range c.shards {
				damaged.loseKeys(shard, lost)
			}
			damaged.isDiskNearlyFull, damaged.extraLatency, c.disorderRate = true, 15*time.Millisecond, 0.01*float64(seed%2)
			damaged.start()
			if !damaged.pollPeerHistory(2 * time.Minute) {
				c.failf("seed=%d: ConfirmPeerHistory=false; expected true", seed)
			}
			storedCount := 0
			c.requireNoError(damaged.disk.store.Scan([]byte{0, 0, 0, 1}, nil, func(key, _ []byte) bool {
				if (kv.Ranges{kv.NewPrefixRange(agedPagePrefix...)}).Contains(key[kv.ReplicaPrefixSizeBytes:]) {
					storedCount++
				}
				return true
			}))
			if storedCount > verifiedPageCount/4 {
				c.failf("seed=%d: stored_count=%d before the confirmation; expected at most %d", seed, storedCount, verifiedPageCount/4)
			}
			damaged.isDiskNearlyFull, damaged.extraLatency, c.disorderRate = false, 0, 0
			c.waitUntilHealthy()
			for _, shard := range c.shards {
				pages := kv.NewCountedRange(damaged.process.host.GetReader(shard), kv.NewPrefixRange(agedPagePrefix...), verifiedPageCount, kv.CountRecord)
				if isComplete, err := pages.IsComplete(); !isComplete || err != nil {
					c.failf("seed=%d: shard=%s lacks pages, with error=%v", seed, shard, err)
				}
			}
		}
	})
}

func TestCopiedReplicasRequireTheOwnerAndAReplicaOfEach(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 3, 3)
	owner := c.nodes[0]
	source := damagedCopy{owner.disk.store.NewSnapshot(), kv.Range{}, isAnyKey}
	replicas, err := repair.ListCopiedReplicas(source, owner.id, c.world)
	isOfShard := func(replica repair.CopiedReplica, shard topology.ShardID) bool { return replica.Shard == shard }
	if err != nil || !slices.EqualFunc(replicas, c.shards, isOfShard) || !owner.process.host.CanVerifyReplicas(replicas) {
		c.failf("replicas=%v with error=%v; expected a verifiable one of each of %v", replicas, err, c.shards)
	}
	otherWorld := c.world.Clone()
	otherWorld.Epoch++
	_, epochError := repair.ListCopiedReplicas(source, owner.id, otherWorld)
	_, nodeError := repair.ListCopiedReplicas(source, owner.id+1, c.world)
	_, gapError := repair.ListCopiedReplicas(damagedCopy{source.store, kv.NewPrefixRange(0, 0, 0, 0), isAnyKey}, owner.id, c.world)
	_, emptyError := repair.ListCopiedReplicas(damagedCopy{newDisk().store, kv.Range{}, isAnyKey}, owner.id, c.world)
	if failures := []error{epochError, nodeError, gapError, emptyError}; slices.Contains(failures, nil) {
		t.Errorf("errors=%v; expected one for each copy without proof of its owner", failures)
	}
	c.moveShard(c.shards[1], 1)
	if c.waitUntilHealthy(); owner.process.host.CanVerifyReplicas(replicas) {
		c.failf("CanVerifyReplicas=true after shard=%s has moved; expected false", c.shards[1])
	}
}

func TestCopyFromBeforeAnOverrideIsNotVerifiable(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3)
	owner, survivor := c.getNode(1), c.getNode(3)
	replicas, err := repair.ListCopiedReplicas(damagedCopy{owner.disk.store.NewSnapshot(), kv.Range{}, isAnyKey}, owner.id, c.world)
	c.requireNoError(err)
	owner.restartWithEmptyDisk()
	c.getNode(2).restartWithEmptyDisk()
	c.continueFrom(survivor)
	c.stepUntil("the empty replica knows a leader", func() bool { return owner.getReplicaStatus().Leader != 0 })
	if owner.process.host.CanVerifyReplicas(replicas) {
		c.failf("CanVerifyReplicas=true after an override; expected false")
	}
}

// newCopyWithMetadataGap returns a copy of the store whose latest checkpoint metadata is in a damaged table.
// hasOlderVersion means that an intact table has an earlier version of that record.
func (n *node) newCopyWithMetadataGap(hasOlderVersion bool) storage.StoreCopy {
	gap := kv.NewPrefixRange(formatBootstrapKey(n.cluster.shards[0], []byte{kv.SpaceReplica})...)
	return n.newStoreCopy(damagedCopy{n.disk.store.NewSnapshot(), gap, func([]byte) bool { return !hasOlderVersion }})
}

const copyOwner = "owner"

func (n *node) newStoreCopy(store damagedCopy) storage.StoreCopy {
	batches, err := wal.ReadBatches(n.disk.copySynced().fileSystem, logDirectory)
	n.cluster.requireNoError(err)
	return storage.StoreCopy{Store: store, ReadLog: func() ([]wal.Batch, error) { return batches, nil }, HasOwner: func(owner string) bool { return owner == copyOwner }}
}

// newUnreadableCopy returns a copy whose store has no readable record.
func (n *node) newUnreadableCopy() storage.StoreCopy {
	return n.newStoreCopy(damagedCopy{n.disk.store.NewSnapshot(), kv.Range{Upper: []byte{0xff}}, isAnyKey})
}

func removeLog(copied storage.StoreCopy) storage.StoreCopy {
	copied.ReadLog = func() ([]wal.Batch, error) { return nil, storage.ErrCorrupt }
	return copied
}

func TestCopyWithDamagedMetadataIsVerifiableOnlyAfterTheOverride(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3)
	survivor := c.getNode(3)
	c.runFor(5 * time.Second)
	earlierCopies := []storage.StoreCopy{survivor.newCopyWithMetadataGap(true), survivor.newCopyWithMetadataGap(false), survivor.newUnreadableCopy()}
	c.getNode(1).restartWithEmptyDisk()
	c.getNode(2).restartWithEmptyDisk()
	c.continueFrom(survivor)
	c.waitUntilHealthy()
	c.runFor(5 * time.Second)
	isVerifiable := func(source storage.StoreCopy) bool {
		replicas, err := replication.ListCopiedReplicas(source, survivor.id, c.world, copyOwner)
		if err != nil || len(replicas) != 1 {
			c.failf("replicas=%v with error=%v; expected one", replicas, err)
		}
		return survivor.process.host.CanVerifyReplicas(replicas)
	}
	if slices.ContainsFunc(append(earlierCopies, removeLog(survivor.newCopyWithMetadataGap(false))), isVerifiable) {
		c.failf("CanVerifyReplicas=true for a copy that may be from before the override; expected false")
	}
	for index, copied := range []storage.StoreCopy{removeLog(survivor.newCopyWithMetadataGap(true)), survivor.newCopyWithMetadataGap(false), survivor.newUnreadableCopy()} {
		if !isVerifiable(copied) {
			c.failf("CanVerifyReplicas=false for the copy with index=%d, whose metadata or log is from after the override; expected true", index)
		}
	}
}

func TestUnreadableCopyRequiresTheOwnersFileAndLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 3)
	owner := c.getNode(1)
	for name, test := range map[string]struct {
		copied storage.StoreCopy
		owner  string
	}{
		"file of another owner": {owner.newUnreadableCopy(), "other"},
		"log of another node":   {c.getNode(2).newUnreadableCopy(), copyOwner},
		"store of another node": {owner.newStoreCopy(damagedCopy{store: c.getNode(2).disk.store.NewSnapshot()}), copyOwner},
		"unreadable log":        {removeLog(owner.newUnreadableCopy()), copyOwner},
	} {
		if replicas, err := replication.ListCopiedReplicas(test.copied, owner.id, c.world, test.owner); err == nil {
			t.Errorf("%s: replicas=%v; expected an error", name, replicas)
		}
	}
}
