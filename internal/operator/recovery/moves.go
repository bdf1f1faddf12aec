package recovery

import (
	"context"
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

// The topology names a shard's destination from the start of its move, so a move that the loss
// has interrupted leaves the shard's data in another cell than the topology says.

// findInterruptedMoves returns the moves after which the lost cells have exactly the lost shards.
func (r *restore) findInterruptedMoves(ctx context.Context) (moves []topology.Move, err error) {
	_, err = r.pollSurvivors(ctx, func(reports []admin.NodeReport) (err error) {
		moves, err = planMoves(r.previous, r.cellNames, reports, func(shard topology.ShardID) ([]topology.NodeID, error) { return r.source.ListLastVoters(ctx, shard) })
		return err
	})
	return moves, err
}

// planMoves returns an error while a shard that the topology has in a lost cell may still run. reports has every surviving node.
func planMoves(world *topology.World, lostCellNames []string, reports []admin.NodeReport, listArchivedVoters func(topology.ShardID) ([]topology.NodeID, error)) (moves []topology.Move, err error) {
	isLostNode := func(node topology.NodeID) bool {
		_, cell := world.FindNode(node)
		return cell != nil && slices.Contains(lostCellNames, cell.Name)
	}
	for _, shard := range world.Regions.ListShards() {
		placed := world.FindShardCell(shard)
		lostIndex := slices.IndexFunc(lostCellNames, func(name string) bool { return world.FindCellByName(name).Region == placed.Region })
		if lostIndex < 0 {
			continue
		}
		survivors, isPlacedInLostCell := newShardSurvivors(shard, reports), slices.Contains(lostCellNames, placed.Name)
		possibleQuorum := survivors.findPossibleQuorum(world, placed.Region)
		// In joint consensus, the shard needs a majority of both cells.
		needsLostVoters := possibleQuorum == nil && survivors.hasVoter(isLostNode)
		switch leader := survivors.findLeader(); {
		case leader != 0 && needsLostVoters:
			return nil, fmt.Errorf("node_id=%d still leads shard %s without a surviving majority; repeat the command", leader, world.Regions.FormatShard(shard))
		case leader != 0 && isPlacedInLostCell:
			_, source := world.FindNode(leader)
			moves = append(moves, topology.Move{Shard: shard, Cell: source.Name})
		case isPlacedInLostCell:
			if possibleQuorum != nil {
				return nil, fmt.Errorf("shard %s may still run in cell %s, but has no leader; start that cell's nodes, or name it if it is lost too", world.Regions.FormatShard(shard), possibleQuorum.Name)
			}
		case leader == 0 && possibleQuorum == nil && survivors.hasNotArrived(placed, isLostNode):
			// A cell that is repairing the shard has no voter either.
			if voters, err := listArchivedVoters(shard); err != nil {
				return nil, err
			} else if len(voters) > 0 && !slices.ContainsFunc(voters, survivors.hasNode) || needsLostVoters && slices.ContainsFunc(voters, isLostNode) {
				moves = append(moves, topology.Move{Shard: shard, Cell: lostCellNames[lostIndex]})
			}
		}
	}
	return moves, nil
}

// shardSurvivors is what the surviving nodes report of one shard.
type shardSurvivors struct {
	// replicas has those with data.
	replicas map[topology.NodeID]*sunreachv1.ReplicaStatus
	// isSilent has a key for each surviving node.
	isSilent map[topology.NodeID]bool
}

func newShardSurvivors(shard topology.ShardID, reports []admin.NodeReport) shardSurvivors {
	s := shardSurvivors{map[topology.NodeID]*sunreachv1.ReplicaStatus{}, map[topology.NodeID]bool{}}
	for _, report := range reports {
		s.isSilent[report.ID] = report.Status == nil
		for _, replica := range report.Status.GetReplicas() {
			if topology.ShardID(replica.GetShard()) == shard && replica.GetAppliedIndex() > 0 {
				s.replicas[report.ID] = replica
			}
		}
	}
	return s
}

func (s shardSurvivors) hasNode(node topology.NodeID) bool {
	_, isSurvivor := s.isSilent[node]
	return isSurvivor
}

// findLeader returns zero if there is none.
func (s shardSurvivors) findLeader() topology.NodeID {
	for node, replica := range s.replicas {
		if replica.GetLeaderNodeId() == uint32(node) {
			return node
		}
	}
	return 0
}

// findPossibleQuorum returns a surviving cell of region that may have or elect a leader, or nil.
func (s shardSurvivors) findPossibleQuorum(world *topology.World, region topology.RegionID) *topology.Cell {
	mayHaveLeader := func(voters []uint32) bool {
		lostVoters := slices.DeleteFunc(slices.Clone(voters), func(voter uint32) bool {
			return s.isSilent[topology.NodeID(voter)] || s.replicas[topology.NodeID(voter)] != nil
		})
		// A silent voter may be a paused leader, which would send the messages of entries that the restore discards.
		return 2*len(lostVoters) < len(voters) || slices.ContainsFunc(voters, func(voter uint32) bool { return s.isSilent[topology.NodeID(voter)] })
	}
	for index, cell := range world.Cells {
		silentCount := 0
		for _, node := range cell.ListPeers() {
			if s.isSilent[node.ID] {
				silentCount++
			}
			if cell.Region == region && (2*silentCount > len(cell.Nodes) || mayHaveLeader(s.replicas[node.ID].GetVoterNodeIds())) {
				return &world.Cells[index]
			}
		}
	}
	return nil
}

// hasVoter reports whether the membership of any replica has a voter that matches.
func (s shardSurvivors) hasVoter(matches func(topology.NodeID) bool) bool {
	for _, replica := range s.replicas {
		if hasMatchingVoter(replica, matches) {
			return true
		}
	}
	return false
}

func hasMatchingVoter(replica *sunreachv1.ReplicaStatus, matches func(topology.NodeID) bool) bool {
	return slices.ContainsFunc(replica.GetVoterNodeIds(), func(voter uint32) bool { return matches(topology.NodeID(voter)) })
}

// hasNotArrived reports whether every node of destination answers, and none is a voter of a membership without lost nodes.
func (s shardSurvivors) hasNotArrived(destination *topology.Cell, isLostNode func(topology.NodeID) bool) bool {
	return !slices.ContainsFunc(destination.ListPeers(), func(node topology.Node) bool {
		replica := s.replicas[node.ID]
		return s.isSilent[node.ID] || slices.Contains(replica.GetVoterNodeIds(), uint32(node.ID)) && !hasMatchingVoter(replica, isLostNode)
	})
}
