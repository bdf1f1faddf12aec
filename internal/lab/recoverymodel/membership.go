package recoverymodel

// membership is a replica's part in one configuration. Zero is no member.
type membership uint8

const (
	voter membership = 1 << iota
	// outgoing is a voter of the previous set, during joint consensus.
	outgoing
	learner
	// suspended is a learner whose report no replica awaits.
	suspended
)

func (r *replica) isVoter(configuration uint8) bool {
	return r.memberships[configuration]&(voter|outgoing) != 0
}

// hasTwoVoters is false during joint consensus.
func (m *model) hasTwoVoters(configuration uint8) bool {
	voterCount := 0
	for _, member := range m.current.replicas[:m.replicaCount] {
		if member.memberships[configuration]&outgoing != 0 {
			return false
		} else if member.isVoter(configuration) {
			voterCount++
		}
	}
	return voterCount == 2
}

// hasQuorum also counts the voters that the rule substitutes, if allowsSubstitution is set.
func (m *model) hasQuorum(configuration uint8, allowsSubstitution bool, isCounted func(index int) bool) bool {
	for _, set := range [...]membership{voter, outgoing} {
		memberCount, countedCount, substitutableCount := 0, 0, 0
		for index := range m.replicaCount {
			if member := &m.current.replicas[index]; member.memberships[configuration]&set != 0 {
				if memberCount++; isCounted(index) {
					countedCount++
				} else if member.role == roleLost || m.substitutesSilentVoter {
					substitutableCount++
				}
			}
		}
		if allowsSubstitution && memberCount >= 2 && memberCount <= m.maxSubstitutedSetSize {
			countedCount += min(substitutableCount, 1)
		}
		if memberCount > 0 && countedCount <= memberCount/2 {
			return false
		}
	}
	return true
}

// hasCountedQuorum reports whether a quorum of self's configuration has voted
// for it, or has acknowledged minimum entries.
func (m *model) hasCountedQuorum(self *replica, minimum uint8) bool {
	return m.hasQuorum(self.configuration, true, func(index int) bool { return self.peers[index].counted >= minimum })
}

// isSettled reports whether leader has applied all that it has committed, which
// includes an entry that it appended under its current configuration. The
// leader of term 1 has done so before the initial state.
func (m *model) isSettled(leader *replica) bool {
	committed := leader.log.getPrefix(m.current.terms[leader.term].commitLength)
	if committed.getLength() == 0 {
		return leader.term == 1
	}
	return committed.countChanges() == leader.configuration && committed.getStoredConfiguration() == leader.configuration
}

// applyChange lets a replica learn, at any time, that the next change in its log is committed.
func (m *model) applyChange(actor int) {
	self := &m.current.replicas[actor]
	if self.log.countChanges() <= self.configuration {
		return
	}
	for _, term := range m.current.terms {
		for length := uint8(1); length <= term.commitLength; length++ {
			if prefix := term.log.getPrefix(length); prefix.countChanges() > self.configuration && self.log.hasPrefix(prefix) {
				next := m.beginStep(actor)
				if next.configuration++; next.isRunning() && (next.role != roleLeader || !next.isVoter(next.configuration)) {
					next.setRole(roleFollower)
				} else if next.role == roleLeader {
					m.advanceCommit(next)
				}
				m.visit(&m.next, step{format: "%[1]c applies membership change %[3]d", actor: actor, term: next.configuration})
				return
			}
		}
	}
}

// substituteLostVoter lets a candidate win, or a leader commit, without a further response.
func (m *model) substituteLostVoter(actor int) {
	switch self := &m.current.replicas[actor]; {
	case m.maxSubstitutedSetSize == 0:
	case self.role == roleCandidate && m.hasCountedQuorum(self, 1):
		m.becomeLeader(m.beginStep(actor), actor)
		m.visit(&m.next, step{format: "%[1]c substitutes a vote, and leads term %[3]d", actor: actor, term: self.term})
	case self.role == roleLeader && m.advanceCommit(m.beginStep(actor)):
		m.visit(&m.next, step{format: "%[1]c substitutes an acknowledgement, and commits", actor: actor})
	}
}
