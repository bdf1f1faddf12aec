package derived

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/feed"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

type connectedBackend struct{ catalogBackend }

func (connectedBackend) IsIsolated() bool { return false }

// dropRegion has nodes with IDs from 1 on, whose reads of a drop have their ID as the drop's version.
type dropRegion struct {
	nodes map[topology.NodeID]*Service
	// Each of these is zero or a node's ID. A silent node does not answer, and a stalled one is known not to.
	silentID, stalledID, impairedID atomic.Uint32
}

func startDropRegion(t *testing.T, version format.Version, nodeCount topology.NodeID) *dropRegion {
	world := &topology.World{ClusterVersion: version, Regions: topology.Layout{{Name: "east", ShardCount: 1}}, Cells: make([]topology.Cell, 1)}
	region, listeners := &dropRegion{nodes: map[topology.NodeID]*Service{}}, map[topology.NodeID]*bufconn.Listener{}
	for id := range nodeCount {
		world.Cells[0].Nodes, listeners[id+1] = append(world.Cells[0].Nodes, topology.Node{ID: id + 1}), bufconn.Listen(1<<16)
	}
	for id, listener := range listeners {
		node := New(world.Regions, connectedBackend{catalogBackend{assets: catalog.GetDefault()}}, slog.New(slog.DiscardHandler))
		region.nodes[id] = node
		node.SetDropReaders(nil, func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
			if region.silentID.Load() == uint32(id) {
				<-t.Context().Done()
			}
			return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: &sunreachv1.Drop{Version: uint64(id)}}}
		})
		t.Cleanup(node.Start(feed.Config{
			Node: id, GetWorld: func() *topology.World { return world }, GetUnreachableRegions: func() topology.RegionSet { return 0 },
			IsImpaired:    func() bool { return region.impairedID.Load() == uint32(id) },
			IsNodeStalled: func(other topology.NodeID) bool { return region.stalledID.Load() == uint32(other) },
			Dial:          func(ctx context.Context, to topology.NodeID) (net.Conn, error) { return listeners[to].DialContext(ctx) },
			Listener:      listener, Logger: slog.New(slog.DiscardHandler),
		}))
	}
	return region
}

// findReader returns the node that reads the shards for node's viewers of a drop.
func (r *dropRegion) findReader(t *testing.T, node topology.NodeID, dropID uint64) topology.NodeID {
	request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: dropID}}}
	if response := r.nodes[node].RelayDropRead(t.Context(), request); response != nil {
		return topology.NodeID(response.GetDrop().GetVersion())
	}
	return node
}

func TestRegionHasOneReaderOfEachDrop(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		region, readers := startDropRegion(t, format.Latest, 6), map[topology.NodeID]bool{}
		for sequence := range uint64(30) {
			dropID := topology.NewObjectID(0, 1+sequence)
			expected := region.findReader(t, 1, dropID)
			readers[expected] = true
			for node := range region.nodes {
				if reader := region.findReader(t, node, dropID); reader != expected {
					t.Fatalf("node %d has reader %d of drop_id=%d, and node 1 has %d", node, reader, dropID, expected)
				}
			}
		}
		if len(readers) != len(region.nodes) {
			t.Errorf("30 drops have the readers %v, expected every node", readers)
		}
		released := startDropRegion(t, format.Version3, 3)
		for node := range released.nodes {
			if reader := released.findReader(t, node, 1); reader != node {
				t.Errorf("in version 3, node %d has reader %d, expected itself", node, reader)
			}
		}
	})
}

func TestOneNodeOfARegionSurveysThePhasesOfAllDrops(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		region := startDropRegion(t, format.Latest, 6)
		for node := topology.NodeID(2); node <= 6; node++ {
			if response := region.nodes[node].RelayDropRead(t.Context(), queries.BuildDropPhasesRequest(uint64(node))); response.GetDrop().GetVersion() != 1 {
				t.Errorf("node %d got {%v}, expected the answer of node 1", node, response)
			}
		}
	})
}

func TestDropReaderFailsOver(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		const nodeCount, dropID = 6, 1
		region := startDropRegion(t, format.Latest, nodeCount)
		first := region.findReader(t, 1, dropID)
		second, viewer := first%nodeCount+1, (first+3)%nodeCount+1
		checkReader := func(cause string, expected topology.NodeID, maxDuration time.Duration) {
			t.Helper()
			startedAt := time.Now()
			if reader := region.findReader(t, viewer, dropID); reader != expected || time.Since(startedAt) > maxDuration {
				t.Errorf("%s: node %d answered after %v, expected node %d within %v", cause, reader, time.Since(startedAt), expected, maxDuration)
			}
		}
		region.impairedID.Store(uint32(first))
		checkReader("impaired", second, 0)
		region.impairedID.Store(0)
		region.silentID.Store(uint32(first))
		time.AfterFunc(60*time.Millisecond, func() { region.stalledID.Store(uint32(first)) })
		checkReader("stalled during the read", second, 2*dropReaderCheckInterval)
		checkReader("stalled", second, 0)
		region.stalledID.Store(0)
		checkReader("silent", second, dropReaderTimeout)
		checkReader("avoided", second, 0)
		region.silentID.Store(0)
		time.Sleep(dropReaderAvoidance)
		checkReader("recovered", first, 0)
	})
}

func TestSurveyIsHedgedWhileItsNodeIsSilent(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		region := startDropRegion(t, format.Latest, 6)
		region.silentID.Store(1)
		// The first call's timeout makes the relay avoid node 1, although the caller has cancelled it by then.
		for _, maxDuration := range []time.Duration{surveyHedgeDelay, 0} {
			ctx, cancel := context.WithCancel(t.Context())
			startedAt := time.Now()
			response := region.nodes[6].RelayDropRead(ctx, queries.BuildDropPhasesRequest(1))
			if cancel(); response.GetDrop().GetVersion() != 2 || time.Since(startedAt) > maxDuration {
				t.Errorf("got {%v} after %v, expected the answer of node 2 within %v", response, time.Since(startedAt), maxDuration)
			}
			time.Sleep(dropReaderTimeout)
		}
	})
}
