package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/engine/replicastore"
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

// getSilence returns how long member has sent this leader neither a Raft response nor a report.
func (m *membershipReconciler) getSilence(member replicaID) time.Duration {
	g := m.group
	if member == g.replica {
		return 0
	}
	heardAt := max(m.leadership.startedAt, m.leadership.findFollower(member).respondedAt)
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

// findAbsentVoter returns the voter to demote, or zero. Only one of a placement's odd number of
// voters is demoted: the quorum then keeps its size, so a write is on as many disks as before.
func (m *membershipReconciler) findAbsentVoter() replicaID {
	current := m.group.data.Configuration
	index := slices.IndexFunc(current.Voters, m.isAbsent)
	if index < 0 || len(current.Voters)%2 == 0 || !current.MatchesPlacement(m.group.placement) {
		return 0
	}
	remaining := slices.Delete(slices.Clone(current.Voters), index, index+1)
	// While a second voter is silent, a restart would still wait.
	if slices.ContainsFunc(remaining, func(voter replicaID) bool { return m.getSilence(voter) >= leaderTimeout }) ||
		!replicastore.IsMajority(remaining, m.leadership.isResponsive) || !replicastore.IsMajority(remaining, m.leadership.hasAllHistory) {
		return 0
	}
	return current.Voters[index]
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

func (m *membershipReconciler) isCaughtUp(learner replicaID) bool {
	follower := m.group.findFollower(learner)
	return follower != nil && follower.isCaughtUp()
}

// canPromote is false for a suspended learner: a replica that does not await it must not meet it as a voter.
func (m *membershipReconciler) canPromote(learner replicaID) bool {
	return m.isCaughtUp(learner) && !m.group.data.Configuration.IsSuspended(learner)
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
