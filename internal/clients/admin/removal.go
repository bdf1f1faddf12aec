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

func (s *WorldStatus) findRemovalProblem(node topology.NodeID, cell *topology.Cell, shard topology.ShardID, replicas []replicaReport) string {
	hasVoter := func(replica replicaReport) bool { return slices.Contains(replica.VoterNodeIds, uint32(node)) }
	isPlaced, leader := slices.Contains(cell.Shards, shard), findLeader(replicas)
	switch {
	case leader == nil:
		// If the shard is leaving the node's cell, a majority of that cell includes a replica.
		if isPlaced || slices.ContainsFunc(replicas, hasVoter) || !s.hasAnsweringMajority(cell, node) {
			return "has no leader, so its ready replicas are not a majority"
		}
		return ""
	case leader.node.Status.TopologyVersion != s.World.Version:
		return fmt.Sprintf("has a leader with topology version %d, expected %d", leader.node.Status.TopologyVersion, s.World.Version)
	case !isPlaced && !hasVoter(*leader):
		return ""
	case leader.ChangingMembership:
		return "is changing its membership"
	}
	readyCount := 0
	for _, replica := range replicas {
		if id := replica.node.ID; id != node && replica.Ready && replica.Term == leader.Term && slices.Contains(leader.VoterNodeIds, uint32(id)) {
			readyCount++
		}
	}
	if voterCount := len(leader.VoterNodeIds); readyCount < getRequiredVoterCount(leader.ReplicaStatus) {
		return fmt.Sprintf("would have %d ready replicas of its %d voters, on nodes %v, which is not a majority of each cell that holds it",
			readyCount, voterCount, leader.VoterNodeIds)
	}
	return ""
}

// getRequiredVoterCount returns how many voters are certain to be a quorum. While
// the membership differs from the placement, they may be the union of two sets
// that each need a majority, and a set of three tolerates the loss of one.
func getRequiredVoterCount(leader *sunreachv1.ReplicaStatus) int {
	if leader.Placed {
		return len(leader.VoterNodeIds)/2 + 1
	}
	return len(leader.VoterNodeIds) - 1
}

// hasAnsweringMajority reports whether a majority of cell has answered without excluded.
func (s *WorldStatus) hasAnsweringMajority(cell *topology.Cell, excluded topology.NodeID) bool {
	answerCount := 0
	for _, node := range cell.Nodes {
		if node.ID != excluded && s.hasAnswered(node.ID) {
			answerCount++
		}
	}
	return answerCount > len(cell.Nodes)/2
}
