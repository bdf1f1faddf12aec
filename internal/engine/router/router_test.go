package router

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// testNode is a Router and its sequencer and caller, which keep what they get.
type testNode struct {
	router              *Router
	accepted, completed []*rpc.Call
	segments            []relay.Segment
	acknowledgements    []relay.Acknowledgement
	// isWaiting makes AcceptSegment return false.
	isWaiting bool
}

func (n *testNode) AcceptCall(call *rpc.Call)                             { n.accepted = append(n.accepted, call) }
func (n *testNode) Complete(calls []*rpc.Call)                            { n.completed = append(n.completed, calls...) }
func (*testNode) Rewind(topology.ShardID)                                 {}
func (*testNode) RewindMatching(func(topology.ShardID, outbox.Lane) bool) {}

func (n *testNode) AcceptSegment(segment relay.Segment, previousHop topology.NodeID) bool {
	if !n.isWaiting {
		n.segments = append(n.segments, segment)
		n.router.RouteAcknowledgement(previousHop, relay.Acknowledgement{Source: segment.Source, Destination: segment.Destination, Origin: segment.Origin, ResumeSequence: 1})
	}
	return !n.isWaiting
}

func (n *testNode) AcceptAcknowledgement(acknowledgement relay.Acknowledgement) {
	n.acknowledgements = append(n.acknowledgements, acknowledgement)
}

// testWorld has the nodes of localtest.NewWorld, by ID. Node 1 is the caller's.
type testWorld struct {
	*testing.T
	nodes [7]*testNode
}

func newTestWorld(t *testing.T, maxDirectNodeCount int) *testWorld {
	w, world := &testWorld{T: t}, localtest.NewWorld()
	for _, member := range world.ListNodes() {
		node := localtest.NewNode(world, member.ID)
		peers := peer.NewSet(node, func(to topology.NodeID, _ transport.Class, frame []byte) { w.receiveFrame(node.ID, to, frame) })
		added := New(Config{
			Node: node, Peers: peers, Health: health.NewReachability(node.ID, world, 0), Random: rand.New(rand.NewPCG(1, 2)), MaxDirectNodeCount: maxDirectNodeCount,
			PrepareCall: func(*rpc.Call) bool { return true }, ReviseCall: func(*rpc.Call) bool { return false },
			SuspendCall: func(*rpc.Call) bool { return false },
		})
		w.nodes[node.ID] = &testNode{router: added}
		peers.InstallWorld()
		added.InstallWorld()
	}
	return w
}

func (w *testWorld) receiveFrame(from, to topology.NodeID, frame []byte) {
	receiver, decoder := w.nodes[to].router, wire.NewDecoder(frame[:len(frame)-1])
	for decoder.Len() > 0 {
		receiver.ReceiveRecord(receiver.peers.Find(from), peer.RecordKind(decoder.ReadUint8()), &decoder)
	}
	if err := decoder.Err(); err != nil {
		w.Fatal(err)
	}
}

// exchangeFrames runs enough cycles of 10 ms for the longest path in both directions.
func (w *testWorld) exchangeFrames() {
	for range 2 * maxHopCount {
		for _, node := range w.nodes[1:] {
			node.router.node.Now += 10 * time.Millisecond
			node.router.RetryDeferred()
			node.router.peers.SendFrames()
			node.router.DeliverCompletions()
		}
	}
}

func (w *testWorld) electLeader(id topology.NodeID, term uint64) {
	leader := w.nodes[id]
	leader.router.AddSequencer(leader.router.node.Cell.Shards[0], term, leader)
	w.exchangeFrames()
}

var testCommand = command.Command{Operation: command.OperationAbandonKey, Key: command.NewKeyID(topology.PlayerID{}, "key")}

func (w *testWorld) submitWrite(shard topology.ShardID) {
	w.nodes[1].router.Submit([]*rpc.Call{{Shard: shard, Command: testCommand.Append(nil), Receiver: w.nodes[1]}})
	w.exchangeFrames()
}

func (w *testWorld) answerCall(id topology.NodeID, code command.Code) {
	w.nodes[id].router.FailCall(w.nodes[id].accepted[0], code)
	w.exchangeFrames()
}

func (w *testWorld) requireCodes(expected ...command.Code) {
	w.Helper()
	var codes []command.Code
	for _, call := range w.nodes[1].completed {
		codes = append(codes, call.Result.Code)
	}
	if !slices.Equal(codes, expected) {
		w.Fatalf("the caller got %v, expected %v", codes, expected)
	}
}

func TestForwardedWriteHasItsHeaderAndItsRefusalReachesTheCaller(t *testing.T) {
	t.Parallel()
	w := newTestWorld(t, 0)
	w.electLeader(3, 1)
	w.submitWrite(localtest.EastShard)
	if header := w.nodes[3].accepted[0].Header; header.Key != testCommand.Key || header.Operation != testCommand.Operation {
		t.Errorf("header = %+v, expected that of %+v", header, testCommand)
	}
	w.answerCall(3, command.CodeOverloaded)
	w.requireCodes(command.CodeOverloaded)
}

func TestLeadersOwnRefusalKeepsItsRoute(t *testing.T) {
	t.Parallel()
	w := newTestWorld(t, 0)
	w.electLeader(3, 1)
	w.submitWrite(localtest.EastShard)
	w.answerCall(3, command.CodeUnavailable)
	if leader, _ := w.nodes[1].router.GetCandidates(localtest.EastShard); leader != 3 {
		t.Errorf("leader=%d, expected 3", leader)
	}
}

func TestRedirectedWriteIsRepeatedWithTheHeaderOfItsNewKey(t *testing.T) {
	t.Parallel()
	w, key := newTestWorld(t, 0), command.NewKeyID(topology.PlayerID{}, "canonical")
	w.electLeader(1, 1)
	w.submitWrite(localtest.EastShard)
	leader := w.nodes[1]
	leader.accepted[0].Result = command.NewRedirectResult(key)
	leader.router.CompleteCall(leader.accepted[0])
	w.exchangeFrames()
	if w.requireCodes(); len(leader.accepted) != 2 || leader.accepted[1].Header.Key != key {
		t.Errorf("the leader got %d calls, expected a second with key=%v", len(leader.accepted), key)
	}
}

func TestRefusalOfARepeatedWriteIsUnknownAndTheFirstCopysResultIsDropped(t *testing.T) {
	t.Parallel()
	w := newTestWorld(t, 0)
	w.electLeader(3, 1)
	w.submitWrite(localtest.EastShard)
	w.electLeader(2, 2)
	w.answerCall(2, command.CodeOverloaded)
	w.answerCall(3, command.CodeOK)
	w.requireCodes(command.CodeUnknown)
}

func TestCallWaitsForAnElectionUntilTheRoutingTimeout(t *testing.T) {
	t.Parallel()
	w := newTestWorld(t, 0)
	for _, node := range w.nodes[2:4] {
		node.router.SetReplica(localtest.EastShard, true)
	}
	w.submitWrite(localtest.EastShard)
	w.requireCodes()
	w.nodes[2].router.node.Now += routingTimeout
	w.nodes[2].router.Tick()
	w.exchangeFrames()
	w.requireCodes(command.CodeUnavailable)
}

func TestStaleHintsDoNotForwardACallForever(t *testing.T) {
	t.Parallel()
	w := newTestWorld(t, 0)
	w.submitWrite(localtest.EastShard)
	w.requireCodes(command.CodeUnavailable)
}

func TestWriteToAnUnreachableRegionIsRefusedOnlyIfItWasNotSent(t *testing.T) {
	t.Parallel()
	w := newTestWorld(t, 0)
	w.electLeader(5, 1)
	w.submitWrite(localtest.WestShard)
	caller := w.nodes[1].router
	caller.node.Unreachable = caller.node.Unreachable.With(1)
	w.submitWrite(localtest.WestShard)
	caller.Tick()
	w.exchangeFrames()
	w.requireCodes(command.CodeRegionUnreachable, command.CodeUnknown)
}

func TestSegmentWaitsForItsLeaderAndIsAcknowledgedAlongItsPath(t *testing.T) {
	t.Parallel()
	for _, maxDirectNodeCount := range []int{3, 2} {
		for leaderID := topology.NodeID(4); leaderID <= 6; leaderID++ {
			w := newTestWorld(t, maxDirectNodeCount)
			source, destination := w.nodes[1], w.nodes[leaderID]
			if hasGateway := source.router.FindGateway(1) != nil; hasGateway != (maxDirectNodeCount < 3) {
				t.Fatalf("max_direct_node_count=%d: has_gateway=%t", maxDirectNodeCount, hasGateway)
			}
			w.electLeader(1, 1)
			w.electLeader(leaderID, 1)
			destination.isWaiting = true
			source.router.SendSegment(relay.Segment{Batch: outbox.Batch{Source: localtest.EastShard, Destination: localtest.WestShard, FirstSequence: 1}})
			w.exchangeFrames()
			destination.isWaiting = false
			destination.router.ScheduleRetry()
			if w.exchangeFrames(); len(destination.segments) != 1 || len(source.acknowledgements) != 1 {
				t.Errorf("max_direct_node_count=%d leader=%d: %d segments and %d acknowledgements, expected one each",
					maxDirectNodeCount, leaderID, len(destination.segments), len(source.acknowledgements))
			}
		}
	}
}
