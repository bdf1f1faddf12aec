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

// measureLatency also detects a log write that is stalled by comparison with the followers' writes.
// The followers commit entries without the leader's disk, but the leader applies only what it has stored.
func (t *commitTimer) measureLatency(g *group) {
	h := g.host
	if g.log.last.Index != t.latest.index {
		t.latest = appendSample{g.log.last.Index, h.now}
		if t.measured.index == 0 {
			t.measured = t.latest
		}
	}
	if measured := t.measured; measured.index > g.commit {
		t.latency = max(t.latency, h.now-measured.appendedAt)
	} else if measured.index != 0 {
		t.latency, t.measured = max(t.latency/2, h.now-measured.appendedAt), appendSample{}
		if t.latest.index > measured.index {
			t.measured = t.latest
		}
	}
	if g.data.Applied.Index < g.commit && h.getLogWriteAge() >= max(stalledDiskTimeout, stalledLatencyFactor*t.latency) {
		h.logWriter.isBehindQuorum = true
	}
}
