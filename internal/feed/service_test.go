package feed

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sulvane/sunreach/internal/hlc"
	"github.com/sulvane/sunreach/internal/topology"
)

// buildWorld returns a world whose cells have three nodes and two shards.
func buildWorld(regionCount, cellsPerRegion int) *topology.World {
	world := &topology.World{}
	for region := range topology.RegionID(regionCount) {
		world.Regions = append(world.Regions, topology.Region{Name: fmt.Sprint(region), ShardCount: 2 * cellsPerRegion})
		for index := range cellsPerRegion {
			first := topology.NodeID(3*len(world.Cells) + 1)
			world.Cells = append(world.Cells, topology.Cell{
				Region: region,
				Shards: []topology.ShardID{topology.NewShardID(region, 2*index), topology.NewShardID(region, 2*index+1)},
				Nodes:  []topology.Node{{ID: first}, {ID: first + 1}, {ID: first + 2}},
			})
		}
	}
	return world
}

func TestRoutesOf600NodesAreCompleteAndLinear(t *testing.T) {
	world := buildWorld(5, 40)
	subscriberCounts, wanCount, connectionCount := map[topology.NodeID]int{}, 0, 0
	for _, node := range world.ListNodes() {
		_, cell := world.FindNode(node.ID)
		var shards []topology.ShardID
		for _, route := range ComputeRoutes(world, node.ID) {
			shards = append(shards, route.Shards...)
			if source := route.Sources[0]; source != node.ID {
				subscriberCounts[source]++
				connectionCount++
				if _, sourceCell := world.FindNode(source); sourceCell.Region != cell.Region {
					wanCount++
				}
			}
		}
		if slices.Sort(shards); !slices.Equal(shards, world.Regions.ListShards()) {
			t.Fatalf("the routes of node %d do not cover each shard once", node.ID)
		}
	}
	if wanCount != 5*4 || connectionCount > 6*600 {
		t.Errorf("%d connections, %d across the WAN; expected at most 3600, and 20", connectionCount, wanCount)
	}
	for node, count := range subscriberCounts {
		if count > 2*fanOut {
			t.Errorf("node %d has %d subscribers", node, count)
		}
	}
}

type pipeListener struct {
	net.Listener
	ctx     context.Context
	streams chan net.Conn
}

func (l *pipeListener) Close() error { return nil }

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.streams:
		return stream, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

type networkNode struct {
	mirror           *Mirror
	view             *concatenatingView
	stop             context.CancelFunc
	appliedIndexes   map[topology.ShardID]int
	isReplicaStalled bool
}

// network runs the real service of every node over in-memory pipes.
type network struct {
	t       *testing.T
	world   *topology.World
	logs    map[topology.ShardID]*committedLog
	nodes   map[topology.NodeID]*networkNode
	streams map[topology.NodeID]chan net.Conn
	group   sync.WaitGroup
}

func (n *network) dial(ctx context.Context, node topology.NodeID) (net.Conn, error) {
	local, remote := net.Pipe()
	select {
	case n.streams[node] <- remote:
		return local, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *network) startNode(id topology.NodeID) {
	ctx, stop := context.WithCancel(n.t.Context())
	node := &networkNode{view: newConcatenatingView(), stop: stop, appliedIndexes: map[topology.ShardID]int{}}
	node.mirror, n.nodes[id] = NewMirror(n.world.Regions, node.view, 64<<10), node
	n.group.Go(func() {
		Run(ctx, node.mirror, Config{
			Node: id, Dial: n.dial, Listener: &pipeListener{ctx: ctx, streams: n.streams[id]}, Logger: slog.New(slog.DiscardHandler),
			GetWorld: func() *topology.World { return n.world }, GetUnreachableRegions: func() topology.RegionSet { return 0 },
		})
	})
}

func (n *network) stopNode(id topology.NodeID) {
	n.nodes[id].stop()
	delete(n.nodes, id)
}

// runAndCheck commits entries for duration, then checks the lag of every node.
func (n *network) runAndCheck(duration time.Duration) {
	n.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for shard, log := range n.logs {
			log.commitEntry(hlc.FromTime(time.Now()), fmt.Appendf(nil, "%1000d", len(log.sizes)))
			for _, member := range n.world.FindShardCell(shard).Nodes {
				node := n.nodes[member.ID]
				if node == nil || node.isReplicaStalled {
					continue
				}
				if err := log.publishEntry(node.mirror, shard, len(log.sizes)-1, node.appliedIndexes[shard] != len(log.sizes)-1 || len(log.sizes) == 1); err != nil {
					n.t.Fatal(err)
				}
				node.appliedIndexes[shard] = len(log.sizes)
			}
		}
	}
	oldest := hlc.FromTime(time.Now().Add(-300 * time.Millisecond))
	for id, node := range n.nodes {
		for shard, log := range n.logs {
			watermark := node.mirror.GetStatus(shard.Region()).Watermarks[shard.Index()]
			contents := node.view.EncodeSnapshot(shard)
			if watermark < oldest || !bytes.HasPrefix(log.contents, contents) || len(contents) < log.getSizeAt(watermark) {
				n.t.Fatalf("node %d has %d of %d bytes of shard %v, with a lag of %v",
					id, len(contents), len(log.contents), shard, time.Since(watermark.Time()))
			}
		}
	}
}

func TestServiceRoutesAroundFailedSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{
			t: t, world: buildWorld(2, 4), logs: map[topology.ShardID]*committedLog{},
			nodes: map[topology.NodeID]*networkNode{}, streams: map[topology.NodeID]chan net.Conn{},
		}
		t.Cleanup(n.group.Wait)
		for _, shard := range n.world.Regions.ListShards() {
			n.logs[shard] = &committedLog{}
		}
		for _, node := range n.world.ListNodes() {
			n.streams[node.ID] = make(chan net.Conn)
		}
		for id := range n.streams {
			n.startNode(id)
		}
		n.runAndCheck(time.Second)
		// Every tree's root fails in turn, and returns with an empty Mirror.
		for _, regions := range [][2]topology.RegionID{{0, 0}, {0, 1}, {1, 0}, {1, 1}} {
			root := listTreeNodes(n.world, regions[0], regions[1])[0]
			n.stopNode(root)
			n.runAndCheck(2 * time.Second)
			n.startNode(root)
			n.runAndCheck(time.Second)
		}
		n.nodes[1].isReplicaStalled = true
		n.runAndCheck(2 * time.Second)
	})
}
