package procedures

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

// waitUntilOnlyDemoted waits until the first cell has demoted its first node in every shard, and its other nodes are ready.
func waitUntilOnlyDemoted(ctx context.Context, running *cluster.Cluster) error {
	cell := running.GetWorld().Cells[0]
	return admin.PollUntil(ctx, func() error {
		for _, node := range running.GetAdmin().GetRegionStatus(ctx, running.GetWorld(), 0).Nodes[1:] {
			replicas := node.Status.GetReplicas()
			if len(replicas) != len(cell.Shards) {
				return fmt.Errorf("node %s has %d replicas, expected %d", node.Name, len(replicas), len(cell.Shards))
			}
			for _, replica := range replicas {
				if !replica.Ready || replica.ChangingMembership || !slices.Equal(replica.DemotedNodeIds, []uint32{uint32(cell.Nodes[0].ID)}) {
					return fmt.Errorf("shard=%d on node %s has state=%s and demoted_node_ids=%v", replica.Shard, node.Name, replica.State, replica.DemotedNodeIds)
				}
			}
		}
		return nil
	})
}

// Nobody runs an override. The last two restarts are on an old and on an empty disk.
func TestRestartWhileNodeIsDown(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runDuringDropOn(t, cluster.Config{Executable: clustertest.BuildExecutable(t), DemotionDelaySeconds: 1}, func(ctx context.Context, running *cluster.Cluster) error {
				nodes := running.GetWorld().Cells[0].Nodes
				if len(nodes) != nodeCount {
					return fmt.Errorf("the cell has %d nodes, expected %d", len(nodes), nodeCount)
				}
				restart := func(id topology.NodeID, stop func(topology.NodeID) error) error {
					if err := errors.Join(stop(id), running.Restart(id)); err != nil {
						return err
					}
					return waitUntilOnlyDemoted(ctx, running)
				}
				if err := errors.Join(running.Kill(nodes[0].ID), waitUntilOnlyDemoted(ctx, running)); err != nil {
					return err
				}
				for _, node := range nodes[1:] {
					if err := restart(node.ID, running.SaveDisk); err != nil {
						return err
					}
				}
				return errors.Join(restart(nodes[1].ID, running.RestoreDisk), restart(nodes[2].ID, running.Wipe), running.Restart(nodes[0].ID), running.WaitUntilHealthy(ctx))
			}, fmt.Sprintf("world.nodes_per_cell=%d", nodeCount))
		})
	}
}
