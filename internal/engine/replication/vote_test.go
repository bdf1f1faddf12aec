package replication

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// scriptedNode is node 1 of a cell, with the test in the role of its peers. It
// covers the interleavings that are too narrow for random faults to hit.
type scriptedNode struct {
	t     *testing.T
	host  *Host
	tasks []func()
	sent  []raftpb.MessageType
	// reports are the node's own answers to probes.
	reports []*report
	// probes has the latest unanswered probe to each peer.
	probes map[topology.NodeID]*probe
}

type idleMachine struct{ Machine }

func (idleMachine) Apply(uint64, uint64, []byte) {}
func (idleMachine) GetUnwrittenBytes() int       { return 0 }

func (n *scriptedNode) Run(_ executor.Queue, work, done func()) {
	n.tasks = append(n.tasks, work, done)
}

func (n *scriptedNode) recordFrame(to topology.NodeID, _ bool, frame []byte) {
	_, messages, err := decodeFrame(frame)
	mustSucceed(err)
	for _, sent := range messages {
		switch sent := sent.(type) {
		case raftMessage:
			n.sent = append(n.sent, sent.GetType())
		case replicaStatus:
			n.sent = append(n.sent, sent.heartbeat.GetType())
		case *probe:
			n.probes[to] = sent
		case *report:
			n.reports = append(n.reports, sent)
		}
	}
}

// newScriptedNode returns node 1 of three, whose quarantine has ended with reportedTerm.
func newScriptedNode(t *testing.T, reportedTerm uint64) *scriptedNode {
	n := newQuarantinedNode(t, 3)
	n.answerProbesFor(tickInterval, report{term: reportedTerm, last: position{Term: 1, Index: 1}}, 2, 3)
	return n
}

// newQuarantinedNode returns a restarted node that has a session with each of
// nodes 2 to 5. A peer's incarnation and replica ID equal its node ID.
func newQuarantinedNode(t *testing.T, voterCount topology.NodeID) *scriptedNode {
	world := &topology.World{Cells: []topology.Cell{{Shards: []topology.ShardID{0}}}}
	for node := range voterCount {
		world.Cells[0].Nodes = append(world.Cells[0].Nodes, topology.Node{ID: node + 1})
	}
	fileSystem, store := vfs.NewMem(), memory.NewStore()
	openLog := func() *wal.Log {
		log, err := wal.Open(fileSystem, "log", wal.Options{SegmentSizeBytes: 4096})
		mustSucceed(err)
		return log
	}
	mustSucceed(Bootstrap(openLog(), store, 1, world, func(topology.ShardID, func(*kv.Batch) error) (uint64, error) { return 0, nil }))
	n := &scriptedNode{t: t, probes: map[topology.NodeID]*probe{}}
	var err error
	n.host, err = NewHost(Config{
		Node: 1, World: world, Log: openLog(), Store: store, Executor: n, Random: rand.New(rand.NewPCG(1, 1)), Send: n.recordFrame,
		LoadMachine: func(topology.ShardID, kv.Reader, uint64) (Machine, error) { return idleMachine{}, nil },
		OnMachine:   func(topology.ShardID, Machine) {},
	})
	mustSucceed(err)
	for node := topology.NodeID(2); node <= 5; node++ {
		n.deliver(node, uint64(node), n.host.getPeer(node).challenges.base)
	}
	n.finishTasks()
	return n
}

// answerProbe reports whether node had a probe to answer.
func (n *scriptedNode) answerProbe(node topology.NodeID, answer report) bool {
	received := n.probes[node]
	if received != nil {
		delete(n.probes, node)
		answer.recipient, answer.probedAt, answer.replica = received.sender, received.sentAt, cmp.Or(answer.replica, replicaID(node))
		n.deliver(node, uint64(node), 0, &answer)
	}
	return received != nil
}

// answerProbesFor advances the time by duration, during which only nodes answer.
func (n *scriptedNode) answerProbesFor(duration time.Duration, answer report, nodes ...topology.NodeID) {
	for end := n.host.monotonic + duration; n.host.monotonic < end; n.finishTasks() {
		n.advanceTime(tickInterval)
		for slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return n.answerProbe(node, answer) }) {
		}
	}
}

func (n *scriptedNode) advanceTime(step time.Duration) {
	n.host.Advance(n.host.monotonic+step, hlc.Timestamp(1).Add(n.host.monotonic+step))
	n.host.Flush()
}

func (n *scriptedNode) finishTasks() {
	for ; len(n.tasks) > 0; n.host.Flush() {
		task := n.tasks[0]
		n.tasks = n.tasks[1:]
		task()
	}
}

func (n *scriptedNode) deliver(from topology.NodeID, incarnation, echoedChallenge uint64, messages ...message) {
	header := frameHeader{senderIncarnation: incarnation, receiverIncarnation: n.host.incarnation, echoedChallenge: echoedChallenge}
	n.host.Receive(from, encodeFrame(header, messages))
	n.host.Flush()
}

func newMessageFromNode2(messageType raftpb.MessageType, term uint64) raftMessage {
	one := new(uint64(1))
	return raftMessage{0, &raftpb.Message{Type: &messageType, From: new(uint64(2)), To: one, Term: &term, LogTerm: one, Index: one}}
}

func (n *scriptedNode) requireSent(messageType raftpb.MessageType, isExpected bool, situation string) {
	n.t.Helper()
	if slices.Contains(n.sent, messageType) != isExpected {
		n.t.Fatalf("%s the node has sent %v; expected %v among them: %v", situation, n.sent, messageType, isExpected)
	}
}

func TestVoteRequestWaitsForDurableTerm(t *testing.T) {
	t.Parallel()
	n := newScriptedNode(t, 1)
	n.advanceTime(time.Millisecond)
	n.deliver(2, 2, 0, newMessageFromNode2(raftpb.MsgPreVoteResp, 2))
	n.requireSent(raftpb.MsgVote, false, "before the log write")
	n.finishTasks()
	n.requireSent(raftpb.MsgVote, true, "after the log write")
}

func TestNoVoteInTermFromBeforeRestart(t *testing.T) {
	t.Parallel()
	n := newScriptedNode(t, 5)
	for _, term := range []uint64{5, 6} {
		n.deliver(2, 2, 0, newMessageFromNode2(raftpb.MsgVote, term))
		n.finishTasks()
		n.requireSent(raftpb.MsgVoteResp, term == 6, "after a vote request")
	}
}

func TestEarlierRunOfPeerIsFenced(t *testing.T) {
	t.Parallel()
	n := newScriptedNode(t, 1)
	const earlierRun, laterRun = 2, 20
	challenge := n.host.getPeer(2).challenges.base
	n.deliver(2, laterRun, challenge)
	n.deliver(2, earlierRun, challenge, newMessageFromNode2(raftpb.MsgPreVote, 2))
	n.requireSent(raftpb.MsgPreVoteResp, false, "after a request from the earlier run")
	n.deliver(2, laterRun, 0, newMessageFromNode2(raftpb.MsgPreVote, 2))
	n.requireSent(raftpb.MsgPreVoteResp, true, "after a request from the later run")
}

func TestEarlierRunOfPeerIsFencedByARelayedHandshake(t *testing.T) {
	t.Parallel()
	n := newScriptedNode(t, 1)
	const earlierRun, laterRun = 2, 20
	challenge := n.host.getPeer(2).challenges.base
	deliverRelayed := func(incarnation uint64, messages ...message) {
		header := frameHeader{senderIncarnation: incarnation, receiverIncarnation: n.host.incarnation, echoedChallenge: challenge}
		n.deliver(3, 3, 0, relayedFrame{source: 2, destination: 1, frame: encodeFrame(header, messages)})
	}
	deliverRelayed(laterRun)
	n.deliver(2, earlierRun, challenge, newMessageFromNode2(raftpb.MsgPreVote, 2))
	n.requireSent(raftpb.MsgPreVoteResp, false, "after a request from the earlier run")
	deliverRelayed(earlierRun, &report{recipient: 1, replica: 2, probedAt: n.host.now + time.Second, term: 9})
	if term := n.host.groups[0].reports.getReportedTerm(); term != 1 {
		t.Errorf("reported_term=%d after a relayed report of the earlier run; expected 1", term)
	}
	n.deliver(2, laterRun, 0, newMessageFromNode2(raftpb.MsgPreVote, 2))
	n.requireSent(raftpb.MsgPreVoteResp, true, "after a request from the later run")
}

// A learner with the longest log would otherwise never campaign.
func TestReportCommitsMembershipChange(t *testing.T) {
	t.Parallel()
	n := newScriptedNode(t, 1)
	appended := newMessageFromNode2(raftpb.MsgApp, 2)
	appended.Entries = []*raftpb.Entry{{Term: new(uint64(2))}}
	n.deliver(2, 2, 0, appended)
	n.finishTasks()
	n.host.OnConnectionReset(2)
	n.deliver(3, 3, 0, &report{recipient: 1, replica: 3, probedAt: n.host.now + time.Second, configuration: configuration{Position: position{Term: 2, Index: 2}, Voters: []replicaID{1, 2, 3}}})
	if status := n.host.GetGroupStatus(0); status.AppliedIndex != 2 || status.Leader != 0 {
		t.Errorf("the status is %+v; expected index 2 to be applied, and no leader", status)
	}
}

// Raft reports only net changes of the leader, and this cycle has none.
func TestLeaderMessageAfterSuspicionInOneCycle(t *testing.T) {
	t.Parallel()
	n := newScriptedNode(t, 1)
	heartbeat := newMessageFromNode2(raftpb.MsgHeartbeat, 2)
	n.deliver(2, 2, 0, heartbeat)
	n.host.OnConnectionReset(2)
	n.deliver(2, 2, 0, heartbeat)
	if leader := n.host.GetGroupStatus(0).Leader; leader != 2 {
		t.Errorf("leader=%d; expected 2, or the replica would never time that leader out", leader)
	}
}
