package replication

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// Before cluster version 5 a node deletes a replica without a tombstone, so the topology must stand in for one. That covers
// a move, but not a replacement. A Host that has started in such a version keeps these conditions, because it may have reports from then.

// isStateLossCredible guards the rule that a voter that reports state_lost
// counts as heard. The rule holds if that voter's disk is the group's one
// fault. But the voter may instead have deleted its replica because the shard
// has moved, in which case most nodes of the placement know.
func (q *quarantine) isStateLossCredible(newest configuration) bool {
	g := q.group
	if g.host.hasStartedWithTombstones {
		return true
	}
	for _, voter := range slices.Concat(newest.Voters, newest.Outgoing) {
		report := g.reports.byNode[voter.GetNode()]
		if report != nil && report.replica != voter && (report.worldVersion > g.host.world.Version || !replicastore.IsMajority(g.placement, g.reports.hasHeardFrom)) {
			return false
		}
	}
	return true
}

// isMoveRuledOut relies on the reporter's topology, which is at least that of any move for which it has deleted a replica.
// Either that topology is still the configuration's, or it leaves the shard no other cell to be in.
func (s *lostVoterSubstitute) isMoveRuledOut(voter replicaID, report *report) bool {
	g, world := s.group, s.group.host.world
	if g.host.hasStartedWithTombstones || max(report.worldVersion, world.Version) <= g.data.Configuration.WorldVersion {
		return true
	}
	isOtherCell := func(cell topology.Cell) bool {
		return cell.Region == g.shard.Region() && !slices.Contains(cell.Shards, g.shard)
	}
	return report.worldVersion == world.Version && slices.Contains(g.placement, voter.GetNode()) && !slices.ContainsFunc(world.Cells, isOtherCell)
}
