package replication

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// RunSummary is what a process remembers of a Host while it reopens a damaged store.
// Unlike a new process, it can tell that its log is not an old copy: the log ends
// where the previous Host left it. A replica that had recovered has then forgotten
// no vote or acknowledgement, and need not wait for a peer that is down.
type RunSummary struct {
	logEnd            wal.End
	recoveredReplicas map[topology.ShardID]replicaID
}

// SummarizeRun returns the next Host's Config.PreviousRun. The event loop and all tasks must have ended.
func (h *Host) SummarizeRun() RunSummary {
	summary := RunSummary{h.config.Log.GetEnd(), map[topology.ShardID]replicaID{}}
	for _, g := range h.groups {
		if g.quarantine.hasRecovered || g.quarantine.hasCurrentLog {
			summary.recoveredReplicas[g.shard] = g.replica
		}
	}
	return summary
}

// isLogCurrent must be called before the Host's first log write.
func (q *quarantine) isLogCurrent() bool {
	g := q.group
	previous := g.host.config.PreviousRun
	return previous.logEnd == g.host.config.Log.GetEnd() && previous.recoveredReplicas[g.shard] == g.replica
}

// trustCurrentLog does what an operator's override does, once the peers have had time to report.
func (q *quarantine) trustCurrentLog() {
	if q.hasCurrentLog && !q.hasRecovered && q.group.host.now-q.group.election.leaderContactAt >= leaderTimeout {
		q.stopAwaitingNodes("the log is unchanged since this process closed it; not waiting for all peers")
	}
}
