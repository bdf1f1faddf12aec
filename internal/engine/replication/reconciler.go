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
	writeProbe  writeProbe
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
		if !g.mustTransferBeforeLeaving() {
			m.proposeChange(raftpb.ConfChangeTransitionAuto)
		}
	case g.host.world.Version >= current.WorldVersion && len(g.placement) > 0:
		if change := m.findLearnerChange(); change != nil {
			m.proposeChange(raftpb.ConfChangeTransitionAuto, change)
		} else if learner := m.findSuspensionChange(); learner != 0 {
			m.toggleSuspension(learner)
		} else {
			m.changeVoters()
		}
	}
}

// mustTransferBeforeLeaving reports whether this leader is not among the next voters, and lets one of them end the joint
// consensus, which avoids an election. A substituting leader ends it itself, because they may be unable to substitute.
func (g *group) mustTransferBeforeLeaving() bool {
	return !slices.Contains(g.data.Configuration.Voters, g.replica) && !g.substitute.isActive()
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

// hasUnresponsiveNode reports whether an expected node or that of a voter may be in quarantine, or hold
// a replica that is not a member.
func (m *membershipReconciler) hasUnresponsiveNode() bool {
	isUnresponsive := func(node topology.NodeID) bool { return !m.leadership.isResponsive(m.getIntendedMember(node)) }
	return slices.ContainsFunc(m.group.listExpectedNodes(), isUnresponsive) ||
		slices.ContainsFunc(m.group.data.Configuration.Voters, func(voter replicaID) bool { return isUnresponsive(voter.GetNode()) })
}

func (m *membershipReconciler) findLearnerChange() *raftpb.ConfChangeSingle {
	g := m.group
	current, expected := g.data.Configuration, g.listExpectedNodes()
	for _, learner := range current.Learners {
		// A node holds one replica, so a learner beside a responsive voter is lost.
		if node := learner.GetNode(); !slices.Contains(expected, node) || m.leadership.isResponsive(findReplica(current.Voters, node)) {
			return newChange(raftpb.ConfChangeRemoveNode, learner)
		}
	}
	for _, node := range expected {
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

// proposeVoters proposes the joint consensus of the current voters and next. A voter that has yet to apply
// its removal can still campaign and lead. As a learner, it remains among the members that a restarted replica asks.
func (m *membershipReconciler) proposeVoters(next []replicaID) {
	g, current := m.group, m.group.data.Configuration
	var changes []*raftpb.ConfChangeSingle
	for _, voter := range next {
		if !current.IsVoter(voter) {
			changes = append(changes, newChange(raftpb.ConfChangeAddNode, voter))
		}
	}
	for _, voter := range current.Voters {
		if slices.Contains(next, voter) {
			continue
		}
		if changes = append(changes, newChange(raftpb.ConfChangeAddLearnerNode, voter)); m.isAbsent(voter) {
			g.logger.Warn("demoting a silent voter", "silent_node", voter.GetNode())
		}
	}
	m.proposeChange(raftpb.ConfChangeTransitionJointExplicit, changes...)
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
