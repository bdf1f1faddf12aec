package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// RollingRestart restarts the nodes of a world one at a time.
type RollingRestart struct {
	// RestartNode stops a node with SIGTERM and starts it again.
	RestartNode func(context.Context, topology.Node) error
	// SkipVersion, if not empty, skips the nodes that run this version, so that
	// an interrupted upgrade continues where it stopped.
	SkipVersion    string
	ReportProgress func(string)
}

// Run restarts each node only while its region has no problem, so no shard
// ever has two replicas down, and returns once the last has left quarantine.
// It follows changes of the topology, and also restarts the nodes that they add to an unfinished region.
func (r RollingRestart) Run(ctx context.Context, client *Client, world *topology.World) error {
	isRestarted := map[topology.NodeID]bool{}
	for region := range topology.RegionID(len(world.Regions)) {
		refreshWorld := func() *topology.World {
			addresses := slices.Concat(client.profile.Addresses, listGRPCAddresses(listRegionPeers(world, region)))
			slices.Sort(addresses)
			// After an error, isPublished is false, and the next poll asks again.
			if current, isPublished, _ := client.queryWorld(ctx, slices.Compact(addresses)); isPublished && current.GetRank() > world.GetRank() {
				world = current
			}
			return world
		}
		for {
			var reports []NodeReport
			if err := pollWithProgress(ctx, r.ReportProgress, func() error {
				if err := checkReadiness(world, client.GetRegionStatus(ctx, world, region).Nodes, region, ""); err != nil {
					refreshWorld()
					return err
				}
				// The totals, or a node that hangs, can take so long that another has failed since.
				reports = client.GetFreshRegionStatus(ctx, world, region).Nodes
				return checkReadiness(world, reports, region, "")
			}); err != nil {
				return err
			}
			remaining := slices.DeleteFunc(reports, func(node NodeReport) bool { return isRestarted[node.ID] || world.IsDeparting(node.ID) })
			if len(remaining) == 0 {
				break
			}
			if err := r.restartNode(ctx, client, remaining[0], refreshWorld); err != nil {
				return fmt.Errorf("restart node %s: %w", remaining[0].Name, err)
			}
			isRestarted[remaining[0].ID] = true
		}
	}
	return nil
}

func (r RollingRestart) restartNode(ctx context.Context, client *Client, before NodeReport, refreshWorld func() *topology.World) error {
	node := before.Node
	if r.SkipVersion != "" && before.Status.Version == r.SkipVersion {
		r.ReportProgress(fmt.Sprintf("%s runs version %s already", node.Name, r.SkipVersion))
		return nil
	}
	r.ReportProgress("restarting " + node.Name)
	if err := r.RestartNode(ctx, node); err != nil {
		return err
	}
	// RestartNode may return while the old process still answers.
	return pollWithProgress(ctx, r.ReportProgress, func() error {
		after := client.collectReports(ctx, []topology.Node{node}, withTotals)[0]
		if after.Status == nil {
			if current, _ := refreshWorld().FindNode(node.ID); current == nil {
				return nil
			}
			return fmt.Errorf("no status: %s", after.Error)
		}
		if after.Status.StartedAt == before.Status.StartedAt {
			return fmt.Errorf("the process with started_at=%d still runs", before.Status.StartedAt)
		}
		return nil
	})
}
