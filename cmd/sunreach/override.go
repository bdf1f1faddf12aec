package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/topology"
)

type overrideCommand struct {
	connectionFlags
	Node           string   `required:"" help:"Node of the blocked replica."`
	Shards         []string `name:"shard" required:"" placeholder:"REGION/INDEX" help:"Blocked shards, as status names them."`
	AcceptDataLoss bool     `help:"Confirm that acknowledged writes may be lost."`
}

func (c *overrideCommand) Help() string {
	return "A restarted replica votes only after its peers confirm that its disk is not an old copy. " +
		"Override that only if the missing peer is lost for good. If the disk is an old copy, acknowledged writes are lost."
}

func (c *overrideCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return errors.New("an override can lose acknowledged writes; confirm it with --accept-data-loss")
	}
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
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
	for index, shard := range shards {
		if err := adminClient.OverrideQuarantine(ctx, node, shard); err != nil {
			return fmt.Errorf("shard %s on node %s: %w", c.Shards[index], node.Name, err)
		}
		fmt.Printf("Shard %s on node %s is released.\n", c.Shards[index], node.Name)
	}
	return nil
}
