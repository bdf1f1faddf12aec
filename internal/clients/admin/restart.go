package admin

import (
	"context"
	"fmt"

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
func (r RollingRestart) Run(ctx context.Context, client *Client, world *topology.World) error {
	for _, cell := range world.Cells {
		for _, node := range cell.Nodes {
			if err := client.WaitForRegion(ctx, world, cell.Region, r.ReportProgress); err != nil {
				return err
			}
			if err := r.restartNode(ctx, client, node); err != nil {
				return fmt.Errorf("restart node %s: %w", node.Name, err)
			}
		}
		if err := client.WaitForRegion(ctx, world, cell.Region, r.ReportProgress); err != nil {
			return err
		}
	}
	return nil
}

func (r RollingRestart) restartNode(ctx context.Context, client *Client, node topology.Node) error {
	before := client.collectReports(ctx, []topology.Node{node}, withTotals)[0]
	if before.Status == nil {
		return fmt.Errorf("no status: %s", before.Error)
	}
	if r.SkipVersion != "" && before.Status.Version == r.SkipVersion {
		r.ReportProgress(fmt.Sprintf("%s runs version %s already", node.Name, r.SkipVersion))
		return nil
	}
	r.ReportProgress("restarting " + node.Name)
	if err := r.RestartNode(ctx, node); err != nil {
		return err
	}
	// RestartNode may return while the old process still answers.
	return PollUntil(ctx, func() error {
		after := client.collectReports(ctx, []topology.Node{node}, withTotals)[0]
		if after.Status == nil {
			return fmt.Errorf("no status: %s", after.Error)
		}
		if after.Status.StartedAt == before.Status.StartedAt {
			return fmt.Errorf("the process with started_at=%d still runs", before.Status.StartedAt)
		}
		return nil
	})
}
