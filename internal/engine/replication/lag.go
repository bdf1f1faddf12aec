package replication

import "time"

// lagInterval is how often a group notes its commit index, to measure lag.
const lagInterval = 250 * time.Millisecond

// lagEstimate tells how far a replica must have got to count as caught up. No safety rule may rely on it.
type lagEstimate struct {
	// recentCommit and laggedCommit are the group's commit index as of the last
	// two multiples of lagInterval, and leaderCommit as of the last heartbeat.
	recentCommit, laggedCommit, leaderCommit uint64
	nextSampleAt                             time.Duration
	// resumeIndex is leaderCommit as of the previous tick of a resumption.
	resumeIndex uint64
	// isUnknown is set from the loss of a leader until the next heartbeat.
	isUnknown bool
}

func (l *lagEstimate) sampleCommit(now time.Duration, commitIndex uint64) {
	if now >= l.nextSampleAt {
		l.nextSampleAt, l.laggedCommit, l.recentCommit = now+lagInterval, l.recentCommit, max(commitIndex, l.leaderCommit)
	}
}

func (l *lagEstimate) recordLeaderCommit(index uint64) {
	if l.leaderCommit = index; l.isUnknown {
		l.isUnknown, l.laggedCommit, l.recentCommit = false, index, index
	}
}

// limitCommit is for a new leader. After a forced membership, the lost one may have reported a commit index that this log never reaches by itself.
func (l *lagEstimate) limitCommit(lastIndex uint64) {
	l.leaderCommit, l.recentCommit, l.laggedCommit = min(l.leaderCommit, lastIndex), min(l.recentCommit, lastIndex), min(l.laggedCommit, lastIndex)
}
