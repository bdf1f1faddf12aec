package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// membershipReconciler moves a leader's group towards its placement, one change at a time.
type membershipReconciler struct {
	group      *group
	leadership *leadership
	// settleIndex is that of the first entry appended under the current
	// configuration. Replicas that have it know that configuration is committed.
	settleIndex uint64
}

// takeStep takes one step from the configuration towards the
// placement. Quarantine relies on its order: a voter joins and leaves as a
// learner, voters change only through joint consensus, and each step is settled
// before the next.
func (m *membershipReconciler) takeStep() {
	g := m.group
	current := g.data.Configuration
	switch {
	case !g.canPropose() || g.log.lastChangeIndex > g.data.Applied.Index:
	case g.log.last.Index < m.settleIndex:
		if _, err := g.propose(nil); err != nil {
			g.logger.Warn("cannot settle the membership yet", "error", err)
		}
	case !g.isSettled():
	case current.IsJoint():
		// A leader that is leaving transfers the leadership first.
		if slices.Contains(current.Voters, g.replica) {
			m.proposeChange(raftpb.ConfChangeTransitionAuto)
		}
	case g.host.world.Version >= current.WorldVersion && len(g.placement) > 0:
		if change := m.findLearnerChange(); change != nil {
			m.proposeChange(raftpb.ConfChangeTransitionAuto, change)
		} else if learner := m.findSuspensionChange(); learner != 0 {
			m.toggleSuspension(learner)
		} else if changes := m.listRemovedVoterDemotions(); len(changes) > 0 {
			m.proposeChange(raftpb.ConfChangeTransitionJointExplicit, changes...)
		} else if changes := m.listVoterChanges(); len(changes) > 0 {
			m.proposeChange(raftpb.ConfChangeTransitionJointExplicit, changes...)
		} else if voter := m.findAbsentVoter(); voter != 0 {
			g.logger.Warn("demoting a silent voter", "silent_node", voter.GetNode())
			m.proposeChange(raftpb.ConfChangeTransitionJointExplicit, newChange(raftpb.ConfChangeAddLearnerNode, voter))
		}
	}
}

func newChange(changeType raftpb.ConfChangeType, replica replicaID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(uint64(replica))}
}

// getIntendedMember returns the member that is or will be the voter on node, or zero.
func (m *membershipReconciler) getIntendedMember(node topology.NodeID) replicaID {
	if learner := findReplica(m.group.data.Configuration.Learners, node); learner != 0 {
		return learner
	}
	return findReplica(m.group.data.Configuration.Voters, node)
}

// hasUnresponsivePlacement reports whether some node of the placement may hold
// a replica that is not a member.
func (m *membershipReconciler) hasUnresponsivePlacement() bool {
	return slices.ContainsFunc(m.group.placement, func(node topology.NodeID) bool { return !m.leadership.isResponsive(m.getIntendedMember(node)) })
}

func (m *membershipReconciler) findLearnerChange() *raftpb.ConfChangeSingle {
	g := m.group
	current := g.data.Configuration
	for _, learner := range current.Learners {
		// A node holds one replica, so a learner beside a responsive voter is lost.
		if node := learner.GetNode(); !slices.Contains(g.placement, node) || m.leadership.isResponsive(findReplica(current.Voters, node)) {
			return newChange(raftpb.ConfChangeRemoveNode, learner)
		}
	}
	for _, node := range g.placement {
		report, member := g.reports.findFreshReport(node), m.getIntendedMember(node)
		if report == nil || report.replica == member || m.leadership.isResponsive(member) {
			continue
		}
		if slices.Contains(current.Learners, member) {
			return newChange(raftpb.ConfChangeRemoveNode, member)
		}
		if report.isJoining() && !current.IsMember(report.replica) {
			return newChange(raftpb.ConfChangeAddLearnerNode, report.replica)
		}
	}
	return nil
}

// listRemovedVoterDemotions does not wait for the successors of removed nodes, because a restarted replica
// awaits every voter. No reachable copy is deleted, and every write is still on at least two disks.
func (m *membershipReconciler) listRemovedVoterDemotions() (changes []*raftpb.ConfChangeSingle) {
	const minVoterCount = 2
	var remaining []replicaID
	for _, voter := range m.group.data.Configuration.Voters {
		if m.group.isOnRemovedNode(voter) {
			changes = append(changes, newChange(raftpb.ConfChangeAddLearnerNode, voter))
		} else {
			remaining = append(remaining, voter)
		}
	}
	if len(remaining) < minVoterCount || !replicastore.IsMajority(remaining, m.leadership.isResponsive) {
		return nil
	}
	return changes
}

// listVoterChanges moves to the placement once each of its nodes has a voter
// or a caught-up learner. Until then it only replaces voters whose nodes have
// lost them. The previous voters delete their data, so a majority of the next ones must have all history.
func (m *membershipReconciler) listVoterChanges() []*raftpb.ConfChangeSingle {
	g := m.group
	if changes := m.listRegrowthChanges(); len(changes) > 0 {
		return changes
	}
	current := g.data.Configuration
	getReadyMember := func(node topology.NodeID) replicaID {
		if learner := findReplica(current.Learners, node); m.canPromote(learner) {
			return learner
		}
		return findReplica(current.Voters, node)
	}
	nodes := g.placement
	if slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return getReadyMember(node) == 0 }) {
		nodes = replicastore.ListNodes(current.Voters)
	}
	var voters []replicaID
	var changes []*raftpb.ConfChangeSingle
	for _, node := range nodes {
		voter := getReadyMember(node)
		if voters = append(voters, voter); !current.IsVoter(voter) {
			changes = append(changes, newChange(raftpb.ConfChangeAddNode, voter))
		}
	}
	// A voter that has yet to apply its removal can still campaign and lead. As a
	// learner, it remains among the members that a restarted replica asks.
	for _, voter := range current.Voters {
		if !slices.Contains(voters, voter) {
			changes = append(changes, newChange(raftpb.ConfChangeAddLearnerNode, voter))
		}
	}
	// The replacement of one of two voters deletes no history, and the shard serves nothing until then.
	replacesLostVoter := g.substitute.isActive() && len(voters) == 2
	if !replicastore.IsMajority(voters, m.leadership.isResponsive) || !replacesLostVoter && !replicastore.IsMajority(voters, m.leadership.hasAllHistory) {
		return nil
	}
	return changes
}

// listRegrowthChanges promotes the caught-up learners of a group that forceMembership, a demotion or a removed
// node has left with fewer voters than any cell has. No voter leaves, so the promotion need not wait for history.
func (m *membershipReconciler) listRegrowthChanges() (changes []*raftpb.ConfChangeSingle) {
	const minCellSize = 3
	if current := m.group.data.Configuration; len(current.Voters) < minCellSize {
		for _, learner := range current.Learners {
			if findReplica(current.Voters, learner.GetNode()) == 0 && m.canPromote(learner) {
				changes = append(changes, newChange(raftpb.ConfChangeAddNode, learner))
			}
		}
	}
	return changes
}

// proposeChange proposes changes, or without any the end of joint consensus.
func (m *membershipReconciler) proposeChange(transition raftpb.ConfChangeTransition, changes ...*raftpb.ConfChangeSingle) {
	m.proposeConfiguration(m.group.data.Configuration.Suspended, transition, changes...)
}

func (m *membershipReconciler) proposeConfiguration(suspended []replicaID, transition raftpb.ConfChangeTransition, changes ...*raftpb.ConfChangeSingle) {
	g := m.group
	worldVersion := g.host.world.Version
	if len(changes) == 0 {
		worldVersion = g.data.Configuration.WorldVersion
	}
	change := &raftpb.ConfChangeV2{Transition: &transition, Changes: changes, Context: replicastore.EncodeChangeContext(worldVersion, suspended)}
	if err := g.node.ProposeConfChange(change); err != nil {
		g.logger.Warn("cannot change the membership yet", "error", err)
	}
	g.hasInput = true
	g.processReady()
}
