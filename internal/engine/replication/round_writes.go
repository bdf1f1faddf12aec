package replication

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// roundAppends lets the entries of one commit round share a log write, although each leader's arrive at a time of their own.
type roundAppends struct {
	// interval is zero unless the cell's leaders propose at its multiples.
	interval time.Duration
	latest   []leaderAppend
}

// leaderAppend has the time at which a leader, which may be this node, last had an entry for the log.
type leaderAppend struct {
	node       topology.NodeID
	appendedAt time.Duration
}

// ExpectRounds says that the cell's leaders propose once in each interval. A log
// write then waits briefly for those that are about to. Zero ends that.
func (h *Host) ExpectRounds(interval time.Duration) { h.logWriter.rounds.interval = interval }

func (r *roundAppends) recordAppend(leader topology.NodeID, now time.Duration) {
	r.latest = slices.DeleteFunc(r.latest, func(previous leaderAppend) bool {
		return previous.node == leader || now-previous.appendedAt > 2*r.interval
	})
	r.latest = append(r.latest, leaderAppend{leader, now})
}

// isAppendDue reports whether a leader that had an entry in the previous round has none in this one yet.
func (r *roundAppends) isAppendDue(now time.Duration) bool {
	return slices.ContainsFunc(r.latest, func(previous leaderAppend) bool { return (now - previous.appendedAt - r.interval).Abs() < r.interval/3 })
}

// getSubmitTime returns when the filling batch is submitted, unless an append arrives first.
func (w *logWriter) getSubmitTime(now time.Duration) time.Duration {
	switch {
	case w.rounds.isAppendDue(now):
		return w.filling.createdAt + maxLogWriteDelay
	case w.rounds.interval != 0 || slices.ContainsFunc(w.filling.responses, pendingResponse.isForPeer):
		return now
	}
	return w.delayedUntil
}

// holdsResponse reports whether the filling batch has a response for to, whose frame can carry other messages too.
func (w *logWriter) holdsResponse(to *peer) bool {
	return w.filling != nil && slices.ContainsFunc(w.filling.responses, func(response pendingResponse) bool { return response.peer == to })
}
