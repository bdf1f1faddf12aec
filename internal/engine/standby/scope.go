package standby

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// candidateCount is the number of nodes that may be a scope's standby in one region.
const candidateCount = 3

// scope names the shards that have one standby in the region host.
type scope struct {
	source, host topology.RegionID
	// cell is empty unless source is host.
	cell string
}

// findScope returns the scope of the shards that run in cell, at a standby in host.
func findScope(cell *topology.Cell, host topology.RegionID) scope {
	if cell.Region != host {
		return scope{source: cell.Region, host: host}
	}
	return scope{host, host, cell.Name}
}

// listShards omits a shard that is still moving out of the scope's cell.
func (s scope) listShards(world *topology.World) []topology.ShardID {
	if s.cell != "" {
		return world.FindCellByName(s.cell).Shards
	}
	return slices.DeleteFunc(world.Regions.ListShards(), func(shard topology.ShardID) bool { return shard.Region() != s.source })
}

// listCandidates returns the nodes that may be the standby, from the preferred one. They are in different cells if possible.
// A cell without shards may be stopped, so it has candidates only if no other does and isMoving says that a shard may still run there.
func (s scope) listCandidates(world *topology.World, isMoving bool) []topology.NodeID {
	candidates := s.selectCandidates(world, false)
	if len(candidates) == 0 && isMoving {
		return s.selectCandidates(world, true)
	}
	return candidates
}

func (s scope) selectCandidates(world *topology.World, includesEmptyCells bool) (candidates []topology.NodeID) {
	var cells []*topology.Cell
	offset := int(s.source)
	for index := range world.Cells {
		if cell := &world.Cells[index]; cell.Name == s.cell {
			offset = len(cells)
		} else if cell.Region == s.host && (includesEmptyCells || len(cell.Shards) > 0) {
			cells = append(cells, cell)
		}
	}
	for rank := 0; rank < candidateCount && len(cells) > 0; rank++ {
		nodes := cells[(offset+rank)%len(cells)].Nodes
		candidates = append(candidates, nodes[(offset+rank)%len(nodes)].ID)
	}
	return candidates
}

// ListCandidates returns the nodes of cells with shards that may be a standby of those that run in cell.
func ListCandidates(world *topology.World, cell *topology.Cell) (candidates []topology.NodeID) {
	for host := range topology.RegionID(len(world.Regions)) {
		candidates = append(candidates, findScope(cell, host).listCandidates(world, false)...)
	}
	return candidates
}
