package feed

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestRegionResumesAfterALongCutWithoutSnapshot(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const shardSizeBytes = 4 << 20
		n := startNetworkWithRetention(t, buildWorld(1, 1), shardSizeBytes, 512<<10)
		n.runAndCheck(10 * time.Second)
		n.isPartitioned.Store(true)
		n.commitEntries(2 * time.Minute)
		n.traffic.sizeBytes.Store(0)
		n.isPartitioned.Store(false)
		n.runAndCheck(5 * time.Second)
		// Each node needs 1.2 MB of changes for each of the two remote shards.
		if sizeBytes, limit := n.traffic.sizeBytes.Load(), int64(len(n.nodes)*shardSizeBytes); sizeBytes > limit {
			t.Errorf("%d bytes were sent after the heal; expected at most %d, which is half of the snapshots", sizeBytes, limit)
		}
		n.runAndCheck(holdDuration)
		for id, node := range n.nodes {
			if node.mirror.isHoldingHistory.Load() {
				t.Errorf("node %d still holds its history %v after the heal", id, holdDuration)
			}
		}
	})
}

func TestSubscribersOfAnImpairedSourceAddAnother(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		world := buildWorld(1, 1)
		n := startNetwork(t, world, 0)
		n.runAndCheck(5 * time.Second)
		tree := listTreeNodes(world, 0, 1)
		n.dialedPairs.Clear()
		n.impairedNode.Store(uint32(tree[0]))
		n.runAndCheck(time.Second)
		for _, child := range tree[1:] {
			hasDialed := false
			for pair := range n.dialedPairs.Range {
				hasDialed = hasDialed || pair.([2]topology.NodeID)[0] == child
			}
			if !hasDialed {
				t.Errorf("node %d has dialed no other source", child)
			}
		}
	})
}

func TestSnapshotsAreFasterOnlyWhileThereIsSpareCapacity(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := startNetwork(t, buildWorld(1, 1), 24<<20)
		measureSecond := func(hasSpareCapacity bool) int64 {
			n.hasSpareCapacity.Store(hasSpareCapacity)
			n.traffic.sizeBytes.Store(0)
			n.commitEntries(time.Second)
			return n.traffic.sizeBytes.Load()
		}
		n.commitEntries(300 * time.Millisecond)
		if before, spare, after := measureSecond(false), measureSecond(true), measureSecond(false); spare < 2*before || spare < 2*after {
			t.Errorf("three seconds carried %d, %d and %d bytes; expected at least twice as many in the second, which had spare capacity", before, spare, after)
		}
	})
}
