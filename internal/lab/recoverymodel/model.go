// Package recoverymodel is an explicit-state model checker for Raft with the
// restart quarantine of package replication. It visits every reachable state
// within small bounds, and checks that a term has one leader and that every
// later leader has each committed entry. Its tests list the rules and bounds.
//
// The model has no time, so any pause or delay is possible. An old disk has any
// earlier term and log. An append can arrive after its leader has gone. A
// response arrives at once or never, which covers a late one because counting
// it earlier only enables more steps. Any two replicas can exchange a report,
// which covers one that a third node relays.
//
// Not modelled are snapshots, reads, the replica that replaces a lost one, a
// follower's commit index beyond membership changes, and the handshake that
// fences an earlier run.
package recoverymodel

// fence is what keeps a silent leader or candidate from using an
// acknowledgement or vote that a restarted replica has forgotten.
type fence uint8

const (
	// fenceIncrement makes each reporter add one to its own term. Zero is no fence.
	fenceIncrement fence = iota + 1
	// fenceBarrier reads the terms in one round, and in a second round makes the
	// reporters exceed the highest of them.
	fenceBarrier
	// fenceVector reads the highest known incarnation in one round, and in a second
	// round stores the next one on the reporters. Responses carry all incarnations.
	fenceVector
)

// rule is a variant of the quarantine.
type rule struct {
	// silentCount is the number of peers whose report may be missing.
	silentCount int
	fence       fence
	// hasDurablePreVote makes a replica store the pre-candidate's term before it grants a pre-vote.
	hasDurablePreVote bool
	// omitsVectorFromVotes puts the crash vector on acknowledgements only.
	omitsVectorFromVotes bool
	// hasLocalCounter takes the new incarnation from the replica's own disk.
	hasLocalCounter bool
	// isReadyEarly reports a replica as ready once it has reached its floor and
	// knows a leader, although it may lack what that leader has committed.
	isReadyEarly bool
	// repeatsReports discounts the reports that precede that of a former leader.
	repeatsReports bool
	// awaitsLearners requires the learners' reports too, unless a settled leader has reported.
	awaitsLearners bool
	// releasesLearner lets a learner do with the reports of a settled leader and a quorum, or of a settled leader of two voters.
	releasesLearner bool
	// maxSubstitutedSetSize is the largest set of voters in which a lost one counts as agreeing. Zero is none.
	maxSubstitutedSetSize int
	// omitsUncommittedTail makes a former leader report no entry of its term that it has not committed.
	omitsUncommittedTail bool
	// copiesLaterLog lets a replica below its floor adopt a log that ends after its own, without a leader. copiesAnyLog omits that comparison.
	copiesLaterLog, copiesAnyLog bool
	// substitutesSilentVoter substitutes a voter without proof that it is lost.
	substitutesSilentVoter bool
}

type bounds struct {
	replicaCount int
	// changeCount is the number of membership changes that leaders may propose.
	changeCount          uint8
	termCount, logLength uint8
	// restartCount counts restarts on the current disk, and oldDiskCount those on an old or empty one.
	restartCount, oldDiskCount, powerLossCount uint8
	// hasUnsyncedTail lets a leader send entries before it has synced them.
	hasUnsyncedTail bool
	// hasEmptyDisks makes each disk fault the permanent loss of a replica, instead of an old disk.
	hasEmptyDisks bool
	// keepsTerm limits an old disk to forgetting entries, not votes.
	keepsTerm bool
	// initialTerm is that of all replicas in the initial state.
	initialTerm uint8
	// restartsLeadersOnly limits the restarts on the current disk to leaders.
	restartsLeadersOnly bool
}

// step describes a transition. format refers to actor, peer, term and log by
// argument index, and must use at least one.
type step struct {
	format      string
	actor, peer int
	term        uint8
	log         raftLog
}

type model struct {
	rule
	bounds
	// current is the state whose successors visit receives, and next is their buffer.
	current *state
	next    state
	visit   func(*state, step)
}

// beginStep returns the successor's copy of the replica at index.
func (m *model) beginStep(index int) *replica {
	m.next = *m.current
	return &m.next.replicas[index]
}

func (m *model) visitSuccessors(current *state, visit func(*state, step)) {
	m.current, m.visit = current, visit
	for actor := range m.replicaCount {
		self := &current.replicas[actor]
		if self.role >= roleLost {
			continue
		}
		m.restartReplica(actor)
		m.applyChange(actor)
		if self.isRunning() {
			m.startCampaign(actor)
			m.writeLeaderLog(actor)
			m.receiveAppends(actor)
			m.copyLog(actor)
			m.reportReady(actor)
			m.substituteLostVoter(actor)
		}
		for peer := range m.replicaCount {
			if peer != actor && current.replicas[peer].role != roleAbsent {
				m.receivePreVote(actor, peer)
				m.receiveVote(actor, peer)
				m.receiveReport(actor, peer)
			}
		}
	}
	if current.powerLossCount < m.powerLossCount {
		m.next = *current
		m.next.powerLossCount++
		for index := range m.replicaCount {
			if self := &m.next.replicas[index]; self.role != roleLost {
				m.beginQuarantine(self, index)
			}
		}
		visit(&m.next, step{format: "all replicas, %[1]c included, lose power"})
	}
}

// startCampaign raises the replica's term. With hasDurablePreVote, only receivePreVote makes a candidate.
func (m *model) startCampaign(actor int) {
	self := &m.current.replicas[actor]
	if m.hasDurablePreVote {
		for term := self.term + 1; term <= m.current.highestTerm; term++ {
			m.beginStep(actor).raiseTerm(term)
			m.visit(&m.next, step{format: "%[1]c learns of term %[3]d", actor: actor, term: term})
		}
		return
	}
	// An ordinary pre-vote changes no term, so failed campaigns can reach any term.
	for term := self.term + 1; term <= m.termCount && self.floor == 0 && self.isVoter(self.configuration); term++ {
		becomeCandidate(m.beginStep(actor), actor, term)
		m.visit(&m.next, step{format: "%[1]c campaigns in term %[3]d", actor: actor, term: term})
	}
}

func becomeCandidate(self *replica, actor int, term uint8) {
	self.setRole(roleCandidate)
	self.term, self.hasVoted, self.peers[actor].counted = term, true, 1
}

func canSupport(voter, candidate *replica) bool {
	return voter.isRunning() && voter.term <= candidate.term && max(voter.log.getEnd(), voter.floor) <= candidate.log.getEnd()
}

func (m *model) receivePreVote(actor, peer int) {
	self := &m.current.replicas[actor]
	if !m.hasDurablePreVote || self.role >= roleLeader || self.floor != 0 || self.term == m.termCount || !canSupport(&m.current.replicas[peer], self) {
		return
	}
	if self = m.beginStep(actor); self.role != rolePreCandidate {
		self.setRole(rolePreCandidate)
	}
	m.next.replicas[peer].raiseTerm(self.term)
	self.peers[actor].counted, self.peers[peer].counted = 1, 1
	taken := step{format: "%[2]c stores term %[3]d and grants %[1]c a pre-vote", actor: actor, peer: peer, term: self.term}
	if m.hasCountedQuorum(self, 1) {
		becomeCandidate(self, actor, self.term+1)
		m.next.highestTerm = max(m.next.highestTerm, self.term)
		taken.format = "%[2]c stores term %[3]d and grants %[1]c a pre-vote; %[1]c campaigns"
	}
	m.visit(&m.next, taken)
}

func (m *model) receiveVote(actor, peer int) {
	self, voter := &m.current.replicas[actor], &m.current.replicas[peer]
	if self.role != roleCandidate || !canSupport(voter, self) || voter.term == self.term && voter.hasVoted {
		return
	}
	self, voter = m.beginStep(actor), &m.next.replicas[peer]
	voter.raiseTerm(self.term)
	if voter.hasVoted = true; m.omitsVectorFromVotes || m.mergeVector(actor, peer) {
		self.peers[peer].counted = 1
	}
	taken := step{format: "%[2]c votes for %[1]c in term %[3]d", actor: actor, peer: peer, term: self.term}
	if m.hasCountedQuorum(self, 1) {
		m.becomeLeader(self, actor)
		taken.format = "%[2]c votes for %[1]c, which leads term %[3]d"
	}
	m.visit(&m.next, taken)
}

func (m *model) becomeLeader(self *replica, actor int) {
	if self.setRole(roleLeader); m.omitsUncommittedTail {
		self.ledTerm = self.term
	}
	self.peers[actor].counted = self.log.getLength()
	m.next.terms[self.term].leaderCount++
	m.next.terms[self.term].log = self.log
}

// mergeVector discards what receiver holds from superseded incarnations, and
// reports whether sender's own incarnation is current.
func (m *model) mergeVector(receiver, sender int) bool {
	to, from := &m.next.replicas[receiver], &m.next.replicas[sender]
	for index := range m.replicaCount {
		if view := &to.peers[index]; index != receiver && from.peers[index].incarnation > view.incarnation {
			view.incarnation, view.counted = from.peers[index].incarnation, 0
			view.hasReported = view.hasReported && to.role != roleQuarantined
		}
	}
	return to.peers[sender].incarnation == from.peers[sender].incarnation
}

func (m *model) writeLeaderLog(actor int) {
	self := &m.current.replicas[actor]
	if self.role != roleLeader {
		return
	}
	length := self.log.getLength()
	if length < m.logLength {
		appended := entry(self.term | self.configuration<<entryConfigurationShift)
		m.appendEntry(actor, appended)
		if self.configuration < m.changeCount && self.log.countChanges() == self.configuration && m.isSettled(self) {
			m.appendEntry(actor, appended|entryChangeBit)
		}
	}
	if self.peers[actor].counted < length {
		next := m.beginStep(actor)
		next.peers[actor].counted = length
		m.advanceCommit(next)
		m.visit(&m.next, step{format: "%[1]c syncs its log", actor: actor})
	}
}

func (m *model) appendEntry(actor int, appended entry) {
	next := m.beginStep(actor)
	next.log[next.log.getLength()] = appended
	if m.next.terms[next.term].log = next.log; !m.hasUnsyncedTail {
		next.peers[actor].counted++
	}
	m.visit(&m.next, step{format: "%[1]c appends an entry: log %[4]v", actor: actor, log: next.log})
}

func (m *model) advanceCommit(leader *replica) (hasAdvanced bool) {
	term := &m.next.terms[leader.term]
	for length := term.commitLength + 1; length <= leader.log.getLength(); length++ {
		if leader.log[length-1].getTerm() == leader.term && m.hasCountedQuorum(leader, length) {
			term.commitLength, hasAdvanced = length, true
		}
	}
	return hasAdvanced
}

// receiveAppends delivers any prefix of any term's log, with and without the acknowledgement.
func (m *model) receiveAppends(actor int) {
	self := &m.current.replicas[actor]
	for term := self.term; term <= m.termCount; term++ {
		source := m.current.terms[term].log
		for length := uint8(1); length <= source.getLength() && (term > self.term || self.role != roleLeader); length++ {
			next, prefix := m.beginStep(actor), source.getPrefix(length)
			next.raiseTerm(term)
			if next.setRole(roleFollower); !next.log.hasPrefix(prefix) {
				next.log = prefix
			}
			next.configuration = max(next.configuration, prefix.getStoredConfiguration())
			next.checkFloor()
			taken := step{format: "%[1]c stores %[4]v from term %[3]d; no acknowledgement arrives", actor: actor, term: term, log: prefix}
			m.visit(&m.next, taken)
			for peer := range m.replicaCount {
				if leader := &m.next.replicas[peer]; leader.role == roleLeader && leader.term == term {
					if m.mergeVector(peer, actor) {
						leader.peers[actor].counted = max(leader.peers[actor].counted, length)
					}
					if taken.peer, taken.format = peer, "%[1]c acknowledges %[4]v to %[2]c"; m.advanceCommit(leader) {
						taken.format = "%[1]c acknowledges %[4]v to %[2]c, which commits it"
					}
					m.visit(&m.next, taken)
				}
			}
		}
	}
}
