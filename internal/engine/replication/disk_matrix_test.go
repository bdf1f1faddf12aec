//go:build !race

package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
)

// diskState is one node's value in a matrix of disk faults.
type diskState struct {
	name                    string
	syncDuration            time.Duration
	isStalled, isNearlyFull bool
}

var diskStates = []diskState{
	{name: "fast"},
	{name: "nearly full", isNearlyFull: true},
	{name: "120ms", syncDuration: 120 * time.Millisecond},
	{name: "250ms", syncDuration: 250 * time.Millisecond},
	{name: "1s", syncDuration: time.Second},
	{name: "stalled", isStalled: true},
}

func TestLeadershipSettlesWithEveryCombinationOfDisks(t *testing.T) {
	t.Parallel()
	lastIndex := len(diskStates) - 1 // Two stalled disks leave no quorum.
	for first := range lastIndex {
		for second := first; second < lastIndex; second++ {
			for third := second; third <= lastIndex; third++ {
				disks := []diskState{diskStates[first], diskStates[second], diskStates[third]}
				for seed := range uint64(2) { // Seed 0 has cluster version 3.
					t.Run(fmt.Sprintf("%s,%s,%s seed %d", disks[0].name, disks[1].name, disks[2].name, seed), func(t *testing.T) {
						t.Parallel()
						checkLeadershipSettles(newCluster(t, seed, 3, 3), disks)
					})
				}
			}
		}
	}
}

func checkLeadershipSettles(c *cluster, disks []diskState) {
	c.waitUntilBalanced()
	c.runFor(2 * time.Second)
	var maxSyncDuration time.Duration
	for index, n := range c.nodes {
		state := disks[index]
		n.workLatencies[executor.QueueLog], n.isDiskNearlyFull = state.syncDuration, state.isNearlyFull
		if maxSyncDuration = max(maxSyncDuration, state.syncDuration); state.isStalled {
			n.stalledUntil = c.now + time.Hour
		}
	}
	c.runFor(20 * time.Second)
	expectedCount, maxGap := c.countElections(), 2*maxSyncDuration+200*time.Millisecond
	if gap := c.measureWriteGap(15 * time.Second); gap > maxGap || c.countElections() != expectedCount {
		c.failf("%d elections took place with write_gap=%v; expected none, and at most %v", c.countElections()-expectedCount, gap, maxGap)
	}
}
