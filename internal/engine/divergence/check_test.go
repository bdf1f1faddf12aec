package divergence

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/worker/workertest"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

const testTerm = 2

// testNode leads the shard of its cell, and is its Detector's Router and Log.
type testNode struct {
	*workertest.Replica
	peers    *peer.Set
	detector *Detector
	check    *Check
	status   replication.GroupStatus
	// remote is the node of the other region. isSilent makes this one drop its frames.
	remote   *testNode
	isSilent bool
}

func (n *testNode) SelectPeer(*topology.Cell, uint64) *peer.Peer {
	return n.peers.Find(n.remote.Node.ID)
}
func (n *testNode) FindNextHop(topology.ShardID) *peer.Peer { return n.peers.Find(n.remote.Node.ID) }
func (*testNode) ScheduleRetry()                            {}

func (*testNode) CheckRoute(*peer.Peer) {}

func (*testNode) GetCandidates(topology.ShardID) (topology.NodeID, []topology.NodeID) { return 0, nil }
func (n *testNode) GetGroupStatus(topology.ShardID) replication.GroupStatus           { return n.status }

// newTestNode returns a node whose last entry with data is of an earlier term, as after a start of its cell.
func newTestNode(t *testing.T, id topology.NodeID) *testNode {
	node := localtest.NewNode(localtest.NewWorld(), id)
	n := &testNode{Replica: workertest.Load(t, node, workertest.NewGenesis(node)), status: replication.GroupStatus{Leader: id, Term: testTerm}}
	n.peers = peer.NewSet(node, func(_ topology.NodeID, _ transport.Class, frame []byte) {
		for decoder := wire.NewDecoder(frame[:len(frame)-1]); decoder.Len() > 0 && !n.isSilent; {
			if peer.RecordKind(decoder.ReadUint8()) == peer.RecordPositionRequest {
				n.remote.detector.ReceiveRequest(n.remote.peers.Find(id), &decoder)
			} else {
				n.remote.detector.ReceiveAnswer(&decoder)
			}
		}
	})
	n.peers.InstallWorld()
	n.detector = NewDetector(Config{Node: node, Peers: n.peers, Router: n, Log: n})
	n.check = n.detector.AddReplica(n.Worker)
	n.ApplyCalls(testTerm - 1)
	return n
}

func startLeaders(east, west *testNode) {
	east.remote, west.remote = west, east
	for _, n := range []*testNode{east, west} {
		n.Apply(0, testTerm, nil)
		n.check.ObserveStatus(n.status)
		n.BeginTerm()
		n.check.BeginTerm(func() {})
	}
}

func runTicks(east *testNode, duration time.Duration) {
	for range duration / health.TickInterval {
		for _, n := range []*testNode{east, east.remote} {
			localtest.AdvanceTime(n.Node, health.TickInterval)
			n.check.Tick()
			n.peers.SendFrames()
		}
	}
}

func (n *testNode) requirePermissions(t *testing.T, mayPropose, mayExchange bool) {
	t.Helper()
	if actual, actualExchange := n.check.MayPropose(), n.check.MayExchangeMessages(n.remote.GetShard()); actual != mayPropose || actualExchange != mayExchange {
		t.Fatalf("may_propose=%t may_exchange=%t, expected %t and %t", actual, actualExchange, mayPropose, mayExchange)
	}
}

// applyLeaderEntry applies an entry with only what the Check adds.
func (n *testNode) applyLeaderEntry() {
	n.ApplyEntry(n.status.Term, n.check.AddToEntry)
	n.Synchronize()
	n.check.ObserveStatus(n.status)
}

func TestFirstEntryWaitsForTheOtherCellAndAnOverrideStartsOver(t *testing.T) {
	t.Parallel()
	east := newTestNode(t, 1)
	startLeaders(east, newTestNode(t, 4))
	east.requirePermissions(t, false, false)
	runTicks(east, health.TickInterval)
	east.requirePermissions(t, true, true)
	east.applyLeaderEntry()
	east.status.Term++
	if east.check.ObserveStatus(east.status); !east.check.HasSeenService() {
		t.Error("an election has discarded the result")
	}
	east.status.Term += replication.ForcedTermStep
	east.check.ObserveStatus(east.status)
	east.requirePermissions(t, false, false)
}

func TestShardServesAfterTheTimeoutButExchangesNothingWithASilentCell(t *testing.T) {
	t.Parallel()
	east, west := newTestNode(t, 1), newTestNode(t, 4)
	west.isSilent = true
	startLeaders(east, west)
	runTicks(east, answerTimeout-2*health.TickInterval)
	east.requirePermissions(t, false, false)
	runTicks(east, 2*health.TickInterval)
	east.requirePermissions(t, true, false)
	west.isSilent = false
	runTicks(east, 2*requestInterval)
	east.requirePermissions(t, true, true)
}

func TestShardThatLacksAnAppliedMessageHaltsAtItsFirstEntry(t *testing.T) {
	t.Parallel()
	lost, east, west := newTestNode(t, 1), newTestNode(t, 1), newTestNode(t, 4)
	lost.ApplyCalls(testTerm-1, lost.NewWrite(t, 1, workertest.MintGold), lost.NewWrite(t, 2, `transfer {recipient: "west:2" amounts {asset: "gold" quantity: 1}}`))
	west.ApplyEntry(testTerm-1, func(builder *economy.EntryBuilder) {
		builder.AddMessages(lost.GetState().Outbox().Read(localtest.WestShard, outbox.LaneTransfer, 1, 1<<10))
	})
	startLeaders(east, west)
	runTicks(east, health.TickInterval)
	east.requirePermissions(t, true, false)
	if east.applyLeaderEntry(); !east.GetSummary().IsHalted {
		t.Error("the shard is running")
	}
}

func TestOnlyAChangeIsProbedAndOnlyOnceUntilItsAcknowledgement(t *testing.T) {
	t.Parallel()
	east := newTestNode(t, 1)
	startLeaders(east, newTestNode(t, 4))
	for changeCount, expectedCount := range []uint64{0, 1, 1} {
		if changeCount > 0 {
			east.ApplyCalls(testTerm, east.NewWrite(t, changeCount, workertest.MintGold))
		}
		runTicks(east, probeInterval)
		east.applyLeaderEntry()
		if _, count := east.GetState().Outbox().GetRange(localtest.WestShard, outbox.LaneMarket); count != expectedCount {
			t.Errorf("probe_count=%d after %d changes, expected %d", count, changeCount, expectedCount)
		}
	}
}

// The topology places a moving shard on the destination, which may be down, while this node has its replica.
func TestLocalReplicaAnswersForAShardOfAnotherCell(t *testing.T) {
	t.Parallel()
	east, west := newTestNode(t, 1), newTestNode(t, 4)
	west.isSilent = true
	startLeaders(east, west)
	east.detector.AddReplica(west.Worker)
	runTicks(east, 2*requestInterval)
	east.requirePermissions(t, true, true)
}
