package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// addCellRecovery reports each demoted node of cell, and the one command that ends its outage if it needs an operator.
func (s *WorldStatus) addCellRecovery(cell *topology.Cell, replicas map[topology.ShardID][]replicaReport) {
	demotedShardCounts, requiredNodes := map[uint32]int{}, map[uint32]bool{}
	// A moving shard has its voters in a cell on which the topology no longer places it.
	for _, shard := range s.World.Regions.ListRegionShards(cell.Region) {
		current := findLeader(replicas[shard])
		hasLeader := current != nil
		if !hasLeader {
			current = findMostAdvancedReplica(replicas[shard])
		}
		if current == nil {
			continue
		}
		for _, id := range current.DemotedNodeIds {
			demotedShardCounts[id]++
		}
		for _, id := range current.VoterNodeIds {
			requiredNodes[id] = requiredNodes[id] || !hasLeader && len(current.VoterNodeIds) == 2
		}
	}
	lacksRequiredNode := false
	for _, node := range cell.ListPeers() {
		if count := demotedShardCounts[uint32(node.ID)]; count > 0 {
			s.addProblem("node %s is demoted in %d of the %d shards of cell %s: it has no vote there until it has returned and caught up, and no restart waits for it",
				node.Name, count, max(count, len(cell.Shards)), cell.Name)
		}
		if requiredNodes[uint32(node.ID)] && !s.IsRunning(node.ID) {
			lacksRequiredNode = true
			s.addProblem("cell %s has two voters, and serves only with both. Start node %s, or if its machine is lost run "+
				"`sunreach topology replace-node %[2]s ADDRESS --accept-data-loss`", cell.Name, node.Name)
		}
	}
	// No override gives one of two voters a quorum while the other is only silent.
	// An override of the cell would also discard the logs of the replicas that are being salvaged.
	blocked := s.listBlockedReplicas(cell, replicas)
	if !lacksRequiredNode && len(blocked) > 0 && !slices.ContainsFunc(blocked, func(replica replicaReport) bool {
		return len(s.listSalvagingNodes(replicas[topology.ShardID(replica.Shard)])) > 0
	}) {
		s.addProblem("cell %s has blocked replicas. Start the nodes that they wait for. If those cannot return, run `sunreach override --cell %[1]s --accept-data-loss`%s", cell.Name,
			s.describeCellRestore(cell, "If the remaining disks are behind, as a demoted node's is, do not override. Instead"))
	}
}

// listSalvagingNodes returns the names of the nodes that have no state of a shard with replicas, but may have its log in a salvage copy.
// A member on a move's source or on a departing node has no joining replica in its place.
func (s *WorldStatus) listSalvagingNodes(replicas []replicaReport) (names []string) {
	for nodeIndex := range s.Nodes {
		node := &s.Nodes[nodeIndex]
		if !node.Status.GetHasSalvageCopy() {
			continue
		}
		index := slices.IndexFunc(replicas, func(replica replicaReport) bool { return replica.node.ID == node.ID })
		isMember := slices.ContainsFunc(replicas, func(replica replicaReport) bool {
			return slices.Contains(slices.Concat(replica.VoterNodeIds, replica.DemotedNodeIds), uint32(node.ID))
		})
		if index >= 0 && replicas[index].State == "joining" || index < 0 && isMember {
			names = append(names, node.Name)
		}
	}
	return names
}

// findMostAdvancedReplica returns the one with the highest applied index, or nil.
func findMostAdvancedReplica(replicas []replicaReport) (best *replicaReport) {
	for index := range replicas {
		if best == nil || replicas[index].AppliedIndex > best.AppliedIndex {
			best = &replicas[index]
		}
	}
	return best
}

func (s *WorldStatus) hasIncompatibleReplica(replicas []replicaReport) bool {
	return slices.ContainsFunc(replicas, func(replica replicaReport) bool { return s.hasIncompatibleBinary(replica.node) })
}

// listBlockedReplicas returns the replicas of cell's shards that an override can help.
func (s *WorldStatus) listBlockedReplicas(cell *topology.Cell, replicas map[topology.ShardID][]replicaReport) (blocked []replicaReport) {
	for _, shard := range cell.Shards {
		for _, replica := range replicas[shard] {
			if replica.BlockedReason != "" && replica.HaltReason == "" && !s.hasIncompatibleReplica(replicas[shard]) {
				blocked = append(blocked, replica)
			}
		}
	}
	return blocked
}

// OverrideCell overrides each blocked replica of cell's shards, and calls onEffect for it. It repeats that, because one
// override can reveal the next, and returns once none is blocked and each shard has a leader, or when ctx ends.
func (c *Client) OverrideCell(ctx context.Context, world *topology.World, cell *topology.Cell, lostCellNames []string,
	onEffect func(*topology.Node, topology.ShardID, OverrideEffect),
) error {
	return PollUntil(ctx, func() error {
		status := c.GetFreshRegionStatus(ctx, world, cell.Region)
		replicas := groupReplicasByShard(status.Nodes)
		var errs []error
		for _, replica := range status.listBlockedReplicas(cell, replicas) {
			shard := topology.ShardID(replica.Shard)
			effect, err := c.OverrideReplica(ctx, &replica.node.Node, shard, lostCellNames)
			if err == nil {
				onEffect(&replica.node.Node, shard, effect)
				err = errors.New("the override is not confirmed yet")
			}
			errs = append(errs, fmt.Errorf("shard %s on node %s: %w", world.Regions.FormatShard(shard), replica.node.Name, err))
		}
		for _, shard := range cell.Shards {
			if findLeader(replicas[shard]) == nil {
				errs = append(errs, fmt.Errorf("shard %s has no leader; see `sunreach status`", world.Regions.FormatShard(shard)))
			}
		}
		return errors.Join(errs...)
	})
}
