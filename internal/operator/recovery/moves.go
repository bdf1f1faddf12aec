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

// findInterruptedMoves waits until PlanMoves succeeds.
func (r *restore) findInterruptedMoves(ctx context.Context) (moves []topology.Move, err error) {
	_, err = r.pollSurvivors(ctx, func(reports []admin.NodeReport) (err error) {
		moves, err = PlanMoves(r.previous, r.cellNames, reports, func(shard topology.ShardID) ([]topology.NodeID, error) { return r.source.ListLastVoters(ctx, shard) })
		return err
	})
	return moves, err
}

// PlanMoves returns the moves after which the lost cells have exactly the lost shards, or an error while
// a shard that the topology has in a lost cell may still run. reports has every surviving node.
func PlanMoves(world *topology.World, lostCellNames []string, reports []admin.NodeReport, listArchivedVoters func(topology.ShardID) ([]topology.NodeID, error)) (moves []topology.Move, err error) {
	for _, shard := range world.Regions.ListShards() {
		placed := world.FindShardCell(shard)
		lostIndex := slices.IndexFunc(lostCellNames, func(name string) bool { return world.FindCellByName(name).Region == placed.Region })
		if lostIndex < 0 {
			continue
		}
		survivors, isPlacedInLostCell := newShardSurvivors(shard, reports), slices.Contains(lostCellNames, placed.Name)
		isJoint := len(survivors.latest.GetOutgoingVoterNodeIds()) > 0
		isLostNode := func(node topology.NodeID) bool {
			if _, cell := world.FindNode(node); cell != nil {
				return slices.Contains(lostCellNames, cell.Name)
			}
			return isJoint // An earlier run of the command has removed one side of the joint consensus.
		}
		possibleQuorum := survivors.findPossibleQuorum(world, placed.Region)
		// In joint consensus, the shard needs a majority of both cells.
		needsLostVoters := possibleQuorum == nil && hasMatchingVoter(survivors.latest, isLostNode)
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
			// A cell that is repairing the shard has no voter either. The archive can lack a joint consensus that began just before the loss.
			if voters, err := listArchivedVoters(shard); err != nil {
				return nil, err
			} else if len(voters) > 0 && !slices.ContainsFunc(voters, survivors.hasNode) || needsLostVoters && (isJoint || slices.ContainsFunc(voters, isLostNode)) {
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
	// latest is the replica that has applied the most, or nil. The others would reach its membership before they served.
	latest *sunreachv1.ReplicaStatus
	// isSilent has a key for each surviving node.
	isSilent map[topology.NodeID]bool
}

func newShardSurvivors(shard topology.ShardID, reports []admin.NodeReport) shardSurvivors {
	s := shardSurvivors{replicas: map[topology.NodeID]*sunreachv1.ReplicaStatus{}, isSilent: map[topology.NodeID]bool{}}
	for _, report := range reports {
		s.isSilent[report.ID] = report.Status == nil
		for _, replica := range report.Status.GetReplicas() {
			if topology.ShardID(replica.GetShard()) == shard && replica.GetAppliedIndex() > 0 {
				if s.replicas[report.ID] = replica; replica.GetAppliedIndex() > s.latest.GetAppliedIndex() {
					s.latest = replica
				}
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
	for index, cell := range world.Cells {
		silentCount := 0
		for _, node := range cell.ListPeers() {
			if s.isSilent[node.ID] {
				silentCount++
			}
			if cell.Region == region && (2*silentCount > len(cell.Nodes) || s.mayHaveLeader(s.replicas[node.ID])) {
				return &world.Cells[index]
			}
		}
	}
	return nil
}

// mayHaveLeader reports whether the membership of replica, which may be nil, can have a leader.
func (s shardSurvivors) mayHaveLeader(replica *sunreachv1.ReplicaStatus) bool {
	// A silent voter may be a paused leader, which would send the messages of entries that the restore discards.
	if hasMatchingVoter(replica, func(voter topology.NodeID) bool { return s.isSilent[voter] }) {
		return true
	} else if replica.GetAppliedIndex() < s.latest.GetAppliedIndex() {
		return false
	} else if len(replica.GetOutgoingVoterNodeIds()) > 0 {
		return s.hasMajority(replica.GetIncomingVoterNodeIds()) && s.hasMajority(replica.GetOutgoingVoterNodeIds())
	}
	return s.hasMajority(replica.GetVoterNodeIds())
}

// hasMajority reports whether over half of voters survive with data.
func (s shardSurvivors) hasMajority(voters []uint32) bool {
	survivorCount := 0
	for _, voter := range voters {
		if s.replicas[topology.NodeID(voter)] != nil {
			survivorCount++
		}
	}
	return 2*survivorCount > len(voters)
}

func hasMatchingVoter(replica *sunreachv1.ReplicaStatus, matches func(topology.NodeID) bool) bool {
	return slices.ContainsFunc(replica.GetVoterNodeIds(), func(voter uint32) bool { return matches(topology.NodeID(voter)) })
}

// hasNotArrived reports whether every node of destination answers, and none is a voter of a membership without lost nodes.
func (s shardSurvivors) hasNotArrived(destination *topology.Cell, isLostNode func(topology.NodeID) bool) bool {
	return !slices.ContainsFunc(destination.ListPeers(), func(node topology.Node) bool {
		return s.isSilent[node.ID] || s.replicas[node.ID] != nil && slices.Contains(s.latest.GetVoterNodeIds(), uint32(node.ID)) && !hasMatchingVoter(s.latest, isLostNode)
	})
}
