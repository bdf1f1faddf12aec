package health

import (
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// testWorld has the cell of nodes 1 to 3 in region 0, and nodes 4 to 9 in region 1.
type testWorld struct {
	world *topology.World
	nodes map[topology.NodeID]*Reachability
	now   time.Duration
	// pingCounts counts what node 1 has sent to each node.
	pingCounts map[topology.NodeID]int
}

func newTestWorld() *testWorld {
	w := &testWorld{nodes: map[topology.NodeID]*Reachability{}, pingCounts: map[topology.NodeID]int{}}
	w.world = &topology.World{Regions: make(topology.Layout, 2), Cells: []topology.Cell{
		{Region: 0, Nodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}}},
		{Region: 1, Nodes: []topology.Node{{ID: 4}, {ID: 5}, {ID: 6}}},
		{Region: 1, Nodes: []topology.Node{{ID: 7}, {ID: 8}, {ID: 9}}},
	}}
	for _, node := range w.world.ListNodes() {
		w.nodes[node.ID] = NewReachability(node.ID, w.world, 0)
	}
	return w
}

// runTicks loses the pings of silentNodes, and reports whether node 1 found a region unreachable.
func (w *testWorld) runTicks(duration time.Duration, silentNodes ...topology.NodeID) (wasUnreachable bool) {
	for end := w.now + duration; w.now < end; {
		w.now += TickInterval
		for _, node := range w.world.ListNodes() {
			_, cell := w.world.FindNode(node.ID)
			w.nodes[node.ID].Tick(w.now, func(to topology.NodeID, ping Ping) {
				if node.ID == 1 {
					w.pingCounts[to]++
				}
				if !slices.Contains(silentNodes, node.ID) {
					w.nodes[to].ReceivePing(node.ID, cell.Region, ping, w.now)
				}
			}, func(topology.NodeID, Ping) {})
		}
		wasUnreachable = wasUnreachable || w.nodes[1].GetUnreachableRegions(w.now) != 0
	}
	return wasUnreachable
}

func TestReachabilityFollowsCutsAndIgnoresDeadNodes(t *testing.T) {
	w := newTestWorld()
	for _, node := range []topology.NodeID{2, 4, 5, 6, 7, 8, 9} {
		if w.runTicks(5*time.Second, node) {
			t.Errorf("a region was unreachable while only node %d was silent", node)
		}
	}
	if w.runTicks(10*time.Second, 4, 5, 6) {
		t.Error("a region was unreachable while only one of its cells was silent")
	}
	if !w.runTicks(1800*time.Millisecond, 4, 5, 6, 7, 8, 9) {
		t.Error("a partition was not detected in 1.8 s")
	}
	if w.runTicks(200 * time.Millisecond); w.runTicks(time.Second) {
		t.Error("the region stayed unreachable after the heal")
	}
}

func TestGatewayLeavesASilentNodeAndReturns(t *testing.T) {
	w := newTestWorld()
	first := w.nodes[1]
	w.runTicks(time.Second)
	preferred := first.GetGateway(1)
	if other := w.nodes[2].GetGateway(1); other == preferred {
		t.Errorf("nodes 1 and 2 share gateway %d", other)
	}
	for _, duration := range []time.Duration{800 * time.Millisecond, 10 * time.Second} {
		if w.runTicks(duration, preferred); first.GetGateway(1) == preferred {
			t.Errorf("node %d is the gateway after %v of silence", preferred, duration)
		}
	}
	if w.runTicks(6 * time.Second); first.GetGateway(1) != preferred {
		t.Errorf("the gateway is node %d, expected node %d again", first.GetGateway(1), preferred)
	}
	if first.AvoidTarget(preferred, 1, w.now); first.GetGateway(1) == preferred {
		t.Errorf("node %d is the gateway after it refused a connection", preferred)
	}
}

func TestCellPeersShareOneFramePerTick(t *testing.T) {
	w := newTestWorld()
	first := w.nodes[1]
	if w.runTicks(10 * TickInterval); w.pingCounts[2] != 10 || first.IsUnresponsive(2) {
		t.Errorf("10 ticks sent %d pings to a cell peer, with unresponsive=%v", w.pingCounts[2], first.IsUnresponsive(2))
	}
	if w.runTicks(4*TickInterval, 2); !first.IsUnresponsive(2) || first.IsIsolated() {
		t.Errorf("with one silent peer: unresponsive=%v isolated=%v", first.IsUnresponsive(2), first.IsIsolated())
	}
	if w.runTicks(5*TickInterval, 1); !first.IsIsolated() {
		t.Error("a node whose pings are lost is not isolated, although it hears its peers")
	}
}

func TestRoundTripLeavesOutTheAnswersWaitForATick(t *testing.T) {
	w := newTestWorld()
	if w.runTicks(2 * time.Second); w.nodes[4].GetRoundTrip(0) != 0 {
		t.Errorf("round_trip=%v on a link without delay; expected 0", w.nodes[4].GetRoundTrip(0))
	}
}

func TestNewTopologyDoesNotRepeatTheCellsPeers(t *testing.T) {
	w := newTestWorld()
	w.nodes[1].SetWorld(w.world, w.now)
	w.runTicks(time.Second)
	if count := len(w.nodes[1].cellPeers); count != 2 {
		t.Errorf("the node has %d peers; expected 2", count)
	}
}

func TestCellsThatHaveNotStartedLeaveTheirRegionReachable(t *testing.T) {
	for _, hasShards := range []bool{false, true} {
		w := newTestWorld()
		w.world.Cells[1].Shards = []topology.ShardID{topology.NewShardID(1, 0)}
		w.runTicks(time.Second)
		var unstartedNodes []topology.NodeID
		for firstID := topology.NodeID(10); firstID < 40; firstID += 3 {
			added := topology.Cell{Region: 1, Nodes: []topology.Node{{ID: firstID}, {ID: firstID + 1}, {ID: firstID + 2}}}
			if hasShards {
				added.Shards = []topology.ShardID{topology.NewShardID(1, int(firstID))}
			}
			w.world.Cells, unstartedNodes = slices.Insert(w.world.Cells, 1, added), append(unstartedNodes, firstID, firstID+1, firstID+2)
			for _, node := range added.Nodes {
				w.nodes[node.ID] = NewReachability(node.ID, w.world, w.now)
			}
			if w.nodes[1].SetWorld(w.world, w.now); w.runTicks(3*time.Second, unstartedNodes...) {
				t.Fatalf("has_shards=%t: the region was unreachable after the addition of node=%d", hasShards, firstID)
			}
		}
		if w.nodes[1] = NewReachability(1, w.world, w.now); !hasShards && w.runTicks(3*time.Second, unstartedNodes...) {
			t.Error("the region was unreachable after a restart")
		}
	}
}
