package replication

import (
	"math"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// getReportedLast returns the end of the entries that may be committed, or may become so with an acknowledgement that
// a restarted replica has forgotten. That replica elects no shorter log, so any further entry could make it wait for a stalled disk.
//
// A leader can still commit its whole log. Any other replica has acknowledged only what it has written, and a former leader
// knows which entries of its own term it has committed. The reports are repeated once a leader has stepped down: see repeatReports.
func (g *group) getReportedLast() position {
	if g.leadership != nil || !g.host.protocol.omitsUncommittedEntriesFromReports {
		return g.log.last
	}
	index := max(g.getWrittenIndex(), g.commit)
	if g.log.getTerm(index) == g.lastLedTerm {
		index = g.commit + uint64(sort.Search(int(index-g.commit), func(offset int) bool { return g.log.getTerm(g.commit+1+uint64(offset)) == g.lastLedTerm }))
	}
	return position{Term: g.log.getTerm(index), Index: index}
}

// mustWithholdReport reports whether the configuration may be out of date. The exception is a follower whose stalled disk has
// none of the unapplied changes: it has acknowledged none, so it reports as if they had not arrived, and blocks no peer's restart.
func (g *group) mustWithholdReport() bool {
	if !g.hasUnappliedChange() {
		return false
	} else if g.leadership != nil || g.host.getLogWriteAge() < stalledDiskTimeout || g.logUsage.mustReset || g.logUsage.pendingResetCount > 0 {
		return true
	}
	writtenIndex := g.getWrittenIndex()
	if writtenIndex <= g.data.Applied.Index {
		return false
	}
	unapplied, err := g.log.Entries(g.data.Applied.Index+1, writtenIndex+1, math.MaxUint64)
	return err != nil || slices.ContainsFunc(unapplied, func(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChangeV2 })
}

// getWrittenIndex returns the index up to which the log is durable. An acknowledgement leaves before the event loop sees the end of its write.
func (g *group) getWrittenIndex() uint64 {
	index, writer := g.log.last.Index, &g.host.logWriter
	excludeBatch := func(batch *logBatch) {
		if batch == nil || batch.isWritten.Load() {
			return
		}
		for recordIndex := range batch.records {
			if record := &batch.records[recordIndex]; record.group == g && len(record.entries) > 0 && !record.isRewrite {
				index = min(index, record.entries[0].GetIndex()-1)
			}
		}
	}
	for batchIndex := range writer.submitted.Len() {
		excludeBatch(*writer.submitted.At(batchIndex))
	}
	excludeBatch(writer.filling)
	return index
}
