package feed

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// buildWorld returns a world whose cells have three nodes and two shards.
func buildWorld(cellCounts ...int) *topology.World {
	world := &topology.World{ClusterVersion: format.Latest}
	for regionIndex, cellCount := range cellCounts {
		region := topology.RegionID(regionIndex)
		world.Regions = append(world.Regions, topology.Region{Name: fmt.Sprint(region), ShardCount: 2 * cellCount})
		for index := range cellCount {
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

// listMirroredShards returns the shards that node must have.
func listMirroredShards(world *topology.World, node topology.NodeID) []topology.ShardID {
	_, cell := world.FindNode(node)
	if slices.Contains(routing.ListIndexNodes(world, cell.Region), node) {
		return world.Regions.ListShards()
	}
	return cell.Shards
}

// checkRoutes requires each mirrored shard to lead to a replica through preferred sources. It returns the routes by node.
func checkRoutes(t *testing.T, world *topology.World) map[topology.NodeID][]Route {
	t.Helper()
	routes, sources := map[topology.NodeID][]Route{}, map[topology.NodeID]map[topology.ShardID]topology.NodeID{}
	for _, node := range world.ListNodes() {
		routes[node.ID], sources[node.ID] = ComputeRoutes(world, node.ID, false), map[topology.ShardID]topology.NodeID{}
		var shards []topology.ShardID
		for _, route := range routes[node.ID] {
			shards = append(shards, route.Shards...)
			for _, shard := range route.Shards {
				sources[node.ID][shard] = route.Sources[0]
			}
		}
		// An aggregator has further shards.
		slices.Sort(shards)
		if len(slices.Compact(slices.Clone(shards))) != len(shards) || slices.ContainsFunc(listMirroredShards(world, node.ID), func(shard topology.ShardID) bool { return !slices.Contains(shards, shard) }) {
			t.Fatalf("the routes of node %d do not cover each of its shards once", node.ID)
		}
	}
	const maxHopCount = 12
	for node := range sources {
		for shard := range sources[node] {
			origin := node
			for range maxHopCount {
				origin = sources[origin][shard]
			}
			if !slices.Contains(listNodeIDs(world.FindShardCell(shard).Nodes), origin) || sources[origin][shard] != origin {
				t.Fatalf("the route of node %d for shard %v leads to node %d, expected a replica", node, shard, origin)
			}
		}
	}
	return routes
}

func TestRoutesAreCompleteForEveryRegionSize(t *testing.T) {
	for cellCount := 1; cellCount <= 100; cellCount += 1 + cellCount/16 {
		world := buildWorld(1, cellCount)
		checkRoutes(t, world)
		world.ClusterVersion = format.Version3
		checkRoutes(t, world)
	}
}

func TestRoutesOf600NodesHaveFewPeers(t *testing.T) {
	world := buildWorld(44, 26, 80, 36, 14)
	connectionCounts, wanCount, connectionCount := map[topology.NodeID]int{}, 0, 0
	for node, routes := range checkRoutes(t, world) {
		_, cell := world.FindNode(node)
		for _, route := range routes {
			if source := route.Sources[0]; source != node {
				connectionCounts[source]++
				connectionCounts[node]++
				connectionCount++
				if _, sourceCell := world.FindNode(source); sourceCell.Region != cell.Region {
					wanCount++
				}
			}
		}
	}
	if wanCount != 5*4 || connectionCount > 860 {
		t.Errorf("%d connections, %d across the WAN; expected at most 860, and 20", connectionCount, wanCount)
	}
	for node, count := range connectionCounts {
		_, cell := world.FindNode(node)
		// An aggregator has one to each cell of its group, and to each collector.
		if count > 26 || count > 9+collectorCount && !slices.Contains(routing.ListIndexNodes(world, cell.Region), node) {
			t.Errorf("node %d has %d connections", node, count)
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
	traffic trafficCounter
	// publishedWorld is the world that the nodes see.
	publishedWorld    atomic.Pointer[topology.World]
	retainedSizeBytes int
	// isPartitioned separates the regions.
	isPartitioned    atomic.Bool
	hasSpareCapacity atomic.Bool
	// impairedNode and stalledNode are zero or a topology.NodeID.
	impairedNode, stalledNode atomic.Uint32
	// replicaWorld, if set, replaces publishedWorld as the placement of the leaders.
	replicaWorld atomic.Pointer[topology.World]
	// keptIndexNode is zero, or a node that keeps its index.
	keptIndexNode atomic.Uint32
	// dialedPairs has a [2]topology.NodeID for each subscriber and source.
	dialedPairs sync.Map
}

// trafficCounter counts what a node sends and receives.
type trafficCounter struct{ writeCount, sizeBytes atomic.Int64 }

// countingStream adds its writes to counters.
type countingStream struct {
	net.Conn
	counters []*trafficCounter
}

func (c countingStream) Write(data []byte) (int, error) {
	for _, counter := range c.counters {
		counter.writeCount.Add(1)
		counter.sizeBytes.Add(int64(len(data)))
	}
	return c.Conn.Write(data)
}

// dialPipe passes one end of a pipe to streams, and returns the other. It counts the source's writes.
func dialPipe(ctx context.Context, streams chan<- net.Conn, counters ...*trafficCounter) (net.Conn, error) {
	local, remote := net.Pipe()
	select {
	case streams <- countingStream{remote, counters}:
		return local, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// cuttableStream fails while isPartitioned is set.
type cuttableStream struct {
	net.Conn
	isPartitioned *atomic.Bool
}

func (c cuttableStream) Read(buffer []byte) (int, error) {
	if c.isPartitioned.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Read(buffer)
}

func (n *network) dial(ctx context.Context, from, to topology.NodeID) (net.Conn, error) {
	n.dialedPairs.Store([2]topology.NodeID{from, to}, true)
	_, fromCell := n.publishedWorld.Load().FindNode(from)
	_, toCell := n.publishedWorld.Load().FindNode(to)
	if fromCell == nil || toCell == nil || fromCell.Region == toCell.Region {
		return dialPipe(ctx, n.streams[to], &n.traffic)
	}
	if n.isPartitioned.Load() {
		return nil, net.ErrClosed
	}
	stream, err := dialPipe(ctx, n.streams[to], &n.traffic)
	return cuttableStream{stream, &n.isPartitioned}, err
}

func (n *network) getUnreachableRegions(node topology.NodeID) (unreachable topology.RegionSet) {
	if _, cell := n.publishedWorld.Load().FindNode(node); n.isPartitioned.Load() {
		return unreachable.With(1 - cell.Region)
	}
	return 0
}

func (n *network) startNode(id topology.NodeID) {
	ctx, stop := context.WithCancel(n.t.Context())
	node := &networkNode{view: newConcatenatingView(), stop: stop, appliedIndexes: map[topology.ShardID]int{}}
	node.mirror, n.nodes[id] = NewMirror(n.world.Regions, node.view, n.retainedSizeBytes), node
	n.group.Go(func() {
		Run(ctx, node.mirror, Config{
			Node: id, Listener: &pipeListener{ctx: ctx, streams: n.streams[id]}, Logger: slog.New(slog.DiscardHandler),
			GetWorld: n.publishedWorld.Load, GetUnreachableRegions: func() topology.RegionSet { return n.getUnreachableRegions(id) },
			Dial:             func(ctx context.Context, to topology.NodeID) (net.Conn, error) { return n.dial(ctx, id, to) },
			HasSpareCapacity: n.hasSpareCapacity.Load,
			KeepsIndex:       func() bool { return n.keptIndexNode.Load() == uint32(id) },
			GetLeader: func(shard topology.ShardID) topology.NodeID {
				return cmp.Or(n.replicaWorld.Load(), n.publishedWorld.Load()).FindShardCell(shard).Nodes[0].ID
			},
			IsNodeStalled: func(node topology.NodeID) bool { return n.stalledNode.Load() == uint32(node) },
			IsImpaired:    func() bool { return n.impairedNode.Load() == uint32(id) },
		})
	})
}

func (n *network) stopNode(id topology.NodeID) {
	n.nodes[id].stop()
	delete(n.nodes, id)
}

func (n *network) commitEntries(duration time.Duration) {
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
}

// runAndCheck commits entries for duration, then checks the lag of every node.
func (n *network) runAndCheck(duration time.Duration) {
	n.t.Helper()
	n.commitEntries(duration)
	oldest := hlc.FromTime(time.Now().Add(-300 * time.Millisecond))
	for id, node := range n.nodes {
		for _, shard := range listMirroredShards(n.world, id) {
			log := n.logs[shard]
			watermark := node.mirror.GetStatus(shard.Region()).Watermarks[shard.Index()]
			contents := node.view.EncodeSnapshot(shard)
			if watermark < oldest || !bytes.HasPrefix(log.contents, contents) || len(contents) < log.getSizeAt(watermark) {
				n.t.Fatalf("node %d has %d of %d bytes of shard %v, with a lag of %v",
					id, len(contents), len(log.contents), shard, time.Since(watermark.Time()))
			}
		}
	}
}

// startNetwork starts all nodes of world, whose shards each begin with initialSizeBytes.
func startNetwork(t *testing.T, world *topology.World, initialSizeBytes int) *network {
	return startNetworkWithRetention(t, world, initialSizeBytes, 64<<10)
}

func startNetworkWithRetention(t *testing.T, world *topology.World, initialSizeBytes, retainedSizeBytes int) *network {
	n := &network{
		retainedSizeBytes: retainedSizeBytes, t: t, world: world, logs: map[topology.ShardID]*committedLog{},
		nodes: map[topology.NodeID]*networkNode{}, streams: map[topology.NodeID]chan net.Conn{},
	}
	t.Cleanup(n.group.Wait)
	n.publishedWorld.Store(world)
	for _, shard := range world.Regions.ListShards() {
		n.logs[shard] = &committedLog{contents: make([]byte, initialSizeBytes)}
	}
	for _, node := range world.ListNodes() {
		n.streams[node.ID] = make(chan net.Conn)
	}
	for id := range n.streams {
		n.startNode(id)
	}
	return n
}

func TestServiceRoutesAroundFailedSources(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := startNetwork(t, buildWorld(4, 9), 0)
		n.runAndCheck(time.Second)
		// Every tree's root, an aggregator and a node without an index fail in turn, and return with an empty Mirror.
		tree := listTreeNodes(n.world, 1, 1)
		for _, node := range []topology.NodeID{
			listTreeNodes(n.world, 0, 0)[0], listTreeNodes(n.world, 0, 1)[0], listTreeNodes(n.world, 1, 0)[0], tree[0],
			listAggregators(n.world, tree, n.world.Cells[4:][:minGroupCellCount], 0)[0], n.world.Cells[len(n.world.Cells)-1].Nodes[0].ID,
		} {
			n.stopNode(node)
			n.runAndCheck(2 * time.Second)
			n.startNode(node)
			n.runAndCheck(time.Second)
		}
		n.nodes[1].isReplicaStalled = true
		n.runAndCheck(2 * time.Second)
	})
}

func TestNodesBecomeIndexNodesAfterCellRemoval(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		world := buildWorld(1, 10)
		world.Cells[2].Shards, world.Cells[1].Shards = slices.Concat(world.Cells[1].Shards, world.Cells[2].Shards), nil
		n := startNetwork(t, world, 100<<10)
		n.runAndCheck(5 * time.Second)
		// Every tree changes, and the nodes of one more cell hold the index.
		n.world = world.Clone()
		n.world.Cells = slices.Delete(n.world.Cells, 1, 2)
		n.publishedWorld.Store(n.world)
		for _, node := range world.Cells[1].Nodes {
			n.stopNode(node.ID)
		}
		n.runAndCheck(5 * time.Second)
	})
}

// The transfers outlast the logs' retention and the stall detection.
func TestSnapshotsArePacedAndSentOnce(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const shardSizeBytes = 8 << 20
		n := startNetwork(t, buildWorld(1, 2), shardSizeBytes)
		shardCount, startedAt := len(n.logs), time.Now()
		n.commitEntries(time.Second)
		if limit := int64(len(n.nodes) * (sentSnapshotBytesPerSecond + 1<<20)); n.traffic.sizeBytes.Load() > limit {
			t.Errorf("%d bytes were sent in %v, expected at most %d", n.traffic.sizeBytes.Load(), time.Since(startedAt), limit)
		}
		n.runAndCheck(30 * time.Second)
		// A node needs every shard but the two of its cell.
		checkSnapshotCount := func(expected int) {
			t.Helper()
			if actual := float64(n.traffic.sizeBytes.Swap(0)) / shardSizeBytes; actual > 1.1*float64(expected)+1 {
				t.Errorf("%.1f snapshots were sent, expected %d", actual, expected)
			}
		}
		checkSnapshotCount(len(n.nodes) * (shardCount - 2))

		// The children of a restarted root stay current, and take no snapshot from it.
		root := listTreeNodes(n.world, 1, 0)[0]
		n.stopNode(root)
		n.commitEntries(time.Second)
		n.startNode(root)
		n.runAndCheck(15 * time.Second)
		checkSnapshotCount(shardCount - 2)
	})
}

func TestStalledSourceIsBypassedAtOnce(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		// Nodes 1, 3 and 5 hold the index, and the first gets the second cell from node 4.
		const stalledID = 4
		n := startNetwork(t, buildWorld(2), 0)
		n.runAndCheck(5 * time.Second)
		n.stopNode(stalledID)
		n.stalledNode.Store(stalledID)
		for range 20 {
			n.runAndCheck(100 * time.Millisecond)
		}
	})
}

func TestFeedsContinueWhenAFinalizationChangesTheIndexNodes(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		world := buildWorld(7, 1)
		world.ClusterVersion = format.Version3
		n := startNetwork(t, world, 0)
		n.runAndCheck(5 * time.Second)
		n.world = world.WithClusterVersion(format.Latest)
		n.publishedWorld.Store(n.world)
		n.runAndCheck(5 * time.Second)
	})
}
