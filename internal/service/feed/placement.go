package feed

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// pendingMove is a shard that is still led outside the cell on which the topology places it.
type pendingMove struct {
	shard                         topology.ShardID
	sourceIndex, destinationIndex int
}

// listPendingMoves covers the node's own region, in which every leader announces itself to it.
func (s *service) listPendingMoves(world *topology.World) (moves []pendingMove) {
	_, homeCell := world.FindNode(s.Node)
	if homeCell == nil || s.GetLeader == nil {
		return nil
	}
	hasNode := func(cell *topology.Cell, id topology.NodeID) bool {
		return slices.ContainsFunc(cell.ListPeers(), func(node topology.Node) bool { return node.ID == id })
	}
	for destinationIndex := range world.Cells {
		destination := &world.Cells[destinationIndex]
		if destination.Region != homeCell.Region {
			continue
		}
		for _, shard := range destination.Shards {
			leader := s.GetLeader(shard)
			if leader == 0 || hasNode(destination, leader) {
				continue
			}
			if sourceIndex := slices.IndexFunc(world.Cells, func(cell topology.Cell) bool { return hasNode(&cell, leader) }); sourceIndex >= 0 {
				moves = append(moves, pendingMove{shard, sourceIndex, destinationIndex})
			}
		}
	}
	return moves
}

// revertMoves returns world with each of moves' shards on its source cell, whose replicas publish its feed.
func revertMoves(world *topology.World, moves []pendingMove) *topology.World {
	if len(moves) == 0 {
		return world
	}
	world = world.Clone()
	for _, move := range moves {
		source, destination := &world.Cells[move.sourceIndex], &world.Cells[move.destinationIndex]
		source.Shards = append(source.Shards, move.shard)
		slices.Sort(source.Shards)
		destination.Shards = slices.DeleteFunc(destination.Shards, func(shard topology.ShardID) bool { return shard == move.shard })
	}
	return world
}
