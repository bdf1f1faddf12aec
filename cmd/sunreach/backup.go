package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/operator/backup"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/archive"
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
	Source string     `arg:"" optional:"" placeholder:"FILE" help:"For a new world: a directory written by backup, or the archive.toml of an archive."`
	Cells  []string   `name:"cell" sep:"none" placeholder:"NAME[=MACHINE,...]" help:"Without a source: a lost cell of the running world, and its new machines (default: the same addresses). --region takes the same form."`
	Time   *time.Time `placeholder:"TIME" help:"With an archive: the time to restore, such as 2027-01-07T18:30:00Z (default: the latest)."`
	directoryFlag
	machineFlags
	VerifyOnly bool `help:"Check the backup's checksums and audit its contents, and write nothing."`
}

func (c *restoreCommand) Run(ctx context.Context) (err error) {
	if c.Source == "" {
		return c.restoreCells(ctx)
	} else if len(c.Cells) > 0 {
		return errors.New("--cell restores from the archive of the running world, and takes no source")
	}
	information, err := os.Stat(c.Source)
	if err != nil {
		return err
	}
	if !information.IsDir() {
		return c.restoreArchive(ctx)
	} else if c.Time != nil {
		return fmt.Errorf("--time needs an archive's settings file, but %q is a directory", c.Source)
	}
	source, err := backup.Open(c.Source)
	if err != nil {
		return err
	}
	return c.restoreBackup(ctx, source)
}

// restoreArchive replays the archive into a temporary backup beside the new world's directory.
func (c *restoreCommand) restoreArchive(ctx context.Context) (err error) {
	source, err := archive.OpenForRestore(ctx, c.Source, printWarning)
	if err == nil && !c.VerifyOnly {
		err = c.Directory.CheckEmpty()
	}
	if err != nil {
		return err
	}
	microseconds, err := convertTimeArgument("--time", c.Time)
	if err != nil {
		return err
	}
	target, err := filepath.Abs(string(c.Directory))
	if err == nil {
		err = durable.CreateDirectory(filepath.Dir(target))
	}
	if err != nil {
		return err
	}
	temporary, err := os.MkdirTemp(filepath.Dir(target), filepath.Base(target)+".partial")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(temporary)) }()
	replayed, err := backup.CreateFromArchive(ctx, source, cmp.Or(hlc.Timestamp(microseconds), archive.Latest), filepath.Join(temporary, "backup"), printWarning)
	if err == nil {
		err = c.restoreBackup(ctx, replayed)
	}
	if err == nil && !c.VerifyOnly {
		fmt.Fprintln(standardOutput, "The new world has no archive until you run `sunreach archive enable` for it.")
	}
	return err
}

func (c *restoreCommand) restoreBackup(ctx context.Context, source *backup.Backup) error {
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
	fmt.Fprintln(standardOutput, "It lacks all later writes. Before you issue tokens, repeat the later freezes, switches, erasures and reversals, and redeem the later receipts again; see docs/backup.md.")
	printNodeDirectories(c.Directory, world.ListNodes())
	if halted := source.ListHaltedShards(); len(halted) > 0 {
		return fmt.Errorf("the shards %v had halted before the backup, and stay halted in the restored world; restore an earlier backup", halted)
	}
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
	for index := range min(len(world.Regions), len(source.World.Regions)) {
		world.Regions[index].IsAdded = source.World.Regions[index].IsAdded
	}
	world.IsRestored = true
	return world, source.CheckWorld(world)
}
