package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/engine/replication"
)

// newIsolatingCluster has two shards. Tests make the first one fail, and c.shards has only the second.
func newIsolatingCluster(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, seed, 2, 3)
	c.shouldPanic = func(*registerMachine, uint64) bool { return false }
	c.restartNodes()
	return c
}

func (n *node) hasFailedReplica() bool {
	status := n.process.host.GetStatus().Replicas[0]
	return status.State == replication.StateFailed && status.Failure != nil && !status.IsReady && status.Leader != n.id
}

func (c *cluster) requireBoundedLog() {
	c.t.Helper()
	for _, n := range c.nodes {
		names, err := n.disk.fileSystem.List(logDirectory)
		c.requireNoError(err)
		if writtenCount := int(n.process.host.GetStatus().LogBytes / 4096); len(names) > writtenCount/2 {
			c.failf("node=%d has %d log files after writing %d; expected at most half", n.id, len(names), writtenCount)
		}
	}
}

func TestEntryThatPanicsStopsOnlyItsShardAndStaysInTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := newIsolatingCluster(t, seed)
		allShards, failing := c.shards, c.shards[0]
		c.runFor(time.Duration(seed) * 170 * time.Millisecond)
		failingIndex := c.histories[failing].lastIndex + 5
		c.shouldPanic = func(machine *registerMachine, index uint64) bool {
			return machine.shard == failing && index == failingIndex
		}
		for range 2 {
			for _, n := range c.nodes {
				n.process.host.SetUploading(seed >= 2)
				n.process.host.SetUploadedIndex(allShards[1], 1<<40)
			}
			c.waitUntil("every replica has failed", func() bool { return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.hasFailedReplica() }) })
			c.shards = allShards[1:]
			c.waitUntilWritable()
			c.runFor(20 * time.Second)
			c.requireBoundedLog()
			for _, n := range c.nodes {
				n.kill()
				n.start()
			}
		}
		// A corrected binary finds every entry, and no checkpoint with a part of one.
		c.shouldPanic, c.shards = nil, allShards
		c.restartNodes()
	}
}

func TestShardContinuesWithoutALeaderThatHasPanicked(t *testing.T) {
	t.Parallel()
	c := newIsolatingCluster(t, 1)
	leader := c.findLeader(c.shards[0])
	failing := leader.process.machines[c.shards[0]]
	c.shouldPanic = func(machine *registerMachine, _ uint64) bool { return machine == failing }
	c.waitUntil("the replica has failed", leader.hasFailedReplica)
	c.waitUntilWritable()
	c.waitUntilHealthy() // It stops storing entries, so it soon needs a snapshot, which replaces its state.
}
