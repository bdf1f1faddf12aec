package replication

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// Every change of the voters follows one rule, whether it moves a shard, repairs a disk, or demotes or promotes a node.
// listCandidateSets derives sets of voters from the placement and the members, and the leader changes to the first that
// isAdmissible, once a majority of that set has passed a writeProbe. journal/demotion.md has the reasons.

const (
	// minQuorumSize lets a write survive the loss of one disk.
	minQuorumSize = 2
	// writeProbeLifetime is how long a writeProbe outlasts the selection of its voters. A slow disk falls behind while it stores the probe.
	writeProbeLifetime = 5 * time.Second
)

// writeProbe is an empty entry that shows whether the disks of the next voters still complete writes. Responses do not show
// that, because heartbeats need no write, and neither does a complete log while the shard is idle or lacks a quorum.
type writeProbe struct {
	voters    []replicaID
	index     uint64
	expiresAt time.Duration
}

// changeVoters proposes the joint consensus with the expected voters, or the writeProbe that precedes it.
func (m *membershipReconciler) changeVoters() {
	g, probe := m.group, &m.writeProbe
	candidates := m.listCandidateSets()
	selectedIndex := slices.IndexFunc(candidates, m.isAdmissible)
	if selectedIndex < 0 {
		return
	}
	expected := candidates[selectedIndex]
	if !slices.Equal(probe.voters, expected) || g.host.now >= probe.expiresAt {
		index, err := g.propose(nil)
		if err != nil {
			g.logger.Warn("cannot probe the next voters yet", "error", err)
			return
		}
		probe.voters, probe.index = expected, index
	}
	probe.expiresAt = g.host.now + writeProbeLifetime
	if replicastore.IsMajority(expected, func(voter replicaID) bool { return m.leadership.getMatch(voter) >= probe.index }) {
		*probe = writeProbe{}
		m.proposeVoters(expected)
	}
}

// listCandidateSets returns sets of voters, each in ascending order, by descending preference. No set
// gains voters of two cells: each cell may have a faulty disk, and those two could be a quorum.
func (m *membershipReconciler) listCandidateSets() [][]replicaID {
	g := m.group
	voters := g.data.Configuration.Voters
	_, cell := g.host.world.FindNode(g.host.config.Node)
	if cell == nil {
		cell = &topology.Cell{}
	}
	candidates := [][]replicaID{
		m.fillVacancies(cell),
		m.listReadyMembers(g.placement),
		m.listReadyMembers(listNodeIDs(cell.Nodes)),
		m.listReadyMembers(replicastore.ListNodes(voters)),
	}
	// A shard that has stopped for lack of a second voter does not wait for the whole destination of its move.
	isUnready := func(node topology.NodeID) bool { return m.findReadyMember(node) == 0 }
	if ready := slices.DeleteFunc(slices.Clone(g.placement), isUnready); !g.isServing() && len(ready) >= getQuorumSize(len(g.placement)) {
		candidates = append(candidates, m.listReadyMembers(ready))
	}
	for _, unavailable := range m.listUnavailableVoters() {
		candidates = append(candidates, slices.DeleteFunc(slices.Clone(voters), func(voter replicaID) bool { return voter == unavailable }))
	}
	for _, candidate := range candidates {
		slices.Sort(candidate)
	}
	return candidates
}

// findReadyMember returns node's learner if it can be promoted, and otherwise its voter or zero.
func (m *membershipReconciler) findReadyMember(node topology.NodeID) replicaID {
	current := m.group.data.Configuration
	for _, learner := range current.Learners {
		if learner.GetNode() == node && m.canPromote(learner) {
			return learner
		}
	}
	return findReplica(current.Voters, node)
}

// listReadyMembers returns one member for each of nodes, or nil if one of them has none.
func (m *membershipReconciler) listReadyMembers(nodes []topology.NodeID) (members []replicaID) {
	for _, node := range nodes {
		member := m.findReadyMember(node)
		if member == 0 {
			return nil
		}
		members = append(members, member)
	}
	return members
}

// fillVacancies returns the voters, and ready learners of other nodes of the leader's cell, up to its size.
func (m *membershipReconciler) fillVacancies(cell *topology.Cell) []replicaID {
	voters := slices.Clone(m.group.data.Configuration.Voters)
	for _, node := range m.group.listExpectedCellNodes(cell) {
		if member := m.findReadyMember(node); member != 0 && findReplica(voters, node) == 0 && len(voters) < len(cell.Nodes) {
			voters = append(voters, member)
		}
	}
	return voters
}

// listUnavailableVoters returns those that a restarted replica would await in vain: the voters of removed nodes, and an
// absent one if all others answer. While a second voter is silent, a restart would wait despite the demotion.
func (m *membershipReconciler) listUnavailableVoters() []replicaID {
	voters := m.group.data.Configuration.Voters
	removed := slices.DeleteFunc(slices.Clone(voters), func(voter replicaID) bool { return !m.group.isOnRemovedNode(voter) })
	silent := slices.DeleteFunc(slices.Clone(voters), func(voter replicaID) bool { return m.getSilence(voter) < leaderTimeout && !m.isAbsent(voter) })
	if len(silent) == 1 && m.isAbsent(silent[0]) {
		return append(removed, silent[0])
	}
	return removed
}

// isAdmissible reports whether next differs from the voters, and keeps their guarantees:
//   - A write needs enough disks.
//   - A majority of next has caught up, so the shard keeps committing.
//   - A majority of next has all history, if a voter leaves that may have it. That voter may then delete its data.
func (m *membershipReconciler) isAdmissible(next []replicaID) bool {
	g := m.group
	voters := g.data.Configuration.Voters
	if slices.Equal(next, voters) {
		return false
	}
	mayRemoveHistory := slices.ContainsFunc(voters, func(voter replicaID) bool {
		return !slices.Contains(next, voter) && !g.isOnRemovedNode(voter) && !g.substitute.isSubstituted(voter)
	})
	return m.hasSufficientQuorumSize(next) && replicastore.IsMajority(next, m.isCaughtUp) && (!mayRemoveHistory || replicastore.IsMajority(next, m.leadership.hasAllHistory))
}

// hasSufficientQuorumSize reports whether a quorum of next is as large as the current one. A smaller one must have two disks,
// and be a majority of the placement, or of the nodes that have a member and are not removed. Those include a demoted node.
func (m *membershipReconciler) hasSufficientQuorumSize(next []replicaID) bool {
	g, current := m.group, m.group.data.Configuration
	replicaCount := len(replicastore.ListNodes(slices.DeleteFunc(current.ListMembers(), g.isOnRemovedNode)))
	if (configuration{Voters: next}).MatchesPlacement(g.placement) {
		replicaCount = len(g.placement)
	}
	return getQuorumSize(len(next)) >= min(getQuorumSize(len(current.Voters)), max(getQuorumSize(replicaCount), minQuorumSize))
}

func getQuorumSize(voterCount int) int { return voterCount/2 + 1 }

// isCaughtUp reports whether member has stored what was committed a moment ago.
func (m *membershipReconciler) isCaughtUp(member replicaID) bool {
	if member == m.group.replica {
		return m.leadership.ownMatch >= m.group.lag.laggedCommit
	}
	follower := m.leadership.findFollower(member)
	return follower != nil && follower.isCaughtUp()
}

// canPromote is false for a suspended learner: a replica that does not await it must not meet it as a voter.
func (m *membershipReconciler) canPromote(learner replicaID) bool {
	return m.isCaughtUp(learner) && !m.group.data.Configuration.IsSuspended(learner)
}
