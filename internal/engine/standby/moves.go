package standby

import (
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// updateMovingShards reports whether movingShards has changed. Only a shard of the node's cell, or a led one, can matter:
// the messages to any other pass a standby anyway.
func (g *Gate) updateMovingShards() (isChanged bool) {
	var moving map[topology.ShardID][]string
	if g.isEnabled && g.Node.Cell != nil && followsVoters(g.Node.World) {
		shards := slices.Clone(g.Node.Cell.Shards)
		for _, led := range g.shards {
			shards = append(shards, led.id)
		}
		moving = map[topology.ShardID][]string{}
		for _, shard := range shards {
			// A replica that knows no voter has yet to hear from the cell that has them.
			voters := slices.Concat(g.Log.ListVoterNodes(shard))
			if cellNames := g.listOtherCells(shard, voters); len(cellNames) > 0 || len(voters) == 0 {
				moving[shard] = cellNames
			}
		}
	}
	isChanged = !maps.EqualFunc(moving, g.movingShards, slices.Equal)
	g.movingShards = moving
	return isChanged
}

// listOtherCells returns the cells besides the node's that have one of voters, or the shard's placement.
func (g *Gate) listOtherCells(shard topology.ShardID, voters []topology.NodeID) []string {
	cellNames := []string{g.Node.World.Cells[g.cellIndexes[shard]].Name}
	for _, voter := range voters {
		if recipient := g.Peers.Find(voter); recipient != nil {
			cellNames = append(cellNames, recipient.Cell.Name)
		}
	}
	slices.Sort(cellNames)
	return slices.DeleteFunc(slices.Compact(cellNames), func(name string) bool { return name == g.Node.Cell.Name })
}

func (g *Gate) isMoving(shard topology.ShardID) bool {
	_, isMoving := g.movingShards[shard]
	return isMoving
}

// shareCell reports whether no cell's loss can take only one of two shards.
func (g *Gate) shareCell(source, destination topology.ShardID) bool {
	return g.cellIndexes[source] == g.cellIndexes[destination] && !g.isMoving(source) && !g.isMoving(destination)
}
