package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/operator/backup"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/process/node"
)

type backupCommand struct {
	connectionFlags
	Output string `arg:"" placeholder:"DIRECTORY" help:"Directory to create for the backup."`
	Base   string `placeholder:"DIRECTORY" help:"An earlier backup on the same file system, whose ledger is linked instead of exported again."`
}

func (c *backupCommand) Run(ctx context.Context) (err error) {
	var base *backup.Backup
	if c.Base != "" {
		if base, err = backup.Open(c.Base); err != nil {
			return err
		}
	}
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	created, err := backup.Create(ctx, adminClient, world, c.Output, base, func(file backup.ShardFile) {
		fmt.Fprintf(os.Stderr, "shard %s: %d records, %d bytes\n", world.Regions.FormatShard(file.Shard), file.RecordCount, file.SizeBytes)
	})
	if err == nil {
		fmt.Fprintf(standardOutput, "Wrote %s to %s.\n", describeBackup(created), c.Output)
	}
	if halted := adminClient.GetBriefStatus(ctx, world).ListHaltedShards(); len(halted) > 0 {
		return errors.Join(err, fmt.Errorf("the shards %v have halted, and stay halted in a world that is restored from this backup; keep the earlier backups", halted))
	}
	return err
}

func describeBackup(described *backup.Backup) string {
	return fmt.Sprintf("the backup of %d shards as of %s (%d bytes)",
		len(described.Shards), described.Cut.Format(time.RFC3339Nano), described.GetSizeBytes())
}

type restoreCommand struct {
	Backup string `arg:"" type:"existingdir" help:"Directory written by backup."`
	directoryFlag
	machineFlags
	VerifyOnly bool `help:"Check the backup's checksums and audit its contents, and write nothing."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	source, err := backup.Open(c.Backup)
	if err != nil {
		return err
	}
	if c.VerifyOnly {
		report, err := source.Audit()
		if err != nil {
			return err
		}
		return errors.Join(printAuditReport(report), checkAuditReport(report))
	}
	world, err := c.selectWorld(source)
	if err != nil {
		return err
	}
	err = c.Directory.Initialize(world, provision.Options{BootstrapNode: func(config node.Config) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return source.BootstrapNode(config)
	}})
	if err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "Restored %s as a new world of epoch %d. Stop the original world first.\n", describeBackup(source), world.Epoch)
	printNodeDirectories(c.Directory, world.ListNodes())
	return nil
}

// selectWorld returns a world on the machines that the flags name, or on the backup's.
func (c *restoreCommand) selectWorld(source *backup.Backup) (*topology.World, error) {
	regions, err := c.listRegions()
	switch {
	case err != nil:
		return nil, err
	case len(regions) == 0 && c.Machines != "":
		return nil, fmt.Errorf("--machines=%q has no regions; omit it to use the backup's machines", c.Machines)
	case len(regions) == 0 && c.ReplicaCount != 0:
		return nil, fmt.Errorf("--replica-count=%d needs --machines or --region", c.ReplicaCount)
	case len(regions) == 0:
		return source.NewWorld(), nil
	}
	for index := range regions {
		if id, found := source.World.Regions.FindRegion(regions[index].Name); found && regions[index].ShardCount == 0 {
			regions[index].ShardCount = source.World.Regions[id].ShardCount
		}
	}
	world, err := topology.BuildWorld(regions)
	if err != nil {
		return nil, err
	}
	return world, source.CheckWorld(world)
}
