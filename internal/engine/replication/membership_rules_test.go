package replication

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// A delayed report of a leader that had yet to add this replica looks like that of one that has removed it.
func TestOnlyALaterSettledMembershipDeletesAReplica(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		index                uint64
		isSettled, isDeleted bool
	}{{0, true, false}, {2, false, false}, {2, true, true}} {
		n := newQuarantinedNode(t, 3)
		others := configuration{Position: position{Term: 1, Index: test.index}, Voters: []replicaID{2, 3, 4}}
		n.answerProbesFor(time.Second, report{term: 1, last: position{Term: 1, Index: 3}, configuration: others, isLeader: true, isSettled: test.isSettled}, 2)
		if isDeleted := n.host.groups[0].replica != 1; isDeleted != test.isDeleted {
			t.Errorf("after a report with configuration index=%d and is_settled=%v, is_deleted=%v; expected %v", test.index, test.isSettled, isDeleted, test.isDeleted)
		}
	}
}

// The leader of a later topology may know that the shard's voters are elsewhere.
func TestOverrideForcesNoMembershipUnderAnOutdatedTopology(t *testing.T) {
	t.Parallel()
	for worldVersion, isForced := range []bool{true, false} {
		n := newQuarantinedNode(t, 3)
		n.answerProbesFor(time.Second, report{replica: replicastore.NewReplicaID(2, 1), worldVersion: uint64(worldVersion)}, 2, 3)
		err := n.host.OverrideQuarantine(0)
		if term := n.host.groups[0].term; (term == 1+replicastore.ForcedTermStep) != isForced || (err == nil) != isForced {
			t.Errorf("with peers at topology version=%d the override returned %v and term=%d; expected is_forced=%v", worldVersion, err, term, isForced)
		}
	}
}

// enterJointConsensus applies a change without an entry in the log.
func (n *scriptedNode) enterJointConsensus(changes ...*raftpb.ConfChangeSingle) {
	data, err := proto.Marshal(&raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes})
	mustSucceed(err)
	n.host.groups[0].applyMembershipChange(&raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(1)), Data: data})
}

// A second lost disk would leave the outgoing voters without a majority.
func TestIncomingVoterHasNotRecoveredDuringJointConsensus(t *testing.T) {
	t.Parallel()
	for _, outgoing := range [][]replicaID{{2, 3, 4}, {1, 2, 4}} {
		g := newScriptedNode(t, 1).host.groups[0]
		g.leader, g.data.Configuration.Outgoing = 2, outgoing
		if g.quarantine.checkRecovery(); g.quarantine.hasRecovered != (outgoing[0] == g.replica) {
			t.Errorf("with outgoing=%v, has_recovered=%v", outgoing, g.quarantine.hasRecovered)
		}
	}
}

func TestForcedMembershipKeepsIntactVoterThatWasLeaving(t *testing.T) {
	t.Parallel()
	n := newQuarantinedNode(t, 3)
	n.enterJointConsensus(newChange(raftpb.ConfChangeRemoveNode, 2), newChange(raftpb.ConfChangeAddNode, 4))
	n.host.world.LastNodeID = 4 // The topology has removed that node.
	n.answerProbesFor(tickInterval, report{replica: replicastore.NewReplicaID(3, 1)}, 3)
	n.answerProbesFor(time.Second, report{term: 1, last: position{Term: 1, Index: 1}}, 2)
	mustSucceed(n.host.OverrideQuarantine(0))
	n.host.Flush()
	n.finishTasks()
	if current := n.host.groups[0].data.Configuration; !slices.Equal(current.Voters, []replicaID{1, 2}) || current.IsJoint() {
		t.Errorf("got configuration %+v; expected voters 1 and 2", current)
	}
}
