package replication

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
)

func (n *scriptedNode) getStatus() ReplicaStatus { return n.host.GetStatus().Replicas[0] }

// requireVote asks for a vote in a new term, for a log that ends at index 1 of term 1.
func (n *scriptedNode) requireVote(isExpected bool, situation string) {
	n.t.Helper()
	n.deliver(2, 2, 0, newMessageFromNode2(raftpb.MsgVote, n.getStatus().Term+1))
	n.finishTasks()
	n.requireSent(raftpb.MsgVoteResp, isExpected, situation)
}

// Node 5 may be a candidate that holds a vote which the replica has forgotten.
func TestNoVoteWhileOneVoterIsSilent(t *testing.T) {
	n := newQuarantinedNode(t, 5)
	answer := report{term: 1, last: position{1, 1}}
	n.answerProbesFor(time.Minute, answer, 2, 3, 4)
	n.requireVote(false, "after three of four reports")
	n.answerProbesFor(time.Second, answer, 2, 3, 4, 5)
	n.requireVote(true, "after all reports")
}

var configurationWithLearner = configuration{position: position{1, 2}, voters: []replicaID{1, 2, 3}, learners: []replicaID{4}}

// Only the old disk may have known that the learner's promotion is committed.
func TestNoVoteWhileLearnerIsSilent(t *testing.T) {
	n := newQuarantinedNode(t, 3)
	answer := report{term: 1, last: position{1, 1}, configuration: configurationWithLearner}
	n.answerProbesFor(10*time.Second, answer, 2, 3)
	n.requireVote(false, "without the learner's report")
	if status := n.getStatus(); !status.IsBlocked || !slices.Equal(status.WaitingFor, []topology.NodeID{4}) {
		t.Errorf("the status is %+v; expected it to be blocked by node=4", status)
	}
	// A learner never campaigns, so its log must not be a condition for voting.
	n.answerProbesFor(time.Second, report{term: 1, last: position{1, 9}}, 4)
	n.answerProbesFor(time.Second, answer, 2, 3)
	n.requireVote(true, "after the learner's report")
}

func TestSettledLeaderOfLatestTermAnswersForLearner(t *testing.T) {
	for followerTerm, isReleased := range map[uint64]bool{2: true, 3: false} {
		n := newQuarantinedNode(t, 3)
		for range 3 {
			n.answerProbesFor(probeInterval, report{term: followerTerm, configuration: configurationWithLearner}, 3)
			n.answerProbesFor(probeInterval, report{term: 2, configuration: configurationWithLearner, isLeader: true, isSettled: true}, 2)
		}
		if state := n.getStatus().State; (state != StateQuarantined) != isReleased {
			t.Errorf("with a leader in term=2 and a follower in term=%d, state=%s", followerTerm, state)
		}
	}
}

// Node 2 reports. Then it stores index 2, and leader 5 commits that with a
// forgotten acknowledgement. The next report of node 5 does not show that entry.
func TestReportsFromBeforeLeaderRestartedAreRepeated(t *testing.T) {
	short, long := report{term: 1, last: position{1, 1}}, report{term: 1, last: position{1, 2}}
	leader := report{term: 1, last: position{1, 2}, isLeader: true}
	for name, earlierReports := range map[string][]report{"first report": nil, "after a report as leader": {leader}} {
		t.Run(name, func(t *testing.T) {
			n := newQuarantinedNode(t, 5)
			for _, earlier := range earlierReports {
				n.answerProbesFor(probeInterval, earlier, 5)
				n.answerProbesFor(3*probeInterval, short, 2, 3, 4)
				n.answerProbesFor(probeInterval, earlier, 5)
			}
			n.answerProbesFor(time.Second, short, 2, 3, 4)
			n.answerProbesFor(time.Second, short, 5)
			n.requireVote(false, "before node 2 has reported again")
			n.answerProbesFor(time.Second, long, 2)
			n.answerProbesFor(time.Second, short, 3, 4, 5)
			n.requireVote(false, "after node 2 has reported index 2")
			if state := n.getStatus().State; state != StateCatchingUp {
				t.Errorf("state=%s; expected %s", state, StateCatchingUp)
			}
		})
	}
}

func TestReadinessNeedsCommittedEntryOfLeadersTerm(t *testing.T) {
	n := newScriptedNode(t, 1)
	appended, heartbeat := newMessageFromNode2(raftpb.MsgApp, 2), newMessageFromNode2(raftpb.MsgHeartbeat, 2)
	appended.Entries, appended.Commit = []*raftpb.Entry{{Term: new(uint64(2))}}, new(uint64(2))
	for _, step := range []struct {
		name    string
		run     func()
		isReady bool
	}{
		{"a heartbeat", func() { n.deliver(2, 2, 0, heartbeat) }, false},
		{"a committed entry", func() { n.deliver(2, 2, 0, appended) }, false},
		{"the log write", n.finishTasks, true},
	} {
		step.run()
		if n.advanceTime(tickInterval); n.getStatus().IsReady != step.isReady {
			t.Errorf("after %s the status is %+v; expected is_ready=%v", step.name, n.getStatus(), step.isReady)
		}
	}
}
