package replication

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/health"
)

// conditionReport carries a health.Report to a peer of the cell.
type conditionReport health.Report

func (r conditionReport) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(appendMessageHeader(buffer, kindConditionReport, 0), uint64(r.InboundDelay))
	return wire.AppendUvarints(buffer, uint64(r.QuorumRoundTrip), uint64(r.Condition), uint64(r.InboundStalls), uint64(r.QuorumStalls))
}

func readConditionReport(decoder *wire.Decoder) conditionReport {
	return conditionReport{
		InboundDelay: time.Duration(decoder.ReadUint64()), QuorumRoundTrip: time.Duration(decoder.ReadUvarint()), Condition: health.Condition(decoder.ReadUvarint()),
		InboundStalls: time.Duration(decoder.ReadUvarint()), QuorumStalls: time.Duration(decoder.ReadUvarint()),
	}
}

func (r conditionReport) deliver(host *Host, from *peer) {
	host.comparison.ReceiveReport(from.node, health.Report(r), host.now)
}

// Comparison returns the node's comparison of itself with its cell.
func (h *Host) Comparison() *health.Comparison { return &h.comparison }

func (h *Host) tickComparison() {
	previous := h.comparison.GetCondition()
	h.comparison.SetPendingWriteDelay(max(h.getLogWriteAge()-maxChargedWriteDelay, 0))
	// With a disk that stays slow a node never catches up, and it may have won a handover that was already in progress.
	h.comparison.SetResuming(h.IsResuming() && !slices.ContainsFunc(h.groups, func(g *group) bool { return g.leadership != nil }))
	if h.transfers.HasChunksInFlight() {
		h.comparison.RecordTransfer(h.now)
	}
	h.comparison.Tick(h.now, func(node topology.NodeID, report health.Report) {
		report.Condition = h.getAdvertisedCondition()
		if h.getPeer(node).sendLater(conditionReport(report)); h.protocol.reportsWithheldShare {
			h.getPeer(node).sendLater(h.withheldTime.percent)
		}
	})
	if condition := h.comparison.GetCondition(); condition.IsImpaired() && !previous.IsImpaired() {
		h.logger.Warn("this node is less fit than its peers, and gives up its leaderships", "condition", condition.String(),
			"withheld_cpu_percent", h.withheldTime.percent, "paths", fmt.Sprintf("%+v", h.comparison.ListPaths()))
	}
}

// getOwnCondition adds the state of the node's time to its measured condition. A node with a wide interval transfers its shards
// to any peer with a narrow one, and a node with a wrong clock to a healthy peer. Neither is ineligible, so a drain still finds a successor.
// A node that leads too many shards counts as slow, and so transfers some to a recovering peer.
func (h *Host) getOwnCondition() health.Condition {
	switch measured := h.comparison.GetCondition(); {
	case !h.clock.IsAccurate() || h.countSpareLeaderships() < 0:
		return max(measured, health.Slow)
	case h.clock.IsSkewed():
		return max(measured, health.Recovering)
	default:
		return measured
	}
}

// getPeerCondition returns at least health.Recovering for a node that has lately avoided leading.
// Such a node counts as no better than this one if it may be as slow.
func (h *Host) getPeerCondition(node topology.NodeID) health.Condition {
	if h.now-h.getPeer(node).avoidsLeadingAt >= rebalanceDelay {
		return health.Healthy
	}
	condition := max(health.Recovering, h.comparison.GetPeerCondition(node))
	// Equally slow disks alternate between health.Slow and health.Stalling.
	mayBeSlow := h.comparison.GetPeerRoundTrip(node) >= slowDiskTimeout-maxChargedWriteDelay
	if mayBeSlow && !h.comparison.IsSlowerThan(node) {
		return max(condition, min(h.comparison.GetCondition(), health.Stalling))
	}
	return condition
}
