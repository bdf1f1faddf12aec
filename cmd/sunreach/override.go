package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/operator/recovery"
)

type overrideCommand struct {
	connectionFlags
	Cell           string   `help:"Override every blocked replica of this cell's shards, and wait for their leaders."`
	Node           string   `help:"Instead of --cell: the node of the blocked replicas."`
	Shards         []string `name:"shard" placeholder:"REGION/INDEX" help:"With --node: the blocked shards, as status names them."`
	LostCells      []string `name:"lost-cell" placeholder:"CELL" help:"Do not await this other cell of the region, because it is lost and will be restored."`
	AcceptDataLoss bool     `help:"Confirm that acknowledged writes may be lost."`
	IgnoreArchive  bool     `help:"Override although the archive has later writes, which a restore of the cell would keep."`
}

func (c *overrideCommand) Help() string {
	return "A restarted replica votes only after its peers confirm that its disk is not an old copy. " +
		"Override that only if the missing peer is lost for good. If the disk is an old copy, acknowledged writes are lost.\n\n" +
		"If most of a shard's disks are empty, or their nodes have been replaced, the shard continues from the most complete of the other disks. " +
		"Writes that only the lost disks had are lost."
}

func (c *overrideCommand) Run(ctx context.Context) error {
	if isCell := c.Cell != ""; isCell == (c.Node != "") || isCell == (len(c.Shards) > 0) {
		return fmt.Errorf("expected either --cell, or --node with --shard; got cell=%q, node=%q and shard=%q", c.Cell, c.Node, c.Shards)
	}
	if !c.AcceptDataLoss {
		return errors.New("an override can lose acknowledged writes; confirm it with --accept-data-loss")
	}
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	if err := adminClient.CheckCellsLost(ctx, world, c.LostCells); err != nil {
		return fmt.Errorf("--lost-cell: %w", err)
	}
	if c.Cell != "" {
		return c.overrideCell(ctx, adminClient, world)
	}
	node, _, err := world.ResolveNode(c.Node)
	if err != nil {
		return err
	}
	shards := make([]topology.ShardID, len(c.Shards))
	for index, name := range c.Shards {
		if shards[index], err = world.Regions.ParseShard(name); err != nil {
			return err
		}
	}
	if err := c.checkArchive(ctx, adminClient, world, shards); err != nil {
		return err
	}
	var errs []error
	for index, shard := range shards {
		if effect, err := adminClient.OverrideReplica(ctx, node, shard, c.LostCells); err != nil {
			errs = append(errs, fmt.Errorf("shard %s on node %s: %w", c.Shards[index], node.Name, err))
		} else {
			printOverrideEffect(c.Shards[index], node, effect)
		}
	}
	return errors.Join(errs...)
}

func (c *overrideCommand) overrideCell(ctx context.Context, adminClient *admin.Client, world *topology.World) error {
	// A replica counts as blocked after 5 s, and each round of requests can wait for a silent node.
	const timeout = time.Minute
	cell, err := world.ResolveCell(c.Cell)
	if err != nil {
		return err
	}
	if err := c.checkArchive(ctx, adminClient, world, cell.Shards); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := adminClient.OverrideCell(ctx, world, cell, c.LostCells, func(node *topology.Node, shard topology.ShardID, effect admin.OverrideEffect) {
		printOverrideEffect(world.Regions.FormatShard(shard), node, effect)
	}); err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "Every shard of cell %s has a leader, and no replica is blocked.\n", cell.Name)
	return nil
}

// checkArchive only warns of an unreadable archive, from which no cell can be restored either.
func (c *overrideCommand) checkArchive(ctx context.Context, adminClient *admin.Client, world *topology.World, shards []topology.ShardID) error {
	if c.IgnoreArchive {
		return nil
	}
	err := recovery.CheckOverride(ctx, c.Directory, adminClient, world, shards)
	if errors.Is(err, recovery.ErrArchiveIsAhead) {
		return fmt.Errorf("%w. Only if that refuses, start the nodes and pass --ignore-archive", err)
	}
	printReasons("The archive may have later writes, but cannot be read:", err)
	return nil
}

func printOverrideEffect(shardName string, node *topology.Node, effect admin.OverrideEffect) {
	fmt.Fprintf(standardOutput, "Shard %s on node %s %s.\n", shardName, node.Name, overrideEffectTexts[effect])
}

var overrideEffectTexts = map[admin.OverrideEffect]string{
	admin.OverrideNone:          "is not blocked, so nothing has changed",
	admin.OverrideReleased:      "is released; `sunreach status` shows whether the shard has a leader",
	admin.OverrideRemovedVoters: "continues without the lost voters, and serves once it has two replicas",
}
