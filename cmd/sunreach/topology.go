package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

type topologyCommand struct {
	Show        topologyShowCommand `cmd:"" help:"Print the current topology."`
	AddCell     addCellCommand      `cmd:"" help:"Add a cell without shards, and write its nodes' directories."`
	AddRegion   addRegionCommand    `cmd:"" help:"Add a region, and write its nodes' directories."`
	Rebalance   rebalanceCommand    `cmd:"" help:"Move shards until a region's cells have equal shares."`
	DrainCell   drainCellCommand    `cmd:"" help:"Move all shards off a cell."`
	RemoveCell  removeCellCommand   `cmd:"" help:"Drain a cell and remove it."`
	ReplaceNode replaceNodeCommand  `cmd:"" help:"Replace a machine, and write the new node's directory."`
}

func (topologyCommand) Help() string { return "Each change is safe to interrupt and repeat." }

func printProgress(message string) { fmt.Fprintln(os.Stderr, message) }

func (f *directoryFlag) editTopology(ctx context.Context, edit func(*provision.Editor) error) error {
	return f.editTopologyWithOptions(ctx, provision.Options{}, edit)
}

func (f *directoryFlag) editTopologyWithOptions(ctx context.Context, options provision.Options, edit func(*provision.Editor) error) error {
	editor, err := f.Directory.OpenEditor(ctx, options, printProgress)
	if err != nil {
		return err
	}
	if err = edit(editor); err == nil {
		fmt.Fprintf(standardOutput, "The topology has version %d.\n", editor.GetWorld().Version)
	}
	return errors.Join(err, editor.Close())
}

type topologyShowCommand struct{ connectionFlags }

func (c *topologyShowCommand) Run(ctx context.Context) error {
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	output := newTable("CELL", "SHARDS", "NODE", "ID", "FAILURE DOMAIN", "PEER", "GRPC", "HTTP")
	for _, cell := range world.Cells {
		for _, node := range cell.ListPeers() {
			if world.IsDeparting(node.ID) {
				node.Name += " (replaced)"
			}
			output.addRow(cell.Name, len(cell.Shards), node.Name, node.ID, node.FailureDomain, node.PeerAddress, node.GRPCAddress, node.HTTPAddress)
		}
	}
	output.print()
	fmt.Fprintf(standardOutput, "version %d, epoch %d\n", world.Version, world.Epoch)
	return nil
}

type regionArgument struct {
	Region string `arg:"" help:"Region name."`
}

type cellArgument struct {
	Cell string `arg:"" help:"Cell name, such as europe-2."`
}

type addCellCommand struct {
	directoryFlag
	regionArgument
	Machines []topology.Machine `arg:"" help:"Three or five machines, each HOST[:PORT][@FAILURE_DOMAIN]."`
}

func (c *addCellCommand) Run(ctx context.Context) error {
	return c.editTopology(ctx, func(editor *provision.Editor) error {
		cell, err := editor.AddCell(ctx, c.Region, c.Machines)
		if err == nil {
			printNodeDirectories(c.Directory, cell.Nodes)
			fmt.Fprintf(standardOutput, "Then move shards to cell %s with: sunreach topology rebalance %s\n", cell.Name, c.Region)
			warnOfExcessCells(editor.GetWorld(), cell.Region)
		}
		return err
	})
}

func warnOfExcessCells(world *topology.World, region topology.RegionID) {
	cells := slices.DeleteFunc(slices.Clone(world.Cells), func(cell topology.Cell) bool { return cell.Region != region })
	if shardCount := world.Regions[region].ShardCount; len(cells) > shardCount {
		printProgress(fmt.Sprintf("region %s has %d cells for shard_count=%d, which cannot grow; a cell gets a shard only if another is drained", world.Regions[region].Name, len(cells), shardCount))
	}
}

type addRegionCommand struct {
	directoryFlag
	regionArgument
	Machines []topology.Machine `arg:"" help:"The machines of one or more cells, each HOST[:PORT][@FAILURE_DOMAIN]."`

	ReplicaCount int `placeholder:"N" help:"Nodes per cell, 3 or 5 (default: 3)."`
	MaxCellCount int `placeholder:"N" help:"The number of cells that the region must be able to grow to. It cannot rise later (default: 6 times its cells)."`
	ShardCount   int `placeholder:"N" help:"The region's shards. It cannot change later (default: 6 per cell, and at least --max-cell-count)."`
}

func (addRegionCommand) Help() string { return "A region cannot be renamed or removed afterwards." }

func (c *addRegionCommand) Run(ctx context.Context) error {
	return c.editTopology(ctx, func(editor *provision.Editor) error {
		nodes, err := editor.AddRegion(ctx, topology.RegionSpecification{
			Name: c.Region, ReplicaCount: c.ReplicaCount, ShardCount: c.ShardCount, MaxCellCount: c.MaxCellCount, Machines: c.Machines,
		})
		if err == nil {
			printNodeDirectories(c.Directory, nodes)
			fmt.Fprintf(standardOutput, "Region %s serves once this succeeds: sunreach status --wait 1m\n", c.Region)
		}
		return err
	})
}

type rebalanceCommand struct {
	directoryFlag
	regionArgument
}

func (c *rebalanceCommand) Run(ctx context.Context) error {
	return c.editTopology(ctx, func(editor *provision.Editor) error { return editor.Rebalance(ctx, c.Region) })
}

type drainCellCommand struct {
	directoryFlag
	cellArgument
}

func (c *drainCellCommand) Run(ctx context.Context) error {
	return c.editTopology(ctx, func(editor *provision.Editor) error { return editor.DrainCell(ctx, c.Cell) })
}

type removeCellCommand struct {
	directoryFlag
	cellArgument
}

func (c *removeCellCommand) Run(ctx context.Context) error {
	return c.editTopology(ctx, func(editor *provision.Editor) error {
		err := editor.RemoveCell(ctx, c.Cell)
		if err == nil {
			fmt.Fprintf(standardOutput, "Cell %s is removed. Stop its nodes.\n", c.Cell)
		}
		return err
	})
}

type replaceNodeCommand struct {
	directoryFlag
	Node    string           `arg:"" help:"Name of the node to replace."`
	Machine topology.Machine `arg:"" help:"The new machine, HOST[:PORT][@FAILURE_DOMAIN]."`

	Immediately    bool `xor:"removal" help:"Remove a running node before its successor votes. A cell of three tolerates no failure until then."`
	AcceptDataLoss bool `xor:"removal" help:"Remove a lost node although its shards keep no majority. They then need an override."`
}

func (c *replaceNodeCommand) Run(ctx context.Context) error {
	mode := provision.RemovalDeferred
	if c.Immediately {
		mode = provision.RemovalImmediate
	} else if c.AcceptDataLoss {
		mode = provision.RemovalUnchecked
	}
	options := provision.Options{Replacement: provision.Replacement{NodeName: c.Node, Machine: c.Machine, Mode: mode}}
	return c.editTopologyWithOptions(ctx, options, func(editor *provision.Editor) error {
		if c.Node != "" && c.Node == editor.GetWithdrawnNodeName() {
			fmt.Fprintf(standardOutput, "Node %s is withdrawn, and the node that it replaced stays. No node was added.\n", c.Node)
			return nil
		}
		replacement, err := editor.ReplaceNodeInMode(ctx, c.Node, c.Machine, mode)
		if err != nil {
			return err
		}
		printNodeDirectories(c.Directory, []topology.Node{*replacement})
		if previous, _ := editor.GetWorld().FindNodeByName(c.Node); previous != nil {
			fmt.Fprintf(standardOutput, "Keep node %s running: it votes until node %s does. Then, or if it is lost, repeat this command to remove it.\n", c.Node, replacement.Name)
			return nil
		}
		reason := editor.ConfirmRemoval(ctx, replacement, mode)
		if reason == nil {
			fmt.Fprintf(standardOutput, "Node %s is removed.\n", c.Node)
			return nil
		}
		incomplete := fmt.Errorf("%s has lost its access, but may still be a voter: %w. Start node %s, follow `sunreach status`, "+
			"and restart no other node of the cell until a repetition of this command reports the removal", c.Node, reason, replacement.Name)
		if mode != provision.RemovalUnchecked || ctx.Err() != nil {
			return fmt.Errorf("node %w", incomplete)
		}
		// --accept-data-loss asks only for the change of the topology, because the shards need an override first.
		fmt.Fprintf(standardOutput, "Node %v.\n", incomplete)
		return nil
	})
}
