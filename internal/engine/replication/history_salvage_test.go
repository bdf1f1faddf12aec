package replication_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// countedPrefix has countedRecordCount records in a cluster from newCountedCluster.
var countedPrefix = []byte{kv.SpaceHistory, 'T'}

const countedRecordCount = 200

func (rowLayout) ListCountedRanges(topology.ShardID, kv.Reader) (kv.Ranges, error) {
	return kv.Ranges{kv.NewPrefixRange(countedPrefix...)}, nil
}

func (rowLayout) ListCompleteRanges(_ topology.ShardID, checkpoint kv.Reader, missing kv.Ranges) (kv.Ranges, error) {
	counted := kv.NewCountedRange(checkpoint, kv.NewPrefixRange(countedPrefix...), countedRecordCount, kv.CountRecord)
	if isComplete, err := counted.IsComplete(); !isComplete || err != nil {
		return nil, err
	}
	return missing.Intersect(counted.Retained), nil
}

func formatBootstrapKey(shard topology.ShardID, key []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(shard)), []byte{0, 1}, key)
}

func newCountedCluster(t *testing.T) *cluster {
	c := newAgedCluster(t, 3)
	c.retainedUnitCount = 1000
	var batch kv.Batch
	for index := range byte(countedRecordCount) {
		batch.Set(append(countedPrefix[:2:2], index), make([]byte, 100))
	}
	for _, n := range c.nodes {
		c.requireNoError(errors.Join(n.disk.store.Write(formatBootstrapKey(c.shards[0], nil), &batch), n.disk.store.Flush()))
	}
	c.runFor(5 * time.Second)
	return c
}

// damagedCopy is a salvage copy that lacks the records in gap that satisfy isLost.
type damagedCopy struct {
	store  kv.Reader
	gap    kv.Range
	isLost func(key []byte) bool
}

func (c damagedCopy) ScanIntact(keys kv.Range, visit func(key, value []byte) bool) (kv.Ranges, error) {
	gaps := kv.Ranges{c.gap}.Intersect(keys)
	err := c.store.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
		continues := gaps.Contains(key) && c.isLost(key) || visit(key, value)
		if !continues {
			gaps = gaps.Add(kv.Range{Lower: bytes.Clone(key), Upper: keys.Upper})
		}
		return continues
	})
	return gaps, err
}

func (damagedCopy) ScanDeleted(kv.Range, func([]byte)) error { return nil }

// damageTable does what a salvage does to a stopped node whose table with these bounds is damaged in gap.
func (n *node) damageTable(bounds, gap kv.Range, isLost func(key []byte) bool) {
	shard := n.cluster.shards[0]
	gap = kv.Range{Lower: formatBootstrapKey(shard, gap.Lower), Upper: formatBootstrapKey(shard, gap.Upper)}
	n.salvageCopies = append(n.salvageCopies, damagedCopy{n.disk.store.NewSnapshot(), gap, isLost})
	log, err := wal.ReadBatches(n.disk.fileSystem, logDirectory)
	n.cluster.requireNoError(err)
	n.salvagedLogs = append(n.salvagedLogs, log)
	n.loseKeys(shard, bounds)
}

func (c *cluster) restartAllWith(damage func(index int, stopped *node)) {
	for index, n := range c.nodes {
		n.kill()
		damage(index, n)
	}
	for _, n := range c.nodes {
		n.start()
	}
}

func isAnyKey([]byte) bool { return true }

func (c *cluster) requireRecoveredHistory() {
	c.t.Helper()
	if c.waitUntilHealthy(); c.countFullCopies() != len(c.nodes) {
		c.failf("the shard has %d full copies; expected %d", c.countFullCopies(), len(c.nodes))
	}
	c.checkRows()
	for _, n := range c.nodes {
		counted := kv.NewCountedRange(n.process.host.GetReader(c.shards[0]), kv.NewPrefixRange(countedPrefix...), countedRecordCount, kv.CountRecord)
		if isComplete, err := counted.IsComplete(); !isComplete || err != nil {
			c.failf("node=%d lacks counted records, with error=%v", n.id, err)
		}
	}
}

// requireUnrepairedReplicas checks what `status` needs to name the cause, and that no node may delete its salvage copies.
func (c *cluster) requireUnrepairedReplicas(expected replication.ReplicaState) {
	c.t.Helper()
	hasExpectedState := false
	for _, n := range c.nodes {
		status := n.getReplicaStatus()
		hasExpectedState = hasExpectedState || status.State == expected
		if status.IsReady || expected == replication.StateJoining && status.State != expected {
			c.failf("node=%d has state=%s and is_ready=%t; expected state=%s", n.id, status.State, status.IsReady, expected)
		}
		if n.pollPeerHistory(time.Second) {
			c.failf("node=%d has confirmed its peers' history; expected it to keep its copies", n.id)
		}
	}
	if !hasExpectedState {
		c.failf("no replica has state=%s", expected)
	}
}

func formatUnitRange(first, end int) kv.Range {
	return kv.Range{Lower: formatUnitPrefix(uint64(first) * rowsPerUnit), Upper: formatUnitPrefix(uint64(end) * rowsPerUnit)}
}

func TestReplicasRecoverUncountedHistoryAroundDifferentBlocks(t *testing.T) {
	t.Parallel()
	for _, endsAtUnitBoundary := range []bool{false, true} {
		c := newCountedCluster(t)
		c.restartAllWith(func(index int, n *node) {
			n.damageTable(kv.NewPrefixRange(agedPagePrefix...), kv.NewPrefixRange(kv.SpaceHistory, 'P', 0, 0, byte(index)), isAnyKey)
		})
		// The second copies have later checkpoints than the first, and lack the pages.
		c.runFor(1500 * time.Millisecond)
		c.restartAllWith(func(index int, n *node) {
			unit := slices.Clip(formatUnitPrefix(uint64(index+1) * rowsPerUnit))
			gap := kv.Range{Lower: append(unit, rowsPerUnit/4), Upper: append(unit, rowsPerUnit/2)}
			if endsAtUnitBoundary {
				gap = kv.Range{Lower: gap.Upper, Upper: kv.GetPrefixEnd(unit)}
			}
			n.damageTable(formatUnitRange(1, 5), gap, isAnyKey)
		})
		c.requireRecoveredHistory()
	}
}

func TestBlockThatEveryCopyLacksStaysMissing(t *testing.T) {
	t.Parallel()
	c := newCountedCluster(t)
	c.restartAllWith(func(_ int, n *node) {
		n.damageTable(kv.NewPrefixRange(agedPagePrefix...), kv.NewPrefixRange(kv.SpaceHistory, 'P', 0, 0, 3), isAnyKey)
	})
	c.runFor(5 * time.Second)
	// These copies have no gap in the block, but list it as missing.
	c.restartAllWith(func(_ int, n *node) { n.damageTable(formatUnitRange(1, 2), kv.Range{}, isAnyKey) })
	if c.runFor(20 * time.Second); c.countFullCopies() != 0 {
		c.failf("the shard has %d full copies; expected 0", c.countFullCopies())
	}
}

func TestReplicasMergeCountedHistoryAcrossPowerLosses(t *testing.T) {
	t.Parallel()
	counted := kv.NewPrefixRange(countedPrefix...)
	for delay := 2 * time.Second; delay < 2600*time.Millisecond; delay += 100 * time.Millisecond {
		c := newCountedCluster(t)
		c.restartAllWith(func(index int, n *node) {
			n.damageTable(counted, counted, func(key []byte) bool { return int(key[len(key)-1])%3 != index })
		})
		c.runFor(delay)
		c.restartAllWith(func(int, *node) {})
		c.requireRecoveredHistory()
	}
}

func TestMergeThatLacksOneRecordStaysMissing(t *testing.T) {
	t.Parallel()
	c, counted := newCountedCluster(t), kv.NewPrefixRange(countedPrefix...)
	c.restartAllWith(func(index int, n *node) {
		n.damageTable(counted, counted, func(key []byte) bool { return int(key[len(key)-1])%3 == index || key[len(key)-1] == 77 })
	})
	if c.runFor(20 * time.Second); c.countFullCopies() != 0 {
		c.failf("the shard has %d full copies; expected 0", c.countFullCopies())
	}
}

func TestDiscardedReplicaSuppliesTheLastCopyOfCountedHistory(t *testing.T) {
	t.Parallel()
	c := newCountedCluster(t)
	c.restartAllWith(func(index int, n *node) {
		damaged := kv.NewPrefixRange(countedPrefix...)
		if index == 0 {
			damaged = kv.NewPrefixRange(kv.SpaceState, 0)
		}
		n.damageTable(damaged, damaged, isAnyKey)
	})
	c.requireRecoveredHistory()
}

func loseThirdOfRegisters(index int, n *node) {
	n.damageTable(registerKeys, registerKeys, func(key []byte) bool { return int(key[len(key)-1])%3 == index })
}

func TestReplicasWithDifferentDamageToUnchangedLiveStateRecover(t *testing.T) {
	t.Parallel()
	c := newCountedCluster(t)
	c.isIdle = true
	c.runFor(3 * time.Second)
	c.restartAllWith(loseThirdOfRegisters)
	c.isIdle = false
	c.runStateSalvage(10 * time.Second)
	c.requireRecoveredHistory()
}

// The first replica has a later checkpoint, but lacks the last writes that the two others have acknowledged.
func TestDiscardedMajorityContinuesFromAPeersCheckpoint(t *testing.T) {
	t.Parallel()
	for name, gap := range map[string]kv.Range{"rows": registerKeys, "all live state": kv.NewPrefixRange(kv.SpaceState)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCountedCluster(t)
			for _, n := range c.nodes[1:] {
				n.queueLatencies[executor.QueueBulk] = time.Minute
			}
			c.runFor(3 * time.Second)
			c.nodes[0].kill()
			c.runFor(time.Second)
			for _, n := range c.nodes[1:] {
				n.kill()
				n.queueLatencies[executor.QueueBulk] = 0
				n.damageTable(gap, gap, isAnyKey)
			}
			for _, n := range c.nodes {
				n.start()
			}
			c.runStateSalvage(15 * time.Second)
			c.requireRecoveredHistory()
		})
	}
}

// Each lost register has changed between any two of the checkpoints.
func TestReplicasWithDifferentDamageToLiveStateRecover(t *testing.T) {
	t.Parallel()
	c := newCountedCluster(t)
	// Two nodes stop flushing their stores, 2 s apart.
	for _, n := range c.nodes[1:] {
		n.queueLatencies[executor.QueueBulk] = time.Minute
		c.runFor(2 * time.Second)
	}
	c.restartAllWith(func(index int, n *node) {
		n.queueLatencies[executor.QueueBulk] = 0
		loseThirdOfRegisters(index, n)
	})
	var failure error
	if c.runStateSalvage(20 * time.Second); c.findLeader(c.shards[0]) == nil {
		failure = errors.New("the shard has no leader, although each register is intact on two disks")
	}
	c.requireUnrepairedReplicas(replication.StateJoining)
	expectedfailure.Require(t, "live-state-damaged-on-every-replica", failure)
}

func TestReplicasMergeUncountedHistory(t *testing.T) {
	t.Parallel()
	c, block := newCountedCluster(t), kv.NewPrefixRange(kv.SpaceHistory, 'P', 0, 0, 3)
	c.restartAllWith(func(index int, n *node) {
		n.damageTable(block, block, func(key []byte) bool { return int(key[len(key)-1])%3 == index })
	})
	c.requireRecoveredHistory()
}

// pollPeerHistory reports whether ConfirmPeerHistory succeeds within duration, while the replica is not ready.
func (n *node) pollPeerHistory(duration time.Duration) (isConfirmed bool) {
	for deadline := n.cluster.now + duration; !isConfirmed && n.cluster.now < deadline; n.cluster.runFor(100 * time.Millisecond) {
		n.process.runCycle(func() { isConfirmed = n.process.host.ConfirmPeerHistory() && !n.getReplicaStatus().IsReady })
	}
	return isConfirmed
}

func TestPeerHistoryIsConfirmedOnlyByACompleteReplica(t *testing.T) {
	t.Parallel()
	state, pages := kv.NewPrefixRange(kv.SpaceState, 0), kv.NewPrefixRange(agedPagePrefix...)
	for name, test := range map[string]struct {
		lostByNode []kv.Range
		expected   bool
	}{
		"state of one":                   {[]kv.Range{state}, true},
		"history of two":                 {[]kv.Range{pages, pages}, true},
		"history of all":                 {[]kv.Range{pages, pages, pages}, false},
		"state of one, history of two":   {[]kv.Range{state, pages, pages}, false},
		"state of two, and so no leader": {[]kv.Range{state, state}, false},
	} {
		c := newCountedCluster(t)
		c.restartAllWith(func(index int, n *node) {
			if index < len(test.lostByNode) {
				n.loseKeys(c.shards[0], test.lostByNode[index])
			}
		})
		if actual := c.nodes[0].pollPeerHistory(5 * time.Second); actual != test.expected {
			t.Errorf("%s: ConfirmPeerHistory=%t; expected %t", name, actual, test.expected)
		}
	}
}

type excisingStore struct {
	storage.Store
	excised *kv.Ranges
}

func (s excisingStore) ExciseRange(keys kv.Range) error {
	*s.excised = s.excised.Add(keys)
	var batch kv.Batch
	batch.DeleteRange(keys.Lower, keys.Upper)
	return s.Write(nil, &batch)
}

func TestOnlyADiscardedReplicaIsExcisedAtStart(t *testing.T) {
	t.Parallel()
	for isDiscarded, lost := range map[bool]kv.Range{true: kv.NewPrefixRange(kv.SpaceState, 0), false: kv.NewPrefixRange(countedPrefix...)} {
		c := newCountedCluster(t)
		var excised kv.Ranges
		c.wrapStore = func(n *node) storage.Store { return excisingStore{n.disk.store, &excised} }
		c.restartAllWith(func(index int, n *node) {
			if index == 0 {
				n.loseKeys(c.shards[0], lost)
			}
		})
		if actual := excised.Contains(formatBootstrapKey(c.shards[0], agedPagePrefix)); actual != isDiscarded {
			t.Errorf("is_excised=%t; expected %t", actual, isDiscarded)
		}
		c.requireRecoveredHistory()
	}
}

// damageStateAndPeerHistory damages the live state of nodes[0] and lost on the others. Those at earlyIndexes stop first.
func (c *cluster) damageStateAndPeerHistory(lost, stateGap kv.Range, earlyIndexes ...int) {
	for _, index := range earlyIndexes {
		c.nodes[index].kill()
	}
	c.runFor(3 * time.Second)
	c.restartAllWith(func(index int, n *node) {
		if index == 0 {
			n.damageTable(kv.NewPrefixRange(kv.SpaceState, 0), stateGap, isAnyKey)
		} else {
			n.damageTable(lost, lost, isAnyKey)
		}
	})
}

func TestDiscardedReplicaSuppliesUncountedHistoryToAPeer(t *testing.T) {
	t.Parallel()
	for _, lost := range []kv.Range{kv.NewPrefixRange(agedPagePrefix...), formatUnitRange(1, 5)} {
		c := newCountedCluster(t)
		c.damageStateAndPeerHistory(lost, kv.NewPrefixRange(kv.SpaceState, 0), 1, 2)
		c.requireRecoveredHistory()
	}
}

func TestGapOfDiscardedReplicaStaysMissing(t *testing.T) {
	t.Parallel()
	c := newCountedCluster(t)
	c.damageStateAndPeerHistory(kv.NewPrefixRange(agedPagePrefix...), kv.NewPrefixRange(kv.SpaceHistory, 'P', 0, 0, 3), 1, 2)
	if c.runFor(20 * time.Second); c.countFullCopies() != 0 {
		c.failf("the shard has %d full copies; expected 0", c.countFullCopies())
	}
}

func TestDiscardedReplicaWithOldestCheckpointSuppliesUncountedHistory(t *testing.T) {
	t.Parallel()
	c := newCountedCluster(t)
	c.damageStateAndPeerHistory(kv.NewPrefixRange(agedPagePrefix...), kv.NewPrefixRange(kv.SpaceState, 0), 0)
	c.requireRecoveredHistory()
}

// The first node's disk is the same as in the previous test, and so is all that the others can read.
func TestOldestCheckpointDoesNotHideALaterRecord(t *testing.T) {
	t.Parallel()
	c, pages := newCountedCluster(t), kv.NewPrefixRange(agedPagePrefix...)
	c.nodes[0].kill()
	var later kv.Batch
	later.Set(append(formatAgedPageKey(0), 0), []byte("later"))
	later.Delete(replicastore.ChecksumsKey) // The next checkpoint sums the record.
	for _, n := range c.nodes[1:] {
		c.requireNoError(n.disk.store.Write(formatBootstrapKey(c.shards[0], nil), &later))
	}
	c.damageStateAndPeerHistory(pages, kv.NewPrefixRange(kv.SpaceState, 0), 0)
	if c.runFor(20 * time.Second); c.countFullCopies() != 0 {
		c.failf("the shard has %d full copies; expected 0, because no disk has the later record", c.countFullCopies())
	}
}

func TestReplicasRestoreIntactUnsealedHistoryOfADamagedTable(t *testing.T) {
	t.Parallel()
	c := newCountedCluster(t)
	c.restartAllWith(func(index int, n *node) {
		n.damageTable(kv.NewPrefixRange(rowPrefix...), formatUnitRange(index+1, index+2), isAnyKey)
	})
	// The restored records are not durable yet.
	c.restartAllWith(func(int, *node) {})
	c.requireRecoveredHistory()
}

// damageUnsealedPages makes the stopped node lose those pages of its unsealed unit that satisfy isLost.
func (n *node) damageUnsealedPages(isLost func(key []byte) bool) {
	value, err := n.disk.store.Get(formatBootstrapKey(n.cluster.shards[0], rowRangeKey))
	n.cluster.requireNoError(err)
	unsealed := kv.NewPrefixRange(formatUnitPrefix(binary.BigEndian.Uint64(value[8:]))...)
	n.damageTable(unsealed, unsealed, isLost)
}

func TestGapInUnsealedHistoryRebuildsTheReplica(t *testing.T) {
	t.Parallel()
	c := newCountedCluster(t)
	c.restartAllWith(func(index int, n *node) {
		if index == 0 {
			n.damageUnsealedPages(isAnyKey)
		}
	})
	if c.requireRecoveredHistory(); c.nodes[0].process.host.GetStatus().SnapshotCount == 0 {
		c.failf("snapshot_count=0; expected the replica to be rebuilt")
	}
}

func TestReplicasWithDifferentDamageToUnsealedHistoryRecover(t *testing.T) {
	t.Parallel()
	c := newCountedCluster(t)
	c.restartAllWith(func(index int, n *node) {
		n.damageUnsealedPages(func(key []byte) bool { return int(key[len(key)-1])/rowsPerPage == 2*index })
	})
	c.runStateSalvage(10 * time.Second)
	c.requireRecoveredHistory()
}

func TestHistoryRepairOnNearlyFullDiskWaitsForLeaderOfDiscardedReplica(t *testing.T) {
	t.Parallel()
	for _, isNearlyFull := range []bool{true, false} {
		c := newCluster(t, 1, 2, 3)
		c.waitUntilHealthy()
		c.addHistoryPages(c.shards[0], agedPageCount)
		c.runFor(5 * time.Second)
		damaged, stopped, pages := c.nodes[0], c.nodes[2], kv.NewPrefixRange(agedPagePrefix...)
		damaged.kill()
		c.runFor(3 * time.Second)
		stopped.kill()
		damaged.damageTable(pages, pages, isAnyKey)
		damaged.loseKeys(c.shards[1], kv.NewPrefixRange(kv.SpaceState, 0))
		damaged.isDiskNearlyFull = isNearlyFull
		damaged.start()
		c.runFor(20 * time.Second)
		isDeferred, prefix := true, formatBootstrapKey(c.shards[0], agedPagePrefix)
		c.requireNoError(damaged.disk.store.Scan(prefix, kv.GetPrefixEnd(prefix), func(_, _ []byte) bool {
			isDeferred = false
			return false
		}))
		if isDeferred != isNearlyFull {
			t.Errorf("is_deferred=%t; expected %t", isDeferred, isNearlyFull)
		}
		stopped.start()
		c.waitUntil("every replica has its history", func() bool { return c.countFullCopies() == len(c.nodes) })
	}
}
