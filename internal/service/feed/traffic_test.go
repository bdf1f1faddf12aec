// The race detector slows 600 nodes fortyfold, and the other tests cover the same code.

//go:build !race

package feed

import (
	"context"
	"flag"
	"iter"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
)

var entrySizeBytes = flag.Int("entry-size", 8, "the bytes of changes per entry; 325 is the full load of 5.2 MB/s")

type discardingView struct{}

func (discardingView) ApplyBacklog(iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error {
	return nil
}

func (discardingView) ApplyChanges(iter.Seq2[topology.ShardID, []byte]) map[topology.ShardID]error {
	return nil
}

func (discardingView) ApplySnapshot(topology.ShardID, []byte) error { return nil }
func (discardingView) EstimateSnapshotSize(topology.ShardID) int    { return 0 }
func (discardingView) EncodeSnapshot(topology.ShardID) []byte       { return nil }

// trafficWorld has 600 nodes in five regions. Its shards have no contents.
type trafficWorld struct {
	*topology.World
	mirrors    map[topology.NodeID]*Mirror
	counters   map[topology.NodeID]*trafficCounter
	entryIndex uint64
}

func startTrafficWorld(t *testing.T) *trafficWorld {
	w := &trafficWorld{World: buildWorld(44, 26, 80, 36, 14), mirrors: map[topology.NodeID]*Mirror{}, counters: map[topology.NodeID]*trafficCounter{}}
	listeners := map[topology.NodeID]*pipeListener{}
	for _, node := range w.ListNodes() {
		w.mirrors[node.ID], w.counters[node.ID] = NewMirror(w.Regions, discardingView{}, 1<<20), &trafficCounter{}
		listeners[node.ID] = &pipeListener{ctx: t.Context(), streams: make(chan net.Conn)}
	}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	for node, mirror := range w.mirrors {
		dial := func(ctx context.Context, source topology.NodeID) (net.Conn, error) {
			return dialPipe(ctx, listeners[source].streams, w.counters[node], w.counters[source])
		}
		group.Go(func() {
			Run(t.Context(), mirror, Config{
				Node: node, Dial: dial, Listener: listeners[node], Logger: slog.New(slog.DiscardHandler),
				GetWorld: func() *topology.World { return w.World }, GetUnreachableRegions: func() topology.RegionSet { return 0 },
			})
		})
	}
	return w
}

// measureTraffic publishes an entry of every shard each entryInterval, for one
// second. It returns each node's writes and bytes, in ascending order.
func (w *trafficWorld) measureTraffic(t *testing.T, entryInterval time.Duration, changes []byte) (writeCounts, sizesBytes []int64) {
	for range time.Second / entryInterval {
		time.Sleep(time.Millisecond)
		w.entryIndex++
		position := Position{Index: w.entryIndex, Timestamp: hlc.FromTime(time.Now())}
		for _, cell := range w.Cells {
			for _, node := range cell.Nodes {
				for _, shard := range cell.Shards {
					mirror := w.mirrors[node.ID]
					if mirror.Publish(shard, w.entryIndex-1, position, changes) != nil && mirror.Receive(Update{Kind: KindSnapshot, Shard: shard, Position: position}) != nil {
						t.Fatalf("node %d cannot publish shard %v", node.ID, shard)
					}
				}
			}
		}
		time.Sleep(entryInterval - time.Millisecond)
	}
	for _, counter := range w.counters {
		writeCounts, sizesBytes = append(writeCounts, counter.writeCount.Swap(0)), append(sizesBytes, counter.sizeBytes.Swap(0))
	}
	slices.Sort(writeCounts)
	slices.Sort(sizesBytes)
	return writeCounts, sizesBytes
}

func TestTrafficOf600NodesIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startTrafficWorld(t)
		w.measureTraffic(t, 100*time.Millisecond, nil)
		for _, load := range []struct {
			name                         string
			entryInterval                time.Duration
			changes                      []byte
			maxMedianCount, maxNodeCount int64
		}{
			{"idle", 100 * time.Millisecond, nil, 10, 300},
			{"busy", 25 * time.Millisecond, make([]byte, *entrySizeBytes), 20, 700},
		} {
			counts, sizes := w.measureTraffic(t, load.entryInterval, load.changes)
			t.Logf("%s, sent and received per second at the median, p90 and maximum node: %d, %d, %d writes; %d, %d, %d kB",
				load.name, counts[300], counts[540], counts[599], sizes[300]/1000, sizes[540]/1000, sizes[599]/1000)
			if counts[300] > load.maxMedianCount || counts[599] > load.maxNodeCount {
				t.Errorf("%s: expected at most %d writes at the median node and %d at any", load.name, load.maxMedianCount, load.maxNodeCount)
			}
			for _, node := range routing.ListIndexNodes(w.World, 0) {
				for region := range topology.RegionID(len(w.Regions)) {
					if lag := time.Since(w.mirrors[node].GetStatus(region).Watermark.Time()); lag > 300*time.Millisecond {
						t.Errorf("%s: node %d has a lag of %v in region %d", load.name, node, lag, region)
					}
				}
			}
		}
	})
}
