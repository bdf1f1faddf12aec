package replication

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// listExpectedNodes returns the nodes that should have a member. The placement is only the goal: until the voters
// have left a cell, which can take hours, the shard depends on that cell's nodes, and they are repaired and promoted.
func (g *group) listExpectedNodes() []topology.NodeID {
	nodes := slices.Clone(g.placement)
	var previous *topology.Cell
	for _, voter := range g.data.Configuration.Voters {
		if _, cell := g.host.world.FindNode(voter.GetNode()); cell != nil && cell != previous {
			nodes, previous = append(nodes, g.listExpectedCellNodes(cell)...), cell
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// listExpectedCellNodes returns the nodes of the voters' cell, and then each departing node that is a voter,
// or a learner that can fill a vacancy. One that has left never returns, because the operator may then remove it.
func (g *group) listExpectedCellNodes(cell *topology.Cell) []topology.NodeID {
	current, nodes := g.data.Configuration, listNodeIDs(cell.Nodes)
	for _, node := range cell.DepartingNodes {
		if findReplica(current.Voters, node.ID) != 0 || findReplica(current.Learners, node.ID) != 0 && len(current.Voters) < len(cell.Nodes) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

func listNodeIDs(nodes []topology.Node) (ids []topology.NodeID) {
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// listOtherPeers includes the departing nodes of cell, and omits this one.
func (h *Host) listOtherPeers(cell *topology.Cell) []topology.NodeID {
	return slices.DeleteFunc(listNodeIDs(cell.ListPeers()), func(node topology.NodeID) bool { return node == h.config.Node })
}

func (h *Host) listRegionCells(region topology.RegionID) (cells []*topology.Cell) {
	for index := range h.world.Cells {
		if cell := &h.world.Cells[index]; cell.Region == region {
			cells = append(cells, cell)
		}
	}
	return cells
}

// invitation makes an expected node create the empty replica that its topology does not place on it.
// An absenceAnswer removes that again, so an outdated invitation is harmless.
type invitation struct{ shard topology.ShardID }

// inviteReporter sends an invitation if this replica leads, and an expected node has reported no replica.
func (g *group) inviteReporter(from *peer, reported *report) {
	if reported.replica == 0 && g.leadership != nil && g.host.protocol.hasTombstones &&
		!slices.Contains(g.placement, from.node) && slices.Contains(g.listExpectedNodes(), from.node) {
		from.send(invitation{g.shard})
	}
}

func (i invitation) appendTo(buffer []byte) []byte {
	return appendMessageHeader(buffer, kindInvitation, i.shard)
}

func (i invitation) deliver(host *Host, _ *peer) {
	if host.groupsByShard[i.shard] == nil && host.world.Regions.HasShard(i.shard) {
		host.addEmptyGroup(i.shard)
	}
}
