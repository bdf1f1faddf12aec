package replication_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const testStateBytes, proposalStateBytes = 60_000, 1000

// newClusterWithoutRounds has two shards, which only their unwritten state makes checkpoint.
func newClusterWithoutRounds(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, seed, 2, 3)
	c.tuning.CheckpointInterval, c.tuning.CheckpointStateBytes = time.Hour, testStateBytes
	c.restartNodes()
	return c
}

func (c *cluster) requirePeakHeldBytes(limitBytes int) {
	c.t.Helper()
	if c.peakHeldBytes < testStateBytes/2 || c.peakHeldBytes > limitBytes {
		c.failf("a machine has held %d bytes; expected %d to %d", c.peakHeldBytes, testStateBytes/2, limitBytes)
	}
}

func TestUnwrittenStateStartsACheckpointDespiteAWaitingCapture(t *testing.T) {
	t.Parallel()
	c := newClusterWithoutRounds(t, 1)
	c.stateBytesPerProposal = map[topology.ShardID]int{c.shards[0]: proposalStateBytes}
	c.getNode(1).process.host.CaptureBefore(c.shards[0], func([]byte) bool { return false }, func(kv.Snapshot, uint64, error) {})
	c.runFor(5 * time.Second)
	c.requirePeakHeldBytes(testStateBytes * 3 / 4)
}

func TestSlowStorePausesOnlyTheShardThatProducesState(t *testing.T) {
	t.Parallel()
	c := newClusterWithoutRounds(t, 2)
	costly, other := c.shards[0], c.shards[1]
	c.stateBytesPerProposal = map[topology.ShardID]int{costly: proposalStateBytes, other: 1}
	for _, n := range c.nodes {
		n.workLatencies[executor.QueueStore] = 3 * time.Second
	}
	c.histories[other].longestGap = 0
	c.waitUntil("the leader reports the backlog", func() bool {
		return c.findLeader(costly).process.host.GetGroupStatus(costly).HasCheckpointBacklog
	})
	if c.findLeader(costly).process.host.GetGroupStatus(other).HasCheckpointBacklog {
		c.failf("shard=%s reports a backlog; expected only shard=%s to", other, costly)
	}
	c.runFor(10 * time.Second)
	c.requirePeakHeldBytes(testStateBytes * 9 / 4)
	if gap := c.histories[other].longestGap; gap > 100*time.Millisecond {
		c.failf("shard=%s applied nothing for %v of simulated time", other, gap)
	}
	clear(c.stateBytesPerProposal)
	for _, n := range c.nodes {
		n.workLatencies[executor.QueueStore] = 0
	}
	c.waitUntilHealthy()
}

func TestReplayAfterARestartKeepsUnwrittenStateBounded(t *testing.T) {
	t.Parallel()
	c := newClusterWithoutRounds(t, 1)
	c.runFor(10 * time.Second) // This log has no checkpoint, as if a binary without the bound had written it.
	c.stateBytesPerProposal = map[topology.ShardID]int{c.shards[0]: proposalStateBytes, c.shards[1]: proposalStateBytes}
	c.restartNodes()
	c.requirePeakHeldBytes(testStateBytes * 5 / 4)
}
