package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
	"github.com/sulvane/sunreach/internal/service/archive"
)

const (
	defaultBucketRegion       = "us-east-1"
	defaultRetention          = 48 * time.Hour
	defaultCheckpointInterval = time.Hour
	// standbyCheckpointInterval keeps the replay of a lost region's log to about two minutes at full scale.
	standbyCheckpointInterval = 15 * time.Minute
)

type archiveCommand struct {
	Enable  archiveEnableCommand  `cmd:"" help:"Archive the world continuously, or change the archive's settings. An omitted flag keeps its setting."`
	Disable archiveDisableCommand `cmd:"" help:"Stop archiving. What is archived stays restorable."`
	Show    archiveShowCommand    `cmd:"" help:"Print the times that the archive can restore, and its gaps."`
}

// archiveFlags are the settings of an archive besides its location.
type archiveFlags struct {
	Endpoint           string         `group:"Archive" placeholder:"URL" help:"The bucket's server. Its key is taken from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`
	BucketRegion       string         `group:"Archive" placeholder:"NAME" help:"The bucket's region (default: us-east-1)."`
	Standbys           *bool          `group:"Archive" negatable:"" help:"Let messages between cells wait for a standby, so that a lost cell or region can be restored alone."`
	Retention          *time.Duration `group:"Archive" placeholder:"DURATION" help:"How far back the world can be restored (default: 48h)."`
	CheckpointInterval *time.Duration `group:"Archive" placeholder:"DURATION" help:"Time between uploads of a shard's live state. A restore replays up to this much log (default: 1h, or 15m with --standbys)."`
}

// enableAt returns the change that enables the archive at location. An omitted flag keeps its setting.
func (f *archiveFlags) enableAt(location string) func(*archive.Settings) error {
	return func(settings *archive.Settings) error {
		config, err := f.selectLocation(location, settings.Config)
		if err != nil {
			return err
		}
		interval := time.Duration(settings.CheckpointIntervalSeconds) * time.Second
		hasDefaultInterval := interval == 0 || interval == getDefaultCheckpointInterval(settings.HasStandbys)
		settings.IsEnabled, settings.HasStandbys, settings.Config = true, *cmp.Or(f.Standbys, &settings.HasStandbys), config
		if hasDefaultInterval {
			interval = getDefaultCheckpointInterval(settings.HasStandbys)
		}
		retention := cmp.Or(time.Duration(settings.RetentionSeconds)*time.Second, defaultRetention)
		settings.RetentionSeconds, settings.CheckpointIntervalSeconds = int64(*cmp.Or(f.Retention, &retention)/time.Second), int64(*cmp.Or(f.CheckpointInterval, &interval)/time.Second)
		return nil
	}
}

// selectLocation keeps what the flags and the environment omit. The previous access key is sent to no other endpoint.
func (f *archiveFlags) selectLocation(location string, previous objectstore.Config) (objectstore.Config, error) {
	config := objectstore.Config{Location: location, Endpoint: f.Endpoint, Region: f.BucketRegion}
	if !config.IsBucket() {
		return config, nil
	}
	config.Endpoint, config.Region = cmp.Or(config.Endpoint, previous.Endpoint), cmp.Or(config.Region, previous.Region, defaultBucketRegion)
	config.AccessKeyID, config.SecretAccessKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if config.AccessKeyID+config.SecretAccessKey == "" && config.Endpoint == previous.Endpoint {
		config.AccessKeyID, config.SecretAccessKey = previous.AccessKeyID, previous.SecretAccessKey
	} else if os.Getenv("AWS_SESSION_TOKEN") != "" {
		return config, errors.New("AWS_SESSION_TOKEN is set, but temporary credentials would expire while the nodes upload; use a permanent access key, and unset that variable")
	}
	if config.AccessKeyID == "" || config.SecretAccessKey == "" {
		return config, fmt.Errorf("location=%q needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", location)
	}
	return config, nil
}

func getDefaultCheckpointInterval(hasStandbys bool) time.Duration {
	if hasStandbys {
		return standbyCheckpointInterval
	}
	return defaultCheckpointInterval
}

type archiveEnableCommand struct {
	directoryFlag
	Location string `arg:"" help:"s3://BUCKET/PREFIX, or the absolute path of a directory that all machines mount."`
	archiveFlags
}

func (c *archiveEnableCommand) Run(ctx context.Context) error {
	if err := c.changeArchiveSettings(ctx, c.enableAt(c.Location)); err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "Keep a copy of %s away from the machines: it has the only key to the archive.\n", c.Directory.GetArchiveSettingsPath())
	if err := archive.CopyDependencies(ctx, c.Directory.GetArchiveSettingsPath(), func(message string) { fmt.Fprintln(standardOutput, message) }); err != nil {
		printWarning(fmt.Sprintf("a cell that is down, or has just been restored, needs a previous location, whose copy is incomplete; keep that location, and repeat this command if it was unavailable: %v", err))
	}
	return nil
}

type archiveDisableCommand struct{ directoryFlag }

func (c *archiveDisableCommand) Run(ctx context.Context) error {
	return c.changeArchiveSettings(ctx, func(settings *archive.Settings) error {
		if settings.IsEnabled = false; settings.Location == "" {
			return errors.New("the world has no archive")
		}
		return nil
	})
}

func (f *directoryFlag) changeArchiveSettings(ctx context.Context, change func(*archive.Settings) error) error {
	return f.reportFileChange(archive.SettingsFileName, f.Directory.ChangeArchiveSettings(ctx, change, func(err error) { printWarning(err.Error()) }))
}

func printWarning(message string) { fmt.Fprintln(os.Stderr, "warning:", message) }

type archiveShowCommand struct {
	directoryFlag
	Settings string `arg:"" optional:"" type:"existingfile" help:"A copy of archive.toml (default: the world directory's)."`
}

func (c *archiveShowCommand) Run(ctx context.Context) error {
	source, err := archive.OpenForRestore(ctx, cmp.Or(c.Settings, c.Directory.GetArchiveSettingsPath()), printWarning)
	if err != nil {
		return err
	}
	world, err := source.LoadIntactWorld(ctx, printWarning)
	if err != nil {
		return err
	}
	shards := world.Regions.ListShards()
	// The surveys also make the cut avoid each checkpoint that lacks a chunk.
	surveys, err := source.SurveyShards(ctx, shards)
	if err != nil {
		return err
	}
	cut, err := source.FindWorldCut(ctx, world.Regions, archive.Latest)
	if err != nil {
		return err
	}
	var start hlc.Timestamp
	var losses []string
	if err := source.CheckLatest(ctx, cut.Timestamp); errors.Is(err, archive.ErrNotLatest) {
		losses = append(losses, fmt.Sprintf("a restore needs --time, because %v", err))
	} else if err != nil {
		return err
	}
	ends := map[string]hlc.Timestamp{}
	for index, survey := range surveys {
		cellName, shardName := world.FindShardCell(shards[index]).Name, world.Regions.FormatShard(shards[index])
		for _, damage := range survey.Damage {
			losses = append(losses, fmt.Sprintf("unreadable checkpoint: shard %s, %v", shardName, damage))
		}
		if !slices.Contains(cut.ListShards(), shards[index]) {
			losses = append(losses, describeAbsentShard(shardName, survey))
			continue
		}
		start, ends[cellName] = max(start, survey.Start), min(cmp.Or(ends[cellName], archive.Latest), max(survey.End, cut.Timestamp))
		for _, gap := range survey.Gaps {
			losses = append(losses, fmt.Sprintf("gap: shard %s, %s", shardName, gap))
		}
		if survey.StoredThrough > survey.End {
			losses = append(losses, fmt.Sprintf("gap: shard %s, after %s and until its next checkpoint", shardName, archive.FormatTime(survey.End)))
		}
	}
	for _, location := range source.ListPreviousLocations() {
		losses = append(losses, fmt.Sprintf("previous location: %s, which must be kept while it is listed here", location))
	}
	output := newTable("CELL", "ARCHIVED THROUGH")
	for _, cell := range world.Cells {
		if end, hasShards := ends[cell.Name]; hasShards {
			output.addRow(cell.Name, formatArchiveTime(end))
		}
	}
	output.print()
	fmt.Fprintf(standardOutput, "earliest: %s\nlatest: %s\n", formatArchiveTime(start), formatArchiveTime(cut.Timestamp))
	for _, loss := range losses {
		fmt.Fprintln(standardOutput, loss)
	}
	return nil
}

// describeAbsentShard describes a shard of an added region, of which the archive has no entry by the latest time.
func describeAbsentShard(shardName string, survey *archive.Survey) string {
	if survey.HasEntries() {
		return fmt.Sprintf("starts later: shard %s, all of whose archived entries follow the latest time", shardName)
	}
	return fmt.Sprintf("no entries: shard %s, which has not run or does not upload; a restore refuses if another shard depends on it, and otherwise leaves it empty", shardName)
}

func formatArchiveTime(timestamp hlc.Timestamp) string {
	if timestamp == 0 {
		return "the world's first start"
	}
	return archive.FormatTime(timestamp)
}

// reportFileChange follows a change of a file that every node has.
func (f *directoryFlag) reportFileChange(name string, err error) error {
	if err == nil {
		fmt.Fprintf(standardOutput, "Copy %s to the machines. The change takes effect there within a second, without a restart.\n",
			filepath.Join(f.Directory.GetNodePath("*"), name))
	}
	return err
}
