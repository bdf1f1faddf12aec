package recoverymodel

import "slices"

// beginQuarantine discards the volatile state, and a leader's unsynced entries.
func (m *model) beginQuarantine(self *replica, actor int) {
	if self.role == roleLeader {
		self.log = self.log.getPrefix(self.peers[actor].counted)
	}
	self.setRole(roleQuarantined)
	self.clearReports()
	self.ledTerm = 0
	// hasVoted has no effect, because a quarantine ends with it set.
	self.hasVoted, self.proposal, self.floor, self.configuration = false, 0, 0, self.log.getStoredConfiguration()
	if m.hasLocalCounter {
		self.peers[actor].incarnation++
	} else if m.fence >= fenceBarrier {
		self.role = roleQuerying
	}
}

func (m *model) restartReplica(actor int) {
	if m.current.restartCount < m.restartCount && (!m.restartsLeadersOnly || m.current.replicas[actor].role == roleLeader) {
		m.beginQuarantine(m.beginStep(actor), actor)
		m.next.restartCount++
		m.visit(&m.next, step{format: "%[1]c restarts", actor: actor})
	}
	if m.current.oldDiskCount == m.oldDiskCount || m.current.replicas[actor].hasReliableDisk {
		return
	}
	for peer := range m.replicaCount {
		if other := &m.current.replicas[peer]; peer != actor && other.hasOldDisk && other.cell == m.current.replicas[actor].cell {
			return // The fault assumption: one old disk in each cell, until its replica is ready.
		}
	}
	if m.hasEmptyDisks {
		self := m.beginStep(actor)
		*self = replica{role: roleLost, memberships: self.memberships, cell: self.cell, hasOldDisk: true}
		m.next.oldDiskCount++
		m.visit(&m.next, step{format: "%[1]c loses its disk and its ID", actor: actor})
		return
	}
	// An old disk has any earlier term, and any prefix of a log that a leader had by then.
	currentTerm := m.current.replicas[actor].term
	for term := range currentTerm + 1 {
		if m.keepsTerm && term != currentTerm || term < m.initialTerm {
			continue
		}
		m.restartOnOldDisk(actor, term, raftLog{})
		for _, source := range m.current.terms[:term+1] {
			for length := range source.log.getLength() {
				m.restartOnOldDisk(actor, term, source.log.getPrefix(length+1))
			}
		}
	}
}

func (m *model) restartOnOldDisk(actor int, term uint8, log raftLog) {
	self := m.beginStep(actor)
	m.next.oldDiskCount++
	*self = replica{term: term, log: log, memberships: self.memberships, cell: self.cell, hasOldDisk: m.next.oldDiskCount < m.oldDiskCount}
	m.beginQuarantine(self, actor)
	m.visit(&m.next, step{format: "%[1]c restarts on an old disk: term %[3]d, log %[4]v", actor: actor, term: term, log: log})
}

// reportReady allows the next old disk. The replica has heard from a leader, and
// has stored a committed entry of that leader's term.
func (m *model) reportReady(actor int) {
	self := &m.current.replicas[actor]
	if !self.hasOldDisk || self.floor != 0 {
		return
	}
	hasCommittedEntry := slices.ContainsFunc(self.log[:m.current.terms[self.term].commitLength], func(stored entry) bool {
		return stored != 0 && stored.getTerm() == self.term
	})
	for _, leader := range m.current.replicas[:m.replicaCount] {
		if leader.role == roleLeader && leader.term == self.term && (hasCommittedEntry || m.isReadyEarly) {
			m.beginStep(actor).hasOldDisk = false
			m.visit(&m.next, step{format: "%[1]c is ready", actor: actor})
		}
	}
}

// copyLog delivers any prefix of any term's log, which covers a late response and a sender with an old disk. It
// acknowledges nothing. The product also raises the term when it replaces entries, which only disables steps.
func (m *model) copyLog(actor int) {
	self := &m.current.replicas[actor]
	if !m.copiesLaterLog || self.floor == 0 {
		return
	}
	for _, source := range m.current.terms {
		for length := uint8(1); length <= source.log.getLength(); length++ {
			prefix := source.log.getPrefix(length)
			if prefix.getEnd() <= self.log.getEnd() && !m.copiesAnyLog || self.log.hasPrefix(prefix) {
				continue
			}
			next := m.beginStep(actor)
			next.raiseTerm(prefix[length-1].getTerm())
			next.log, next.configuration = prefix, max(next.configuration, prefix.getStoredConfiguration())
			next.checkFloor()
			m.visit(&m.next, step{format: "%[1]c copies %[4]v from a replica that does not lead", actor: actor, log: prefix})
		}
	}
}

// receiveReport also serves a running replica below its floor, which a later report can lower.
func (m *model) receiveReport(actor, peer int) {
	self := &m.current.replicas[actor]
	if view := self.peers[peer]; self.isRunning() && self.floor == 0 || !self.isRunning() && view.hasReported && !m.repeatsReports {
		return
	}
	self, reporter := m.beginStep(actor), &m.next.replicas[peer]
	view := &self.peers[peer]
	taken := step{format: "%[2]c reports term %[3]d and log %[4]v to %[1]c", actor: actor, peer: peer, log: reporter.log}
	switch {
	case self.role == roleQuerying && m.fence == fenceVector:
		view.hasReported, self.proposal = true, max(self.proposal, reporter.peers[actor].incarnation+1)
		taken.format = "%[2]c tells %[1]c its highest known incarnation"
	case self.role == roleQuerying:
		view.hasReported, self.proposal = true, max(self.proposal, self.term+1, reporter.term+1)
		taken.format = "%[2]c tells %[1]c that its term is %[3]d"
	default:
		if !self.isRunning() {
			m.applyFence(actor, peer)
		}
		m.recordReport(self, peer)
	}
	if taken.term = reporter.term; reporter.term > m.termCount || m.fence == fenceBarrier && self.proposal > m.termCount {
		return
	}
	// Without a timing assumption, a delay before this point excludes no schedule.
	switch {
	case !m.hasSufficientReports(actor):
	case self.isRunning():
		self.floor = min(self.floor, m.getReportedFloor(self))
		self.checkFloor()
	default:
		if m.finishRound(self, actor); self.isRunning() {
			taken.format = "%[2]c reports term %[3]d and log %[4]v to %[1]c, which leaves quarantine"
		}
	}
	m.visit(&m.next, taken)
}

// recordReport leaves out what the rule does not read, so that equivalent states are equal.
func (m *model) recordReport(self *replica, peer int) {
	view, reporter := &self.peers[peer], &m.next.replicas[peer]
	isLeader := reporter.role == roleLeader
	if m.repeatsReports && !isLeader && (!view.hasReported || view.hasLed) {
		for index := range self.peers {
			if earlier := &self.peers[index]; earlier.hasReported {
				if earlier.isOutdated = true; !earlier.hasLed {
					earlier.reportedEnd = 0
				}
			}
		}
	}
	view.hasReported, view.isOutdated, view.reportedEnd = true, false, m.getReportedLog(reporter).getEnd()
	view.hasLed = isLeader && (m.repeatsReports || m.changeCount > 0)
	if !self.isRunning() || m.changeCount > 0 {
		self.reportedTerm = max(self.reportedTerm, reporter.term)
	}
	if reporter.configuration > self.reportedConfiguration {
		self.reportedConfiguration, self.settledTerm = reporter.configuration, 0
	}
	if m.changeCount > 0 && isLeader && reporter.configuration == self.reportedConfiguration && m.isSettled(reporter) {
		self.settledTerm = max(self.settledTerm, reporter.term)
	}
}

func (m *model) getReportedLog(reporter *replica) raftLog {
	length := reporter.log.getLength()
	for reporter.role != roleLeader && length > m.next.terms[reporter.ledTerm].commitLength && reporter.log[length-1].getTerm() == reporter.ledTerm {
		length--
	}
	return reporter.log.getPrefix(length)
}

func (r *replica) getNewestConfiguration() uint8 {
	return max(r.configuration, r.reportedConfiguration)
}

func (m *model) hasSufficientReports(actor int) bool {
	self := &m.next.replicas[actor]
	newest := self.getNewestConfiguration()
	hasSettledLeader := self.settledTerm != 0 && self.settledTerm >= max(self.term, self.reportedTerm) && self.reportedConfiguration == newest
	if self.memberships[newest] == 0 {
		return false
	}
	if m.releasesLearner && hasSettledLeader && !self.isVoter(newest) &&
		(m.hasTwoVoters(newest) || m.hasQuorum(newest, false, func(peer int) bool { return self.peers[peer].hasReported })) {
		return true
	}
	silentCount := 0
	for peer := range m.replicaCount {
		other, view := &m.next.replicas[peer], self.peers[peer]
		isRequired := other.isVoter(newest) || other.memberships[newest] == learner && m.awaitsLearners && !hasSettledLeader
		if peer != actor && isRequired && (!view.hasReported || view.isOutdated) {
			silentCount++
		}
	}
	return silentCount <= m.silentCount
}

func (m *model) getReportedFloor(self *replica) (floor position) {
	for peer, view := range self.peers[:m.replicaCount] {
		if view.hasLed || m.next.replicas[peer].isVoter(self.getNewestConfiguration()) {
			floor = max(floor, view.reportedEnd)
		}
	}
	return floor
}

func (m *model) applyFence(actor, peer int) {
	switch reporter := &m.next.replicas[peer]; m.fence {
	case fenceIncrement:
		reporter.raiseTerm(reporter.term + 1)
	case fenceBarrier:
		if reporter.raiseTerm(m.next.replicas[actor].proposal); m.hasDurablePreVote {
			m.next.highestTerm = max(m.next.highestTerm, reporter.term)
		}
	case fenceVector:
		m.mergeVector(peer, actor)
		m.mergeVector(actor, peer)
	}
}

func (m *model) finishRound(self *replica, actor int) {
	if self.role == roleQuerying {
		if self.role = roleQuarantined; m.fence == fenceVector {
			self.peers[actor].incarnation, self.proposal = max(self.peers[actor].incarnation+1, self.proposal), 0
		}
		self.clearReports()
		return
	}
	self.role, self.term, self.hasVoted, self.floor = roleFollower, max(self.term, self.reportedTerm), true, m.getReportedFloor(self)
	self.reportedTerm, self.proposal = 0, 0
	self.checkFloor()
}
