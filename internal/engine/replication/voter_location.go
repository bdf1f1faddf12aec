package replication

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// voterLocator finds out whether a shard has voters outside this node's cell, in which case the node's readiness
// does not depend on it. The disk alone cannot tell: its tombstone or replica may precede the voters' arrival.
type voterLocator struct {
	group *group
	// newest is the latest configuration that any of reportingNodes has reported.
	newest         configuration
	reportingNodes []topology.NodeID
	// isAbsenceConfirmed means that a leader had confirmed the tombstone in this run when the replica was created.
	isAbsenceConfirmed bool
	nextProbeAt        time.Duration
}

func (l *voterLocator) recordReport(node topology.NodeID, reported configuration) {
	if l.newest.IsBefore(reported) {
		l.newest = reported
	}
	if !slices.Contains(l.reportingNodes, node) {
		l.reportingNodes = append(l.reportingNodes, node)
	}
}

// tick probes for an empty replica, which has no quarantine to do so. The probes name no sender, so no other rule sees their reports.
func (l *voterLocator) tick() {
	g, h := l.group, l.group.host
	if !g.isEmpty() || h.now < l.nextProbeAt || !l.isAnyKnownVoterInOtherCell() {
		return
	}
	l.nextProbeAt = h.now + absenceQueryInterval
	if _, cell := h.world.FindNode(h.config.Node); cell != nil {
		for _, node := range h.listOtherPeers(cell) {
			h.getPeer(node).send(&probe{shard: g.shard})
		}
	}
}

// hasVoterInOtherCell is false as long as a majority of this node's cell may have a later configuration than the known one.
func (l *voterLocator) hasVoterInOtherCell() bool {
	g := l.group
	_, cell := g.host.world.FindNode(g.host.config.Node)
	isSilent := func(node topology.Node) bool { return !slices.Contains(l.reportingNodes, node.ID) }
	isCurrent := l.isAbsenceConfirmed || !g.isEmpty() && !g.quarantine.isActive || cell == nil || !replicastore.IsMajority(cell.Nodes, isSilent)
	return isCurrent && l.isAnyKnownVoterInOtherCell()
}

func (l *voterLocator) isAnyKnownVoterInOtherCell() bool {
	g, h := l.group, l.group.host
	known := g.data.Configuration
	if g.isEmpty() {
		known = h.tombstones.durable[g.shard]
	}
	if known.IsBefore(l.newest) {
		known = l.newest
	}
	_, ownCell := h.world.FindNode(h.config.Node)
	return slices.ContainsFunc(slices.Concat(known.Voters, known.Outgoing), func(voter replicaID) bool {
		_, cell := h.world.FindNode(voter.GetNode())
		return cell != nil && cell != ownCell
	})
}
