package replication

import "time"

// stalledLatencyFactor is the multiple of the commit latency from which a log write is stalled and not merely slow.
const stalledLatencyFactor = 4

// commitTimer measures how long a leader's entries take to commit, one entry at a time and to within a tick.
type commitTimer struct {
	// latest is the last entry of the log, and measured the one whose commit is awaited, if its index is not zero.
	latest, measured appendSample
	// latency rises at once with the age of the measured entry, and at most halves with each commit.
	latency time.Duration
}

// appendSample has the tick at which an entry was first seen in the log.
type appendSample struct {
	index      uint64
	appendedAt time.Duration
}

// measureCommitLatency also detects a log write that is stalled by comparison with the followers' writes.
// The followers commit entries without the leader's disk, but the leader applies only what it has stored.
func (g *group) measureCommitLatency() {
	timer, h := &g.leadership.commitTimer, g.host
	if g.last.index != timer.latest.index {
		timer.latest = appendSample{g.last.index, h.now}
		if timer.measured.index == 0 {
			timer.measured = timer.latest
		}
	}
	if measured := timer.measured; measured.index > g.commit {
		timer.latency = max(timer.latency, h.now-measured.appendedAt)
	} else if measured.index != 0 {
		timer.latency, timer.measured = max(timer.latency/2, h.now-measured.appendedAt), appendSample{}
		if timer.latest.index > measured.index {
			timer.measured = timer.latest
		}
	}
	if g.data.applied.index < g.commit && h.getLogWriteAge() >= max(stalledDiskTimeout, stalledLatencyFactor*timer.latency) {
		h.logWriter.isBehindQuorum = true
	}
}
