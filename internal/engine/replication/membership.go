package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// reportLifetime is how long a leader acts on a node's report.
const reportLifetime = 2 * time.Second

// hasUnappliedChange reports whether the configuration may be out of date.
func (g *group) hasUnappliedChange() bool {
	return g.data.applied.index < min(g.commit, g.lastChangeIndex)
}

// isSettled reports whether this replica leads, and a quorum has stored that
// the current configuration is committed. Only then can the group elect a
// leader without the replicas that this configuration removed.
func (g *group) isSettled() bool {
	return g.leadership != nil && g.data.applied.index >= g.leadership.settleIndex
}

// reconcileMembership takes one step from the configuration towards the
// placement. Quarantine relies on its order: a voter joins and leaves as a
// learner, voters change only through joint consensus, and each step is settled
// before the next.
func (g *group) reconcileMembership() {
	current := g.data.configuration
	switch {
	case !g.canPropose() || g.lastChangeIndex > g.data.applied.index:
	case g.last.index < g.leadership.settleIndex:
		if _, err := g.propose(nil); err != nil {
			g.logger.Warn("cannot settle the membership yet", "error", err)
		}
	case !g.isSettled():
	case current.isJoint():
		// A leader that is leaving hands over first.
		if slices.Contains(current.voters, g.replica) {
			g.proposeChange(raftpb.ConfChangeTransitionAuto)
		}
	case g.host.world.Version >= current.worldVersion && len(g.placement) > 0:
		if change := g.findLearnerChange(); change != nil {
			g.proposeChange(raftpb.ConfChangeTransitionAuto, change)
		} else if changes := g.listRemovedVoterDemotions(); len(changes) > 0 {
			g.proposeChange(raftpb.ConfChangeTransitionJointExplicit, changes...)
		} else if changes := g.listVoterChanges(); len(changes) > 0 {
			g.proposeChange(raftpb.ConfChangeTransitionJointExplicit, changes...)
		}
	}
}

func newChange(changeType raftpb.ConfChangeType, replica replicaID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(uint64(replica))}
}

// getIntendedMember returns the member that is or will be the voter on node, or zero.
func (g *group) getIntendedMember(node topology.NodeID) replicaID {
	if learner := findReplica(g.data.configuration.learners, node); learner != 0 {
		return learner
	}
	return findReplica(g.data.configuration.voters, node)
}

// hasUnresponsivePlacement reports whether some node of the placement may hold
// a replica that is not a member.
func (g *group) hasUnresponsivePlacement() bool {
	return slices.ContainsFunc(g.placement, func(node topology.NodeID) bool { return !g.isResponsive(g.getIntendedMember(node)) })
}

func (g *group) findLearnerChange() *raftpb.ConfChangeSingle {
	current := g.data.configuration
	for _, learner := range current.learners {
		// A node holds one replica, so a learner beside a responsive voter is lost.
		if node := learner.getNode(); !slices.Contains(g.placement, node) || g.isResponsive(findReplica(current.voters, node)) {
			return newChange(raftpb.ConfChangeRemoveNode, learner)
		}
	}
	for _, node := range g.placement {
		report, member := g.findFreshReport(node), g.getIntendedMember(node)
		if report == nil || report.replica == member || g.isResponsive(member) {
			continue
		}
		if slices.Contains(current.learners, member) {
			return newChange(raftpb.ConfChangeRemoveNode, member)
		}
		if report.isJoining() && !current.isMember(report.replica) {
			return newChange(raftpb.ConfChangeAddLearnerNode, report.replica)
		}
	}
	return nil
}

// isOnRemovedNode reports whether the topology has removed member's node, which can then never connect again.
func (g *group) isOnRemovedNode(member replicaID) bool {
	node, _ := g.host.world.FindNode(member.getNode())
	return node == nil && member.getNode() <= g.host.world.LastNodeID
}

// listRemovedVoterDemotions does not wait for the successors of removed nodes, because a restarted replica
// awaits every voter. No reachable copy is deleted, and every write is still on at least two disks.
func (g *group) listRemovedVoterDemotions() (changes []*raftpb.ConfChangeSingle) {
	const minVoterCount = 2
	var remaining []replicaID
	for _, voter := range g.data.configuration.voters {
		if g.isOnRemovedNode(voter) {
			changes = append(changes, newChange(raftpb.ConfChangeAddLearnerNode, voter))
		} else {
			remaining = append(remaining, voter)
		}
	}
	if len(remaining) < minVoterCount || !isMajority(remaining, g.isResponsive) || !g.host.hasVersion2() {
		return nil
	}
	return changes
}

// listVoterChanges moves to the placement once each of its nodes has a voter
// or a caught-up learner. Until then it only replaces voters whose nodes have
// lost them. The previous voters delete their data, so a majority of the next ones must have all history.
func (g *group) listVoterChanges() []*raftpb.ConfChangeSingle {
	if changes := g.listRegrowthChanges(); len(changes) > 0 {
		return changes
	}
	current := g.data.configuration
	getReadyMember := func(node topology.NodeID) replicaID {
		if learner := g.findFollower(findReplica(current.learners, node)); learner != nil && g.isFollowerCaughtUp(learner) {
			return learner.replica
		}
		return findReplica(current.voters, node)
	}
	nodes := g.placement
	if slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return getReadyMember(node) == 0 }) {
		nodes = listNodes(current.voters)
	}
	var voters []replicaID
	var changes []*raftpb.ConfChangeSingle
	for _, node := range nodes {
		voter := getReadyMember(node)
		if voters = append(voters, voter); !current.isVoter(voter) {
			changes = append(changes, newChange(raftpb.ConfChangeAddNode, voter))
		}
	}
	// A voter that has yet to apply its removal can still campaign and lead. As a
	// learner, it remains among the members that a restarted replica asks.
	removal := raftpb.ConfChangeAddLearnerNode
	if !g.host.hasVersion2() {
		removal = raftpb.ConfChangeRemoveNode
	}
	for _, voter := range current.voters {
		if !slices.Contains(voters, voter) {
			changes = append(changes, newChange(removal, voter))
		}
	}
	if !isMajority(voters, g.isResponsive) || !isMajority(voters, g.hasAllHistory) {
		return nil
	}
	return changes
}

// proposeChange proposes changes, or without any the end of joint consensus.
func (g *group) proposeChange(transition raftpb.ConfChangeTransition, changes ...*raftpb.ConfChangeSingle) {
	worldVersion := g.host.world.Version
	if len(changes) == 0 {
		worldVersion = g.data.configuration.worldVersion
	}
	change := &raftpb.ConfChangeV2{Transition: &transition, Changes: changes, Context: binary.AppendUvarint(nil, worldVersion)}
	if err := g.node.ProposeConfChange(change); err != nil {
		g.logger.Warn("cannot change the membership yet", "error", err)
	}
	g.hasInput = true
	g.processReady()
}

func (g *group) applyMembershipChange(entry *raftpb.Entry) {
	change := &raftpb.ConfChangeV2{}
	mustSucceed(proto.Unmarshal(entry.GetData(), change))
	state := g.node.ApplyConfChange(change)
	worldVersion, _ := binary.Uvarint(change.GetContext())
	current := configuration{
		position:     getPosition(entry),
		worldVersion: worldVersion,
		voters:       convertIDs[replicaID](state.GetVoters()),
		outgoing:     convertIDs[replicaID](state.GetVotersOutgoing()),
		learners:     convertIDs[replicaID](slices.Concat(state.GetLearners(), state.GetLearnersNext())),
	}
	g.data.configuration = current
	if g.leadership != nil {
		g.leadership.settleIndex = g.last.index + 1
		g.updateFollowers()
		g.logger.Info("changed membership", "index", entry.GetIndex(),
			"voters", listNodes(current.voters), "outgoing", listNodes(current.outgoing), "learners", listNodes(current.learners))
	}
}

// learnConfiguration uses a peer's report to delete this replica if it was
// removed, or to commit a membership change that only the peer knows to be
// committed. Without the latter, a replica with the longest log could wait
// forever to learn that it may campaign.
func (g *group) learnConfiguration(report *report) {
	reported := report.configuration
	if g.isEmpty() || reported.position.index < g.data.configuration.position.index {
		return
	}
	if report.isSettled && !reported.isMember(g.replica) {
		g.logger.Info("deleting a replica that is no longer a member", "replica", uint64(g.replica))
		g.host.removeGroup(g)
		return
	}
	if g.leader == 0 && reported.position.index > g.commit && g.log.getTerm(reported.position.index) == reported.position.term {
		// A heartbeat is Raft's only input that just advances the commit index.
		g.step(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(report.replica)), Term: new(g.term), Commit: &reported.position.index,
		})
		mustSucceed(g.node.ForgetLeader())
	}
}
