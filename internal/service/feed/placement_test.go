package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestFeedFollowsAMovingShardsLeader(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		world := buildWorld(1, 10)
		n := startNetwork(t, world, 0)
		n.runAndCheck(5 * time.Second)
		moved := world.Clone()
		source, destination := &moved.Cells[4], &moved.Cells[len(moved.Cells)-1]
		destination.Shards, source.Shards = slices.Concat(destination.Shards, source.Shards), nil
		n.replicaWorld.Store(world)
		n.publishedWorld.Store(moved)
		for range 10 {
			n.runAndCheck(time.Second)
		}
		n.world = moved
		n.replicaWorld.Store(moved)
		n.runAndCheck(5 * time.Second)
	})
}

func TestKeptIndexStaysCurrentWithoutItsRegionsIndexNodes(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		world := buildWorld(3, 1)
		n, kept := startNetwork(t, world, 0), world.Cells[0].Nodes[1].ID
		n.keptIndexNode.Store(uint32(kept))
		n.runAndCheck(time.Second)
		for _, node := range routing.ListIndexNodes(world, 0) {
			n.stopNode(node)
		}
		n.commitEntries(10 * time.Second)
		for _, shard := range world.Regions.ListShards() {
			if watermark := n.nodes[kept].mirror.GetStatus(shard.Region()).Watermarks[shard.Index()]; watermark < hlc.FromTime(time.Now().Add(-time.Second)) {
				t.Errorf("shard=%v has a lag of %v", shard, time.Since(watermark.Time()))
			}
		}
	})
}
