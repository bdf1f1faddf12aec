package provision

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/process/node"
)

// GetClient returns the Editor's connection to the world.
func (e *Editor) GetClient() *admin.Client { return e.client }

// GetDirectory returns the directory that the Editor has locked.
func (e *Editor) GetDirectory() Directory { return e.directory }

// CommitLostCells publishes next, a result of topology.World.ReplaceCells. Its new nodes have no data until BootstrapNodes.
func (e *Editor) CommitLostCells(ctx context.Context, next *topology.World) error {
	return e.commitWorld(ctx, next)
}

// replacesLostCells reports whether the recorded topology is from CommitLostCells, and none of the
// nodes that it removes from running has returned with data. reports has the nodes of running.
func (e *Editor) replacesLostCells(running *topology.World, reports []admin.NodeReport) bool {
	removed := running.ListRemovedPeers(e.world)
	isRemoved := func(member topology.Node) bool { return slices.Contains(removed, member) }
	return slices.ContainsFunc(running.Cells, func(cell topology.Cell) bool {
		return e.world.FindCellByName(cell.Name) != nil && !slices.ContainsFunc(cell.Nodes, func(member topology.Node) bool { return !isRemoved(member) })
	}) && !slices.ContainsFunc(reports, func(report admin.NodeReport) bool { return report.HasData() && isRemoved(report.Node) })
}

// BootstrapNodes writes the data directories of nodes, which are all those of their cells and have never run.
func (e *Editor) BootstrapNodes(nodes []topology.Node, source replication.ShardSource) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentNodeCount)
	for _, member := range nodes {
		group.Go(func() error {
			config, err := node.LoadConfig(e.directory.GetConfigPath(member.Name))
			if err == nil {
				err = errors.Join(e.directory.copyRevocations(member), node.BootstrapFrom(config, e.world, source))
			}
			if err != nil {
				return fmt.Errorf("node %s: %w", member.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
