package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A restarted replica awaits every voter and learner, so a leader demotes a voter that has long been
// silent, and then suspends it: nobody awaits a suspended learner. It returns by the same steps, each
// settled before the next. Timeouts only choose when. internal/lab/recoverymodel checks the steps.

const (
	// silenceDelayFactor multiplies Tuning.DemotionDelay for a node whose process may still run. Such
	// a node can vote as soon as it is reachable, whereas a restarted one needs every report anyway.
	silenceDelayFactor = 4
	// urgentDemotionDelay applies while another voter is in quarantine, because one more restart would stop the shard.
	urgentDemotionDelay = quorumTimeout
)

// getSilence returns how long member's node has sent this leader neither a report nor a Raft response.
// The response of any member counts, because a restarted replica awaits nodes, and one that rebuilds a disk has two members.
func (m *membershipReconciler) getSilence(member replicaID) time.Duration {
	g := m.group
	if member.GetNode() == g.host.config.Node {
		return 0
	}
	heardAt := m.leadership.startedAt
	for _, follower := range m.leadership.followers {
		if follower.replica.GetNode() == member.GetNode() {
			heardAt = max(heardAt, follower.respondedAt)
		}
	}
	if report := g.reports.byNode[member.GetNode()]; report != nil {
		heardAt = max(heardAt, report.probedAt)
	}
	return g.host.now - heardAt
}

// isAbsent reports whether member has been silent for long enough to be demoted or suspended.
func (m *membershipReconciler) isAbsent(member replicaID) bool {
	g := m.group
	silence, delay := m.getSilence(member), g.host.config.Tuning.DemotionDelay
	if !g.host.protocol.demotesSilentVoters || silence < min(delay, urgentDemotionDelay) {
		return false
	}
	session := g.host.getPeer(member.GetNode())
	if !session.hasEnded {
		delay *= silenceDelayFactor
	}
	// The node's silence also counts from before this leadership, which may be one of several short ones.
	return max(silence, g.host.now-session.heardAt) >= delay || slices.ContainsFunc(g.data.Configuration.Voters, m.isQuarantined)
}

// isQuarantined reports whether voter answers probes, and no Raft messages.
func (m *membershipReconciler) isQuarantined(voter replicaID) bool {
	report := m.group.reports.byNode[voter.GetNode()]
	return report != nil && report.replica == voter && m.group.host.now-report.probedAt < leaderTimeout && !m.leadership.isResponsive(voter)
}

// findSuspensionChange returns a learner that is to be suspended or resumed, or zero.
func (m *membershipReconciler) findSuspensionChange() replicaID {
	current := m.group.data.Configuration
	for _, learner := range current.Learners {
		if isSuspended := current.IsSuspended(learner); isSuspended && m.isCaughtUp(learner) || !isSuspended && m.isAbsent(learner) {
			return learner
		}
	}
	return 0
}

// toggleSuspension proposes a change that has no effect on Raft, for which learner stays a learner.
func (m *membershipReconciler) toggleSuspension(learner replicaID) {
	suspended := slices.Clone(m.group.data.Configuration.Suspended)
	if index := slices.Index(suspended, learner); index >= 0 {
		suspended = slices.Delete(suspended, index, index+1)
	} else {
		suspended = append(suspended, learner)
	}
	m.proposeConfiguration(suspended, raftpb.ConfChangeTransitionAuto, newChange(raftpb.ConfChangeAddLearnerNode, learner))
}
