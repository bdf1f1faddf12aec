package recoverymodel

const (
	maxReplicaCount       = 5
	maxTerm               = 4
	maxLogLength          = 3
	maxConfigurationCount = 3
)

// entry packs a term, which is not zero, the number of membership changes that
// its leader had applied, and whether it is the next such change.
type entry uint8

const (
	entryTermMask           = 7
	entryChangeBit          = 8
	entryConfigurationShift = 4
)

func (e entry) getTerm() uint8          { return uint8(e & entryTermMask) }
func (e entry) getConfiguration() uint8 { return uint8(e >> entryConfigurationShift) }
func (e entry) isChange() bool          { return e&entryChangeBit != 0 }

// String returns the term, followed by "c" for a membership change.
func (e entry) String() string {
	if e.isChange() {
		return string('0'+e.getTerm()) + "c"
	}
	return string('0' + e.getTerm())
}

// raftLog holds the entries, followed by zeros.
type raftLog [maxLogLength]entry

// position is the end of a log. Positions compare as Raft compares logs.
type position uint8

func (l raftLog) getLength() (length uint8) {
	for length < maxLogLength && l[length] != 0 {
		length++
	}
	return length
}

func (l raftLog) getEnd() position {
	length := l.getLength()
	if length == 0 {
		return 0
	}
	return position(l[length-1].getTerm()*(maxLogLength+1) + length)
}

func (l raftLog) getPrefix(length uint8) raftLog {
	clear(l[length:])
	return l
}

func (l raftLog) hasPrefix(prefix raftLog) bool { return l.getPrefix(prefix.getLength()) == prefix }

func (l raftLog) countChanges() (changeCount uint8) {
	for _, stored := range l {
		if stored.isChange() {
			changeCount++
		}
	}
	return changeCount
}

// getStoredConfiguration returns the configuration that the log's last record
// stores as committed. A commit index alone is never synced.
func (l raftLog) getStoredConfiguration() uint8 {
	return l[max(l.getLength(), 1)-1].getConfiguration()
}

type role uint8

const (
	roleFollower role = iota
	rolePreCandidate
	roleCandidate
	roleLeader
	// roleQuerying is the first round of a quarantine that has two.
	roleQuerying
	// roleQuarantined is the round of reports that ends a quarantine.
	roleQuarantined
	// roleLost is a replica whose node has an empty disk. It only reports that, with term zero and no log.
	roleLost
	// roleAbsent takes part in no step.
	roleAbsent
)

// peerView is what one replica knows about another, or about itself.
type peerView struct {
	// counted is a leader's match index, or 1 for a vote that a candidate holds.
	// A leader's own value is the synced length of its log.
	counted     uint8
	reportedEnd position
	// isOutdated means that the report must be repeated, and hasLed that it is a leader's.
	hasReported, isOutdated, hasLed bool
	// incarnation is an element of the crash vector, which is durable.
	incarnation uint8
}

type replica struct {
	// term, hasVoted and log are durable.
	term     uint8
	hasVoted bool
	log      raftLog

	// memberships is constant: the replica's part in each configuration.
	memberships [maxConfigurationCount]membership
	// configuration is the number of changes that the replica has applied.
	configuration uint8

	role role
	// reportedTerm and reportedConfiguration are the highest in any report.
	// settledTerm is that of a settled leader of reportedConfiguration, or zero.
	reportedTerm, reportedConfiguration, settledTerm uint8
	// proposal is the barrier term or the new incarnation.
	proposal uint8
	// floor is zero once log has reached it.
	floor position
	// ledTerm is the last term that the replica has led since its start. Only omitsUncommittedTail sets it.
	ledTerm uint8
	// hasOldDisk is for the fault assumption only: no rule reads it.
	hasOldDisk bool
	// hasReliableDisk is constant, and exempts the replica from old disks.
	hasReliableDisk bool
	// cell is constant. Each cell may have one old disk.
	cell  uint8
	peers [maxReplicaCount]peerView
}

func (r *replica) isRunning() bool { return r.role <= roleLeader }

func (r *replica) setRole(next role) {
	r.role = next
	for index := range r.peers {
		r.peers[index].counted = 0
	}
}

func (r *replica) raiseTerm(term uint8) {
	if term <= r.term {
		return
	}
	if r.term, r.hasVoted = term, false; r.isRunning() {
		r.setRole(roleFollower)
	}
}

func (r *replica) clearReports() {
	r.reportedTerm, r.reportedConfiguration, r.settledTerm = 0, 0, 0
	for index, view := range r.peers {
		r.peers[index] = peerView{counted: view.counted, incarnation: view.incarnation}
	}
}

// checkFloor discards the floor of a running replica whose log has reached it.
func (r *replica) checkFloor() {
	if r.log.getEnd() >= r.floor {
		r.floor = 0
		r.clearReports()
	}
}

// termHistory outlives the term's leader, so that its appends can arrive at any time.
type termHistory struct {
	leaderCount, commitLength uint8
	log                       raftLog
}

type history struct {
	terms [maxTerm + 1]termHistory
	// highestTerm is tracked only with hasDurablePreVote.
	highestTerm                                uint8
	restartCount, oldDiskCount, powerLossCount uint8
}

type state struct {
	history
	replicas [maxReplicaCount]replica
}

const (
	outcomeTwoLeaders = "two leaders in one term"
	outcomeLostEntry  = "committed entry lost"
	outcomeCommit     = "commits"
)

// findViolation checks Raft's election safety and leader completeness.
func findViolation(s *state) string {
	for term, earlier := range s.terms {
		if earlier.leaderCount > 1 {
			return outcomeTwoLeaders
		}
		for _, later := range s.terms[term+1:] {
			if earlier.commitLength > 0 && later.leaderCount > 0 && !later.log.hasPrefix(earlier.log.getPrefix(earlier.commitLength)) {
				return outcomeLostEntry
			}
		}
	}
	return ""
}

// findCommit is the goal of the availability checks.
func findCommit(s *state) string {
	for _, term := range s.terms {
		if term.commitLength > 0 {
			return outcomeCommit
		}
	}
	return ""
}
