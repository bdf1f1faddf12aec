package replication_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

var damageSeedCount = flag.Uint64("damage-seed-count", 12, "the number of seeds of each test of random damage")

// newDamageCluster returns a cluster of the latest version, whose nodes have stopped at random times.
func newDamageCluster(t *testing.T, seed uint64, random *rand.Rand) *cluster {
	c := newCluster(t, 3*seed+1+seed%2, 1, 3)
	c.retainedUnitCount = 1000
	c.runFor(5 * time.Second)
	for _, index := range random.Perm(len(c.nodes)) {
		c.runFor(time.Duration(random.IntN(3)*random.IntN(700)) * time.Millisecond)
		c.nodes[index].kill()
	}
	return c
}

// loseRandomPages damages the stopped node's pages in units, and counts the rows that stay intact in copyCounts.
func (n *node) loseRandomPages(units kv.Range, random *rand.Rand, lossRate float64, copyCounts map[uint64]int) {
	isLost := map[string]bool{}
	stored := &replicastore.Reader{Source: n.disk.store, Prefix: formatBootstrapKey(n.cluster.shards[0], nil)}
	n.cluster.requireNoError(kv.ScanRange(stored, units.Lower, units.Upper, func(key, page []byte) error {
		if random.Float64() < lossRate {
			isLost[string(formatBootstrapKey(n.cluster.shards[0], key))] = true
			return nil
		}
		for offset := range page {
			copyCounts[getFirstRowIndex(key)+uint64(offset)]++
		}
		return nil
	}))
	n.damageTable(units, units, func(key []byte) bool { return isLost[string(key)] })
}

// The replicas divide the rows into different pages. checkRows fails if one serves anything but the exact history.
func TestRandomDamageToSealedUnitsIsRepairedExactlyOrRefused(t *testing.T) {
	t.Parallel()
	const firstUnit, endUnit = 1, 4
	for seed := range *damageSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, copyCounts := rand.New(rand.NewPCG(seed, 1)), map[uint64]int{}
			c := newDamageCluster(t, seed, random)
			c.restartAllWith(func(_ int, n *node) {
				n.loseRandomPages(formatUnitRange(firstUnit, endUnit), random, 0.1+0.1*float64(seed%4), copyCounts)
			})
			// A power loss may interrupt the merge.
			c.runFor(time.Duration(2000+random.IntN(1500)) * time.Millisecond)
			interrupted := c.nodes[random.IntN(len(c.nodes))]
			interrupted.cutPower()
			interrupted.start()
			isRecoverable := len(copyCounts) == (endUnit-firstUnit)*rowsPerUnit
			if t.Logf("is_recoverable=%t", isRecoverable); isRecoverable {
				c.waitUntilHealthy()
			} else {
				c.runFor(10 * time.Second)
			}
			c.checkRows()
		})
	}
}

// runStateSalvage runs for duration, and restarts each node that has salvaged a state, as its process would.
func (c *cluster) runStateSalvage(duration time.Duration) {
	for deadline := c.now + duration; c.now < deadline; c.runFor(time.Second) {
		for _, n := range c.nodes {
			if states := n.process.host.ListSalvagedStates(); len(states) > 0 {
				var err error
				n.rebuiltReplicas, err = replication.AttachSalvagedLogs(n.id, states, n.salvagedLogs)
				c.requireNoError(err)
				n.kill()
				n.start()
			}
		}
	}
}

func (n *node) loadStoredRows() rowWriter {
	rows, err := loadRowWriter(&replicastore.Reader{Source: n.disk.store, Prefix: formatBootstrapKey(n.cluster.shards[0], nil)})
	n.cluster.requireNoError(err)
	return rows
}

// Loading a machine compares its state with that of the entries, and checkRows its rows.
func TestRandomDamageToUnsealedUnitsIsRepairedExactlyOrRefused(t *testing.T) {
	t.Parallel()
	for seed := range *damageSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, copyCounts, lastIndex := rand.New(rand.NewPCG(seed, 2)), map[uint64]int{}, uint64(0)
			c := newDamageCluster(t, seed, random)
			c.restartAllWith(func(_ int, n *node) {
				lastIndex = max(lastIndex, n.loadStoredRows().nextIndex-1)
				n.loseRandomPages(kv.NewPrefixRange(rowPrefix...), random, 0.05+0.05*float64(seed%4), copyCounts)
			})
			c.runStateSalvage(15 * time.Second)
			isRecoverable := len(copyCounts) == int(lastIndex+1-firstRowIndex)
			if t.Logf("is_recoverable=%t has_leader=%t", isRecoverable, c.findLeader(c.shards[0]) != nil); isRecoverable {
				c.waitUntilHealthy()
			}
			c.checkRows()
		})
	}
}

// Loading a machine fails the test unless its registers are those of its index.
func TestRandomDamageToLiveStateIsRepairedExactlyOrRefused(t *testing.T) {
	t.Parallel()
	for seed := range *damageSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			c := newDamageCluster(t, seed, random)
			c.restartAllWith(func(_ int, n *node) {
				first := byte(random.IntN(registerCount - 4))
				gap, lostMask := kv.Range{Lower: []byte{kv.SpaceState, first}, Upper: []byte{kv.SpaceState, first + 1 + byte(random.IntN(4))}}, random.Uint64()|1<<first
				n.damageTable(registerKeys, gap, func(key []byte) bool { return lostMask>>key[len(key)-1]&1 == 1 })
			})
			c.runStateSalvage(10 * time.Second)
			hasLeader := c.findLeader(c.shards[0]) != nil
			if t.Logf("has_leader=%t", hasLeader); hasLeader {
				c.waitUntilHealthy()
			}
			c.checkRows()
		})
	}
}

func TestVersion4StoresNoChecksums(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	for _, version := range []format.Version{format.Version4, format.Version5} {
		world, expected := *c.world, version == format.Version5
		world.Version, world.ClusterVersion = world.Version+1, version
		c.world = &world
		c.nodes[0].setWorld(c.world)
		c.runFor(2 * time.Second)
		value, err := c.nodes[0].disk.store.Get(formatBootstrapKey(c.shards[0], replicastore.ChecksumsKey))
		if c.requireNoError(err); (value != nil) != expected {
			t.Errorf("cluster_version=%d has checksums=%x; expected has_checksums=%t", world.ClusterVersion, value, expected)
		}
	}
}
