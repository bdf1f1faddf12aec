package replication

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

const (
	// logCopyDelay is the time without a leader in which the replica with the longest log usually wins by itself.
	logCopyDelay = 2 * leaderTimeout
	// logCopyRetryDelay follows a request that has had no usable answer.
	logCopyRetryDelay = 2 * probeInterval
)

// logCopier lets a replica reach its floor without a leader. The only replica that has reached it may be unable to win an
// election, because its disk is stalled, but its memory has the entries. A later log has every entry of an earlier one
// that is or can become committed, so adopting it is safe. internal/lab/recoverymodel checks this rule.
type logCopier struct {
	group         *group
	nextRequestAt time.Duration
}

// logRequest asks for the entries after last or, if the recipient lacks that entry, after commitIndex.
type logRequest struct {
	shard       topology.ShardID
	last        position
	commitIndex uint64
}

// logResponse has a part of a replica's log, which follows previous.
type logResponse struct {
	shard       topology.ShardID
	previous    position
	commitIndex uint64
	entries     []*raftpb.Entry
}

func (r logRequest) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(r.last.AppendTo(appendMessageHeader(buffer, kindLogRequest, r.shard)), r.commitIndex)
}

func (r logResponse) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(r.previous.AppendTo(appendMessageHeader(buffer, kindLogResponse, r.shard)), r.commitIndex)
	return replicastore.AppendEntries(buffer, r.entries)
}

func readLogResponse(decoder *wire.Decoder, shard topology.ShardID) logResponse {
	previous := replicastore.ReadPosition(decoder)
	return logResponse{shard, previous, decoder.ReadUvarint(), replicastore.ReadEntries(decoder, previous.Index+1)}
}

// isNeeded waits for the previous part's log write, so that a replica whose own disk is stalled copies no more.
func (c *logCopier) isNeeded() bool {
	g := c.group
	return g.host.protocol.copiesLogWithoutLeader && g.leader == 0 && !g.quarantine.isActive && g.quarantine.isBelowFloor() &&
		g.host.now-g.election.leaderContactAt >= logCopyDelay && g.logUsage.pendingBatch == nil && g.incomingSnapshot == nil && g.canStoreEntries()
}

// tick asks the nodes that have reached the floor in turn, because the link to one may be lost.
func (c *logCopier) tick() {
	g, h := c.group, c.group.host
	if h.now < c.nextRequestAt || !c.isNeeded() {
		return
	}
	sources := slices.DeleteFunc(slices.Sorted(maps.Keys(g.reports.byNode)), func(node topology.NodeID) bool {
		report := g.reports.findFreshReport(node)
		return report == nil || report.last.IsBefore(g.quarantine.floor)
	})
	if len(sources) > 0 {
		c.nextRequestAt = h.now + logCopyRetryDelay
		h.getPeer(sources[h.config.Random.IntN(len(sources))]).send(logRequest{g.shard, g.log.last, g.commit})
	}
}

// deliver leaves a leader's log to Raft.
func (r logRequest) deliver(host *Host, from *peer) {
	g := host.groupsByShard[r.shard]
	if g == nil {
		return
	}
	g.processReady()
	previous, last := r.last, g.getReportedLast()
	if g.log.getTerm(previous.Index) != previous.Term {
		previous = position{Term: g.log.getTerm(r.commitIndex), Index: r.commitIndex}
	}
	if g.leadership != nil || previous.Term == 0 || previous.Index >= last.Index {
		return
	}
	entries, err := g.log.Entries(previous.Index+1, last.Index+1, maxInflightBytes)
	mustSucceed(err)
	from.send(logResponse{r.shard, previous, g.commit, entries})
}

func (r logResponse) deliver(host *Host, _ *peer) {
	g := host.groupsByShard[r.shard]
	if g == nil || len(r.entries) == 0 {
		return
	}
	g.processReady()
	last := replicastore.GetPosition(r.entries[len(r.entries)-1])
	if !g.logCopier.isNeeded() || !g.log.last.IsBefore(last) || g.log.getTerm(r.previous.Index) != r.previous.Term {
		return
	}
	term := max(g.term, last.Term)
	if r.previous != g.log.last {
		// A leader of this term may count on the entries that are replaced, and its heartbeats would commit their successors.
		term++
	}
	g.raiseTerm(term)
	g.logger.Info("copied entries from a replica that does not lead", "first_index", r.previous.Index+1, "last_index", last.Index)
	g.stepWithoutLeader(&raftpb.Message{Type: raftpb.MsgApp.Enum(), LogTerm: &r.previous.Term, Index: &r.previous.Index, Entries: r.entries, Commit: &r.commitIndex})
	g.logCopier.nextRequestAt = 0
}
