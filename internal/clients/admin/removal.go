package admin

import (
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// CheckNodeRemoval returns an error if some shard might need the node to form a
// majority. A removed node can never connect again, so that shard could not
// recover. It judges by each shard's Raft membership, which differs from the
// topology during a move. The status must cover the node's region.
func (s *WorldStatus) CheckNodeRemoval(name string) error {
	node, cell, err := s.World.ResolveNode(name)
	if err != nil {
		return err
	}
	replicas := groupReplicasByShard(s.Nodes)
	for _, shard := range s.Shards {
		if shard.ID.Region() != cell.Region {
			continue
		}
		if problem := s.findRemovalProblem(node.ID, cell, shard.ID, replicas[shard.ID]); problem != "" {
			return fmt.Errorf("cannot remove node %s: shard %s %s; see `sunreach status`", name, shard.Name, problem)
		}
	}
	return nil
}

// findLeaderProblem returns why the voters that leader reports may be out of date, or "".
func (s *WorldStatus) findLeaderProblem(leader *replicaReport) string {
	switch {
	case leader == nil:
		// Even for a shard of another cell, the next leader may commit a pending change that makes the node a voter.
		return "has no leader, so its ready replicas are not a majority"
	case leader.node.Status.TopologyVersion != s.World.Version:
		return fmt.Sprintf("has a leader with topology version %d, expected %d", leader.node.Status.TopologyVersion, s.World.Version)
	default:
		return ""
	}
}

func (s *WorldStatus) findRemovalProblem(node topology.NodeID, cell *topology.Cell, shard topology.ShardID, replicas []replicaReport) string {
	leader := findLeader(replicas)
	if problem := s.findLeaderProblem(leader); problem != "" {
		return problem
	}
	if !slices.Contains(cell.Shards, shard) && !slices.Contains(leader.VoterNodeIds, uint32(node)) {
		return ""
	}
	// Running nodes leave one at a time, but a departing voter permits the replacement of a dead one.
	countsDeparting, readyCount := !s.IsRunning(node), 0
	for _, replica := range replicas {
		if id := replica.node.ID; id != node && replica.Ready && replica.Term == leader.Term &&
			slices.Contains(leader.VoterNodeIds, uint32(id)) && (countsDeparting || !s.World.IsDeparting(id)) {
			readyCount++
		}
	}
	if voterCount := len(leader.VoterNodeIds); readyCount < getRequiredVoterCount(leader) {
		return fmt.Sprintf("would have %d ready replicas of its %d voters, on nodes %v, which is not a majority of each cell that holds it",
			readyCount, voterCount, leader.VoterNodeIds)
	}
	// Every new leader reports this briefly, so it must not hide a lasting problem.
	if leader.ChangingMembership {
		return "is changing its membership"
	}
	return ""
}

// getRequiredVoterCount returns how many voters are certain to be a quorum. In joint
// consensus they are the union of two sets that each need a majority, and a set of
// three tolerates the loss of one.
func getRequiredVoterCount(leader *replicaReport) int {
	majority := len(leader.VoterNodeIds)/2 + 1
	if leader.Placed || !leader.ChangingMembership {
		return majority
	}
	return max(majority, len(leader.VoterNodeIds)-1)
}

// IsRunning reports whether the node has answered, or another node hears from it.
func (s *WorldStatus) IsRunning(node topology.NodeID) bool {
	isHeard := func(path *sunreachv1.PathStatus) bool { return path.NodeId == uint32(node) && path.RoundTripMs > 0 }
	return s.hasAnswered(node) || slices.ContainsFunc(s.Nodes, func(report NodeReport) bool { return slices.ContainsFunc(report.Status.GetPaths(), isHeard) })
}

// CheckDeparture returns an error unless the departing node has left every shard. That
// lasts, because no leader acts on a topology that is older than the one that replaced it.
func (s *WorldStatus) CheckDeparture(node topology.NodeID) error {
	_, cell := s.World.FindNode(node)
	replicas := groupReplicasByShard(s.Nodes)
	for _, shard := range s.Shards {
		if shard.ID.Region() != cell.Region {
			continue
		}
		leader := findLeader(replicas[shard.ID])
		problem := s.findLeaderProblem(leader)
		// During a move, a demoted node keeps its replica, and is promoted again until its successor votes.
		hasReplica := slices.ContainsFunc(replicas[shard.ID], func(replica replicaReport) bool { return replica.node.ID == node })
		if problem == "" && (leader.ChangingMembership || hasReplica && !leader.Placed || slices.Contains(leader.VoterNodeIds, uint32(node)) || shard.Cell == cell.Name && !leader.Placed) {
			problem = "has yet to replace it"
		}
		if problem != "" {
			return fmt.Errorf("node id=%d must stay: shard %s %s", node, shard.Name, problem)
		}
	}
	return nil
}

// ListReturnMoves returns the moves that take back the shards that are assigned to cell and have no voter there yet.
func (s *WorldStatus) ListReturnMoves(cell *topology.Cell) (moves []topology.Move, err error) {
	replicas := groupReplicasByShard(s.Nodes)
	for _, shard := range cell.Shards {
		leader := findLeader(replicas[shard])
		if leader == nil {
			return nil, fmt.Errorf("shard %s has no leader", s.World.Regions.FormatShard(shard))
		}
		if slices.ContainsFunc(cell.ListPeers(), func(node topology.Node) bool { return slices.Contains(leader.VoterNodeIds, uint32(node.ID)) }) {
			continue
		}
		_, source := s.World.FindNode(leader.node.ID)
		moves = append(moves, topology.Move{Shard: shard, Cell: source.Name})
	}
	return moves, nil
}

// addDepartures reminds the operator that a replaced node is still accepted by its peers.
func (s *WorldStatus) addDepartures() {
	for _, cell := range s.World.Cells {
		for _, node := range cell.DepartingNodes {
			s.Notices = append(s.Notices, fmt.Sprintf(
				"node %s is replaced, and stays a peer until its successor votes and the `sunreach topology replace-node` command is repeated", node.Name))
		}
	}
}

// CheckRemovalsComplete returns an error if a shard of region may still have a member on a node that the
// topology has removed. A replica that restarts would wait for that node. The status must cover region.
func (s *WorldStatus) CheckRemovalsComplete(region topology.RegionID) error {
	isRemoved := func(id uint32) bool {
		node, _ := s.World.FindNode(topology.NodeID(id))
		return node == nil
	}
	replicas := groupReplicasByShard(s.Nodes)
	for _, shard := range s.Shards {
		if shard.ID.Region() != region {
			continue
		}
		switch leader := findLeader(replicas[shard.ID]); {
		case leader == nil:
			return fmt.Errorf("shard %s has no leader", shard.Name)
		case s.findLeaderProblem(leader) != "":
			return fmt.Errorf("shard %s %s", shard.Name, s.findLeaderProblem(leader))
		case slices.ContainsFunc(leader.VoterNodeIds, isRemoved):
			return fmt.Errorf("shard %s still has its voters on nodes %v", shard.Name, leader.VoterNodeIds)
		case leader.ChangingMembership:
			return fmt.Errorf("shard %s is changing its membership", shard.Name)
		}
	}
	return nil
}
