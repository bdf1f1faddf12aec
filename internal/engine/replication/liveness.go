package replication

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/health"
)

// This file connects a Host to its health.StallDetector.

// livenessReport carries a health.LivenessReport to a peer of the cell.
type livenessReport struct{ health.LivenessReport }

func (r *livenessReport) appendTo(buffer []byte) []byte {
	return r.Append(appendMessageHeader(buffer, kindLivenessReport, 0))
}

func readLivenessReport(decoder *wire.Decoder) *livenessReport {
	report := new(livenessReport)
	report.Decode(decoder)
	return report
}

// deliver precedes the frame's pre-votes, which a replica ignores while it has a leader.
func (r *livenessReport) deliver(host *Host, from *peer) {
	host.stalls.ReceiveReport(from.node, r.LivenessReport)
	host.stalls.UpdateVerdicts(host.applyVerdict)
	if host.stalls.IsSuspectedByMajority(host.config.Node) {
		host.resumption.begin()
	}
}

// StallDetector returns the detector of the cell's stalled nodes. Its RecordWork is for the caller of Propose.
func (h *Host) StallDetector() *health.StallDetector { return &h.stalls }

// prependLivenessReport starts the peer's next frame with a report. A frame that waits for a log write has none.
func (h *Host) prependLivenessReport(to *peer) {
	if report, isPeer := h.stalls.TakeReport(to.node); isPeer {
		to.livenessReport.LivenessReport = report
		to.outgoing = slices.Insert(to.outgoing, 0, message(&to.livenessReport))
	}
}

// recordPause follows a time for which this node did not run.
func (h *Host) recordPause(duration time.Duration) {
	if h.comparison.RecordPause(duration); h.stalls.HasCellWork() {
		for _, peer := range h.cellPeers {
			h.comparison.CoverStall(peer.node)
		}
	}
}

func (h *Host) recordPeerFrame(from topology.NodeID) {
	if slices.Contains(h.stalls.ListStalledNodes(), from) && h.stalls.HasCellWork() {
		h.comparison.CoverStall(from)
	}
	h.stalls.RecordFrame(from)
}

// checkLiveness follows the cycle's frames. It starts the elections that they, or their absence, call for.
func (h *Host) checkLiveness() {
	h.stalls.UpdateSuspicions()
	h.stalls.UpdateVerdicts(h.applyVerdict)
	if h.stalls.ObserveLog(h.counters.logWriteCount, h.logWriter.submitted.Len() > 0) {
		h.onDiskStall()
	}
	for _, peer := range h.cellPeers {
		peer.isFrameDue = peer.isFrameDue || h.stalls.IsReportDue(peer.node)
	}
	for _, group := range h.groups {
		if group.leader == 0 {
			group.election.checkDeadline()
		}
	}
}

// onDiskStall starts the transfers, which need no write of this node, without waiting for a tick.
func (h *Host) onDiskStall() {
	h.resumption.begin()
	ledShardCount := 0
	for _, group := range h.groups {
		if group.processReady(); group.leadership != nil {
			ledShardCount++
			group.leadership.transfer.tick()
		}
	}
	if ledShardCount > 0 {
		h.stalls.RecordFailover()
	}
	h.logger.Info("the log write is overdue by comparison with the cell's other disks", "age", h.getLogWriteAge().String(), "led_shard_count", ledShardCount)
}

func (h *Host) applyVerdict(node topology.NodeID, silence time.Duration) {
	ledShardCount := 0
	for _, group := range h.groups {
		if group.processReady(); group.leader.GetNode() == node {
			ledShardCount++
		}
		group.onPeerStall(node)
	}
	if ledShardCount > 0 {
		h.stalls.RecordFailover()
	}
	h.logger.Info("a majority of the cell suspects a node", "peer", node, "silence", silence.String(), "led_shard_count", ledShardCount)
}

// onPeerStall reacts to a verdict on node.
func (g *group) onPeerStall(node topology.NodeID) {
	switch {
	case g.leadership != nil:
		for _, follower := range g.leadership.followers {
			if follower.replica.GetNode() == node {
				follower.eligibleSince = 0
			}
		}
		if transfer := &g.leadership.transfer; transfer.target.GetNode() == node {
			transfer.cancel()
		}
	case g.leader.GetNode() == node:
		g.election.rejectLeader()
	case g.leader == 0 && g.election.isEarly() && (g.election.voteCountSinceLeader == 0 || g.vote.GetNode() == node):
		// The node is the candidate, or may be the one whose campaign this replica waits for.
		g.election.campaignAt = min(g.election.campaignAt, g.host.now+g.election.getEarlyCampaignDelay(node))
	}
}
