package replication

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/health"
)

// An overload makes one node after another slow, and each would hand its shards to the last. So
// a node with a high CPU use accepts only the share that it has while one node of the cell is down.

func (h *Host) isCPUBusy() bool { return h.config.IsCPUBusy != nil && h.config.IsCPUBusy() }

// countSpareLeaderships returns how many more shards this node should accept. It is negative if the node leads too many.
func (h *Host) countSpareLeaderships() int {
	if !h.isCPUBusy() || len(h.cellPeers) < 2 || h.areAllPeersStarved() {
		return len(h.groups) + 1
	}
	spareCount := (len(h.groups) + len(h.cellPeers) - 1) / len(h.cellPeers)
	for _, group := range h.groups {
		if group.leadership != nil && group.leadership.transfer.target == 0 {
			spareCount--
		}
	}
	return spareCount
}

// isPeerStarved reports whether node's host is so slow that this node should lead instead, even if it is busy.
// Short rounds make a node busy long before it saturates, so until CPU time is scarce any host that has lately been slower counts.
func (h *Host) isPeerStarved(node topology.NodeID) bool {
	return h.comparison.RankPeerHost(node, h.now) == health.HostStarved || h.comparison.WasPeerHostSlower(node, h.now) && h.config.HasSpareCPU != nil && h.config.HasSpareCPU()
}

// areAllPeersStarved reports whether there is a running peer, and the host of each is starved.
func (h *Host) areAllPeersStarved() (areStarved bool) {
	for _, candidate := range h.cellPeers {
		if h.stalls.IsSuspected(candidate.node) {
			continue
		}
		if areStarved = h.isPeerStarved(candidate.node); !areStarved {
			return false
		}
	}
	return areStarved
}

// getAdvertisedCondition is the condition that peers are told. Only a disconnected or leaving one hands a shard to a node without spare leaderships.
func (h *Host) getAdvertisedCondition() health.Condition {
	if h.countSpareLeaderships() <= 0 {
		return max(h.getOwnCondition(), health.Stalling)
	}
	return h.getOwnCondition()
}

// isCellOverloaded reports whether this node's CPU is busy, and every peer of the cell is impaired or has no spare leaderships.
func (h *Host) isCellOverloaded() bool {
	return h.isCPUBusy() &&
		!slices.ContainsFunc(h.cellPeers, func(candidate *peer) bool { return !h.comparison.GetPeerCondition(candidate.node).IsImpaired() })
}
