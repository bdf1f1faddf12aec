package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

// OverrideEffect is what an override has changed.
type OverrideEffect int

const (
	// OverrideNone means that the replica was not blocked, and has a leader.
	OverrideNone OverrideEffect = iota
	// OverrideReleased means that the replica has stopped waiting for its peers.
	OverrideReleased
	// OverrideRemovedVoters means that the shard continues without its lost voters.
	OverrideRemovedVoters
)

// CheckCellsLost returns an error if a name is no cell of world, or if a node of that cell answers and has data.
func (c *Client) CheckCellsLost(ctx context.Context, world *topology.World, cellNames []string) error {
	var nodes []topology.Node
	for _, name := range cellNames {
		cell, err := world.ResolveCell(name)
		if err != nil {
			return err
		}
		nodes = append(nodes, cell.ListPeers()...)
	}
	for _, report := range c.GetChannelReports(ctx, nodes, nil) {
		if report.HasData() {
			return fmt.Errorf("node %s runs and has data, so its cell is not lost; if that cell cannot be repaired, stop all of its nodes first", report.Name)
		}
	}
	return nil
}

// OverrideReplica calls OverrideQuarantine, and derives the effect from the replica's
// status before and after, because a released binary confirms the call whatever it has done.
func (c *Client) OverrideReplica(ctx context.Context, node *topology.Node, shard topology.ShardID, lostCellNames []string) (OverrideEffect, error) {
	_, before, err := c.getReplicaStatus(ctx, node, shard)
	if err != nil {
		return OverrideNone, err
	}
	if before.HaltReason != "" {
		return OverrideNone, errors.New("an override cannot help a shard that has stopped: " + before.HaltReason)
	}
	if err := c.OverrideQuarantine(ctx, node, shard, lostCellNames); err != nil {
		return OverrideNone, err
	}
	isQuarantined := func(replica *sunreachv1.ReplicaStatus) bool { return replica.State == "quarantined" }
	isWaiting := func(replica *sunreachv1.ReplicaStatus) bool {
		return isQuarantined(replica) || replica.BlockedReason != ""
	}
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	effect := OverrideNone
	err = PollUntil(ctx, func() error {
		status, after, err := c.getReplicaStatus(ctx, node, shard)
		switch {
		case err != nil:
			return err
		case status.ClockTied && after.LeaderNodeId == 0 && !isWaiting(after):
			return errors.New("the replica is released, but " + describeClockTie(node.Name, status))
		case after.Term >= before.Term+replication.ForcedTermStep:
			effect = OverrideRemovedVoters
		case isWaiting(before) && !isWaiting(after), isQuarantined(before) && !isQuarantined(after):
			effect = OverrideReleased
		case after.LeaderNodeId == 0:
			return errors.New("nothing has changed, and the replica has no leader; see `sunreach status`")
		}
		return nil
	})
	return effect, err
}

func (c *Client) getReplicaStatus(ctx context.Context, node *topology.Node, shard topology.ShardID) (*sunreachv1.NodeStatus, *sunreachv1.ReplicaStatus, error) {
	report := c.collectReports(ctx, []topology.Node{*node}, withoutTotals)[0]
	if report.Status == nil {
		return nil, nil, fmt.Errorf("the node does not answer: %s", report.Error)
	}
	index := slices.IndexFunc(report.Status.Replicas, func(replica *sunreachv1.ReplicaStatus) bool { return replica.Shard == uint32(shard) })
	if index < 0 {
		return nil, nil, errors.New("the node has no replica of the shard")
	}
	return report.Status, report.Status.Replicas[index], nil
}
