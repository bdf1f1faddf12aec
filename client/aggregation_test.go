package client_test

import (
	"context"
	"math"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/platform/reactor"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

const largeRegionNodeCount = 30

// answerWithLeaders returns a script for which getLeader leads each shard.
func answerWithLeaders(getLeader func(shardIndex int) int) servertest.Script {
	return func(node topology.NodeID, call *rpc.Call) bool {
		call.Leader = topology.NodeID(getLeader(call.Shard.Index()))
		return servertest.AnswerOK(node, call)
	}
}

// leadFromUnconnectedNodes names no aggregator of a region of largeRegionNodeCount.
var leadFromUnconnectedNodes = answerWithLeaders(func(shardIndex int) int { return 5*shardIndex + 5 })

// listFirstNodes sends a write for each of many players, and returns the nodes that got them.
func listFirstNodes(t *testing.T, connected *client.Client) map[uint32]bool {
	t.Helper()
	nodes := map[uint32]bool{}
	for account := range 60 {
		call := &client.Call{Write: servertest.NewTransfer("europe:"+strconv.Itoa(account+1), "")}
		if <-startCall(connected, call); call.WriteResponse.GetError() != nil {
			t.Fatalf("the write of account %d got {%v}", account+1, &call.WriteResponse)
		}
		nodes[call.FirstNode] = true
	}
	return nodes
}

func TestQuietClientOfALargeRegionUsesFewNodes(t *testing.T) {
	t.Parallel()
	world := servertest.Start(t, servertest.Options{NodeCount: largeRegionNodeCount, Script: leadFromUnconnectedNodes})
	var dialed sync.Map
	connected := connect(t, world, client.Options{DirectRequestsPerSecond: math.MaxInt32, DialContext: func(ctx context.Context, address string) (net.Conn, error) {
		dialed.Store(address, true)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}})
	listFirstNodes(t, connected) // The client learns the leaders.
	listFirstNodes(t, connected)
	var dialedNodes []*servertest.Node
	for _, node := range world.Nodes {
		if _, isDialed := dialed.Load(node.GRPCAddress); isDialed {
			dialedNodes = append(dialedNodes, node)
		}
	}
	// These are the seed, the entry nodes and the index nodes.
	if len(dialedNodes) > 7 {
		t.Errorf("the client has dialed %d nodes, expected at most 7", len(dialedNodes))
	}
	for _, node := range dialedNodes {
		node.Kill()
	}
	listFirstNodes(t, connected)
}

func TestBusyClientOfALargeRegionConnectsToTheLeaders(t *testing.T) {
	t.Parallel()
	world := servertest.Start(t, servertest.Options{NodeCount: largeRegionNodeCount, Script: leadFromUnconnectedNodes})
	connected := connect(t, world, client.Options{DirectRequestsPerSecond: 1})
	servertest.WaitUntil(t, "all writes go to the six leaders", func() bool {
		nodes := listFirstNodes(t, connected)
		return len(nodes) == 6 && nodes[5] && nodes[10] && nodes[15] && nodes[20] && nodes[25] && nodes[30]
	})
}

func TestViewersOfADropUseOnlyTheAggregators(t *testing.T) {
	t.Parallel()
	const nodeCount = 24
	connected := connect(t, servertest.Start(t, servertest.Options{NodeCount: nodeCount}), client.Options{})
	dropID := topology.NewObjectID(topology.NewShardID(0, 0), 1)
	servertest.WaitUntil(t, "the reads of a drop go to every other node", func() bool {
		nodes := map[uint32]bool{}
		for range 100 {
			call := &client.Call{Read: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: dropID}}}}
			<-startCall(connected, call)
			nodes[call.FirstNode] = true
		}
		return len(nodes) == nodeCount/2 && !nodes[2] && !nodes[nodeCount]
	})
}

func TestSmallRegionGetsRequestsThroughOneNodeOnlyDuringRounds(t *testing.T) {
	t.Parallel()
	var rounds reactor.RoundSchedule
	answer, heldCalls := answerWithLeaders(func(shardIndex int) int { return shardIndex%3 + 1 }), make(chan *rpc.Call, 1)
	world := servertest.Start(t, servertest.Options{
		NodeCount: 3, Configure: func(config *server.Config) { config.Rounds = &rounds },
		Script: func(node topology.NodeID, call *rpc.Call) bool {
			if call.Header.Player.Account == 1000 {
				heldCalls <- call
				return false
			}
			return answer(node, call)
		},
	})
	connected := connect(t, world, client.Options{DirectRequestsPerSecond: math.MaxInt32})
	// A lone request would go to its leader.
	heldDone := startCall(connected, &client.Call{Write: servertest.NewTransfer("europe:1000", "")})
	servertest.WaitUntil(t, "writes go to all leaders", func() bool { return len(listFirstNodes(t, connected)) == 3 })
	rounds.Publish(time.Now().Add(time.Hour), time.Millisecond)
	servertest.WaitUntil(t, "all writes go to one node", func() bool { return len(listFirstNodes(t, connected)) == 1 })
	held := <-heldCalls
	answer(0, held)
	servertest.Complete(held)
	<-heldDone
}
