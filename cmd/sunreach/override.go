package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

type overrideCommand struct {
	connectionFlags
	Node           string   `required:"" help:"Node of the blocked replica."`
	Shards         []string `name:"shard" required:"" placeholder:"REGION/INDEX" help:"Blocked shards, as status names them."`
	AcceptDataLoss bool     `help:"Confirm that acknowledged writes may be lost."`
}

func (c *overrideCommand) Help() string {
	return "A restarted replica votes only after its peers confirm that its disk is not an old copy. " +
		"Override that only if the missing peer is lost for good. If the disk is an old copy, acknowledged writes are lost.\n\n" +
		"If most of a shard's disks are empty, or their nodes have been replaced, the shard continues from this node's disk. " +
		"Writes that only the lost disks had are lost."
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
	var errs []error
	for index, shard := range shards {
		if effect, err := adminClient.OverrideReplica(ctx, node, shard); err != nil {
			errs = append(errs, fmt.Errorf("shard %s on node %s: %w", c.Shards[index], node.Name, err))
		} else {
			fmt.Fprintf(standardOutput, "Shard %s on node %s %s.\n", c.Shards[index], node.Name, overrideEffectTexts[effect])
		}
	}
	return errors.Join(errs...)
}

var overrideEffectTexts = map[admin.OverrideEffect]string{
	admin.OverrideNone:          "is not blocked, so nothing has changed",
	admin.OverrideReleased:      "is released; `sunreach status` shows whether the shard has a leader",
	admin.OverrideRemovedVoters: "continues without the lost voters, and serves once it has two replicas",
}
