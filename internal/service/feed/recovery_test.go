package feed

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// maxRecoveryDuration is half of the lag that leaderboards may have.
const maxRecoveryDuration = 30 * time.Second

func TestFeedsBypassAllAggregatorsOfAGroup(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := startNetwork(t, buildWorld(9), 0)
		n.runAndCheck(time.Second)
		aggregators := listAggregators(n.world, listTreeNodes(n.world, 0, 0), n.world.Cells[minGroupCellCount:], 1)
		for _, node := range aggregators {
			n.stopNode(node)
		}
		n.runAndCheck(maxRecoveryDuration)
		for _, node := range aggregators {
			n.startNode(node)
		}
		n.runAndCheck(5 * time.Second)
	})
}

func TestFeedsBypassAllCollectorsOfAPartitionedRegion(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := startNetwork(t, buildWorld(1, 6), 0)
		n.runAndCheck(time.Second)
		for _, node := range listTreeNodes(n.world, 1, 1)[:collectorCount] {
			n.stopNode(node)
		}
		n.runAndCheck(maxRecoveryDuration)
	})
}

func TestFeedsBypassAllCollectorsOfARegion(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		// Cells that have been added have no shards, and their nodes have not started. Only before version 4 can those be the collectors.
		world := buildWorld(1, 1)
		world.ClusterVersion = format.Version3
		for first := topology.NodeID(7); first <= 13; first += 3 {
			world.Cells = append(world.Cells, topology.Cell{Region: 1, Nodes: []topology.Node{{ID: first}, {ID: first + 1}, {ID: first + 2}}})
		}
		n := startNetwork(t, world, 0)
		for _, node := range listTreeNodes(world, 1, 1)[:collectorCount] {
			if node < 7 {
				t.Fatalf("node %d is a collector, but not of a new cell", node)
			}
			n.stopNode(node)
		}
		n.runAndCheck(maxRecoveryDuration)
	})
}

func TestNodeWithoutUpstreamNodesFollowsTheCells(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := startNetwork(t, buildWorld(1, 3), 0)
		n.runAndCheck(time.Second)
		// Two cells each keep a node.
		for _, node := range listTreeNodes(n.world, 1, 1)[:collectorCount] {
			n.stopNode(node)
		}
		n.runAndCheck(maxRecoveryDuration)
	})
}

// rewindShard replaces the last lostCount entries of a shard by addedCount others, as an
// override does after an outage.
func (n *network) rewindShard(shard topology.ShardID, lostCount, addedCount int) {
	log := n.logs[shard]
	keptCount := len(log.sizes) - lostCount
	log.contents, log.timestamps, log.sizes = slices.Clone(log.contents[:log.sizes[keptCount-1]]), log.timestamps[:keptCount], log.sizes[:keptCount]
	for _, node := range n.nodes {
		node.view.mutex.Lock()
		node.view.allowsRewind = true
		node.view.mutex.Unlock()
	}
	time.Sleep(5 * time.Second)
	for range addedCount {
		log.commitEntry(hlc.FromTime(time.Now()), []byte("replaced"))
		time.Sleep(time.Microsecond)
	}
}

func TestMirrorsReloadARewoundShard(t *testing.T) {
	for name, test := range map[string]struct {
		initialSizeBytes, addedCount int
		isPartitioned                bool
	}{
		"the log stays shorter":            {addedCount: 1},
		"the snapshot has several parts":   {addedCount: 1, initialSizeBytes: 200 << 10},
		"the log is longer at once":        {addedCount: 200},
		"the log grows during a partition": {addedCount: 95, isPartitioned: true},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				world := buildWorld(2, 1)
				n := startNetwork(t, world, test.initialSizeBytes)
				n.runAndCheck(12 * time.Second)
				cell := world.FindShardCell(0)
				for _, member := range cell.Nodes {
					n.stopNode(member.ID)
				}
				n.isPartitioned.Store(test.isPartitioned)
				n.rewindShard(0, 100, test.addedCount)
				for _, member := range cell.Nodes {
					n.startNode(member.ID)
				}
				n.commitEntries(2 * time.Second)
				n.isPartitioned.Store(false)
				n.runAndCheck(5 * time.Second)
			})
		})
	}
}

func TestPublishingAnEarlierIndexLaterIsARewind(t *testing.T) {
	view := newConcatenatingView()
	mirror, lostAt := NewMirror(simulatedLayout, view, 0), hlc.FromTime(time.Unix(1000, 0))
	replacement := Position{Index: 6, Timestamp: lostAt.Add(time.Minute)}
	receiveSnapshot := func(position Position, data string) {
		if err := errors.Join(mirror.Receive(Update{Kind: KindSnapshot, Position: position, Data: []byte(data)}), mirror.ApplyRegion(t.Context(), 0, time.Now())); err != nil {
			t.Fatal(err)
		}
	}
	receiveSnapshot(Position{Index: 9, Timestamp: lostAt}, "lost")
	if err := mirror.Publish(0, 5, replacement, []byte("new")); !errors.Is(err, ErrRewound) {
		t.Errorf("error = %v, expected ErrRewound", err)
	}
	receiveSnapshot(replacement, "kept")
	// A source that has not noticed the rewind still sends the lost entries.
	receiveSnapshot(Position{Index: 9, Timestamp: lostAt}, "lost")
	_ = mirror.Receive(Update{Kind: KindChanges, PreviousIndex: 6, Position: Position{Index: 9, Timestamp: lostAt}})
	if contents := string(view.EncodeSnapshot(0)); contents != "kept" || mirror.GetCursor(0).Index != replacement.Index {
		t.Errorf("contents = %q at index=%d, expected the snapshot of index=%d", contents, mirror.GetCursor(0).Index, replacement.Index)
	}
}
